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
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One socket of the relay. A frame is encoded once for all of its receivers, and the frames of one
 * event loop iteration leave in one message.
 *
 * <p>Thread: the event loop of the socket's port.
 */
final class RelaySession extends SimpleChannelInboundHandler<BinaryWebSocketFrame> {
  private static final ThreadLocal<ByteWriter> FRAME_WRITER =
      ThreadLocal.withInitial(ByteWriter::new);
  private static final byte[] EMPTY_REPLY = new byte[0];

  /** Delayed flushes share a timer at multiples of this. */
  private static final long TIMER_GRANULARITY_NANOS = 4_000_000;

  static final class Board {
    private final List<RelaySession> subscribers = new ArrayList<>(2);
    private long sequence;
    private long connectionCount;
  }

  private final Channel channel;
  private final Map<String, Board> boardsByPath;
  private final long cursorIntervalNanos;
  private final Runnable flushTask = this::flushOutput;
  private final Runnable delayedFlushTask = this::flushDelayedOutput;
  private long lastFlushNanos;
  private boolean isFlushQueued;
  private boolean isTimerSet;
  private Board board = new Board();
  private @Nullable ByteBuf output;
  private long connectionId;
  private boolean subscribes;

  RelaySession(Channel channel, Map<String, Board> boardsByPath, Duration cursorInterval) {
    this.cursorIntervalNanos = cursorInterval.toNanos();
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
            broadcastFrame(new ServerFrame.EphemeralFrom(connectionId, name, payload), this);
        case ClientFrame.Ping(long id, _) -> sendFrame(new ServerFrame.Pong(id));
        case ClientFrame.Hello _ -> attachSession();
        default -> {}
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    board.subscribers.remove(this);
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
    }
  }

  private void relayWrite(ClientFrame.Send send) {
    var position = new Position(1, ++board.sequence);
    if (!board.subscribers.isEmpty()) {
      broadcastFrame(
          new ServerFrame.Change(position, BoardMessages.decodeShapeWrite(send.payload())), null);
    }
    sendFrame(new ServerFrame.Confirm(send.number(), position, EMPTY_REPLY));
  }

  private void broadcastFrame(ServerFrame frame, @Nullable RelaySession excluded) {
    ByteWriter encoded = encodeFrame(frame);
    for (RelaySession subscriber : board.subscribers) {
      if (!subscriber.equals(excluded)) {
        subscriber.appendOutput(encoded, frame instanceof ServerFrame.EphemeralFrom);
      }
    }
  }

  private void sendFrame(ServerFrame frame) {
    appendOutput(encodeFrame(frame), false);
  }

  private static ByteWriter encodeFrame(ServerFrame frame) {
    ByteWriter writer = FRAME_WRITER.get();
    writer.truncate(0);
    ServerFrameCodec.writeFrame(writer, frame);
    return writer;
  }

  private void appendOutput(ByteWriter encoded, boolean isCursor) {
    if (output == null) {
      output = channel.alloc().ioBuffer();
    }
    output.writeBytes(encoded.getBuffer(), 0, encoded.size());
    if (isCursor && cursorIntervalNanos > 0) {
      requestDelayedFlush();
    } else {
      requestFlush();
    }
  }

  private void requestFlush() {
    if (!isFlushQueued) {
      isFlushQueued = true;
      channel.eventLoop().execute(flushTask);
    }
  }

  private void requestDelayedFlush() {
    if (isFlushQueued || isTimerSet) {
      return;
    }
    long dueNanos =
        Math.ceilDiv(lastFlushNanos + cursorIntervalNanos, TIMER_GRANULARITY_NANOS)
            * TIMER_GRANULARITY_NANOS;
    long delayNanos = dueNanos - System.nanoTime();
    if (delayNanos <= 0) {
      requestFlush();
    } else {
      isTimerSet = true;
      var _ = channel.eventLoop().schedule(delayedFlushTask, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void flushDelayedOutput() {
    isTimerSet = false;
    if (output != null) {
      requestDelayedFlush();
    }
  }

  private void flushOutput() {
    var _ = channel.writeAndFlush(new BinaryWebSocketFrame(output), channel.voidPromise());
    output = null;
    isFlushQueued = false;
    lastFlushNanos = System.nanoTime();
  }
}
