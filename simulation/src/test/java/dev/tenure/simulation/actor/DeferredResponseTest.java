package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static dev.tenure.simulation.actor.ObjectFleet.toText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.History;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.Pending;
import dev.tenure.api.Position;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.simulation.actor.ObjectFleet.Answer;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Calls, history reads and copies, whose results arrive in a later transaction. */
class DeferredResponseTest {
  private final ObjectFleet fleet = ObjectFleet.start(Deferring::new);

  private static final class Deferring extends ScriptedObject {
    Deferring(ObjectContext context) {
      super(context);
    }

    @Override
    public Response onRequest(Request request) {
      String[] words = toText(request.body()).split(" ", 2);
      History history = context.getHistory();
      return switch (words[0]) {
        case "call" ->
            context
                .call(SECOND, toBytes(words[1]))
                .respondWith(
                    reply -> Response.text(200, "replied " + toText(reply)),
                    failure -> Response.text(200, "failed " + failure.code()));
        case "at" -> respond(history.readStateAt(Position.parse(words[1])));
        case "at-sequence" -> respond(history.readStateAtSequence(Long.parseLong(words[1])));
        case "at-time" ->
            respond(history.readStateAt(Instant.ofEpochMilli(Long.parseLong(words[1]))));
        case "writes" ->
            history
                .readWrites(Long.parseLong(words[1]), 2)
                .respondWith(
                    writes ->
                        Response.text(
                            200,
                            writes.stream()
                                .map(write -> write.position() + " " + write.principal())
                                .toList()
                                .toString()));
        case "copy" ->
            context
                .copyFrom(FIRST)
                .respondWith(
                    position -> Response.text(200, position + " " + storage.getKeyCount()));
        case "count-keys" -> Response.text(200, "" + storage.getKeyCount());
        default -> super.onRequest(request);
      };
    }

    private static Response respond(Pending<History.State> pending) {
      return pending.respondWith(state -> Response.text(200, describe(state.storage())));
    }
  }

  @Test
  void answersWithTheResultOfACallThatRunsOncePerIdempotencyKey() {
    Answer first = fleet.request(FIRST, "POST", "call append a x;get", "key", null);
    fleet.restartOwner(FIRST);

    assertThat(first.body()).isEqualTo("replied a=x");
    assertThat(fleet.request(FIRST, "POST", "call append a x;get", "key", null)).isEqualTo(first);
    assertThat(fleet.post(FIRST, "call refuse").body()).isEqualTo("failed teapot");
    assertThat(fleet.get(FIRST, "call put a y").body()).isEqualTo("failed handler_failed");
    assertThat(fleet.get(FIRST, "call get").body()).isEqualTo("replied a=x");
  }

  @Test
  void hidesTheErrorOfACallIfTheInstanceWithItsFailureResponderIsDiscarded() {
    fleet.post(FIRST, "put a 1");
    // The callee's activation then outlasts the second request.
    fleet.fleet.getNodes().forEach(node -> node.getBucketFaults().hasS3Latency = true);
    List<Answer> answers = fleet.submit(FIRST, "POST", "call refuse", "key", null);
    fleet.runFor(Duration.ofMillis(10));
    fleet.post(FIRST, "put a 2;throw");
    fleet.waitUntil("the request is answered", () -> !answers.isEmpty());

    assertThat(answers.getFirst().body()).startsWith("outcome_unknown");
    assertThat(fleet.request(FIRST, "POST", "call refuse", "key", null).body())
        .startsWith("outcome_unknown");
  }

  @Test
  void readsWritesAndStatesOfEarlierEpochs() {
    Position first = fleet.post(FIRST, "put a 1").position();
    long timeMillis = fleet.world.getWallMillis();
    fleet.restartOwner(FIRST);
    Position second = fleet.post(FIRST, "append a 2").position();
    Position third = fleet.post(FIRST, "clear").position();

    assertThat(fleet.get(FIRST, "at " + first).body()).isEqualTo("a=1");
    assertThat(fleet.get(FIRST, "at-time " + timeMillis).body()).isEqualTo("a=1");
    assertThat(fleet.get(FIRST, "at-sequence " + second.sequence()).body()).isEqualTo("a=12");
    assertThat(fleet.get(FIRST, "at-sequence 0").body()).isEmpty();
    assertThat(fleet.get(FIRST, "at " + new Position(first.epoch(), second.sequence())).status())
        .isEqualTo(404);
    assertThat(fleet.get(FIRST, "at-sequence 99").status()).isEqualTo(404);
    assertThat(fleet.get(FIRST, "writes 0").body())
        .isEqualTo("[%s user, %s user]".formatted(first, second));
    assertThat(fleet.get(FIRST, "writes " + third.sequence()).body()).isEqualTo("[]");
  }

  @Test
  void copiesAStateThatExceedsOneTransactionIntoAnEmptyObjectOnly() {
    Position position = fillSource();

    assertThat(fleet.post(SECOND, "copy").body()).isEqualTo(position + " 16");
    assertThat(fleet.post(SECOND, "copy").body()).startsWith("not_empty");
    fleet.restartOwner(SECOND);
    assertThat(fleet.get(SECOND, "count-keys").body()).isEqualTo("16");
  }

  @Test
  void neverShowsAPartOfACopyAfterItsOwnerCrashes() {
    fillSource();
    SimulatedNode owner = fleet.findOwner(SECOND);
    TestSocket observer = fleet.connect(SECOND, "observer");
    observer.send("subscribe 1");
    fleet.submit(SECOND, "POST", "copy", null, null);
    var copying = owner.getCore().getShard(SECOND).getObjectHost().findResident(SECOND);
    fleet.waitUntil(
        "some pieces are written",
        () -> Position.parse(copying.getStatus().position()).sequence() >= 6);
    owner.kill();

    assertThat(fleet.get(SECOND, "count-keys").body()).isEqualTo("0");
    assertThat(observer.getFrames(ServerFrame.Change.class)).isEmpty();
  }

  private Position fillSource() {
    Position position = Position.START;
    for (int index = 10; index < 26; index++) {
      position = fleet.post(FIRST, "fill " + index + " 1100000").position();
    }
    return position;
  }
}
