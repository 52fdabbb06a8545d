package dev.tenure.core.history;

import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable view of an object's history.
 *
 * @param recentRuns the records of one epoch that follow the manifest: an owner's uncheckpointed
 *     writes, or a tail
 */
public record History(ObjectKey objectKey, Manifest manifest, List<RecordRun> recentRuns) {
  public History(ObjectKey objectKey, Manifest manifest) {
    this(objectKey, manifest, List.of());
  }

  public Mark getLast() {
    return recentRuns.isEmpty() ? manifest.getLast() : recentRuns.getLast().last();
  }

  /** Looks {@code position} up in the epoch table; null means that it is older than the table. */
  public @Nullable Position findSurvivingPosition(Position position) {
    Position last = getLast().position();
    long checkpointedSequence = manifest.getLast().sequence();
    long sequence = Math.min(position.sequence(), last.sequence());
    if (sequence > checkpointedSequence && position.epoch() >= last.epoch()) {
      return new Position(last.epoch(), sequence);
    }
    return manifest.epochs().findSurvivingPosition(position, checkpointedSequence);
  }

  /** Returns an upper estimate of the bytes of the records after {@code sequence}. */
  public long estimateBytesAfter(long sequence) {
    long byteCount = manifest.estimateBytesAfter(sequence);
    for (RecordRun run : recentRuns) {
      byteCount += run.last().sequence() > sequence ? run.length() : 0;
    }
    return byteCount;
  }

  /** Returns the runs that follow the index, which need no bucket request. */
  List<RecordRun> getRunsInMemory() {
    var runs = new ArrayList<>(List.of(manifest.inline()));
    runs.addAll(recentRuns);
    return runs;
  }
}
