package dev.tenure.emulator.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One change of one key: a new version, or a deletion if {@code version} is null.
 *
 * <pre>
 * int length of the whole record, int CRC32C of the length, int CRC32C of the rest,
 * short key length, key,
 * unless a deletion: int size, long modifiedMillis, 16 bytes MD5, long blobId, inline body
 * </pre>
 */
record LogRecord(String key, @Nullable ObjectVersion version) {
  private static final int HEADER_BYTES = 3 * Integer.BYTES;
  private static final int VERSION_BYTES = Integer.BYTES + 4 * Long.BYTES;

  int getLength() {
    int length = HEADER_BYTES + Short.BYTES + key.length();
    if (version == null) {
      return length;
    }
    return length + VERSION_BYTES + (version.blobId() == ObjectVersion.INLINE ? version.size() : 0);
  }

  ByteBuffer encode(byte[] body) {
    int length = getLength();
    ByteBuffer buffer = ByteBuffer.allocate(length).putInt(length).position(HEADER_BYTES);
    buffer.putShort((short) key.length()).put(key.getBytes(StandardCharsets.ISO_8859_1));
    if (version != null) {
      buffer.putInt(version.size()).putLong(version.modifiedMillis());
      buffer.putLong(version.md5High()).putLong(version.md5Low()).putLong(version.blobId());
      buffer.put(body, 0, buffer.remaining());
    }
    buffer.putInt(4, computeChecksum(buffer.slice(0, Integer.BYTES)));
    buffer.putInt(8, computeChecksum(buffer.slice(HEADER_BYTES, length - HEADER_BYTES)));
    return buffer.flip();
  }

  /**
   * Decodes the record at {@code offset}, or returns null if {@code content} ends inside it.
   *
   * @throws IOException if a checksum does not match
   */
  static @Nullable LogRecord decode(ByteBuffer content, int offset) throws IOException {
    if (content.limit() - offset < HEADER_BYTES) {
      return null;
    }
    int length = content.getInt(offset);
    checkChecksum(content.slice(offset, Integer.BYTES), content.getInt(offset + 4), offset);
    if (length > content.limit() - offset) {
      return null;
    }
    ByteBuffer fields = content.slice(offset + HEADER_BYTES, length - HEADER_BYTES);
    checkChecksum(fields.duplicate(), content.getInt(offset + 8), offset);
    byte[] key = new byte[fields.getShort()];
    fields.get(key);
    return new LogRecord(
        new String(key, StandardCharsets.ISO_8859_1),
        fields.hasRemaining()
            ? new ObjectVersion(
                fields.getInt(),
                fields.getLong(),
                fields.getLong(),
                fields.getLong(),
                fields.getLong())
            : null);
  }

  private static void checkChecksum(ByteBuffer bytes, int expected, int offset) throws IOException {
    if (computeChecksum(bytes) != expected) {
      throw new IOException("checksum mismatch in the record at offset " + offset);
    }
  }

  private static int computeChecksum(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
