package dev.tenure.core.bucket;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.FormatVersion;
import dev.tenure.wire.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The wrapper of a stored binary format: a 4-byte magic, a version byte, the content length as a
 * varint, the content as one zstd frame, and a CRC32C of all that. It may be used on any thread.
 *
 * @param formatName names the format in error messages
 * @param magic four ASCII characters
 * @param maxContentBytes bounds what {@link #unwrap} allocates
 */
public record Envelope(String formatName, String magic, int maxContentBytes) {
  private static final int COMPRESSION_LEVEL = 1;
  private static final int CONTENT_SIZE_INDEX = 5;

  public byte[] wrap(ByteWriter content) {
    return wrap(content, FormatVersion.BASELINE);
  }

  /** Wraps content whose layout needs {@code formatVersion}. */
  public byte[] wrap(ByteWriter content, int formatVersion) {
    if (content.size() > maxContentBytes) {
      throw new IllegalArgumentException(
          "%s content has %d bytes, limit is %d"
              .formatted(formatName, content.size(), maxContentBytes));
    }
    var header = new ByteWriter().writeRaw(magic.getBytes(StandardCharsets.US_ASCII));
    header.writeByte(formatVersion).writeVarint(content.size());
    int maxCompressedSize = (int) Zstd.compressBound(content.size());
    byte[] buffer = Arrays.copyOf(header.getBuffer(), header.size() + maxCompressedSize);
    int size =
        header.size()
            + (int)
                Zstd.compressByteArray(
                    buffer,
                    header.size(),
                    maxCompressedSize,
                    content.getBuffer(),
                    0,
                    content.size(),
                    COMPRESSION_LEVEL);
    byte[] stored = Arrays.copyOf(buffer, size + Integer.BYTES);
    ByteWriter.wrap(stored).setInt(size, computeChecksum(stored, 0, size));
    return stored;
  }

  /**
   * Returns the content in a reader that has its format version, or throws a {@link
   * MalformedDataException} that names {@code key}.
   */
  public ByteReader unwrap(String key, byte[] stored) {
    try {
      return readContent(stored);
    } catch (MalformedDataException | ZstdException e) {
      throw new MalformedDataException(
          "cannot read %s %s: %s".formatted(formatName, key, e.getMessage()), e);
    }
  }

  private ByteReader readContent(byte[] stored) {
    ByteReader reader = checkIntegrity(stored);
    if (!new String(reader.readRaw(4), StandardCharsets.US_ASCII).equals(magic)) {
      throw new MalformedDataException("expected magic " + magic);
    }
    int formatVersion = FormatVersion.requireReadable(reader.readByte());
    long contentSize = reader.readVarint();
    if (contentSize > maxContentBytes) {
      throw new MalformedDataException(
          "content has %d bytes, limit is %d".formatted(contentSize, maxContentBytes));
    }
    var content = new byte[(int) contentSize];
    long decompressedSize =
        Zstd.decompressByteArray(
            content, 0, content.length, stored, reader.getIndex(), reader.getRemaining());
    if (decompressedSize != contentSize) {
      throw new MalformedDataException(
          "expected %d content bytes, got %d".formatted(contentSize, decompressedSize));
    }
    return new ByteReader(content, 0, content.length, formatVersion);
  }

  /** Returns the content length in the header of {@code stored}, unverified, or -1 for none. */
  public static long readDeclaredContentSize(byte[] stored) {
    try {
      var reader = new ByteReader(stored);
      reader.skip(CONTENT_SIZE_INDEX);
      return reader.readVarint();
    } catch (MalformedDataException _) {
      return -1;
    }
  }

  /**
   * Whether {@code stored} has the length and the checksum field of the envelope {@code intact}.
   */
  public static boolean hasSameChecksum(byte[] intact, byte[] stored) {
    int size = intact.length;
    return stored.length == size
        && Arrays.equals(intact, size - Integer.BYTES, size, stored, size - Integer.BYTES, size);
  }

  /** Whether {@code stored} equals {@code intact} up to its own end or the checksum field. */
  public static boolean hasSamePrefix(byte[] intact, byte[] stored) {
    int size = Math.min(stored.length, intact.length - Integer.BYTES);
    return Arrays.equals(intact, 0, size, stored, 0, size);
  }

  /** Checks the checksum of an envelope of any format, and returns the bytes that it covers. */
  public static ByteReader checkIntegrity(byte[] stored) {
    var trailer = new ByteReader(stored);
    var reader = trailer.readSlice(Math.max(0, stored.length - Integer.BYTES));
    if (trailer.readInt() != computeChecksum(stored, 0, reader.getRemaining())) {
      throw new MalformedDataException("checksum mismatch in " + stored.length + " bytes");
    }
    return reader;
  }

  public static int computeChecksum(byte[] bytes, int offset, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
