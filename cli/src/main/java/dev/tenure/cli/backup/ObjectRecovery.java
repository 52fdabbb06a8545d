package dev.tenure.cli.backup;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.ObjectId;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.CommandEnvironment;
import dev.tenure.cli.scan.LoggedWrites;
import dev.tenure.cli.scan.LostHeadOwners;
import dev.tenure.cli.scan.PendingWakeUps;
import dev.tenure.cli.scan.WakeUps;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.model.PurgeMarks;
import dev.tenure.core.storage.history.BlobId;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryVerifier;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.ManifestWriter;
import dev.tenure.core.storage.history.RecordRun;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.history.SnapshotRef;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.FormatVersion;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Puts one object of a backup, with its history and its pins, into a cluster that may be running.
 *
 * <p>Invariants: one CAS of the head creates the object, and only over a head without writes and
 * without an owner. The blobs get new ids (see {@link BlobId}), because the erasure of a deletion
 * may still be removing those with the old ones.
 *
 * <p>Thread: one at a time, which calls the methods in order.
 */
final class ObjectRecovery {
  private static final long BATCH_BYTES = 16 << 20;

  private final StoredGeneration generation;
  private final HistoryStaging staging;
  private final BucketSession source;
  private final BucketSession target;
  private final ClusterIdentity cluster;
  private final ObjectKey key;
  private final RecoveryTarget recoveryTarget;
  private final HistoryConfig config = HistoryConfig.createDefault();
  private long baseRevision;
  private boolean isAlreadyRecovered;
  private Set<ObjectId> messageTargets = Set.of();
  private StoredHead existing = StoredHead.ABSENT;
  private @Nullable Head newHead;
  private Optional<WakeUpEntry> wakeUp = Optional.empty();

  ObjectRecovery(
      StoredGeneration generation, BucketSession target, ClusterIdentity cluster, ObjectKey key) {
    this.generation = generation;
    this.staging = new HistoryStaging(generation.getSession());
    this.source = staging.getSession();
    this.target = target;
    this.cluster = cluster;
    this.key = key;
    this.recoveryTarget = new RecoveryTarget(target, key);
  }

  /** Whether the object had deleted itself in the generation, so that a cluster would erase it. */
  boolean hasPendingDeletion() {
    var isDeleted = new AtomicBoolean();
    try {
      generation.visitObject(
          key,
          (object, position) -> {
            ObjectState state = source.readState(object, new HistoryPoint.AtPosition(position));
            isDeleted.set(state.getSystemValue(LifecycleMarks.DELETED) != null);
          });
      return isDeleted.get();
    } catch (BucketSession.HistoryException e) {
      // The upload reports the damage.
      return false;
    }
  }

  /** Checks that the object may be recovered and that its copy is readable. It writes nothing. */
  void checkRecovery(LoggedWrites loggedWrites, LostHeadOwners owners) {
    visitBackedUpHead(
        backedUp -> {
          readPendingWork(backedUp);
          checkTarget(backedUp, loggedWrites, owners);
          if (!isAlreadyRecovered) {
            checkSource(backedUp);
          }
        });
  }

  /** Uploads all but the head. */
  void uploadHistory() {
    if (!isAlreadyRecovered) {
      visitBackedUpHead(this::prepareHead);
    }
  }

  /** Whether an earlier run has recovered the object, and it has not run since. */
  boolean isAlreadyRecovered() {
    return isAlreadyRecovered;
  }

  /** Creates the object, unless an earlier run has. */
  void writeHead() {
    if (newHead != null
        && !target.writeKey(
            HistoryKeys.getHeadKey(key),
            existing.etag(),
            newHead.encode(key, CommandEnvironment.getCurrent().createUuid()))) {
      throw new BucketSession.HistoryException(
          "was opened, deleted or collected in the cluster during the recovery; stop its clients, delete it, and run this again");
    }
  }

  /** Follows {@link #writeHead}, because a cluster deletes an entry whose object does not exist. */
  void addWakeUp(ObjectId id, PendingWakeUps wakeUps) {
    wakeUp.ifPresent(entry -> wakeUps.addObject(id, entry, messageTargets));
  }

  /**
   * Follows {@link #writeHead}. It erases the salvaged writes that the recovered history has, or
   * has purged.
   */
  void eraseObsoleteSalvage(SalvageStore salvage) {
    Predicate<WriteRecord.Stamp> isObsolete = readObsoleteFilter();
    target.<List<Boolean>>read(callback -> salvage.eraseWrites(key, isObsolete, callback));
  }

  /** Follows {@link #writeHead}. The deletion before a recovery has erased the {@code records}. */
  void recoverSalvage(SalvageStore salvage, List<byte[]> records) {
    Predicate<WriteRecord.Stamp> isObsolete = readObsoleteFilter();
    List<byte[]> lost =
        records.stream().filter(record -> !isObsolete.test(WriteRecord.peekStamp(record))).toList();
    long epoch = (newHead == null ? existing.head() : newHead).epoch();
    target.runOperation(onStored -> salvage.storeRecovered(key, lost, epoch, onStored));
  }

  StoredGeneration getGeneration() {
    return generation;
  }

  private Predicate<WriteRecord.Stamp> readObsoleteFilter() {
    var filter = new AtomicReference<Predicate<WriteRecord.Stamp>>();
    visitBackedUpHead(
        backedUp -> {
          var history = new History(key, backedUp.manifest());
          Predicate<WriteRecord.Stamp> isPurged =
              PurgeMarks.createPurgeFilter(source.readLatestState(history));
          filter.set(isPurged.or(write -> history.isKnownToContain(write.position())));
        });
    return requireNonNull(filter.get());
  }

