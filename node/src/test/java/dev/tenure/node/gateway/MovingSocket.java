package dev.tenure.node.gateway;

import dev.tenure.api.Position;
import dev.tenure.node.app.ApplicationJar;
import dev.tenure.node.loop.CoreLoop;
import dev.tenure.node.loop.SocketTransport;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ClientFrameCodec;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.SelfSignedCertificate;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * Both ends of one WebSocket. A test moves its server end between the core loop and an I/O thread.
 */
final class MovingSocket implements WebSocket.Listener, AutoCloseable {
  final EchoRouter router = new EchoRouter();
  final BlockingQueue<byte[]> echoes = new LinkedBlockingQueue<>();
  final CompletableFuture<String> closeReason = new CompletableFuture<>();
  final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
  final CoreLoop loop = CoreLoop.start("test-core", fatalError::complete);
  final GatewayContext context;
  final List<IoWorker> workers;
  final ClientConnection connection;
  final WebSocket client;

  private final EventLoopGroup group = SocketTransport.createEventLoopGroup("test-io", 1);
  private final ByteArrayOutputStream message = new ByteArrayOutputStream();
  private final HttpClient httpClient;
  private final boolean isFramed;

  @SuppressWarnings("deprecation") // Its replacement is in a module that only this test would need.
  MovingSocket(ApplicationJar jar, boolean isFramed, boolean usesTls, String token)
      throws IOException, GeneralSecurityException {
    this.isFramed = isFramed;
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    context = new GatewayContext(GatewayConfig.createDefault(address), jar, loop);
    context.setRouter(router);
    workers =
        List.of(new IoWorker(context, group.next()), new IoWorker(context, loop.getEventLoop()));
    var certificate = new SelfSignedCertificate("localhost", "EC", 256);
    SslContext tls = SslContextBuilder.forServer(certificate.key(), certificate.cert()).build();
    var accepted = new CompletableFuture<ClientConnection>();
    var initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            if (usesTls) {
              channel.pipeline().addLast(tls.newHandler(channel.alloc()));
            }
            accepted.complete(new ClientConnection(context, workers.getFirst(), channel));
            HttpHandler.install(accepted.join(), false);
          }
        };
    int port =
        SocketTransport.bindServer(
            new ServerBootstrap().group(group).childHandler(initializer), address);

    httpClient = HttpClient.newBuilder().sslContext(createClientTls(certificate.cert())).build();
    String url =
        "%s://localhost:%d/objects/echo/a?token=%s".formatted(usesTls ? "wss" : "ws", port, token);
    client =
        httpClient
            .newWebSocketBuilder()
            .subprotocols(isFramed ? ClientFrame.SUBPROTOCOL : "plain")
            .buildAsync(URI.create(url), this)
            .join();
    if (isFramed) {
      sendMessage(
          ClientFrameCodec.encode(
              new ClientFrame.Hello("client", "", Position.START, 0, 0, List.of())));
    }
    router.opened.join();
    connection = accepted.join();
  }

  private static SSLContext createClientTls(Certificate certificate)
      throws IOException, GeneralSecurityException {
    KeyStore trusted = KeyStore.getInstance("PKCS12");
    trusted.load(null, null);
    trusted.setCertificateEntry("node", certificate);
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(trusted);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    return tls;
  }

  void sendPayload(byte[] payload) {
    sendMessage(
        isFramed ? ClientFrameCodec.encode(new ClientFrame.Ephemeral("echo", payload)) : payload);
  }

  private void sendMessage(byte[] bytes) {
    client.sendBinary(ByteBuffer.wrap(bytes), true).join();
  }

  /** Returns when the socket is on the other thread, or has closed. */
  void moveSocket() {
    EventLoop source = connection.channel.eventLoop();
    List<IoWorker> order =
        workers.getFirst().getEventLoop().equals(source) ? workers : workers.reversed();
    // On a busy node, the placement moves sockets from its first argument to its second.
    context.placement.start(order.getFirst(), List.of(order.getLast()));
    while (connection.channel.eventLoop().equals(source) && connection.channel.isActive()) {
      context.placement.recordOperation(Integer.MAX_VALUE);
      source
          .submit(
              () -> connection.channel.eventLoop().inEventLoop() && connection.moveIfMisplaced())
          .syncUninterruptibly();
    }
  }

  /** Moves the socket back and forth on another thread until it closes. */
  CompletableFuture<Void> startMoving() {
    return CompletableFuture.runAsync(
        () -> {
          while (connection.channel.isActive()) {
            moveSocket();
          }
        },
        Thread.ofPlatform().daemon()::start);
  }

  @Override
  public CompletionStage<?> onBinary(WebSocket socket, ByteBuffer data, boolean isLast) {
    var bytes = new byte[data.remaining()];
    data.get(bytes);
    message.writeBytes(bytes);
    if (isLast) {
      if (isFramed) {
        for (ServerFrame frame : ServerFrameCodec.decodeAll(message.toByteArray())) {
          echoes.add(((ServerFrame.EphemeralFrom) frame).payload());
        }
      } else {
        echoes.add(message.toByteArray());
      }
      message.reset();
    }
    socket.request(1);
    return null;
  }

  @Override
  public CompletionStage<?> onClose(WebSocket socket, int statusCode, String reason) {
    closeReason.complete(reason);
    return null;
  }

  @Override
  public void close() {
    client.abort();
    httpClient.shutdownNow();
    context.authorizer.close();
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    loop.close();
  }
}
