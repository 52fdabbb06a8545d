package dev.tenure.wire;

/** The header that every frame starts with: a type byte and the body's length as a varint. */
final class Framing {
  private Framing() {}

  /** Reserves a header with a one-byte length field, and returns the index of the body. */
  static int beginFrame(ByteWriter writer) {
    return writer.writeByte(0).writeByte(0).size();
  }

  /** Fills in the header, and moves the body if the length field needs more than one byte. */
  static void endFrame(ByteWriter writer, int bodyIndex, int type) {
    int bodyLength = writer.size() - bodyIndex;
    int extraBytes = ByteWriter.getVarintSize(bodyLength) - 1;
    if (extraBytes > 0) {
      for (int index = 0; index < extraBytes; index++) {
        writer.writeByte(0);
      }
      byte[] buffer = writer.getBuffer();
      System.arraycopy(buffer, bodyIndex, buffer, bodyIndex + extraBytes, bodyLength);
    }
    writer.truncate(bodyIndex - 2);
    writer.writeByte(type).writeVarint(bodyLength);
    writer.truncate(bodyIndex + extraBytes + bodyLength);
  }
}
