package dev.tenure.core.object.claim;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.object.model.PurgeMarks;
import dev.tenure.core.object.residency.ImageCache;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.state.StateSnapshot;
import java.util.LinkedHashSet;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the image of each running object at or after the last of its blobs. A later process on this
 * disk then builds the state from the image, the head and the log. See
 * journal/decisions/images-of-running-objects.md.
 *
 * <p>Invariant: one image at a time is in progress, and it has only committed writes (R13). Thread:
 * the shard.
 */
public final class ImageRefresher {
  /** A larger state is rewritten only for records of half the excess, which bounds the cost. */
  private static final long MAX_SMALL_STATE_BYTES = 4 << 20;

  private final Ownership<?> ownership;
  private final ImageCache images;
  private final LinkedHashSet<ObjectId> staleIds = new LinkedHashSet<>();
  private @Nullable Refresh current;
  private boolean isPaused;

  ImageRefresher(Ownership<?> ownership) {
    this.ownership = ownership;
    this.images = ownership.getHost().images();
  }

  /** Queues the object if its image is stale. */
  public void checkImage(ClaimedObject<?> object) {
    if (!isPaused && isRefreshDue(object) && staleIds.add(object.getId())) {
      startNextRefresh();
    }
  }

  /** While memory is short, no snapshot may retain what an eviction frees. */
  public void setPaused(boolean newIsPaused) {
    isPaused = newIsPaused;
    if (isPaused) {
      staleIds.clear();
      if (current != null) {
        current.cancel();
      }
    }
  }

  /** Ends the refresh of an object that drops its state, if one is in progress. */
  void cancelRefresh(ClaimedObject<?> object) {
    if (current != null && current.object.equals(object)) {
      current.cancel();
    }
  }

  private boolean isRefreshDue(ClaimedObject<?> object) {
    Manifest manifest = object.getHead().manifest();
    long blobSequence = manifest.getBlobSequence();
    if (blobSequence == 0 || !object.isRunning() || object.isHibernating()) {
      return false;
    }
    Position imaged = images.findImagePosition(object.getKey());
    long missingBytes = Long.MAX_VALUE;
    if (imaged != null
        && imaged.sequence() >= manifest.getStart().sequence()
        && (imaged.epoch() == object.getEpoch()
            || new History(object.getKey(), manifest).isKnownToContain(imaged))) {
      if (imaged.sequence() >= blobSequence) {
        return false;
      }
      missingBytes = manifest.estimateBytesAfter(imaged.sequence());
    }
    return missingBytes >= (object.getStateBytes() - MAX_SMALL_STATE_BYTES) / 2
        && images.canRefresh(object.getKey(), object.getStateBytes());
  }

  private void startNextRefresh() {
    if (current != null || staleIds.isEmpty() || ownership.isEnded()) {
      return;
    }
    ClaimedObject<?> object = ownership.findObject(staleIds.removeFirst());
    if (object != null && isRefreshDue(object)) {
      current = new Refresh(object);
      object.captureSnapshot(current::handleSnapshot);
    } else {
      ownership.getHost().scheduler().deferFlush(this::startNextRefresh);
    }
  }

  /** An image would outlive the erasure that such a state requests. */
  private static boolean requestsErasure(StateSnapshot state) {
    return PurgeMarks.getRequestedSequence(state) > 0
        || state.getSystemValue(LifecycleMarks.DELETED) != null;
  }

  private final class Refresh {
    final ClaimedObject<?> object;
    private @Nullable StateSnapshot state;
    private Runnable releaseSnapshot = () -> {};
    private Cancellable write = Cancellable.NONE;

    Refresh(ClaimedObject<?> object) {
      this.object = object;
    }

    void handleSnapshot(Optional<StateSnapshot> captured) {
      if (!equals(current) || captured.isEmpty() || requestsErasure(captured.get())) {
        finish();
        return;
      }
      state = captured.get();
      releaseSnapshot = object.getMemory().retainSnapshot(captured);
      // A later erasure waits for a later commit, so it finds this write and cancels it.
      object.waitForCommit(this::writeImage);
    }

    private void writeImage() {
      if (state != null
          && object.isRunning()
          && images.canRefresh(object.getKey(), state.getByteSize())) {
        write = images.refreshImage(object.getHistory(), state, this::finish);
      } else {
        finish();
      }
    }

    void cancel() {
      write.cancel();
      finish();
    }

    private void finish() {
      if (equals(current)) {
        current = null;
        state = null;
        releaseSnapshot.run();
        ownership.getHost().scheduler().deferFlush(ImageRefresher.this::startNextRefresh);
      }
    }
  }
}
