package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Principal;
import dev.tenure.api.Response;
import dev.tenure.core.object.script.ScriptCommit;
import dev.tenure.core.object.script.ScriptEvent;
import dev.tenure.core.object.script.ScriptHost;
import dev.tenure.core.object.turn.ScriptObject;
import dev.tenure.core.storage.state.StateSnapshot;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When a script whose instance has a timer leaves memory. */
class ScriptEvictionTest {
  private final TimerHost host = new TimerHost();
  private final ObjectFleet fleet = ObjectFleet.start(new ScriptObject.Factory(_ -> host));

  @Test
  void keepsAnInstanceWithATimerOnlyForAWhileAfterItsLastEvent() {
    for (int count = 0; count < 3; count++) {
      fleet.post(FIRST, "");
      fleet.runFor(Duration.ofSeconds(65));
      assertThat(host.discardCount).isZero();
    }

    fleet.runFor(Duration.ofMinutes(2));

    assertThat(host.discardCount).isEqualTo(1);
  }

  @Test
  void keepsAnInstanceWithATimerAndASocket() {
    fleet.connect(FIRST, "client");

    fleet.runFor(Duration.ofMinutes(5));

    assertThat(host.discardCount).isZero();
  }

  /** Answers each event at once, and always reports a timer. */
  private static final class TimerHost implements ScriptHost {
    int discardCount;

    @Override
    public Instance activate(
        ObjectId objectId,
        StateSnapshot state,
        List<ScriptEvent.Socket> sockets,
        Listener listener) {
      var result = new ScriptCommit.Result(Response.bytes(200, new byte[0]), new byte[0], null);
      return new Instance() {
        @Override
        public void sendEvent(long eventId, ScriptEvent event) {
          listener.handleCommit(
              new ScriptCommit(eventId, Principal.SYSTEM, List.of(), result, 0, true, 0, 0, 0));
        }

        @Override
        public void reportReleased(long releaseSequence) {}

        @Override
        public void discard() {
          discardCount++;
        }
      };
    }

    @Override
    public long getQuarantineEndMillis(ObjectId objectId) {
      return 0;
    }
  }
}