  ObjectKey getKey() {
    return key;
  }

  private void visitBackedUpHead(Consumer<Head> visitor) {
    generation.visitObject(
        key,
        (object, position) ->
            staging.runWithHead(
                object,
                position,
                head -> {
                  visitor.accept(head);
                  return head;
                }));
  }

  private void readPendingWork(Head backedUp) {
    ObjectState state = source.readLatestState(new History(key, backedUp.manifest()));
    wakeUp = WakeUps.findEntry(key, state);
    messageTargets = WakeUps.findMessageTargets(state.scanOutbox(0));
  }

  private void checkTarget(Head backedUp, LoggedWrites loggedWrites, LostHeadOwners owners) {
    existing = recoveryTarget.readHead(loggedWrites);
    Head head = existing.head();
    if (existing.etag() != null && head.equals(Head.ABSENT)) {
      owners.checkDamagedHead(target.readWitness(key));
    } else {
      owners.checkHead(head, target.readWitness(key));
    }
    if (wasRecovered(head, backedUp)) {
      verifyHistory(head);
      isAlreadyRecovered = true;
      return;
    }
    recoveryTarget.checkReplaceable(head);
  }

  /** Reads everything that {@link #copyHistory} needs. */
  private void checkSource(Head backedUp) {
    Manifest manifest = backedUp.manifest();
    target.requireFormat(FormatVersion.ERASURE_LIMIT);
    SnapshotRef cut = manifest.cut();
    if (cut != null && !manifest.startsAtImport()) {
      readSnapshot(backedUp, cut);
    }
    manifest.pinned().forEach(pinned -> readSnapshot(backedUp, pinned));
    long sequence = manifest.getStart().sequence();
    while (sequence < manifest.getLast().sequence()) {
      List<RecordRun> runs = readRuns(backedUp, sequence);

      sequence = runs.getLast().last().sequence();
    }
  }

  private List<RecordRun> readRuns(Head backedUp, long afterSequence) {
    var history = new History(key, backedUp.manifest());
    return source.read(
        callback ->
            source
                .getReader()
                .readRuns(history, afterSequence, Long.MAX_VALUE, BATCH_BYTES, callback));
  }

  private ObjectState readSnapshot(Head backedUp, SnapshotRef snapshot) {
    var history = new History(key, backedUp.manifest());
    var point = new HistoryPoint.AtPosition(snapshot.mark().position());
    return source.read(callback -> source.getReader().readState(history, point, callback));
  }

  private void prepareHead(Head backedUp) {
    ObjectState state = source.readLatestState(new History(key, backedUp.manifest()));
    Head head = existing.head();
    // The revisions continue, so that a later erasure reaches the blobs of a head that was lost.
    long blobRevision =
        target.await(callback -> target.getStore().findLastBlobRevision(key, callback));
    baseRevision = Math.max(blobRevision, Math.max(head.revision(), backedUp.revision()));
    if (head.claim().baseEpoch() > backedUp.claim().baseEpoch()) {
      // Only the witness will show this deletion to a drain.
      target.runOperation(
          onDone ->
              HeadWitness.of(head)
                  .store(target.getBucketClient(), key, FormatVersion.ERASURE_LIMIT, onDone));
    }
    HeadWitness witness = target.readWitness(key);
    long lastEpoch = Math.max(head.epoch(), witness.epoch());
    long firstEpoch =
        Math.max(
            generation.computeUnusedEpoch(target), Math.max(lastEpoch + 1, cluster.firstEpoch()));
    newHead =
        createBase(backedUp, Manifest.EMPTY)
            .advance(copyHistory(backedUp, state), state.getSchemaVersion())
            .forkInto(cluster.clusterId(), firstEpoch)
            .raiseErasureLimit(head.erasureLimit().mergeWith(witness.erasureLimit()));
  }

  /** A restore of the whole cluster leaves the same head as a recovery, however long ago. */
  private void verifyHistory(Head head) {
    try {
      target.<ObjectState>read(
          callback ->
              HistoryVerifier.verify(
                  target.getStore(), new History(key, head.manifest()), callback));
    } catch (BucketSession.HistoryException e) {
      throw new BucketSession.HistoryException(
          "is damaged in the cluster; delete it with --force first: " + e.getMessage());
    }
  }

  private boolean wasRecovered(Head existing, Head backedUp) {
    return existing.owner() == null
        && existing.manifest().getLast().equals(backedUp.manifest().getLast())
        && existing.claim().losses().stream()
            .anyMatch(loss -> loss.incarnation().value().equals(cluster.clusterId()));
  }

  private Manifest copyHistory(Head backedUp, ObjectState latest) {
    Manifest original = backedUp.manifest();
    SnapshotRef cut = original.cut();
    Manifest copy =
        Manifest.createStartingAt(
            cut == null || original.startsAtImport() ? cut : copySnapshot(backedUp, cut));
    while (copy.getLast().sequence() < original.getLast().sequence()) {
      copy = append(backedUp, copy, readRuns(backedUp, copy.getLast().sequence()), null);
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

  private SnapshotRef copySnapshot(Head backedUp, SnapshotRef snapshot) {
    ObjectState state = readSnapshot(backedUp, snapshot);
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
