package dev.tenure.core.object.ownership;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One shard's part in the successions in which its incarnation is an heir (R22). It inherits while
 * requests for a log's objects arrive or wait, and then claims their heads.
 *
 * <p>Invariant: an object is inherited at most once from a log, and never after this incarnation
 * has sent a CAS of its head or has started to finish.
 *
 * <p>Thread: the event loop.
 */
public final class Inheritances {
  /** For each log, on all shards together. The claims compete with the objects' requests. */
  private static final int MAX_CONCURRENT_CLAIMS = 32;

  /**
   * The longest time for which the drain waits, and with it the alarms in the other objects' tails,
   * in units of {@link ActivationConfig#drainDelay}.
   */
  private static final int MAX_DELAY_COUNT = 8;

  /** The same, while lookups wait for a busy node or bucket. */
  private static final int MAX_BACKLOG_DELAY_COUNT = 60;

  private final class Inheritance {
    final long startNanos = host.scheduler().getMonotonicNanos();
    Set<ObjectKey> usedKeys = new HashSet<>();
    List<Consumer<Runnable>> claims = new ArrayList<>();
    long lastRequestNanos = startNanos;
    long lastBacklogNanos = startNanos;
    boolean isFinishing;
  }

  private final HostContext<?> host;
  private final BooleanSupplier isAccepting;
  private final Map<IncarnationId, Inheritance> inheritances = new HashMap<>();

  Inheritances(HostContext<?> host, BooleanSupplier isAccepting) {
    this.host = host;
    this.isAccepting = isAccepting;
  }

  /** Whether the object may be inherited. Each call postpones the end of the inheritance. */
  boolean isAvailable(IncarnationId log, ObjectKey objectKey) {
    Inheritance inheritance = getInheritance(log);
    inheritance.lastRequestNanos = host.scheduler().getMonotonicNanos();
    return !inheritance.isFinishing
        && !inheritance.usedKeys.contains(objectKey)
        && isAccepting.getAsBoolean();
  }

  /** Makes the object unavailable, before it starts or a CAS of its head is sent. */
  void markUsed(IncarnationId log, ObjectKey objectKey) {
    Inheritance inheritance = getInheritance(log);
    if (!inheritance.isFinishing) {
      inheritance.usedKeys.add(objectKey);
    }
  }

  /**
   * Adds the claim of an object that was available in this step. It runs its argument after the
   * witness is stored.
   */
  void addClaim(IncarnationId log, Consumer<Runnable> claim) {
    getInheritance(log).claims.add(claim);
  }

  /**
   * See {@link dev.tenure.core.cluster.LogConsumer#finishInheritance}.
   *
   * @param hasBacklog whether lookups wait that may be for objects of a log
   */
  public void finishInheritance(
      IncarnationId log, Predicate<IncarnationId> hasBacklog, Runnable onDone) {
    Inheritance inheritance = getInheritance(log);
    long nowNanos = host.scheduler().getMonotonicNanos();
    long delayNanos = host.config().drainDelay().toNanos();
    if (hasBacklog.test(log)) {
      inheritance.lastRequestNanos = nowNanos;
      inheritance.lastBacklogNanos = nowNanos;
    }
    boolean isBacklogged = nowNanos - inheritance.lastBacklogNanos < delayNanos;
    if (isAccepting.getAsBoolean()
        && nowNanos - inheritance.lastRequestNanos < delayNanos
        && nowNanos - inheritance.startNanos
            < (isBacklogged ? MAX_BACKLOG_DELAY_COUNT : MAX_DELAY_COUNT) * delayNanos) {
      host.scheduler()
          .schedule(ClusterContext.TICK_NANOS, () -> finishInheritance(log, hasBacklog, onDone));
      return;
    }
    List<Consumer<Runnable>> claims = inheritance.claims;
    inheritance.isFinishing = true;
    inheritance.claims = List.of();
    inheritance.usedKeys = Set.of();
    Countdown.runAll(
        claims, host.node().getShardShare(MAX_CONCURRENT_CLAIMS), Consumer::accept, onDone);
  }

  private Inheritance getInheritance(IncarnationId log) {
    return inheritances.computeIfAbsent(log, _ -> new Inheritance());
  }
}
