package dev.tenure.core.object.actor;

import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.Pins;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.core.storage.state.StoredReplies;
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
 * <p>Thread: the loop; the nested work runs in turns.
 */
final class HistoryPurge {
  private static final Logger LOGGER = LoggerFactory.getLogger(HistoryPurge.class);

  private record Waiter(long sequence, Consumer<Optional<HostError>> callback) {}

  private final Actor actor;
  private final List<Waiter> waiters = new ArrayList<>();
  private long requestedSequence;
  private boolean isRunning;
  private int failureCount;

  HistoryPurge(Actor actor) {
    this.actor = actor;
  }

  /** Returns the sequence through which {@code state} requests a purge, or 0. */
  static long getRequestedSequence(StateView state) {
    return SystemKeys.getNumber(state, LifecycleMarks.PURGE, 0);
  }

  /**
   * Returns the operations that request a purge through {@code sequence}, and remove the earlier
   * pins.
   */
  static List<Operation.SystemPut> createRequest(StateView state, long sequence) {
    var operations = new ArrayList<Operation.SystemPut>();
    var pins = Pins.loadPins(state);
    if (pins.values().removeIf(position -> position.sequence() < sequence)) {
      operations.add(Pins.createOperation(pins));
    }
    if (sequence > getRequestedSequence(state)) {
      operations.add(SystemKeys.putNumber(LifecycleMarks.PURGE, sequence));
    }
    return operations;
  }

  /** Commits an operator's request, and reports the error of its first attempt, if any. */
  void requestPurge(long sequence, Consumer<Optional<HostError>> callback) {
    waiters.add(new Waiter(sequence, callback));
    actor.enqueue(new Request(sequence));
  }

  /** Takes the request of the last completed turn. */
  void setRequestedSequence(long sequence) {
    requestedSequence = sequence;
    startIfRequested();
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
    actor.enqueue(new ReplyErasure(sequence, _ -> purgeHistory(sequence)));
  }

  private void purgeHistory(long sequence) {
    if (actor.isStopping()) {
      return;
    }
    actor
        .getOwned()
        .purgeHistory(
            sequence,
            error -> {
              if (error.isEmpty()) {
                actor.enqueue(new Completion(sequence, _ -> finishPurge(sequence)));
              } else {
                retryPurge(sequence, error.get());
              }
            });
  }

  private void finishPurge(long sequence) {
    actor.getHost().recordEvent("history_purged");
    isRunning = false;
    failureCount = 0;
    notifyWaiters(sequence, Optional.empty());
    startIfRequested();
  }

  private void retryPurge(long sequence, HostError error) {
    ActorHost host = actor.getHost();
    LOGGER.error("cannot purge the history of {}: {}", actor.getOwned().getId(), error.message());
    host.recordEvent("purge_failed");
    // A stale owner may miss a blob that its successor has deleted.
    if (!actor.isStopping()) {
      actor
          .getGate()
          .submit(_ -> notifyWaiters(sequence, Optional.of(error.withOutcome(Outcome.UNKNOWN))));
    }
    host.getScheduler()
        .schedule(host.getConfig().getRetryDelay(++failureCount).toNanos(), this::runPurge);
  }

  private void notifyWaiters(long sequence, Optional<HostError> error) {
    List<Waiter> served = waiters.stream().filter(waiter -> waiter.sequence() <= sequence).toList();
    waiters.removeAll(served);
    served.forEach(waiter -> waiter.callback().accept(error));
  }

  private record Request(long sequence) implements Work {
    @Override
    public void run(ObjectRuntime runtime) {
      runtime.commitOperations(
          createRequest(runtime.getState(), sequence).toArray(Operation[]::new));
    }

    @Override
    public boolean runsHandler() {
      return false;
    }
  }

  /** Precedes the purge of the history, so that no later snapshot holds the replies. */
  private record ReplyErasure(long sequence, Effect effect) implements Work {
    @Override
    public void run(ObjectRuntime runtime) {
      if (StoredReplies.hasContent(runtime.getState(), sequence)) {
        runtime.commitOperations(new Operation.EraseReplies(sequence));
      }
      runtime.emit(effect);
    }

    @Override
    public boolean runsHandler() {
      return false;
    }
  }

  private record Completion(long sequence, Effect effect) implements Work {
    @Override
    public void run(ObjectRuntime runtime) {
      if (getRequestedSequence(runtime.getState()) == sequence) {
        runtime.commitOperations(new Operation.SystemDelete(LifecycleMarks.PURGE));
      }
      runtime.emit(effect);
    }

    @Override
    public boolean runsHandler() {
      return false;
    }
  }
}
