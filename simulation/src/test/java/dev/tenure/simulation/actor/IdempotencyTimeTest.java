package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Principal;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.simulation.port.BucketStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A key that the object has forgotten equals one that it has never seen. */
class IdempotencyTimeTest {
  private final ObjectFleet fleet = ObjectFleet.start(ScriptedObject::new);

  @ParameterizedTest
  @CsvSource({
    "-43260, deduplication_expired, ''",
    "-43140, applied, a=1",
    "43140, applied, a=1",
    "43260, bad_request, ''"
  })
  void appliesAnUnknownKeyOnlyWithin12HoursOfItsTime(
      long offsetSeconds, String expectedResult, String expectedState) {
    assertThat(postWithTime(formatTime(offsetSeconds))).isEqualTo(expectedResult);
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo(expectedState);
  }

  @Test
  void repeatsTheAnswerOfAKnownKeyAtAnyAge() {
    String time = formatTime(-43_190);
    assertThat(postWithTime(time)).isEqualTo("applied");
    fleet.post(FIRST, "put a 2");
    fleet.runFor(Duration.ofSeconds(20));

    assertThat(postWithTime(time)).isEqualTo("applied");
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=2");
  }

  @Test
  void refusesATimeThatIsNoNumber() {
    assertThat(postWithTime("yesterday")).isEqualTo("bad_request");
  }

  @Test
  void appliesANewKeyAfterTheDeletionOfADamagedObject() {
    fleet.post(FIRST, "fill large 100000");
    fleet.waitUntil("the object is released", () -> fleet.readHead(FIRST).owner() == null);
    BucketStore bucket = fleet.fleet.getBucket();
    bucket.listKeys(HistoryKeys.getBlobPrefix(ObjectKey.of(FIRST))).forEach(bucket::corruptBody);
    fleet.executeCommand(FIRST, new ObjectCommand.Delete());
    fleet.runFor(Duration.ofSeconds(70));
    fleet.request(FIRST, "POST", "put b 1", null, null);

    assertThat(postWithTime(formatTime(-3600))).isEqualTo("deduplication_expired");
    assertThat(postWithTime(formatTime(0))).isEqualTo("applied");
  }

  private String formatTime(long offsetSeconds) {
    return Long.toString(fleet.world.getWallMillis() + 1000 * offsetSeconds);
  }

  private String postWithTime(String time) {
    var outcomes = new ArrayList<InvocationResult>();
    var headers = List.of(Map.entry("idempotency-time", time));
    var http =
        new Invocation.Http(
            Principal.named("user"), "POST", "/", "", headers, toBytes("put a 1"), "timed", null);
    fleet.findOwner(FIRST).submitRequest(FIRST, http, outcomes::add);
    fleet.waitUntil("the request is answered", () -> !outcomes.isEmpty());
    return outcomes.getFirst() instanceof InvocationResult.Failed failed
        ? failed.error().code()
        : "applied";
  }
}
