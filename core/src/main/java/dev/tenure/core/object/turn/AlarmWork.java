package dev.tenure.core.object.turn;

import dev.tenure.api.Alarm;
import dev.tenure.api.Principal;
import dev.tenure.core.object.model.AlarmRetry;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.state.Operation;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Fires the alarms that are due, each in its own transaction.
 *
 * <p>Invariant: the transaction that runs an alarm's handler also removes the alarm, so its writes
 * apply once. After a failure the alarm moves to a later time, and stores an {@link AlarmRetry}.
 *
 * @param remainingCount how many more may fire before other work gets its turn
 * @param startMillis the time of the chain's first turn, or {@code Long.MAX_VALUE} before it
 * @param isDeferrable whether queued work goes first if the turn has ended
 */
public record AlarmWork(int remainingCount, long startMillis, boolean isDeferrable)
    implements Work {
  public static final AlarmWork FIRST =
      new AlarmWork(Work.MAX_COUNT_PER_TURN, Long.MAX_VALUE, false);

  /** A chain whose priority has expired, so that it ends with its turn. */
  static final AlarmWork SINGLE_TURN = new AlarmWork(Work.MAX_COUNT_PER_TURN, 0, false);

  /** For this long, the alarms that were due at the start of a chain precede queued work. */
  private static final long MAX_PRIORITY_MILLIS = 5_000;

  /** The first item of a chain is also a follow-up if an activation precedes it. */
  public boolean hasFired() {
    return !equals(FIRST) && !equals(SINGLE_TURN);
  }

  @Override
  public void run(ObjectRuntime runtime) {
    if (runtime.getDefinition().factory() instanceof ScriptObject.Factory) {
      // A wake-up has started this one. The mailbox turns the next into a ScriptAlarmWork.
      runtime.emit(actor -> actor.enqueue(FIRST));
      return;
    }
    Alarm alarm = findDueAlarm(runtime);
    if (alarm == null) {
      return;
    }
    HandlerTransaction transaction = runtime.begin(Principal.SYSTEM, false);
    transaction.recordAlarm(alarm.name());
    transaction.applyUnchecked(new Operation.DeleteAlarm(alarm.name()));
    if (runtime.invoke("onAlarm", object -> object.onAlarm(alarm)) != null) {
      transaction.applyUnchecked(createRetry(runtime, alarm));
    }
    transaction.commit();
    if (remainingCount > 1) {
      runtime.getOutput().setFollowUp(createFollowUp(runtime));
    }
  }

  private AlarmWork createFollowUp(ObjectRuntime runtime) {
    long nowMillis = runtime.getOutput().getTimeMillis();
    long chainStartMillis = Math.min(startMillis, nowMillis);
    var alarms = runtime.getState().scanAlarms();
    boolean hasPriority =
        nowMillis - chainStartMillis < MAX_PRIORITY_MILLIS
            && alarms.hasNext()
            && alarms.next().timeMillis() <= chainStartMillis;
    // The chain keeps up with other work that sets alarms.
    int addedCount = equals(FIRST) ? runtime.takeSetAlarmCount() : 0;
    return new AlarmWork(remainingCount - 1 + addedCount, chainStartMillis, !hasPriority);
  }

  @Override
  public void refuse(ObjectRuntime runtime, Refusal refusal) {
    postponeDueAlarm(runtime);
  }

  /** The alarms of a deleted object never fire, so they need no retry. */
  static void postponeDueAlarm(ObjectRuntime runtime) {
    Alarm alarm = findDueAlarm(runtime);
    if (alarm != null && runtime.getState().getSystemValue(LifecycleMarks.DELETED) == null) {
      runtime.commitOperations(createRetry(runtime, alarm));
    }
  }

  private static @Nullable Alarm findDueAlarm(ObjectRuntime runtime) {
    runtime.getOutput().markScheduleChanged();
    var alarms = runtime.getState().scanAlarms();
    Operation.SetAlarm first = alarms.hasNext() ? alarms.next() : null;
    if (first == null || first.timeMillis() > runtime.getOutput().getTimeMillis()) {
      return null;
    }
    AlarmRetry retry = AlarmRetry.decode(first);
    return new Alarm(
        first.name(), Instant.ofEpochMilli(retry.originalMillis()), retry.failureCount() + 1);
  }

  private static Operation createRetry(ObjectRuntime runtime, Alarm alarm) {
    long delayMillis = runtime.getConfig().getRetryDelay(alarm.attempt()).toMillis();
    var retry = new AlarmRetry(alarm.time().toEpochMilli(), alarm.attempt());
    return new Operation.SetAlarm(
        alarm.name(), runtime.getOutput().getTimeMillis() + delayMillis, retry.encode());
  }
}
