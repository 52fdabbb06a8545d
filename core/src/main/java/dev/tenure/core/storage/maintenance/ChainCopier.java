package dev.tenure.core.storage.maintenance;

import static dev.tenure.core.storage.history.HistoryResult.chain;

import dev.tenure.api.Position;
import dev.tenure.core.storage.history.BlobUploader;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryReader;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryRewriter;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.Mark;
import dev.tenure.core.storage.history.Parallel;
import dev.tenure.core.storage.history.Pins;
import dev.tenure.core.storage.history.RecordBuffer;
import dev.tenure.core.storage.history.RecordRun;
import dev.tenure.core.storage.history.SnapshotRef;
import dev.tenure.core.storage.maintenance.HistoryRemains.Range;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Consumer;

/**
 * Uploads a {@link RepairPlan.Chain} as a new history. It reuses no blob, because a collection for
 * the lost head may still delete any of them (see {@link BlobId}).
 *
 * <p>Thread: the event loop.
 *
 * @param intactManifest that of the replaced head, or {@link Manifest#EMPTY} if that is damaged
 */
record ChainCopier(BlobUploader uploader, RepairPlan plan, Manifest intactManifest) {
  record Copy(Manifest manifest, ObjectState state) {
    /** Returns the names of the pins whose states {@code manifest} lacks. */
    List<String> listLostPins() {
      SortedMap<String, Position> pins = loadEarlierPins(state, manifest);
      manifest.pinned().forEach(kept -> pins.values().removeIf(kept.mark().position()::equals));
      return List.copyOf(pins.keySet());
    }
  }

  void copyChain(Consumer<HistoryResult<Copy>> callback) {
    Consumer<HistoryResult<Manifest>> onRecordsCopied =
        chain(callback, manifest -> addSnapshots(manifest, callback));
    SnapshotRef start = plan.getChain().start();
    if (start == null || start.isEmpty()) {
      copyRanges(Manifest.createStartingAt(start), 0, onRecordsCopied);
    } else {
      copySnapshot(
          start,
          chain(callback, copy -> copyRanges(Manifest.createStartingAt(copy), 0, onRecordsCopied)));
    }
  }

  private void copyRanges(
      Manifest base, int rangeIndex, Consumer<HistoryResult<Manifest>> callback) {
    if (base.getLast().sequence() == plan.getChain().end().sequence()) {
      callback.accept(new Success<>(base));
      return;
    }
    Range range = plan.getChain().ranges().get(rangeIndex);
    Consumer<List<RecordRun>> appendRuns =
        runs -> uploader.appendRuns(base, runs, next -> copyRanges(next, rangeIndex + 1, callback));
    range.readRecords(
        chain(
            callback,
            records ->
                uploader
                    .store()
                    .compute(
                        () -> encodeRuns(base.getLast(), records), chain(callback, appendRuns))));
  }

  private List<RecordRun> encodeRuns(Mark previous, List<WriteRecord> records) {
    var buffer = new RecordBuffer(previous, uploader.config().chunkBytes());
    records.stream()
        .filter(record -> record.position().sequence() > previous.sequence())
        .filter(record -> plan.getChain().contains(record.position()))
        .forEach(record -> buffer.add(record, record.encode()));
    return buffer.getRuns();
  }

  /** Adds the snapshots of the pins before the start, and the latest one if it is due. */
  private void addSnapshots(Manifest base, Consumer<HistoryResult<Copy>> callback) {
    Consumer<ObjectState> onState =
        state ->
            uploader.appendRuns(
                base,
                List.of(),
                base.isSnapshotDue(0, uploader.config()) ? state.snapshot() : null,
                uploader.config().inlineBytes(),
                manifest -> addPinnedSnapshots(manifest, state, callback));
    new HistoryReader(uploader.store())
        .readLatestState(new History(uploader.objectKey(), base), chain(callback, onState));
  }

  private void addPinnedSnapshots(
      Manifest base, ObjectState state, Consumer<HistoryResult<Copy>> callback) {
    Consumer<List<Optional<SnapshotRef>>> onCopied =
        pinned -> {
          Manifest manifest =
              base.withEpochs(plan.createEpochTable(uploader.config().maxEpochCount()))
                  .withPinned(pinned.stream().flatMap(Optional::stream).toList());
          callback.accept(new Success<>(new Copy(manifest, state)));
        };
    List<Position> positions = loadEarlierPins(state, base).values().stream().distinct().toList();
    Parallel.map(positions, 1, this::copyPinnedState, chain(callback, onCopied));
  }

  /** Returns the pins that need a snapshot, because they precede the start of {@code manifest}. */
  private static SortedMap<String, Position> loadEarlierPins(ObjectState state, Manifest manifest) {
    SortedMap<String, Position> pins = Pins.loadPins(state);
    pins.values()
        .removeIf(pin -> pin.sequence() == 0 || pin.sequence() >= manifest.getStart().sequence());
    return pins;
  }

  /** The result is empty if the state at {@code pin} is not readable. */
  private void copyPinnedState(
      Position pin, Consumer<HistoryResult<Optional<SnapshotRef>>> callback) {
    Optional<SnapshotRef> snapshot = plan.findSnapshot(pin);
    var unreadable = new Success<Optional<SnapshotRef>>(Optional.empty());
    if (snapshot.isPresent()) {
      copySnapshot(snapshot.get(), HistoryResult.map(callback, copy -> Optional.of(copy)));
    } else if (pin.sequence() <= intactManifest.getStart().sequence()) {
      callback.accept(unreadable);
    } else {
      new HistoryRewriter(uploader, intactManifest)
          .storePinnedSnapshot(
              pin, result -> callback.accept(result instanceof Success ? result : unreadable));
    }
  }

  private void copySnapshot(SnapshotRef snapshot, Consumer<HistoryResult<SnapshotRef>> callback) {
    Consumer<StateSnapshot> copy =
        state -> uploader.storeSnapshot(snapshot.mark(), state, callback);
    new HistoryReader(uploader.store())
        .readSnapshot(uploader.objectKey(), snapshot, chain(callback, copy));
  }
}
