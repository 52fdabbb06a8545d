package dev.tenure.core.storage.maintenance;

import static dev.tenure.core.storage.history.HistoryResult.chain;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.head.HeadChange.Installation;
import dev.tenure.core.storage.head.HeadCommitter;
import dev.tenure.core.storage.head.HeadResult.Committed;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Cause;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.LossReport;
import dev.tenure.core.storage.history.StoredHead;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives a name a history that no owner has written: that of an import, a full restore, a recovery
 * or a repair. It needs no node, and may run beside a cluster.
 *
 * <p>Invariants: one CAS replaces the head for which {@link OwnerResolver} found no owner. The new
 * head is above the old one, its witness and its blobs, and keeps their erasure limit (R18).
 *
 * <p>Thread: the event loop.
 */
public record HeadInstaller(HistoryStore store, ClusterIdentity cluster, OwnerResolver owners) {
  /**
   * A name without an owner.
   *
   * @param baseRevision the revision for which the new history's blobs are uploaded
   * @param firstEpoch the epoch of the new head, which no earlier head of the name has had
   * @param replacesWrites whether the operator has asked to replace the writes of an intact head
   */
  public record Target(
      ObjectKey key,
      HeadStatus status,
      long baseRevision,
      long firstEpoch,
      boolean replacesWrites) {
    public Target allowReplacement() {
      return new Target(key, status, baseRevision, firstEpoch, true);
    }

    public Head getHead() {
      return status.getHead();
    }

    public Target raiseFirstEpoch(long minEpoch) {
      return new Target(key, status, baseRevision, Math.max(firstEpoch, minEpoch), replacesWrites);
    }
  }

  /** Returns the target of a name in a prefix on which no node has run. */
  public Target createUnusedTarget(ObjectKey key) {
    var status = new HeadStatus.Intact(StoredHead.ABSENT, HeadWitness.ABSENT);
    return createTarget(key, status, Head.ABSENT.revision());
  }

  /**
   * Stores the witness of an intact head without an owner, and reports whether it was missing. An
   * interrupted command leaves such a head, and so did each restore of earlier releases.
   */
  public void storeMissingWitness(ObjectKey key, HeadStatus status, Consumer<Boolean> callback) {
    if (status instanceof HeadStatus.Intact intact && intact.lacksWitness()) {
      new HeadCommitter(store, key)
          .createWitness(HeadWitness.of(status.getHead()), () -> callback.accept(true));
    } else {
      callback.accept(false);
    }
  }

  /** Fails with {@link Cause#CONFLICT} if the object has an owner or a tail. It writes no head. */
  public void prepareTarget(
      ObjectKey key, @Nullable ObjectId id, Consumer<HistoryResult<Target>> callback) {
    owners.resolveOwner(
        key, id, chain(callback, resolution -> prepareResolvedTarget(key, resolution, callback)));
  }

  void prepareResolvedTarget(
      ObjectKey key,
      OwnerResolver.Resolution resolution,
      Consumer<HistoryResult<Target>> callback) {
    HeadStatus status = resolution.status();
    Consumer<Long> onBlobRevision =
        revision -> callback.accept(new Success<>(createTarget(key, status, revision)));
    if (resolution instanceof OwnerResolver.Owned owned) {
      callback.accept(new Failure<>(Cause.CONFLICT, owned.reason()));
    } else if (status instanceof HeadStatus.Damaged) {
      store.findLastBlobRevision(key, onBlobRevision);
    } else {
      onBlobRevision.accept(Head.ABSENT.revision());
    }
  }

  /**
   * Installs the history of {@code content}, and declares every later write as lost.
   *
   * @param isLost selects the writes of the old history that are kept as salvage
   */
  public void installFork(
      Target target,
      Head content,
      Predicate<Position> isLost,
      Consumer<HistoryResult<StoredHead>> callback) {
    Head fork = content.forkInto(cluster.clusterId(), target.firstEpoch() + 1);
    salvageWrites(
        target,
        content.getLastPosition(),
        isLost,
        chain(callback, _ -> installHead(target, fork, callback)));
  }

  /**
   * Keeps a damaged or replaced object's lost writes, whose blobs a new head at {@code end} makes
   * garbage. An intact object has lost nothing before that head, so the caller reports its loss.
   */
  void salvageWrites(
      Target target,
      Position end,
      Predicate<Position> isLost,
      Consumer<HistoryResult<List<Boolean>>> callback) {
    if (target.status() instanceof HeadStatus.Intact && !target.replacesWrites()) {
      callback.accept(new Success<>(List.of()));
      return;
    }
    var remains = new HistoryRemains(store, target.key(), target.status());
    Runnable salvageRemains =
        () -> remains.readRemains(List.of(), () -> remains.salvageWrites(isLost, callback));
    Runnable salvageAll =
        () -> owners.salvageLoggedRecords(target.key(), target.getHead(), salvageRemains);
    if (target.status() instanceof HeadStatus.Intact) {
      salvageAll.run();
    } else {
      reportLoss(target, end, salvageAll);
    }
  }

  /** Stores the report that a node would have stored if it had been asked for the object. */
  public void reportLoss(Target target, Position survivingPosition, Runnable onStored) {
    var lost = new Position(target.status().witness().epoch(), 0);
    long nowMillis = store.getScheduler().getWallMillis();
    new LossReport(target.key().toString(), lost, survivingPosition, nowMillis)
        .store(store.getBucket(), onStored);
  }

  /**
   * Writes {@code content}, whose epoch is at least that of {@code target}, and then its witness.
   * Fails with {@link Cause#CONFLICT} if the head has changed, possibly after this write (R4).
   */
  public void installHead(
      Target target, Head content, Consumer<HistoryResult<StoredHead>> callback) {
    Head previous = target.getHead();
    Head next =
        content
            .withCreation(content.creation() == null ? previous.creation() : content.creation())
            .raiseErasureLimit(target.status().getErasureLimit())
            // The time exceeds the revision of a lost head, which its blobs may not show.
            .advancePast(Math.max(target.baseRevision(), store.getScheduler().getWallMillis()));
    String conflict =
        "was opened, deleted or collected in the cluster during this command; stop its clients, and run this again";
    new HeadCommitter(store, target.key())
        .commit(
            new Installation(target.status().stored(), next),
            result ->
                callback.accept(
                    result instanceof Committed(StoredHead written)
                        ? new Success<>(written)
                        : new Failure<>(Cause.CONFLICT, conflict)));
  }

  private Target createTarget(ObjectKey key, HeadStatus status, long blobRevision) {
    Head head = status.getHead();
    long lastEpoch = Math.max(head.epoch(), status.witness().epoch());
    long minEpoch = Math.max(cluster.firstEpoch(), store.getScheduler().getWallMillis());
    return new Target(
        key,
        status,
        Math.max(head.revision(), blobRevision),
        Math.max(lastEpoch + 1, minEpoch),
        false);
  }
}
