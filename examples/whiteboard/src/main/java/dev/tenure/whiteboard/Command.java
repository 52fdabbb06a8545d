package dev.tenure.whiteboard;

import dev.tenure.api.RefusedException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.Consumer;

/** A write or a query over {@code tenure.v1}: {@code u8 operation, u8 idLength, id, body}. */
record Command(int operation, String id, byte[] body) {
  static final int PUT_SHAPE = 1;
  static final int APPEND_TO_SHAPE = 2;
  static final int DELETE_SHAPE = 3;
  static final int INCREMENT_COUNTER = 4;
  static final int GET_SHAPE = 5;
  static final int GET_COUNTER = 6;

  /** Has no id. Commands follow, each after its length as a big-endian int. */
  static final int TRANSACTION = 7;

  static final int EXTEND_SHAPE = 8;

  /** The body is a {@link #PUT_SHAPE} command, which applies only if no shape has this id. */
  static final int REPLACE_MISSING_SHAPE = 9;

  private static final int HEADER_BYTES = 2;
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  /**
   * Passes the commands of a transaction, or a single one, to {@code action}. It decodes one at a
   * time, because a list of tiny commands would take ten times the memory of {@code payload}.
   */
  static void decodeEach(byte[] payload, Consumer<Command> action) {
    if (payload.length == 0 || payload[0] != TRANSACTION) {
      action.accept(decode(payload));
      return;
    }
    int commandIndex = 0;
    ByteBuffer buffer = ByteBuffer.wrap(payload).position(1);
    do {
      int length = buffer.remaining() < Integer.BYTES ? -1 : buffer.getInt();
      if (length < 0 || length > buffer.remaining()) {
        throw new RefusedException(
            "bad_request", "the transaction is truncated at command index " + commandIndex);
      }
      byte[] encoded = new byte[length];
      buffer.get(encoded);
      action.accept(decode(encoded));
      commandIndex++;
    } while (buffer.hasRemaining());
  }

  static Command decode(byte[] payload) {
    int idLength = payload.length < HEADER_BYTES ? 0 : Byte.toUnsignedInt(payload[1]);
    int bodyIndex = HEADER_BYTES + idLength;
    if (idLength == 0 || bodyIndex > payload.length) {
      throw new RefusedException(
          "bad_request",
          "expected an operation, an id length from 1 and the id: idLength=%d, payloadLength=%d"
              .formatted(idLength, payload.length));
    }
    String id = new String(payload, HEADER_BYTES, idLength, StandardCharsets.UTF_8);
    // Decoding replaces malformed bytes, which would give different ids the same key.
    if (id.indexOf(REPLACEMENT_CHARACTER) >= 0) {
      byte[] encodedId = id.getBytes(StandardCharsets.UTF_8);
      if (!Arrays.equals(encodedId, 0, encodedId.length, payload, HEADER_BYTES, bodyIndex)) {
        throw new RefusedException("bad_request", "the id is not valid UTF-8");
      }
    }
    byte[] body = Arrays.copyOfRange(payload, bodyIndex, payload.length);
    return new Command(Byte.toUnsignedInt(payload[0]), id, body);
  }

  RefusedException createUnsupportedException(String expectedKind) {
    return new RefusedException(
        "bad_request", "operation %d is not %s".formatted(operation, expectedKind));
  }
}
