package dev.tenure.core.model;

/** What the recovery of a log could prove. */
public enum Verdict {
  /** The closed log holds every acknowledged write. */
  COMPLETE,
  /** The log closed without a quorum of its disks (R10). */
  POSSIBLE_LOSS
}
