package dev.tenure.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.node.loop.SocketTransport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.handler.ssl.util.SelfSignedCertificate;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The JDK's TLS client reads back what bypasses the pipeline, mixed with what does not. */
class ChunkSenderTest {
  private final EventLoopGroup group = SocketTransport.createEventLoopGroup("chunk-test", 1);
  private final ChunkSender sender =
      new ChunkSender(new MemoryAccount(new MemoryBudget(1 << 30), null));
  private final Random random = new Random(1);
  private final ByteArrayOutputStream unreadBytes = new ByteArrayOutputStream();
  private int directCount;

  @AfterEach
  void stopGroup() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @ParameterizedTest
  @CsvSource({"OPENSSL, TLSv1.3", "OPENSSL, TLSv1.2", "JDK, TLSv1.3"})
  // The certificate's successor needs a further library, and the nested future is awaited.
  @SuppressWarnings({"deprecation", "FutureReturnValueIgnored"})
  void keepsTheOrderOfTlsRecordsWhileTheKernelsBufferFills(SslProvider provider, String protocol)
      throws Exception {
    assumeTrue(Epoll.isAvailable());
    var certificate = new SelfSignedCertificate("localhost", "EC", 256);
    var accepted = new CompletableFuture<Channel>();
    int port =
        startServer(
            SslContextBuilder.forServer(certificate.key(), certificate.cert())
                .sslProvider(provider)
                .protocols(protocol)
                .build(),
            accepted);
    certificate.delete();
    SSLContext clientContext = SSLContext.getInstance("TLS");
    clientContext.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);

    try (var client =
        (SSLSocket)
            clientContext.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port)) {
      client.startHandshake();
      Channel channel = accepted.get();
      channel.pipeline().get(SslHandler.class).handshakeFuture().sync();
      for (int round = 0; round < 20; round++) {
        int maxChunkBytes = round % 2 == 0 ? 16 << 10 : 24 << 10;
        ChannelFuture write = group.submit(() -> sendUntilBlocked(channel, maxChunkBytes)).get();
        assertThat(client.getInputStream().readNBytes(unreadBytes.size()))
            .isEqualTo(unreadBytes.toByteArray());
        unreadBytes.reset();
        write.sync();
        if (protocol.equals("TLSv1.3")) {
          // A KeyUpdate, which the server answers with a record of its own.
          client.startHandshake();
        }
      }
    }
    assertThat(directCount).isPositive();
  }

  private ChannelFuture sendUntilBlocked(Channel channel, int maxChunkBytes) throws IOException {
    ChannelFuture write = null;
    while (write == null || write.isSuccess()) {
      var chunk = new byte[1 + random.nextInt(maxChunkBytes)];
      random.nextBytes(chunk);
      unreadBytes.write(chunk);
      sender.beginChunk().put(chunk).flip();
      write =
          sender.sendChunk(
              channel,
              ChunkSender.findSocket(channel),
              channel.pipeline().context(SslHandler.class));
      directCount += write == null ? 1 : 0;
    }
    return write;
  }

  private int startServer(SslContext context, CompletableFuture<Channel> accepted) {
    return SocketTransport.bindServer(
        new ServerBootstrap()
            .group(group)
            .childOption(ChannelOption.SO_SNDBUF, 64 << 10)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(context.newHandler(channel.alloc()));
                    accepted.complete(channel);
                  }
                }),
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
  }
}
