package dev.tenure.core.storage.maintenance;

import static dev.tenure.core.storage.history.HistoryResult.chain;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.storage.history.BlobUploader;
import dev.tenure.core.storage.history.EpochTable;
import dev.tenure.core.storage.history.ErasureLimit;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.HistoryReader;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Cause;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.HostWrites;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.Parallel;
import dev.tenure.core.storage.history.Positions;
import dev.tenure.core.storage.history.RecordBuffer;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.maintenance.HeadInstaller.Target;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.AppliedWorkBuilder;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Creates the objects of a file in a {@link CreationBatch}. It never changes an object that has
 * writes or an owner, so it may run beside a cluster, and may be repeated.
 *
 * <p>Thread: the event loop.
 */
public final class ObjectImporter {
  public static final String PRINCIPAL = "tenure:import";

  /** One JSON object of a file. */
  public sealed interface Line {
    ObjectKey key();

    long getByteCount();
  }

  /**
   * One object to create.
   *
   * @param exportedPosition the import continues its sequence in a higher epoch, so that it reuses
   *     no position that a client of the exported object holds (P3)
   * @param batches at least one
   * @param appliedWork what the deleted objects of the exported name had applied
   * @param erasureLimit the purges that the exported object had committed
   */
  public record Source(
      ObjectId id,
      int schemaVersion,
      Position exportedPosition,
      List<OperationBatch> batches,
      AppliedWork appliedWork,
      ExportedEpochs epochs,
      ErasureLimit erasureLimit)
      implements Line {
    public Source(
        ObjectId id,
        int schemaVersion,
        Position exportedPosition,
        List<OperationBatch> batches,
        AppliedWork appliedWork) {
      this(
          id,
          schemaVersion,
          exportedPosition,
          batches,
          appliedWork,
          ExportedEpochs.NONE,
          ErasureLimit.NONE);
    }

    @Override
    public ObjectKey key() {
      return ObjectKey.of(id);
    }

    @Override
    public long getByteCount() {
      return batches.stream().mapToLong(OperationBatch::estimateBytes).sum()
          + appliedWork.getHeapBytes();
    }
  }

  /** A name that was deleted in {@code epoch}, and whose work must not apply again (R16). */
  public record DeletedName(ObjectKey key, long epoch, AppliedWork appliedWork) implements Line {
    @Override
    public long getByteCount() {
      return appliedWork.getHeapBytes();
    }
  }

  public enum Outcome {
    /** The name is vacant. Only a check reports this. */
    MISSING,
    CREATED,
    /** This batch has created the object, or its history starts with the same import. */
    ALREADY_IMPORTED,
    /** This batch has created the object, and it was deleted since. */
    DELETED_SINCE
  }

  private final CreationBatch batch;
  private final HistoryStore store;
  private final HistoryConfig config;

  /** One listing serves all vacant names of the file. */
  private @Nullable Pending<Set<ObjectKey>> salvagedKeys;

  public ObjectImporter(CreationBatch batch, HistoryConfig config) {
    this.batch = batch;
    this.store = batch.getInstaller().store();
    this.config = config;
  }

  /** Like {@link #importObject}, and writes nothing. */
  public void checkObject(Source source, Consumer<HistoryResult<Outcome>> callback) {
    findTarget(source, callback, (_, _) -> callback.accept(new Success<>(Outcome.MISSING)));
  }

  /** Fails with {@link Cause#CONFLICT} for an object that has an owner or other writes. */
  public void importObject(Source source, Consumer<HistoryResult<Outcome>> callback) {
    findTarget(
        source,
        callback,
        (target, isLost) ->
            batch
                .getInstaller()
                .salvageWrites(
                    target,
                    source.exportedPosition(),
                    isLost,
                    chain(callback, _ -> createObject(source, target, callback))));
  }

  /**
   * Stores a tombstone, and reports whether it has. It leaves a name alone that is in use, is
   * damaged, or has applied work of its own.
   */
  public void importTombstone(DeletedName name, Consumer<HistoryResult<Boolean>> callback) {
    Consumer<CreationBatch.Occupant> onOccupant =
        occupant -> {
          if (occupant instanceof CreationBatch.Vacant(Target vacant)
              && vacant.status() instanceof HeadStatus.Intact
              && !vacant.getHead().isLive()
              && vacant.getHead().claim().appliedWork().isEmpty()) {
            Target target = vacant.raiseFirstEpoch(name.epoch());
            Head tombstone =
                Head.ABSENT
                    .skipEpochsBelow(target.firstEpoch() + 1)
                    .withAppliedWork(name.appliedWork());
            batch.installHead(target, tombstone, HistoryResult.map(callback, _ -> true));
          } else {
            callback.accept(new Success<>(false));
          }
        };
    batch.findOccupant(name.key(), null, chain(callback, onOccupant));
  }

