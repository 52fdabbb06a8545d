package dev.tenure.emulator.s3;

/**
 * How the local store evaluates one request differently from Amazon S3.
 *
 * @param missingKeyStatus the answer to If-Match on an absent key: 404, 412, or 200 to create it
 * @param maxListKeys the most keys in a page; 0 gives a truncated page without any
 * @param deleteMarkers whether a DELETE is answered as by a versioned bucket
 */
public record Deviations(
    Preconditions preconditions,
    int missingKeyStatus,
    int maxListKeys,
    boolean ignoreRange,
    boolean deleteMarkers) {
  public static final Deviations NONE =
      new Deviations(Preconditions.ENFORCED, 404, 1000, false, false);

  public enum Preconditions {
    ENFORCED,
    /** Checked, but some milliseconds before the write and without a lock. */
    RACY,
    IGNORED
  }

  /** Returns the stronger deviation of each kind. */
  public Deviations combine(Deviations other) {
    return new Deviations(
        preconditions.compareTo(other.preconditions) > 0 ? preconditions : other.preconditions,
        other.missingKeyStatus == NONE.missingKeyStatus ? missingKeyStatus : other.missingKeyStatus,
        Math.min(maxListKeys, other.maxListKeys),
        ignoreRange || other.ignoreRange,
        deleteMarkers || other.deleteMarkers);
  }
}
