package dev.tenure.cli.backup;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.CommandEnvironment;
import dev.tenure.cli.scan.ConsistentCut;
import dev.tenure.cli.scan.ObjectScan;
import dev.tenure.core.cluster.recovery.LossRecord;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.BucketHistories.Extent;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.SalvageBlob;
import dev.tenure.core.storage.history.StoredHead;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * Reads one generation of a backup.
 *
 * <p>Thread: any.
 */
final class StoredGeneration {
  private final BucketSession backup;
  private final Generation generation;
  private final BackupLayout layout;
  private final Catalog catalog;
  private final BucketSession session;

  /** Throws a {@link BucketSession.HistoryException} if the catalog is not whole. */
  StoredGeneration(BucketSession backup, Generation generation) {
    this.backup = backup;
    this.generation = generation;
    this.layout =
        generation.hasFirstLayout()
            ? new FirstBackupLayout(backup)
            : new BackupLayout.Current(backup);
    this.catalog = layout.readCatalog(generation);
    this.session = layout.openView(catalog);
  }

  Generation getGeneration() {
    return generation;
  }

  Map<ObjectKey, Catalog.Item> getItems() {
    return Collections.unmodifiableMap(catalog.getItems());
  }

  /** Returns the object's item, if the next generation may refer to it. */
  Optional<Catalog.Item> findSharedItem(ObjectKey key) {
    return Optional.ofNullable(catalog.getItems().get(key)).filter(_ -> layout.canShareItems());
  }

  /** Returns a session on which the generation has the layout of a cluster's bucket. */
  BucketSession getSession() {
    return session;
  }

  /**
   * Returns the epoch for a restore. Claims take theirs from the time in milliseconds too, so it is
   * above those of the original cluster, and above those of the catalog whatever the clock says.
   * Nodes may follow the clock of the store of {@code target}.
   */
  long computeUnusedEpoch(BucketSession target) {
    long nowMillis =
        Math.max(CommandEnvironment.getCurrent().getWallMillis(), target.getStoreMillis());
    return catalog.getItems().values().stream()
        .mapToLong(item -> item.position().epoch() + 1)
        .reduce(Math.max(nowMillis, generation.timeMillis()), Math::max);
  }

  /** Visits {@code keys} of the catalog, and reports those that are not whole to {@code scan}. */
  void visitObjects(
      Collection<ObjectKey> keys, ObjectScan scan, String label, ConsistentCut.Visitor visitor) {
    scan.visitKeys(keys, label, key -> visitObject(key, visitor));
  }

  /**
   * Visits an object of the catalog. In layout 1, a run that failed may have replaced its head with
   * a purged or deleted one. The visitor then gets what is left, before the exception.
   */
  void visitObject(ObjectKey key, ConsistentCut.Visitor visitor) {
    StoredObject object = readObject(key);
    Position expected = requireNonNull(catalog.getItems().get(key)).position();
    Position position = ConsistentCut.findRetainedPosition(object.head(), expected);
    if (position.sequence() > 0
        && !session
            .findPrefixEnd(object.history(), new HistoryPoint.AtPosition(position))
            .position()
            .equals(position)) {
      throw new BucketSession.HistoryException(
          "ends at %s, but the catalog has %s: the backup is torn"
              .formatted(object.history().getLast().position(), position));
    }
    visitor.visitObject(object, position);
    if (position.sequence() != expected.sequence()) {
      throw new BucketSession.HistoryException(
          "a run that did not complete has erased position %s of the catalog: the backup is torn"
              .formatted(expected));
    }
  }

  /** Reads an object of the catalog. In layout 1, its history may be longer than the cut. */
  StoredObject readObject(ObjectKey key) {
    Head head = layout.readHead(key, requireNonNull(catalog.getItems().get(key)));
    return new StoredObject(
        new StoredHead(head, null), new History(key, head.manifest()), Extent.CLOSED);
  }

  /** Throws a {@link BucketSession.HistoryException} if the backup lacks a key of the object. */
  void checkKeys(ObjectKey key) {
    layout.checkKeys(key, requireNonNull(catalog.getItems().get(key)));
    visitObject(key, (_, _) -> {});
  }

  /** Passes {@code visitor} the encoded salvaged records of each object, in any number of parts. */
  void visitSalvage(ObjectScan scan, BiConsumer<ObjectKey, List<byte[]>> visitor) {
    visitLosses(
        scan,
        (key, body) -> {
          if (!key.endsWith(LossRecord.KEY_SUFFIX)) {
            BucketSession.decodeBody(body, bytes -> SalvageBlob.decodeRecords(key, bytes))
                .forEach(visitor);
          }
        });
  }

  void copyClockLags(BucketSession target) {
    BlobCopier.copyClockLags(backup, target);
  }

  /** Passes {@code visitor} the cluster's key and the body of each loss record and salvage. */
  void visitLosses(ObjectScan scan, BiConsumer<String, byte[]> visitor) {
    layout
        .listLossKeys(generation)
        .forEach(
            (key, storedKey) ->
                scan.runChecked(
                    key,
                    () -> visitor.accept(key, BlobCopier.readChecked(backup, storedKey, key))));
  }
}
