package dev.tenure.core.object.activation;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.port.Scheduler;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits activations to their two costly stages, the head's read and the takeover. Those that a
 * write or a request waits for go first, then those of idle sockets, which after a failover are the
 * large majority. A prefetch for an idle socket needs a bucket without congestion.
 *
 * <p>Invariant: a takeover that is blocked, as by a recovery that waits for disks, soon delays only
 * the idle ones of the same log.
 *
 * <p>Thread: the event loop.
 */
final class ActivationQueue {
  /** For each stage and each lane, on all shards together. */
  static final int MAX_RUNNING_COUNT = 32;

  /** The same for a congested bucket, where more would only lengthen its queue. */
  private static final int MAX_CONGESTED_COUNT = 8;

  /** A takeover that runs for longer gives up its slot in the stage. */
  private static final long TAKEOVER_SLOT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Neither the end of a congestion nor that of a slot's time is an event. */
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The tickets of one stage that one fault can block together. */
  private final class Lane {
    final Stage stage;
    final long startNanos = scheduler.getMonotonicNanos();
    final Set<Ticket> running = new HashSet<>();
    final SequencedSet<Ticket> waiting = new LinkedHashSet<>();

    /** When a ticket last started, or {@link #waiting} was last empty. */
    long advanceNanos;

    Lane(Stage stage) {
      this.stage = stage;
    }

    /** Whether tickets wait, and one has recently started. */
    boolean isAdvancing() {
      return !waiting.isEmpty()
          && scheduler.getMonotonicNanos() - advanceNanos < TAKEOVER_SLOT_NANOS;
    }
  }

  private final class Stage {
    final long slotNanos;

    /** The running tickets that count against the stage's limits, oldest first. */
    final SequencedSet<Ticket> slots = new LinkedHashSet<>();

    final SequencedSet<Ticket> urgentWaiting = new LinkedHashSet<>();

    /** The lanes with waiting tickets, in the order of their turns. */
    final SequencedSet<Lane> waitingLanes = new LinkedHashSet<>();

    boolean isAdmitting;
    boolean isPollScheduled;

    Stage(long slotNanos) {
      this.slotNanos = slotNanos;
    }

    void startWaiting() {
      if (isAdmitting) {
        return;
      }
      isAdmitting = true;
      long nowNanos = scheduler.getMonotonicNanos();
      while (!slots.isEmpty() && nowNanos - slots.getFirst().startNanos >= slotNanos) {
        slots.removeFirst();
      }
      for (Ticket next = findNextTicket(); next != null; next = findNextTicket()) {
        next.start();
      }
      isAdmitting = false;
      if (!waitingLanes.isEmpty() && !isPollScheduled) {
        isPollScheduled = true;
        scheduler.schedule(
            POLL_NANOS,
            () -> {
              isPollScheduled = false;
              startWaiting();
            });
      }
    }

    private @Nullable Ticket findNextTicket() {
      boolean isCongested = isBucketCongested.getAsBoolean();
      if (!urgentWaiting.isEmpty()) {
        return !isCongested || slots.size() < maxRunningCount + maxCongestedCount
            ? urgentWaiting.getFirst()
            : null;
      }
      if (slots.size() < (isCongested ? maxCongestedCount : maxRunningCount)) {
        for (Lane lane : waitingLanes) {
          Ticket first = lane.waiting.getFirst();
          boolean isDeferred = isCongested && first.isPrefetch && !first.isLocalPrefetch;
          if (lane.running.size() < maxRunningCount && !isDeferred) {
            return first;
          }
        }
      }
      return null;
    }
  }

  /** One activation's position in the queue. It is in one lane at a time. */
  final class Ticket {
    private final HeadQuota.Share headShare = headQuota.createShare();
    private @Nullable Lane lane;
    private Runnable action = () -> {};
    private boolean isUrgent;
    private boolean isPrefetch;
    private boolean isLocalPrefetch;
    private long retainedBytes;
    private long startNanos = scheduler.getMonotonicNanos();

    void queueHeadRead(Runnable onAdmitted) {
      leaveLane();
      enterLane(headReads, false, false, onAdmitted);
    }

    /**
     * Queues the load of a state while the log of {@code formerOwner} is being recovered.
     *
     * @param isLocal whether it needs no bucket request
     */
    void queuePrefetch(IncarnationId formerOwner, boolean isLocal, Runnable onAdmitted) {
      leaveLane();
      isLocalPrefetch = isLocal;
      enterLane(getTakeoverLane(formerOwner), true, false, onAdmitted);
    }

    /** One whose prefetch has started goes first, because it holds memory. */
    void queueTakeover(IncarnationId formerOwner, Runnable onAdmitted) {
      boolean hasPrefetched = isPrefetch && lane != null && !isWaiting();
      if (hasPrefetched && isUrgent) {
        isPrefetch = false;
        onAdmitted.run();
      } else {
        leaveLane();
        enterLane(getTakeoverLane(formerOwner), false, hasPrefetched, onAdmitted);
      }
    }

    /** Returns for how long this ticket's lane has not been empty, or 0 outside a lane. */
    long getLaneAgeNanos() {
      return lane == null ? 0 : scheduler.getMonotonicNanos() - lane.startNanos;
    }

