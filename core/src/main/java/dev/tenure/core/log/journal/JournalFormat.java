package dev.tenure.core.log.journal;

import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.log.EntryRun;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.FormatVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The frames of a journal file. Each frame is one synced write: the file's salt, a CRC32C of the
 * rest, the body's length, and a body of a version byte and items. A frame is written only after
 * the previous one is synced, so an invalid frame before a valid one is corruption, and an invalid
 * last frame is a torn write unless {@link JournalSectors} finds damage.
 */
public final class JournalFormat {
  static final int HEADER_BYTES = Long.BYTES + 2 * Integer.BYTES;

  /** Bounds the size of an item without its entries. */
  static final int ITEM_BYTES = 64;

  private static final Kind[] KINDS = Kind.values();

  public enum Kind {
    /** The copy exists, and has synced up to the start of the empty run. */
    MARKER,
    /** The same for a copy that may have lost entries at its end. */
    DAMAGED_MARKER,
    ENTRIES,
    /** The copy has discarded the entries below the start of the empty run. */
    TRIMMED
  }

  public record Item(
      Kind kind, IncarnationId incarnation, long copyId, long commitMark, EntryRun run) {}

  /** The items of one frame, whether corruption precedes it, and where it ends. */
  public record Frame(boolean followsCorruption, List<Item> items, int endIndex) {}

  private JournalFormat() {}

  public static void writeFrame(ByteWriter writer, long salt, List<Item> items) {
    int checksumIndex = writer.writeLong(salt).size();
    int lengthIndex = writer.writeInt(0).size();
    int bodyIndex = writer.writeInt(0).size();
    writer.writeByte(FormatVersion.BASELINE);
    for (Item item : items) {
      writer.writeEnum(item.kind()).writeUuid(item.incarnation().value());
      item.run().write(writer.writeVarint(item.copyId()).writeVarint(item.commitMark()));
    }
    writer.setInt(lengthIndex, writer.size() - bodyIndex);
    writer.setInt(
        checksumIndex,
        Envelope.computeChecksum(writer.getBuffer(), lengthIndex, writer.size() - lengthIndex));
  }

  /** Returns every valid frame. It throws only for an intact frame of an unknown format. */
  public static List<Frame> readFrames(byte[] content, long salt) {
    var frames = new ArrayList<Frame>();
    forEachFrame(content, salt, frames::add);
    return frames;
  }

  static void forEachFrame(byte[] content, long salt, Consumer<Frame> visitor) {
    int expectedIndex = 0;
    int index = 0;
    while (index + HEADER_BYTES <= content.length) {
      ByteReader body =
          content[index] == (byte) (salt >>> 56) ? findBody(content, index, salt) : null;
      if (body == null) {
        index++;
      } else {
        List<Item> items = readItems(body);
        visitor.accept(new Frame(index != expectedIndex, items, body.getIndex()));
        index = body.getIndex();
        expectedIndex = index;
      }
    }
  }

  private static @Nullable ByteReader findBody(byte[] content, int index, long salt) {
    var reader = new ByteReader(content, index, content.length - index);
    if (reader.readLong() != salt) {
      return null;
    }
    int checksum = reader.readInt();
    int lengthIndex = reader.getIndex();
    int length = reader.readInt();
    boolean valid =
        length > 0
            && length <= reader.getRemaining()
            && checksum == Envelope.computeChecksum(content, lengthIndex, Integer.BYTES + length);
    return valid ? reader.readSlice(length) : null;
  }

  private static List<Item> readItems(ByteReader body) {
    FormatVersion.requireReadable(body.readByte());
    var items = new ArrayList<Item>(4);
    while (body.hasRemaining()) {
      items.add(
          new Item(
              body.readEnum(KINDS),
              new IncarnationId(body.readUuid()),
              body.readVarint(),
              body.readVarint(),
              EntryRun.read(body)));
    }
    return items;
  }
}
