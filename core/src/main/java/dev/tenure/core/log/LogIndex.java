package dev.tenure.core.log;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.Position;
import dev.tenure.core.log.SortedBlock.Slice;
import dev.tenure.core.model.ObjectKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The records of one log, by object. It consists of blocks, so extending and trimming it parse
 * nothing again. It is immutable, and may be used on any thread.
 *
 * <p>Invariant: the blocks are in log order and do not overlap. There may be gaps between them.
 */
public final class LogIndex {
  public static final LogIndex EMPTY = new LogIndex(List.of());

  public sealed interface Block permits HeapBlock, SortedBlock {
    long startOffset();

    long endOffset();
  }

  /** A block that retains its entries, which have {@code weight}. */
  public record HeapBlock(long startOffset, long endOffset, long weight, RecordIndex records)
      implements Block {
    public static HeapBlock parse(EntryRun run) {
      return new HeapBlock(
          run.startOffset(),
          run.getEndOffset(),
          run.entries().stream().mapToLong(LogEntry::getWeight).sum(),
          new RecordIndex(run.entries()));
    }

    public static long sumWeights(List<HeapBlock> blocks) {
      return blocks.stream().mapToLong(HeapBlock::weight).sum();
    }
  }

  private final List<Block> blocks;

  private LogIndex(List<Block> blocks) {
    this.blocks = blocks;
  }

  public <T extends Block> List<T> listBlocks(Class<T> type) {
    return blocks.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Returns the end of the last block, or 0. */
  public long getEndOffset() {
    return blocks.isEmpty() ? 0 : blocks.getLast().endOffset();
  }

  /** Adds {@code added} in place of the blocks that it overlaps. */
  public LogIndex addBlock(Block added) {
    Stream<Block> others =
        blocks.stream()
            .filter(
                block ->
                    block.endOffset() <= added.startOffset()
                        || block.startOffset() >= added.endOffset());
    return new LogIndex(
        Stream.concat(others, Stream.of(added))
            .sorted(Comparator.comparingLong(Block::startOffset))
            .toList());
  }

  public LogIndex selectBlocks(Predicate<Block> filter) {
    return new LogIndex(blocks.stream().filter(filter).toList());
  }

  /** Returns the first offset from {@code fromOffset} on that no block has. */
  public long findGap(long fromOffset) {
    long offset = fromOffset;
    for (Block block : blocks) {
      if (block.startOffset() <= offset) {
        offset = Math.max(offset, block.endOffset());
      }
    }
    return offset;
  }

  /** Returns the start of the first block above {@code gapOffset}, or the maximum long. */
  public long findGapEnd(long gapOffset) {
    return blocks.stream()
        .mapToLong(Block::startOffset)
        .filter(offset -> offset > gapOffset)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Returns the last position of each epoch of each object. An epoch that repeats a sequence
   * belongs to another history, as after a deletion, so the epochs before it are left out. One that
   * skips sequences may or may not.
   */
  public Map<ObjectKey, List<Position>> getEpochEnds() {
    var endsByKey = new LinkedHashMap<ObjectKey, List<Position>>();
    BiConsumer<ObjectKey, Position> add =
        (key, position) ->
            addPosition(endsByKey.computeIfAbsent(key, _ -> new ArrayList<>(1)), position);
    for (Block block : blocks) {
      switch (block) {
        case HeapBlock heap -> {
          for (ObjectKey key : heap.records().getObjectKeys()) {
            heap.records().forEachPosition(key, position -> add.accept(key, position));
          }
        }
        case SortedBlock sorted ->
            sorted.forEachSlice(
                slice -> {
                  add.accept(slice.key(), slice.first());
                  add.accept(slice.key(), slice.getLast());
                });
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

  /** Returns the slices whose content {@link #getTail} may need for the same arguments. */
  public List<Slice> listSlices(ObjectKey objectKey, Position after, long maxBytes) {
    var slices = new ArrayList<Slice>();
    long byteCount = 0;
    for (Block block : blocks) {
      if (block instanceof SortedBlock sorted) {
        for (Slice slice : findTailSlices(sorted, objectKey, after)) {
          if (byteCount >= maxBytes) {
            return slices;
          }
          slices.add(slice);
          byteCount += slice.first().sequence() > after.sequence() ? slice.getRecordBytes() : 0;
        }
      }
    }
    return slices;
  }

  /**
   * As {@link RecordIndex#getTail}, which applies to each block. It throws a {@code
   * MalformedDataException} if one of {@code contents} is damaged.
   */
  public List<byte[]> getTail(
      ObjectKey objectKey, Position after, long maxBytes, Map<Slice, byte[]> contents) {
    var records = new ArrayList<byte[]>();
    long remainingBytes = maxBytes;
    for (Block block : blocks) {
      List<byte[]> found =
          switch (block) {
            case HeapBlock heap -> heap.records().getTail(objectKey, after, remainingBytes);
            case SortedBlock sorted ->
                decodeTail(
                    findTailSlices(sorted, objectKey, after), after, remainingBytes, contents);
          };
      records.addAll(found);
      remainingBytes -= found.isEmpty() ? 0 : TailPage.sumLengths(found);
    }
    return records;
  }

  private static List<Slice> findTailSlices(SortedBlock block, ObjectKey key, Position after) {
    List<Slice> slices = block.findSlices(key);
    if (!slices.isEmpty()) {
      long epoch = (after.equals(Position.START) ? slices.getFirst().first() : after).epoch();
      slices.removeIf(
          slice ->
              slice.first().epoch() != epoch || slice.getLast().sequence() <= after.sequence());
    }
    return slices;
  }

  private static List<byte[]> decodeTail(
      List<Slice> slices, Position after, long maxBytes, Map<Slice, byte[]> contents) {
    var records = new ArrayList<byte[]>();
    long byteCount = 0;
    for (Slice slice : slices) {
      if (byteCount >= maxBytes) {
        break;
      }
      List<byte[]> decoded = slice.decodeRecords(requireNonNull(contents.get(slice)));
      int index = (int) Math.max(0, after.sequence() + 1 - slice.first().sequence());
      for (; index < decoded.size() && byteCount < maxBytes; index++) {
        records.add(decoded.get(index));
        byteCount += records.getLast().length;
      }
    }
    return records;
  }
}
