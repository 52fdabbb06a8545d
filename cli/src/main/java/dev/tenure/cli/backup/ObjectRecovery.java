package dev.tenure.cli.backup;

import static java.util.Objects.requireNonNull;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.BlobId;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.ManifestWriter;
import dev.tenure.core.storage.history.RecordRun;
import dev.tenure.core.storage.history.SnapshotRef;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.StateSnapshot;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Puts one object of a backup, with its history and its pins, into a cluster that may be running.
 *
 * <p>Invariants: one CAS of the head creates the object, and only over a head without writes and
 * without an owner. The blobs get new ids (see {@link BlobId}), because the erasure of a deletion
 * may still be removing those with the old ones.
 *
 * <p>Thread: one thread makes one call.
 */
final class ObjectRecovery {
  private static final long BATCH_BYTES = 16 << 20;

  private final StoredGeneration generation;
  private final HistoryStaging staging;
  private final BucketSession source;
  private final BucketSession target;
  private final ClusterIdentity cluster;
  private final ObjectKey key;
  private final HistoryConfig config = HistoryConfig.createDefault();
  private long baseRevision;

  ObjectRecovery(
      StoredGeneration generation, BucketSession target, ClusterIdentity cluster, ObjectKey key) {
    this.generation = generation;
    this.staging = new HistoryStaging(generation.getSession());
    this.source = staging.getSession();
    this.target = target;
    this.cluster = cluster;
    this.key = key;
  }

  /** Recovers the object, or finishes a recovery that was interrupted. */
  void recoverObject() {
    generation.visitObject(
        key, (object, position) -> staging.runWithHead(object, position, this::recoverHead));
  }

  private Head recoverHead(Head backedUp) {
    var history = new History(key, backedUp.manifest());
    ObjectState state = source.readLatestState(history);
    StoredHead existing = target.readHead(key);
    Head head = existing.head();
    if (!wasRecovered(head, backedUp)) {
      if (head.owner() != null || head.getLastPosition().sequence() > 0) {
        throw new BucketSession.HistoryException(
            "exists in the cluster; export what it holds now if you need that, and delete it first");
      }
      // The revisions continue, so that a later erasure reaches the blobs of a head that was lost.
      long blobRevision =
          target.await(callback -> target.getStore().findLastBlobRevision(key, callback));
      baseRevision = Math.max(blobRevision, Math.max(head.revision(), backedUp.revision()));
      long firstEpoch =
          Math.max(
              generation.computeUnusedEpoch(), Math.max(head.epoch() + 1, cluster.firstEpoch()));
      head =
          createBase(backedUp, Manifest.EMPTY)
              .advance(copyHistory(backedUp, state), state.getSchemaVersion())
              .forkInto(cluster.clusterId(), firstEpoch, config.maxEpochCount());
      if (!target.writeKey(
          HistoryKeys.getHeadKey(key), existing.etag(), head.encode(key, UUID.randomUUID()))) {
        throw new BucketSession.HistoryException(
            "was opened in the cluster during the recovery; stop its clients, and delete it first");
      }
    }
    // A running cluster deletes an entry whose object does not exist.
    WakeUps.writeEntry(target, key, state);
    return head;
  }

  private boolean wasRecovered(Head existing, Head backedUp) {
    return existing.owner() == null
        && existing.manifest().getLast().equals(backedUp.manifest().getLast())
        && existing.claim().losses().stream()
            .anyMatch(loss -> loss.incarnation().value().equals(cluster.clusterId()));
  }

  private Manifest copyHistory(Head backedUp, ObjectState latest) {
    Manifest original = backedUp.manifest();
    var history = new History(key, original);
    int enabledFormat =
        Json.findFormatVersion(target.readKey(ClusterIdentity.KEY).orElseThrow().body())
            .orElseThrow();
    SnapshotRef cut = original.cut();
    Manifest copy =
        Manifest.createStartingAt(
            cut == null || original.startsAtImport() ? cut : copySnapshot(backedUp, cut));
    while (copy.getLast().sequence() < original.getLast().sequence()) {
      long sequence = copy.getLast().sequence();
      List<RecordRun> runs =
          source.read(
              callback ->
                  source
                      .getReader()
                      .readRuns(history, sequence, Long.MAX_VALUE, BATCH_BYTES, callback));
      runs.forEach(run -> checkFormat(run, enabledFormat));
      copy = append(backedUp, copy, runs, null);
    }
    if (copy.isSnapshotDue(0, config)) {
      copy = append(backedUp, copy, List.of(), latest.snapshot());
    }
    return new Manifest(
        copy.cut(),
        copy.index(),
        copy.snapshot(),
        copy.permanentSnapshot(),
        copy.inline(),
        original.epochs(),
        original.pinned().stream().map(pinned -> copySnapshot(backedUp, pinned)).toList());
  }

  /** The backup may be of another cluster, which has enabled a higher format. */
  private static void checkFormat(RecordRun run, int enabledFormat) {
    run.visitRecords(
        item -> {
          int format = item.record().getFormatVersion();
          if (format > enabledFormat) {
            throw new BucketSession.HistoryException(
                "has a record of format %d, but the cluster has format %d; run 'tenure enable-format %d' first"
                    .formatted(format, enabledFormat, format));
          }
          return true;
        });
  }

  private SnapshotRef copySnapshot(Head backedUp, SnapshotRef snapshot) {
    var point = new HistoryPoint.AtPosition(snapshot.mark().position());
    var history = new History(key, backedUp.manifest());
    ObjectState state =
        source.read(callback -> source.getReader().readState(history, point, callback));
    Manifest fragment = Manifest.createFragment(RecordRun.createEmpty(snapshot.mark()));
    return requireNonNull(append(backedUp, fragment, List.of(), state.snapshot()).snapshot());
  }

  private Manifest append(
      Head backedUp, Manifest base, List<RecordRun> runs, @Nullable StateSnapshot state) {
    var writer = new ManifestWriter(target.getStore(), config, key, createBase(backedUp, base));
    return target.await(callback -> writer.append(runs, state, config.inlineBytes(), callback));
  }

  private Head createBase(Head backedUp, Manifest manifest) {
    return new Head(
        baseRevision, backedUp.id(), backedUp.claim(), backedUp.schemaVersion(), manifest);
  }
}
