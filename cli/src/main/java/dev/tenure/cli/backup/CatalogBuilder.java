package dev.tenure.cli.backup;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.scan.ConsistentCut;
import dev.tenure.cli.scan.ObjectScan;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.Head;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Copies a cut of the cluster, and collects the catalog of the next generation.
 *
 * <p>Invariant: an object that is damaged or missing in the cluster, or that does not descend from
 * the previous generation's, is reported and keeps its previous item.
 *
 * <p>Thread: one thread makes one call of {@link #copyObjects}.
 */
final class CatalogBuilder {
  /**
   * What the operator has asked for.
   *
   * @param repairsBackup whether nothing of the previous generation is used again
   * @param replacedKeys objects whose previous items are given up
   */
  record Policy(boolean repairsBackup, Set<ObjectKey> replacedKeys) {}

  private final BucketSession source;
  private final ClusterIdentity cluster;
  private final @Nullable StoredGeneration previous;
  private final ObjectBackup objects;
  private final Policy policy;
  private final HistoryStaging staging;
  private final Catalog catalog = new Catalog();
  private final Map<ObjectKey, Catalog.Item> previousItems;

  CatalogBuilder(
      BucketSession source,
      ClusterIdentity cluster,
      @Nullable StoredGeneration previous,
      ObjectBackup objects,
      Policy policy) {
    this.source = source;
    this.cluster = cluster;
    this.previous = previous;
    this.objects = objects;
    this.policy = policy;
    this.staging = new HistoryStaging(source);
    this.previousItems = previous == null ? Map.of() : previous.getItems();
  }

  Catalog getCatalog() {
    return catalog;
  }

  /** Returns the defects of the cut. Other errors go to {@code scan}. */
  List<String> copyObjects(ObjectScan scan) {
    var listedHashes = new LongHashSet();
    var cut = new ConsistentCut(source, scan, List.of(), BucketSession.LOG_TIMEOUT_MILLIS);
    cut.visitCurrent(
        (key, etag) -> {
          synchronized (listedHashes) {
            listedHashes.add(key.high());
          }
          return findReusableItem(key)
              .filter(item -> item.headVersion() == ObjectScan.computeVersion(etag))
              .map(Catalog.Item::position);
        },
        "backup",
        this::copyObject);
    var keptKeys = new ArrayList<ObjectKey>();
    for (ObjectKey key : previousItems.keySet()) {
      if (!catalog.getItems().containsKey(key) && !policy.replacedKeys().contains(key)) {
        keptKeys.add(key);
      }
    }
    keepObjects(keptKeys, listedHashes, scan);
    return cut.describeDefects();
  }

  private Optional<Catalog.Item> findReusableItem(ObjectKey key) {
    return Optional.ofNullable(previous)
        .flatMap(generation -> generation.findSharedItem(key))
        .filter(_ -> !policy.repairsBackup() && !policy.replacedKeys().contains(key));
  }

  private void copyObject(StoredObject object, Position position) {
    ObjectKey key = object.history().objectKey();
    Catalog.Item item = previousItems.get(key);
    if (previous != null && item != null && !policy.replacedKeys().contains(key)) {
      Head head = object.head();
      if (position.sequence() == 0
          && head.creation() != null
          && head.creation().isUnclaimedIn(head)
          && item.position().epoch() > head.erasureLimit().deletedEpoch()) {
        // An aborted batch has replaced a damaged object, whose copy the next one needs.
        return;
      }
      checkAncestry(previous, object, item.position());
    }
    catalog
        .getItems()
        .put(
            key, objects.copyObject(staging, object, position, findReusableItem(key).orElse(null)));
  }

  /** A repair replaces a copy that cannot be read for the comparison. */
  private void checkAncestry(StoredGeneration generation, StoredObject object, Position position) {
    Ancestry ancestry;
    try {
      ancestry = Ancestry.read(generation, object.history().objectKey(), position);
    } catch (BucketSession.HistoryException e) {
      if (policy.repairsBackup()) {
        return;
      }
      throw new BucketSession.HistoryException(
          "the backup's copy is damaged; run 'tenure backup --repair': " + e.getMessage());
    }
    ancestry.checkDescendant(source, cluster, object);
  }

  /** Carries items over, and copies those that cannot be shared. */
  private void keepObjects(List<ObjectKey> keys, LongHashSet listedHashes, ObjectScan scan) {
    if (previous == null) {
      return;
    }
    var previousStaging = new HistoryStaging(previous.getSession());
    scan.visitKeys(
        keys,
        "keep",
        key -> {
          Catalog.Item item = requireNonNull(previousItems.get(key));
          if (previous.findSharedItem(key).isEmpty()) {
            previous.visitObject(
                key,
                (object, position) ->
                    catalog
                        .getItems()
                        .put(key, objects.copyObject(previousStaging, object, position, null)));
          } else {
            catalog.getItems().put(key, item);
          }
          if (!listedHashes.contains(key.high()) && item.position().sequence() > 0) {
            throw Ancestry.createLossException(
                "is missing from the cluster's bucket", previous.readObject(key).head());
          }
        });
  }
}
