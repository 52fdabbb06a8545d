package dev.tenure.node.gateway;

import dev.tenure.api.ObjectId;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.session.routing.ClientSession;
import dev.tenure.core.session.routing.CloseCodes;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.unix.Socket;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes one WebSocket, a chunk at a time, as the {@link FlushScheduler} and the client allow. A
 * chunk is one buffer and one system call. Netty's frame encoder is bypassed, because it would take
 * a buffer for each message and copy the small ones again.
 *
 * <p>Invariant: at most one chunk is in the channel, so a slow reader holds no copy of the rest.
 *
 * <p>Thread: the shard.
 */
final class WebSocketWriter implements FlushScheduler.Writer, WritePacer.Waiter {
  private static final int MAX_CLOSE_REASON_BYTES = 123;
  private static final int MAX_UNWRITTEN_BYTES_FOR_PONG = 256 << 10;

  /** Leaves room for the largest Change behind a full session window. */
  private static final int MAX_UNWRITTEN_BYTES = 48 << 20;

  /**
   * The sockets of one object are taken to hold at most this many distinct copies of its output.
   */
  private static final int MAX_COPY_COUNT = 8;

  /** What has been asked of the scheduler since the last chunk, in rising urgency. */
  private enum FlushRequest {
    NONE,
    DELAYED,
    BROADCAST,
    URGENT
  }

  private final ClientConnection connection;
  private final ChunkSender sender;
  private final @Nullable Socket plainSocket;
  private final WritePacer pacer;
  private final FlushScheduler.ObjectQueue flushQueue;
  private final LongConsumer onWritten;
  private final MessageQueue messages;

  /** They wait for the end of the message that is being written. */
  private final ArrayDeque<WebSocketFrame> controlFrames = new ArrayDeque<>(0);

  private @Nullable CloseWebSocketFrame closeFrame;
  private FlushRequest request = FlushRequest.NONE;
  private long lastWriteTick;
  private long deadlineTick;
  private int unreportedBytes;
  private long countedBytes;

  /** Writes in the channel that a chunk must not overtake: the handshake, and control frames. */
  private int otherWriteCount = 1;

  private boolean isChunkInChannel;
  private boolean isClosing;

  /** {@code onWritten} receives the bytes of frames and plain payloads that have been written. */
  WebSocketWriter(
      ClientConnection connection,
      FlushScheduler flushes,
      ObjectId objectId,
      LongConsumer onWritten) {
    this.connection = connection;
    messages = new MessageQueue(connection.getQueuedArrays());
    this.pacer = flushes.pacer;
    sender = flushes.sender;
    plainSocket = ChunkSender.findPlainSocket(connection.channel);
    lastWriteTick = pacer.getNowTick();
    this.onWritten = onWritten;
    flushQueue = flushes.acquireQueue(objectId);
    var _ =
        connection
            .channel
            .closeFuture()
            .addListener(
                _ -> {
                  isClosing = true;
                  messages.clear();
                  flushQueue.release();
                  countHeldMemory();
                });
  }

  void handleHandshakeWritten() {
    otherWriteCount--;
  }

  void enableSplitFrames() {
    messages.enableSplitFrames();
  }

  /** Sends a frame that the flow control of a later session does not count. */
  void sendFrameWithoutSession(ServerFrame frame) {
    sendControlFrame(
        new BinaryWebSocketFrame(Unpooled.wrappedBuffer(ServerFrameCodec.encode(frame))));
  }

  void sendFrame(EncodedFrame frame) {
    if (isClosing) {
      return;
    }
    // A frame that waits for a slow reader must not retain the packet that it arrived in.
    messages.add(isChunkInChannel ? frame.compact() : frame);
    addUnwrittenBytes(frame.length());
    switch (frame.type()) {
      case ServerFrameCodec.CHANGE,
          ServerFrameCodec.EPHEMERAL_FROM,
          ServerFrameCodec.PRESENCE,
          ServerFrameCodec.MESSAGE ->
          requestPacedFlush(frame.isEphemeral());
      case ServerFrameCodec.STATE -> requestFlush(FlushRequest.BROADCAST);
      default -> requestFlush(FlushRequest.URGENT);
    }
  }

  void sendPlainMessage(PlainMessage message) {
    if (!isClosing) {
      messages.add(message);
      addUnwrittenBytes(message.payload().length);
      // It may be a reply, so it is not paced.
      requestFlush(FlushRequest.BROADCAST);
    }
  }

  void sendPing() {
    sendControlFrame(new PingWebSocketFrame());
  }

  /** A client that is behind gets no Pong, so that Pings cannot grow its queue. */
  void sendPong(byte[] payload) {
    if (connection.getUnwrittenBytes() < MAX_UNWRITTEN_BYTES_FOR_PONG) {
      sendControlFrame(new PongWebSocketFrame(Unpooled.wrappedBuffer(payload)));
    }
  }

  /** Sends a Close frame after the queued output. The connection closes when the client answers. */
  void close(int statusCode, String reason) {
    if (isClosing) {
      return;
    }
    isClosing = true;
    connection.execute(connection::resumeInput);
    int validCode =
        WebSocketCloseStatus.isValidStatusCode(statusCode) ? statusCode : CloseCodes.INTERNAL_ERROR;
    ByteBuffer text = ByteBuffer.allocate(MAX_CLOSE_REASON_BYTES);
    // The encoder stops before the first character that does not fit.
    StandardCharsets.UTF_8.newEncoder().encode(CharBuffer.wrap(reason), text, true);
    closeFrame =
        new CloseWebSocketFrame(
            validCode, new String(text.array(), 0, text.position(), StandardCharsets.UTF_8));
    writeChunk();
    writeControlFrames();
  }

