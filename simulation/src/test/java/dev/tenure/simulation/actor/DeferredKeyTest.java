package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static dev.tenure.simulation.actor.ObjectFleet.toText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.HistoryKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The idempotency key of a request that writes, and answers after a call (R16). */
class DeferredKeyTest {
  private static final ObjectId CALLEE = new ObjectId("test", "callee");

  private int startCount;

  private final ObjectFleet fleet =
      ObjectFleet.start(
          context ->
              new ScriptedObject(context) {
                @Override
                public Response onRequest(Request request) {
                  if (!toText(request.body()).startsWith("defer")) {
                    return super.onRequest(request);
                  }
                  startCount++;
                  storage.put("last", request.body());
                  return context
                      .call(CALLEE, toBytes("get"))
                      .respondWith(_ -> Response.noContent());
                }
              });

  @Test
  void refusesAnotherRequestUnderTheKeyOfAnInterruptedOne() {
    fleet.post(FIRST, "put a 1");
    fleet.setUnavailablePrefix(HistoryKeys.getHeadKey(ObjectKey.of(CALLEE)));
    fleet.submit(FIRST, "POST", "defer 1", "key", null);
    fleet.runFor(Duration.ofMillis(500));
    fleet.findOwner(FIRST).kill();
    fleet.setUnavailablePrefix(null);

    assertThat(fleet.request(FIRST, "POST", "defer 2", "key", null).body())
        .startsWith("idempotency_key_reused");
    assertThat(fleet.request(FIRST, "POST", "defer 1", "key", null).body())
        .startsWith("outcome_unknown");
    assertThat(startCount).isOne();
  }

  @Test
  void recognizesTheLatest40000ExpiredKeys() {
    submitRequests(40_000, "defer", "key-");
    for (int hour = 1; hour <= 26; hour++) {
      long offsetMillis = Duration.ofHours(hour).toMillis();
      fleet.fleet.getNodes().forEach(node -> node.getLoop().setWallOffsetMillis(offsetMillis));
      fleet.post(FIRST, "get");
    }
    // Each record expires eight entries.
    submitRequests(3 * 40_000 / 8, "put a 1", null);
    fleet.restartOwner(FIRST);

    assertThat(submitRequests(500, "defer", "key-"))
        .allMatch(answer -> answer.body().startsWith("deduplication_expired"));
    assertThat(startCount).isEqualTo(40_000);
  }

  private List<ObjectFleet.Answer> submitRequests(int count, String command, String keyPrefix) {
    var answers = new ArrayList<ObjectFleet.Answer>();
    while (answers.size() < count) {
      var batch = new ArrayList<List<ObjectFleet.Answer>>();
      for (int index = answers.size(); index < answers.size() + 50; index++) {
        String key = keyPrefix == null ? null : "%s%05d".formatted(keyPrefix, index);
        batch.add(fleet.submit(FIRST, "POST", command, key, null));
      }
      fleet.waitUntil("the batch is answered", () -> batch.stream().noneMatch(List::isEmpty));
      batch.forEach(answers::addAll);
    }
    return answers;
  }
}
