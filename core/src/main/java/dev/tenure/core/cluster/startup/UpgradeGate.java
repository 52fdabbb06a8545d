package dev.tenure.core.cluster.startup;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.lease.Liveness;
import dev.tenure.core.cluster.lease.LivenessProbe;
import dev.tenure.core.cluster.membership.MemberVersions;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.Member;
import dev.tenure.core.port.Scheduler;
import dev.tenure.wire.SupportedVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays a start while a node runs of a release that cannot run beside this one. Beside it, this
 * node would claim objects that the other nodes cannot reach.
 *
 * <p>Invariant: this process changes nothing in the cluster until the lease of every such node has
 * ended, or has been unchanged for its duration while the bucket accepted writes. Thread: the log's
 * loop.
 */
final class UpgradeGate {
  private static final Logger LOGGER = LoggerFactory.getLogger(UpgradeGate.class);

  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final BucketClient bucket;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Runnable onPassed;
  private long lastLogNanos;

  UpgradeGate(BucketClient bucket, Scheduler scheduler, RandomGenerator random, Runnable onPassed) {
    this.bucket = bucket;
    this.scheduler = scheduler;
    this.random = random;
    this.onPassed = onPassed;
    this.lastLogNanos = scheduler.getMonotonicNanos() - LOG_INTERVAL_NANOS;
  }

  /** It does not wait again for {@code expiredLeases} that are unchanged. */
  void pollMembers(Set<Lease> expiredLeases) {
    MemberVersions.findIncompatible(bucket, members -> readLeases(members, expiredLeases));
  }

  private void readLeases(List<Member> members, Set<Lease> expiredLeases) {
    var activeLeases = new ArrayList<Lease>();
    Countdown.runAll(
        members,
        (member, onDone) ->
            bucket.get(
                Lease.getKey(member.incarnation()),
                found -> {
                  Lease.decodeIfActive(member.incarnation(), found).ifPresent(activeLeases::add);
                  onDone.run();
                }),
        () -> evaluateLeases(activeLeases, expiredLeases));
  }

  private void evaluateLeases(List<Lease> activeLeases, Set<Lease> expiredLeases) {
    if (expiredLeases.containsAll(activeLeases)) {
      onPassed.run();
      return;
    }

    long nowNanos = scheduler.getMonotonicNanos();
    if (nowNanos - lastLogNanos >= LOG_INTERVAL_NANOS) {
      lastLogNanos = nowNanos;
      LOGGER.warn(
          "nodes of an incompatible release hold leases; this node joins after all of them have shut down, or their leases have expired. If they run the previous release, the bucket lacks their keys in permits/, so restart them: localPeerProtocols={}, nodes={}",
          SupportedVersions.LOCAL.formatPeerProtocols(),
          activeLeases.stream().map(lease -> lease.owner().toString()).sorted().toList());
    }
    new LivenessProbe(
            bucket,
            scheduler,
            random,
            LivenessProbe.findLongestDuration(activeLeases),
            results ->
                pollMembers(
                    activeLeases.stream()
                        .filter(lease -> results.get(lease.incarnation()) == Liveness.DOWN)
                        .collect(Collectors.toUnmodifiableSet())))
        .watchLeases(activeLeases);
  }
}
