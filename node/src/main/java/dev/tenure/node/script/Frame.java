package dev.tenure.node.script;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A batch of messages from a worker, and the bytes and the streams that they refer to. */
record Frame(JsonNode messages, byte[] content, int blobOffset, WorkerStreams streams) {
  private static final int MAX_BYTES = 96 << 20;

  static Frame read(DataInputStream input, WorkerStreams streams) throws IOException {
    int length = input.readInt() - Integer.BYTES;
    int textLength = input.readInt();
    if (textLength < 0 || textLength > length || length > MAX_BYTES) {
      throw new IllegalArgumentException(
          "a frame has %d bytes, and %d of text; the limit is %d"
              .formatted(length, textLength, MAX_BYTES));
    }
    var content = new byte[length];
    input.readFully(content);
    return new Frame(
        JsonMapper.shared().readTree(content, 0, textLength), content, textLength, streams);
  }

  /** Copies the bytes of {@code reference}, which is an offset and a length. */
  byte[] copyBytes(JsonNode reference) {
    int length = reference.required(1).intValue();
    int offset =
        Objects.checkFromIndexSize(
            reference.required(0).intValue(), length, content.length - blobOffset);
    return Arrays.copyOfRange(content, blobOffset + offset, blobOffset + offset + length);
  }
}
