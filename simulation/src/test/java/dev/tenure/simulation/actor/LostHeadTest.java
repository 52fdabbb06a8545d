package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.LossReport;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * R18: the bucket loses an object's head, or returns to an earlier revision of it. The tests that
 * delete the witness too cover the evidence that remains without one.
 */
class LostHeadTest extends DamageFixture {
  /** More than a head holds inline, so a release leaves blobs and an image. */
  private static final String LARGE_WRITE = "fill large 100000";

  LostHeadTest() {
    objects = ObjectFleet.start(ScriptedObject::new);
  }

  @Test
  void declaresALossThatAClientShows() {
    Position lost = objects.post(FIRST, "put a lost").position();
    waitForRelease();
    deleteKeys(HeadWitness.PREFIX);
    deleteKeys(HEAD_KEY);

    assertThat(objects.post(FIRST, "put a new").position().epoch()).isGreaterThan(lost.epoch());
    assertThat(presentPosition(lost)).isEqualTo(409);
    assertThat(objects.readLossReports()).extracting(LossReport::position).containsExactly(lost);
  }

  @Test
  void declaresALossThatTheHistoryShowsAndStillErasesThatHistory() {
    for (int index = 0; index < 4; index++) {
      objects.post(FIRST, LARGE_WRITE);
      waitForRelease();
    }
    deleteKeys(HEAD_KEY, HeadWitness.PREFIX);
    objects
        .fleet
        .getNodes()
        .forEach(node -> node.getDirectory().getImages().replaceFiles(Map.of()));
    restartNodes();

    checkRefusal();

    assertThat(objects.readLossReports()).singleElement().matches(LossReport::isFoundByNode);
    assertThat(objects.executeCommand(FIRST, new ObjectCommand.Delete()))
        .isInstanceOf(ObjectCommand.Done.class);
    assertThat(getBucket().listKeys(BLOB_PREFIX)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void declaresALossThatAnImageShows(boolean isRolledBack) {
    objects.post(FIRST, "put a kept");
    waitForRelease();
    Map<String, byte[]> earlierHead = getBucket().copyKeys(HEAD_KEY);
    Position lost = objects.post(FIRST, LARGE_WRITE).position();
    waitForRelease();
    getBucket().replaceKeys(HEAD_KEY, isRolledBack ? earlierHead : Map.of());
    deleteKeys(BLOB_PREFIX, HeadWitness.PREFIX);

    checkRefusal();

    checkRepairWithLoss(isRolledBack ? "a=kept" : "");

    assertThat(objects.readLossReports())
        .extracting(LossReport::position)
        .containsExactly(new Position(lost.epoch(), 0));
  }

  @Test
  void declaresALossThatAClosedLogShows() {
    objects.post(FIRST, "put a lost");
    objects.findOwner(FIRST).kill();
    deleteKeys(HEAD_KEY);

    objects.waitUntil("the log is drained", () -> objects.getEventCount("log_drained") == 1);

    assertThat(objects.readLossReports()).singleElement().matches(LossReport::isFoundByNode);
  }

  @Test
  void ownerWritesItsHeadAgain() {
    objects.post(FIRST, LARGE_WRITE + ";clear;put a 1");
    deleteKeys(HEAD_KEY);
    Position last = objects.post(FIRST, "put b 2").position();

    waitForRelease();

    assertThat(objects.request(FIRST, "GET", "get", null, last).body()).isEqualTo("a=1 b=2");
    assertThat(objects.getEventCount("head_recreated")).isPositive();
    assertThat(objects.readLossReports()).isEmpty();
  }

  @Test
  void nodeThatFindsNoHeadUsesTheLiveOwner() {
    objects.post(FIRST, "put a 1");
    var hello = new ClientFrame.Hello("client", "", Position.START, 0, 0, List.of());
    SimulatedNode other = objects.fleet.addNode("zone-0");
    objects.waitUntilSettled();
    deleteKeys(HEAD_KEY);

    new TestSocket(objects, other, FIRST, hello).send("put b 2");
    objects.runFor(Duration.ofSeconds(1));

    assertThat(getBucket().listKeys(HEAD_KEY)).hasSize(1);
    assertThat(objects.getEventCount("head_recreated")).isPositive();
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1 b=2");
    assertThat(objects.readLossReports()).isEmpty();
  }

  /** The owner's loops stall while the other node asks for it, and nothing revokes it. */
  @ParameterizedTest
  @ValueSource(ints = {6, 30})
  void createsNoSecondOwnerBesideAStalledOne(int stallSeconds) {
    objects.post(FIRST, "put a 1");
    SimulatedNode owner = objects.findOwner(FIRST);
    var hello = new ClientFrame.Hello("client", "", Position.START, 0, 0, List.of());
    var writer = new TestSocket(objects, owner, FIRST, hello);
    writer.send("put b 2");
    deleteKeys(HEAD_KEY);
    SimulatedNode other = objects.fleet.addNode("zone-0");
    objects.waitUntilSettled();
    deleteKeys(HeadWitness.PREFIX);
    Runnable resume = owner.suspend(false);

    var answers = objects.submit(other, FIRST, "POST", "put c 3", "key", null);
    objects.runFor(Duration.ofSeconds(stallSeconds));
    assertThat(answers).noneMatch(answer -> answer.status() == 200);
    resume.run();
    writer.send("put d 4");
    objects.request(FIRST, "POST", "put c 3", "key", null);

    for (SimulatedNode gateway : List.of(owner, other)) {
      var reads = objects.submit(gateway, FIRST, "GET", "get", null, null);
      objects.waitUntil("the read is answered", () -> !reads.isEmpty());
      assertThat(reads.getFirst().body()).isEqualTo("a=1 b=2 c=3 d=4");
    }
    assertThat(objects.readLossReports()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void createsNoSecondOwnerBesideAStalledOneThatHasOnlyRead(int format) {
    StoredFormats.restartWithFormat(objects, format, format);
    objects.post(FIRST, "put a 1");
    restartNodes();
    waitForDrain();
    objects.runFor(Duration.ofSeconds(10));
    SimulatedNode owner = objects.findOwner(FIRST);
    SimulatedNode other = objects.fleet.addNode("zone-0");
    objects.waitUntilSettled();
    deleteKeys(HEAD_KEY, HeadWitness.PREFIX);
    Runnable resume = owner.suspend(false);

    objects.submit(other, FIRST, "POST", "put b 2", "key", null);
    objects.runFor(Duration.ofSeconds(8));
    assertThat(getBucket().listKeys(HEAD_KEY)).isEmpty();
    resume.run();

    objects.request(FIRST, "POST", "put b 2", "key", null);
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1 b=2");
  }

  @Test
  void createsNoSecondOwnerBesideAStalledOneWithoutAPermit() {
    objects.post(FIRST, "put a 1");
    SimulatedNode owner = objects.findOwner(FIRST);
    SimulatedNode other = objects.fleet.addNode("zone-0");
    objects.waitUntilSettled();
    deleteKeys(HEAD_KEY, HeadWitness.PREFIX, "permits/");
    owner.suspend(false);

    objects.submit(other, FIRST, "POST", "put b 2", "key", null);
    objects.runFor(Duration.ofSeconds(8));

    assertThat(getBucket().listKeys(HEAD_KEY)).as("the head beside a running owner").isEmpty();
  }

  @Test
  void createsNoSecondOwnerBesideOneThatHasClaimedSinceItsAnswer() {
    createDuringAnotherSearch();

    loseHeadAndResumeSearch();

    assertThat(objects.getEventCount("object_claimed")).as("the number of owners").isOne();
  }

  @Test
  void createsNoSecondOwnerAfterTheFirstCreatorHasMovedTheObject() {
    for (int index = 0; index < 3; index++) {
      objects.fleet.addNode("zone-" + index);
    }
    objects.runFor(Duration.ofMinutes(1));
    SimulatedNode owner = createDuringAnotherSearch();
    objects.post(FIRST, "put a 1");
    owner.shutDown(() -> {});
    objects.runFor(Duration.ofSeconds(1));
    SimulatedNode target = objects.findResidentOwner(FIRST).orElseThrow();

    loseHeadAndResumeSearch();

    assertThat(objects.getEventCount("rival_creators_asked")).isPositive();
    assertThat(objects.fleet.getReadyNodes())
        .filteredOn(
            node -> node.getCore().getShard(FIRST).getObjectHost().findResident(FIRST) != null)
        .containsExactly(target);
  }

  /** Returns the owner. The first node's search waits for its listing. */
  private SimulatedNode createDuringAnotherSearch() {
    SimulatedNode creator = objects.fleet.getNodes().getFirst();
    creator.getBucketFaults().unavailablePrefix = "history/";
    activateOn(creator);
    objects.runFor(Duration.ofMillis(30));
    SimulatedNode owner = objects.fleet.getNodes().getLast();
    activateOn(owner);
    objects.runFor(Duration.ofMillis(30));
    assertThat(objects.findResidentOwner(FIRST)).contains(owner);
    return owner;
  }

  private void loseHeadAndResumeSearch() {
    deleteKeys(HEAD_KEY, HeadWitness.PREFIX);
    SimulatedNode creator = objects.fleet.getNodes().getFirst();
    creator.getBucketFaults().clear();
    // A lookup without a waiting request would be abandoned.
    for (int step = 0; step < 100; step++) {
      activateOn(creator);
      objects.runFor(Duration.ofMillis(10));
    }
  }

  /** Only an earlier release creates a head beside a running owner. */
  @Test
  void ownerDeclaresTheLossAndYieldsIfAnotherNodeHasCreatedAHead() {
    Position lost = objects.post(FIRST, "put a lost").position();
    SimulatedNode owner = objects.findOwner(FIRST);
    var hello = new ClientFrame.Hello("client", "", Position.START, 0, 0, List.of());
    objects.post(FIRST, "put b lost");
    var otherCluster = ObjectFleet.start(ScriptedObject::new);
    otherCluster.runFor(Duration.ofMinutes(1));
    otherCluster.post(FIRST, "put c new");
    otherCluster.waitUntil("it is released", () -> otherCluster.readHead(FIRST).owner() == null);
    getBucket().replaceKeys(HEAD_KEY, otherCluster.fleet.getBucket().copyKeys(HEAD_KEY));
    deleteKeys(HeadWitness.PREFIX);
    long appendedEnd = owner.getLogStatus().appendedEnd();

    // The idle timeout starts the checkpoint.
    objects.runFor(objects.fleet.getConfig().activation().idleTimeout().plusSeconds(1));
    assertThat(objects.getEventCount("checkpoint_fenced")).isEqualTo(1);
    objects.waitUntil(
        "the floor has passed the lost records",
        () -> owner.getLogStatus().floorOffset() >= appendedEnd);

    assertThat(objects.readLossReports())
        .extracting(LossReport::position)
        .containsExactly(new Position(lost.epoch(), 0));
    var reader = new TestSocket(objects, owner, FIRST, hello);
    reader.write(new ClientFrame.Query(1, ObjectFleet.toBytes("get")));
    assertThat(ObjectFleet.toText(reader.waitFor(ServerFrame.Answer.class).reply()))
        .isEqualTo("c=new");
  }

  @Test
  void inventedPositionRaisesNoLossAlertAndStopsNothing() {
    long epoch = objects.post(FIRST, "put a 1").position().epoch();

    assertThat(presentPosition(new Position(epoch - 1, 999))).isEqualTo(409);

    waitForRelease();
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1");
    assertThat(objects.getEventCount("loss_reported")).isZero();
    assertThat(objects.getEventCount("client_position_unknown")).isOne();
    assertThat(objects.readLossReports()).noneMatch(LossReport::isFoundByNode);
  }

  @Test
  void reportsOfClientsDoNotDisplaceThatOfANode() {
    long epoch = objects.post(FIRST, LARGE_WRITE).position().epoch();
    for (int index = 1; index <= LossReport.MAX_SLOTS_PER_OBJECT; index++) {
      presentPosition(new Position(epoch - index, 999));
    }
    assertThat(objects.readLossReports()).hasSize(LossReport.MAX_SLOTS_PER_OBJECT);
    waitForRelease();
    deleteKeys(HEAD_KEY);

    objects.get(FIRST, "get");

    assertThat(objects.readLossReports()).anyMatch(LossReport::isFoundByNode);
  }

  @Test
  void declaresNothingForADeletion() {
    Position deleted = objects.post(FIRST, LARGE_WRITE).position();
    waitForRelease();
    objects.executeCommand(FIRST, new ObjectCommand.Delete());

    objects.post(FIRST, "put a new");

    assertThat(presentPosition(deleted)).isEqualTo(409);
    assertThat(objects.readLossReports()).isEmpty();
  }

  /** P3 and P4 under lost heads, rollbacks, crashes and skewed clocks, in random order. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void acceptsExactlyThePositionsWhoseWritesItHas(long seed) {
    objects =
        new ObjectFleet(
            seed, ActorConfig.createDefault(), ObjectDefinition.of("test", ScriptedObject::new));
    var random = objects.world.getRandom();
    var entriesByPosition = new LinkedHashMap<Position, String>();
    var earlierHeads = new ArrayList<Map<String, byte[]>>(List.of(Map.of()));
    boolean wasDamaged = false;
    for (int step = 0; step < 20; step++) {
      wasDamaged |= repairIfRefused();
      Position position = objects.post(FIRST, "put key%d 1".formatted(step)).position();
      assertThat(entriesByPosition.put(position, "key%d=1".formatted(step)))
          .as("an earlier write at %s", position)
          .isNull();
      switch (random.nextInt(5)) {
        case 0 -> objects.restartOwner(FIRST);
        case 1 -> {
          waitForRelease();
          earlierHeads.add(getBucket().copyKeys(HEAD_KEY));
        }
        case 2 -> {
          waitForRelease();
          getBucket().replaceKeys(HEAD_KEY, objects.world.drawElement(earlierHeads));
        }
        case 3 -> deleteKeys(HEAD_KEY);
        default ->
            objects
                .world
                .drawElement(objects.fleet.getNodes())
                .getLoop()
                .setWallOffsetMillis(random.nextLong(-5000, 5000));
      }
    }
    waitForRelease();

    wasDamaged |= repairIfRefused();
    List<String> entries = List.of(objects.get(FIRST, "get").body().split(" "));
    entriesByPosition.forEach(
        (position, entry) ->
            assertThat(presentPosition(position))
                .as("the answer to %s of %s in %s", position, entry, entries)
                .isEqualTo(entries.contains(entry) ? 200 : 409));
    // A lost head is reported even if its repair finds every write.
    assertThat(objects.readLossReports().isEmpty())
        .isEqualTo(!wasDamaged && entries.containsAll(entriesByPosition.values()));
  }

  private boolean repairIfRefused() {
    boolean isRefused = objects.get(FIRST, "get").body().startsWith("corrupt_data");
    if (isRefused) {
      objects.runFor(Duration.ofMinutes(1));
      repairObject(true);
    }
    return isRefused;
  }

  /** Also waits for the image. */
  @Override
  void waitForRelease() {
    objects.waitUntil("the object is released", () -> objects.findResidentOwner(FIRST).isEmpty());
    objects.runFor(Duration.ofSeconds(2));
  }

  private void restartNodes() {
    objects.fleet.getNodes().forEach(SimulatedNode::kill);
    objects.fleet.getNodes().forEach(SimulatedNode::start);
    objects.waitUntilSettled();
  }
}
