package dev.tenure.core.object.residency;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.model.ObjectKey;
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
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds the latest state of a history from the cheapest source: a state in memory, an image, or
 * the bucket. Loads that need the bucket and local ones have separate bounds.
 *
 * <p>Thread: the event loop.
 */
public final class StateLoader {
  /** For the node. */
  private static final int MAX_BUCKET_LOADS = 256;

  /**
   * For each shard: enough to keep the disk and the processors busy, whose queues have no order.
   */
  private static final int MAX_LOCAL_LOADS = 16;

  private static final long MAX_PLANNED_RECORD_BYTES = 32 << 20;

  private final ImageCache images;
  private final LoadQueue bucketLoads;
  private final LoadQueue localLoads = new LoadQueue(MAX_LOCAL_LOADS);

  /** The sizes at which loads were dropped, so that a retry does not load as much again. */
  private final ExpiringMap<ObjectKey, Long> exceededSizes;

  /** Recent loads that met an unreadable blob, so that a retry does not take their memory again. */
  private final ExpiringMap<ObjectKey, HistoryResult.Failure<?>> readFailures;

  /** Objects whose last load has met a missing or corrupt blob. */
  private final ExpiringMap<ObjectKey, Boolean> damagedObjects;

  public StateLoader(NodeContext node, ImageCache images) {
    this.bucketLoads = new LoadQueue(node.getShardShare(MAX_BUCKET_LOADS));
    this.images = images;
    this.exceededSizes = new ExpiringMap<>(node.scheduler(), Duration.ofMinutes(1));
    this.readFailures = new ExpiringMap<>(node.scheduler(), Duration.ofSeconds(10));
    this.damagedObjects = new ExpiringMap<>(node.scheduler(), Duration.ofMinutes(30));
  }

  public boolean wasDamaged(ObjectKey objectKey) {
    return damagedObjects.get(objectKey) != null;
  }

  public HistoryResult.@Nullable Failure<?> findReadFailure(ObjectKey objectKey) {
    return readFailures.get(objectKey);
  }

  /**
   * Returns the size to plan with. Records count only up to what usually precedes the next
   * snapshot, because a long tail may overwrite a small state many times.
   */
  public long estimateStateBytes(History history) {
    SnapshotRef snapshot = history.manifest().snapshot();
    long usualBytes = 2 * (snapshot == null ? 0 : snapshot.byteCount()) + MAX_PLANNED_RECORD_BYTES;
    return Math.max(
        getExceededBytes(history), Math.min(history.estimateRestoreBytes(), usualBytes));
  }

  /** Whether a load or prefetch of {@code history} is expected to need no bucket request. */
  public boolean isLocal(History history) {
    Position imaged = images.findUsablePosition(history);
    return history.isLocalAfter(imaged == null ? 0 : imaged.sequence())
        || images.findPositionAfter(history) != null;
  }

  private long getExceededBytes(History history) {
    return Objects.requireNonNullElse(exceededSizes.get(history.objectKey()), 0L);
  }

  /** Loads the state. {@code base} is used only if its position is in the history (R13). */
  public void loadState(
      History history,
      @Nullable StateSnapshot base,
      LoadMemory memory,
      Consumer<HistoryResult<ObjectState>> callback) {
    buildState(
        history,
        memory,
        (store, onResult) -> load(store, history, base, false, memory, onResult),
        callback);
  }

  /**
   * Loads a base for {@link #loadState} while the tail that follows {@code history} is unknown. It
   * may be an image beyond the history's end, which only that call shows to be valid.
   */
  public void prefetchState(
      History history, LoadMemory memory, Consumer<HistoryResult<ObjectState>> callback) {
    buildState(
        history,
        memory,
        (store, onResult) -> load(store, history, null, true, memory, onResult),
        callback);
  }

  private void buildState(
      History history,
      LoadMemory memory,
      LoadMemory.Builder builder,
      Consumer<HistoryResult<ObjectState>> callback) {
    SnapshotRef snapshot = history.manifest().snapshot();
    long pinnedBytes = images.getPinnedHeapBytes(history.objectKey());
    // A load that outgrows its reservation starts again with twice as much, so a pinned image's
    // known size gives both bounds.
    long maxBytes =
        pinnedBytes > 0 ? pinnedBytes + pinnedBytes / 32 : history.estimateRestoreBytes();
    long knownBytes = Math.max(getExceededBytes(history), pinnedBytes);
    memory.buildState(
        Math.max(Math.min(knownBytes, maxBytes), snapshot == null ? 0 : snapshot.byteCount()),
        maxBytes,
        (store, onResult) -> images.waitForIndex(() -> builder.buildState(store, onResult)),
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
      boolean isPrefetch,
      LoadMemory memory,
      Consumer<HistoryResult<ObjectState>> callback) {
    if (history.getLast().sequence() == 0) {
      callback.accept(new HistoryResult.Success<>(new ObjectState()));
      return;
    }
    // The memory bounds the loads of pinned images, which may wait for spilled records.
    boolean isPinned = images.getPinnedHeapBytes(history.objectKey()) > 0;
    var slot = new LoadQueue.Slot(memory::setUrgencyListener);
    Consumer<HistoryResult<ObjectState>> finish =
        result -> {
          slot.release();
          callback.accept(result);
        };
    BiConsumer<LoadQueue, Runnable> runIn =
        (queue, step) -> slot.acquire(isPinned ? new LoadQueue(1) : queue, step);
    var reader = new HistoryReader(store);
    Consumer<Optional<StateSnapshot>> replay =
        start ->
            runIn.accept(
                history.isLocalAfter(start.map(state -> state.getPosition().sequence()).orElse(0L))
                    ? localLoads
                    : bucketLoads,
                () ->
                    start.ifPresentOrElse(
                        state -> reader.rollForward(history, state, finish),
                        () -> reader.readLatestState(history, finish)));
    Position ahead = isPrefetch ? images.findPositionAfter(history) : null;
    Position imaged = ahead == null ? images.findUsablePosition(history) : ahead;
    Consumer<Optional<StateSnapshot>> onImage =
        image -> {
          if (ahead != null && image.isPresent()) {
            finish.accept(new HistoryResult.Success<>(new ObjectState(image.get())));
          } else if (image.isEmpty()
              && !Objects.equals(imaged, images.findImagePosition(history.objectKey()))) {
            // Another image may have replaced it, such as that of the object's release.
            slot.release();
            load(store, history, base, isPrefetch, memory, callback);
          } else {
            replay.accept(image);
          }
        };
    if (base != null && history.isUsefulBase(base.getPosition())) {
      replay.accept(Optional.of(base));
    } else if (imaged == null) {
      replay.accept(Optional.empty());
    } else {
      runIn.accept(
          localLoads,
          () ->
              images.readImage(
                  history.objectKey(), imaged, store, HistoryResult.chain(finish, onImage)));
    }
  }
}
