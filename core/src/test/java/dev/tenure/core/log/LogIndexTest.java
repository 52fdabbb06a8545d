package dev.tenure.core.log;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.api.Position;
import dev.tenure.core.log.LogIndex.HeapBlock;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogIndexTest {
  private static final ObjectKey KEY = new ObjectKey(1, 1);
  private static final Position START = new Position(1, 0);

  private final Map<String, byte[]> files = new HashMap<>();

  /**
   * Offsets 10 to 21, each with one record whose sequence is the offset. The first and the last
   * block are in the heap, and the two between them are merged into a file.
   */
  private final LogIndex index =
      LogIndex.EMPTY
          .addBlock(createBlock(19, 22))
          .addBlock(createBlock(10, 13))
          .addBlock(createBlock(13, 16))
          .addBlock(writeFile(createBlock(13, 16), createBlock(16, 19)));

  @Test
  void readsEveryPageOfATailAcrossHeapAndFileBlocks() {
    for (long after = 9; after <= 21; after++) {
      for (int count = 1; count <= 13; count++) {
        // A record has 2 bytes, and the page ends with the one that reaches the limit.
        assertThat(readSequences(index, new Position(1, after), 2L * count - 1))
            .isEqualTo(LongStream.rangeClosed(after + 1, 21).limit(count).boxed().toList());
      }
    }
    assertThat(readSequences(index, new Position(2, 0), Long.MAX_VALUE)).isEmpty();
    assertThat(index.getEpochEnds()).isEqualTo(Map.of(KEY, List.of(new Position(1, 21))));
  }

  @Test
  void findsTheGapsBetweenBlocks() {
    LogIndex heapIndex = index.selectBlocks(block -> block instanceof HeapBlock);

    assertThat(index.findGap(9)).isEqualTo(9);
    assertThat(index.findGap(14)).isEqualTo(22);
    assertThat(heapIndex.findGap(11)).isEqualTo(13);
    assertThat(heapIndex.findGapEnd(13)).isEqualTo(19);
  }

  @Test
  void aFileAnswersAsItsEntriesDo() {
    var random = new SplittableRandom(1);
    List<ObjectKey> keys = List.of(new ObjectKey(-5, 1), KEY, new ObjectKey(1, -2));
    var positions = new HashMap<ObjectKey, Position>();
    var entries = new ArrayList<LogEntry>();
    for (int count = 0; count < 3000; count++) {
      ObjectKey key = keys.get(random.nextInt(keys.size()));
      Position last = positions.getOrDefault(key, new Position(1, 0));
      positions.put(
          key,
          new Position(last.epoch() + (random.nextInt(400) == 0 ? 1 : 0), last.sequence() + 1));
      entries.add(createEntry(key, positions.get(key), random.nextInt(3000)));
    }
    HeapBlock block = HeapBlock.parse(new EntryRun(0, entries));
    LogIndex heapIndex = LogIndex.EMPTY.addBlock(block);
    LogIndex fileIndex = LogIndex.EMPTY.addBlock(writeFile(block));

    assertThat(fileIndex.getEpochEnds()).isEqualTo(heapIndex.getEpochEnds());
    for (int count = 0; count < 200; count++) {
      ObjectKey key = keys.get(random.nextInt(keys.size()));
      Position after =
          count < 10 ? Position.START : new Position(random.nextInt(1, 4), random.nextInt(1000));
      long maxBytes = random.nextInt(1, 600_000);
      assertThat(readTail(fileIndex, key, after, maxBytes).toArray())
          .isEqualTo(readTail(heapIndex, key, after, maxBytes).toArray());
    }
  }

  @Test
  void refusesADamagedFile() {
    files.values().forEach(content -> content[5] ^= 1);

    assertThatThrownBy(() -> readSequences(index, START, Long.MAX_VALUE))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void aPartitionKeepsTheEpochEndsOfAnOversizedObject() {
    var partition = new RecordPartition(Long.MIN_VALUE, 1);

    partition.addEntries(RecordPartition.groupByHash(createEntries(10, 13)));
    partition.addEntries(RecordPartition.groupByHash(createEntries(13, 22)));

    assertThat(partition.listEntries()).isEmpty();
    assertThat(partition.getOversizedEpochEnds()).isEqualTo(index.getEpochEnds());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 5})
  void leavesOutTheEpochsBeforeARepeatedSequence(long sequence) {
    var epochEnds = new ArrayList<>(List.of(new Position(1, 5)));

    LogIndex.addPosition(epochEnds, new Position(2, sequence));
    LogIndex.addPosition(epochEnds, new Position(3, sequence + 1));

    assertThat(epochEnds).containsExactly(new Position(2, sequence), new Position(3, sequence + 1));
  }

  private List<Long> readSequences(LogIndex source, Position after, long maxBytes) {
    return readTail(source, KEY, after, maxBytes).stream()
        .map(record -> new ByteReader(record).readPosition().sequence())
        .toList();
  }

  private List<byte[]> readTail(LogIndex source, ObjectKey key, Position after, long maxBytes) {
    var contents = new HashMap<SortedBlock.Slice, byte[]>();
    for (SortedBlock.Slice slice : source.listSlices(key, after, maxBytes)) {
      contents.put(slice, readRange(slice.fileName(), slice.filePosition(), slice.length()));
    }
    return source.getTail(key, after, maxBytes, contents);
  }

  /** Returns the block as a later process loads it. */
  private SortedBlock writeFile(HeapBlock... blocks) {
    var encoded = SortedBlock.encode(new IncarnationId(new UUID(1, 2)), List.of(blocks));
    String name = encoded.block().getFile().getName();
    files.put(name, encoded.content());
    SortedBlock.File file = SortedBlock.File.parseName(name).orElseThrow();
    return SortedBlock.decode(file, readRange(name, file.recordBytes(), file.directoryBytes()));
  }

  private byte[] readRange(String name, int position, int length) {
    return Arrays.copyOfRange(requireNonNull(files.get(name)), position, position + length);
  }

  private static HeapBlock createBlock(long startOffset, long endOffset) {
    return HeapBlock.parse(new EntryRun(startOffset, createEntries(startOffset, endOffset)));
  }

  private static List<LogEntry> createEntries(long startOffset, long endOffset) {
    return LongStream.range(startOffset, endOffset)
        .mapToObj(offset -> createEntry(KEY, new Position(1, offset), 0))
        .toList();
  }

  private static LogEntry createEntry(ObjectKey key, Position position, int paddingBytes) {
    var batch = new ByteWriter();
    LogEntry.writeRecord(
        batch, key, new ByteWriter().writePosition(position).writeRaw(new byte[paddingBytes]));
    return new LogEntry(batch.toByteArray(), 0, batch.size());
  }
}
