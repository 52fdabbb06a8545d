package dev.tenure.node.gateway;

import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.output.OutputSocket;
import dev.tenure.core.session.routing.CloseCodes;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.unix.Socket;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Writes one WebSocket, a chunk at a time, when the output stage of the core asks for one. A chunk
 * is one buffer and one system call. Netty's frame encoder is bypassed, because it would take a
 * buffer for each message and copy the small ones again.
 *
 * <p>Invariant: at most one chunk is in the channel, so a slow reader holds no copy of the rest.
 *
 * <p>Thread: the shard.
 */
final class WebSocketWriter implements OutputSocket {
  private static final int MAX_CLOSE_REASON_BYTES = 123;
  private static final int MAX_UNWRITTEN_BYTES_FOR_PONG = 256 << 10;

  /** Each Pong is a system call, and one read can hold thousands of Pings. */
  private static final int PONGS_PER_QUOTA = 512;

  /** Reached only by a client that provokes answers of the gateway, and does not read them. */
  private static final int MAX_UNCHARGED_BYTES = 16 << 20;

  private final ClientConnection connection;
  private final Channel channel;
  private final GatewayContext context;
  private final ChunkSender sender;
  private final @Nullable Socket socket;
  private final @Nullable ChannelHandlerContext tls;
  private final MemoryAccount memory;
  private final Runnable onWritable;

  /** Null while nothing is queued. */
  private @Nullable MessageQueue messages;

  /** They wait for the end of the message that is being written. */
  private @Nullable ArrayDeque<WebSocketFrame> controlFrames;

  private @Nullable CloseWebSocketFrame closeFrame;

  private byte @Nullable [] delayedPong;
  private int remainingPongQuota = PONGS_PER_QUOTA;
  private boolean closesConnection;
  private long countedBytes;

  /** The output that the kernel has not taken at the first attempt, as the connection knows it. */
  private long backlogBytes;

  private int channelBytes;

  /** Writes in the channel that a chunk must not overtake: the handshake, and control frames. */
  private int otherWriteCount = 1;

  private boolean isChunkInChannel;
  private boolean isClosing;
  private boolean splitsFrames;
  private boolean hasAnswered;
  private boolean hasQueuedWindow;

  /** {@code onWritable} runs when a chunk that the kernel did not take at once has left. */
  WebSocketWriter(ClientConnection connection, GatewayShard shard, Runnable onWritable) {
    this.connection = connection;
    this.onWritable = onWritable;
    context = connection.context;
    channel = connection.channel;
    memory = shard.outputMemory;
    sender = shard.sender;
    socket = ChunkSender.findSocket(channel);
    tls = channel.pipeline().context(SslHandler.class);
    var _ =
        channel
            .closeFuture()
            .addListener(
                _ -> {
                  isClosing = true;
                  if (messages != null) {
                    messages.clear();
                    messages = null;
                  }
                  countBacklog();
                });
  }

  void handleHandshakeWritten() {
    otherWriteCount--;
  }

  void enableSplitFrames() {
    splitsFrames = true;
  }

  /** Whether the session has sent a Window since the last call. */
  boolean pollQueuedWindow() {
    boolean result = hasQueuedWindow;
    hasQueuedWindow = false;
    return result;
  }

  /** Whether the session has sent any frame but a Pong or a Window. */
  boolean hasAnswered() {
    return hasAnswered;
  }

  /** Sends a frame at once, before the session has {@link #hasAnswered answered}. */
  void sendFrameWithoutSession(ServerFrame frame) {
    sendControlFrame(
        new BinaryWebSocketFrame(Unpooled.wrappedBuffer(ServerFrameCodec.encode(frame))));
  }

  @Override
  public void queueFrame(EncodedFrame frame) {
    if (isClosing) {
      return;
    }
    if (messages == null) {
      messages = sender.acquireQueue();
      messages.setSplitFrames(splitsFrames);
    }
    messages.add(frame);
    boolean isWindow = frame.getType() == ServerFrameCodec.WINDOW;
    hasQueuedWindow |= isWindow;
    hasAnswered |= !isWindow && frame.getType() != ServerFrameCodec.PONG;
    countBacklog();
    if (countedBytes > MAX_UNCHARGED_BYTES) {
      isClosing = true;
      connection.dropSlowReader();
    }
  }

  @Override
  public int getQueuedBytes() {
    return messages == null ? 0 : Math.max(1, messages.getPayloadBytes());
  }

  @Override
  public boolean isWritable() {
    return !isChunkInChannel && !isClosing;
  }

  void sendPing() {
    sendControlFrame(new PingWebSocketFrame());
  }

  /**
   * A client that is behind gets a Pong only for its latest Ping (RFC 6455, section 5.5.3), so that
   * Pings cannot grow its queue. So does one whose Pings would occupy the shard.
   */
  void sendPong(byte[] payload) {
    if (connection.getUnwrittenBytes() < MAX_UNWRITTEN_BYTES_FOR_PONG && remainingPongQuota > 0) {
      delayedPong = null;
      sendControlFrame(new PongWebSocketFrame(Unpooled.wrappedBuffer(payload)));
      if (--remainingPongQuota == 0) {
        connection.execute(this::renewPongQuota);
      }
    } else {
      delayedPong = payload;
    }
  }

  private void renewPongQuota() {
    remainingPongQuota = PONGS_PER_QUOTA;
    writeControlFrames();
  }

  /** Answers the client's Close frame, and closes the connection once that answer has left. */
  void answerClose(int statusCode) {
    close(statusCode, "");
    closesConnection = true;
    writeControlFrames();
  }

