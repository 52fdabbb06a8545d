package dev.tenure.core.storage.history;

import static dev.tenure.core.storage.history.HistoryResult.chain;

import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.ReadPipeline.Step;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.SnapshotDecoder;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.wire.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Builds one state from snapshot parts and then records, through a {@link ReadPipeline}.
 *
 * <p>Thread: the event loop. Only the pipeline's tasks use {@code state} while it runs.
 */
final class RestorePlan {
  private final HistoryStore store;
  private final ObjectKey objectKey;
  private final List<Step> steps = new ArrayList<>();
  private SnapshotDecoder decoder = new SnapshotDecoder();
  private ObjectState state;

  RestorePlan(HistoryStore store, ObjectKey objectKey, StateSnapshot base) {
    this(store, objectKey, new ObjectState(base));
  }

  /** The plan modifies {@code state}. */
  RestorePlan(HistoryStore store, ObjectKey objectKey, ObjectState state) {
    this.store = store;
    this.objectKey = objectKey;
    this.state = state;
  }

  /** Starts from a stored snapshot; null stands for the empty state. */
  static RestorePlan fromSnapshot(
      HistoryStore store, ObjectKey objectKey, @Nullable SnapshotRef snapshot) {
    var plan =
        new RestorePlan(
            store, objectKey, StateSnapshot.createEmpty(SnapshotRef.getMark(snapshot).position()));
    if (snapshot != null && !snapshot.isEmpty()) {
      plan.steps.addAll(createPartSteps(store, objectKey, snapshot, () -> plan.decoder));
      plan.steps.add(Step.of(plan::takeDecodedState));
    }
    return plan;
  }

  void addChunk(IndexEntry chunk, long lastSequence) {
    addRun(chunk.byteCount(), onRun -> store.readChunk(objectKey, chunk, onRun), lastSequence);
  }

  private void addRun(
      long byteCount, Consumer<Consumer<HistoryResult<RecordRun>>> read, long lastSequence) {
    steps.add(
        new Step(
            byteCount,
            onTask ->
                read.accept(
                    HistoryResult.map(onTask, run -> () -> run.applyTo(state, lastSequence)))));
  }

  /** Adds the last runs, which must reach {@code lastSequence}. */
  void addFinalRuns(List<RunSource> runs, long lastSequence) {
    for (RunSource run : runs) {
      if (run.previous().sequence() < lastSequence) {
        addRun(run.isInHeap() ? 0 : run.length(), run::readRun, lastSequence);
      }
    }
    steps.add(
        Step.of(
            () -> {
              if (state.getPosition().sequence() != lastSequence) {
                throw new MalformedDataException(
                    "history ends at %s, expected sequence %d"
                        .formatted(state.getPosition(), lastSequence));
              }
            }));
  }

  void buildState(Consumer<HistoryResult<ObjectState>> callback) {
    ReadPipeline.runSteps(
        store,
        steps,
        () -> state.getHeapBytes() + decoder.getHeapBytes(),
        chain(
            (HistoryResult<ObjectState> failure) -> {
              // The reservation ends now, while reads that hang keep this plan reachable.
              state = new ObjectState();
              decoder = new SnapshotDecoder();
              callback.accept(failure);
            },
            _ -> callback.accept(new Success<>(state))));
  }

  /** Returns the steps that pass the parts of {@code snapshot} to {@code decoder}. */
  static List<Step> createPartSteps(
      HistoryStore store,
      ObjectKey objectKey,
      @Nullable SnapshotRef snapshot,
      Supplier<SnapshotDecoder> decoder) {
    var parts = new ArrayList<Step>();
    for (SnapshotRef layer : snapshot == null ? List.<SnapshotRef>of() : snapshot.listLayers()) {
      for (int index = 0; index < layer.partCount(); index++) {
        int partIndex = index;
        parts.add(
            new Step(
                layer.layerBytes() / layer.partCount(),
                onTask -> store.readPart(objectKey, layer, partIndex, decoder, onTask)));
      }
    }
    return parts;
  }

  /** Replaces the decoder, which would retain the entries that later records overwrite. */
  private void takeDecodedState() {
    state = new ObjectState(decoder.getSnapshot());
    decoder = new SnapshotDecoder();
  }
}
