package dev.tenure.core.object.ownership;

import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.port.ExpiringMap;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryReader;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.SnapshotRef;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.StateSnapshot;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds the latest state of a history from the cheapest source: a state in memory, an image, or
 * the bucket. It bounds the loads in progress.
 *
 * <p>Thread: the event loop.
 */
final class StateLoader {
  /** For the node. */
  private static final int MAX_CONCURRENT_LOADS = 256;

  private static final long MAX_PLANNED_RECORD_BYTES = 32 << 20;

  private final ImageCache images;
  private final TaskLimiter limiter;

  /** The sizes at which loads were dropped, so that a retry does not load as much again. */
  private final ExpiringMap<ObjectKey, Long> exceededSizes;

  /** Recent loads that met an unreadable blob, so that a retry does not take their memory again. */
  private final ExpiringMap<ObjectKey, HistoryResult.Failure<?>> readFailures;

  /** Objects whose last load has met a missing or corrupt blob. */
  private final ExpiringMap<ObjectKey, Boolean> damagedObjects;

  StateLoader(NodeContext node, ImageCache images) {
    this.limiter = new TaskLimiter(node.getShardShare(MAX_CONCURRENT_LOADS));
    this.images = images;
    this.exceededSizes = new ExpiringMap<>(node.scheduler(), Duration.ofMinutes(1));
    this.readFailures = new ExpiringMap<>(node.scheduler(), Duration.ofSeconds(10));
    this.damagedObjects = new ExpiringMap<>(node.scheduler(), Duration.ofMinutes(30));
  }

  boolean wasDamaged(ObjectKey objectKey) {
    return damagedObjects.get(objectKey) != null;
  }

  HistoryResult.@Nullable Failure<?> findReadFailure(ObjectKey objectKey) {
    return readFailures.get(objectKey);
  }

  /**
   * Returns the size to plan with. Records count only up to what usually precedes the next
   * snapshot, because a long tail may overwrite a small state many times.
   */
  long estimateStateBytes(History history) {
    SnapshotRef snapshot = history.manifest().snapshot();
    long usualBytes = 2 * (snapshot == null ? 0 : snapshot.byteCount()) + MAX_PLANNED_RECORD_BYTES;
    return Math.max(
        getExceededBytes(history), Math.min(history.estimateRestoreBytes(), usualBytes));
  }

  private long getExceededBytes(History history) {
    return Objects.requireNonNullElse(exceededSizes.get(history.objectKey()), 0L);
  }

  /** Loads the state. {@code base} is used only if its position is in the history (R13). */
  void loadState(
      History history,
      @Nullable StateSnapshot base,
      LoadMemory memory,
      Consumer<HistoryResult<ObjectState>> callback) {
    SnapshotRef snapshot = history.manifest().snapshot();
    long pinnedBytes = images.getPinnedHeapBytes(history.objectKey());
    long maxBytes =
        Math.min(history.estimateRestoreBytes(), pinnedBytes > 0 ? pinnedBytes : Long.MAX_VALUE);
    // Loads that wait for the bucket may hold all slots. The memory bounds those of pinned images.
    TaskLimiter slots = pinnedBytes > 0 ? new TaskLimiter(1) : limiter;
    long knownBytes = getExceededBytes(history);
    memory.buildState(
        Math.max(Math.min(knownBytes, maxBytes), snapshot == null ? 0 : snapshot.byteCount()),
        maxBytes,
        (store, onResult) ->
            slots.submit(
                onEnded ->
                    load(
                        store,
                        history,
                        base,
                        result -> {
                          onEnded.run();
                          onResult.accept(result);
                        })),
        result -> {
          if (memory.getExceededBytes() > 0) {
            exceededSizes.put(history.objectKey(), memory.getExceededBytes());
          }
          if (result instanceof HistoryResult.Failure<?> failure
              && failure.cause() == HistoryResult.Cause.UNREADABLE) {
            readFailures.put(history.objectKey(), failure);
          }
          if (result instanceof HistoryResult.Failure<?> failure
              && failure.cause() == HistoryResult.Cause.DAMAGED) {
            damagedObjects.put(history.objectKey(), true);
          } else if (result instanceof HistoryResult.Success<?>) {
            damagedObjects.remove(history.objectKey());
          }
          callback.accept(result);
        });
  }

  private void load(
      HistoryStore store,
      History history,
      @Nullable StateSnapshot base,
      Consumer<HistoryResult<ObjectState>> callback) {
    var reader = new HistoryReader(store);
    if (history.getLast().sequence() == 0) {
      callback.accept(new HistoryResult.Success<>(new ObjectState()));
    } else if (base != null && history.isUsefulBase(base.getPosition())) {
      reader.rollForward(history, base, callback);
    } else {
      images.readImage(
          history,
          store,
          HistoryResult.chain(
              callback,
              image -> {
                if (image.isPresent()) {
                  reader.rollForward(history, image.get(), callback);
                } else {
                  reader.readLatestState(history, callback);
                }
              }));
    }
  }
}
