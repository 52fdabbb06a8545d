package dev.tenure.core.storage.head;

import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.head.HeadChange.Amendment;
import dev.tenure.core.storage.head.HeadChange.Continuation;
import dev.tenure.core.storage.head.HeadChange.EpochClaim;
import dev.tenure.core.storage.head.HeadChange.InheritedClaim;
import dev.tenure.core.storage.head.HeadChange.Installation;
import dev.tenure.core.storage.head.HeadChange.OwnerUpdate;
import dev.tenure.core.storage.head.HeadResult.Committed;
import dev.tenure.core.storage.head.HeadResult.Replaced;
import dev.tenure.core.storage.head.HeadResult.Unconfirmed;
import dev.tenure.core.storage.history.BlobUploader;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.StoredHead;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The one way to write an object's head or witness, on a node and in a command. A change takes
 * these steps in order, and skips those that do not apply:
 *
 * <ol>
 *   <li>The stop record is committed, if the change ends an epoch of this incarnation (R23).
 *   <li>The CAS replaces the head, whose logged records are committed (R13).
 *   <li>The witness is stored, or deferred while a segment shows the head's last record (R18).
 *   <li>The floor passes the records and the stop record, and dropped blobs are deleted.
 * </ol>
 *
 * <p>The caller has one change of an object in progress. One that needs the log has no result if
 * the incarnation ends first. Thread: the event loop.
 */
public record HeadCommitter(HistoryStore store, ObjectKey objectKey) {
  public void commit(HeadChange change, Consumer<HeadResult> callback) {
    switch (change) {
      case OwnerUpdate update -> prepareUpdate(update, () -> commitUpdate(update, callback));
      case InheritedClaim(OwnedHead owned, TrailingClaim claim) ->
          commitInheritance(owned, claim, callback);
      case EpochClaim(OwnLog log, Continuation claim) -> commitClaim(log, claim, callback);
      case Continuation continuation -> commitContinuation(continuation, callback);
      case Installation(StoredHead expected, Head head) -> {
        Consumer<StoredHead> onWritten =
            written ->
                createWitness(HeadWitness.of(head), () -> callback.accept(new Committed(written)));
        createHeadWriter().writeHead(expected, head, true, chain(callback, onWritten));
      }
      case Amendment(StoredHead expected, Head head) ->
          createHeadWriter().writeHead(expected, head, false, callback);
    }
  }

  /** Merges {@code witness} into the stored one. It must follow the head that it describes. */
  public void raiseWitness(HeadWitness witness, Runnable onStored) {
    createWitnessWriter().raiseWitness(witness, _ -> false, _ -> onStored.run());
  }

  /** Like {@link #raiseWitness}, without the read, for an object that probably has no witness. */
  public void createWitness(HeadWitness witness, Runnable onStored) {
    createWitnessWriter().writeWitness(witness, Optional.empty(), _ -> false, _ -> onStored.run());
  }

  /**
   * Makes the heads before {@code head} count as damaged, so that their blobs can be deleted.
   *
   * @param callback gets false if the witness is ahead of {@code head}. In a later epoch, it may
   *     confirm the claim of an earlier head that the bucket has put back.
   */
  public void excludeEarlierHeads(Head head, Consumer<Boolean> callback) {
    createWitnessWriter()
        .raiseWitness(
            HeadWitness.createForCollection(head), stored -> stored.isAheadOf(head), callback);
  }

  /** Stores the witness of {@code stored}, whose epoch the earlier read {@code witness} lacks. */
  public void confirmEpoch(StoredHead stored, HeadWitness witness, Consumer<HeadResult> callback) {
    Pending<Optional<Bucket.Found>> version = prefetchWitness(witness);
    // Only a head that is current after that read is known to follow the witness's epoch.
    runIfUnchanged(stored, () -> confirmHead(stored, witness.epoch(), version, callback), callback);
  }

  /**
   * Stores the witness of a head that has replaced one of {@code previousEpoch}, which lets its
   * epoch start.
   *
   * @param version the result of {@link #prefetchWitness}, which may be stale
   */
  public void confirmHead(
      StoredHead stored,
      long previousEpoch,
      Pending<Optional<Bucket.Found>> version,
      Consumer<HeadResult> callback) {
    Consumer<Boolean> onResult =
        isConfirmed -> {
          if (!isConfirmed) {
            store.recordEvent("claim_unconfirmed");
          }
          callback.accept(isConfirmed ? new Committed(stored) : new Unconfirmed());
        };
    createWitnessWriter().confirmHead(stored.head(), previousEpoch, version, onResult);
  }

