package dev.tenure.core.actor;

import dev.tenure.api.Alarm;
import dev.tenure.api.Principal;
import dev.tenure.core.state.Operation;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Fires the alarms that are due, each in its own transaction.
 *
 * <p>Invariant: the transaction that runs an alarm's handler also removes the alarm, so its writes
 * apply once. After a failure the alarm moves to a later time, and stores its original time and its
 * failure count, so that the backoff survives a failover.
 *
 * @param remainingCount how many more may fire before other work gets its turn
 */
record AlarmWork(int remainingCount) implements Work {
  static final AlarmWork FIRST = new AlarmWork(TurnSequencer.MAX_ITEMS_PER_TURN);

  @Override
  public void run(ObjectRuntime runtime) {
    Alarm alarm = findDueAlarm(runtime);
    if (alarm == null) {
      return;
    }
    HandlerTransaction transaction = runtime.begin(Principal.SYSTEM, false);
    transaction.applyUnchecked(new Operation.DeleteAlarm(alarm.name()));
    if (runtime.invoke("onAlarm", object -> object.onAlarm(alarm)) != null) {
      transaction.applyUnchecked(createRetry(runtime, alarm));
    }
    transaction.commit();
    if (remainingCount > 1) {
      runtime.getOutput().setFollowUp(new AlarmWork(remainingCount - 1));
    }
  }

  @Override
  public void refuse(ObjectRuntime runtime, Refusal refusal) {
    Alarm alarm = findDueAlarm(runtime);
    if (alarm != null) {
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
    if (first.payload().length == 0) {
      return new Alarm(first.name(), Instant.ofEpochMilli(first.timeMillis()), 1);
    }
    var reader = new ByteReader(first.payload());
    return new Alarm(
        first.name(), Instant.ofEpochMilli(reader.readVarint()), (int) reader.readVarint() + 1);
  }

  private static Operation createRetry(ObjectRuntime runtime, Alarm alarm) {
    long delayMillis = runtime.getConfig().getRetryDelay(alarm.attempt()).toMillis();
    var payload =
        new ByteWriter().writeVarint(alarm.time().toEpochMilli()).writeVarint(alarm.attempt());
    return new Operation.SetAlarm(
        alarm.name(), runtime.getOutput().getTimeMillis() + delayMillis, payload.toByteArray());
  }
}
