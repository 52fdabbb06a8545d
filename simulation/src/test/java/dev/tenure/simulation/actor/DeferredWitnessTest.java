package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.api.Position;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.maintenance.ObjectRepair.Outcome;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.fleet.SimulationConfigs;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R18: within an epoch, the owner's log shows a rolled-back head in place of its witness. */
class DeferredWitnessTest extends DamageFixture {
  private static final int TARGET_LOG_BYTES = 32 << 10;

  private final Map<String, byte[]> claimHead;

  DeferredWitnessTest() {
    objects =
        new ObjectFleet(
            1,
            SimulationConfigs.createDefaultConfig(Duration.ofMinutes(10), TARGET_LOG_BYTES, 1 << 20)
                .cluster(),
            ActivationConfig.create(Duration.ofDays(1), null, 4L << 30, 0),
            ActorConfig.createDefault(),
            ObjectDefinition.of("test", ScriptedObject::new));
    objects.post(FIRST, "put a 1");
    claimHead = getBucket().copyKeys(HEAD_KEY);
  }

  @Test
  void storesNoWitnessWhileTheObjectKeepsWriting() {
    String witnessEtag = getBucket().getEtag(HeadWitness.PREFIX + KEY);

    for (int index = 0; index < 100; index++) {
      objects.post(FIRST, "fill p 4000");
      objects.runFor(Duration.ofMillis(500));
    }

    assertThat(objects.readHead(FIRST).revision()).isGreaterThan(5);
    assertThat(getBucket().getEtag(HeadWitness.PREFIX + KEY)).isEqualTo(witnessEtag);
  }

  @Test
  void storesTheWitnessOfAQuietObjectWhenTheLogMovesOn() {
    Position last = checkpointWithoutWitness();

    objects.runFor(Duration.ofMinutes(11));

    assertThat(classifyHead().witness().lastPosition()).isEqualTo(last);
    assertThat(objects.findOwner(FIRST).getLogStatus().retainedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesARolledBackHeadAfterTheOwnerHasFailed(boolean hasLaterWrite) {
    checkpointWithoutWitness();
    if (hasLaterWrite) {
      objects.post(FIRST, "put c 3");
      objects.runFor(Duration.ofSeconds(10));
    }

    objects.findOwner(FIRST).kill();
    getBucket().replaceKeys(HEAD_KEY, claimHead);

    checkRefusal();
    waitForDrain();
    checkRefusal();
    assertThat(objects.readLossReports()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairFindsARollbackThatOnlyTheLogShows(boolean isOwnerKilled) {
    checkpointWithoutWitness();
    getBucket().replaceKeys(HEAD_KEY, claimHead);
    if (isOwnerKilled) {
      objects
          .fleet
          .getNodes()
          .forEach(node -> node.getBucketFaults().conflictingPrefix = HeadWitness.PREFIX);
      objects.findOwner(FIRST).kill();
      checkRefusal();
    }
    assertThat(classifyHead()).isInstanceOf(HeadStatus.Intact.class);

    assertThatThrownBy(() -> repairObject(false))
        .hasMessageContainingAll("has confirmed writes in log", "out of date");
  }

  @Test
  void refusesARolledBackHeadWhoseLastWriteWasInNoSegmentOfItsLostLog() {
    objects.runFor(Duration.ofSeconds(5));
    objects.findOwner(FIRST).getBucketFaults().conflictingPrefix = "logs/";
    Position last = objects.post(FIRST, "put b 2").position();
    objects.waitUntil(
        "the head has the write", () -> objects.readHead(FIRST).getLastPosition().equals(last));
    objects.runFor(Duration.ofMillis(100));
    for (SimulatedNode node : objects.fleet.getNodes()) {
      node.kill();
      node.getBucketFaults().clear();
      node.setDirectory(objects.fleet.createDataDirectory());
    }
    getBucket().replaceKeys(HEAD_KEY, claimHead);

    objects.fleet.getNodes().forEach(SimulatedNode::start);
    objects.waitUntil("the loss is declared", () -> objects.getEventCount("loss_declared") >= 3);

    checkRefusal();
  }

  @Test
  void repairAcceptsAHeadThatTheLogContinues() {
    checkpointWithoutWitness();
    objects.post(FIRST, "put c 3");

    assertThat(repairObject(false).outcome()).isEqualTo(Outcome.INTACT);
  }

  @Test
  void drainStoresTheWitnessOfAHeadWithoutATail() {
    checkpointWithoutWitness();
    objects.findOwner(FIRST).kill();
    waitForDrain();

    getBucket().replaceKeys(HEAD_KEY, claimHead);

    assertThat(classifyHead()).isInstanceOf(HeadStatus.Damaged.class);
    checkRefusal();
  }

  /** Returns the head's last position, once the floor has passed every earlier record. */
  private Position checkpointWithoutWitness() {
    objects.runFor(Duration.ofMinutes(9));
    Position last = objects.post(FIRST, "put b 2").position();
    objects.runFor(Duration.ofMinutes(2));
    assertThat(objects.readHead(FIRST).getLastPosition()).isEqualTo(last);
    assertThat(classifyHead().witness().lastPosition()).isEqualTo(Position.START);
    return last;
  }
}
