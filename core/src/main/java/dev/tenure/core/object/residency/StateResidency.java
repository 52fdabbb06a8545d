package dev.tenure.core.object.residency;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.StateSnapshot;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Where the state of one claimed object is: in memory, or only in an image or in the history.
 *
 * <p>Invariant: a reload follows the write of the image, which stays pinned until the state is back
 * or the claim has ended. Thread: the event loop.
 */
public final class StateResidency {
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The claim whose state it is. */
  public interface Owner {
    ObjectKey getKey();

    Head getHead();

    History getHistory();

    Position getLastPosition();

    boolean isRunning();

    /** Returns the time since the state was used, or 0 while it has uncommitted writes. */
    long getStateIdleNanos();

    /** Drops every other reference to {@code state}, unless work or a commit is pending. */
    boolean tryHibernate(ObjectState state);

    /** Captures the state between turns; empty if the object hibernates, stops or is blocked. */
    void captureSnapshot(Consumer<Optional<StateSnapshot>> callback);

    /** Runs {@code onCommitted} once every record so far is committed. */
    void waitForCommit(Runnable onCommitted);
  }

  private final Owner owner;
  private final NodeContext node;
  private final ImageCache images;
  private final ImageRefresher refresher;
  private final ObjectMemory memory;
  private @Nullable ObjectState state;

  /** As of the last write, because a detached turn may be changing the state. */
  private long stateBytes;

  private @Nullable LoadMemory reload;
  private @Nullable Pending<Boolean> imageWrite;
  private long imageRetryNanos;

  /** Whether the object has ever been used while its image was written. */
  private boolean wasImageOutdated;

  public StateResidency(
      Owner owner,
      NodeContext node,
      ImageCache images,
      ImageRefresher refresher,
      ObjectMemory.Totals totals) {
    this.owner = owner;
    this.node = node;
    this.images = images;
    this.refresher = refresher;
    this.memory = new ObjectMemory(node.memory(), totals);
    this.imageRetryNanos = node.scheduler().getMonotonicNanos();
  }

  Owner getOwner() {
    return owner;
  }

  public ObjectMemory getMemory() {
    return memory;
  }

  public ObjectState getState() {
    return requireNonNull(state, "the object hibernates or has ended");
  }

  /** Returns null unless the state is in memory. No turn may be running. */
  public @Nullable StateSnapshot findSnapshot() {
    return state == null ? null : state.snapshot();
  }

  public long getStateBytes() {
    return stateBytes;
  }

  public boolean isHibernating() {
    return state == null;
  }

  public void adoptState(ObjectState loaded, Reservation reservation) {
    memory.adoptState(reservation);
    setState(loaded);
    images.unpinImage(owner.getKey());
  }

  /** Also replaces the state with an equal one, after a turn that may touch it was abandoned. */
  public void setState(ObjectState newState) {
    state = newState;
    stateBytes = newState.getByteSize();
  }

  public void handleWrite(int operationCount, long writtenBytes) {
    memory.handleWrite(getState().getHeapBytes(), operationCount, writtenBytes);
    stateBytes = getState().getByteSize();
  }

  /** Replaces any running reload. {@code callback} does not run if this one is replaced too. */
  public void reloadState(
      LoadMemory loadMemory,
      BiConsumer<LoadMemory, Consumer<HistoryResult<ObjectState>>> reader,
      Consumer<HistoryResult<ObjectState>> callback) {
    cancelReload();
    reload = loadMemory;
    reader.accept(
        loadMemory,
        result -> {
          if (!loadMemory.equals(reload)) {
            loadMemory.close();
            return;
          }
          reload = null;
          if (result instanceof HistoryResult.Success<ObjectState>(ObjectState loaded)) {
            adoptState(loaded, loadMemory.getReservation());
          }
          callback.accept(result);
        });
  }

