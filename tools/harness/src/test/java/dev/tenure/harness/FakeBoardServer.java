package dev.tenure.harness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.harness.relay.RelayCommand;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ClientFrameCodec;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Serves {@link FakeBoard}s over tenure.v1 on a free loopback port. */
public final class FakeBoardServer implements AutoCloseable {
  private final Map<String, FakeBoard> boards = new ConcurrentHashMap<>();
  private final AtomicLong sendsWithCursorCount = new AtomicLong();
  private final FakeBoard.Defect defect;
  private final EventLoopGroup group;
  private final URI url;
  private final AtomicInteger socketCount = new AtomicInteger();
  private volatile int maxSocketCount = Integer.MAX_VALUE;

  public FakeBoardServer(FakeBoard.Defect defect, int threadCount) {
    this.defect = defect;
    this.group = new MultiThreadIoEventLoopGroup(threadCount, NioIoHandler.newFactory());
    this.url =
        RelayCommand.bindListener(
            new ServerBootstrap().group(group).channel(NioServerSocketChannel.class),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            Session::new);
  }

  public URI getUrl() {
    return url;
  }

  /** Makes the server close each socket whose handshake exceeds {@code count} open ones. */
  public void setMaxSocketCount(int count) {
    maxSocketCount = count;
  }

  /** Returns the number of Sends that shared their WebSocket message with an Ephemeral. */
  public long getSendsWithCursorCount() {
    return sendsWithCursorCount.get();
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private final class Session extends SimpleChannelInboundHandler<BinaryWebSocketFrame>
      implements Consumer<ServerFrame> {
    private final Channel channel;
    private final ByteWriter output = new ByteWriter();
    private FakeBoard board;
    private String clientId;
    private boolean subscribes;

    Session(Channel channel) {
      this.channel = channel;
    }

    @Override
    public synchronized void accept(ServerFrame frame) {
      if (output.size() == 0) {
        channel.eventLoop().execute(this::flush);
      }
      ServerFrameCodec.writeFrame(output, frame);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored")
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof WebSocketServerProtocolHandler.HandshakeComplete handshake) {
        if (socketCount.incrementAndGet() > maxSocketCount) {
          channel.close();
        }
        URI uri = URI.create(handshake.requestUri());
        board = boards.computeIfAbsent(uri.getPath(), _ -> new FakeBoard(defect));
        subscribes = uri.getQuery() == null;
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, BinaryWebSocketFrame message) {
      List<ClientFrame> frames =
          ClientFrameCodec.decodeAll(ByteBufUtil.getBytes(message.content()));
      if (frames.stream().anyMatch(ClientFrame.Ephemeral.class::isInstance)) {
        sendsWithCursorCount.addAndGet(
            frames.stream().filter(ClientFrame.Send.class::isInstance).count());
      }
      for (ClientFrame frame : frames) {
        switch (frame) {
          case ClientFrame.Send send -> board.handleSend(clientId, send, this);
          case ClientFrame.Ping ping -> accept(new ServerFrame.Pong(ping.id()));
          case ClientFrame.Hello hello -> {
            clientId = hello.clientId();
            board.attach(this, subscribes);
          }
          default -> {}
        }
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      assertThat(cause)
          .as("only a reset by the client is expected")
          .isInstanceOf(IOException.class);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      if (board != null) {
        socketCount.decrementAndGet();
        board.detach(this);
      }
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private synchronized void flush() {
      channel.writeAndFlush(new BinaryWebSocketFrame(Unpooled.wrappedBuffer(output.toByteArray())));
      output.truncate(0);
    }
  }
}
