package dev.tenure.simulation.fault;

/** The kinds of fault that a seed can draw. Each ends by itself after a drawn duration. */
public enum Fault {
  CRASH,
  /** Crashes the next node that takes a step of a recovery, after a drawn number of outputs. */
  CRASH_DURING_RECOVERY,
  /** Crashes all nodes, which return in any order and on each other's disks. */
  MASS_RESTART,
  /** A clean shutdown, after which the disk may be discarded. */
  SHUTDOWN,
  /** A node leaves for good: by a clean shutdown, or by a crash that counts as a lost disk. */
  REMOVAL,
  PAUSE,
  /** One loop of a node stalls, the log's or a shard's, while the others go on. */
  STALLED_LOOP,
  WIPED_DISK,
  /** A node loses its disk while the bucket is down. */
  WIPED_DISK_IN_OUTAGE,
  CORRUPT_DISK,
  ROLLED_BACK_DISK,
  SLOW_DISK,
  FULL_DISK,
  FAILED_SYNCS,
  PARTITION,
  ONE_WAY_PARTITION,
  /** A {@link LastingFault}, for a while. */
  PARTIAL_FAULT,
  /** A node reaches neither its peers nor the bucket, but still its clients. */
  ISOLATION,
  LOSSY_NETWORK,
  BUCKET_OUTAGE,
  BUCKET_ERRORS,
  CONFLICT_RUN,
  /** One prefix of the bucket is unavailable to some nodes. */
  PREFIX_OUTAGE,
  /** Heads name a live incarnation for objects that it has not activated. */
  LATE_CLAIM,
  CLOCK_JUMP,
  SLOW_TURNS,
  /** Other work holds all memory that one purpose can get on some nodes. */
  MEMORY_PRESSURE,
  /** A node stops uploading and loses a follower, so its copies differ; then it fails itself. */
  UNEVEN_COPIES,
  /** The only follower that has a log's newest writes is damaged while the owner is down. */
  DAMAGED_LEADING_FOLLOWER,
  /** Beyond the budget: several disks vanish in a bucket outage, and may return late. */
  MISSING_DISKS
}
