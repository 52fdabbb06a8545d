package dev.tenure.core.object.ownership;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.port.Scheduler;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets the activations that a write or a request waits for pass those that only idle sockets wait
 * for. After a failover the latter are the large majority.
 *
 * <p>An activation waits while too many, of either kind, are at the same step. An urgent one does
 * so only before its head's read, and only if that read would wait in the bucket client. Here it
 * can still be abandoned, and does not delay the later requests of the activations that have
 * started.
 *
 * <p>Thread: the event loop.
 */
final class ActivationQueue {
  /** For each step, on all shards together. */
  static final int MAX_RUNNING_COUNT = 32;

  /** Far above the latency of a GET from a bucket without a queue. */
  private static final long SLOW_READ_NANOS = 300_000_000;

  private final class Step {
    final long startNanos = scheduler.getMonotonicNanos();
    final Set<Ticket> running = new HashSet<>();
    final LinkedHashMap<Ticket, Runnable> waiting = new LinkedHashMap<>();

    /** The part of {@link #waiting} that starts first. */
    final LinkedHashSet<Ticket> urgent = new LinkedHashSet<>();

    /** When the first of {@link #waiting} became the first. */
    long advanceNanos;

    void start(Ticket ticket) {
      urgent.remove(ticket);
      Runnable action = waiting.remove(ticket);
      if (action != null) {
        running.add(ticket);
        if (equals(headReads)) {
          ticket.readStartNanos = scheduler.getMonotonicNanos();
        }
        action.run();
      }
    }

    void startUrgent() {
      while (!urgent.isEmpty()
          && (running.size() < maxRunningCount
              || !equals(headReads)
              || !isBucketBacklogged.getAsBoolean())) {
        start(urgent.getFirst());
      }
    }

    void startWaiting() {
      if (!urgent.isEmpty()) {
        advanceNanos = scheduler.getMonotonicNanos();
        startUrgent();
      }
      while (running.size() < maxRunningCount && !waiting.isEmpty()) {
        advanceNanos = scheduler.getMonotonicNanos();
        start(waiting.firstEntry().getKey());
      }
    }

    boolean isEmpty() {
      return running.isEmpty() && waiting.isEmpty();
    }
  }

  /** One activation's position in the queue. It is at one step at a time. */
  final class Ticket {
    private final HeadQuota.Share headShare = headQuota.createShare();
    private @Nullable Step step;
    private boolean isUrgent;
    private long readStartNanos = scheduler.getMonotonicNanos();

    void queueHeadRead(Runnable action) {
      leaveStep();
      enterStep(headReads, action);
    }

    /** Each log has its own step, so that a recovery that waits for disks delays no other. */
    void queueTakeover(IncarnationId formerOwner, Runnable action) {
      leaveStep();
      enterStep(takeovers.computeIfAbsent(formerOwner, _ -> new Step()), action);
    }

    /** Returns for how long this ticket's step has not been empty, or 0 outside a step. */
    long getStepAgeNanos() {
      return step == null ? 0 : scheduler.getMonotonicNanos() - step.startNanos;
    }

    /**
     * Returns the time since the head's read started, or, before that, since its queue advanced.
     */
    long getReadDelayNanos() {
      return scheduler.getMonotonicNanos()
          - (headReads.waiting.containsKey(this) ? headReads.advanceNanos : readStartNanos);
    }

    boolean isWaiting() {
      return step != null && step.waiting.containsKey(this);
    }

    void markUrgent() {
      isUrgent = true;
      if (step != null && step.waiting.containsKey(this)) {
        step.urgent.add(this);
        step.startUrgent();
      }
    }

    HeadQuota.Share getHeadShare() {
      return headShare;
    }

    /** Ends an activation. The ticket may serve another. */
    void release() {
      leaveStep();
      headShare.release();
    }

    void leaveStep() {
      Step left = step;
      if (left == null) {
        return;
      }
      step = null;
      left.running.remove(this);
      left.waiting.remove(this);
      left.urgent.remove(this);
      if (left.isEmpty()) {
        takeovers.values().remove(left);
      } else if (!left.waiting.isEmpty()) {
        scheduler.defer(left::startWaiting);
      }
    }

    private void enterStep(Step next, Runnable action) {
      step = next;
      if (next.waiting.isEmpty()) {
        next.advanceNanos = scheduler.getMonotonicNanos();
      }
      next.waiting.put(this, action);
      if (isUrgent) {
        markUrgent();
      } else if (next.running.size() + next.waiting.size() <= maxRunningCount) {
        next.start(this);
      }
    }
  }

  private final Scheduler scheduler;
  private final int maxRunningCount;
  private final BooleanSupplier isBucketBacklogged;
  private final Step headReads;
  private final HeadQuota headQuota;
  private final Map<IncarnationId, Step> takeovers = new HashMap<>();

  ActivationQueue(
      Scheduler scheduler,
      MemoryBudget budget,
      int shardCount,
      BooleanSupplier isBucketBacklogged) {
    this.isBucketBacklogged = isBucketBacklogged;
    this.scheduler = scheduler;
    this.headReads = new Step();
    this.headQuota = new HeadQuota(scheduler, budget, shardCount);
    this.maxRunningCount = Math.ceilDiv(MAX_RUNNING_COUNT, shardCount);
  }

  /**
   * Whether an activation is at the takeover of {@code formerOwner}, or is delayed before it knows
   * its head's owner.
   */
  boolean hasBacklog(IncarnationId formerOwner) {
    return takeovers.containsKey(formerOwner)
        || !headReads.waiting.isEmpty()
        || headReads.running.stream().anyMatch(read -> read.getReadDelayNanos() > SLOW_READ_NANOS);
  }

  Ticket createTicket() {
    return new Ticket();
  }
}
