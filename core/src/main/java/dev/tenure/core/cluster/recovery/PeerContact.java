package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.lease.LeaseDirectory;
import dev.tenure.core.cluster.membership.FailureDetector;
import dev.tenure.core.model.Member;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.PeerNetwork.Lane;
import dev.tenure.wire.ByteWriter;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Whether this node and one member can exchange frames. A heartbeat does not show that: its reply
 * returns on this node's connection, while frames arrive on connections that the member opens.
 *
 * <p>Thread: the log's loop.
 */
final class PeerContact {
  private static final long ECHO_INTERVAL_NANOS = 5 * ClusterContext.TICK_NANOS;

  /** A late echo still counts, so a congested link is not taken for a blocked one. */
  private static final long ECHO_CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Longer than for a heartbeat, because an echo waits for the loops at both ends. */
  private static final double ECHO_TIMEOUT_COUNT = 2;

  private final RecoveryContext context;
  private final ClusterContext cluster;
  private final Member member;
  private final FailureDetector.Watch watch;
  private OptionalLong unansweredSinceNanos = OptionalLong.empty();
  private long nextEchoNanos;
  private boolean hasEchoed;
  private long counterWhenLost;

  PeerContact(RecoveryContext context, Member member) {
    this.context = context;
    this.cluster = context.cluster();
    this.member = member;
    this.watch = context.detector().watch(member.peer());
    this.nextEchoNanos = cluster.getNowNanos();
  }

  /** Sends an echo request if one is due, and follows the lease of a lost member. */
  void update() {
    long nowNanos = cluster.getNowNanos();
    if (nowNanos - nextEchoNanos >= 0) {
      nextEchoNanos = nowNanos + ECHO_INTERVAL_NANOS;
      if (unansweredSinceNanos.isEmpty() && watch.hasReplied()) {
        unansweredSinceNanos = OptionalLong.of(nowNanos);
      }
      cluster
          .messenger()
          .call(
              member.peer(),
              Lane.INTERACTIVE,
              Service.ECHO,
              new ByteWriter(0),
              ECHO_CALL_TIMEOUT_NANOS,
              reply -> reply.ifPresent(_ -> handleEcho()));
    }
    if (isLost()) {
      followLease();
    } else {
      counterWhenLost = 0;
    }
  }

  boolean isLost() {
    return isSilent()
        || (unansweredSinceNanos.isPresent()
            && context
                .detector()
                .hasTimedOut(
                    cluster.getNowNanos() - unansweredSinceNanos.getAsLong(), ECHO_TIMEOUT_COUNT));
  }

  /** Whether the heartbeats fail too. */
  boolean isSilent() {
    return context.detector().isLost(watch, 1);
  }

  boolean isReachable() {
    return hasEchoed && !isLost();
  }

  /** Whether the member has renewed twice since it was lost, most recently a short while ago. */
  boolean hasRenewedWhileLost() {
    LeaseDirectory.Observation known = context.leases().find(member.incarnation());
    return counterWhenLost > 0
        && known != null
        && known.getLease().counter() >= counterWhenLost + 2
        && cluster.getNowNanos() - known.firstSeenNanos()
            < cluster.config().getRevocationNanos() / 2;
  }

  void close() {
    watch.cancel();
  }

  private void handleEcho() {
    hasEchoed = true;
    unansweredSinceNanos = OptionalLong.empty();
  }

  private void followLease() {
    LeaseDirectory.Observation known = context.leases().find(member.incarnation());
    if (known != null && counterWhenLost == 0) {
      counterWhenLost = known.getLease().counter();
    }
    context
        .leases()
        .readIfOlderThan(member.incarnation(), cluster.config().getRenewalIntervalNanos());
  }
}
