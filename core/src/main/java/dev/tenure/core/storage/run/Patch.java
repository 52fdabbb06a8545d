package dev.tenure.core.storage.run;

import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.util.HexFormat;

/**
 * Appends and overwrites of a value that their writer has not read. Since an overwrite lies within
 * the value, any sequence of them equals one append, followed by disjoint overwrites.
 *
 * <p>The encoding is an int with the length of the overwrites; each overwrite in ascending order,
 * as its offset and its bytes; and the suffix. So appending to the encoding appends to the value.
 */
public final class Patch {
  private static final int HEADER_BYTES = Integer.BYTES;

  /** An offset and a length below {@link Extent#MAX_BYTES}, as varints. */
  private static final int MAX_OVERWRITE_OVERHEAD_BYTES = 8;

  private Patch() {}

  public static byte[] encodeAppend(byte[] suffix) {
    return new ByteWriter(HEADER_BYTES + suffix.length).writeInt(0).writeRaw(suffix).getBuffer();
  }

  public static byte[] encodeOverwrite(int offset, byte[] bytes) {
    var writer = new ByteWriter(HEADER_BYTES + MAX_OVERWRITE_OVERHEAD_BYTES + bytes.length);
    writeOverwrite(writer.writeInt(0), offset, Slice.wrap(bytes));
    writer.setInt(0, writer.size() - HEADER_BYTES);
    return writer.toByteArray();
  }

  /** Returns what {@code patch} adds to the length of its value. */
  static int getSuffixLength(Slice patch) {
    return new Overwrites(patch).suffix.length();
  }

  /** Returns the most that {@link #combine} allocates for these two. */
  static int estimateResultBytes(Slice older, Slice newer) {
    // Each newer overwrite takes at least 3 bytes, and may split one older overwrite.
    int splitCount = Math.min(new Overwrites(newer).reader.getRemaining() / 3, older.length() / 2);
    return older.length() + newer.length() + splitCount * MAX_OVERWRITE_OVERHEAD_BYTES;
  }

  /** Returns the patch that has the effect of {@code older}, and then of {@code newer}. */
  public static Slice combine(Slice older, Slice newer) {
    var writer = new ByteWriter(estimateResultBytes(older, newer)).writeInt(0);
    var olderWrites = new Overwrites(older);
    var newerWrites = new Overwrites(newer);
    boolean hasOlder = olderWrites.advance();
    int writtenEnd = 0;
    while (true) {
      boolean hasNewer = newerWrites.advance();
      int gapEnd = hasNewer ? newerWrites.offset : Integer.MAX_VALUE;
      while (hasOlder && olderWrites.offset < gapEnd) {
        int start = Math.max(olderWrites.offset, writtenEnd);
        int end = Math.min(olderWrites.getEnd(), gapEnd);
        if (start < end) {
          int base = olderWrites.offset;
          writeOverwrite(writer, start, olderWrites.bytes.selectRange(start - base, end - base));
        }
        if (olderWrites.getEnd() > gapEnd) {
          break;
        }
        hasOlder = olderWrites.advance();
      }
      if (!hasNewer) {
        break;
      }
      writeOverwrite(writer, newerWrites.offset, newerWrites.bytes);
      writtenEnd = newerWrites.getEnd();
    }
    writer.setInt(0, writer.size() - HEADER_BYTES);
    for (Slice suffix : new Slice[] {olderWrites.suffix, newerWrites.suffix}) {
      writer.writeRaw(suffix.array(), suffix.offset(), suffix.length());
    }
    return new Slice(writer.getBuffer(), 0, writer.size());
  }

  /** Throws {@link MalformedDataException} for an overwrite beyond the end of the value. */
  static Slice apply(Slice value, Slice patch) {
    var overwrites = new Overwrites(patch);
    byte[] result = new byte[value.length() + overwrites.suffix.length()];
    value.copyTo(result, 0);
    overwrites.suffix.copyTo(result, value.length());
    while (overwrites.advance()) {
      if (overwrites.getEnd() > result.length) {
        throw new MalformedDataException(
            "an overwrite must lie within its value: offset=%d, byteCount=%d, valueLength=%d"
                .formatted(overwrites.offset, overwrites.bytes.length(), result.length));
      }
      overwrites.bytes.copyTo(result, overwrites.offset);
    }
    return Slice.wrap(result);
  }

  static RunFailure describeDamage(RunEntry patch, MalformedDataException cause) {
    return new RunFailure.Damaged(
        "cannot apply the patch of position %s to the key 0x%s: %s"
            .formatted(
                patch.position(), HexFormat.of().formatHex(patch.key()), cause.getMessage()));
  }

  private static void writeOverwrite(ByteWriter writer, int offset, Slice bytes) {
    if (bytes.length() > 0) {
      writer.writeVarint(offset).writeVarint(bytes.length());
      writer.writeRaw(bytes.array(), bytes.offset(), bytes.length());
    }
  }

  /** Visits the overwrites of an encoded patch. */
  private static final class Overwrites {
    final ByteReader reader;
    final Slice suffix;
    int offset;
    Slice bytes = Slice.EMPTY;

    Overwrites(Slice patch) {
      var whole = new ByteReader(patch.array(), patch.offset(), patch.length());
      reader = whole.readSlice(whole.readInt());
      suffix = new Slice(patch.array(), whole.getIndex(), whole.getRemaining());
    }

    int getEnd() {
      return offset + bytes.length();
    }

    boolean advance() {
      if (!reader.hasRemaining()) {
        return false;
      }
      long nextOffset = reader.readVarint();
      if (nextOffset < getEnd() || nextOffset > Extent.MAX_BYTES) {
        throw new MalformedDataException(
            "an overwrite at offset %d follows one that ends at %d"
                .formatted(nextOffset, getEnd()));
      }
      offset = (int) nextOffset;
      int length = reader.readLength();
      bytes = new Slice(reader.getBuffer(), reader.skip(length), length);
      return true;
    }
  }
}
