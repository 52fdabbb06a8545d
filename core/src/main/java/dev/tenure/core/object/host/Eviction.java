package dev.tenure.core.object.host;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.object.claim.ClaimedObject;
import dev.tenure.core.object.claim.Ownership;
import dev.tenure.core.object.claim.ResidentObject;
import dev.tenure.core.port.SlicedVisit;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One pass that frees memory, longest idle object first. An object with connections keeps its
 * claim. So does one with undelivered messages, whose target may not fit beside its state, and an
 * idle one within the bound on kept claims. Those are released last, because each frees little. In
 * a bucket outage no release or checkpoint ends, so only an image frees memory.
 *
 * <p>Thread: the shard.
 */
final class Eviction<R extends ResidentObject> {
  private static final long MIN_IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Beyond this part of the budget for their messages, senders are released like other objects. */
  private static final int OUTBOX_BUDGET_DIVISOR = 32;

  private record Candidate<R extends ResidentObject>(ClaimedObject<R> object, long idleNanos) {}

  private final Ownership<R> ownership;
  private final ObjectMover<R> mover;
  private final PriorityQueue<Candidate<R>> candidates =
      new PriorityQueue<>(Comparator.comparingLong(candidate -> -candidate.idleNanos()));
  private final Predicate<ClaimedObject<R>> keepClaim;
  private final boolean isOutage;
  private double excessBytes;

  /** {@code keepClaim} tries to drop only the state of an object without connections. */
  Eviction(
      Ownership<R> ownership,
      ObjectMover<R> mover,
      Predicate<ClaimedObject<R>> keepClaim,
      double excessBytes) {
    this.keepClaim = keepClaim;
    this.ownership = ownership;
    this.mover = mover;
    this.isOutage = ownership.getLog().isBucketFailing();
    this.excessBytes = excessBytes;
  }

  void start(Runnable onDone) {
    ownership.visitObjects(
        this::addCandidate,
        () ->
            SlicedVisit.start(
                ownership.getHost().scheduler(),
                SlicedVisit.Pace.ACTION,
                Stream.generate(candidates::poll)
                    .takeWhile(next -> next != null && excessBytes > 0 && !ownership.isEnded())
                    .iterator(),
                candidate -> evictObject(candidate.object()),
                () -> {
                  moveIfStillFull();
                  onDone.run();
                }));
  }

  private void addCandidate(ClaimedObject<R> object) {
    if (!object.isRunning()) {
      excessBytes -= isOutage ? 0 : object.getMemoryBytes();
    } else if (isIdle(object)) {
      long idleNanos =
          object.isHibernatingWithoutConnections() ? 0 : object.getResident().getStateIdleNanos();
      candidates.add(new Candidate<>(object, idleNanos));
    }
  }

  private void evictObject(ClaimedObject<R> object) {
    if (!object.isRunning() || !isIdle(object)) {
      return;
    }
    long byteCount = object.getMemoryBytes();
    if (isOutage) {
      long freedBytes = object.getResidency().getMemory().getUnsharedStateBytes();
      if (freedBytes > 0 && object.getResidency().tryStartHibernation(object::requestCheckpoint)) {
        excessBytes -= freedBytes;
      }
    } else if (object.getResident().getConnectionCount() == 0
        && !keepsSender(object.getResident())) {
      if (!keepClaim.test(object)) {
        object.requestRelease(_ -> isIdle(object));
      }
      excessBytes -= byteCount;
    } else if (object.getResidency().canKeepImage()
        ? object.getResidency().tryStartHibernation(object::requestCheckpoint)
        : object.getResidency().tryDropState(object::requestCheckpoint)) {
      excessBytes -= byteCount;
    }
  }

  private boolean keepsSender(ResidentObject resident) {
    MemoryBudget budget = ownership.getHost().node().memory().getBudget();
    return resident.hasUndeliveredMessages()
        && budget.getUsedBytes(MemoryPurpose.OUTBOX)
            <= budget.getLimitBytes() / OUTBOX_BUDGET_DIVISOR;
  }

  private void moveIfStillFull() {
    MemoryBudget budget = ownership.getHost().node().memory().getBudget();
    if (excessBytes > 0
        && budget.getAttainableBytes(MemoryPurpose.STATE) < budget.getLimitBytes() / 32) {
      mover.moveForMemory();
    }
  }

  private static boolean isIdle(ClaimedObject<?> object) {
    return object.getResident().getStateIdleNanos() >= MIN_IDLE_NANOS
        && !object.hasRunningCommand();
  }
}
