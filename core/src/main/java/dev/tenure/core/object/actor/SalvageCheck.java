package dev.tenure.core.object.actor;

import dev.tenure.core.object.salvage.ChangeScan;
import dev.tenure.core.object.salvage.NewerChanges;
import dev.tenure.core.object.turn.ActorHandle;
import dev.tenure.core.object.turn.SalvageWork;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.LostWrites;
import dev.tenure.core.storage.state.WriteRecord;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Searches the history for what has changed since one epoch's salvaged records were lost (R11), and
 * then queues them.
 *
 * <p>Invariant: the verdict "changed" follows only from a write in the history, or from a history
 * that cannot be read for good. Anything else repeats the check, because kept records wait for an
 * operator. Thread: the shard.
 */
record SalvageCheck(ActorHandle actor, List<WriteRecord> records, Runnable onDone)
    implements SalvageWork.Check {
  private static final long RETRY_NANOS = Duration.ofSeconds(1).toNanos();

  /** Delivers one epoch after the other, because each has its own mark of what was delivered. */
  static void start(ActorHandle actor, List<WriteRecord> records, Runnable onDone) {
    if (records.isEmpty()) {
      onDone.run();
      return;
    }
    long epoch = records.getFirst().position().epoch();
    int count =
        (int) records.stream().takeWhile(record -> record.position().epoch() == epoch).count();
    new SalvageCheck(
            actor,
            records.subList(0, count),
            () -> start(actor, records.subList(count, records.size()), onDone))
        .selectLostWrites();
  }

  @Override
  public void retryLater() {
    if (!actor.isStopping()) {
      actor.getScheduler().schedule(RETRY_NANOS, this::selectLostWrites);
    }
  }

  @Override
  public void scanHistory(NewerChanges changes) {
    Runnable enqueue = () -> actor.enqueue(new SalvageWork(this, changes));
    Runnable onUnreadable =
        () -> {
          changes.skipHistory(Long.MAX_VALUE);
          enqueue.run();
        };
    new ChangeScan(
            actor.getOwned(), changes, () -> changes.isObjectChanged() && !changes.needsHistory())
        .scanHistory(result -> handleResult(result, _ -> enqueue.run(), onUnreadable));
  }

  /** Records that an unreadable history may have are kept without a delivery. */
  private void selectLostWrites() {
    actor
        .getOwned()
        .getHistoryReader()
        .selectLostWrites(records, result -> handleResult(result, this::startScan, onDone));
  }

  private void startScan(LostWrites lost) {
    if (lost.records().isEmpty()) {
      onDone.run();
    } else {
      scanHistory(new NewerChanges(lost, lost.records()));
    }
  }

  private <T> void handleResult(HistoryResult<T> result, Consumer<T> next, Runnable onUnreadable) {
    switch (result) {
      case HistoryResult.Success<T>(T value) -> next.accept(value);
      case HistoryResult.Failure<T> failure when failure.cause() == HistoryResult.Cause.DAMAGED ->
          onUnreadable.run();
      case HistoryResult.Failure<T> _ -> retryLater();
    }
  }
}
