package dev.tenure.cli.backup;

import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.CommandEnvironment;
import dev.tenure.cli.common.Output;
import dev.tenure.cli.common.TypeRecords;
import dev.tenure.cli.scan.ErasureRequests;
import dev.tenure.cli.scan.MemoryBudget;
import dev.tenure.cli.scan.ObjectScan;
import dev.tenure.cli.scan.WakeUps;
import dev.tenure.cli.scan.Workers;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadCheck;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.maintenance.HeadInstaller;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.probe.BucketMarkers;
import dev.tenure.wire.SupportedVersions;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Creates a new cluster's bucket from one generation.
 *
 * <p>Invariants: an object's head is written after its blobs and its wake-up entry, and before its
 * witness. {@code cluster.json} is written last, and no node starts on the prefix before that.
 *
 * <p>Thread: one thread calls the methods in order.
 */
final class ClusterRestore {
  /** Names a generation. It has the fields that layout 1 stored too. */
  private record Source(UUID clusterId, long generation, long timeMillis) {}

  /** The content of {@code restore.json}. */
  private record Marker(Source backup, ClusterIdentity cluster) {}

  private final BucketSession target;
  private final StoredGeneration source;
  private final ClusterIdentity cluster;
  private final HistoryStaging staging;
  private final BlobCopier copier;
  private final HeadInstaller installer;
  private final MemoryBudget memory = new MemoryBudget();
  private final AtomicLong objectCount = new AtomicLong();

  /**
   * Marks {@code target} as a restore, or resumes one.
   *
   * @param number null for the generation of an unfinished restore, or else the latest
   */
  ClusterRestore(BucketSession backup, BucketSession target, @Nullable Long number) {
    BackupDescriptor descriptor = BackupDescriptor.readCompletedOrCopy(backup, number);
    boolean isNew = target.isEmpty();
    Generation generation =
        descriptor.findGeneration(
            number != null || isNew ? number : Long.valueOf(readMarker(target).backup.generation));
    this.target = target;
    this.source = new StoredGeneration(backup, generation);
    var expected = new Source(descriptor.clusterId(), generation.number(), generation.timeMillis());
    if (isNew) {
      var created =
          new ClusterIdentity(
              CommandEnvironment.getCurrent().createUuid(), source.computeUnusedEpoch(target));
      target.writeKey(BucketMarkers.RESTORE_KEY, null, Json.encode(new Marker(expected, created)));
    }
    try {
      PrefixOverlap.checkContent(target, BucketMarkers.RESTORE_KEY, backup);
    } catch (IllegalArgumentException e) {
      if (isNew) {
        target.deleteKey(BucketMarkers.RESTORE_KEY);
      }
      throw e;
    }
    Marker marker = readMarker(target);
    if (!target.listKeys(Lease.PREFIX).isEmpty()) {
      throw new OperatorException(
          "--bucket: the restore of the backup of %s into %s is complete, and nodes have run on it; to restore again, use a new prefix"
              .formatted(Output.formatTime(marker.backup.timeMillis()), target));
    }
    if (!marker.backup.equals(expected)) {
      throw new OperatorException(
          "--bucket: %s holds an unfinished restore of the backup of %s; restore into a new prefix"
              .formatted(target, Output.formatTime(marker.backup.timeMillis())));
    }
    this.cluster = marker.cluster;
    this.staging = new HistoryStaging(source.getSession());
    this.copier = new BlobCopier(target);
    this.installer = target.createInstaller(cluster);
  }

  Generation getGeneration() {
    return source.getGeneration();
  }

  UUID getClusterId() {
    return cluster.clusterId();
  }

  /** Returns the number of objects, and reports those that are damaged to {@code scan}. */
  long restoreObjects(ObjectScan scan) {
    source.visitObjects(source.getItems().keySet(), scan, "restore", this::restoreOrOmitObject);
    source.visitLosses(scan, copier::createKey);
    source.copyClockLags(target);
    TypeRecords.copy(source.getSession(), target);
    return objectCount.get();
  }

