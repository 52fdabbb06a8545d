package dev.tenure.core.activation;

import dev.tenure.api.ObjectId;
import dev.tenure.core.cluster.ReplicatedLog;
import dev.tenure.core.model.InvariantViolationException;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.wire.Limits;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The objects of one incarnation, and what they share. Everything here ends with the incarnation.
 *
 * <p>Invariant (R14): an object stays in {@code objects} until its release is resolved, so the
 * floor never passes a record that no confirmed head holds.
 *
 * <p>Thread: the event loop.
 */
final class Ownership<R extends ResidentObject> {
  private static final int MAX_CONCURRENT_CHECKPOINTS = 32;

  private record CommitWaiter(long offset, Runnable onCommitted) {}

  private final HostContext<R> host;
  private final ReplicatedLog log;
  private final StateLoader loader;
  private final Map<ObjectId, ClaimedObject<R>> objects = new LinkedHashMap<>();
  private final TaskLimiter checkpointLimiter = new TaskLimiter(MAX_CONCURRENT_CHECKPOINTS);
  private final PriorityQueue<CommitWaiter> commitWaiters =
      new PriorityQueue<>(Comparator.comparingLong(CommitWaiter::offset));
  private long residentBytes;
  private long requestedBytes;
  private boolean hasResidentState;
  private boolean isDraining;
  private boolean isEnded;

  Ownership(HostContext<R> host, ReplicatedLog log) {
    this.host = host;
    this.log = log;
    this.loader = new StateLoader(host.urgentStore(), host.images());
  }

  HostContext<R> getHost() {
    return host;
  }

  ReplicatedLog getLog() {
    return log;
  }

  StateLoader getLoader() {
    return loader;
  }

  TaskLimiter getCheckpointLimiter() {
    return checkpointLimiter;
  }

  @Nullable ClaimedObject<R> findObject(ObjectId objectId) {
    return objects.get(objectId);
  }

  /** Returns a copy, so that the caller may start releases while it iterates. */
  List<ClaimedObject<R>> listObjects() {
    return List.copyOf(objects.values());
  }

  int getObjectCount() {
    return objects.size();
  }

  void addObject(ClaimedObject<R> object) {
    if (objects.putIfAbsent(object.getId(), object) != null) {
      throw new InvariantViolationException("object is claimed twice: id=" + object.getId());
    }
    residentBytes += object.measureMemory();
    hasResidentState = true;
  }

  void removeObject(ClaimedObject<R> object) {
    objects.remove(object.getId());
    residentBytes -= object.getMemoryBytes();
  }

  /** Returns the heap that objects use, as of the last {@link #measureObjects} or activation. */
  long getMemoryBytes() {
    return residentBytes + loader.getLoadingBytes();
  }

  /**
   * Busy objects cannot be evicted, so their growth is the last thing to refuse. The margin over
   * the limit is a quarter, and at least what one transaction may add.
   */
  boolean isMemoryExhausted() {
    long limitBytes = host.config().memoryLimitBytes();
    return residentBytes - limitBytes > Math.max(limitBytes / 4, Limits.MAX_TRANSACTION_BYTES);
  }

  /** Whether this node may claim an object that needs {@code addedBytes} of memory. */
  boolean canAccept(long addedBytes) {
    return !isEnded
        && !isDraining
        && !host.cluster().isIsolated()
        && (getMemoryBytes() + addedBytes <= host.config().memoryLimitBytes()
            || acceptsOversizedObject());
  }

  /** An object of any size is accepted if no state is left that eviction could free. */
  private boolean acceptsOversizedObject() {
    return loader.getLoadingBytes() == 0
        && (objects.isEmpty()
            || (!hasResidentState && residentBytes < host.config().memoryLimitBytes()));
  }

  /** Asks the next maintenance pass to free {@code byteCount} for a refused activation. */
  void requestMemory(long byteCount) {
    requestedBytes = Math.max(requestedBytes, byteCount);
  }

  /** Returns the largest {@link #requestMemory} since the previous call. */
  long takeRequestedBytes() {
    long byteCount = requestedBytes;
    requestedBytes = 0;
    return byteCount;
  }

  /** Updates the memory in use, and reports the floor to the log. */
  void measureObjects() {
    long floor = log.getCommittedEnd();
    residentBytes = 0;
    hasResidentState = false;
    for (ClaimedObject<R> object : objects.values()) {
      floor = Math.min(floor, object.getFirstUncheckpointedOffset());
      hasResidentState |= !object.isHibernating();
      residentBytes += object.measureMemory();
    }
    if (!isEnded) {
      log.advanceFloor(floor);
    }
  }

  /** Runs {@code onCommitted} once {@code offset} is committed, and never if the log ends first. */
  void waitForCommit(long offset, Runnable onCommitted) {
    if (isEnded) {
      return;
    }
    if (offset < log.getCommittedEnd()) {
      onCommitted.run();
    } else {
      commitWaiters.add(new CommitWaiter(offset, onCommitted));
    }
  }

  void handleLogProgress() {
    while (!commitWaiters.isEmpty() && commitWaiters.element().offset() < log.getCommittedEnd()) {
      commitWaiters.remove().onCommitted().run();
    }
  }

  void startDraining() {
    isDraining = true;
  }

  boolean isDraining() {
    return isDraining;
  }

  boolean isEnded() {
    return isEnded;
  }

  void end() {
    isEnded = true;
    commitWaiters.clear();
    listObjects().forEach(ClaimedObject::abort);
    objects.clear();
  }
}
