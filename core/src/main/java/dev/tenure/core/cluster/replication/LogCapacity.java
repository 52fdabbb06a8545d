package dev.tenure.core.cluster.replication;

import dev.tenure.core.cluster.ClusterConfig;

/**
 * Decides whether an owner's log takes more writes. While the bucket works, the log above the floor
 * has a fixed limit, which bounds a recovery. In an outage it grows for as long as the disks have
 * space, and afterwards the limit falls as that backlog ships.
 *
 * <p>Thread: the log's loop.
 */
final class LogCapacity {
  private final ClusterConfig config;
  private final SegmentUploader uploader;
  private long maxLogBytes;

  /** The least that a follower can hold of this log. */
  private long followerBytes = Long.MAX_VALUE;

  private long backlogAllowanceBytes;
  private boolean hasDiskSpace;
  private long publishingUploadedBytes;
  private long publishedUploadedBytes;
  private long publishingFloorBytes;
  private long publishedFloorBytes;

  LogCapacity(ClusterConfig config, SegmentUploader uploader) {
    this.config = config;
    this.maxLogBytes = config.heapLogBytes();
    this.uploader = uploader;
  }

  /** The floor moves late and in large steps after an outage, so a backlog may double meanwhile. */
  void updateLimits(long newFollowerBytes, boolean isBucketStalled, boolean newHasDiskSpace) {
    maxLogBytes = newHasDiskSpace ? config.maxLogBytes() : config.heapLogBytes();
    followerBytes = newFollowerBytes;
    hasDiskSpace = newHasDiskSpace;
    long doubledBytes = 2 * getExcessBytes();
    backlogAllowanceBytes =
        isBucketStalled ? doubledBytes : Math.min(backlogAllowanceBytes, doubledBytes);
  }

  /** A follower cannot discard what the lease does not list as uploaded. */
  boolean hasCapacity() {
    return getRetainedBytes() < getLimitBytes()
        && uploader.getAppendedBytes() - publishedUploadedBytes < followerBytes;
  }

  /** Whether writes will soon wait for checkpoints. */
  boolean isNearlyFull() {
    return getRetainedBytes() > getLimitBytes() / 4 * 3;
  }

  private long getLimitBytes() {
    return maxLogBytes + (hasDiskSpace ? backlogAllowanceBytes : 0);
  }

  /** Whether an outage has left more of the log than the heap should hold. */
  boolean hasBacklog() {
    return backlogAllowanceBytes > 0;
  }

  /** Returns the size of the log above the floor that the lease states. */
  long getRetainedBytes() {
    return uploader.getAppendedBytes() - publishedFloorBytes;
  }

  /** Returns by how much the log exceeds half of its fixed limit. */
  long getExcessBytes() {
    return Math.max(0, getRetainedBytes() - maxLogBytes / 2);
  }

  /** Returns the target size of a log that stays in the heap. */
  long getMinTargetBytes() {
    return getTargetBytes(config.heapLogBytes());
  }

  long getMaxTargetBytes() {
    return getTargetBytes(maxLogBytes);
  }

  private long getTargetBytes(long limitBytes) {
    double limitShare = (double) limitBytes / config.maxLogBytes();
    return Math.clamp(
        followerBytes / 2, 1, Math.max(1, (long) (config.targetLogBytes() * limitShare)));
  }

  /** Whether more records may wait for a checkpoint than the heap should hold. */
  boolean isOverdue() {
    return hasBacklog()
        || (maxLogBytes > config.heapLogBytes()
            && getRetainedBytes() > Math.max(config.heapLogBytes(), maxLogBytes / 2));
  }

  /** Whether a follower would soon be full unless the lease lists the latest segments. */
  boolean needsUploadsPublished() {
    return uploader.getUploadedBytes() - publishedUploadedBytes > followerBytes / 2;
  }

  /** Records that a lease write takes the uploader's floor and uploaded end. */
  void handlePublishing() {
    publishingUploadedBytes = uploader.getUploadedBytes();
    publishingFloorBytes = uploader.getFloorBytes();
  }

  void handlePublished() {
    publishedUploadedBytes = publishingUploadedBytes;
    publishedFloorBytes = publishingFloorBytes;
  }
}
