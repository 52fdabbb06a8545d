package dev.tenure.core.storage.history;

/**
 * Identifies the heads that the runs of one import or recovery have created. A created head's
 * revision exceeds the time of its creation, and no purge or deletion lowers a revision.
 *
 * @param startMillis the time of the first run
 * @param isResumed whether an earlier run has not succeeded
 */
public record CreationMark(long startMillis, boolean isResumed) {
  public static final CreationMark NONE = new CreationMark(0, false);

  /**
   * The time also exceeds the revisions of a head that the bucket has lost, without a listing, so
   * that a deletion erases the blobs of that head too (R18).
   */
  public Head markHead(Head created, long nowMillis) {
    return created.advancePast(Math.max(startMillis, nowMillis));
  }

  /** Whether an earlier run has created {@code head} or one of its earlier revisions. */
  public boolean isMarked(Head head) {
    // The forced deletion of a lost or damaged head takes both values from the clock.
    boolean isForcedDeletion = head.id() == null && head.revision() == head.epoch() + 1;
    return isResumed && head.revision() > startMillis && !isForcedDeletion;
  }
}
