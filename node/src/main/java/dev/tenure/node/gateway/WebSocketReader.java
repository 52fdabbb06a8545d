package dev.tenure.node.gateway;

import dev.tenure.wire.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/**
 * Decodes a client's frames (RFC 6455, section 5) into a {@link MessageBuffer}. Netty's decoder
 * collects a whole frame in direct memory before it reports the length, so it cannot wait for
 * credit.
 *
 * <p>Thread: the connection's.
 */
final class WebSocketReader {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final int CONTINUATION = 0;
  private static final int TEXT = 1;
  private static final int BINARY = 2;
  private static final int CLOSE = 8;
  private static final int PING = 9;
  private static final int PONG = 10;

  private static final int FINAL_BIT = 0x80;
  private static final int RESERVED_BITS = 0x70;
  private static final int MASKED_BIT = 0x80;
  private static final int MAX_SHORT_LENGTH = 125;
  private static final int LENGTH_IN_2_BYTES = 126;
  private static final int NO_FRAME = -1;

  interface Listener {
    /** The listener releases {@code message}. */
    void handleMessage(MessageBuffer.Message message, boolean isText);

    void handlePing(byte[] payload);

    /** {@code statusCode} is negative if the frame has none. */
    void handleClose(int statusCode, String reason);
  }

  /** What happens to the payloads of messages. */
  enum Mode {
    READ_WITH_CREDIT,
    /** The connection has closed, so its last messages cannot wait. */
    READ_WITHOUT_CREDIT,
    DISCARD
  }

  private final MessageBuffer message;
  private final int maxMessageBytes;
  private final Listener listener;

  /** The opcode of the message in progress, or {@link #CONTINUATION} between messages. */
  private int messageOpcode = CONTINUATION;

  private long remainingBytes = NO_FRAME;
  private boolean isFinalFrame;

  /** Rotated, so that its highest byte applies to the next byte of the payload. */
  private int mask;

  /** Nothing follows a Close frame or a malformed one. */
  private boolean hasEnded;

  WebSocketReader(MessageBuffer message, int maxMessageBytes, Listener listener) {
    this.message = message;
    this.maxMessageBytes = maxMessageBytes;
    this.listener = listener;
  }

  boolean isInsideMessage() {
    return messageOpcode != CONTINUATION;
  }

  /**
   * Reads at most one frame, and returns false if it needs more input or waits for credit. After an
   * exception, the caller passes only {@link Mode#DISCARD}.
   */
  boolean readFrame(ByteBuf input, Mode mode) throws RequestRejectedException {
    if (hasEnded) {
      input.skipBytes(input.readableBytes());
      return false;
    }
    if (remainingBytes == NO_FRAME && !readHeader(input, mode)) {
      return false;
    }
    return remainingBytes == NO_FRAME || readPayload(input, mode);
  }

  /** Consumes nothing unless the header is complete and its payload has room. */
  private boolean readHeader(ByteBuf input, Mode mode) throws RequestRejectedException {
    if (input.readableBytes() < 2) {
      return false;
    }
    int index = input.readerIndex();
    int flags = input.getUnsignedByte(index);
    int lengthField = input.getUnsignedByte(index + 1);
    int opcode = flags & 0x0f;
    boolean isFinal = (flags & FINAL_BIT) != 0;
    check((flags & RESERVED_BITS) == 0, "a reserved bit is set");
    check((lengthField & MASKED_BIT) != 0, "it is not masked");
    long length = lengthField & ~MASKED_BIT;
    int lengthBytes = length <= MAX_SHORT_LENGTH ? 0 : length == LENGTH_IN_2_BYTES ? 2 : 8;
    int headerBytes = 2 + lengthBytes + Integer.BYTES;
    if (input.readableBytes() < 2 + lengthBytes) {
      return false;
    }
    if (lengthBytes > 0) {
      length = lengthBytes == 2 ? input.getUnsignedShort(index + 2) : input.getLong(index + 2);
      check(
          length > (lengthBytes == 2 ? MAX_SHORT_LENGTH : 0xffff),
          "its length does not have the shortest encoding");
    }
    if (opcode == CLOSE || opcode == PING || opcode == PONG) {
      check(isFinal && lengthBytes == 0, "a control frame is fragmented or exceeds 125 bytes");
      return readControlFrame(input, opcode, headerBytes, (int) length);
    }
    check(opcode <= BINARY, "its opcode is reserved");
    check(
        (opcode == CONTINUATION) == isInsideMessage(),
        "a continuation must follow exactly the frames that are not final");
    if (mode != Mode.DISCARD && length > maxMessageBytes - message.getSize()) {
      throw new RequestRejectedException(
          ErrorCode.TOO_LARGE,
          "the WebSocket message exceeds the limit of " + maxMessageBytes + " bytes");
    }
    // After the connection's end, an incomplete frame must not take memory without credit.
    long neededBytes = headerBytes + (mode == Mode.READ_WITHOUT_CREDIT ? length : 0);
    if (input.readableBytes() < neededBytes || !tryMakeRoom(length, isFinal, mode)) {
      return false;
    }
    mask = input.skipBytes(2 + lengthBytes).readInt();
    messageOpcode = opcode == CONTINUATION ? messageOpcode : opcode;
    isFinalFrame = isFinal;
    remainingBytes = length;
    return true;
  }

