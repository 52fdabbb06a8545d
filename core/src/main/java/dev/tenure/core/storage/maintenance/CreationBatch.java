package dev.tenure.core.storage.maintenance;

import static dev.tenure.core.storage.history.HistoryResult.chain;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.model.Sha256;
import dev.tenure.core.storage.history.BatchRecord;
import dev.tenure.core.storage.history.BatchRecord.State;
import dev.tenure.core.storage.history.BatchStore;
import dev.tenure.core.storage.history.CreationMark;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Cause;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.wire.ByteReader;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The objects that one import or recovery creates, over all the runs that it takes (R21).
 *
 * <p>Invariants: the batch's key is stored before its first head. No object of a staged batch runs
 * before {@link #commit}, so none sends to a name that is still to be replaced. After the commit,
 * the batch installs no name a second time.
 *
 * <p>Thread: the event loop.
 */
public final class CreationBatch {
  /** What a name holds, as this batch sees it. */
  public sealed interface Occupant {}

  /** No owner, and no write that anybody has seen and not deleted. */
  public record Vacant(HeadInstaller.Target target) implements Occupant {}

  /** This batch has installed the name in {@code epoch}. It may have run since. */
  public record Installed(long epoch, boolean isDeleted) implements Occupant {}

  /** Another history. */
  public record Written(HeadStatus status) implements Occupant {}

  /** An owner or a tail, and no write in the head. */
  public record Busy(OwnerResolver.Owned owner) implements Occupant {}

  private final HeadInstaller installer;
  private final BatchStore batches;
  private final BatchRecord record;
  private @Nullable Pending<Boolean> isStored;

  private CreationBatch(HeadInstaller installer, BatchRecord record) {
    this.installer = installer;
    this.batches = new BatchStore(installer.store());
    this.record = record;
  }

  /**
   * Resumes the open batch of {@code sourceDigest}, or else starts one. It writes nothing.
   *
   * @param hasPendingWork whether an object has an alarm or an outbox, so that the batch is staged
   */
  public static void openBatch(
      HeadInstaller installer,
      String command,
      byte[] sourceDigest,
      boolean hasPendingWork,
      Consumer<HistoryResult<CreationBatch>> callback) {
    byte[] attemptDigest = Sha256.computeDigest(sourceDigest);
    var reader = new ByteReader(attemptDigest);
    var id = new UUID(reader.readLong(), reader.readLong());
    long nowMillis = installer.store().getScheduler().getWallMillis();
    State state = hasPendingWork ? State.STAGING : State.COMMITTED;
    Consumer<Optional<BatchRecord>> onRecord =
        found -> {
          BatchRecord record =
              found.orElseGet(() -> new BatchRecord(id, command, nowMillis, state));
          if (record.state().isFinal()) {
            openBatch(installer, command, attemptDigest, hasPendingWork, callback);
          } else {
            callback.accept(new Success<>(new CreationBatch(installer, record)));
          }
        };
    new BatchStore(installer.store()).readBatch(id, chain(callback, onRecord));
  }

  /** Returns when the first run of this batch started. */
  public long getStartMillis() {
    return record.startMillis();
  }

  public HeadInstaller getInstaller() {
    return installer;
  }

  /** It writes no head. {@code id} is null for a deleted name. */
  public void findOccupant(
      ObjectKey key, @Nullable ObjectId id, Consumer<HistoryResult<Occupant>> callback) {
    installer
        .owners()
        .resolveOwner(key, id, chain(callback, resolution -> readMark(key, resolution, callback)));
  }

  /** The batch is read after the head, so a head of an uncommitted one has never run. */
  private void readMark(
      ObjectKey key,
      OwnerResolver.Resolution resolution,
      Consumer<HistoryResult<Occupant>> callback) {
    Head head = resolution.status().getHead();
    CreationMark mark = head.creation();
    if (mark == null || resolution.status() instanceof HeadStatus.Damaged) {
      reportOccupant(key, resolution, false, callback);
      return;
    }
    batches.findUncommittedBatch(
        mark.batchId(),
        chain(
            callback,
            uncommitted -> {
              boolean isStaged = uncommitted.isPresent() && mark.isUnclaimedIn(head);
              if (mark.batchId().equals(record.id()) && (isStaged || uncommitted.isEmpty())) {
                boolean isDeleted = head.erasureLimit().deletedEpoch() >= mark.epoch();
                installer.storeMissingWitness(
                    key,
                    resolution.status(),
                    _ -> callback.accept(new Success<>(new Installed(mark.epoch(), isDeleted))));
              } else {
                reportOccupant(key, resolution, isStaged, callback);
              }
            }));
  }

  private void reportOccupant(
      ObjectKey key,
      OwnerResolver.Resolution resolution,
      boolean isStaged,
      Consumer<HistoryResult<Occupant>> callback) {
    HeadStatus status = resolution.status();
    Head head = status.getHead();
    boolean isDeleted =
        status instanceof HeadStatus.Damaged
            && status.witness().erasureLimit().deletedEpoch() >= head.epoch();
    if (head.getLastPosition().sequence() > 0 && !isStaged && !isDeleted) {
      callback.accept(new Success<>(new Written(status)));
    } else if (resolution instanceof OwnerResolver.Owned owner) {
      callback.accept(new Success<>(new Busy(owner)));
    } else {
      installer.prepareResolvedTarget(
          key, resolution, HistoryResult.map(callback, target -> new Vacant(target)));
    }
  }

  /** See {@link HeadInstaller#installFork}. */
  public void installFork(
      HeadInstaller.Target target,
      Head content,
      Predicate<Position> isLost,
      Consumer<HistoryResult<StoredHead>> callback) {
    prepareWrite(
        target,
        content,
        callback,
        marked -> installer.installFork(target, marked, isLost, callback));
  }

  void installHead(
      HeadInstaller.Target target, Head content, Consumer<HistoryResult<StoredHead>> callback) {
    prepareWrite(
        target, content, callback, marked -> installer.installHead(target, marked, callback));
  }

  /** Another batch is aborted before its staged head is replaced, or it would commit without it. */
  private void prepareWrite(
      HeadInstaller.Target target,
      Head content,
      Consumer<HistoryResult<StoredHead>> onFailure,
      Consumer<Head> write) {
    Head marked = content.withCreation(new CreationMark(record.id(), target.firstEpoch()));
    Runnable proceed = () -> storeRecord(() -> write.accept(marked));
    Head previous = target.getHead();
    CreationMark mark = previous.creation();
    if (mark == null
        || target.replacesWrites()
        || previous.getLastPosition().sequence() == 0
        || target.status() instanceof HeadStatus.Damaged) {
      proceed.run();
      return;
    }
    batches.abortBatch(
        mark.batchId(),
        chain(
            onFailure,
            other -> {
              if (other.state().isCommitted()) {
                onFailure.accept(
                    new Failure<>(Cause.CONFLICT, "was created by a concurrent command"));
              } else {
                proceed.run();
              }
            }));
  }

  private void storeRecord(Runnable onStored) {
    if (isStored == null) {
      var stored = new Pending<Boolean>();
      isStored = stored;
      batches.createBatch(record, () -> stored.complete(true));
    }
    isStored.await(_ -> onStored.run());
  }

  /** Lets the objects run. It follows the last head, and fails if the batch was aborted. */
  public void commit(Consumer<HistoryResult<BatchRecord>> callback) {
    changeState(State.STAGING, State.COMMITTED, callback);
  }

  /** Makes the next run start a new batch. It follows the commit and the wake-up entries. */
  public void finish(Consumer<HistoryResult<BatchRecord>> callback) {
    changeState(State.COMMITTED, State.FINISHED, callback);
  }

  /** Reports the batch if it has stored its key and is not committed. */
  public void findIfUncommitted(Consumer<HistoryResult<Optional<BatchRecord>>> callback) {
    batches.findUncommittedBatch(record.id(), callback);
  }

  private void changeState(
      State expected, State next, Consumer<HistoryResult<BatchRecord>> callback) {
    Consumer<BatchRecord> onChanged =
        current ->
            callback.accept(
                current.state().isCommitted()
                    ? new Success<>(current)
                    : new Failure<>(Cause.CONFLICT, current.describeState()));
    storeRecord(() -> batches.changeState(record.id(), expected, next, chain(callback, onChanged)));
  }
}
