package dev.tenure.core.storage.history;

import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable view of an object's history.
 *
 * @param recentRuns the records of one epoch that follow the manifest: an owner's uncheckpointed
 *     writes, or a tail
 */
public record History(
    ObjectKey objectKey, Manifest manifest, List<? extends RunSource> recentRuns) {
  public History(ObjectKey objectKey, Manifest manifest) {
    this(objectKey, manifest, List.of());
  }

  public Mark getLast() {
    return recentRuns.isEmpty() ? manifest.getLast() : recentRuns.getLast().last();
  }

  /** {@code claim} is that of the head with this manifest. */
  public Lineage getLineage(Claim claim) {
    return new Lineage(manifest, getLast().position(), claim);
  }

  /** See {@link Lineage#findSurvivingPosition}. */
  public @Nullable Position findSurvivingPosition(Position position) {
    return getLineage(Claim.NONE).findSurvivingPosition(position);
  }

  /** Whether the epoch table shows that {@code position} is in the history. */
  public boolean isKnownToContain(Position position) {
    return position.equals(findSurvivingPosition(position));
  }

  /**
   * Whether a state at {@code position} may be rolled forward (R13), and is worth it: it is not
   * older than the latest snapshot, or the records after it are fewer bytes than a restore reads.
   */
  public boolean isUsefulBase(Position position) {
    return isKnownToContain(position)
        && position.sequence() >= manifest.getStart().sequence()
        && estimateBytesAfter(position.sequence()) <= estimateRestoreBytes();
  }

  /** Whether the records after {@code sequence} need no bucket request. */
  public boolean isLocalAfter(long sequence) {
    return sequence >= manifest.getBlobSequence();
  }

  /** Returns the size of the latest snapshot and the records after it. */
  public long estimateRestoreBytes() {
    SnapshotRef snapshot = manifest.snapshot();
    long snapshotBytes = SnapshotRef.sumLayerBytes(snapshot);
    return snapshotBytes + estimateBytesAfter(SnapshotRef.getMark(snapshot).sequence());
  }

  /** Returns an upper estimate of the bytes of the records after {@code sequence}. */
  public long estimateBytesAfter(long sequence) {
    long byteCount = manifest.estimateBytesAfter(sequence);
    for (RunSource run : recentRuns) {
      byteCount += run.last().sequence() > sequence ? run.length() : 0;
    }
    return byteCount;
  }

  /**
   * Returns the bytes of the records after {@code sequence}, if those of a run have equal sizes.
   */
  public long interpolateBytesAfter(long sequence) {
    double byteCount = 0;
    for (IndexEntry entry : manifest.index()) {
      byteCount += entry.byteCount() * getShareAfter(sequence, entry.previous(), entry.last());
    }
    for (RunSource run : getLocalRuns()) {
      byteCount += run.length() * getShareAfter(sequence, run.previous(), run.last());
    }
    return (long) byteCount;
  }

  private static double getShareAfter(long sequence, Mark previous, Mark last) {
    double recordCount = Math.max(1, last.sequence() - previous.sequence());
    return Math.clamp((last.sequence() - sequence) / recordCount, 0, 1);
  }

  /** Returns the runs that follow the index, which need no bucket request. */
  public List<RunSource> getLocalRuns() {
    var runs = new ArrayList<RunSource>(List.of(manifest.inline()));
    runs.addAll(recentRuns);
    return runs;
  }
}
