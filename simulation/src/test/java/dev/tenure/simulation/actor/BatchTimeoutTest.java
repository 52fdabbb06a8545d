package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static dev.tenure.simulation.actor.ObjectFleet.toText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Alarm;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.simulation.fleet.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A handler that never returns fails alone, wherever it is in a batch of alarms or messages. */
class BatchTimeoutTest {
  private static final Duration HANDLER_TIMEOUT = Duration.ofSeconds(2);

  private final ObjectFleet fleet =
      new ObjectFleet(
          1,
          ActorConfig.create(1 << 20, HANDLER_TIMEOUT),
          ObjectDefinition.of("test", Blocking::new));
  private final List<String> calls = new ArrayList<>();
  private final SimulatedNode owner = fleet.findOwner(FIRST);

  private final class Blocking extends ScriptedObject {
    Blocking(ObjectContext context) {
      super(context);
    }

    @Override
    public void onAlarm(Alarm alarm) {
      handleCall(alarm.name());
    }

    @Override
    public void onDelivery(ObjectId sender, byte[] payload) {
      handleCall(toText(payload));
    }

    @Override
    public Response onRequest(Request request) {
      if (!toText(request.body()).equals("read-history")) {
        return super.onRequest(request);
      }
      return context
          .getHistory()
          .readWrites(0, 1)
          .respondWith(
              _ -> {
                calls.add("continuation");
                if (calls.size() == 1) {
                  fleet.waitUntil(
                      "the turn is abandoned", () -> fleet.getEventCount("turn_abandoned") > 0);
                }
                return Response.text(200, "");
              });
    }

    /** The first call for b lets the simulation go on until its turn is abandoned. */
    private void handleCall(String name) {
      boolean blocks = name.equals("b") && !calls.contains(name);
      calls.add(name);
      storage.append("applied", toBytes(name));
      if (blocks) {

        fleet.waitUntil("the turn is abandoned", () -> fleet.getEventCount("turn_abandoned") > 0);
        fleet.runFor(Duration.ofMillis(200));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET", "POST"})
  void failsTheRequestOfAContinuationThatBlocked(String method) {
    owner.getLoop().setSlowTurnRate(1);

    var answers = fleet.submit(FIRST, method, "read-history", "key", null);
    fleet.waitUntil("the request is answered", () -> !answers.isEmpty());
    if (method.equals("POST")) {
      answers.add(fleet.request(FIRST, method, "read-history", "key", null));
    }

    assertThat(answers).allMatch(answer -> answer.body().startsWith("handler_timeout"));
    assertThat(calls).containsExactly("continuation");
  }

  @Test
  void continuesWithoutTheBucketAfterAnAbandonedTurn() {
    for (int count = 0; count < 12; count++) {
      assertThat(fleet.post(FIRST, "fill large 900000").status()).isEqualTo(200);
    }
    fleet.post(FIRST, "remove large;put kept 1;alarm b 20");
    fleet.runFor(Duration.ofSeconds(19));
    owner.getLoop().setSlowTurnRate(1);
    fleet.get(FIRST, "get");
    owner.getLoop().setSlowTurnRate(0);
    fleet.setUnavailablePrefix("");
    fleet.runFor(Duration.ofSeconds(10));
    assertThat(fleet.getEventCount("turn_abandoned")).isPositive();

    var answers = fleet.submit(FIRST, "POST", "require kept;put a 1", null, null);
    fleet.runFor(Duration.ofSeconds(3));

    assertThat(answers).extracting(ObjectFleet.Answer::status).containsExactly(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void repeatsTheEarlierCallsAtOnceAndFailsTheOneThatBlocked(boolean usesAlarms) {
    // After one slow turn, the next ones run off the loop and take several items.
    owner.getLoop().setSlowTurnRate(1);
    fleet.get(FIRST, "get");
    owner.getLoop().setSlowTurnRate(0);
    if (usesAlarms) {
      fleet.post(FIRST, "alarm a 5;alarm b 5");
    } else {
      fleet.submit(SECOND, "POST", "send first a;send first b", null, null);
    }

    fleet.runFor(Duration.ofSeconds(30));

    assertThat(calls).startsWith("a", "b", "a");
    assertThat(fleet.getEventCount("delivery_retried")).isZero();
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("applied=ab");
  }
}
