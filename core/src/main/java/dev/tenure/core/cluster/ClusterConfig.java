package dev.tenure.core.cluster;

import dev.tenure.core.log.journal.JournalConfig;
import dev.tenure.wire.SupportedVersions;
import java.time.Duration;

/**
 * The settings of leases, logs and recovery.
 *
 * @param leaseDuration how long the node serves after a renewal (R3), and so the longest bucket
 *     outage that it serves through
 * @param maxRevocationTimeout a lease that is unchanged for this long, or for its duration if that
 *     is less, is revoked (R5)
 * @param suspicionTimeout the silence after which a peer counts as lost (R5), until its heartbeats
 *     are measured
 * @param targetLogBytes objects checkpoint so that the log above the floor has at most about this
 *     size
 * @param targetLogAge and so that its oldest record is at most 1.5 times this old
 * @param maxLogBytes writes stop while the log above the floor exceeds this, apart from the backlog
 *     of a bucket outage
 * @param heapLogBytes the heap that one log may take. The rest of it is only on disk. It is at most
 *     {@code maxLogBytes}.
 * @param maxFormat no higher stored format is enabled while this node is a member
 */
public record ClusterConfig(
    String applicationVersion,
    Duration leaseDuration,
    Duration maxRevocationTimeout,
    Duration recoveryGrace,
    Duration suspicionTimeout,
    Duration segmentInterval,
    int maxSegmentBytes,
    long targetLogBytes,
    Duration targetLogAge,
    long maxLogBytes,
    long heapLogBytes,
    int journalFileBytes,
    int maxFormat) {

  /**
   * The default of {@code --lease-duration}. It covers a renewal interval, an outage of 5 minutes,
   * and the timeouts and the backoff of the renewal that follows. It is no longer, because a
   * recovery without a quorum waits for the expiry (R10).
   */
  public static final int NODE_LEASE_SECONDS = 310;

  /** It covers 30 s in which the bucket fails for one node only, with the same margins. */
  public static final Duration MAX_REVOCATION_TIMEOUT = Duration.ofSeconds(38);

  /** No node writes a larger segment, unless it has one entry. */
  public static final int MAX_SEGMENT_BYTES = 16 << 20;

  /** Also bounds for how long a lost bucket or a rolled-back disk can go unnoticed. */
  private static final Duration MAX_RENEWAL_INTERVAL = Duration.ofSeconds(3);

  /** At the limit, three logs and two indexes take about half of the disk. */
  private static final int DISK_DIVISOR = 8;

  /** The owner's objects keep about a third of a log's target in the heap. */
  private static final int MAX_HEAP_FACTOR = 6;

  /** Returns the settings of the simulation's scenarios. */
  public static ClusterConfig createDefault() {
    return create("", Duration.ofSeconds(30), Duration.ofMinutes(10), 1L << 30);
  }

  public static ClusterConfig create(
      String applicationVersion, Duration leaseDuration, Duration recoveryGrace, long maxLogBytes) {
    return new ClusterConfig(
        applicationVersion,
        leaseDuration,
        MAX_REVOCATION_TIMEOUT,
        recoveryGrace,
        Duration.ofSeconds(1),
        Duration.ofSeconds(1),
        MAX_SEGMENT_BYTES,
        Math.min(256L << 20, maxLogBytes / 4),
        Duration.ofMinutes(10),
        maxLogBytes,
        maxLogBytes,
        32 << 20,
        SupportedVersions.LOCAL.maxFormat());
  }

  /**
   * Lets a log exceed its heap as far as a disk of {@code diskBytes} allows, which saves
   * checkpoints. The target stays below half of the limit, above which a log counts as a backlog.
   */
  public ClusterConfig withLogOnDisk(long diskBytes) {
    long limitBytes =
        Math.clamp(diskBytes / DISK_DIVISOR, heapLogBytes, MAX_HEAP_FACTOR * heapLogBytes);
    return replaceLimits(limitBytes * 5 / 12, limitBytes, maxFormat);
  }

  public ClusterConfig withMaxFormat(int newMaxFormat) {
    return replaceLimits(targetLogBytes, maxLogBytes, newMaxFormat);
  }

  private ClusterConfig replaceLimits(long newTargetBytes, long newMaxBytes, int newMaxFormat) {
    return new ClusterConfig(
        applicationVersion,
        leaseDuration,
        maxRevocationTimeout,
        recoveryGrace,
        suspicionTimeout,
        segmentInterval,
        maxSegmentBytes,
        newTargetBytes,
        targetLogAge,
        newMaxBytes,
        heapLogBytes,
        journalFileBytes,
        newMaxFormat);
  }

  /** Returns the versions that this node announces. */
  public SupportedVersions getSupportedVersions() {
    SupportedVersions release = SupportedVersions.LOCAL;
    return new SupportedVersions(release.minPeerProtocol(), release.maxPeerProtocol(), maxFormat);
  }

  /** Returns the memory for the copies of other logs. */
  public long getFollowedLogBytes() {
    return 2 * heapLogBytes;
  }

  public JournalConfig createJournalConfig() {
    return new JournalConfig(
        journalFileBytes,
        getCachedLogBytes(),
        heapLogBytes,
        targetLogAge.toNanos(),
        getRevocationNanos());
  }

  /** Returns the memory for the entries of all copies. */
  public long getCachedLogBytes() {
    return heapLogBytes + getFollowedLogBytes();
  }

  /** Returns how much of a long log stays in the heap, while its earlier entries move to disk. */
  public long getLatestLogBytes() {
    return heapLogBytes / 2;
  }

  public long getLeaseNanos() {
    return leaseDuration.toNanos();
  }

  /** Returns the revocation timeout of this node's lease, from which most other timers derive. */
  public long getRevocationNanos() {
    return getRevocationNanos(leaseDuration.toMillis());
  }

  /** Returns the revocation timeout of a lease that lasts {@code durationMillis}. */
  public long getRevocationNanos(long durationMillis) {
    return Math.min(durationMillis, maxRevocationTimeout.toMillis()) * 1_000_000;
  }

  public long getRenewalIntervalNanos() {
    return Math.min(MAX_RENEWAL_INTERVAL.toNanos(), getRevocationNanos() / 10);
  }

  /**
   * Returns an upper bound of the interval at which a lease of {@code leaseDuration} is renewed.
   */
  public static long getRenewalIntervalNanos(Duration leaseDuration) {
    return Math.min(leaseDuration.toNanos(), MAX_REVOCATION_TIMEOUT.toNanos()) / 10;
  }
}
