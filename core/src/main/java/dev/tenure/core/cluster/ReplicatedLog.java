package dev.tenure.core.cluster;

import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.wire.ByteWriter;

/**
 * The log of this node's current incarnation, as one shard's objects use it. Offsets and barrier
 * ids are the shard's own. The records that are appended in one loop iteration share one offset.
 * Progress is reported through {@link ClusterListener#handleLogProgress}.
 */
public interface ReplicatedLog {
  int MAX_RECORD_BYTES = 16 << 20;

  IncarnationId getIncarnation();

  /**
   * Appends a record, which starts with its position as two varints, and returns its offset. The
   * record is copied. Once the incarnation has ended, it never commits.
   */
  long append(ObjectKey objectKey, ByteWriter record);

  /** Every offset below the result is committed (R1). */
  long getCommittedEnd();

  /** Every offset below the result is in a segment. It may lag by a span of batches. */
  long getUploadedEnd();

  /** Every offset below the result has been given out by {@link #append}. */
  long getAppendedEnd();

  /** Returns the id of a read barrier that starts after this call (R2). Ids are positive. */
  long startBarrier();

  /** Every barrier with an id up to the result has succeeded. */
  long getCompletedBarrier();

  /** Whether the lease has expired or ended. No handler starts and no output leaves then (R3). */
  boolean isPaused();

  /** Whether {@link #isPaused} is true, or was less than {@code durationNanos} ago. */
  boolean wasPausedWithin(long durationNanos);

  /** Whether writes have an outage, or this node's lease or segment keeps failing. */
  boolean isBucketFailing();

  /** Whether routine checkpoints wait, in an outage and until its backlog is in segments. */
  boolean defersCheckpoints();

  /** Whether new writes may start. If not, they wait in bounded queues or are refused. */
  boolean hasCapacity();

  /**
   * Returns how much the node's objects may keep in the heap of their records that no head holds.
   * It is the maximum long unless a bucket outage has left a backlog.
   */
  long getRecordHeapBytes();

  /** While the records of a backlog cannot leave the heap, the log has no capacity. */
  void setSpillFailing(boolean isFailing);

  /** Ends the incarnation soon. Its recovery keeps every committed record. */
  void abandonLog(String cause);

  /** Returns about how much the node's log has grown since {@code offset}. */
  long getBytesAfter(long offset);

  /** Returns the size to keep the log at, while {@code objectCount} objects have records in it. */
  long getTargetBytes(int objectCount);

  /** Objects with a record below the result should checkpoint, whatever the log's size. */
  long getCheckpointTarget();

  /** Reports that every record below {@code offset} is in a head whose CAS is confirmed. */
  void advanceFloor(long offset);
}
