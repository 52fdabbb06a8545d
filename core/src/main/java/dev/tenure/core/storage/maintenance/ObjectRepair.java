package dev.tenure.core.storage.maintenance;

import static dev.tenure.core.storage.history.HistoryResult.chain;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.BlobUploader;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.HistoryReader;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.HistoryVerifier;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.LossReport;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.Parallel;
import dev.tenure.core.storage.history.Positions;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.history.SnapshotRef;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.core.storage.maintenance.HeadInstaller.Target;
import dev.tenure.core.storage.state.ObjectState;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives a damaged object a head with as much of its history as the bucket still has (R18).
 *
 * <p>Invariant: nothing is deleted before the one CAS of the head, so an interrupted repair can be
 * repeated, and the lost head can still be put back.
 *
 * <p>Thread: the event loop.
 */
public final class ObjectRepair {
  private static final int MAX_ATTEMPT_COUNT = 8;
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  public enum Outcome {
    INTACT,
    REPAIRED,
    /** The lost head was a tombstone, and so is the new one. */
    DELETED,
    REPAIRED_WITH_LOSS,
    /** The object stays damaged. */
    LOSS_NOT_ACCEPTED
  }

  /**
   * What a repair has done.
   *
   * @param position the end of the history that the repair installs
   * @param lastKnownPosition the end of the lost history, as far as anything shows it
   * @param hasAppliedWork false if repeats of what deleted objects of the name applied apply again
   */
  public record Result(
      Outcome outcome,
      Position position,
      Position lastKnownPosition,
      boolean hasAllWrites,
      boolean hasAppliedWork) {}

  private final HistoryStore store;
  private final HistoryConfig config;
  private final HeadInstaller installer;
  private final ObjectKey objectKey;
  private final @Nullable ObjectId id;
  private boolean hasIntactHead;
  private List<String> lostPins = List.of();

  /** The defect of a history whose latest state is readable; null for any other. */
  private @Nullable String historyDefect;

  /** Without an {@code id}, it can only replace a lost tombstone. */
  public ObjectRepair(
      HistoryStore store,
      HistoryConfig config,
      HeadInstaller installer,
      ObjectKey objectKey,
      @Nullable ObjectId id) {
    this.store = store;
    this.config = config;
    this.installer = installer;
    this.objectKey = objectKey;
    this.id = id;
  }

  public void repairObject(boolean acceptsLoss, Consumer<HistoryResult<Result>> callback) {
    repeatOnConflict(1, acceptsLoss, callback);
  }

  /** Returns the names of the pins whose states the finished repair could not keep. */
  public List<String> getLostPins() {
    return lostPins;
  }

  /** A node that does not know of a damaged blob yet claims the head, and releases it again. */
  private void repeatOnConflict(
      int attemptNumber, boolean acceptsLoss, Consumer<HistoryResult<Result>> callback) {
    runAttempt(
        acceptsLoss,
        result -> {
          if (hasIntactHead
              && attemptNumber < MAX_ATTEMPT_COUNT
              && result instanceof Failure<Result> failure
              && failure.cause() == HistoryResult.Cause.CONFLICT) {
            store
                .getScheduler()
                .schedule(
                    RETRY_NANOS, () -> repeatOnConflict(attemptNumber + 1, acceptsLoss, callback));
          } else {
            callback.accept(result);
          }
        });
  }

  private void runAttempt(boolean acceptsLoss, Consumer<HistoryResult<Result>> callback) {

    Consumer<Target> repairIfDamaged =
        target ->
            runIfDamaged(
                target.status(), callback, () -> planRepair(target, acceptsLoss, callback));
    // The first check spares an intact object the refusal because of its owner.
    Runnable prepareTarget =
        () -> installer.prepareTarget(objectKey, id, chain(callback, repairIfDamaged));
    installer
        .owners()
        .classifyHead(
            objectKey, chain(callback, status -> runIfDamaged(status, callback, prepareTarget)));
  }

