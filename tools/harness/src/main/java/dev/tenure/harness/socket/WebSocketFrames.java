package dev.tenure.harness.socket;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The client's side of the framing of RFC 6455, section 5.2. */
final class WebSocketFrames {
  static final int FINAL_FLAG = 0x80;
  static final int OPCODE_MASK = 0x0f;
  static final int CONTINUATION = 0;
  static final int BINARY = 2;
  static final int PING = 9;
  static final int PONG = 10;

  private static final int MIN_HEADER_BYTES = 2;
  private static final int MASKED_FLAG = 0x80;
  private static final int SHORT_LENGTH_CODE = 126;
  private static final int LONG_LENGTH_CODE = 127;

  private WebSocketFrames() {}

  static void writeMaskedFrame(ByteBuf output, int opcode, byte[] payload, int length) {
    output.writeByte(FINAL_FLAG | opcode);
    if (length < SHORT_LENGTH_CODE) {
      output.writeByte(MASKED_FLAG | length);
    } else if (length <= 0xffff) {
      output.writeByte(MASKED_FLAG | SHORT_LENGTH_CODE).writeShort(length);
    } else {
      output.writeByte(MASKED_FLAG | LONG_LENGTH_CODE).writeLong(length);
    }
    int mask = ThreadLocalRandom.current().nextInt();
    output.writeInt(mask);
    ByteBuffer input = ByteBuffer.wrap(payload, 0, length);
    while (input.remaining() >= Integer.BYTES) {
      output.writeInt(input.getInt() ^ mask);
    }
    for (int shift = 24; input.hasRemaining(); shift -= Byte.SIZE) {
      output.writeByte(input.get() ^ (mask >>> shift));
    }
  }

  /** Consumes one unmasked frame. Returns null, and consumes nothing, if it is incomplete. */
  static @Nullable ByteBuf readPayload(ByteBuf input) {
    int frameLength = peekFrameLength(input);
    if (!input.isReadable(frameLength)) {
      return null;
    }
    int headerLength = peekHeaderLength(input);
    return input.skipBytes(headerLength).readSlice(frameLength - headerLength);
  }

  /** Returns the length of the next unmasked frame, or of its header while that is incomplete. */
  static int peekFrameLength(ByteBuf input) {
    int headerLength = peekHeaderLength(input);
    if (!input.isReadable(headerLength)) {
      return headerLength;
    }
    int lengthIndex = input.readerIndex() + MIN_HEADER_BYTES;
    int lengthCode = input.getByte(lengthIndex - 1);
    return headerLength
        + switch (lengthCode) {
          case SHORT_LENGTH_CODE -> input.getUnsignedShort(lengthIndex);
          case LONG_LENGTH_CODE -> Math.toIntExact(input.getLong(lengthIndex));
          default -> lengthCode;
        };
  }

  private static int peekHeaderLength(ByteBuf input) {
    int lengthCode =
        input.isReadable(MIN_HEADER_BYTES) ? input.getByte(input.readerIndex() + 1) : 0;
    return MIN_HEADER_BYTES
        + switch (lengthCode) {
          case SHORT_LENGTH_CODE -> Short.BYTES;
          case LONG_LENGTH_CODE -> Long.BYTES;
          default -> 0;
        };
  }
}
