package dev.tenure.core.object.directory;

import dev.tenure.api.ObjectId;
import dev.tenure.core.cluster.ClusterServices.LogEvidence;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.storage.head.HeadCommitter;
import dev.tenure.core.storage.head.LossReporter;
import dev.tenure.core.storage.history.HeadCheck;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.HeadStatus.Damaged;
import dev.tenure.core.storage.history.HeadStatus.Intact;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Finds the head that an activation may act on. If no witness confirms it, the peers and their logs
 * decide whether the object is new, runs on one of them, or is damaged (R18).
 *
 * <p>Thread: the event loop.
 */
public record HeadSearch(
    OwnerSearch peers,
    HistoryStore store,
    ObjectId id,
    ObjectKey key,
    BooleanSupplier expectsTransfer,
    BooleanSupplier isCancelled,
    Consumer<Result> callback) {
  private static final long TRANSFER_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A drain may have raised the witness and ended during a longer wait for the logs. */
  private static final long STALE_READ_NANOS = TimeUnit.SECONDS.toNanos(1);

  public sealed interface Result {}

  public record HeadFound(Intact status) implements Result {}

  /** {@code owner} runs the object, and stores its head again. */
  public record OwnerFound(Member owner) implements Result {}

  public record Refused(HostError error) implements Result {}

  /**
   * No witness confirms the head, and {@code silent} may run the object. The search has a further
   * result only if one of the actions runs.
   *
   * @param resume asks only those peers again
   * @param rereadAndResume does the same unless the head has changed
   */
  public record Stalled(List<Member> silent, Runnable resume, Runnable rereadAndResume)
      implements Result {}

  /** {@code onHeadRead} runs before the search waits for a peer. */
  public void start(Runnable onHeadRead) {
    var finding = new Pending<OwnerSearch.Finding>();
    var isSettled = new Pending<Boolean>();
    isSettled.await(_ -> onHeadRead.run());
    // The remaining reads could only lead to the same owner.
    finding.await(
        found -> {
          if (found.owner().isPresent() && !isSettled.isComplete() && !isCancelled.getAsBoolean()) {
            isSettled.complete(true);
            callback.accept(new OwnerFound(found.owner().get()));
          }
        });
    classifyHead(
        () -> peers.findOwnerWithoutWitness(id, _ -> true, finding::complete),
        status -> {
          if (isSettled.isComplete()) {
            return;
          }
          isSettled.complete(true);
          switch (status) {
            case Damaged damaged when peers.getRefusedObjects().get(id) != null ->
                refuseObject(damaged);
            case Damaged damaged -> findOwnerOfDamagedHead(damaged);
            case Intact intact when intact.witness().isFromHead() ->
                callback.accept(new HeadFound(intact));
            case Intact unconfirmed -> finding.await(found -> handleFinding(unconfirmed, found));
          }
        });
  }

  private void handleFinding(Intact unconfirmed, OwnerSearch.Finding found) {
    Runnable askSilent = () -> found.askSilent().accept(next -> handleFinding(unconfirmed, next));
    handleOwner(
        found.owner(),
        () -> {
          if (found.silent().isEmpty()) {
            acceptHead(unconfirmed, found.isDelayed());
          } else {
            callback.accept(
                new Stalled(
                    found.silent(), askSilent, () -> runIfUnchanged(unconfirmed, askSilent)));
          }
        });
  }

  /** The drain of a log with a record that no head has makes the object count as damaged. */
  private void acceptHead(Intact status, boolean isStale) {
    Runnable accept = () -> callback.accept(new HeadFound(status));
    Runnable acceptIfCurrent = () -> runIfUnchanged(status, accept);
    if (status.stored().etag() != null) {
      (isStale ? acceptIfCurrent : accept).run();
      return;
    }
    long startNanos = getHost().scheduler().getMonotonicNanos();
    searchRevokedLogs(
        evidence -> {
          long waitedNanos = getHost().scheduler().getMonotonicNanos() - startNanos;
          switch (evidence) {
            case NO_RECORD, UNREADABLE ->
                (isStale || waitedNanos >= STALE_READ_NANOS ? acceptIfCurrent : accept).run();
            case ACTIVE -> start(() -> {});
            case HAS_RECORD -> {
              String message =
                  "the bucket lacks the head of %s, and the log of a failed node has its writes"
                      .formatted(id);
              callback.accept(new Refused(HostError.of(ErrorCode.UNAVAILABLE, message)));
            }
          }
        });
  }

  private void findOwnerOfDamagedHead(Damaged damaged) {
    OwnerSearch.findOwnerOfLostHead(
        getHost(),
        id,
        found -> handleOwner(found, () -> refuseUnowned(damaged)),
        silent -> callback.accept(new Refused(OwnerSearch.createSilenceError(id, silent))));
  }

  /** The lost head may be that of a transfer, which the previous owner still sends here (R19). */
  private void handleOwner(Optional<Member> owner, Runnable onUnowned) {
    if (isCancelled.getAsBoolean()) {
      return;
    }
    if (owner.isPresent()) {
      callback.accept(new OwnerFound(owner.get()));
    } else if (expectsTransfer.getAsBoolean()) {
      getHost().scheduler().schedule(TRANSFER_POLL_NANOS, () -> start(() -> {}));
    } else {
      onUnowned.run();
    }
  }

  /** No command may replace the head while a revoked owner's writes wait for their drain. */
  private void refuseUnowned(Damaged damaged) {
    Runnable report = () -> reportDamage(damaged);
    Runnable recordAndReport =
        () ->
            new HeadCommitter(getHost().backgroundStore(), key)
                .raiseWitness(damaged.witness().markOwnerless(id), report);
    searchRevokedLogs(
        evidence ->
            runIfUnchanged(damaged, evidence == LogEvidence.NO_RECORD ? recordAndReport : report));
  }

  /** An owner or a drain may have stored the head or the witness before it was asked. */
  private void runIfUnchanged(HeadStatus earlier, Runnable action) {
    classifyHead(
        () -> {},
        current -> {
          if (current.getClass() == earlier.getClass()
              && Objects.equals(current.stored().etag(), earlier.stored().etag())
              && current.witness().equals(earlier.witness())) {
            action.run();
          } else {
            start(() -> {});
          }
        });
  }

  private void searchRevokedLogs(Consumer<LogEvidence> onEvidence) {
    getHost()
        .cluster()
        .searchRevokedLogs(
            key,
            evidence -> {
              if (!isCancelled.getAsBoolean()) {
                onEvidence.accept(evidence);
              }
            });
  }

  private void reportDamage(Damaged damaged) {
    peers.getRefusedObjects().put(id, true);
    new LossReporter(getHost().heads(), key).reportDamage(damaged, () -> refuseObject(damaged));
  }

  private void refuseObject(Damaged damaged) {
    refuseObject(damaged.describe(id));
  }

  private void refuseObject(String message) {
    getHost().recordEvent("activation_damaged");
    callback.accept(new Refused(HostError.of(ErrorCode.CORRUPT_DATA, message)));
  }

  private void classifyHead(Runnable onListing, Consumer<HeadStatus> onStatus) {
    new HeadCheck(store, key)
        .classifyHead(
            onListing,
            result -> {
              if (isCancelled.getAsBoolean()) {
                return;
              }
              switch (result) {
                case Success<HeadStatus>(HeadStatus status) -> onStatus.accept(status);
                case Failure<HeadStatus> failure -> refuseObject(failure.message());
              }
            });
  }

  private HostContext<?> getHost() {
    return peers.getHost();
  }
}