    /**
     * Returns the time since the head's read started, or, before that, since its queue advanced.
     */
    long getReadDelayNanos() {
      return scheduler.getMonotonicNanos()
          - (headReads.waiting.contains(this) ? headReads.advanceNanos : startNanos);
    }

    boolean isWaiting() {
      return lane != null && lane.waiting.contains(this);
    }

    boolean isUrgent() {
      return isUrgent;
    }

    void markUrgent() {
      isUrgent = true;
      if (lane != null && isWaiting()) {
        lane.stage.urgentWaiting.add(this);
        lane.stage.startWaiting();
      }
    }

    HeadQuota.Share getHeadShare() {
      return headShare;
    }

    /** Returns whether a prefetched state may wait for its recovery until {@link #release}. */
    boolean tryRetainPrefetch(long byteCount) {
      if (totalRetainedBytes - retainedBytes + byteCount > maxRetainedBytes) {
        return false;
      }
      totalRetainedBytes += byteCount - retainedBytes;
      retainedBytes = byteCount;
      return true;
    }

    /** Tells that this ticket needs the bucket no longer. It still counts in its lane. */
    void releaseSlot() {
      if (lane != null && lane.stage.slots.remove(this)) {
        deferAdmission(lane.stage);
      }
    }

    /** Ends an activation. The ticket may serve another. */
    void release() {
      leaveLane();
      headShare.release();
      totalRetainedBytes -= retainedBytes;
      retainedBytes = 0;
    }

    void leaveLane() {
      Lane left = lane;
      if (left == null) {
        return;
      }
      stopWaiting(left);
      lane = null;
      action = () -> {};
      left.running.remove(this);
      left.stage.slots.remove(this);
      if (left.running.isEmpty() && left.waiting.isEmpty()) {
        takeoverLanes.values().remove(left);
      }
      deferAdmission(left.stage);
    }

    private void enterLane(
        Lane next, boolean isNextPrefetch, boolean isFirst, Runnable onAdmitted) {
      lane = next;
      action = onAdmitted;
      isPrefetch = isNextPrefetch;
      if (next.waiting.isEmpty()) {
        next.advanceNanos = scheduler.getMonotonicNanos();
      }
      if (isFirst) {
        next.waiting.addFirst(this);
      } else {
        next.waiting.addLast(this);
      }
      next.stage.waitingLanes.add(next);
      if (isUrgent) {
        next.stage.urgentWaiting.add(this);
      }
      next.stage.startWaiting();
    }

    private void start() {
      Lane current = Objects.requireNonNull(lane);
      stopWaiting(current);
      if (!current.waiting.isEmpty()) {
        current.stage.waitingLanes.addLast(current);
      }
      startNanos = scheduler.getMonotonicNanos();
      current.advanceNanos = startNanos;
      current.running.add(this);
      current.stage.slots.add(this);
      action.run();
    }

    private void stopWaiting(Lane current) {
      current.waiting.remove(this);
      current.stage.urgentWaiting.remove(this);
      if (current.waiting.isEmpty()) {
        current.stage.waitingLanes.remove(current);
      }
    }
  }

  private final Scheduler scheduler;
  private final int maxRunningCount;
  private final int maxCongestedCount;
  private final long maxRetainedBytes;
  private final BooleanSupplier isBucketCongested;
  private final HeadQuota headQuota;
  private final Lane headReads;
  private final Stage takeovers = new Stage(TAKEOVER_SLOT_NANOS);
  private final Map<IncarnationId, Lane> takeoverLanes = new HashMap<>();
  private long totalRetainedBytes;

  /** {@code maxRetainedBytes} is the node's limit for {@link Ticket#tryRetainPrefetch}. */
  ActivationQueue(
      Scheduler scheduler,
      MemoryBudget budget,
      int shardCount,
      long maxRetainedBytes,
      BooleanSupplier isBucketCongested) {
    this.isBucketCongested = isBucketCongested;
    this.scheduler = scheduler;
    this.headReads = new Lane(new Stage(Long.MAX_VALUE));
    this.headQuota = new HeadQuota(scheduler, budget, shardCount);
    this.maxRunningCount = Math.ceilDiv(MAX_RUNNING_COUNT, shardCount);
    this.maxCongestedCount = Math.ceilDiv(MAX_CONGESTED_COUNT, shardCount);
    this.maxRetainedBytes = maxRetainedBytes / shardCount;
  }

  /**
   * Whether an activation is at the takeover of {@code formerOwner}, or is queued before it knows
   * its head's owner. Without a congestion, a lane that does not advance is blocked by its own
   * keys, and does not count.
   */
  boolean hasBacklog(IncarnationId formerOwner) {
    Lane takeoverLane = takeoverLanes.get(formerOwner);
    if (isBucketCongested.getAsBoolean()) {
      return takeoverLane != null || hasWaitingHeadReads();
    }
    return (takeoverLane != null && takeoverLane.isAdvancing()) || headReads.isAdvancing();
  }

  boolean hasWaitingHeadReads() {
    return !headReads.waiting.isEmpty();
  }

  Ticket createTicket() {
    return new Ticket();
  }

  private Lane getTakeoverLane(IncarnationId formerOwner) {
    return takeoverLanes.computeIfAbsent(formerOwner, _ -> new Lane(takeovers));
  }

  private void deferAdmission(Stage stage) {
    if (!stage.waitingLanes.isEmpty()) {
      scheduler.defer(stage::startWaiting);
    }
  }
}
