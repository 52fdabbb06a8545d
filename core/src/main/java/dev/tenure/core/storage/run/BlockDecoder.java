package dev.tenure.core.storage.run;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import dev.tenure.core.bucket.Envelope;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a stored block, which is one length and one zstd frame for each {@link #FRAME_BYTES} of
 * its content. A block of a large value thus takes several steps.
 */
final class BlockDecoder {
  static final int FRAME_BYTES = 64 << 10;

  private final Extent extent;
  private final ByteReader stored;
  private final byte[] content;
  private int decodedBytes;

  /** Throws {@link MalformedDataException} unless {@code bytes} has the checksum of the extent. */
  BlockDecoder(Extent extent, Slice bytes) {
    if (bytes.length() != extent.storedBytes()) {
      throw new MalformedDataException(
          "expected %d bytes, got %d".formatted(extent.storedBytes(), bytes.length()));
    }
    if (Envelope.computeChecksum(bytes.array(), bytes.offset(), bytes.length())
        != extent.checksum()) {
      throw new MalformedDataException("checksum mismatch in " + bytes.length() + " bytes");
    }
    this.extent = extent;
    this.stored = new ByteReader(bytes.array(), bytes.offset(), bytes.length());
    this.content = new byte[extent.contentBytes()];
  }

  /** Returns the block after its last frame, and null before. */
  @Nullable Block decodeFrame(RunSession session) {
    int expectedBytes = Math.min(FRAME_BYTES, content.length - decodedBytes);
    int storedBytes = stored.readLength();
    int storedOffset = stored.skip(storedBytes);
    try {
      long byteCount =
          Zstd.decompressByteArray(
              content, decodedBytes, expectedBytes, stored.getBuffer(), storedOffset, storedBytes);
      if (byteCount != expectedBytes) {
        throw new MalformedDataException(
            "expected a frame of %d bytes, got %d".formatted(expectedBytes, byteCount));
      }
    } catch (ZstdException e) {
      throw new MalformedDataException("invalid frame: " + e.getMessage(), e);
    }
    decodedBytes += expectedBytes;
    session.addWork(3000L + expectedBytes);
    if (decodedBytes < content.length) {
      return null;
    }
    stored.expectEnd();
    session.addWork(20L * extent.entryCount());
    return new Block(content, extent.entryCount());
  }
}
