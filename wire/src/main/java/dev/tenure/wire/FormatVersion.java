package dev.tenure.wire;

/**
 * The version of the stored formats. All of them share one number, and each stored item states the
 * lowest version that has its layout, from {@link #BASELINE} on.
 */
public final class FormatVersion {
  /**
   * The version of the unchanged layouts. It never rises: a new layout raises {@link
   * SupportedVersions#maxFormat}, and is written only in a cluster that has enabled it.
   */
  public static final int BASELINE = 2;

  /** Adds the operation that erases stored replies, and the snapshots that follow from it. */
  public static final int REPLY_ERASURE = 3;

  /** Adds to a head what the deleted objects of its name have applied. */
  public static final int APPLIED_WORK = 4;

  /** Adds the outcome of a Send that still tells, after a purge, whether it was applied. */
  public static final int ERASABLE_OUTCOME = 4;

  /** Adds the erasure limit and the creation batch to heads, and stores salvage by object. */
  public static final int ERASURE_LIMIT = 5;

  /** A lease may name heirs, and its log has stop records. */
  public static final int SUCCESSION = 5;

  /** The layouts that this release adds. They are written only once the format is enabled. */
  public static final int V6 = 6;

  /** That of the previous release. Nothing writes to a cluster below it, so no writer checks. */
  public static final int MIN_ENABLED = 5;

  private FormatVersion() {}

  /** Returns {@code storedVersion}, or throws {@link MalformedDataException} if it is unknown. */
  public static int requireReadable(long storedVersion) {
    if (storedVersion < 1 || storedVersion > SupportedVersions.LOCAL.maxFormat()) {
      throw new MalformedDataException(
          "format version is %d, but this release reads versions up to %d"
              .formatted(storedVersion, SupportedVersions.LOCAL.maxFormat()));
    }
    return (int) storedVersion;
  }
}
