package dev.tenure.core.object.turn;

import dev.tenure.api.Position;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.storage.history.RestoreNotices;

/**
 * The call that a due entry of the wake-up index causes. It is answered once another entry covers
 * whatever is still pending, or a takeover would write one.
 */
public record WakeUpWork(Exchange exchange, long entryMillis) implements CallHandler {
  public static final String OPERATION = Invocation.Call.WAKE_UP_OPERATION;

  @Override
  public void run(ObjectRuntime runtime) {
    var alarms = runtime.getState().scanAlarms();
    if (alarms.hasNext() && alarms.next().timeMillis() <= runtime.getOutput().getTimeMillis()) {
      runtime.getOutput().setFollowUp(AlarmWork.SINGLE_TURN);
    } else if (RestoreNotices.findOldest(runtime.getState()) != null) {
      // The activation that precedes this empty item runs onRestore.
      runtime.getOutput().setFollowUp(_ -> {});
    }
    runtime.emit(ActorHandle::scheduleConnectionScan);
    runtime.emit(createCompletion(runtime.getPosition()));
  }

  /** Returns the checkpoint and the answer, which need no state. */
  public Effect createCompletion(Position position) {
    InvocationResult answer = Exchange.createAnswer(Bytes.EMPTY, position);
    return actor -> {
      if (!actor.isStopping()) {
        actor.getOwned().checkpoint(entryMillis, () -> exchange.finish(answer));
      }
    };
  }

  /** An entry may be stale, and then the application is not disturbed. */
  @Override
  public boolean runsHandler() {
    return false;
  }
}
