package dev.tenure.core.log;

import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The records of a range of one log, by object. It consists of blocks, so extending and trimming it
 * parse nothing again. It is immutable, and may be extended on any thread.
 */
public final class LogIndex {
  private record Block(long endOffset, RecordIndex records) {}

  private final long startOffset;
  private final List<Block> blocks;

  private LogIndex(long startOffset, List<Block> blocks) {
    this.startOffset = startOffset;
    this.blocks = blocks;
  }

  public static LogIndex createEmpty(long offset) {
    return new LogIndex(offset, List.of());
  }

  public long getEndOffset() {
    return blocks.isEmpty() ? startOffset : blocks.getLast().endOffset();
  }

  /** Adds {@code entries}, which start at the end offset. */
  public LogIndex append(List<LogEntry> entries) {
    var extended = new ArrayList<>(blocks);
    extended.add(new Block(getEndOffset() + entries.size(), new RecordIndex(entries)));
    return new LogIndex(startOffset, extended);
  }

  /**
   * Returns an index that has no gap from {@code offset} to its end, and may have earlier records
   * too. It is empty if this one starts above {@code offset}.
   */
  public LogIndex startAt(long offset) {
    return offset < startOffset
        ? createEmpty(offset)
        : new LogIndex(
            offset, blocks.stream().filter(block -> block.endOffset() > offset).toList());
  }

  /**
   * Returns the last position of each epoch of each object, in the order of their first records. An
   * epoch that repeats a sequence belongs to another history, as after a deletion, so the epochs
   * before it are left out. One that skips sequences may or may not.
   */
  public Map<ObjectKey, List<Position>> getEpochEnds() {
    var endsByKey = new LinkedHashMap<ObjectKey, List<Position>>();
    for (Block block : blocks) {
      for (ObjectKey key : block.records().getObjectKeys()) {
        List<Position> ends = endsByKey.computeIfAbsent(key, _ -> new ArrayList<>(1));
        block.records().forEachPosition(key, position -> addPosition(ends, position));
      }
    }
    return endsByKey;
  }

  static void addPosition(List<Position> epochEnds, Position position) {
    if (!epochEnds.isEmpty() && epochEnds.getLast().epoch() == position.epoch()) {
      epochEnds.removeLast();
    } else if (!epochEnds.isEmpty() && epochEnds.getLast().sequence() >= position.sequence()) {
      epochEnds.clear();
    }
    epochEnds.add(position);
  }

  /** As {@link RecordIndex#getTail}. */
  public List<byte[]> getTail(ObjectKey objectKey, Position after, long maxBytes) {
    var records = new ArrayList<byte[]>();
    long byteCount = 0;
    for (Block block : blocks) {
      for (byte[] record : block.records().getTail(objectKey, after, maxBytes - byteCount)) {
        records.add(record);
        byteCount += record.length;
      }
    }
    return records;
  }
}
