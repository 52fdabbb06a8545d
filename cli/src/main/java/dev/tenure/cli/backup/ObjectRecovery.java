package dev.tenure.cli.backup;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.admin.AdminClient;
import dev.tenure.cli.admin.OwnerOptions;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.CommandEnvironment;
import dev.tenure.cli.scan.ErasureRequests;
import dev.tenure.cli.scan.WakeUps;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.PurgeMarks;
import dev.tenure.core.storage.history.BlobId;
import dev.tenure.core.storage.history.BlobUploader;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.ErasureLimit;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryVerifier;
import dev.tenure.core.storage.history.LossEntry;
import dev.tenure.core.storage.history.LossReport;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.Positions;
import dev.tenure.core.storage.history.RecordRun;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.history.SnapshotRef;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.core.storage.maintenance.CreationBatch;
import dev.tenure.core.storage.maintenance.CreationBatch.Busy;
import dev.tenure.core.storage.maintenance.CreationBatch.Installed;
import dev.tenure.core.storage.maintenance.CreationBatch.Occupant;
import dev.tenure.core.storage.maintenance.CreationBatch.Vacant;
import dev.tenure.core.storage.maintenance.CreationBatch.Written;
import dev.tenure.core.storage.maintenance.HeadInstaller;
import dev.tenure.core.storage.maintenance.HeadInstaller.Target;
import dev.tenure.core.storage.maintenance.OwnerResolver;
import dev.tenure.core.storage.maintenance.ReplacedHistory;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.node.common.OperatorException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Puts one object of a backup, with its history and its pins, into a cluster that may be running.
 *
 * <p>Invariant: the blobs get new ids (see {@link BlobId}), because the erasure of a deletion may
 * still be removing those with the old ones.
 *
 * <p>Thread: one at a time, which calls the methods in order.
 */
final class ObjectRecovery {
  private static final long BATCH_BYTES = 16 << 20;

  /** Exceeds a node's default idle timeout. */
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(90);

  private static final Duration KEPT_CLAIM_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration PAUSE_DELAY =
      ActorConfig.createDefault().wakeUpScanInterval().plusSeconds(2);
  private static final int MAX_REFUSAL_COUNT = 2;
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final StoredGeneration generation;
  private final HistoryStaging staging;
  private final BucketSession source;
  private final BucketSession target;
  private final ObjectId id;
  private final Replacement replacement;
  private final ObjectKey key;
  private final long startNanos = CommandEnvironment.getCurrent().getMonotonicNanos();
  private final HistoryConfig config = HistoryConfig.createDefault();
  private Position position;
  private boolean hasSelectedWrites = true;
  private boolean isOutdated;
  private Predicate<Position> isLost = _ -> false;
  private @Nullable Occupant occupant;
  private @Nullable Head newHead;
  private Optional<WakeUpEntry> wakeUp = Optional.empty();

  /** The end of the history that an earlier run has installed. */
  private Optional<Position> earlierRunPosition = Optional.empty();

  ObjectRecovery(
      StoredGeneration generation, BucketSession target, ObjectId id, Replacement replacement) {
    this.replacement = replacement;
    this.generation = generation;
    this.staging = new HistoryStaging(generation.getSession());
    this.source = staging.getSession();
    this.target = target;
    this.id = id;
    this.key = ObjectKey.of(id);
    this.position = requireNonNull(generation.getItems().get(key)).position();
  }

  /**
   * Selects the state to recover, which precedes a deletion that the generation has not finished.
   * It is empty if that state has no write.
   */
  Optional<Position> selectPosition() {
    try {
      generation.visitObject(
          key,
          (object, last) -> {
            var requests = new ErasureRequests(source, object);
            position =
                requests.excludeLateRequest(
                    requests.excludeDeletion(last), generation.getGeneration().timeMillis());
          });
    } catch (BucketSession.HistoryException e) {
      // The upload reports the damage.
    }
    return Optional.of(position).filter(selected -> selected.sequence() > 0);
  }

  void readPendingWork() {
    visitBackedUpHead(
        backedUp ->
            wakeUp =
                WakeUps.findEntry(
                    key, source.readLatestState(new History(key, backedUp.manifest()))));
  }

  Optional<WakeUpEntry> getWakeUp() {
    return wakeUp;
  }

