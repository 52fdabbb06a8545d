package dev.tenure.core.object.activation;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.InheritanceActivity;
import dev.tenure.core.log.TailPage;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.storage.history.Head;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part in the successions in which its incarnation is an heir (R22). It inherits while
 * requests arrive or wait, then claims the heads, and goes on inheriting until those are stored or
 * have advanced for {@link #MAX_DELAY_COUNT} drain delays.
 *
 * <p>The requests for all logs on all shards count together. A log also waits for the claims of the
 * others, which would delay those objects of its own that need a claim before they start.
 *
 * <p>Invariant: an object is inherited at most once from a log, and never after this incarnation
 * has sent a CAS of its head or has finished.
 *
 * <p>Thread: the event loop.
 */
final class Inheritances {
  /** For each log, on all shards together. The claims compete with the objects' requests. */
  private static final int MAX_CONCURRENT_CLAIMS = 32;

  /**
   * The longest time for which the claims wait, and with them the drain and the alarms in the other
   * objects' tails, in units of {@link ActivationConfig#drainDelay}.
   */
  private static final int MAX_DELAY_COUNT = 8;

  /** The same, while lookups or other logs' claims wait for a busy node or bucket. */
  private static final int MAX_BACKLOG_DELAY_COUNT = 60;

  private final class Inheritance {
    final long startNanos = host.scheduler().getMonotonicNanos();
    Set<ObjectKey> usedKeys = new HashSet<>();

    /** It has no room until {@link #isClaiming}. */
    TaskLimiter claims = new TaskLimiter(0);

    int unresolvedClaimCount;
    @Nullable Runnable onClaimsResolved;
    boolean isClaiming;
    long claimingSinceNanos;

    /** Whether it inherits no more, because new claims would keep it from finishing. */
    boolean isClosed;

    boolean isFinished;
  }

  private final HostContext<?> host;
  private final BooleanSupplier isAccepting;
  private final Map<IncarnationId, Inheritance> inheritances = new HashMap<>();
  private final InheritanceActivity activity;

  /** When a claim last started or was resolved. */
  private long lastClaimNanos;

  private int runningClaimCount;

  Inheritances(HostContext<?> host, BooleanSupplier isAccepting) {
    this.host = host;
    this.activity = host.node().inheritanceActivity();
    this.isAccepting = isAccepting;
  }

  /** Whether the object may be inherited. Each call postpones the claims. */
  boolean isAvailable(IncarnationId log, ObjectKey objectKey) {
    Inheritance inheritance = getInheritance(log);
    activity.recordRequest(host.scheduler().getMonotonicNanos());
    return !inheritance.isFinished
        && !inheritance.isClosed
        && !inheritance.usedKeys.contains(objectKey)
        && isAccepting.getAsBoolean();
  }

  /** Checks that the object is available, and that no CAS has ended the epoch of its head (R23). */
  void checkInheritable(ObjectKey objectKey, Head head, Consumer<Boolean> callback) {
    IncarnationId log = Objects.requireNonNull(head.owner());
    if (!isAvailable(log, objectKey)) {
      callback.accept(false);
      return;
    }
    Consumer<TailPage> onStopRecords =
        page -> {
          if (!page.isLast()) {
            host.recordEvent("stop_record_found");
          }
          callback.accept(page.isLast());
        };
    host.cluster()
        .fetchTail(log, objectKey.getStopKey(), new Position(head.epoch(), 0), 0, onStopRecords);
  }

  /** Makes the object unavailable, before it starts or a CAS of its head is sent. */
  void markUsed(IncarnationId log, ObjectKey objectKey) {
    Inheritance inheritance = getInheritance(log);
    if (!inheritance.isFinished) {
      inheritance.usedKeys.add(objectKey);
    }
  }

  /**
   * Adds the claim of an object that was available in this step. It runs its argument after the
   * witness is stored.
   */
  void addClaim(IncarnationId log, Consumer<Runnable> claim) {
    Inheritance inheritance = getInheritance(log);
    inheritance.unresolvedClaimCount++;
    inheritance.claims.submit(
        onEnded -> {
          runningClaimCount++;
          lastClaimNanos = host.scheduler().getMonotonicNanos();
          claim.accept(
              () -> {
                runningClaimCount--;
                inheritance.unresolvedClaimCount--;
                lastClaimNanos = host.scheduler().getMonotonicNanos();
                // While its claims are blocked, an object that needs one could not start.
                inheritance.isClosed |= !isWithin(inheritance.claimingSinceNanos, MAX_DELAY_COUNT);
                onEnded.run();
                Runnable onResolved = inheritance.onClaimsResolved;
                if (inheritance.unresolvedClaimCount == 0 && onResolved != null) {
                  inheritance.onClaimsResolved = null;
                  onResolved.run();
                }
              });
        });
  }

  /**
   * See {@link dev.tenure.core.cluster.LogConsumer#finishInheritance}.
   *
   * @param hasBacklog whether lookups wait that may be for objects of a log
   */
  void finishInheritance(IncarnationId log, Predicate<IncarnationId> hasBacklog, Runnable onDone) {
    Inheritance inheritance = getInheritance(log);
    if (hasBacklog.test(log)) {
      activity.recordBacklog(host.scheduler().getMonotonicNanos());
    }
    if (!inheritance.isClaiming && !expectsRequests(inheritance)) {
      inheritance.isClaiming = true;
      inheritance.claimingSinceNanos = host.scheduler().getMonotonicNanos();
      inheritance.claims.raiseConcurrency(host.node().getShardShare(MAX_CONCURRENT_CLAIMS));
    }
    Runnable retry = () -> finishInheritance(log, hasBacklog, onDone);
    if (inheritance.isClaiming && inheritance.unresolvedClaimCount > 0) {
      inheritance.onClaimsResolved = retry;
    } else if (!inheritance.isClaiming || awaitsOtherClaims(inheritance)) {
      host.scheduler().schedule(ClusterContext.TICK_NANOS, retry);
    } else {
      inheritance.isFinished = true;
      inheritance.usedKeys = Set.of();
      inheritance.claims = new TaskLimiter(0);
      onDone.run();
    }
  }

  private boolean expectsRequests(Inheritance inheritance) {
    int maxDelayCount =
        isWithin(activity.getLastBacklogNanos(), 1) ? MAX_BACKLOG_DELAY_COUNT : MAX_DELAY_COUNT;
    return isAccepting.getAsBoolean()
        && isWithin(activity.getLastRequestNanos(), 1)
        && isWithin(inheritance.startNanos, maxDelayCount);
  }

  /** Claims that do not advance are blocked by their own keys, and delay no other log. */
  private boolean awaitsOtherClaims(Inheritance inheritance) {
    return isAccepting.getAsBoolean()
        && runningClaimCount > 0
        && isWithin(lastClaimNanos, 1)
        && isWithin(inheritance.startNanos, MAX_BACKLOG_DELAY_COUNT);
  }

  /** Whether less than {@code delayCount} drain delays have passed since {@code sinceNanos}. */
  private boolean isWithin(long sinceNanos, int delayCount) {
    return host.scheduler().getMonotonicNanos() - sinceNanos
        < delayCount * host.config().drainDelay().toNanos();
  }

  private Inheritance getInheritance(IncarnationId log) {
    return inheritances.computeIfAbsent(
        log,
        _ -> {
          activity.recordBacklog(host.scheduler().getMonotonicNanos());
          return new Inheritance();
        });
  }
}
