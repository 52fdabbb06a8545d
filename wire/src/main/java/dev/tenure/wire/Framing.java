package dev.tenure.wire;

/** The header that every frame starts with: a type byte and the body's length as a varint. */
final class Framing {
  private Framing() {}

  /**
   * Reserves a header for a body of at least {@code minBodyLength} bytes, and returns the index of
   * the body.
   */
  static int beginFrame(ByteWriter writer, int minBodyLength) {
    return writer.writeByte(0).writeVarint(minBodyLength).size();
  }

  /** Fills in the header, and moves the body if its length needs more bytes than were reserved. */
  static void endFrame(ByteWriter writer, int frameIndex, int bodyIndex, int type) {
    int bodyLength = writer.size() - bodyIndex;
    int extraBytes = frameIndex + 1 + ByteWriter.getVarintSize(bodyLength) - bodyIndex;
    if (extraBytes > 0) {
      for (int index = 0; index < extraBytes; index++) {
        writer.writeByte(0);
      }
      byte[] buffer = writer.getBuffer();
      System.arraycopy(buffer, bodyIndex, buffer, bodyIndex + extraBytes, bodyLength);
    }
    writer.truncate(frameIndex);
    writer.writeByte(type).writeVarint(bodyLength);
    writer.truncate(bodyIndex + extraBytes + bodyLength);
  }
}
