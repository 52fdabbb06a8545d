package dev.tenure.core.storage.history;

import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A stored snapshot. Its mark is always the end of a chunk.
 *
 * @param byteCount the size of the state
 * @param layerBytes the size of the entries in this snapshot's own parts
 * @param parent the snapshot to which the parts are a delta; null if they hold the whole state
 */
public record SnapshotRef(
    BlobId id,
    Mark mark,
    int partCount,
    long byteCount,
    long layerBytes,
    @Nullable SnapshotRef parent) {
  static final int MAX_LAYER_COUNT = 32;
  private static final int MAX_PART_COUNT = 1 << 20;

  /** Refers to a full snapshot. */
  public SnapshotRef(BlobId id, Mark mark, int partCount, long byteCount) {
    this(id, mark, partCount, byteCount, byteCount, null);
  }

  /** Refers to the empty state at {@code position}, which needs no blob. An import starts there. */
  public static SnapshotRef createEmpty(Position position) {
    return new SnapshotRef(new BlobId(0, 0), new Mark(position, 0), 0, 0);
  }

  public boolean isEmpty() {
    return partCount == 0;
  }

  /** Returns the snapshots whose parts a restore reads: a full one first, and this one last. */
  public List<SnapshotRef> listLayers() {
    List<SnapshotRef> layers = parent == null ? new ArrayList<>() : parent.listLayers();
    layers.add(this);
    return layers;
  }

  /** Returns the size of what a restore of {@code snapshot} reads, before compression. */
  static long sumLayerBytes(@Nullable SnapshotRef snapshot) {
    return snapshot == null ? 0 : snapshot.layerBytes + sumLayerBytes(snapshot.parent);
  }

  /** Returns the keys of this snapshot's own parts, without those of its parent. */
  public List<String> listPartKeys(ObjectKey objectKey) {
    return IntStream.range(0, partCount)
        .mapToObj(partIndex -> HistoryKeys.getPartKey(objectKey, id, partIndex))
        .toList();
  }

  void write(ByteWriter writer) {
    id.write(writer);
    mark.write(writer);
    writer.writeVarint(partCount).writeVarint(byteCount).writeBoolean(parent != null);
    if (parent != null) {
      parent.write(writer.writeVarint(layerBytes));
    }
  }

  static SnapshotRef read(ByteReader reader) {
    return read(reader, 1);
  }

  private static SnapshotRef read(ByteReader reader, int layerCount) {
    var snapshot =
        new SnapshotRef(
            BlobId.read(reader), Mark.read(reader), reader.readCount(), reader.readVarint());
    if (snapshot.partCount > MAX_PART_COUNT) {
      throw new MalformedDataException("snapshot has an invalid partCount=" + snapshot.partCount);
    } else if (reader.getFormatVersion() < 2 || !reader.readBoolean()) {
      return snapshot;
    } else if (layerCount == MAX_LAYER_COUNT) {
      throw new MalformedDataException("snapshot has more than " + MAX_LAYER_COUNT + " layers");
    }
    return new SnapshotRef(
        snapshot.id,
        snapshot.mark,
        snapshot.partCount,
        snapshot.byteCount,
        reader.readVarint(),
        read(reader, layerCount + 1));
  }

  /** Returns the mark of {@code snapshot}; null stands for the empty state. */
  public static Mark getMark(@Nullable SnapshotRef snapshot) {
    return snapshot == null ? Mark.START : snapshot.mark;
  }
}
