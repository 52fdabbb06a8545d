package dev.tenure.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogIndexTest {
  private static final ObjectKey KEY = new ObjectKey(1, 1);
  private static final Position START = new Position(1, 0);

  /** Offsets 10 to 18 in three blocks. Each holds one record, whose sequence is the offset. */
  private final LogIndex index =
      LogIndex.createEmpty(10)
          .append(createEntries(10, 13))
          .append(createEntries(13, 16))
          .append(createEntries(16, 19));

  @Test
  void readsATailAcrossBlocksUpToTheRecordThatReachesTheLimit() {
    assertThat(readSequences(index, new Position(1, 11), Long.MAX_VALUE))
        .containsExactly(12L, 13L, 14L, 15L, 16L, 17L, 18L);
    assertThat(readSequences(index, new Position(1, 11), 5)).containsExactly(12L, 13L, 14L);
    assertThat(index.getEpochEnds().keySet()).containsExactly(KEY);
  }

  @Test
  void dropsOnlyTheBlocksThatLieWhollyBelowTheStart() {
    assertThat(readSequences(index.startAt(14), START, Long.MAX_VALUE))
        .startsWith(13L)
        .endsWith(18L);
    assertThat(index.startAt(14).getEndOffset()).isEqualTo(19);
  }

  @ParameterizedTest
  @ValueSource(longs = {9, 25})
  void isEmptyIfItDoesNotCoverTheStart(long offset) {
    assertThat(index.startAt(offset).getEpochEnds().keySet()).isEmpty();
    assertThat(index.startAt(offset).getEndOffset()).isEqualTo(offset);
  }

  @Test
  void aPartitionKeepsTheEpochEndsOfAnOversizedObject() {
    var partition = new RecordPartition(Long.MIN_VALUE, 1);

    partition.addEntries(RecordPartition.groupByHash(createEntries(10, 13)));
    partition.addEntries(RecordPartition.groupByHash(createEntries(13, 19)));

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

  private static List<Long> readSequences(LogIndex source, Position after, long maxBytes) {
    return source.getTail(KEY, after, maxBytes).stream()
        .map(record -> new ByteReader(record).readPosition().sequence())
        .toList();
  }

  private static List<LogEntry> createEntries(long startOffset, long endOffset) {
    return LongStream.range(startOffset, endOffset)
        .mapToObj(
            offset -> {
              var batch = new ByteWriter();
              LogEntry.writeRecord(
                  batch,
                  KEY,
                  new ByteWriter().writePosition(new Position(1, offset)).toByteArray());
              return new LogEntry(batch.toByteArray(), 0, batch.size());
            })
        .toList();
  }
}
