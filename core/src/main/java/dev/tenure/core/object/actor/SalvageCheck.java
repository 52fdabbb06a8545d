package dev.tenure.core.object.actor;

import dev.tenure.api.Position;
import dev.tenure.core.object.turn.ActorHandle;
import dev.tenure.core.object.turn.SalvageWork;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.SalvageMarks;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import java.time.Duration;
import java.util.List;

/**
 * Finds out, for one epoch's salvaged records (R11), whether the object has been written since they
 * were lost, and then queues them. Only a change of a key that is not itself salvage counts as a
 * write.
 *
 * <p>Invariant: the verdict "changed" follows only from a write in the history, or from a history
 * that cannot be read for good. Anything else repeats the check, because kept records wait for an
 * operator. Thread: the shard.
 */
record SalvageCheck(ActorHandle actor, List<WriteRecord> records, Runnable onDone)
    implements SalvageWork.Check {
  private static final long PAGE_BYTES = 1 << 20;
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
        .findSurvivingPosition();
  }

  @Override
  public void retryLater() {
    if (!actor.isStopping()) {
      actor.getScheduler().schedule(RETRY_NANOS, this::findSurvivingPosition);
    }
  }

  @Override
  public void scanHistory(long survivingSequence, long checkedSequence) {
    if (checkedSequence >= actor.getOwned().getLastPosition().sequence()) {
      enqueue(survivingSequence, checkedSequence);
      return;
    }
    actor
        .getOwned()
        .readRecords(
            checkedSequence,
            PAGE_BYTES,
            result -> {
              switch (result) {
                case HistoryResult.Success<List<WriteRecord>>(List<WriteRecord> page) -> {
                  if (page.isEmpty() || page.stream().anyMatch(SalvageCheck::isNewWrite)) {
                    enqueue(survivingSequence, SalvageWork.CHANGED);
                  } else {
                    scanHistory(survivingSequence, page.getLast().position().sequence());
                  }
                }
                case HistoryResult.Failure<List<WriteRecord>> failure ->
                    handleFailure(survivingSequence, failure);
              }
            });
  }

  private void findSurvivingPosition() {
    actor
        .getOwned()
        .findSurvivingPosition(
            records.getFirst().position(),
            result -> {
              switch (result) {
                case HistoryResult.Success<Position>(Position surviving) ->
                    scanHistory(surviving.sequence(), surviving.sequence());
                case HistoryResult.Failure<Position> failure -> handleFailure(0, failure);
              }
            });
  }

  private void handleFailure(long survivingSequence, HistoryResult.Failure<?> failure) {
    if (failure.cause() == HistoryResult.Cause.NO_MEMORY) {
      retryLater();
    } else {
      enqueue(survivingSequence, SalvageWork.CHANGED);
    }
  }

  private void enqueue(long survivingSequence, long checkedSequence) {
    actor.enqueue(new SalvageWork(this, survivingSequence, checkedSequence));
  }

  private static boolean isNewWrite(WriteRecord record) {
    List<Operation> operations = record.operations();
    return operations.stream().anyMatch(Operation.KeyOperation.class::isInstance)
        && !(operations.getLast() instanceof Operation.SystemPut put
            && put.key().startsWith(SalvageMarks.PREFIX));
  }
}
