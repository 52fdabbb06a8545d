package dev.tenure.harness.relay;

import dev.tenure.api.Position;
import dev.tenure.harness.BoardMessages;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ClientFrameCodec;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One socket of the relay. A frame is encoded once for all of its receivers, and leaves when a node
 * would send it: an answer at once, a Change one frame after the socket's previous write, and the
 * latest cursor of each sender with other output or after 40 ms.
 *
 * <p>Thread: the event loop of the socket's port.
 */
final class RelaySession extends SimpleChannelInboundHandler<BinaryWebSocketFrame> {
  private static final ThreadLocal<ByteWriter> FRAME_WRITER =
      ThreadLocal.withInitial(ByteWriter::new);
  private static final byte[] EMPTY_REPLY = new byte[0];

  /** Deadlines are in ticks of 2.1 ms, like a node's. */
  private static final int TICK_SHIFT = 21;

  private static final int CHANGE_DELAY_TICKS = 8;
  private static final int CURSOR_DELAY_TICKS = 19;
  private static final long NO_TICK = Long.MAX_VALUE;

  static final class Board {
    private final List<RelaySession> subscribers = new ArrayList<>(2);

    /** The latest of each sender, in the order of their versions. */
    private final LinkedHashMap<RelaySession, Cursor> cursors = new LinkedHashMap<>(2);

    private long cursorVersion;
    private long sequence;
    private long connectionCount;
  }

  private record Cursor(long version, RelaySession sender, byte[] frame) {}

  private final Channel channel;
  private final Map<String, Board> boardsByPath;
  private final Runnable flushTask = this::flushOutput;
  private long lastFlushTick = Long.MIN_VALUE;
  private long dueTick = NO_TICK;
  private @Nullable Future<?> timer;
  private Board board = new Board();
  private @Nullable ByteBuf output;
  private long sentCursorVersion;
  private long connectionId;
  private boolean subscribes;

  RelaySession(Channel channel, Map<String, Board> boardsByPath) {
    this.channel = channel;
    this.boardsByPath = boardsByPath;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof WebSocketServerProtocolHandler.HandshakeComplete handshake) {
      URI uri = URI.create(handshake.requestUri());
      board = boardsByPath.computeIfAbsent(uri.getPath(), _ -> board);
      connectionId = ++board.connectionCount;
      subscribes = uri.getQuery() == null;
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, BinaryWebSocketFrame message) {
    for (ClientFrame frame : ClientFrameCodec.decodeAll(ByteBufUtil.getBytes(message.content()))) {
      switch (frame) {
        case ClientFrame.Send send -> relayWrite(send);
        case ClientFrame.Ephemeral(String name, byte[] payload) ->
            relayCursor(new ServerFrame.EphemeralFrom(connectionId, name, payload));
        case ClientFrame.Ping(long id, _) -> sendFrame(new ServerFrame.Pong(id));
        case ClientFrame.Hello _ -> attachSession();
        default -> {}
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    board.subscribers.remove(this);
    board.cursors.remove(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // A client that closes with unread input resets its connection.
    if (!(cause instanceof IOException)) {
      context.fireExceptionCaught(cause);
    }
  }

  private void attachSession() {
    var position = new Position(1, board.sequence);
    sendFrame(new ServerFrame.Welcome(connectionId, position, "relay", ""));
    if (subscribes) {
      sendFrame(new ServerFrame.State(BoardMessages.SHAPE_PREFIX, position, true, true, List.of()));
      sendFrame(new ServerFrame.Synced(BoardMessages.SHAPE_PREFIX, position));
      board.subscribers.add(this);
      sentCursorVersion = board.cursorVersion;
    }
  }

  private void relayWrite(ClientFrame.Send send) {
    var position = new Position(1, ++board.sequence);
    if (!board.subscribers.isEmpty()) {
      ByteWriter change =
          encodeFrame(
              new ServerFrame.Change(position, BoardMessages.decodeShapeWrite(send.payload())));
      for (RelaySession subscriber : board.subscribers) {
        subscriber.appendOutput(change.getBuffer(), change.size());
        subscriber.requestFlush(subscriber.equals(this) ? 0 : CHANGE_DELAY_TICKS);
      }
    }
    sendFrame(new ServerFrame.Confirm(send.number(), position, EMPTY_REPLY));
  }

  private void relayCursor(ServerFrame frame) {
    if (board.subscribers.size() > (subscribes ? 1 : 0)) {
      board.cursors.putLast(
          this, new Cursor(++board.cursorVersion, this, encodeFrame(frame).toByteArray()));
      for (RelaySession subscriber : board.subscribers) {
        if (!subscriber.equals(this)) {
          subscriber.requestFlush(CURSOR_DELAY_TICKS);
        }
      }
    }
  }

  private void sendFrame(ServerFrame frame) {
    ByteWriter encoded = encodeFrame(frame);
    appendOutput(encoded.getBuffer(), encoded.size());
    requestFlush(0);
  }

  private static ByteWriter encodeFrame(ServerFrame frame) {
    ByteWriter writer = FRAME_WRITER.get();
    writer.truncate(0);
    ServerFrameCodec.writeFrame(writer, frame);
    return writer;
  }

  private void appendOutput(byte[] bytes, int length) {
    if (output == null) {
      output = channel.alloc().ioBuffer();
    }
    output.writeBytes(bytes, 0, length);
  }

  /** Flushes at the latest {@code delayTicks} after the previous flush. */
  private void requestFlush(int delayTicks) {
    long tick = lastFlushTick + delayTicks;
    if (tick >= dueTick) {
      return;
    }
    if (timer != null) {
      timer.cancel(false);
    }
    EventLoop loop = channel.eventLoop();
    long nowNanos = loop.ticker().nanoTime();
    if (tick <= nowNanos >> TICK_SHIFT) {
      dueTick = Long.MIN_VALUE;
      loop.execute(flushTask);
    } else {
      dueTick = tick;
      timer = loop.schedule(flushTask, (tick << TICK_SHIFT) - nowNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void flushOutput() {
    if (subscribes && sentCursorVersion < board.cursorVersion) {
      appendCursors();
    }
    ByteBuf message = output;
    output = null;
    timer = null;
    dueTick = NO_TICK;
    lastFlushTick = channel.eventLoop().ticker().nanoTime() >> TICK_SHIFT;
    if (message != null) {
      var _ = channel.writeAndFlush(new BinaryWebSocketFrame(message), channel.voidPromise());
    }
  }

  private void appendCursors() {
    for (Cursor cursor : board.cursors.sequencedValues().reversed()) {
      if (cursor.version() <= sentCursorVersion) {
        break;
      }
      if (!cursor.sender().equals(this)) {
        appendOutput(cursor.frame(), cursor.frame().length);
      }
    }
    sentCursorVersion = board.cursorVersion;
  }
}
