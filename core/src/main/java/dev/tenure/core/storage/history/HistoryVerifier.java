package dev.tenure.core.storage.history;

import static dev.tenure.core.storage.history.HistoryResult.chain;

import dev.tenure.api.Position;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.SnapshotEncoder;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.wire.MalformedDataException;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Replays one object's whole history (P5). It checks every blob's checksum, that each record
 * follows the one before, that the epoch table agrees with the records, and that every snapshot
 * equals the replayed state. It holds the state and one batch of chunks in memory.
 *
 * <p>Thread: the event loop.
 */
public final class HistoryVerifier {
  private static final long BATCH_BYTES = 16 << 20;
  private static final long COMPARISON_PART_BYTES = 4 << 20;

  private final HistoryStore store;
  private final HistoryReader reader;
  private final History history;
  private final Consumer<HistoryResult<ObjectState>> callback;

  /** The snapshots that the replay has not reached yet, by sequence. */
  private final TreeMap<Long, SnapshotRef> snapshots = new TreeMap<>();

  private HistoryVerifier(
      HistoryStore store, History history, Consumer<HistoryResult<ObjectState>> callback) {
    this.store = store;
    this.reader = new HistoryReader(store);
    this.history = history;
    this.callback = callback;
  }

  /** Reports the final state, or the first defect. */
  public static void verify(
      HistoryStore store, History history, Consumer<HistoryResult<ObjectState>> callback) {
    new HistoryVerifier(store, history, callback).start();
  }

  private void start() {
    Manifest manifest = history.manifest();
    Parallel.<StateSnapshot, ReachableBlobs, ObjectState>join(
        onState -> reader.readSnapshot(history.objectKey(), manifest.cut(), onState),
        onBlobs -> ReachableBlobs.findBlobs(store, history.objectKey(), manifest, onBlobs),
        callback,
        (state, blobs) -> {
          blobs.getSnapshots().forEach(this::addSnapshot);
          Parallel.<SnapshotRef, Position>map(
              manifest.pinned(),
              1,
              (pinned, next) ->
                  reader.readSnapshot(
                      history.objectKey(),
                      pinned,
                      HistoryResult.map(next, read -> read.getPosition())),
              chain(callback, _ -> continueReplay(new ObjectState(state))));
        });
  }

  private void addSnapshot(SnapshotRef snapshot) {
    if (snapshot.mark().sequence() > history.manifest().getStart().sequence()) {
      snapshots.put(snapshot.mark().sequence(), snapshot);
    }
  }

  private void continueReplay(ObjectState state) {
    long sequence = state.getPosition().sequence();
    SnapshotRef snapshot = snapshots.remove(sequence);
    if (snapshot != null) {
      reader.readSnapshot(
          history.objectKey(),
          snapshot,
          chain(callback, stored -> runStep(() -> compare(snapshot, stored, state))));
    } else if (sequence < history.getLast().sequence()) {
      long stopSequence = snapshots.isEmpty() ? history.getLast().sequence() : snapshots.firstKey();
      reader.readRuns(
          history,
          sequence,
          stopSequence,
          BATCH_BYTES,
          chain(callback, runs -> runStep(() -> replay(runs, state, stopSequence))));
    } else {
      callback.accept(new Success<>(state));
    }
  }

  private void runStep(Supplier<ObjectState> step) {
    store.compute(step, chain(callback, this::continueReplay));
  }

  private ObjectState replay(List<RecordRun> runs, ObjectState state, long stopSequence) {
    for (RecordRun run : runs) {
      if (run.previous().sequence() >= stopSequence) {
        break;
      }
      if (!run.previous().position().equals(state.getPosition())
          || run.last().sequence() > stopSequence) {
        throw createDefect(
            "records from %s to %s do not fit between %s and the next snapshot"
                .formatted(run.previous().position(), run.last().position(), state.getPosition()));
      }
      run.visitRecords(
          item -> {
            checkEpochTable(item.record().position());
            state.apply(item.record());
            return true;
          });
    }
    return state;
  }

  private void checkEpochTable(Position position) {
    Position found = history.findSurvivingPosition(position);
    if (found != null && !found.equals(position)) {
      throw createDefect("the epoch table does not contain write " + position);
    }
  }

  private ObjectState compare(SnapshotRef snapshot, StateSnapshot stored, ObjectState state) {
    SnapshotEncoder actual = stored.createEncoder(COMPARISON_PART_BYTES);
    SnapshotEncoder expected = state.snapshot().createEncoder(COMPARISON_PART_BYTES);
    if (actual.getPartCount() != expected.getPartCount()
        || !IntStream.range(0, actual.getPartCount())
            .allMatch(
                index -> Arrays.equals(actual.encodePart(index), expected.encodePart(index)))) {
      throw new MalformedDataException(
          "snapshot %s differs from the replay of the records up to %s"
              .formatted(
                  HistoryKeys.getPartKey(history.objectKey(), snapshot.id(), 0),
                  state.getPosition()));
    }
    return state;
  }

  private MalformedDataException createDefect(String reason) {
    return new MalformedDataException(HistoryKeys.getHeadKey(history.objectKey()) + ": " + reason);
  }
}