  private void runIfDamaged(
      HeadStatus status, Consumer<HistoryResult<Result>> callback, Runnable next) {
    hasIntactHead = status instanceof HeadStatus.Intact;
    historyDefect = null;
    lostPins = List.of();
    if (!hasIntactHead) {
      next.run();
      return;
    }
    Head head = status.getHead();
    new HistoryReader(store)
        .readLatestState(
            new History(objectKey, head.manifest()),
            result -> {
              switch (result) {
                case Failure<ObjectState>(var cause, _) when cause == HistoryResult.Cause.DAMAGED ->
                    next.run();
                case Failure<ObjectState> failure -> callback.accept(failure.retype());
                case Success<ObjectState> _ when status.stored().etag() == null ->
                    callback.accept(
                        new Failure<>(HistoryResult.Cause.NOT_IN_HISTORY, "does not exist"));
                case Success<ObjectState> _ -> runIfHistoryIsDamaged(status, callback, next);
              }
            });
  }

  /** A backup also needs the keys that the latest state does not. */
  private void runIfHistoryIsDamaged(
      HeadStatus status, Consumer<HistoryResult<Result>> callback, Runnable next) {
    Head head = status.getHead();
    var intact =
        new Result(Outcome.INTACT, head.getLastPosition(), head.getLastPosition(), true, true);
    HistoryVerifier.verify(
        store,
        new History(objectKey, head.manifest()),
        result -> {
          switch (result) {
            case Failure<ObjectState>(var cause, String message)
                when cause == HistoryResult.Cause.DAMAGED -> {
              historyDefect = message;
              next.run();
            }
            case Failure<ObjectState> failure -> callback.accept(failure.retype());
            case Success<ObjectState> _ ->
                installer.storeMissingWitness(
                    objectKey, status, _ -> callback.accept(new Success<>(intact)));
          }
        });
  }

  private void planRepair(
      Target target, boolean acceptsLoss, Consumer<HistoryResult<Result>> callback) {
    Consumer<HistoryRemains> onRemains =
        remains -> {
          var plan = new RepairPlan(remains);
          if (!plan.mayBeRecreated()) {
            runPlan(target, remains, plan, acceptsLoss, callback);
          } else if (acceptsLoss) {
            var withoutWitness =
                new HeadStatus.Damaged(target.status().stored(), HeadWitness.ABSENT, "");
            readRemains(
                withoutWitness,
                chain(callback, all -> runPlan(target, all, new RepairPlan(all), true, callback)));
          } else {
            callback.accept(
                new Failure<>(
                    HistoryResult.Cause.DAMAGED,
                    "was deleted by an earlier release, but the bucket has writes that an import or a recovery may have stored since; put the lost head back, import or recover it again, give --accept-loss to continue from those writes, or erase them with 'tenure delete --force'"));
          }
        };
    installer
        .owners()
        .salvageLoggedRecords(
            objectKey,
            target.getHead(),
            () -> readRemains(target.status(), chain(callback, onRemains)));
  }

  private void readRemains(HeadStatus status, Consumer<HistoryResult<HistoryRemains>> callback) {
    var remains = new HistoryRemains(store, objectKey, status);
    new SalvageStore(store)
        .readObjectWrites(
            objectKey,
            chain(
                callback,
                salvaged ->
                    remains.readRemains(salvaged, () -> callback.accept(new Success<>(remains)))));
  }

  private void runPlan(
      Target target,
      HistoryRemains remains,
      RepairPlan plan,
      boolean acceptsLoss,
      Consumer<HistoryResult<Result>> callback) {

    Position end = plan.getChain().end();
    Consumer<Outcome> report =
        outcome ->
            callback.accept(
                new Success<>(
                    new Result(
                        outcome,
                        end,
                        plan.getLastKnownPosition(),
                        plan.hasAllWrites(),
                        plan.hasAppliedWork())));
    Consumer<Outcome> install =
        outcome -> installPlan(target, remains, plan, chain(callback, _ -> report.accept(outcome)));
    if (id == null && !plan.isDeleted()) {
      callback.accept(
          new Failure<>(
              HistoryResult.Cause.DAMAGED,
              "is damaged, and the bucket no longer has its name; run 'tenure repair TYPE/NAME'"));
    } else if (historyDefect != null && !(plan.isComplete() && acceptsLoss)) {
      // No plan starts at a delta snapshot, so an incomplete one would drop readable writes.
      callback.accept(
          new Failure<>(
              HistoryResult.Cause.DAMAGED,
              "has its latest state, but a damaged history; put the key back, or %s: %s"
                  .formatted(
                      plan.isComplete()
                          ? "give --accept-loss to delete the history before the damage"
                          : "erase the history with 'tenure purge'",
                      historyDefect)));
    } else if (plan.isComplete() && plan.dropsEarlierWrites() && !acceptsLoss) {
      callback.accept(
          new Failure<>(
              HistoryResult.Cause.DAMAGED,
              "has its latest state, but a gap in its history before %s; put the lost keys back, or give --accept-loss to delete the writes before the gap, and the pinned states that need them"
                  .formatted(SnapshotRef.getMark(plan.getChain().start()).position())));
    } else if (plan.isComplete()) {
      install.accept(plan.isDeleted() ? Outcome.DELETED : Outcome.REPAIRED);
    } else if (acceptsLoss) {
      installer.reportLoss(target, end, () -> install.accept(Outcome.REPAIRED_WITH_LOSS));
    } else {
      report.accept(Outcome.LOSS_NOT_ACCEPTED);
    }
  }

