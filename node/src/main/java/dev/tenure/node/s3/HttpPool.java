package dev.tenure.node.s3;

import dev.tenure.node.loop.SocketTransport;
import dev.tenure.node.s3.HttpConnection.Request;
import dev.tenure.node.s3.HttpConnection.Response;
import dev.tenure.wire.UrlHosts;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The connections to one store. A request takes the most recent idle one, or opens another, so the
 * caller bounds their number.
 *
 * <p>Thread: any thread may call. One loop of its own owns the fields and the connections.
 */
final class HttpPool {
  /** Shorter than the roughly 20 s after which Amazon S3 closes an idle connection. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** Bounds how long a pool keeps using addresses that DNS no longer returns. */
  private static final long LIFETIME_NANOS = TimeUnit.MINUTES.toNanos(5);

  private final HttpRoute route;
  private final Executor blockingExecutor;
  private final EventLoop loop;
  private final Bootstrap bootstrap;
  private final ArrayDeque<HttpConnection> idleConnections = new ArrayDeque<>();
  private @Nullable CompletableFuture<List<InetAddress>> addressLookup;

  HttpPool(String threadName, HttpRoute route, Duration connectTimeout, Executor blockingExecutor) {
    this.route = route;
    this.blockingExecutor = blockingExecutor;
    loop = SocketTransport.createEventLoopGroup(threadName, 1).next();
    bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(SocketTransport.getChannelClass())
            .option(ChannelOption.SO_KEEPALIVE, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) connectTimeout.toMillis())
            .handler(new EmptyHandler());
    var _ =
        loop.scheduleWithFixedDelay(
            () -> idleConnections.removeIf(connection -> !checkReusable(connection)),
            1,
            1,
            TimeUnit.SECONDS);
  }

  /** A bootstrap needs a handler, and the real ones are added once the channel has connected. */
  private static final class EmptyHandler extends ChannelInboundHandlerAdapter {
    @Override
    public boolean isSharable() {
      return true;
    }
  }

  /** Sends {@code request} at most once. Cancelling {@code result} closes the connection. */
  void send(Request request, CompletableFuture<Response> result) {
    loop.execute(
        () -> {
          var _ =
              acquireConnection(result)
                  .thenCompose(connection -> sendOn(connection, request, result))
                  .exceptionally(result::completeExceptionally);
        });
  }

  private CompletableFuture<Boolean> sendOn(
      HttpConnection connection, Request request, CompletableFuture<Response> result) {
    if (result.isDone()) {
      connection.close();
      throw new CancellationException();
    }
    return connection
        .send(request)
        .thenApply(
            response -> {
              // After a cancellation, the connection is about to be closed.
              return result.complete(response) && idleConnections.add(connection);
            });
  }

  private CompletableFuture<HttpConnection> acquireConnection(CompletableFuture<Response> result) {
    while (!idleConnections.isEmpty()) {
      HttpConnection connection = idleConnections.removeLast();
      if (checkReusable(connection)) {
        closeOnFailure(connection.getChannel(), result);
        return CompletableFuture.completedFuture(connection);
      }
    }
    if (addressLookup == null || addressLookup.isDone()) {
      addressLookup = CompletableFuture.supplyAsync(this::lookUpAddresses, blockingExecutor);
    }
    return addressLookup.thenComposeAsync(addresses -> connect(addresses, result), loop);
  }

  /** Closes a connection that has expired. */
  private static boolean checkReusable(HttpConnection connection) {
    long nowNanos = System.nanoTime();
    if (nowNanos - connection.getIdleSinceNanos() > IDLE_TIMEOUT_NANOS
        || nowNanos - connection.getOpenedNanos() > LIFETIME_NANOS) {
      connection.close();
    }
    return connection.isUsable();
  }

  private List<InetAddress> lookUpAddresses() {
    try {
      return List.of(InetAddress.getAllByName(UrlHosts.getHost(route.getFirstHop())));
    } catch (UnknownHostException e) {
      throw new UncheckedIOException(new IOException("cannot resolve " + e.getMessage(), e));
    }
  }

  /** Tries the {@code addresses} in order. */
  private CompletableFuture<HttpConnection> connect(
      List<InetAddress> addresses, CompletableFuture<Response> result) {
    var connected = new CompletableFuture<Channel>();
    ChannelFuture dial =
        bootstrap.connect(addresses.getFirst(), HttpRoute.getPort(route.getFirstHop()));
    closeOnFailure(dial.channel(), result);
    var _ = dial.addListener(_ -> connected.complete(dial.channel()));
    return connected.thenCompose(
        channel -> {
          if (dial.isSuccess()) {
            return route.prepareConnection(channel);
          }
          return addresses.size() > 1 && !result.isDone()
              ? connect(addresses.subList(1, addresses.size()), result)
              : CompletableFuture.failedFuture(dial.cause());
        });
  }

  private static void closeOnFailure(Channel channel, CompletableFuture<Response> result) {
    var _ =
        result.whenComplete(
            (_, error) -> {
              if (error != null) {
                var _ = channel.close();
              }
            });
  }

  void close() {
    var _ = loop.parent().shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }
}
