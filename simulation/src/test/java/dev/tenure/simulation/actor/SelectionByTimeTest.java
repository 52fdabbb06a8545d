package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Request;
import dev.tenure.api.Response;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class SelectionByTimeTest {
  private final ObjectFleet objects =
      ObjectFleet.start(
          context ->
              new ScriptedObject(context) {
                @Override
                public Response onRequest(Request request) {
                  String[] words = ObjectFleet.toText(request.body()).split(" ", 2);
                  return words[0].equals("at")
                      ? context
                          .getHistory()
                          .readStateAt(Instant.parse(words[1]))
                          .respondWith(state -> Response.text(200, describe(state.storage())))
                      : super.onRequest(request);
                }
              });

  @Test
  void selectsTheLastEarlierWrite() {
    checkSelection(0, "a=3");
  }

  /** The simulation sets a node's time after the vote of the clocks, which missed this error. */
  @Test
  void selectsByTheStampsAfterATimeThatWasAheadBy30Seconds() {
    checkSelection(30_000, "a=1");
  }

  private void checkSelection(long offsetMillis, String expectedState) {
    var loop = objects.findOwner(FIRST).getLoop();
    objects.post(FIRST, "put a 1");
    loop.setWallOffsetMillis(offsetMillis);
    objects.post(FIRST, "put a 2");
    loop.setWallOffsetMillis(0);
    assertThat(objects.post(FIRST, "put a 3").status()).isEqualTo(200);
    objects.runFor(Duration.ofSeconds(5));

    ObjectFleet.Answer answer =
        objects.get(FIRST, "at " + Instant.ofEpochMilli(objects.world.getWallMillis()));

    assertThat(answer.status()).isEqualTo(200);
    assertThat(answer.body()).as("the state at the selected time").isEqualTo(expectedState);
  }
}
