package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An object's limits are inclusive, and one principal that reaches them affects no other. */
class ObjectLimitTest {
  private static final int MESSAGE_BYTES = 4 << 20;

  @Test
  void admitsOthersAfterOnePrincipalHasFilledTheDeduplicationState() {
    ObjectFleet fleet = startSmallFleet();
    TestSocket socket = fleet.connect(FIRST, "client");
    socket.send("refuse");
    int storedCount = 0;
    while (fleet.post(FIRST, "refuse").status() == 418) {
      assertThat(++storedCount).isLessThan(1000);
    }
    for (int count = 0; count < 500; count++) {
      socket.startSend("refuse");
    }
    fleet.runFor(Duration.ofSeconds(1));

    assertThat(postAsPrincipal(fleet, "editor", "put a 1;alarm a 100;send second get"))
        .isInstanceOf(InvocationResult.Answered.class);
    socket.write(new ClientFrame.Send(2, 1, toBytes("refuse")));
    assertThat(socket.waitForAnswer(2)).isInstanceOf(ServerFrame.Reject.class);
  }

  @Test
  void admitsClientsAfterAnyNumberOfSenders() {
    ObjectFleet fleet = startSmallFleet();
    for (int index = 0; index < 400; index++) {
      fleet.post(new ObjectId("test", index + "x".repeat(200)), "send first append count x");
    }
    fleet.runFor(Duration.ofSeconds(5));

    assertThat(fleet.post(FIRST, "alarm a 100000;get").body())
        .isEqualTo("count=" + "x".repeat(400));
    assertThat(fleet.connect(FIRST, "client").send("put a 1"))
        .isInstanceOf(ServerFrame.Confirm.class);
  }

  @Test
  void admitsOthersAfterTheKnownClientsOfOnePrincipalGetLargeReplies() {
    ObjectFleet fleet = startSmallFleet();
    fleet.post(FIRST, "put large " + "x".repeat(1000));
    var sockets = new ArrayList<TestSocket>();
    for (int index = 0; index < 20; index++) {
      sockets.add(fleet.connect(FIRST, "client-" + index));
      sockets.getLast().send("put a 1");
    }
    int storedCount = 0;
    while (fleet.post(FIRST, "refuse").status() == 418) {
      assertThat(++storedCount).isLessThan(1000);
    }
    TestSocket writer = sockets.removeFirst();
    for (int index = 0; index < sockets.size(); index++) {
      sockets.get(index).write(new ClientFrame.Send(2, 1, toBytes("put b" + index + " 1;get")));
      fleet.runFor(Duration.ofMillis(100));
    }

    assertThat(postAsPrincipal(fleet, "editor", "put a 1;alarm a 100"))
        .isInstanceOf(InvocationResult.Answered.class);
    assertThat(sockets.getLast().waitFor(ServerFrame.Close.class).error().code())
        .isEqualTo("overloaded");
    assertThat(fleet.get(FIRST, "get").body()).contains("b0=").doesNotContain("b18=");
    writer.write(new ClientFrame.Send(2, 1, toBytes("put a 2")));
    assertThat(writer.waitForAnswer(2)).isInstanceOf(ServerFrame.Confirm.class);
  }

  @Test
  void refusesNewKeysBeforeTheAppliedWorkOutgrowsTheMemory() {
    ObjectFleet fleet = ObjectFleet.start(ScriptedObject::new);
    fleet.fleet.setMemoryBudgetBytes(1 << 20);
    fleet.fleet.getNodes().forEach(SimulatedNode::kill);
    fleet.fleet.getNodes().forEach(SimulatedNode::start);
    fleet.waitUntilSettled();
    int keyCount = 0;
    while (fleet.post(FIRST, "put a 1").status() == 200) {
      assertThat(++keyCount).isLessThan(10_000);
      if (keyCount % 250 == 0) {
        fleet.post(FIRST, "delete-object");
        fleet.runFor(Duration.ofSeconds(2));
      }
    }

    assertThat(fleet.post(FIRST, "put a 1").body()).contains("deduplication state");
    assertThat(keyCount).isGreaterThan(6000);
    assertThat(fleet.request(FIRST, "POST", "put a 1", "key-0", null).body())
        .startsWith("deduplication_expired");
    assertThat(fleet.request(FIRST, "POST", "put a 2", null, null).status()).isEqualTo(200);
  }

