package dev.tenure.emulator.s3;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.SimpleChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Forwards requests to another S3 server unchanged, Host header included, so that their signatures
 * stay valid. It never repeats a request.
 *
 * <p>Thread: safe for any thread; a connection serves one caller at a time.
 */
public final class UpstreamBackend implements Backend {
  private static final int RESPONSE_TIMEOUT_SECONDS = 60;
  private static final int CONNECT_TIMEOUT_MILLIS = 2000;
  private static final AttributeKey<CompletableFuture<S3Response>> RESPONSE =
      AttributeKey.valueOf("response");

  private final URI upstream;
  private final SimpleChannelPool pool;

  public UpstreamBackend(URI upstream, EventLoopGroup eventLoops, int maxBodyBytes)
      throws IOException {
    if (!upstream.toString().matches("https?://[^/?#]+/?")) {
      throw new IllegalArgumentException(
          "upstream must be http://HOST[:PORT] or https://HOST[:PORT], got '" + upstream + "'");
    }
    this.upstream = upstream;
    SslContext tls =
        upstream.getScheme().equals("https") ? SslContextBuilder.forClient().build() : null;
    // Unlike a URI, it allows an underscore in the host.
    URL url = upstream.toURL();
    String host = url.getHost();
    int port = url.getPort() >= 0 ? url.getPort() : url.getDefaultPort();
    Bootstrap bootstrap =
        new Bootstrap()
            .group(eventLoops)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .remoteAddress(host, port);
    pool =
        new SimpleChannelPool(
            bootstrap,
            new AbstractChannelPoolHandler() {
              @Override
              public void channelCreated(Channel channel) {
                if (tls != null) {
                  channel.pipeline().addLast(tls.newHandler(channel.alloc(), host, port));
                }
                channel
                    .pipeline()
                    .addLast(
                        new HttpClientCodec(),
                        new HttpObjectAggregator(maxBodyBytes),
                        new ResponseHandler());
              }
            });
  }

  @Override
  public S3Response execute(S3Request request, Deviations deviations) throws InterruptedException {
    Channel channel = null;
    boolean reusable = false;
    try {
      channel = pool.acquire().get();
      var future = new CompletableFuture<S3Response>();
      channel.attr(RESPONSE).set(future);
      var forwarded =
          new DefaultFullHttpRequest(
              HttpVersion.HTTP_1_1,
              request.method(),
              request.uri(),
              Unpooled.wrappedBuffer(request.body()));
      forwarded.headers().set(request.headers());
      channel
          .writeAndFlush(forwarded)
          .addListener(
              (ChannelFutureListener)
                  written -> {
                    if (!written.isSuccess()) {
                      future.completeExceptionally(written.cause());
                    }
                  });
      S3Response response = future.get(RESPONSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      // MinIO resets a connection on which it refused a write.
      reusable = !request.isWrite() || response.status() < 300;
      return response;
    } catch (ExecutionException | TimeoutException e) {
      return S3Response.createError(502, "BadGateway", upstream + " did not answer: " + e);
    } finally {
      if (channel != null) {
        if (!reusable) {
          channel.close().awaitUninterruptibly();
        }
        var _ = pool.release(channel);
      }
    }
  }

  @Override
  public boolean supportsDeviations() {
    return false;
  }

  @Override
  public void close() {
    pool.close();
  }

  private static final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      if (response.decoderResult().isFailure()) {
        exceptionCaught(context, response.decoderResult().cause());
        return;
      }
      CompletableFuture<S3Response> future = context.channel().attr(RESPONSE).getAndSet(null);
      if (future == null || !HttpUtil.isKeepAlive(response)) {
        var _ = context.close();
      }
      if (future != null) {
        future.complete(
            new S3Response(
                response.status().code(),
                response.headers().remove(HttpHeaderNames.CONNECTION),
                ByteBufUtil.getBytes(response.content())));
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      exceptionCaught(context, new IOException("the connection was closed"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      CompletableFuture<S3Response> future = context.channel().attr(RESPONSE).getAndSet(null);
      if (future != null) {
        future.completeExceptionally(cause);
      }
      var _ = context.close();
    }
  }
}