  /**
   * Reads the witness beside a CAS of the head, so that its confirmation adds one round trip.
   *
   * @param known the result of an earlier read, if any
   */
  public Pending<Optional<Bucket.Found>> prefetchWitness(@Nullable HeadWitness known) {
    if (!HeadWitness.ABSENT.equals(known)) {
      return createWitnessWriter().readVersion();
    }
    var version = new Pending<Optional<Bucket.Found>>();
    version.complete(Optional.empty());
    return version;
  }

  private void prepareUpdate(OwnerUpdate update, Runnable onReady) {
    OwnedHead owned = update.owned();
    OwnLog log = owned.getLog();
    long lastOffset = owned.getLastUploadingOffset();
    Runnable waitForCommit = () -> log.waitForCommit(lastOffset, onReady);
    if (!log.isNamedBy(update.head())) {
      owned.commitStopRecord(waitForCommit);
    } else if (update.onUploadWait() != null && mayDeferWitness(owned, update.head())) {
      update.onUploadWait().run();
      log.waitForSegment(lastOffset, waitForCommit);
    } else {
      waitForCommit.run();
    }
  }

  private void commitUpdate(OwnerUpdate update, Consumer<HeadResult> callback) {
    OwnedHead owned = update.owned();
    boolean endsEpoch = !owned.getLog().isNamedBy(update.head());
    Consumer<StoredHead> onWritten =
        written -> {
          storeOrDeferWitness(update);
          owned.finishCheckpoint(written);
          if (endsEpoch) {
            owned.finishEpoch();
          }
          callback.accept(new Committed(written));
        };
    createHeadWriter()
        .writeAsOwner(
            owned.getLog(),
            owned.getStored(),
            update.head(),
            onWritten,
            current -> abandonEpoch(owned, current, endsEpoch, callback));
  }

  private void storeOrDeferWitness(OwnerUpdate update) {
    OwnedHead owned = update.owned();
    OwnLog log = owned.getLog();
    WitnessQueue witnesses = log.getContext().witnesses();
    Head previous = owned.getStored().head();
    Head head = update.head();
    long lastOffset = owned.getLastUploadingOffset();
    if (head.mayDropBlobsOf(previous)) {
      // A rollback to the previous head must show before the blobs that it reaches are deleted.
      owned.storeWitness(HeadWitness.createForCollection(head), update.deleteDroppedBlobs());
    } else if (head.epoch() > previous.epoch()) {
      witnesses.queueTransfer(objectKey, head, previous.epoch(), owned.holdFloor());
    } else if (mayDeferWitness(owned, head)
        && (update.precedesRelease() || log.isInSegment(lastOffset))) {
      // A witness that is stored now would fail the CAS that a transfer's target has prepared.
      Runnable releaseFloor = owned.holdFloor();
      owned.deferWitness();
      log.waitForSegment(
          lastOffset,
          () -> {
            if (log.isInSegment(lastOffset)) {
              releaseFloor.run();
            } else {
              witnesses.queueWitness(objectKey, HeadWitness.of(head), _ -> releaseFloor.run());
            }
          });
    } else {
      owned.storeWitness(HeadWitness.of(head), () -> {});
    }
  }

  private static boolean mayDeferWitness(OwnedHead owned, Head head) {
    Head previous = owned.getStored().head();
    return owned.isUploading()
        && !head.mayDropBlobsOf(previous)
        && HeadWitness.of(head).differsOnlyInWrites(HeadWitness.of(previous));
  }

  private void commitInheritance(
      OwnedHead owned, TrailingClaim claim, Consumer<HeadResult> callback) {
    OwnLog log = owned.getLog();
    HeadContext context = log.getContext();
    HistoryConfig config = context.config();
    Consumer<StoredHead> onWritten =
        written -> {
          owned.finishCheckpoint(written);
          Consumer<Boolean> onStored = _ -> callback.accept(new Committed(written));
          context.witnesses().queueWitness(objectKey, HeadWitness.of(written.head()), onStored);
        };
    Consumer<StoredHead> onReplaced =
        current -> {
          TrailingClaim rebased = claim.rebase(current, config.maxEpochCount());
          if (rebased == null) {
            abandonEpoch(owned, current, false, callback);
          } else {
            store.recordEvent("trailing_claim_rebased");
            commitInheritance(owned, rebased, callback);
          }
        };
    // Until its claims are written, a failure of this node needs two logs for each object.
    if (!log.getLog().defersCheckpoints()) {
      store.getBucket().expediteBackground();
    }
    // A long tail in the head would burden each of its readers, and be uploaded again as a chunk.
    new BlobUploader(store, config, objectKey, claim.base().head().revision())
        .appendRuns(
            claim.manifest(),
            List.of(),
            manifest ->
                createHeadWriter()
                    .writeAsOwner(
                        log, claim.base(), claim.createHead(manifest), onWritten, onReplaced));
  }

