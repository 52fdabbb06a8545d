package dev.tenure.core.object.actor;

import dev.tenure.core.object.model.PurgeRequest;
import dev.tenure.core.object.turn.ActorHandle;
import dev.tenure.core.object.turn.PurgeWork;
import dev.tenure.wire.FormatVersion;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out the purge that an object's state requests.
 *
 * <p>Invariant: the request is removed only after every copy is erased, so a later owner repeats an
 * interrupted purge. Requests that arrive during a purge are served by one further purge.
 *
 * <p>Thread: the shard.
 */
final class HistoryPurge {
  private static final Logger LOGGER = LoggerFactory.getLogger(HistoryPurge.class);
  private static final long FORMAT_POLL_NANOS = Duration.ofSeconds(10).toNanos();

  private record Waiter(long sequence, Consumer<Optional<HostError>> callback) {}

  private final ActorHandle actor;
  private final List<Waiter> waiters = new ArrayList<>();
  private long requestedSequence;
  private boolean isRunning;
  private boolean isWaitingForFormat;
  private int failureCount;

  HistoryPurge(ActorHandle actor) {
    this.actor = actor;
  }

  /** Commits an operator's request, and reports the error of its first attempt, if any. */
  void requestPurge(PurgeRequest request, Consumer<Optional<HostError>> callback) {
    waiters.add(new Waiter(request.sequence(), callback));
    // A request for sequence 0 ends with its commit.
    actor.enqueue(new PurgeWork.Request(request, _ -> notifyWaiters(0, Optional.empty())));
  }

  /** Takes the request of the last completed turn. */
  void setRequestedSequence(long sequence) {
    requestedSequence = sequence;
    startIfRequested();
  }

  /** Repeats a purge that kept stored answers, once the cluster can erase them. */
  void requestRepetition() {
    if (actor.isStopping()) {
      return;
    }
    if (actor.getOwned().getEnabledFormat() >= FormatVersion.REPLY_ERASURE) {
      actor.enqueue(new PurgeWork.Repetition());
    } else if (!isWaitingForFormat) {
      isWaitingForFormat = true;
      actor
          .getScheduler()
          .schedule(
              FORMAT_POLL_NANOS,
              () -> {
                isWaitingForFormat = false;
                requestRepetition();
              });
    }
  }

  boolean isRequested() {
    return requestedSequence > 0;
  }

  /** A release would restart the purge. One that has failed is left to the wake-up index. */
  boolean isBusy() {
    return isRunning && failureCount == 0;
  }

  private void startIfRequested() {
    if (isRequested() && !isRunning) {
      isRunning = true;
      runPurge();
    }
  }

  private void runPurge() {
    long sequence = requestedSequence;
    int format = actor.getOwned().getEnabledFormat();
    boolean erasesReplies = format >= FormatVersion.REPLY_ERASURE;
    actor.enqueue(
        new PurgeWork.ReplyErasure(
            sequence,
            erasesReplies,
            keepsReplies -> purgeHistory(sequence, erasesReplies, keepsReplies)));
  }

  private void purgeHistory(long sequence, boolean erasesReplies, boolean keepsReplies) {
    if (actor.isStopping()) {
      return;
    }
    actor
        .getOwned()
        .purgeHistory(
            sequence,
            erasesReplies,
            error -> {
              if (error.isEmpty() && actor.isStopping()) {
                finishPurge(sequence, keepsReplies);
              } else if (error.isEmpty()) {
                actor.enqueue(
                    new PurgeWork.Completion(sequence, _ -> finishPurge(sequence, keepsReplies)));
              } else {
                retryPurge(sequence, error.get());
              }
            });
  }

  private void finishPurge(long sequence, boolean keepsReplies) {
    actor.recordEvent("history_purged");
    isRunning = false;
    failureCount = 0;
    notifyWaiters(sequence, keepsReplies ? Optional.of(reportKeptReplies()) : Optional.empty());
    startIfRequested();
  }

  private HostError reportKeptReplies() {
    String message =
        "the history of %s is purged, but its stored answers are kept; run 'tenure enable-format %d', and purge again"
            .formatted(actor.getOwned().getId(), FormatVersion.REPLY_ERASURE);
    LOGGER.warn("{}", message);
    actor.recordEvent("replies_kept");
    return new HostError("replies_kept", Outcome.UNKNOWN, message, 0);
  }

  private void retryPurge(long sequence, HostError error) {

    LOGGER.error("cannot purge the history of {}: {}", actor.getOwned().getId(), error.message());
    actor.recordEvent("purge_failed");
    // A stale owner may miss a blob that its successor has deleted.
    if (!actor.isStopping()) {
      actor.submitOutput(
          _ -> notifyWaiters(sequence, Optional.of(error.withOutcome(Outcome.UNKNOWN))));
    }
    actor.scheduleRetry(++failureCount, this::runPurge);
  }

  private void notifyWaiters(long sequence, Optional<HostError> error) {
    List<Waiter> served = waiters.stream().filter(waiter -> waiter.sequence() <= sequence).toList();
    waiters.removeAll(served);
    served.forEach(waiter -> waiter.callback().accept(error));
  }
}
