package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.LossReport;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.testing.ExpectedFailure;
import dev.tenure.wire.ClientFrame;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R18: a witness tells a lost or rolled-back head from that of a new or unchanged object. */
class HeadWitnessTest extends DamageFixture {
  private final BucketStore bucket;

  HeadWitnessTest() {
    objects = ObjectFleet.start(ScriptedObject::new);
    bucket = getBucket();
  }

  @Test
  void startsANewObjectOnlyOnceItHasAWitness() {
    assertThat(objects.post(FIRST, "put a 1").status()).isEqualTo(200);

    assertThat(classifyHead().witness().owner()).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void declaresTheLossOfASmallReleasedObject(boolean isRolledBack) {
    Map<String, byte[]> earlierHead = writeAndRelease();
    Position lost = objects.post(FIRST, "put b 2").position();
    waitForRelease();
    bucket.replaceKeys(HEAD_KEY, isRolledBack ? earlierHead : Map.of());
    objects.fleet.getNodes().forEach(node -> node.getLoop().setWallOffsetMillis(-100_000));

    checkRefusal();
    checkRepairWithLoss(isRolledBack ? "a=1" : "");

    assertThat(objects.post(FIRST, "put c 3").position().epoch()).isGreaterThan(lost.epoch());
    assertThat(objects.readLossReports())
        .extracting(LossReport::position)
        .containsExactly(new Position(lost.epoch(), 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsTheOwnerBeyondABrokenLink(boolean isRolledBack) {
    Map<String, byte[]> earlierHead = writeAndRelease();
    SimulatedNode owner = objects.findOwner(FIRST);
    connect(owner).send("put b 2");
    SimulatedNode other = addNode();
    List<Integer> machines = List.of(owner.getIndex(), other.getIndex());
    objects.fleet.getNetwork().blockLinks(machines, machines);
    bucket.replaceKeys(HEAD_KEY, isRolledBack ? earlierHead : Map.of());

    connect(other).send("put c 3");

    assertOneOwnerHasAllWrites();
  }

  @Test
  void waitsForASlowOwner() {
    writeAndRelease();
    SimulatedNode owner = objects.findOwner(FIRST);
    connect(owner).send("put b 2");
    SimulatedNode other = addNode();
    bucket.replaceKeys(HEAD_KEY, Map.of());
    objects.world.schedule(Duration.ofMillis(400).toNanos(), owner.suspend(false));

    connect(other).send("put c 3");

    assertOneOwnerHasAllWrites();
  }

  @Test
  @ExpectedFailure(message = "the confirmed writes")
  void waitsForASlowOwnerWhoseWitnessIsLostToo() {
    writeAndRelease();
    SimulatedNode owner = objects.findOwner(FIRST);
    connect(owner).send("put b 2");
    SimulatedNode other = addNode();
    bucket.replaceKeys(HEAD_KEY, Map.of());
    bucket.replaceKeys(HeadWitness.PREFIX, Map.of());
    List<Integer> machines = List.of(owner.getIndex(), other.getIndex());
    objects.fleet.getNetwork().blockLinks(machines, machines);
    objects.world.schedule(Duration.ofMillis(400).toNanos(), owner.suspend(false));

    connect(other).send("put c 3");

    objects.runFor(Duration.ofSeconds(2));
    assertThat(objects.get(FIRST, "get").body())
        .as("the confirmed writes")
        .isEqualTo("a=1 b=2 c=3");
  }

  @Test
  void keepsTheWakeUpEntryOfALostHead() {
    objects.post(FIRST, "alarm later 100");
    waitForRelease();
    bucket.replaceKeys(HEAD_KEY, Map.of());

    objects.runFor(Duration.ofSeconds(100));

    assertThat(bucket.listKeys(WakeUpEntry.PREFIX)).isNotEmpty();
  }

  private Map<String, byte[]> writeAndRelease() {
    objects.post(FIRST, "put a 1");
    waitForRelease();
    return bucket.copyKeys(HEAD_KEY);
  }

  @Override
  void waitForRelease() {
    objects.waitUntil("the object is released", () -> objects.findResidentOwner(FIRST).isEmpty());
    objects.runFor(Duration.ofSeconds(2));
  }

  private SimulatedNode addNode() {
    SimulatedNode node = objects.fleet.addNode("zone-0");
    objects.waitUntilSettled();
    return node;
  }

  private TestSocket connect(SimulatedNode node) {
    return new TestSocket(
        objects,
        node,
        FIRST,
        new ClientFrame.Hello("client-" + node, "", Position.START, 0, 0, List.of()));
  }

  private void assertOneOwnerHasAllWrites() {
    objects.runFor(Duration.ofSeconds(2));
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1 b=2 c=3");
    assertThat(objects.readLossReports()).isEmpty();
  }
}
