package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Connection;
import dev.tenure.api.Position;
import dev.tenure.core.CoreConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.session.routing.RoutingConfig;
import dev.tenure.simulation.fleet.SimulationConfigs;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LargeRosterTest {
  private static final int MEMBER_COUNT = 400;
  private static final int MAX_BACKLOG_BYTES = 512 << 10;

  @Test
  void admitsAJoinerWhoseRosterExceedsTheLimitOfItsBacklog() {
    ObjectFleet fleet = startFleet();
    for (int index = 0; index < MEMBER_COUNT; index++) {
      new DirectAttachment(fleet, index + 1, "member-" + index, null);
    }
    var hello = new ClientFrame.Hello("joiner", "", Position.START, 0, 0, List.of());
    var joiner = new TestSocket(fleet, fleet.findOwner(FIRST), FIRST, hello);
    joiner.setClientReading(false);
    fleet.runFor(Duration.ofSeconds(1));
    // The backlog is checked when its Confirm is queued.
    joiner.startSend("put a 1");
    fleet.runFor(Duration.ofSeconds(1));

    joiner.setClientReading(true);
    fleet.runFor(Duration.ofSeconds(1));

    assertThat(joiner.getFrames(ServerFrame.Close.class)).isEmpty();
    assertThat(joiner.getFrames(ServerFrame.Presence.class)).hasSize(MEMBER_COUNT + 1);
  }

  private static ObjectFleet startFleet() {
    CoreConfig defaults = SimulationConfigs.createDefaultConfig();
    RoutingConfig routing = RoutingConfig.createDefault();
    return new ObjectFleet(
        1,
        new CoreConfig(
            defaults.cluster(),
            defaults.activation(),
            defaults.actor(),
            new RoutingConfig(
                "",
                routing.requestTimeout(),
                routing.tickInterval(),
                MAX_BACKLOG_BYTES,
                routing.linkWindowBytes(),
                routing.queueDelayTarget())),
        ObjectDefinition.of(
            "test",
            context ->
                new ScriptedObject(context) {
                  @Override
                  public void onOpen(Connection connection) {
                    connection.setPresence(new byte[4096]);
                  }
                }));
  }
}