  /**
   * Checks that the object may be recovered and that its copy is readable. It writes nothing.
   *
   * @param pauseNanos the monotonic time since which a replaced object's wake-ups are paused
   */
  void checkRecovery(CreationBatch batch, @Nullable AdminClient admin, long pauseNanos) {
    visitBackedUpHead(
        backedUp -> {
          occupant =
              checkOccupant(
                  batch.getInstaller(), waitForRelease(batch, admin, pauseNanos), backedUp);
          if (occupant instanceof Vacant(Target vacant)) {
            isLost = selectLostWrites(vacant, backedUp);
            checkSource(backedUp);
          } else if (isDeletedSince()) {
            isOutdated = replacement != Replacement.NONE;
          } else {
            compareInstalledHistory();
          }
        });
  }

  /** The run that has installed it may be old, and may have had another source. */
  private void compareInstalledHistory() {
    StoredObject current = target.readObjectOrTombstone(key, Function.identity());
    Position last = current.history().getLast().position();
    long epoch = ((Installed) requireNonNull(occupant)).epoch();
    earlierRunPosition =
        current.head().claim().losses().stream()
            .filter(loss -> loss.epoch() == epoch)
            .map(LossEntry::survivingPosition)
            .findFirst();
    hasSelectedWrites =
        findSurvivingPosition(target, current.history(), position)
            .or(() -> earlierRunPosition)
            .equals(Optional.of(position));
    boolean isUnchanged = last.equals(position) && current.head().owner() == null;
    isOutdated = !hasSelectedWrites || (replacement != Replacement.NONE && !isUnchanged);
  }

  /** Whether the object has the writes of the selected state, and is not deleted. */
  boolean hasSelectedWrites() {
    return isInstalled() && !isDeletedSince() && hasSelectedWrites;
  }

  /** Whether an earlier run has recovered the object, and it is not what this run should leave. */
  boolean isOutdated() {
    return isOutdated;
  }

  /** Uploads all but the head. */
  void uploadHistory() {
    if (occupant instanceof Vacant) {
      visitBackedUpHead(this::prepareHead);
    }
  }

  /** Creates the object, unless an earlier run has. */
  void writeHead(CreationBatch batch) {
    if (occupant instanceof Vacant(Target vacant)) {
      Target raised = vacant.raiseFirstEpoch(generation.computeUnusedEpoch(target));
      try {
        target.<StoredHead>read(
            callback -> batch.installFork(raised, requireNonNull(newHead), isLost, callback));
        occupant = new Installed(raised.firstEpoch(), false);
      } catch (BucketSession.HistoryException e) {
        // A claim may have followed the write before its answer arrived (R4).
        occupant = findOccupant(batch);
        if (!(occupant instanceof Installed)) {
          throw e;
        }
      }
      if (vacant.replacesWrites() && vacant.status() instanceof HeadStatus.Intact) {
        Position end = requireNonNull(newHead).getLastPosition();
        target.runOperation(onStored -> batch.getInstaller().reportLoss(vacant, end, onStored));
      }
    }
  }

  /** An earlier run may have ended between its head and the report of the replaced writes. */
  void storeMissingLossReport(CreationBatch batch, boolean hasSalvage) {
    boolean mayHaveLostWrites =
        replacement == Replacement.WITH_LOSS || (replacement != Replacement.NONE && hasSalvage);
    if (!mayHaveLostWrites || earlierRunPosition.isEmpty()) {
      return;
    }
    Position end = earlierRunPosition.get();
    if (target.listKeys(LossReport.PREFIX + key).stream()
        .flatMap(each -> target.readKey(each, body -> LossReport.decode(each, body)).stream())
        .filter(stored -> stored.timeMillis() >= batch.getStartMillis())
        .noneMatch(stored -> stored.survivingPosition().equals(end))) {
      // The epoch of the replaced writes is unknown by now, and no other replacement has this
      // bound.
      var lost = new Position(((Installed) requireNonNull(occupant)).epoch() - 1, 0);
      long nowMillis = target.getStore().getScheduler().getWallMillis();
      var report = new LossReport(key.toString(), lost, end, nowMillis);
      target.runOperation(onStored -> report.store(target.getBucketClient(), onStored));
    }
  }

  boolean isInstalled() {
    return occupant instanceof Installed;
  }

