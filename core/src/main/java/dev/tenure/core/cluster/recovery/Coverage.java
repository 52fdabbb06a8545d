package dev.tenure.core.cluster.recovery;

/** What a node must read before it can serve the tails of a closed log, cheapest first. */
enum Coverage {
  /** At most the last few segments. */
  INDEXED,
  /** Its journal, as a follower does after a restart. */
  JOURNAL,
  /** Up to hundreds of segments, as a follower does that joined above the floor. */
  PARTIAL
}