  private void findTarget(
      Source source,
      Consumer<HistoryResult<Outcome>> callback,
      BiConsumer<Target, Predicate<Position>> onVacant) {
    Consumer<CreationBatch.Occupant> onOccupant =
        occupant -> {
          switch (occupant) {
            case CreationBatch.Vacant(Target target) ->
                selectLostWrites(
                    source,
                    target.raiseFirstEpoch(source.exportedPosition().epoch() + 1),
                    callback,
                    onVacant);
            case CreationBatch.Installed installed ->
                callback.accept(
                    new Success<>(
                        installed.isDeleted() ? Outcome.DELETED_SINCE : Outcome.ALREADY_IMPORTED));
            case CreationBatch.Written(HeadStatus.Damaged damaged) ->
                callback.accept(
                    new Failure<>(
                        Cause.CONFLICT,
                        "is damaged, and its remaining head has writes; run 'tenure repair', or delete it with --force to replace it: "
                            + damaged.reason()));
            case CreationBatch.Written(HeadStatus status) ->
                compareFirstRecords(source, status.getHead().manifest(), callback);
            case CreationBatch.Busy(OwnerResolver.Owned owner) ->
                callback.accept(new Failure<>(Cause.CONFLICT, owner.reason()));
          }
        };
    batch.findOccupant(source.key(), source.id(), chain(callback, onOccupant));
  }

  /** Fails if salvage cannot keep the name's salvaged writes, or the state of its lost head. */
  private void selectLostWrites(
      Source source,
      Target target,
      Consumer<HistoryResult<Outcome>> onFailure,
      BiConsumer<Target, Predicate<Position>> onSelected) {
    Position end = source.exportedPosition();
    if (target.status() instanceof HeadStatus.Intact) {
      checkSalvageErasure(
          source,
          target,
          refuseLoss(
              "has writes that salvage cannot keep, because they precede a purge in the export's cluster; save the output of 'tenure salvage --json', and erase them with 'tenure salvage --discard'",
              onFailure,
              () -> onSelected.accept(target, Positions.selectAfter(end))));
      return;
    }
    EpochTable epochs = source.epochs().table();
    ReplacedHistory.readHistory(
        store,
        target,
        end,
        replaced -> {
          Predicate<Position> isLost =
              replaced
                  .findLostWrites(
                      last ->
                          Optional.ofNullable(epochs.findSurvivingPosition(last, end.sequence())))
                  .orElse(Positions.selectAfter(end));
          checkLoss(
              source,
              target,
              replaced,
              isLost,
              refuseLoss(
                  "is damaged, and has a later state that salvage cannot keep, because its records are missing, purged, expired or imported, or precede a purge in the export's cluster; run 'tenure repair', or delete it with --force to replace it",
                  onFailure,
                  () -> onSelected.accept(target, isLost)));
        });
  }

  private static Consumer<HistoryResult<Boolean>> refuseLoss(
      String message, Consumer<HistoryResult<Outcome>> onFailure, Runnable onNoLoss) {
    return chain(
        onFailure,
        losesWrites -> {
          if (losesWrites) {
            onFailure.accept(new Failure<>(Cause.CONFLICT, message));
          } else {
            onNoLoss.run();
          }
        });
  }

  /** Reports whether the import destroys a write that neither it nor the salvage has. */
  private void checkLoss(
      Source source,
      Target target,
      ReplacedHistory replaced,
      Predicate<Position> isLost,
      Consumer<HistoryResult<Boolean>> callback) {
    Consumer<Boolean> onCompared =
        losesState -> {
          if (losesState) {
            callback.accept(new Success<>(true));
          } else {
            checkSalvageErasure(source, target, callback);
          }
        };
    if (replaced.importRanges().isEmpty()) {
      onCompared.accept(
          !replaced.isImportOfEnd() && replaced.losesWrites(isLost, source.erasureLimit()));
      return;
    }
    Parallel.<HistoryRemains.Range, List<WriteRecord>>map(
        replaced.importRanges(),
        1,
        HistoryRemains.Range::readRecords,
        chain(
            callback,
            runs -> {
              var records =
                  new TreeSet<>(Comparator.comparing(WriteRecord::position, Positions.WRITE_ORDER));
              runs.forEach(records::addAll);
              store.compute(
                  () -> !isSameImport(source, List.copyOf(records), true),
                  chain(callback, onCompared));
            }));
  }

  private void checkSalvageErasure(
      Source source, Target target, Consumer<HistoryResult<Boolean>> callback) {
    long endSequence = source.exportedPosition().sequence();
    Predicate<Position> isExported =
        position ->
            position.equals(source.epochs().table().findSurvivingPosition(position, endSequence));
    Runnable check =
        () ->
            ReplacedHistory.checkSalvageErasure(
                store, target, source.erasureLimit(), isExported, callback);
    if (target.status() instanceof HeadStatus.Damaged
        || source.erasureLimit().equals(ErasureLimit.NONE)) {
      check.run();
      return;
    }
    if (salvagedKeys == null) {
      salvagedKeys = new Pending<>();
      new SalvageStore(store).listObjectKeys(salvagedKeys::complete);
    }
    salvagedKeys.await(
        keys -> {
          if (keys.contains(target.key())) {
            check.run();
          } else {
            callback.accept(new Success<>(false));
          }
        });
  }

