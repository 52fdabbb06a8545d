package dev.tenure.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tenure.node.loop.CoreLoop;
import dev.tenure.node.loop.SocketTransport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.handler.ssl.util.SelfSignedCertificate;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Input arrives whole and in order, however its reads alternate between receiver and channel. */
class ChunkReceiverTest {
  private static final String NO_TLS = "none";

  private final CoreLoop loop = CoreLoop.start("receiver-test");
  private final Random random = new Random(1);
  private final BlockingQueue<byte[]> received = new LinkedBlockingQueue<>();
  private final AtomicInteger directCount = new AtomicInteger();
  private final AtomicInteger pipelineCount = new AtomicInteger();
  private final CompletableFuture<Channel> accepted = new CompletableFuture<>();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final CompletableFuture<SslCloseCompletionEvent> closeNotification =
      new CompletableFuture<>();
  private final FragmentingSocket transport = new FragmentingSocket();

  @BeforeEach
  void requireEpoll() {
    assumeTrue(Epoll.isAvailable());
  }

  @AfterEach
  void closeLoop() throws IOException {
    transport.close();
    loop.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {NO_TLS, "TLSv1.2", "TLSv1.3"})
  void deliversFragmentedInputAndItsEnd(String protocol) throws Exception {
    Socket client = connectClient(protocol);
    for (int round = 0; round < 300; round++) {
      var message = new byte[1 + random.nextInt(round % 3 == 0 ? 70_000 : 3000)];
      random.nextBytes(message);
      client.getOutputStream().write(message);
      for (int index = 0; index < message.length; ) {
        byte[] piece = received.poll(60, TimeUnit.SECONDS);
        assertThat(piece).isEqualTo(Arrays.copyOfRange(message, index, index + piece.length));
        index += piece.length;
      }
      if (protocol.equals("TLSv1.3") && round % 50 == 0) {
        // A KeyUpdate.
        ((SSLSocket) client).startHandshake();
      }
    }
    client.shutdownOutput();

    assertThat(accepted.get().closeFuture().await(60, TimeUnit.SECONDS)).isTrue();
    assertThat(failure).isNotDone();
    assertThat(directCount).hasPositiveValue();
    assertThat(pipelineCount).hasPositiveValue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
  void reportsACorruptRecord(String protocol) throws Exception {
    var _ = connectClient(protocol);
    var record = new byte[45];
    System.arraycopy(new byte[] {23, 3, 3, 0, 40}, 0, record, 0, 5);
    transport.getOutputStream().write(record);

    assertThat(failure.get(60, TimeUnit.SECONDS)).isInstanceOf(SSLException.class);
    assertThat(received).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
  void reportsACloseNotifyWithoutTheEndOfTheConnection(String protocol) throws Exception {
    Socket client = connectClient(protocol);
    transport.ignoresShutdown = true;

    client.shutdownOutput();

    assertThat(closeNotification.get(60, TimeUnit.SECONDS).isSuccess()).isTrue();
  }

  /** Returns a client whose channel has registered again, as after a WebSocket upgrade. */
  @SuppressWarnings("deprecation") // Its successor needs a further library.
  private Socket connectClient(String protocol) throws Exception {
    SslContext context = null;
    if (!protocol.equals(NO_TLS)) {
      var certificate = new SelfSignedCertificate("localhost", "EC", 256);
      context =
          SslContextBuilder.forServer(certificate.key(), certificate.cert())
              .protocols(protocol)
              .build();
      certificate.delete();
    }
    transport.setTcpNoDelay(true);
    transport.connect(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), startServer(context)));
    Socket client = transport;
    Channel channel = accepted.get();
    if (context != null) {
      SSLContext clientContext = SSLContext.getInstance("TLS");
      clientContext.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
      client = clientContext.getSocketFactory().createSocket(transport, "localhost", 0, true);
      ((SSLSocket) client).startHandshake();
      channel.pipeline().get(SslHandler.class).handshakeFuture().sync();
    }
    new ChunkReceiver().addChannel(channel, new DirectListener());
    channel.deregister().sync();
    loop.getEventLoop().register(channel).sync();
    return client;
  }

  private int startServer(@Nullable SslContext context) {
    return SocketTransport.bindServer(
        new ServerBootstrap()
            .group(loop.getEventLoop())
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (context != null) {
                      channel.pipeline().addLast(context.newHandler(channel.alloc()));
                    }
                    channel.pipeline().addLast(new PipelineListener());
                    accepted.complete(channel);
                  }
                }),
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
  }

  private final class DirectListener implements ChunkReceiver.Listener {
    @Override
    public void handleInput(ByteBuf input) {
      directCount.incrementAndGet();
      received.add(ByteBufUtil.getBytes(input));
    }

    @Override
    public void closeAfterException(Throwable cause) {
      failure.complete(cause);
    }
  }

  private final class PipelineListener extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
      pipelineCount.incrementAndGet();
      received.add(ByteBufUtil.getBytes(input));
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslCloseCompletionEvent closed) {
        closeNotification.complete(closed);
      }
    }
  }

  /** Splits each write at random, also inside the header of a TLS record. */
  private final class FragmentingSocket extends Socket {
    boolean ignoresShutdown;

    @Override
    public void shutdownOutput() throws IOException {
      if (!ignoresShutdown) {
        super.shutdownOutput();
      }
    }

    @Override
    public OutputStream getOutputStream() throws IOException {
      return new FilterOutputStream(super.getOutputStream()) {
        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          for (int index = 0; index < length; ) {
            int maxBytes = random.nextBoolean() ? 4 : 6000;
            int byteCount = Math.min(length - index, 1 + random.nextInt(maxBytes));
            out.write(bytes, offset + index, byteCount);
            index += byteCount;
          }
        }
      };
    }
  }
}