  boolean isClosing() {
    return isClosing;
  }

  @Override
  public void handleDeadline(long tick) {
    if (request == FlushRequest.DELAYED && deadlineTick <= tick) {
      requestFlush(FlushRequest.BROADCAST);
    }
  }

  @Override
  public int writeChunk() {
    request = FlushRequest.NONE;
    if (messages.isEmpty() || isChunkInChannel) {
      return 0;
    }
    ByteBuf buffer = sender.beginChunk();
    int payloadBytes = messages.writeChunk(buffer);
    int chunkBytes = buffer.readableBytes();
    lastWriteTick = pacer.getNowTick();
    try {
      if (plainSocket != null
          && plainSocket.isOpen()
          && otherWriteCount == 0
          && sender.trySend(plainSocket)) {
        handleWritten(true, payloadBytes);
      } else {
        isChunkInChannel = true;
        var _ =
            sender
                .writeRemainder(connection.channel)
                .addListener(write -> handleWritten(write.isSuccess(), payloadBytes));
      }
    } catch (IOException | OutOfMemoryError e) {
      // The error means that direct memory is exhausted. Thrown on, it would stop the loop.
      isClosing = true;
      connection.closeAfterException(e);
      return 0;
    }
    countHeldMemory();
    writeControlFrames();
    return chunkBytes;
  }

  private void addUnwrittenBytes(int byteCount) {
    connection.addUnwrittenBytes(byteCount);
    if (isChunkInChannel) {
      countHeldMemory();
    }
    if (connection.getUnwrittenBytes() > MAX_UNWRITTEN_BYTES
        || (byteCount >= QueuedArrays.MIN_FRAME_BYTES
            && connection.getUnwrittenBytes() > MAX_UNWRITTEN_BYTES_FOR_PONG
            && connection.getQueuedArrays().isOverLimit())) {
      isClosing = true;
      connection.dropSlowReader();
    }
  }

  /** Counts the output that waits for a slow client, in steps of a chunk. */
  private void countHeldMemory() {
    long heldBytes = 0;
    if ((isChunkInChannel || (countedBytes > 0 && !messages.isEmpty()))
        && connection.channel.isActive()) {
      int shareBytes =
          messages.getSmallFrameBytes() / Math.ceilDiv(flushQueue.getSocketCount(), MAX_COPY_COUNT);
      heldBytes = (1L + shareBytes / MessageQueue.CHUNK_BYTES) * MessageQueue.CHUNK_BYTES;
    }
    if (heldBytes != countedBytes) {
      connection.context.memory.addBytes(MemoryPurpose.SOCKET, heldBytes - countedBytes);
      countedBytes = heldBytes;
    }
  }

  private void requestPacedFlush(boolean isEphemeral) {
    if (isChunkInChannel || request.compareTo(FlushRequest.DELAYED) > 0) {
      return;
    }
    long tick = pacer.getDeadline(lastWriteTick, isEphemeral);
    if (tick <= pacer.getNowTick() || messages.getPayloadBytes() >= MessageQueue.CHUNK_BYTES) {
      requestFlush(FlushRequest.BROADCAST);
    } else if (request == FlushRequest.NONE || tick < deadlineTick) {
      request = FlushRequest.DELAYED;
      deadlineTick = tick;
      pacer.addWaiter(this, tick);
    }
  }

  private void requestFlush(FlushRequest urgency) {
    if (!isChunkInChannel && urgency.compareTo(request) > 0) {
      request = urgency;
      flushQueue.requestFlush(this, urgency == FlushRequest.URGENT);
    }
  }

  private void handleWritten(boolean isSuccess, int payloadBytes) {
    if (!isSuccess) {
      isClosing = true;
      connection.close();
      return;
    }
    isChunkInChannel = false;
    connection.markWritten(payloadBytes);
    countHeldMemory();
    unreportedBytes += payloadBytes;
    if (unreportedBytes >= ClientSession.MAX_UNREPORTED_BYTES) {
      onWritten.accept(unreportedBytes);
      unreportedBytes = 0;
    }
    if (!messages.isEmpty()) {
      requestFlush(FlushRequest.BROADCAST);
    }
  }

  private void sendControlFrame(WebSocketFrame frame) {
    connection.addUnwrittenBytes(getWireBytes(frame));
    controlFrames.add(frame);
    writeControlFrames();
  }

  private void writeControlFrames() {
    while (messages.isAtBoundary() && !controlFrames.isEmpty()) {
      int wireBytes = getWireBytes(controlFrames.element());
      otherWriteCount++;
      var _ =
          connection
              .channel
              .writeAndFlush(controlFrames.remove())
              .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
              .addListener(
                  _ -> {
                    otherWriteCount--;
                    connection.markWritten(wireBytes);
                  });
    }
    CloseWebSocketFrame last = closeFrame;
    if (last != null && messages.isEmpty()) {
      closeFrame = null;
      sendControlFrame(last);
    }
  }

  private static int getWireBytes(WebSocketFrame frame) {
    return MessageQueue.MAX_HEADER_BYTES + frame.content().readableBytes();
  }
}