  @Test
  void acceptsWritesOfExactlyTheLimit() {
    ObjectFleet fleet = ObjectFleet.start(ScriptedObject::new);
    String script = "fill a %1$d;fill b %1$d;fill c %2$d";

    assertThat(fleet.post(FIRST, script.formatted(MESSAGE_BYTES - 1, MESSAGE_BYTES - 1)).status())
        .isEqualTo(200);
    assertThat(fleet.post(FIRST, script.formatted(MESSAGE_BYTES - 1, MESSAGE_BYTES)).status())
        .isEqualTo(413);
  }

  @Test
  void acceptsMessagesOfExactlyTheLimit() {
    ObjectFleet fleet =
        ObjectFleet.start(
            objectContext ->
                new ScriptedObject(objectContext) {
                  @Override
                  public Response onRequest(Request request) {
                    for (int count = 0; count < 16; count++) {
                      context.broadcast(new byte[MESSAGE_BYTES]);
                    }
                    return super.onRequest(request);
                  }
                });

    assertThat(fleet.post(FIRST, "get").status()).isEqualTo(200);
    assertThat(fleet.post(FIRST, "broadcast x").status()).isEqualTo(413);
  }

  @ParameterizedTest
  @ValueSource(strings = {"refuse", "get"})
  void admitsOthersAfterManyPrincipalsHaveFilledTheDeduplicationState(String script) {
    ObjectFleet fleet = startSmallFleet();
    for (int index = 0; index < 1000; index++) {
      postAsPrincipal(fleet, "viewer-" + index, script);
    }

    assertThat(postAsPrincipal(fleet, "editor", "put a 1"))
        .as("the editor's outcome")
        .isInstanceOf(InvocationResult.Answered.class);
    assertOverloaded(postAsPrincipal(fleet, "viewer-999", script));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void admitsAWriterAfterTheSocketsOfManyPrincipalsAreRefused(int sendCount) {
    ObjectFleet fleet = startSmallFleet();
    // Each closed socket leaves a fence, whose bounded table exceeds the reserve of this limit.
    for (int index = 0, closedCount = 0; closedCount < 20; index++) {
      assertThat(index).isLessThan(1000);
      var hello = new ClientFrame.Hello("client", "", Position.START, 0, 0, List.of());
      var viewer = Principal.named("viewer-" + index);
      var socket = new TestSocket(fleet, fleet.findOwner(FIRST), FIRST, viewer, hello);
      for (int number = 1; number <= sendCount; number++) {
        socket.write(new ClientFrame.Send(number, 0, toBytes("refuse")));
      }
      fleet.runFor(Duration.ofMillis(20));
      closedCount += socket.getFrames(ServerFrame.Close.class).size();
    }

    assertOverloaded(postAsPrincipal(fleet, "viewer", "refuse"));
    assertThat(fleet.connect(FIRST, "editor").send("put a 1"))
        .isInstanceOf(ServerFrame.Confirm.class);
  }

  @Test
  void refusesNewKeysAfterManyWritersHaveFilledTheDeduplicationState() {
    ObjectFleet fleet = startSmallFleet();
    for (int index = 0; index < 1000; index++) {
      postAsPrincipal(fleet, "writer-" + index, "put a 1");
    }

    assertOverloaded(postAsPrincipal(fleet, "editor", "put a 2"));
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=1");
    assertThat(fleet.request(FIRST, "POST", "put a 2", null, null).status()).isEqualTo(200);
  }

  private static ObjectFleet startSmallFleet() {
    return new ObjectFleet(
        1,
        ActorConfig.create(32 << 10, Duration.ofSeconds(10)),
        ObjectDefinition.of("test", ScriptedObject::new));
  }

  private static void assertOverloaded(InvocationResult result) {
    assertThat(result)
        .isInstanceOfSatisfying(
            InvocationResult.Failed.class,
            failed -> assertThat(failed.error().code()).isEqualTo("overloaded"));
  }

  private static InvocationResult postAsPrincipal(ObjectFleet fleet, String name, String script) {
    var outcomes = new ArrayList<InvocationResult>();
    var http =
        new Invocation.Http(
            Principal.named(name), "POST", "/", "", List.of(), toBytes(script), "key", null);
    fleet.findOwner(FIRST).submitRequest(FIRST, http, outcomes::add);
    fleet.waitUntil(name + " is answered", () -> !outcomes.isEmpty());
    return outcomes.getFirst();
  }
}
