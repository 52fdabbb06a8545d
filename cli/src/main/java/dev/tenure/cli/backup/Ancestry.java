package dev.tenure.cli.backup;

import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.Lineage;
import dev.tenure.core.storage.history.Mark;
import java.util.Arrays;

/**
 * Decides whether an object in the cluster continues the one in the last generation. A revision or
 * a position alone cannot: both start again when the bucket loses a head.
 *
 * @param previous the object's head in the last generation
 * @param last the end of its history in that generation
 * @param lastRecord the encoded write at {@code last}, or nothing if that is purged
 */
record Ancestry(Head previous, Mark last, byte[] lastRecord) {
  static Ancestry read(StoredGeneration generation, ObjectKey key, Position position) {
    StoredObject object = generation.readObject(key);
    BucketSession session = generation.getSession();
    Mark last =
        position.sequence() == 0
            ? Mark.START
            : session.findRetainedPrefixEnd(
                object.history(), new HistoryPoint.AtPosition(position));
    return new Ancestry(object.head(), last, readRecord(session, object.history(), last));
  }

  /**
   * Throws a {@link BucketSession.HistoryException} unless {@code current} has the last write, or
   * an operator or the application has removed that write.
   */
  void checkDescendant(BucketSession source, ClusterIdentity cluster, StoredObject current) {
    if (last.sequence() > 0
        && !wasReplaced(cluster, current.head())
        && !containsLastWrite(source, current)) {
      throw createLossException(
          "ends at %s in the cluster's bucket, and lacks the backup's write %s"
              .formatted(current.history().getLast().position(), last.position()),
          previous);
    }
  }

  /** Reports that the cluster's bucket has lost writes of the backup's head {@code copy}. */
  static BucketSession.HistoryException createLossException(String finding, Head copy) {
    return new BucketSession.HistoryException(
        ("%1$s %2$s. The backup keeps its copy. Recover it with 'tenure restore-backup %1$s', or give it up with"
                + " 'tenure backup --replace %1$s'")
            .formatted(copy.id(), finding));
  }

  /**
   * Whether the object was deleted, imported or restored from a backup. Every new head treats the
   * epochs before the cluster's first as deleted, which is therefore evidence only in a tombstone.
   */
  private boolean wasReplaced(ClusterIdentity cluster, Head current) {
    long minEpoch = current.isLive() ? cluster.firstEpoch() : 0;
    return current.claim().baseEpoch() >= Math.max(last.position().epoch(), minEpoch)
        || current.claim().losses().stream()
            .filter(loss -> loss.incarnation().value().equals(cluster.clusterId()))
            .anyMatch(loss -> !previous.claim().losses().contains(loss));
  }

  private boolean containsLastWrite(BucketSession source, StoredObject current) {
    History history = current.history();
    Position position = last.position();
    Lineage.Status status = history.getLineage(current.head().claim()).classifyPosition(position);
    if (status == Lineage.Status.ERASED) {
      return false;
    }
    if (last.sequence() < history.manifest().getStart().sequence()) {
      // The record is purged. The epoch table outlives it, for the latest epochs.

      return current.head().revision() > previous.revision()
          && (status == Lineage.Status.PRESENT || status == Lineage.Status.UNKNOWN);
    }
    if (!last.equals(
        source.findRetainedPrefixEnd(history, new HistoryPoint.AtPosition(position)))) {
      return false;
    }
    byte[] record = readRecord(source, history, last);
    return record.length == 0 || lastRecord.length == 0 || Arrays.equals(record, lastRecord);
  }

  private static byte[] readRecord(BucketSession session, History history, Mark mark) {
    return mark.sequence() <= history.manifest().getStart().sequence()
        ? new byte[0]
        : session.readRecords(history, mark.sequence() - 1, 1).getFirst().encode();
  }
}