  /**
   * Another writer has the head. The floor waits until the records that it lacks are salvaged.
   *
   * @param mayHaveSuccessor whether the owner's write gave up the claim, so that {@code current}
   *     may follow from it
   */
  private void abandonEpoch(
      OwnedHead owned,
      StoredHead current,
      boolean mayHaveSuccessor,
      Consumer<HeadResult> callback) {
    new LossReporter(owned.getLog().getContext(), objectKey)
        .salvageOwnWrites(owned, current.head(), mayHaveSuccessor, owned.holdFloor());
    owned.finishEpoch();
    callback.accept(new Replaced(new Success<>(current)));
  }

  /** A head that names this incarnation may be a rollback, which only its queued witness shows. */
  private void commitClaim(OwnLog log, Continuation claim, Consumer<HeadResult> callback) {
    Head previous = claim.expected().head();
    if (!log.isNamedBy(previous)) {
      commitContinuation(claim, callback);
      return;
    }
    Consumer<Runnable> onStopped =
        releaseFloor ->
            commitContinuation(
                claim,
                result -> {
                  releaseFloor.run();
                  callback.accept(result);
                });
    log.getContext()
        .witnesses()
        .waitForWitness(
            objectKey, () -> log.commitStopRecord(objectKey, previous.epoch(), onStopped));
  }

  private void commitContinuation(Continuation change, Consumer<HeadResult> callback) {
    StoredHead expected = change.expected();
    HeadWitness witness = change.witness();
    Consumer<StoredHead> write =
        _ -> {
          Pending<Optional<Bucket.Found>> version = prefetchWitness(witness);
          Consumer<StoredHead> confirm =
              written -> confirmHead(written, expected.head().epoch(), version, callback);
          change
              .prepareHead()
              .accept(head -> writeUnlessImaged(change, head, chain(callback, confirm)));
        };
    if (witness != null && witness.lacksEpochOf(expected.head())) {
      // The next head could otherwise pass as the successor of one that the witness would refuse.
      confirmEpoch(expected, witness, chain(callback, write));
    } else {
      write.accept(expected);
    }
  }

  /** No CAS is sent for a head that this node's image is ahead of. */
  private void writeUnlessImaged(Continuation change, Head head, Consumer<HeadResult> callback) {
    HeadContext context = change.context();
    StoredHead expected = change.expected();
    Position imaged = context.findImageAheadOf(objectKey, head);
    if (imaged == null) {
      createHeadWriter().writeHead(expected, head, true, callback);
      return;
    }
    Runnable onReported =
        () -> {
          context.images().removeImage(objectKey);
          callback.accept(new Unconfirmed());
        };
    var reporter = new LossReporter(context, objectKey);
    runIfUnchanged(
        expected,
        () -> reporter.reportMissingWrite(expected.head(), imaged, null, onReported),
        callback);
  }

  private void runIfUnchanged(StoredHead stored, Runnable action, Consumer<HeadResult> onReplaced) {
    store.readHead(
        objectKey,
        result -> {
          if (result instanceof Success<StoredHead>(StoredHead current)
              && Objects.equals(current.etag(), stored.etag())) {
            action.run();
          } else {
            onReplaced.accept(new Replaced(result));
          }
        });
  }

  /** Returns a callback that passes a committed head to {@code next}. */
  private static Consumer<HeadResult> chain(
      Consumer<HeadResult> onOther, Consumer<StoredHead> next) {
    return result -> {
      if (result instanceof Committed(StoredHead stored)) {
        next.accept(stored);
      } else {
        onOther.accept(result);
      }
    };
  }

  private HeadWriter createHeadWriter() {
    return new HeadWriter(store, objectKey);
  }

  private WitnessWriter createWitnessWriter() {
    return new WitnessWriter(store.getBucket(), objectKey);
  }
}
