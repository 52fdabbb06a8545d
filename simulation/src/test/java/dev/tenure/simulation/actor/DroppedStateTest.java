package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectContext;
import dev.tenure.core.object.actor.Actor;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.simulation.fleet.SimulatedNode;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A state whose reservation has ended is garbage, even while its context and its actor are
 * reachable, as they are from a pending history read, call or copy.
 */
class DroppedStateTest {
  private final List<ObjectContext> contexts = new ArrayList<>();
  private final ObjectFleet fleet =
      new ObjectFleet(
          1,
          ActorConfig.create(1 << 20, Duration.ofMillis(100)),
          ObjectDefinition.of(
              "test",
              context -> {
                contexts.add(context);
                return new ScriptedObject(context);
              }));
  private SimulatedNode owner;
  private Actor actor;

  /** The root page is shared by the state, its snapshots and its copies. */
  private WeakReference<Object> rootPage;

  @BeforeEach
  void createState() {
    fleet.post(FIRST, "put a 1");
    owner = fleet.findOwner(FIRST);
    actor = owner.getCore().getShard(FIRST).getObjectHost().findResident(FIRST);
    rootPage =
        new WeakReference<>(
            FieldSupport.extraction()
                .fieldValue("values.map.root", Object.class, actor.getOwned().getState()));
    assertThat(rootPage.get()).isNotNull();
  }

  @Test
  void freesTheStateOfAReleasedObject() {
    fleet.waitUntil("the idle object is released", () -> fleet.findResidentOwner(FIRST).isEmpty());

    assertStateIsCollected();
  }

  @Test
  void freesTheStateOfAnObjectWhoseIncarnationHasEnded() {
    Runnable resumeOwner = owner.suspend(true);
    fleet.runFor(Duration.ofSeconds(30));
    resumeOwner.run();
    fleet.waitUntil("the object is aborted", actor::isStopping);

    assertStateIsCollected();
  }

  @Test
  void freesTheStateOfAnAbandonedTurn() {
    // The replacement shares the pages that the turn has not changed, until its next write.
    for (int count = 0; count < 100 && fleet.getEventCount("turn_abandoned") == 0; count++) {
      owner.getLoop().setSlowTurnRate(1);
      fleet.get(FIRST, "get");
    }
    owner.getLoop().setSlowTurnRate(0);
    assertThat(fleet.getEventCount("turn_abandoned")).isPositive();
    fleet.post(FIRST, "put a 2");

    assertStateIsCollected();
    assertThat(actor.isStopping()).isFalse();
  }

  private void assertStateIsCollected() {
    fleet.runFor(Duration.ofSeconds(20));
    System.gc();

    assertThat(rootPage.get()).isNull();
    assertThat(contexts).isNotEmpty();
  }
}