  private boolean tryMakeRoom(long frameBytes, boolean isFinal, Mode mode) {
    int totalBytes = message.getSize() + (int) frameBytes;
    if (mode == Mode.READ_WITHOUT_CREDIT) {
      message.ensureCapacity(totalBytes);
    }
    return mode != Mode.READ_WITH_CREDIT
        || message.tryEnsureCapacity(totalBytes, isFinal ? totalBytes : maxMessageBytes);
  }

  private boolean readPayload(ByteBuf input, Mode mode) throws RequestRejectedException {
    int byteCount = (int) Math.min(remainingBytes, input.readableBytes());
    if (mode == Mode.DISCARD) {
      input.skipBytes(byteCount);
    } else {
      int start = message.getSize();
      mask = unmaskBytes(message.appendBytes(input, byteCount), start, start + byteCount, mask);
    }
    remainingBytes -= byteCount;
    if (remainingBytes > 0) {
      return false;
    }
    remainingBytes = NO_FRAME;
    if (isFinalFrame) {
      boolean isText = messageOpcode == TEXT;
      messageOpcode = CONTINUATION;
      if (mode != Mode.DISCARD) {
        deliverMessage(message.takeMessage(), isText);
      }
    }
    return true;
  }

  private void deliverMessage(MessageBuffer.Message complete, boolean isText)
      throws RequestRejectedException {
    if (isText && !isUtf8(Unpooled.wrappedBuffer(complete.bytes()))) {
      complete.release();
      throw reportCorruption("a text message is not UTF-8");
    }
    listener.handleMessage(complete, isText);
  }

  private boolean readControlFrame(ByteBuf input, int opcode, int headerBytes, int length)
      throws RequestRejectedException {
    if (input.readableBytes() < headerBytes + length) {
      return false;
    }
    int frameMask = input.skipBytes(2).readInt();
    var payload = new byte[length];
    input.readBytes(payload);
    unmaskBytes(payload, 0, length, frameMask);
    if (opcode == PING) {
      listener.handlePing(payload);
    } else if (opcode == CLOSE) {
      hasEnded = true;
      ByteBuf content = Unpooled.wrappedBuffer(payload);
      int statusCode = length == 0 ? -1 : readCloseStatus(content);
      listener.handleClose(statusCode, content.toString(StandardCharsets.UTF_8));
    }
    return true;
  }

  private int readCloseStatus(ByteBuf payload) throws RequestRejectedException {
    int statusCode = payload.readableBytes() < 2 ? 0 : payload.readUnsignedShort();
    check(
        WebSocketCloseStatus.isValidStatusCode(statusCode) && isUtf8(payload),
        "a Close frame has an invalid status code or reason");
    return statusCode;
  }

  private static boolean isUtf8(ByteBuf text) {
    return ByteBufUtil.isText(text, StandardCharsets.UTF_8);
  }

  /** Returns the mask for the byte after {@code end}. */
  private static int unmaskBytes(byte[] bytes, int start, int end, int startMask) {
    long longMask = (long) startMask << Integer.SIZE | Integer.toUnsignedLong(startMask);
    int index = start;
    for (; index + Long.BYTES <= end; index += Long.BYTES) {
      LONGS.set(bytes, index, (long) LONGS.get(bytes, index) ^ longMask);
    }
    int nextMask = startMask;
    for (; index < end; index++) {
      nextMask = Integer.rotateLeft(nextMask, Byte.SIZE);
      bytes[index] ^= (byte) nextMask;
    }
    return nextMask;
  }

  private void check(boolean condition, String violation) throws RequestRejectedException {
    if (!condition) {
      throw reportCorruption(violation);
    }
  }

  private RequestRejectedException reportCorruption(String violation) {
    hasEnded = true;
    return new RequestRejectedException(
        ErrorCode.PROTOCOL_ERROR, "malformed WebSocket frame: " + violation);
  }
}
