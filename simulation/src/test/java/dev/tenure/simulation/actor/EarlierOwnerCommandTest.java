package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.peer.IndirectCaller;
import dev.tenure.core.peer.Service;
import dev.tenure.simulation.fleet.SimulatedNode;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

/** An owner of release 0.3.0 drops a command that it does not know, without an answer. */
class EarlierOwnerCommandTest {
  private final ObjectFleet objects = ObjectFleet.start(ScriptedObject::new);

  @Test
  void refusesAReleaseWithoutSendingIt() {
    objects.post(FIRST, "put key value");
    SimulatedNode owner = objects.findOwner(FIRST);
    var context = owner.getCore().getShard(FIRST).getContext();
    context
        .messenger()
        .registerCall(
            Service.ECHO,
            (_, _, reply) -> reply.accept(IndirectCaller.createEchoReply(context.scheduler())));
    SimulatedNode other =
        objects.fleet.getNodes().stream()
            .filter(node -> !node.equals(owner))
            .findFirst()
            .orElseThrow();
    var results = new ArrayList<ObjectCommand.Result>();

    other.submitCommand(FIRST, new ObjectCommand.Release(), results::add);
    objects.waitUntil("the command has ended", () -> !results.isEmpty());

    assertThat(results.getFirst())
        .isInstanceOfSatisfying(
            ObjectCommand.Failed.class,
            failed -> assertThat(failed.error().message()).contains("0.3.0"));
  }
}
