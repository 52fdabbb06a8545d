package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.lease.LeaseDirectory.Observation;
import dev.tenure.core.cluster.lease.LeaseReport;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Peer;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this node recovers or drains one log. The first node starts at once, and reports
 * its progress to all members. A standby starts once the reports stop. Of two nodes that both
 * advance, the one with the lower rank yields.
 *
 * <p>Invariant: safety depends on none of this, because any number of nodes may take each step.
 * Thread: the log's loop.
 */
final class WorkerElection {
  /** Well below the shortest standby delay of a recovery. */
  private static final long RECOVERY_REPORT_NANOS = 3 * ClusterContext.TICK_NANOS / 2;

  /** Members without a copy stand by for longer, and need no report of an ordinary failover. */
  private static final int REPORTS_PER_BROADCAST = 5;

  /** The members whose standby delays fall into one delay's length. */
  private static final int MEMBERS_PER_STANDBY_DELAY = 4;

  private static final int MAX_STANDBY_SPREAD = 20;

  /** By what a node has of the log, rising. */
  private enum Rank {
    NO_COPY,
    COPY,
    COPY_AND_WRITER,
    /** The heir after a restart, which indexes the log for its own objects anyway. */
    OWNER_DISK
  }

  /** A report applies to the step from REVOKED, or to those from CLOSED on. */
  private record Report(boolean isClosed, long timeNanos) {
    long getAgeNanos(Lease lease, long nowNanos) {
      return isClosed == lease.isClosed() ? nowNanos - timeNanos : Long.MAX_VALUE;
    }
  }

  private final RecoveryContext context;
  private final ClusterContext cluster;

  /** Between 0 and 1: this node's position among those that stand by. */
  private final double standbyFraction;

  private @Nullable Report lastReceived;
  private @Nullable Report lastSent;
  private int recoveryReportCount;
  private @Nullable Long ownerUnheardNanos;

  WorkerElection(RecoveryContext context) {
    this.context = context;
    this.cluster = context.cluster();
    this.standbyFraction = cluster.random().nextDouble();
  }

  /**
   * The waits before a step. A random factor of at least 1 applies to the last two.
   *
   * @param firstNanos of the first node, from when the step became possible
   * @param standbyNanos of any other node, in addition to that
   * @param silenceNanos of every node, from the last report
   */
  record Delays(long firstNanos, long standbyNanos, long silenceNanos) {}

  /** Whether this node starts the next step, which has been possible since {@code readyNanos}. */
  boolean isTurnDue(Lease lease, long readyNanos, Delays delays) {
    long nowNanos = cluster.getNowNanos();
    double factor = getDelayFactor(lease);
    long ageNanos = nowNanos - readyNanos;
    return (lastReceived == null
            || lastReceived.getAgeNanos(lease, nowNanos) >= delays.silenceNanos() * factor)
        && ageNanos >= delays.firstNanos()
        && (ageNanos - delays.firstNanos() >= delays.standbyNanos() * factor || isFirst(lease));
  }

  /** Tells the standbys that this node's work advances, unless it has just done so. */
  void reportProgress(Observation known) {
    Lease lease = known.getLease();
    long nowNanos = cluster.getNowNanos();
    long intervalNanos =
        lease.isClosed() ? cluster.config().getRenewalIntervalNanos() : RECOVERY_REPORT_NANOS;
    if (lastSent != null && lastSent.getAgeNanos(lease, nowNanos) < intervalNanos) {
      return;
    }
    lastSent = new Report(lease.isClosed(), nowNanos);
    boolean isForAll = lease.isClosed() || ++recoveryReportCount % REPORTS_PER_BROADCAST == 0;
    context
        .leases()
        .sendReport(
            known.stored(),
            new LeaseReport.Progress(),
            streamMembers()
                .filter(peer -> isForAll || getRank(peer, lease) != Rank.NO_COPY)
                .filter(peer -> !peer.equals(cluster.localPeer()))
                .toList());
  }

  void recordProgress(Lease lease) {
    lastReceived = new Report(lease.isClosed(), cluster.getNowNanos());
  }

  void recordUnheardOwner() {
    ownerUnheardNanos = cluster.getNowNanos();
  }

  boolean isRecoveryReported() {
    return lastReceived != null
        && !lastReceived.isClosed()
        && cluster.getNowNanos() - lastReceived.timeNanos()
            < 2 * REPORTS_PER_BROADCAST * RECOVERY_REPORT_NANOS;
  }

  boolean isOutrankedBy(Peer other, Lease lease) {
    return createRankOrder(lease).compare(other, cluster.localPeer()) > 0;
  }

  /**
   * The writer of a revocation has just shown that it runs, so it does not depend on the members,
   * which may have failed with the owner. A drain is left to the node that needs the fewest reads.
   */
  boolean isFirst(Lease lease) {
    Peer local = cluster.localPeer();
    boolean isWriter = lease.writerId().equals(local.processId());
    Rank rank = getRank(local, lease);
    if (lease.state() == Lease.State.REVOKED) {
      return isWriter || rank == Rank.OWNER_DISK || replacesUnheardOwner(lease);
    } else if (lease.state() == Lease.State.DRAINED) {
      return isWriter;
    }
    return (isWriter || rank != Rank.NO_COPY)
        && streamMembers()
            .noneMatch(peer -> getRank(peer, lease) != Rank.NO_COPY && isOutrankedBy(peer, lease));
  }

  /** An owner that reaches no peer revokes its own lease, and then cannot seal their copies. */
  private boolean replacesUnheardOwner(Lease lease) {
    return ownerUnheardNanos != null
        && cluster.getNowNanos() - ownerUnheardNanos < cluster.config().suspicionTimeout().toNanos()
        && lease.writerId().equals(lease.owner().processId())
        && getRank(cluster.localPeer(), lease) == Rank.COPY
        && streamMembers()
            .noneMatch(peer -> getRank(peer, lease) == Rank.COPY && isOutrankedBy(peer, lease));
  }

  static Comparator<Peer> createRankOrder(Lease lease) {
    return Comparator.comparing((Peer peer) -> getRank(peer, lease)).thenComparing(Peer::processId);
  }

  /** An owner that has survived its revocation may be unable to work. */
  private static Rank getRank(Peer peer, Lease lease) {
    boolean isWriter = lease.writerId().equals(peer.processId());
    if (peer.diskId().equals(lease.owner().diskId())) {
      return isWriter || !peer.equals(lease.owner()) ? Rank.OWNER_DISK : Rank.NO_COPY;
    } else if (lease.ensemble().stream()
        .anyMatch(copy -> copy.peer().diskId().equals(peer.diskId()))) {
      return isWriter ? Rank.COPY_AND_WRITER : Rank.COPY;
    }
    return Rank.NO_COPY;
  }

  /**
   * A recovery that waits for disks reports nothing, and any member may stand by. So the delays of
   * those without a copy spread with the fleet.
   */
  private double getDelayFactor(Lease lease) {
    int spread = context.membership().getActiveMembers().size() / MEMBERS_PER_STANDBY_DELAY;
    boolean hasCopy = !context.copies().getCopies(lease.incarnation()).isEmpty();
    return 1 + standbyFraction * (hasCopy ? 1 : Math.clamp(spread, 1, MAX_STANDBY_SPREAD));
  }

  private Stream<Peer> streamMembers() {
    return context.membership().getActiveMembers().stream().map(Member::peer);
  }
}
