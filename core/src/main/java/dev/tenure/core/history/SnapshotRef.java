package dev.tenure.core.history;

import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * A stored snapshot. Its mark is always the end of a chunk.
 *
 * @param byteCount the size of the state in memory
 */
public record SnapshotRef(BlobId id, Mark mark, int partCount, long byteCount) {
  private static final int MAX_PART_COUNT = 1 << 20;

  void write(ByteWriter writer) {
    id.write(writer);
    mark.write(writer);
    writer.writeVarint(partCount).writeVarint(byteCount);
  }

  static SnapshotRef read(ByteReader reader) {
    var snapshot =
        new SnapshotRef(
            BlobId.read(reader), Mark.read(reader), Fields.readCount(reader), reader.readVarint());
    if (snapshot.partCount < 1 || snapshot.partCount > MAX_PART_COUNT) {
      throw new MalformedDataException("snapshot has an invalid partCount=" + snapshot.partCount);
    }
    return snapshot;
  }

  /** Returns the mark of {@code snapshot}; null stands for the empty state. */
  static Mark getMark(@Nullable SnapshotRef snapshot) {
    return snapshot == null ? Mark.START : snapshot.mark;
  }
}