  private void createObject(
      Source source, Target target, Consumer<HistoryResult<Outcome>> callback) {
    long sequence = source.exportedPosition().sequence();
    long nowMillis = store.getScheduler().getWallMillis();
    Head base = target.getHead().continueAfter(new Position(target.firstEpoch() - 1, sequence));
    Consumer<Manifest> installHead =
        manifest ->
            batch.installHead(
                target,
                base.advance(manifest, source.schemaVersion())
                    .withAppliedWork(mergeAppliedWork(source, target.getHead(), nowMillis))
                    .raiseErasureLimit(source.erasureLimit())
                    .withNewEpoch(source.id(), null, target.firstEpoch()),
                result -> {
                  switch (result) {
                    case Success<StoredHead> _ -> callback.accept(new Success<>(Outcome.CREATED));
                    case Failure<StoredHead> failure when failure.cause() == Cause.CONFLICT ->
                        importObject(source, callback);
                    case Failure<StoredHead> failure -> callback.accept(failure.retype());
                  }
                });
    store
        .getScheduler()
        .runInBackground(
            () -> {
              var buffer = new RecordBuffer(base.manifest().getStart(), config.chunkBytes());
              HostWrites.createRecords(
                      new Position(target.firstEpoch(), sequence + 1),
                      nowMillis,
                      source.schemaVersion(),
                      source.epochs().addToImport(source.batches(), source.exportedPosition()))
                  .forEach(record -> buffer.add(record, record.encode()));
              return buffer.getRuns();
            },
            runs ->
                new BlobUploader(store, config, target.key(), target.baseRevision())
                    .appendRuns(base.manifest(), runs, installHead));
  }

  /**
   * An export may have messages in its outboxes that the deleted object has applied since, and that
   * the imported state lacks.
   */
  private static AppliedWork mergeAppliedWork(Source source, Head replaced, long nowMillis) {
    AppliedWork deleted = replaced.claim().appliedWork();
    return deleted.isEmpty()
        ? source.appliedWork()
        : new AppliedWorkBuilder(source.appliedWork(), "", nowMillis)
            .addWork(deleted, source.exportedPosition().sequence() == 0)
            .build();
  }

  /** Recognizes the import of a finished batch, of another file, or of a format before 5. */
  private void compareFirstRecords(
      Source source, Manifest manifest, Consumer<HistoryResult<Outcome>> callback) {
    Consumer<Boolean> onCompared =
        isEqual ->
            callback.accept(
                isEqual
                    ? new Success<>(Outcome.ALREADY_IMPORTED)
                    : new Failure<>(
                        Cause.CONFLICT,
                        "exists with other content; delete it first to replace it, which erases the writes that 'tenure salvage' lists for it"));
    if (manifest.cut() != null && !manifest.startsAtImport()) {
      onCompared.accept(false);
      return;
    }
    long tableBytes =
        source.epochs().createBatch(StateSnapshot.EMPTY).stream()
            .mapToLong(OperationBatch::estimateBytes)
            .sum();
    long maxBytes = 3 * (source.getByteCount() + tableBytes) + 1024L * source.batches().size();
    new HistoryReader(store)
        .readRecords(
            new History(source.key(), manifest),
            manifest.getStart().sequence(),
            maxBytes,
            chain(
                callback,
                records ->
                    store.compute(
                        () -> isSameImport(source, records, false), chain(callback, onCompared))));
  }

  /** {@code acceptsPrefix} is for records whose successors a lost head may have held. */
  private static boolean isSameImport(
      Source source, List<WriteRecord> stored, boolean acceptsPrefix) {
    List<WriteRecord> records =
        stored.stream()
            .map(
                record ->
                    record.withOperations(
                        record.operations().stream()
                            .filter(each -> !ExportedEpochs.isImportKey(each))
                            .toList()))
            .toList();
    WriteRecord first = records.getFirst();
    var batches = new ArrayList<>(source.batches());
    // The previous release imports the epoch table of an export as a record.
    for (int index = 0; index < records.size() && index <= batches.size(); index++) {
      List<Operation> operations = records.get(index).operations();
      if (operations.size() == 1 && ExportedEpochs.isTable(operations.getFirst())) {
        batches.add(index, new OperationBatch(PRINCIPAL, operations));
      }
    }
    List<WriteRecord> expected =
        HostWrites.createRecords(
            first.position(), first.timeMillis(), source.schemaVersion(), batches);
    long importedCount =
        records.stream()
            .takeWhile(record -> record.position().epoch() == first.position().epoch())
            .count();
    return (acceptsPrefix ? importedCount <= expected.size() : importedCount == expected.size())
        && IntStream.range(0, (int) importedCount)
            .allMatch(
                index -> Arrays.equals(expected.get(index).encode(), records.get(index).encode()));
  }
}
