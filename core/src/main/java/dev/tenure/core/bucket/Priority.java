package dev.tenure.core.bucket;

/** The order in which a node sends its bucket requests, first to last. */
public enum Priority {
  /** Leases, probes and the node's own log. They wait for no other class. */
  RESERVED,

  /** Recoveries, and objects with a waiting write. */
  URGENT,

  /** Other work that a client waits for. */
  FOREGROUND,

  /**
   * Work that nobody waits for, such as checkpoints, drains and deletions. It also yields to other
   * nodes, and is never hedged.
   */
  BACKGROUND
}
