package dev.tenure.core.storage.history;

import static dev.tenure.core.storage.history.HistoryResult.chain;

import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.HistoryRemains.Range;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Uploads a {@link RepairPlan.Chain} as a new history. It reuses no blob, because a collection for
 * the lost head may still delete any of them (see {@link BlobId}).
 *
 * <p>Thread: the event loop.
 */
record ChainCopier(
    HistoryStore store,
    HistoryConfig config,
    ObjectKey objectKey,
    long baseRevision,
    RepairPlan plan) {
  record Copy(Manifest manifest, ObjectState state) {}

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
        runs ->
            createWriter(base)
                .append(
                    runs,
                    null,
                    config.inlineBytes(),
                    next -> copyRanges(next, rangeIndex + 1, callback));
    range.readRecords(
        chain(
            callback,
            records ->
                store.compute(
                    () -> encodeRuns(base.getLast(), records), chain(callback, appendRuns))));
  }

  private List<RecordRun> encodeRuns(Mark previous, List<WriteRecord> records) {
    var buffer = new RecordBuffer(previous, config.chunkBytes());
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
            createWriter(base)
                .append(
                    List.of(),
                    base.isSnapshotDue(0, config) ? state.snapshot() : null,
                    config.inlineBytes(),
                    manifest -> addPinnedSnapshots(manifest, state, callback));
    new HistoryReader(store)
        .readLatestState(new History(objectKey, base), chain(callback, onState));
  }

  private void addPinnedSnapshots(
      Manifest base, ObjectState state, Consumer<HistoryResult<Copy>> callback) {
    Consumer<List<SnapshotRef>> onCopied =
        pinned -> {
          var manifest =
              new Manifest(
                  base.cut(),
                  base.index(),
                  base.snapshot(),
                  base.permanentSnapshot(),
                  base.inline(),
                  plan.createEpochTable(config.maxEpochCount()),
                  pinned);
          callback.accept(new Success<>(new Copy(manifest, state)));
        };
    List<SnapshotRef> pinned =
        Pins.loadPins(state).values().stream()
            .filter(position -> position.sequence() < base.getStart().sequence())
            .distinct()
            .flatMap(position -> plan.findSnapshot(position).stream())
            .toList();
    Parallel.map(pinned, 1, this::copySnapshot, chain(callback, onCopied));
  }

  private void copySnapshot(SnapshotRef snapshot, Consumer<HistoryResult<SnapshotRef>> callback) {
    ManifestWriter writer =
        createWriter(Manifest.createFragment(RecordRun.createEmpty(snapshot.mark())));
    Consumer<Manifest> onStored =
        manifest -> callback.accept(new Success<>(Objects.requireNonNull(manifest.snapshot())));
    new HistoryReader(store)
        .readSnapshot(
            objectKey,
            snapshot,
            chain(callback, state -> writer.append(List.of(), state, 0, onStored)));
  }

  private ManifestWriter createWriter(Manifest base) {
    return new ManifestWriter(store, config, objectKey, baseRevision, base);
  }
}