  /** Whether an earlier run has recovered the object, and it was deleted since. */
  boolean isDeletedSince() {
    return occupant instanceof Installed installed && installed.isDeleted();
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
    long epoch = ((Installed) requireNonNull(occupant)).epoch();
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
              PurgeMarks.getLimit(source.readLatestState(history))::isPurged;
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
        (object, _) ->
            staging.runWithHead(
                object,
                position,
                head -> {
                  visitor.accept(head);
                  return head;
                }));
  }

  private Occupant findOccupant(CreationBatch batch) {
    return target.read(callback -> batch.findOccupant(key, id, callback));
  }

  /**
   * A deletion would be faster, but it also erases salvaged writes, and those that browsers have
   * stored.
   */
  private Occupant waitForRelease(
      CreationBatch batch, @Nullable AdminClient admin, long pauseNanos) {
    CommandEnvironment environment = CommandEnvironment.getCurrent();
    OwnerResolver owners = batch.getInstaller().owners();
    Occupant found = findOccupant(batch);
    int refusalCount = 0;
    while (true) {
      boolean isOpen = isOpen(owners, found);
      if (!isOpen && !mayBeWoken(found, pauseNanos)) {
        break;
      }
      if (isOpen && admin != null) {
        refusalCount = requestRelease(admin, refusalCount);
      }
      // A node keeps the claim of an idle object with writes for its --claim-timeout.
      boolean keepsClaim = isOpen && admin == null && found instanceof Written;
      long elapsedNanos = environment.getMonotonicNanos() - startNanos;
      if (keepsClaim && elapsedNanos >= KEPT_CLAIM_TIMEOUT.toNanos()) {
        throw new BucketSession.HistoryException(
            "is open on a node; stop its clients, and give --admin-url so that the node releases it");
      } else if (elapsedNanos >= RELEASE_TIMEOUT.toNanos()) {
        break;
      }
      environment.sleep(POLL_INTERVAL);
      found = findOccupant(batch);
    }
    return found;
  }

  /** A node sees the pause only in its next scan. */
  private boolean mayBeWoken(Occupant found, long pauseNanos) {
    return replacement != Replacement.NONE
        && found instanceof Written(HeadStatus status)
        && status.stored().head().claim().indexedWakeUpMillis() != Long.MAX_VALUE
        && CommandEnvironment.getCurrent().getMonotonicNanos() - pauseNanos < PAUSE_DELAY.toNanos();
  }

  /** Returns the new count of consecutive refusals. One may only mean that a deletion has ended. */
  private int requestRelease(AdminClient admin, int refusalCount) {
    try {
      OwnerOptions.runCommand(admin, id, "release", Map.of());
      return 0;
    } catch (OperatorException e) {
      if (refusalCount < MAX_REFUSAL_COUNT) {
        return refusalCount + 1;
      }
      throw new BucketSession.HistoryException("was not released: " + e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new OperatorException("interrupted during the release of " + id, e);
    }
  }

  private boolean isOpen(OwnerResolver owners, Occupant found) {
    return switch (found) {
      case Busy(OwnerResolver.Owned(HeadStatus.Intact status, _)) ->
          status.stored().head().owner() != null;
      case Written(HeadStatus.Intact status) when replacement != Replacement.NONE ->
          target.<OwnerResolver.Resolution>read(callback -> owners.resolveOwner(key, callback))
              instanceof OwnerResolver.Owned;
      default -> false;
    };
  }

  /** Salvage keeps only records, so this throws if the cluster's state depends on others. */
  private Predicate<Position> selectLostWrites(Target vacant, Head backedUp) {
    Position end = backedUp.getLastPosition();
    boolean isDamaged = vacant.status() instanceof HeadStatus.Damaged;
    if (!isDamaged && !vacant.replacesWrites()) {
      if (replacement != Replacement.WITH_LOSS
          && erasesSalvage(vacant, backedUp, readErasureLimit(backedUp))) {
        throw new BucketSession.HistoryException(
            "has writes that salvage cannot keep, because they precede an erasure or the creation in the backup's cluster; save the output of 'tenure salvage --json', and give them up with --replace --accept-loss");
      }
      return Positions.selectAfter(end);
    }
    ReplacedHistory replaced =
        target.await(
            callback -> ReplacedHistory.readHistory(target.getStore(), vacant, end, callback));
    Optional<Predicate<Position>> filter =
        replaced.findLostWrites(
            last -> findSurvivingPosition(source, new History(key, backedUp.manifest()), last));
    if (replacement != Replacement.WITH_LOSS
        && losesWrites(vacant, backedUp, replaced, filter.orElse(_ -> true))) {
      throw new BucketSession.HistoryException(
          "has a later state in the cluster that salvage cannot keep, because its records are missing, purged, expired or imported, or precede an erasure or the creation in the backup's cluster; run 'tenure %s', or give it up with --replace --accept-loss"
              .formatted(isDamaged ? "repair" : "export"));
    }
    return filter.orElse(Positions.selectAfter(end));
  }

  private boolean losesWrites(
      Target vacant, Head backedUp, ReplacedHistory replaced, Predicate<Position> isLost) {
    ErasureLimit newLimit = readErasureLimit(backedUp);
    return replaced.losesWrites(isLost, newLimit) || erasesSalvage(vacant, backedUp, newLimit);
  }

  private ErasureLimit readErasureLimit(Head backedUp) {
    ObjectState state = source.readLatestState(new History(key, backedUp.manifest()));
    return backedUp.erasureLimit().mergeWith(PurgeMarks.getLimit(state));
  }

  private boolean erasesSalvage(Target vacant, Head backedUp, ErasureLimit newLimit) {
    var history = new History(key, backedUp.manifest());
    return target.<Boolean>read(
        callback ->
            ReplacedHistory.checkSalvageErasure(
                target.getStore(), vacant, newLimit, history::isKnownToContain, callback));
  }

  /** The result is empty if that part of the history has expired. */
  private static Optional<Position> findSurvivingPosition(
      BucketSession session, History history, Position last) {
    HistoryResult<Position> result =
        session.await(
            callback -> session.getReader().findSurvivingPosition(history, last, callback));
    return switch (result) {
      case HistoryResult.Success<Position>(Position surviving) -> Optional.of(surviving);
      case HistoryResult.Failure<Position>(var cause, _)
          when cause == HistoryResult.Cause.EXPIRED ->
          Optional.empty();
      case HistoryResult.Failure<Position> failure ->
          throw new BucketSession.HistoryException(failure.message());
    };
  }

  /** Returns {@link Vacant} or {@link Installed}, and throws if a recovery would drop a write. */
  private Occupant checkOccupant(HeadInstaller installer, Occupant found, Head backedUp) {
    if (found instanceof Busy(OwnerResolver.Owned owner)) {
      throw new BucketSession.HistoryException(owner.reason());
    }
    if (!(found instanceof Written(HeadStatus status))) {
      return found;
    }
    Head head = status.stored().head();
    if (replacement != Replacement.NONE) {
      return new Vacant(
          target
              .<Target>read(callback -> installer.prepareTarget(key, id, callback))
              .allowReplacement());
    }
    if (status instanceof HeadStatus.Damaged) {
      if (new History(key, backedUp.manifest()).isKnownToContain(head.getLastPosition())) {
        return new Vacant(target.read(callback -> installer.prepareTarget(key, id, callback)));
      }
      throw new BucketSession.HistoryException(
          "is damaged in the cluster, and its remaining head has writes that the backup lacks; run 'tenure repair', or give --replace");
    }
    if (wasRecovered(head, backedUp, installer.cluster())) {
      verifyHistory(head);
      return new Installed(head.epoch(), false);
    }
    throw new BucketSession.HistoryException(
        "exists in the cluster; --replace replaces it, and keeps its writes for 'tenure salvage'");
  }

  /** Reads everything that {@link #copyHistory} needs. */
  private void checkSource(Head backedUp) {
    Manifest manifest = backedUp.manifest();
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
    newHead =
        backedUp
            .advance(copyHistory(backedUp, state), state.getSchemaVersion())
            .raiseErasureLimit(PurgeMarks.getLimit(state));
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
          "is damaged in the cluster; give --replace: " + e.getMessage());
    }
  }

  private static boolean wasRecovered(Head existing, Head backedUp, ClusterIdentity cluster) {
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
      copy = append(copy, readRuns(backedUp, copy.getLast().sequence()), null);
    }
    if (copy.isSnapshotDue(0, config)) {
      copy = append(copy, List.of(), latest.snapshot());
    }
    return copy.withEpochs(original.epochs())
        .withPinned(
            original.pinned().stream().map(pinned -> copySnapshot(backedUp, pinned)).toList());
  }

  private SnapshotRef copySnapshot(Head backedUp, SnapshotRef snapshot) {
    ObjectState state = readSnapshot(backedUp, snapshot);
    return target.read(
        callback -> createUploader().storeSnapshot(snapshot.mark(), state.snapshot(), callback));
  }

  private Manifest append(Manifest base, List<RecordRun> runs, @Nullable StateSnapshot state) {
    return target.await(
        callback -> createUploader().appendRuns(base, runs, state, config.inlineBytes(), callback));
  }

  private BlobUploader createUploader() {
    long baseRevision = ((Vacant) requireNonNull(occupant)).target().baseRevision();
    return new BlobUploader(target.getStore(), config, key, baseRevision);
  }
}