  void createCluster() {
    if (!target.writeKey(
            ClusterIdentity.KEY, null, Json.encode(cluster, SupportedVersions.LOCAL.maxFormat()))
        && target.readClusterIdentity().filter(cluster::equals).isEmpty()) {
      throw new OperatorException(
          "another cluster was created in " + target + " during the restore");
    }
    target.deleteKey(BucketMarkers.RESTORE_KEY);
  }

  /** Blobs without a head would make the name of an omitted object count as damaged (R18). */
  private void restoreOrOmitObject(StoredObject object, Position last) {
    try {
      restoreObject(object, last);
    } catch (BucketSession.HistoryException e) {
      ObjectKey key = object.history().objectKey();
      if (target.readKey(HistoryKeys.getHeadKey(key)).isEmpty()) {
        Workers.runAll(target.listKeys(HistoryKeys.getBlobPrefix(key)), target::deleteKey);
      }
      throw new BucketSession.HistoryException(object.head().id() + ": " + e.getMessage());
    }
  }

  private void restoreObject(StoredObject object, Position last) {
    ObjectKey key = object.history().objectKey();
    if (target.readKey(HistoryKeys.getHeadKey(key)).isEmpty()) {
      Head head =
          object.head().isTombstone()
              ? object.head()
              : memory.runWithin(
                  object.history().estimateRestoreBytes(),
                  () ->
                      staging.runWithHead(
                          object, selectPosition(object, last), cut -> prepareHead(key, cut)));
      // The batches of the original cluster are not restored.
      Head restored = head.withCreation(null);
      HistoryResult<StoredHead> result =
          target.await(
              callback ->
                  installer.installHead(installer.createUnusedTarget(key), restored, callback));
      if (result instanceof HistoryResult.Failure<StoredHead>) {
        storeMissingWitness(key);
      }
    } else {
      storeMissingWitness(key);
    }
    objectCount.addAndGet(object.head().isTombstone() ? 0 : 1);
  }

  /** Another run has written the head, and may have ended before the witness. */
  private void storeMissingWitness(ObjectKey key) {
    HeadStatus status = target.read(new HeadCheck(target.getStore(), key)::classifyHead);
    target.<Boolean>await(callback -> installer.storeMissingWitness(key, status, callback));
  }

  /**
   * A generation of release 0.3.0 or earlier has the erasures that were requested early in its run.
   */
  private Position selectPosition(StoredObject object, Position last) {
    return new ErasureRequests(source.getSession(), object)
        .excludeLateRequest(last, getGeneration().timeMillis());
  }

  /**
   * Builds the state from the copied blobs, which shows that they are whole and whether it has
   * pending work.
   */
  private Head prepareHead(ObjectKey key, Head backedUp) {
    copier.copyBlobs(
        staging.getSession(),
        staging.getSession().listBlobs(key, backedUp),
        HistoryKeys.getBlobPrefix(key),
        UnaryOperator.identity());
    ObjectState state = target.readLatestState(new History(key, backedUp.manifest()));
    WakeUps.findEntry(key, state).ifPresent(entry -> WakeUps.writeEntry(target, entry));
    return backedUp
        .advance(backedUp.manifest(), state.getSchemaVersion())
        .forkInto(cluster.clusterId(), cluster.firstEpoch());
  }

  private static Marker readMarker(BucketSession target) {
    return target
        .readKey(
            BucketMarkers.RESTORE_KEY,
            stored -> Json.decode(BucketMarkers.RESTORE_KEY, stored, Marker.class))
        .filter(marker -> target.readClusterIdentity().map(marker.cluster::equals).orElse(true))
        .orElseThrow(
            () ->
                new OperatorException(
                    "--bucket: %s is not empty; restore into a new prefix, or name the objects to recover"
                        .formatted(target)));
  }
}
