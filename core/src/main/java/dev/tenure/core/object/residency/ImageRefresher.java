package dev.tenure.core.object.residency;

import dev.tenure.api.Position;
import dev.tenure.core.object.model.PurgeMarks;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.state.StateSnapshot;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.function.BooleanSupplier;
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

  private final Scheduler scheduler;
  private final BooleanSupplier isEnded;
  private final ImageCache images;
  private final LinkedHashSet<StateResidency> stale = new LinkedHashSet<>();
  private @Nullable Refresh current;
  private boolean isPaused;

  public ImageRefresher(Scheduler scheduler, ImageCache images, BooleanSupplier isEnded) {
    this.scheduler = scheduler;
    this.images = images;
    this.isEnded = isEnded;
  }

  /** Queues the object if its image is stale. */
  public void checkImage(StateResidency residency) {
    if (!isPaused && isRefreshDue(residency) && stale.add(residency)) {
      startNextRefresh();
    }
  }

  /** While memory is short, no snapshot may retain what an eviction frees. */
  public void setPaused(boolean newIsPaused) {
    isPaused = newIsPaused;
    if (isPaused) {
      stale.clear();
      if (current != null) {
        current.cancel();
      }
    }
  }

  /** Ends the refresh of an object that drops its state, if one is in progress. */
  public void cancelRefresh(StateResidency residency) {
    if (current != null && current.residency.equals(residency)) {
      current.cancel();
    }
  }

  private boolean isRefreshDue(StateResidency residency) {
    StateResidency.Owner object = residency.getOwner();
    Manifest manifest = object.getHead().manifest();
    long blobSequence = manifest.getBlobSequence();
    if (blobSequence == 0 || !object.isRunning() || residency.isHibernating()) {
      return false;
    }
    Position imaged = images.findImagePosition(object.getKey());
    long missingBytes = Long.MAX_VALUE;
    if (imaged != null
        && imaged.sequence() >= manifest.getStart().sequence()
        && (imaged.epoch() == object.getHead().epoch()
            || new History(object.getKey(), manifest).isKnownToContain(imaged))) {
      if (imaged.sequence() >= blobSequence) {
        return false;
      }
      missingBytes = manifest.estimateBytesAfter(imaged.sequence());
    }
    return missingBytes >= (residency.getStateBytes() - MAX_SMALL_STATE_BYTES) / 2
        && images.canRefresh(object.getKey(), residency.getStateBytes());
  }

  private void startNextRefresh() {
    if (current != null || stale.isEmpty() || isEnded.getAsBoolean()) {
      return;
    }
    StateResidency residency = stale.removeFirst();
    if (isRefreshDue(residency)) {
      current = new Refresh(residency);
      residency.getOwner().captureSnapshot(current::handleSnapshot);
    } else {
      scheduler.deferFlush(this::startNextRefresh);
    }
  }

  /** An image would outlive the erasure that such a state requests. */
  private static boolean requestsErasure(StateSnapshot state) {
    return PurgeMarks.getRequestedSequence(state) > 0
        || state.getSystemValue(LifecycleMarks.DELETED) != null;
  }

  private final class Refresh {
    final StateResidency residency;
    private @Nullable StateSnapshot state;
    private Runnable releaseSnapshot = () -> {};
    private Cancellable write = Cancellable.NONE;

    Refresh(StateResidency residency) {
      this.residency = residency;
    }

    void handleSnapshot(Optional<StateSnapshot> captured) {
      if (!equals(current) || captured.isEmpty() || requestsErasure(captured.get())) {
        finish();
        return;
      }
      state = captured.get();
      releaseSnapshot = residency.getMemory().retainSnapshot(captured);
      // A later erasure waits for a later commit, so it finds this write and cancels it.
      residency.getOwner().waitForCommit(this::writeImage);
    }

    private void writeImage() {
      StateResidency.Owner object = residency.getOwner();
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
        scheduler.deferFlush(ImageRefresher.this::startNextRefresh);
      }
    }
  }
}