  /** Sends a Close frame after the queued output. The connection closes when the client answers. */
  void close(int statusCode, String reason) {
    if (isClosing) {
      return;
    }
    isClosing = true;
    delayedPong = null;
    connection.execute(connection::resumeInput);
    int validCode =
        WebSocketCloseStatus.isValidStatusCode(statusCode) ? statusCode : CloseCodes.INTERNAL_ERROR;
    ByteBuffer text = ByteBuffer.allocate(MAX_CLOSE_REASON_BYTES);
    // The encoder stops before the first character that does not fit.
    StandardCharsets.UTF_8.newEncoder().encode(CharBuffer.wrap(reason), text, true);
    closeFrame =
        new CloseWebSocketFrame(
            validCode, new String(text.array(), 0, text.position(), StandardCharsets.UTF_8));
    writeRemainingOutput();
  }

  boolean isClosing() {
    return isClosing;
  }

  @Override
  public int writeChunk() {
    if (messages == null || isChunkInChannel) {
      return 0;
    }
    context.socketWriteTotal.increment();
    ByteBuffer buffer = sender.beginChunk();
    int payloadBytes = messages.writeChunk(buffer, context.selectWriteBytes(getQueuedBytes()));
    if (messages.isEmpty()) {
      sender.releaseQueue(messages);
      messages = null;
    }
    int chunkBytes = buffer.flip().remaining();
    try {
      sendChunk(payloadBytes);
    } catch (IOException | OutOfMemoryError e) {
      // The error means that direct memory is exhausted. Thrown on, it would stop the loop.
      isClosing = true;
      connection.closeAfterException(e);
      return 0;
    }
    countBacklog();
    writeControlFrames();
    return chunkBytes;
  }

  private void sendChunk(int payloadBytes) throws IOException {
    ChannelFuture write = sender.sendChunk(channel, otherWriteCount == 0 ? socket : null, tls);
    if (write == null || write.isSuccess()) {
      markWritten(payloadBytes);
    } else {
      isChunkInChannel = true;
      channelBytes = payloadBytes;
      context.countChannelBytes(payloadBytes, 1);
      var _ = write.addListener(_ -> handleWritten(write.isSuccess(), payloadBytes));
    }
  }

  /** The output stage no longer asks a socket that is closing. */
  private void writeRemainingOutput() {
    int chunkBytes;
    do {
      chunkBytes = writeChunk();
    } while (chunkBytes > 0);
    writeControlFrames();
  }

  private void markWritten(int payloadBytes) {
    if (backlogBytes > 0) {
      backlogBytes -= payloadBytes;
      connection.markWritten(payloadBytes);
    }
  }

  /**
   * Reports and charges the output that waits for a slow client, with the copy in its channel. A
   * client that keeps up has none, so its sends touch neither the connection nor the budget.
   */
  private void countBacklog() {
    if (!isChunkInChannel && backlogBytes == 0 && countedBytes == 0) {
      return;
    }
    long unwrittenBytes =
        (isChunkInChannel ? channelBytes : 0)
            + (messages == null ? 0L : messages.getPayloadBytes());
    connection.addUnwrittenBytes(unwrittenBytes - backlogBytes);
    backlogBytes = unwrittenBytes;
    long heldBytes =
        isChunkInChannel && channel.isActive()
            ? channelBytes + (messages == null ? 0 : messages.getUnchargedBytes())
            : 0;
    if (heldBytes != countedBytes) {
      memory.addBytes(MemoryPurpose.SOCKET, heldBytes - countedBytes);
      countedBytes = heldBytes;
    }
  }

  private void handleWritten(boolean isSuccess, int payloadBytes) {
    context.countChannelBytes(payloadBytes, -1);
    if (!isSuccess) {
      isClosing = true;
      connection.close();
      return;
    }
    isChunkInChannel = false;
    markWritten(payloadBytes);
    countBacklog();
    if (isClosing) {
      writeRemainingOutput();
    } else {
      onWritable.run();
    }
  }

  private void sendControlFrame(WebSocketFrame frame) {
    connection.addUnwrittenBytes(getWireBytes(frame));
    if (controlFrames == null) {
      controlFrames = new ArrayDeque<>(1);
    }
    controlFrames.add(frame);
    writeControlFrames();
  }

  private void writeControlFrames() {
    while (controlFrames != null && isAtBoundary() && !controlFrames.isEmpty()) {
      int wireBytes = getWireBytes(controlFrames.element());
      otherWriteCount++;
      var _ =
          channel
              .writeAndFlush(controlFrames.remove())
              .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
              .addListener(
                  _ -> {
                    otherWriteCount--;
                    connection.markWritten(wireBytes);
                    if (delayedPong != null) {
                      connection.execute(this::writeControlFrames);
                    }
                  });
    }
    CloseWebSocketFrame last = closeFrame;
    byte[] pong = delayedPong;
    if (pong != null && otherWriteCount == 0 && isAtBoundary()) {
      delayedPong = null;
      sendControlFrame(new PongWebSocketFrame(Unpooled.wrappedBuffer(pong)));
    } else if (last != null && messages == null) {
      closeFrame = null;
      sendControlFrame(last);
    } else if (closesConnection && last == null) {
      closesConnection = false;
      var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }
  }

  private boolean isAtBoundary() {
    return messages == null || messages.isAtBoundary();
  }

  private static int getWireBytes(WebSocketFrame frame) {
    return MessageQueue.MAX_HEADER_BYTES + frame.content().readableBytes();
  }
}
