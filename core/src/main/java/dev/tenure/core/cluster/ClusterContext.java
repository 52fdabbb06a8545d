package dev.tenure.core.cluster;

import dev.tenure.core.bucket.BucketAvailability;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.log.journal.JournalContext;
import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.model.Peer;
import dev.tenure.core.peer.Messenger;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.EventRecorder;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.port.TimedDisk;
import java.util.random.RandomGenerator;

/**
 * What the protocols of the cluster layer share.
 *
 * @param ownLeaseBucket for this node's lease alone, so that nothing queues before a renewal
 * @param leaseBucket for other nodes' leases and for {@code members/}
 * @param segmentBucket for this node's segments
 * @param recoveryBucket for the segments of other incarnations
 * @param cleanupBucket for deletions
 * @param probeBucket for health probes, which must not wait behind a backlog
 * @param indexDisk for the indexes of logs, which are caches. The shards keep images there too.
 */
public record ClusterContext(
    ClusterConfig config,
    Peer localPeer,
    EnabledFormat enabledFormat,
    Scheduler scheduler,
    RandomGenerator random,
    EventRecorder events,
    Messenger messenger,
    BucketClient ownLeaseBucket,
    BucketClient leaseBucket,
    BucketClient segmentBucket,
    BucketClient recoveryBucket,
    BucketClient cleanupBucket,
    Bucket probeBucket,
    BucketGuard bucketGuard,
    TimedDisk indexDisk,
    MemoryAccount memory) {

  /** The period of the timer that drives timeouts and retransmissions. */
  public static final long TICK_NANOS = 100_000_000;

  /** A segment of several entries has at most this part of the memory budget. */
  private static final int SEGMENT_BUDGET_DIVISOR = 40;

  /** Returns the weight of the largest segment of several entries that this node writes. */
  public int getSegmentLimitBytes() {
    return (int)
        Math.min(
            config.maxSegmentBytes(), memory.getBudget().getLimitBytes() / SEGMENT_BUDGET_DIVISOR);
  }

  public JournalContext createJournalContext() {
    return new JournalContext(
        config.createJournalConfig(), scheduler, random, events, indexDisk, memory);
  }

  public BucketAvailability getBucketAvailability() {
    return leaseBucket.getAvailability();
  }

  public long getNowNanos() {
    return scheduler.getMonotonicNanos();
  }
}
