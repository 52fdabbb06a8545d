package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.actor.Application;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.object.turn.HostEnvironment;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.wire.ClientFrame;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only the object's owner decides on a deletion that is not forced. */
class OperatorDeletionTest {
  @Test
  void nodeWithoutTheTypeDoesNotSkipOnDelete() {
    var objects =
        new ObjectFleet(
            1,
            ActorConfig.createDefault(),
            ObjectDefinition.fromClass(ErasureTest.Document.class, HostEnvironment.EMPTY));
    SimulatedNode first = objects.fleet.getNodes().getFirst();
    first.kill();
    objects.fleet.setApplicationFactory(
        _ -> Application.of(ObjectDefinition.of("other", ScriptedObject::new)));
    first.start();
    objects.waitUntilSettled();
    objects.runFor(Duration.ofSeconds(10));
    objects.post(FIRST, "put on-delete refuse");

    ObjectCommand.Result result =
        objects.executeCommand(FIRST, new ObjectCommand.RequestDeletion());

    assertThat(result.toString()).contains("no coffee");
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("on-delete=refuse");
  }

  @Test
  void deletionThatHasTimedOutDoesNotRunLater() {
    ObjectFleet objects = ObjectFleet.start(ScriptedObject::new);
    objects.post(FIRST, "put a 1");
    BucketFaults faults = objects.fleet.getReadyNodes().getFirst().getBucketFaults();
    faults.unavailablePrefix = HistoryKeys.HEAD_PREFIX;
    assertThat(objects.executeCommand(FIRST, new ObjectCommand.Delete()).toString())
        .contains("outcome_unknown");

    faults.clear();
    objects.runFor(Duration.ofSeconds(10));

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1");
  }

  @Test
  void deletionThatReachesAPausedNodeDoesNotRunAfterItsTimeout() {
    ObjectFleet objects = ObjectFleet.start(ScriptedObject::new);
    objects.post(FIRST, "put a 1");
    SimulatedNode owner = objects.findOwner(FIRST);
    SimulatedNode sender = objects.fleet.getFollowers(owner).getFirst();
    objects.waitUntil("the object is released", () -> objects.readHead(FIRST).owner() == null);
    sender
        .getLoop(FIRST)
        .runTask(
            () ->
                sender
                    .getCore()
                    .getShard(FIRST)
                    .getObjectHost()
                    .execute(FIRST, new ObjectCommand.RequestDeletion(), _ -> {}));
    objects.waitUntil(
        "the command is sent",
        () -> sender.getTraffic().getCounts().containsKey("frames OBJECT_COMMAND"));
    Runnable resume = owner.suspend(false);
    objects.runFor(Duration.ofSeconds(70));
    new TestSocket(
            objects,
            sender,
            FIRST,
            new ClientFrame.Hello("client", "", Position.START, 0, 0, List.of()))
        .send("put b 2");

    resume.run();
    objects.runFor(Duration.ofSeconds(20));

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1 b=2");
  }

  @Test
  void forcedDeletionErasesAnObjectOfARetiredTypeWhoseOwnerCrashed() {
    ObjectFleet objects = ObjectFleet.start(ScriptedObject::new);
    objects.get(FIRST, "get");
    objects.fleet.getNodes().forEach(SimulatedNode::kill);
    objects.fleet.setApplicationFactory(
        _ -> Application.of(ObjectDefinition.of("other", ScriptedObject::new)));
    objects.fleet.getNodes().forEach(SimulatedNode::start);
    objects.waitUntilSettled();

    assertThat(objects.executeCommand(FIRST, new ObjectCommand.Delete()))
        .isInstanceOf(ObjectCommand.Done.class);
    assertThat(objects.readHead(FIRST).id()).isNull();
  }

  @Test
  void typeWithoutOnDeleteDeliversItsMessagesFirst() {
    ObjectFleet objects = ObjectFleet.start(ScriptedObject::new);
    objects.setUnavailablePrefix(HistoryKeys.getHeadKey(ObjectKey.of(SECOND)));
    objects.post(FIRST, "send second put a 1");
    objects.world.schedule(
        Duration.ofSeconds(40).toNanos(), () -> objects.setUnavailablePrefix(null));

    ObjectCommand.Result result =
        objects.executeCommand(FIRST, new ObjectCommand.RequestDeletion());
    objects.runFor(Duration.ofMinutes(1));

    assertThat(objects.get(SECOND, "get").body()).isEqualTo("a=1");
    assertThat(result).isInstanceOf(ObjectCommand.Done.class);
    assertThat(objects.readHead(FIRST).id()).isNull();
  }
}