  /**
   * Starts to replace the state with an image. The state stays if the object is used before the
   * image is stored. That may happen each time, so in later attempts such work waits for the image.
   *
   * @return false if the object is busy, or if no image can be stored
   */
  public boolean tryStartHibernation(Runnable onHibernated) {
    if (state == null || owner.getStateIdleNanos() == 0 || !canKeepImage()) {
      return false;
    } else if (isWritingImage()) {
      return true;
    }
    StateSnapshot last = state.snapshot();
    MemoryBudget budget = node.memory().getBudget();
    long heapBytes = last.getHeapBytes();
    if (wasImageOutdated) {
      return tryDropState(
          () -> {
            var reservation = new Reservation(budget, MemoryPurpose.IMAGE);
            reservation.resizeTo(heapBytes);
            writeImage(last, () -> true);
            runAfterImageWrite(reservation::release);
            onHibernated.run();
          });
    }
    long startNanos = node.scheduler().getMonotonicNanos();
    Position position = last.getPosition();
    budget.addEvictingBytes(heapBytes);
    writeImage(
        last,
        () ->
            position.equals(owner.getLastPosition())
                && owner.getStateIdleNanos() > node.scheduler().getMonotonicNanos() - startNanos
                && tryDropState(onHibernated));
    runAfterImageWrite(() -> budget.addEvictingBytes(-heapBytes));
    return true;
  }

  /** Hibernates at once if the object is idle. Without an image, the reload needs the bucket. */
  public boolean tryDropState(Runnable onHibernated) {
    if (state == null || !owner.tryHibernate(state)) {
      return false;
    }
    dropState();
    node.events().recordEvent("object_hibernated");
    onHibernated.run();
    return true;
  }

  /** Frees the state, which nothing else refers to, and cancels a reload. */
  public void dropState() {
    cancelReload();
    state = null;
    stateBytes = 0;
    refresher.cancelRefresh(this);
    memory.dropState();
  }

  /** Pending operations may refer to an ended claim, so the state goes with its reservation. */
  public void release() {
    cancelReload();
    state = null;
    refresher.cancelRefresh(this);
    memory.release();
    images.unpinImage(owner.getKey());
  }

  /** Whether the object has an image for its hibernation, or can expect one. */
  public boolean canKeepImage() {
    return hasImage()
        || (state != null
            && node.scheduler().getMonotonicNanos() - imageRetryNanos >= 0
            && images.canStore(stateBytes));
  }

  /** It is false too if a full disk has deleted the image, or if it was unreadable. */
  public boolean hasImage() {
    return isWritingImage() || images.getPinnedHeapBytes(owner.getKey()) > 0;
  }

  public boolean isWritingImage() {
    return imageWrite != null;
  }

  public void runAfterImageWrite(Runnable task) {
    if (imageWrite == null) {
      task.run();
    } else {
      imageWrite.await(_ -> task.run());
    }
  }

  /** Keeps the image pinned if {@code tryDropState} then succeeds, which may be inside the call. */
  private void writeImage(StateSnapshot last, BooleanSupplier tryDropState) {
    Position position = last.getPosition();
    long heapBytes = last.getHeapBytes();
    boolean hadState = state != null;
    var started = new Pending<Boolean>();
    imageWrite = started;
    images.prepareImage(
        owner.getHistory(),
        last,
        !hadState,
        () -> {
          imageWrite = null;
          // An eviction may have dropped the state meanwhile.
          if (owner.isRunning() && hadState == (state != null)) {
            pinImage(position, heapBytes, tryDropState);
          }
          started.complete(true);
        });
  }

  private void pinImage(Position position, long heapBytes, BooleanSupplier tryDropState) {
    if (!images.tryPinImage(owner.getKey(), position, heapBytes)) {
      imageRetryNanos = node.scheduler().getMonotonicNanos() + RETRY_DELAY_NANOS;
    } else if (!tryDropState.getAsBoolean()) {
      wasImageOutdated = true;
      images.unpinImage(owner.getKey());
    }
  }

  private void cancelReload() {
    if (reload != null) {
      reload.close();
      reload = null;
    }
  }
}
