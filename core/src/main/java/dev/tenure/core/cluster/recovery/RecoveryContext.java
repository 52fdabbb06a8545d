package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.lease.LeaseDirectory;
import dev.tenure.core.cluster.lease.StoredLease;
import dev.tenure.core.cluster.membership.FailureDetector;
import dev.tenure.core.cluster.membership.Membership;
import dev.tenure.core.log.journal.CopyStore;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.log.segment.SegmentScan;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Peer;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the steps of revocation and recovery share.
 *
 * @param bucketWorkingNanos for how long this node's own lease writes have succeeded
 */
public record RecoveryContext(
    ClusterContext cluster,
    LeaseDirectory leases,
    Membership membership,
    FailureDetector detector,
    CopyStore copies,
    DamagedLogs damagedLogs,
    RecoveryBuffers buffers,
    StartupWindow startupWindow,
    LongSupplier bucketWorkingNanos) {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryContext.class);

  boolean isInOutage() {
    return cluster.getBucketAvailability().hasOutage();
  }

  /** Returns the last known end of a closed log. An operator lowers it to a damaged segment. */
  long getEndOffset(Lease closed) {
    LeaseDirectory.Observation known = leases.find(closed.incarnation());
    Lease latest =
        known != null && known.getLease().counter() > closed.counter() ? known.getLease() : closed;
    return latest.getClosure().endOffset();
  }

  /**
   * Handles a scan that ended early. Either a drain has deleted the segments, which this read of
   * the lease reports, or the bucket is damaged. That is recorded for {@code reader} in {@link
   * DamagedLogs}.
   */
  void retryUnlessDrained(Object reader, Lease closed, SegmentScan.End end, Runnable retry) {
    retryUnlessDrained(reader, closed, end, retry, () -> {});
  }

  void retryUnlessDrained(
      Object reader, Lease closed, SegmentScan.End end, Runnable retry, Runnable onDrained) {
    leases.readAgain(
        closed.incarnation(),
        current -> {
          if (current.lease().state() != Lease.State.DRAINED) {
            LOGGER.error("cannot load closed log {}: {}", closed.incarnation(), end);
            cluster.events().recordEvent("segment_damaged");
            damagedLogs.recordFailure(
                reader, closed, describeDamage(closed, end), cluster.getNowNanos());
            cluster.scheduler().schedule(cluster.config().getRevocationNanos(), retry);
          } else {
            onDrained.run();
          }
        });
  }

  private static String describeDamage(Lease closed, SegmentScan.End end) {
    return end instanceof SegmentScan.Damaged(String reason)
        ? reason
        : "the segments under %s end before offset %d"
            .formatted(Segment.getPrefix(closed.incarnation()), closed.getClosure().endOffset());
  }

  /**
   * Announces a version after ACTIVE that this node has written. The ensemble hears first, and the
   * other members after the deferred seal requests, on the connections that forwarding keeps open.
   * DRAINED matters only to holders of a copy; any other node that tracks the log polls for it.
   */
  void announceLease(StoredLease stored) {
    Lease lease = stored.lease();
    List<Peer> ensemble =
        lease.ensemble().stream()
            .flatMap(copy -> Stream.of(copy.peer(), membership.findCurrentProcess(copy.peer())))
            .distinct()
            .toList();
    leases.announce(stored, ensemble);
    if (lease.state() != Lease.State.DRAINED) {
      List<Peer> others =
          membership.getActiveMembers().stream()
              .map(Member::peer)
              .filter(peer -> !ensemble.contains(peer))
              .toList();
      cluster.scheduler().defer(() -> leases.announce(stored, others));
    }
  }
}
