package dev.tenure.core.object.actor;

import dev.tenure.core.object.model.PurgeRequest;
import dev.tenure.core.object.turn.ActorHandle;
import dev.tenure.core.object.turn.PurgeWork;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Outcome;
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

  private record Waiter(PurgeRequest request, Consumer<Optional<HostError>> callback) {}

  private final ActorHandle actor;
  private final List<Waiter> waiters = new ArrayList<>();
  private PurgeRequest requested = PurgeRequest.NONE;
  private boolean isRunning;
  private boolean isInFirstAttempt;
  private int failureCount;

  HistoryPurge(ActorHandle actor) {
    this.actor = actor;
  }

  /** Commits an operator's request, and reports the error of its first attempt, if any. */
  void requestPurge(PurgeRequest request, Consumer<Optional<HostError>> callback) {
    waiters.add(new Waiter(request, callback));
    actor.enqueue(new PurgeWork.Request(request));
  }

  /** Takes the request of the last completed turn. */
  void setRequest(PurgeRequest request) {
    requested = request;
    startIfRequested();
  }

  boolean isRequested() {
    return requested.sequence() > 0;
  }

  /**
   * A release would restart the purge. One that waits or has failed is left to the wake-up index.
   */
  boolean isBusy() {
    return isInFirstAttempt;
  }

  private void startIfRequested() {
    if (isRequested() && !isRunning && !actor.isStopping()) {
      isRunning = true;
      runPurge();
    }
  }

  private void runPurge() {
    PurgeRequest request = requested;
    isInFirstAttempt = failureCount == 0;
    actor.enqueue(new PurgeWork.ReplyErasure(request.sequence(), _ -> purgeHistory(request)));
  }

  private void purgeHistory(PurgeRequest request) {
    if (actor.isStopping()) {
      return;
    }
    actor
        .getOwned()
        .purgeHistory(
            request,
            error -> {
              if (error.isEmpty() && actor.isStopping()) {
                finishPurge(request);
              } else if (error.isEmpty()) {
                actor.enqueue(new PurgeWork.Completion(request, _ -> finishPurge(request)));
              } else {
                retryPurge(request, error.get());
              }
            });
  }

  private void finishPurge(PurgeRequest request) {
    actor.recordEvent("history_purged");
    isRunning = false;
    isInFirstAttempt = false;
    failureCount = 0;
    notifyWaiters(request, Optional.empty());
    startIfRequested();
  }

  private void retryPurge(PurgeRequest request, HostError error) {

    LOGGER.error("cannot purge the history of {}: {}", actor.getOwned().getId(), error.message());
    actor.recordEvent("purge_failed");
    isInFirstAttempt = false;
    // A stale owner may miss a blob that its successor has deleted.
    if (!actor.isStopping()) {
      actor.submitOutput(
          _ -> notifyWaiters(request, Optional.of(error.withOutcome(Outcome.UNKNOWN))));
    }
    actor.scheduleRetry(++failureCount, this::runPurge);
  }

  private void notifyWaiters(PurgeRequest request, Optional<HostError> error) {
    List<Waiter> served =
        waiters.stream().filter(waiter -> request.includes(waiter.request())).toList();
    waiters.removeAll(served);
    served.forEach(waiter -> waiter.callback().accept(error));
  }
}