  private void installPlan(
      Target target,
      HistoryRemains remains,
      RepairPlan plan,
      Consumer<HistoryResult<Head>> callback) {
    if (plan.isDeleted()) {
      Head tombstone = target.getHead().createTombstone().withAppliedWork(plan.selectAppliedWork());
      installHead(target, plan, tombstone.skipEpochsBelow(plan.getLostEpoch() + 1), callback);
      return;
    }
    Manifest intactManifest = hasIntactHead ? target.getHead().manifest() : Manifest.EMPTY;
    var uploader = new BlobUploader(store, config, objectKey, target.baseRevision());
    var copier = new ChainCopier(uploader, plan, intactManifest);
    Runnable copyChain =
        () -> copier.copyChain(chain(callback, copy -> installCopy(target, plan, copy, callback)));
    Position end = plan.dropsRemainingHead() ? Position.START : plan.getChain().end();
    remains.salvageWrites(Positions.selectAfter(end), chain(callback, _ -> copyChain.run()));
  }

  /** A node keeps the wake-up entry of a damaged object, so it can precede the head. */
  private void installCopy(
      Target target,
      RepairPlan plan,
      ChainCopier.Copy copy,
      Consumer<HistoryResult<Head>> callback) {
    ObjectState state = copy.state();
    lostPins = copy.listLostPins();
    var content =
        new Head(
            target.baseRevision(),
            id,
            plan.createClaim(),
            state.getSchemaVersion(),
            copy.manifest(),
            target.getHead().erasureLimit(),
            target.getHead().creation());
    Runnable install = () -> installHead(target, plan, content, callback);
    if (state.scanAlarms().hasNext()
        || state.scanOutbox(0).hasNext()
        || LifecycleMarks.needsWakeUp(state)) {
      new WakeUpEntry(objectKey, WakeUpEntry.AT_ONCE)
          .write(store.getBucket(), store.getRandom(), install);
    } else {
      install.run();
    }
  }

  private void installHead(
      Target target, RepairPlan plan, Head content, Consumer<HistoryResult<Head>> callback) {
    Consumer<HistoryResult<StoredHead>> onInstalled =
        chain(callback, stored -> eraseReplacedData(plan, stored.head(), callback));
    if (content.isTombstone()) {
      installer.installHead(target, content, onInstalled);
    } else {
      installer.installFork(
          target.raiseFirstEpoch(plan.getLastKnownPosition().epoch() + 1),
          content,
          Positions.selectAfter(content.getLastPosition()),
          onInstalled);
    }
  }

  private void eraseReplacedData(
      RepairPlan plan, Head head, Consumer<HistoryResult<Head>> callback) {
    Runnable finish = () -> callback.accept(new Success<>(head));
    Parallel.<HistoryCollector.Collected, List<Boolean>, Head>join(
        next -> new HistoryCollector(store).collectGarbage(objectKey, head, next),
        next ->
            new SalvageStore(store)
                .eraseWrites(objectKey, write -> plan.getChain().contains(write.position()), next),
        callback,
        (_, _) -> {
          if (plan.isComplete()) {
            store
                .getBucket()
                .delete(LossReport.getNodeKey(objectKey.toString(), plan.getLostEpoch()), finish);
          } else {
            finish.run();
          }
        });
  }
}
