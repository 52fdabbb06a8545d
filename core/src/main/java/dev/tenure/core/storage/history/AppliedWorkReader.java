package dev.tenure.core.storage.history;

import static dev.tenure.core.storage.history.HistoryResult.chain;

import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.state.AppliedWorkBuilder;
import dev.tenure.core.storage.state.SnapshotDecoder;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes a history to an {@link AppliedWorkBuilder} without building its state, so that an object
 * of any size can be deleted. It notes what it cannot read as a gap, so that a damaged one can be
 * too.
 *
 * <p>Thread: the event loop.
 */
public final class AppliedWorkReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(AppliedWorkReader.class);
  private static final int WINDOW_BYTES = 8 << 20;

  private final HistoryStore store;
  private final History history;
  private final AppliedWorkBuilder builder;

  public AppliedWorkReader(HistoryStore store, History history, AppliedWorkBuilder builder) {
    this.store = store.withLoadLimit(new LoadLimit(WINDOW_BYTES, _ -> true));
    this.history = history;
    this.builder = builder;
  }

  public void readHistory(Runnable onDone) {
    readFrom(history.manifest().snapshot(), onDone);
  }

  /** The records from the start of the history replace a damaged later snapshot. */
  private void readFrom(@Nullable SnapshotRef snapshot, Runnable onDone) {
    var decoder = new SnapshotDecoder(builder);
    List<ReadPipeline.Step> parts =
        RestorePlan.createPartSteps(store, history.objectKey(), snapshot, () -> decoder);
    Mark mark = SnapshotRef.getMark(snapshot);
    ReadPipeline.runSteps(
        store,
        parts,
        () -> 0,
        result -> {
          if (result instanceof Failure<?>
              && mark.sequence() > history.manifest().getStart().sequence()) {
            readFrom(history.manifest().cut(), onDone);
          } else {
            addGapIfFailed(result, mark);
            readRecords(mark.sequence(), onDone);
          }
        });
  }

  private void readRecords(long afterSequence, Runnable onDone) {
    if (afterSequence >= history.getLast().sequence()) {
      onDone.run();
      return;
    }
    Consumer<HistoryResult<Long>> onRead =
        result -> {
          Mark entryEnd = findEntryEnd(afterSequence);
          addGapIfFailed(result, entryEnd);
          readRecords(
              result instanceof Success<Long>(Long sequence) ? sequence : entryEnd.sequence(),
              onDone);
        };
    new HistoryReader(store)
        .readRuns(
            history,
            afterSequence,
            Long.MAX_VALUE,
            WINDOW_BYTES,
            chain(onRead, runs -> store.compute(() -> addRuns(runs), onRead)));
  }

  /** Returns the last sequence of {@code runs}. */
  private long addRuns(List<RecordRun> runs) {
    for (RecordRun run : runs) {
      run.visitRecords(
          item -> {
            builder.addRecord(item.record());
            return true;
          });
    }
    return runs.getLast().last().sequence();
  }

  /** Returns the end of the index entry or inline run that follows {@code afterSequence}. */
  private Mark findEntryEnd(long afterSequence) {
    List<IndexEntry> later = Manifest.selectAfter(history.manifest().index(), afterSequence);
    return later.isEmpty() ? history.getLast() : later.getFirst().last();
  }

  private void addGapIfFailed(HistoryResult<?> result, Mark end) {
    if (result instanceof Failure<?> failure) {
      builder.addGap(end.timeMillis());
      LOGGER.warn(
          "a deletion skips deduplication state that it cannot read: objectKey={}, cause={}",
          history.objectKey(),
          failure.message());
    }
  }
}
