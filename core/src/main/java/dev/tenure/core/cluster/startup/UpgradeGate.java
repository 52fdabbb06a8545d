package dev.tenure.core.cluster.startup;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.membership.MemberVersions;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.Member;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Scheduler;
import dev.tenure.wire.MalformedDataException;
import dev.tenure.wire.SupportedVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays a start while a node runs that shares no peer protocol version with this one. Beside it,
 * this node would claim objects that the other nodes cannot reach.
 *
 * <p>Invariant: this process writes nothing until the lease of every such node has ended, or has
 * been unchanged for its duration while the bucket answered. Thread: the log's loop.
 */
final class UpgradeGate {
  private static final Logger LOGGER = LoggerFactory.getLogger(UpgradeGate.class);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A longer gap between polls may be a bucket outage, during which no node can renew. */
  private static final long MAX_POLL_GAP_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final BucketClient bucket;
  private final Scheduler scheduler;
  private final Runnable onPassed;
  private Set<Lease> lastActiveLeases = Set.of();
  private long unchangedSinceNanos;
  private long lastPollNanos;
  private long lastLogNanos;

  UpgradeGate(BucketClient bucket, Scheduler scheduler, Runnable onPassed) {
    this.bucket = bucket;
    this.scheduler = scheduler;
    this.onPassed = onPassed;
    this.lastLogNanos = scheduler.getMonotonicNanos() - LOG_INTERVAL_NANOS;
  }

  void pollBucket() {
    MemberVersions.readAll(bucket, this::readLeases);
  }

  private void readLeases(List<MemberVersions> listed) {
    List<Member> members =
        listed.stream().filter(entry -> !entry.isCompatible()).map(MemberVersions::member).toList();
    var activeLeases = new ArrayList<Lease>();
    Countdown.runAll(
        members,
        (member, onDone) ->
            bucket.get(
                Lease.getKey(member.incarnation()),
                found -> {
                  decodeActiveLease(member, found).ifPresent(activeLeases::add);
                  onDone.run();
                }),
        () -> evaluateLeases(Set.copyOf(activeLeases)));
  }

  /** A damaged lease does not count, because its owner's next renewal fails. */
  private static Optional<Lease> decodeActiveLease(Member member, Optional<Bucket.Found> found) {
    try {
      return Optional.of(Lease.decode(member.incarnation(), found))
          .filter(lease -> lease.state() == Lease.State.ACTIVE);
    } catch (MalformedDataException e) {
      return Optional.empty();
    }
  }

  private void evaluateLeases(Set<Lease> activeLeases) {
    long nowNanos = scheduler.getMonotonicNanos();
    if (!activeLeases.equals(lastActiveLeases) || nowNanos - lastPollNanos > MAX_POLL_GAP_NANOS) {
      unchangedSinceNanos = nowNanos;
    }
    lastActiveLeases = activeLeases;
    lastPollNanos = nowNanos;
    long unchangedMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - unchangedSinceNanos);
    if (activeLeases.stream().allMatch(lease -> unchangedMillis > lease.durationMillis())) {
      onPassed.run();
      return;
    }
    if (nowNanos - lastLogNanos >= LOG_INTERVAL_NANOS) {
      lastLogNanos = nowNanos;
      LOGGER.warn(
          "nodes of an incompatible release hold leases; this node joins after all of them have shut"
              + " down, or their leases have expired: localPeerProtocols={}, nodes={}",
          SupportedVersions.LOCAL.formatPeerProtocols(),
          activeLeases.stream().map(lease -> lease.owner().toString()).sorted().toList());
    }
    scheduler.schedule(POLL_INTERVAL_NANOS, this::pollBucket);
  }
}
