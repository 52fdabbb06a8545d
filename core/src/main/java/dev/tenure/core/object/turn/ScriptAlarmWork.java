package dev.tenure.core.object.turn;

import dev.tenure.core.object.model.AlarmRetry;
import dev.tenure.core.object.script.ScriptEvent;
import dev.tenure.core.object.script.ScriptHost;
import dev.tenure.core.storage.state.Operation;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fires a script's alarm. Its handler may take several transactions, so the alarm stays stored
 * until the instance deletes or replaces it, and fires again after a failover.
 *
 * @param fired the alarm that was sent to the instance, or null before that
 */
public record ScriptAlarmWork(Operation.@Nullable SetAlarm fired) implements Work {
  public static final ScriptAlarmWork FIRST = new ScriptAlarmWork(null);

  private static final Logger LOGGER = LoggerFactory.getLogger(ScriptAlarmWork.class);

  @Override
  public void run(ObjectRuntime runtime) {
    runtime.getOutput().markScheduleChanged();
    var alarms = runtime.getState().scanAlarms();
    Operation.SetAlarm alarm = alarms.hasNext() ? alarms.next() : null;
    if (alarm == null || alarm.timeMillis() > runtime.getOutput().getTimeMillis()) {
      return;
    }
    if (alarm.name().equals(ScriptHost.ALARM_NAME)) {
      AlarmRetry retry = AlarmRetry.decode(alarm);
      var event = new ScriptEvent.Alarm(retry.originalMillis(), retry.failureCount());
      runtime.emit(new ScriptObject.Dispatch(new ScriptAlarmWork(alarm), event));
    } else {
      LOGGER.warn(
          "an alarm is dropped, because a script has only one: object={}, name={}",
          runtime.getObjectId(),
          alarm.name());
      runtime.commitOperations(new Operation.DeleteAlarm(alarm.name()));
    }
  }

  @Override
  public void refuse(ObjectRuntime runtime, Refusal refusal) {
    AlarmWork.postponeDueAlarm(runtime);
  }

  /** Ends the handler, which has failed unless it has deleted or replaced the alarm. */
  void retryIfStillSet(ObjectRuntime runtime) {
    runtime.getOutput().markScheduleChanged();
    Operation.SetAlarm stored = runtime.getState().getAlarm(ScriptHost.ALARM_NAME);
    if (stored != null && fired != null && stored.timeMillis() == fired.timeMillis()) {
      AlarmWork.postponeDueAlarm(runtime);
    }
  }
}
