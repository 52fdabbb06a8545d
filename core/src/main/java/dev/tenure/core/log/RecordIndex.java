package dev.tenure.core.log;

import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.wire.ByteReader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.collections.LongArrayList;

/** The records of a part of a log, by object. It is immutable, and may be built on any thread. */
public final class RecordIndex {
  private final List<LogEntry> entries;

  /**
   * For each record, the entry's index in the high half and the length's array index in the low.
   */
  private final Map<ObjectKey, LongArrayList> locations = new LinkedHashMap<>();

  public RecordIndex(List<LogEntry> entries) {
    this.entries = entries;
    for (int entryIndex = 0; entryIndex < entries.size(); entryIndex++) {
      ByteReader reader = entries.get(entryIndex).createReader();
      while (reader.hasRemaining()) {
        locations
            .computeIfAbsent(ObjectKey.read(reader), _ -> new LongArrayList())
            .addLong((long) entryIndex << 32 | reader.getIndex());
        reader.skip(reader.readLength());
      }
    }
  }

  public List<ObjectKey> getObjectKeys() {
    return List.copyOf(locations.keySet());
  }

  /** Returns the keys without those of stop records, which are in no history (R23). */
  public List<ObjectKey> getWrittenKeys() {
    return locations.keySet().stream().filter(key -> !key.isStopKey()).toList();
  }

  /** Returns the position of the last record of an object among {@link #getObjectKeys}. */
  public Position getLastPosition(ObjectKey objectKey) {
    LongArrayList objectLocations = getLocations(objectKey);
    return readPosition(objectLocations.getLong(objectLocations.size() - 1));
  }

  /** Visits the positions of an object's records, in log order. */
  void forEachPosition(ObjectKey objectKey, Consumer<Position> visitor) {
    getLocations(objectKey).forEachOrderedLong(location -> visitor.accept(readPosition(location)));
  }

  /** Visits an object's records, in log order. */
  void forEachRecord(ObjectKey objectKey, Consumer<ByteReader> visitor) {
    getLocations(objectKey).forEachOrderedLong(location -> visitor.accept(sliceRecord(location)));
  }

  /** Returns all records of an object, in log order. */
  public List<byte[]> getRecords(ObjectKey objectKey) {
    LongArrayList objectLocations = getLocations(objectKey);
    var records = new ArrayList<byte[]>(objectLocations.size());
    objectLocations.forEachOrderedLong(location -> records.add(seek(location).readBytes()));
    return records;
  }

  /**
   * Returns the records that have the epoch of {@code after} and a higher sequence, and stops after
   * the one that reaches {@code maxBytes}. {@link Position#START} selects the first epoch.
   */
  public List<byte[]> getTail(ObjectKey objectKey, Position after, long maxBytes) {
    LongArrayList objectLocations = getLocations(objectKey);
    var records = new ArrayList<byte[]>();
    long epoch =
        after.equals(Position.START) && !objectLocations.isEmpty()
            ? readPosition(objectLocations.getLong(0)).epoch()
            : after.epoch();
    long byteCount = 0;
    for (int index = findFirstAfter(objectLocations, after);
        index < objectLocations.size()
            && byteCount < maxBytes
            && readPosition(objectLocations.getLong(index)).epoch() == epoch;
        index++) {
      records.add(seek(objectLocations.getLong(index)).readBytes());
      byteCount += records.getLast().length;
    }
    return records;
  }

  /** An object's positions rise along a log, by epoch and then by sequence. */
  private int findFirstAfter(LongArrayList objectLocations, Position after) {
    int low = 0;
    int high = objectLocations.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      Position position = readPosition(objectLocations.getLong(middle));
      if (position.epoch() > after.epoch()
          || (position.epoch() == after.epoch() && position.sequence() > after.sequence())) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private LongArrayList getLocations(ObjectKey objectKey) {
    LongArrayList objectLocations = locations.get(objectKey);
    return objectLocations == null ? new LongArrayList() : objectLocations;
  }

  private Position readPosition(long location) {
    return sliceRecord(location).readPosition();
  }

  private ByteReader sliceRecord(long location) {
    ByteReader reader = seek(location);
    return reader.readSlice(reader.readLength());
  }

  private ByteReader seek(long location) {
    LogEntry entry = entries.get((int) (location >>> 32));
    int index = (int) location;
    return new ByteReader(entry.buffer(), index, entry.start() + entry.length() - index);
  }
}
