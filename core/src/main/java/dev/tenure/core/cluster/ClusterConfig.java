package dev.tenure.core.cluster;

import dev.tenure.wire.SupportedVersions;
import java.time.Duration;

/**
 * The settings of leases, logs and recovery.
 *
 * @param suspicionTimeout the silence after which a peer counts as lost (R5), until its heartbeats
 *     are measured
 * @param targetLogBytes objects checkpoint so that the log above the floor stays below this
 * @param targetLogAge the same for the age of the oldest record above the floor
 * @param maxLogBytes writes stop while the log above the floor exceeds this.
 * @param maxFormat no higher stored format is enabled while this node is a member
 */
public record ClusterConfig(
    String applicationVersion,
    Duration leaseDuration,
    Duration recoveryGrace,
    Duration suspicionTimeout,
    Duration segmentInterval,
    int maxSegmentBytes,
    long targetLogBytes,
    Duration targetLogAge,
    long maxLogBytes,
    int journalFileBytes,
    int maxFormat) {

  /**
   * The default of {@code --lease-duration}. It covers a renewal interval, an outage of 30 s, and
   * the timeouts and the backoff of the renewal that follows.
   */
  public static final int NODE_LEASE_SECONDS = 38;

  /** Also bounds for how long a lost bucket or a rolled-back disk can go unnoticed. */
  private static final Duration MAX_RENEWAL_INTERVAL = Duration.ofSeconds(3);

  /** Returns the settings of the simulation's scenarios. */
  public static ClusterConfig createDefault() {
    return create("", Duration.ofSeconds(30), Duration.ofMinutes(10), 1L << 30);
  }

  public static ClusterConfig create(
      String applicationVersion, Duration leaseDuration, Duration recoveryGrace, long maxLogBytes) {
    return new ClusterConfig(
        applicationVersion,
        leaseDuration,
        recoveryGrace,
        Duration.ofSeconds(1),
        Duration.ofSeconds(1),
        16 << 20,
        Math.min(256L << 20, maxLogBytes / 4),
        Duration.ofMinutes(10),
        maxLogBytes,
        32 << 20,
        SupportedVersions.LOCAL.maxFormat());
  }

  public ClusterConfig withMaxFormat(int newMaxFormat) {
    return new ClusterConfig(
        applicationVersion,
        leaseDuration,
        recoveryGrace,
        suspicionTimeout,
        segmentInterval,
        maxSegmentBytes,
        targetLogBytes,
        targetLogAge,
        maxLogBytes,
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
    return 2 * maxLogBytes;
  }

  public long getLeaseNanos() {
    return leaseDuration.toNanos();
  }

  public long getRenewalIntervalNanos() {
    return Math.min(MAX_RENEWAL_INTERVAL.toNanos(), getRenewalIntervalNanos(leaseDuration));
  }

  /**
   * Returns the longest interval with which any release renews a lease of {@code leaseDuration}.
   */
  public static long getRenewalIntervalNanos(Duration leaseDuration) {
    return leaseDuration.toNanos() / 10;
  }
}
