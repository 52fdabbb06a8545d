package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.LossReport;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.core.storage.maintenance.HistoryCollector;
import dev.tenure.core.storage.maintenance.ObjectRepair;
import dev.tenure.simulation.fault.LastingFault;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.objects.BucketAccess;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.wire.ClientFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R18: a witness tells a lost or rolled-back head from that of a new or unchanged object. */
public class HeadWitnessTest extends DamageFixture {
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAnObjectWithoutKeysWhoseWritesAreInTheLogOfAFailedOwner(boolean isPaused) {
    objects.post(FIRST, "put a 1");
    SimulatedNode owner = objects.findOwner(FIRST);
    List<SimulatedNode> others = new ArrayList<>(objects.fleet.getReadyNodes());
    others.remove(owner);
    if (isPaused) {
      owner.suspend(true);
    } else {
      owner.kill();
    }
    deleteKeys(HEAD_KEY, HeadWitness.PREFIX);

    var answers = objects.submit(others.getFirst(), FIRST, "POST", "put b 2", "key", null);
    objects.waitUntil("the request is answered", () -> !answers.isEmpty());
    waitForDrain();

    assertThat(answers.getFirst().status()).isNotEqualTo(200);
    assertThat(bucket.listKeys(HEAD_KEY)).isEmpty();
    assertThat(listSalvagedPositions()).hasSize(1);
  }

  /** Nothing but a client's position tells this name from a new one. */
  @Test
  void opensAReleasedObjectWithoutKeysAsANewOne() {
    Position lost = objects.post(FIRST, "put a 1").position();
    loseReleasedKeys(HEAD_KEY, HeadWitness.PREFIX);

    assertThat(objects.get(FIRST, "get").body()).isEmpty();
    assertThat(presentPosition(lost)).isEqualTo(409);
  }

  @Test
  void createsObjectsBesideANodeThatStaysCutOff() {
    SimulatedNode gateway = objects.fleet.getNodes().getFirst();
    List<Integer> isolated = List.of(objects.fleet.getNodes().getLast().getIndex());
    List<Integer> others = List.of(0, 1);
    objects.fleet.getNetwork().blockLinks(isolated, others);
    objects.fleet.getNetwork().blockLinks(others, isolated);
    objects.runFor(Duration.ofSeconds(20));

    var answers = objects.submit(gateway, FIRST, "POST", "put a 1", "key", null);
    objects.runFor(Duration.ofSeconds(1));

    assertThat(answers).extracting(ObjectFleet.Answer::status).containsExactly(200);
  }

  @Test
  void claimsNothingAfterAWithdrawalUntilItsPermitIsStored() {
    SimulatedNode node = objects.fleet.getNodes().getLast();
    LastingFault.BOTH_BLOCKED.start(objects.fleet, node);
    objects.runFor(Duration.ofSeconds(20));
    node.getBucketFaults().conflictingPrefix = "permits/";
    objects.fleet.getNetwork().unblockLinks();
    objects.waitUntil("the node has returned", node::isReady);

    activateOn(node);
    objects.runFor(Duration.ofSeconds(1));
    assertThat(bucket.listKeys(HEAD_KEY)).isEmpty();
    node.getBucketFaults().clear();
    objects.runFor(Duration.ofSeconds(5));
    activateOn(node);
    objects.runFor(Duration.ofSeconds(1));

    assertThat(objects.findResidentOwner(FIRST)).contains(node);
  }

  @Test
  void repairsARolledBackHeadWithoutAWitnessFromItsChunks() {
    Map<String, byte[]> earlierHead = writeAndRelease();
    writeChunk("put b 2");
    writeChunk("put c 3");
    loseReleasedKeys(HeadWitness.PREFIX);
    bucket.replaceKeys(HEAD_KEY, earlierHead);

    checkRefusal();
    checkRepairWithLoss("a=1 b=2 c=3 p=0");
  }

  @Test
  void findsTheOwnerOfARolledBackHeadWithoutAWitness() {
    Map<String, byte[]> earlierHead = writeAndRelease();
    connect(objects.findOwner(FIRST)).send("put b 2");
    SimulatedNode other = addNode();
    bucket.replaceKeys(HEAD_KEY, earlierHead);
    deleteKeys(HeadWitness.PREFIX);

    connect(other).send("put c 3");

    assertOneOwnerHasAllWrites();
  }

  @Test
  void repairsNothingBesideAnIdleOwnerWhoseWitnessLags() {
    writeAndRelease();
    objects.runFor(Duration.ofMinutes(15));
    Map<String, byte[]> earlierWitness = bucket.copyKeys(HeadWitness.PREFIX);
    TestSocket socket = connect(objects.findOwner(FIRST));
    waitForWitness();
    bucket.replaceKeys(HeadWitness.PREFIX, earlierWitness);
    deleteKeys(HEAD_KEY);

    assertThatThrownBy(() -> repairObject(true)).hasMessageContaining("any node may run it");

    socket.send("put b 2");
    socket.send("put c 3");
    assertOneOwnerHasAllWrites();
  }

  @Test
  void repairMakesTheNodesSearchForTheOwnerOfAnObjectThatNobodyRequests() {
    objects.post(FIRST, "put a 1");
    loseReleasedKeys(HEAD_KEY);

    assertThat(repairObject(true).outcome()).isNotEqualTo(ObjectRepair.Outcome.LOSS_NOT_ACCEPTED);

    assertThat(objects.post(FIRST, "put b 2").status()).isEqualTo(200);
    objects.waitUntil("the entry is deleted", () -> bucket.listKeys(WakeUpEntry.PREFIX).isEmpty());
  }

  @Test
  void startsAnObjectWhoseHeadIsPutBackOnlyOnceItsWitnessShowsTheOwner() {
    objects.post(FIRST, "put a 1");
    Map<String, byte[]> head = loseReleasedKeys(HEAD_KEY);
    checkRefusal();
    assertThat(classifyHead().witness().excludesOwner()).isTrue();
    bucket.replaceKeys(HEAD_KEY, head);

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1");

    assertThat(classifyHead().witness().excludesOwner()).isFalse();
  }

  /** The claim cannot know that no later head was stored between its read and the loss. */
  @Test
  void refusesAHeadThatIsLostBetweenTheReadAndTheWriteOfAClaim() {
    writeAndRelease();
    List<SimulatedNode> nodes = objects.fleet.getNodes();
    nodes.forEach(node -> node.getBucketFaults().conflictingPrefix = HEAD_KEY);
    var answers = objects.submit(FIRST, "POST", "put b 2", "key", null);
    objects.runFor(Duration.ofMillis(500));

    deleteKeys(HEAD_KEY);
    nodes.forEach(node -> node.getBucketFaults().conflictingPrefix = null);
    objects.waitUntil("the request is answered", () -> !answers.isEmpty());

    assertThat(answers.getFirst().body()).startsWith("corrupt_data");
    assertThat(bucket.listKeys(HEAD_KEY)).isEmpty();
  }

  @Test
  void confirmsNoWriteOfAnEpochThatTheWitnessLacks() {
    Map<String, byte[]> earlierHead = writeAndRelease();
    SimulatedNode first = objects.fleet.getNodes().getFirst();
    first.getBucketFaults().conflictingPrefix = HeadWitness.PREFIX;
    activateOn(first);
    connect(first).startSend("put b 2");
    objects.runFor(Duration.ofMillis(200));
    bucket.replaceKeys(HEAD_KEY, earlierHead);

    activateOn(objects.fleet.getNodes().getLast());
    connect(objects.fleet.getNodes().getLast()).startSend("put c 3");
    objects.runFor(Duration.ofMillis(200));
    first.getBucketFaults().conflictingPrefix = null;
    objects.runFor(Duration.ofSeconds(10));

    assertOneOwnerHasAllWrites();
  }

  /** The rollback restores the ETag that the late claim expects, whose epoch is the higher one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsNoClaimThatSkipsAnEpoch(boolean crashesBeforeItsWitness) {
    Map<String, byte[]> earlierHead = writeAndRelease();
    SimulatedNode late = objects.fleet.getNodes().getFirst();
    late.getLoop().setWallOffsetMillis(1000);
    late.getBucketFaults().conflictingPrefix = HEAD_KEY;
    activateOn(late);
    objects.runFor(Duration.ofMillis(200));
    late.getBucketFaults().unavailablePrefix = HEAD_KEY;
    activateOn(objects.fleet.getNodes().getLast());
    connect(objects.fleet.getNodes().getLast()).send("put b 2");
    objects.runFor(Duration.ofMillis(10));

    rollBackUnderClaim(late, earlierHead);
    if (crashesBeforeItsWitness) {
      late.kill();
      activateOn(objects.fleet.getNodes().get(1));
    }
    late.getBucketFaults().clear();
    objects.runFor(Duration.ofSeconds(10));

    assertThat(objects.get(FIRST, "get").body()).startsWith("corrupt_data");
    repairObject(true);
    checkRepairedState("a=1 b=2");
  }

  /** The claim of the earlier head has the lower revision and, by its clock, the lower epoch. */
  @Test
  void startsNoClaimBesideThatOfAnEarlierHead() {
    objects.post(FIRST, "put a 1");
    SimulatedNode owner = objects.findOwner(FIRST);
    objects.waitUntil(
        "the head has the write", () -> objects.readHead(FIRST).getLastPosition().sequence() > 0);
    Map<String, byte[]> earlierHead = bucket.copyKeys(HEAD_KEY);
    waitForRelease();
    SimulatedNode slow = objects.fleet.getFollowers(owner).getFirst();
    slow.getLoop().setWallOffsetMillis(1500);
    slow.getBucketFaults().conflictingPrefix = HeadWitness.PREFIX;
    activateOn(slow);
    objects.waitUntil("the claim is stored", () -> objects.readHead(FIRST).owner() != null);
    bucket.replaceKeys(HEAD_KEY, earlierHead);
    activateOn(owner);
    connect(owner).send("put b 2");

    slow.getBucketFaults().clear();
    objects.runFor(Duration.ofSeconds(2));
    connect(slow).send("put c 3");

    assertOneOwnerHasAllWrites();
  }

  @Test
  void startsNoTakeoverThatOutlastsTheLossAndReturnOfItsHead() {
    writeAndRelease();
    SimulatedNode owner = objects.fleet.getNodes().getLast();
    activateOn(owner);
    connect(owner).send("put b 2");
    objects.runFor(Duration.ofMillis(100));
    SimulatedNode late = objects.fleet.getNodes().getFirst();
    Map<String, byte[]> head = bucket.copyKeys(HEAD_KEY);
    late.getBucketFaults().unavailablePrefix = HEAD_KEY;
    // The node that closes the log also drains it, which needs the head.
    late.getBucketFaults().unwritablePrefix = Lease.getKey(owner.getLogStatus().incarnation());
    activateOn(late);
    objects.runFor(Duration.ofMillis(100));
    killOwnerAndDrain(Map.of());

    bucket.replaceKeys(HEAD_KEY, head);
    late.getBucketFaults().clear();
    objects.runFor(Duration.ofSeconds(10));

    assertThat(objects.get(FIRST, "get").body()).startsWith("corrupt_data");
    assertThat(objects.getEventCount("claim_unconfirmed")).isPositive();
    checkCompleteRepair("a=1 b=2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hidesNoRollbackOfAReleaseWhoseWitnessLags(boolean isOwnerKilled) {
    objects.post(FIRST, "put a 1");
    SimulatedNode owner = objects.findOwner(FIRST);
    Map<String, byte[]> claim = bucket.copyKeys(HEAD_KEY);
    owner.getBucketFaults().conflictingPrefix = HeadWitness.PREFIX;
    loseReleasedKeys();
    bucket.replaceKeys(HEAD_KEY, claim);
    owner.getDirectory().getImages().replaceFiles(Map.of());
    if (isOwnerKilled) {
      owner.kill();
    } else {
      activateOn(owner);
      objects.runFor(Duration.ofMillis(200));
    }

    owner.getBucketFaults().clear();
    objects.runFor(Duration.ofSeconds(10));

    assertThat(objects.get(FIRST, "get").body()).startsWith(isOwnerKilled ? "a=1" : "corrupt_data");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hidesNoRollbackOfAHeadWhoseOwnerFailedBeforeItsWitness(boolean isReleased) {
    objects = startFleet(1, Duration.ofHours(1));
    objects.post(FIRST, "put a 1");
    SimulatedNode owner = objects.findOwner(FIRST);
    Map<String, byte[]> claim = getBucket().copyKeys(HEAD_KEY);
    owner.getBucketFaults().conflictingPrefix = HeadWitness.PREFIX;
    if (isReleased) {
      objects.fleet.getNodes().stream()
          .filter(node -> node != owner)
          .forEach(node -> node.getBucketFaults().unavailablePrefix = HEAD_KEY);
      owner.shutDown(() -> {});
    }
    objects.waitUntil(
        "the head has the write", () -> objects.readHead(FIRST).getLastPosition().sequence() > 0);
    owner.kill();
    objects.fleet.getNodes().forEach(node -> node.getBucketFaults().clear());
    waitForDrain();

    getBucket().replaceKeys(HEAD_KEY, claim);

    assertThat(objects.get(FIRST, "get").body()).startsWith("corrupt_data");
  }

  @Test
  void refusesAHeadThatIsRolledBackToBeforeItsSnapshot() {
    checkpointUntilSnapshotIsDue();
    Map<String, byte[]> earlierHead = bucket.copyKeys(HEAD_KEY);
    Position last = objects.readHead(FIRST).getLastPosition();
    List<String> supersededKeys = listSnapshotKeys();
    waitForRelease();
    assertThat(objects.readHead(FIRST).getLastPosition()).isEqualTo(last);
    assertThat(listBlobKeys()).doesNotContainAnyElementsOf(supersededKeys);

    bucket.replaceKeys(HEAD_KEY, earlierHead);

    checkRefusal();
    checkCompleteRepair("a=1 p=0");
  }

  @Test
  void deletesASupersededSnapshotOnlyAfterTheWitness() {
    checkpointUntilSnapshotIsDue();
    List<String> supersededKeys = listSnapshotKeys();
    SimulatedNode owner = objects.findOwner(FIRST);
    owner.getBucketFaults().conflictingPrefix = HeadWitness.PREFIX;

    waitForRelease();
    assertThat(listBlobKeys()).containsAll(supersededKeys);
    owner.getBucketFaults().clear();

    objects.waitUntil(
        "the snapshot is deleted",
        () -> supersededKeys.stream().noneMatch(listBlobKeys()::contains));
  }

  @Test
  void keepsASupersededSnapshotWhoseHeadASuccessorHasClaimed() {
    checkpointUntilSnapshotIsDue();
    Map<String, byte[]> earlierHead = bucket.copyKeys(HEAD_KEY);
    List<String> supersededKeys = listSnapshotKeys();
    SimulatedNode owner = objects.findOwner(FIRST);
    owner.getBucketFaults().conflictingPrefix = HeadWitness.PREFIX;
    waitForRelease();
    Runnable resume = owner.suspend(true);
    bucket.replaceKeys(HEAD_KEY, earlierHead);
    SimulatedNode other =
        objects.fleet.getNodes().stream().filter(node -> node != owner).findFirst().orElseThrow();
    var answers = objects.submit(other, FIRST, "GET", "get", null, null);
    objects.waitUntil("the object is taken over", () -> !answers.isEmpty());
    assertThat(answers.getFirst().body()).isEqualTo("a=1 p=0");

    owner.getBucketFaults().clear();
    resume.run();
    objects.runFor(Duration.ofSeconds(10));

    assertThat(listBlobKeys()).containsAll(supersededKeys);
  }

  @Test
  void collectorKeepsTheBlobsOfARolledBackHeadThatASuccessorHasClaimed() {
    checkpointUntilSnapshotIsDue();
    List<String> supersededKeys = listSnapshotKeys();
    Head collectedHead = claimRolledBackRelease();

    assertThat(collectGarbage(collectedHead)).isInstanceOf(HistoryResult.Success.class);

    assertThat(listBlobKeys()).containsAll(supersededKeys);
    checkRepairedState("a=1 p=0");
  }

  @Test
  void collectorKeepsTheBlobsOfAClaimThatIsRolledBackToo() {
    checkpointUntilSnapshotIsDue();
    Map<String, byte[]> earlierHead = bucket.copyKeys(HEAD_KEY);
    Head collectedHead = claimRolledBackRelease();
    objects.findOwner(FIRST).suspend(true);
    List<String> blobKeys = listBlobKeys();
    bucket.replaceKeys(HEAD_KEY, earlierHead);

    HistoryResult<HistoryCollector.Collected> result = collectGarbage(collectedHead);

    assertThat(listBlobKeys()).isEqualTo(blobKeys);
    assertThat(result).isInstanceOf(HistoryResult.Failure.class);
  }

  @Test
  void collectorKeepsTheBlobsOfAnObjectWhoseTombstoneWasRolledBackBeforeItsWitness() {
    writeChunk("put a 1");
    Head tombstone = objects.readHead(FIRST).createTombstone();
    writeInNewEpoch("put b 2");
    List<String> blobKeys = listBlobKeys();

    collectGarbage(tombstone);

    assertThat(listBlobKeys()).containsAll(blobKeys);
    checkRepairedState("a=1 b=2 p=0");
  }

  /** Returns the release, which the bucket rolls back before its witness is stored. */
  private Head claimRolledBackRelease() {
    Map<String, byte[]> earlierHead = bucket.copyKeys(HEAD_KEY);
    SimulatedNode owner = objects.findOwner(FIRST);
    owner.getBucketFaults().conflictingPrefix = HeadWitness.PREFIX;
    waitForRelease();
    owner.kill();
    Head release = objects.readHead(FIRST);
    bucket.replaceKeys(HEAD_KEY, earlierHead);
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1 p=0");
    return release;
  }

  private HistoryResult<HistoryCollector.Collected> collectGarbage(Head head) {
    var access = new BucketAccess(bucket);
    return access.await(
        callback -> new HistoryCollector(access.store).collectGarbage(KEY, head, callback));
  }

  /** Writes until the next head will replace a temporary snapshot, and add no write. */
  private void checkpointUntilSnapshotIsDue() {
    for (int count = 0; count < 50; count++) {
      Position last = writeInNewEpoch("fill p 40000;put p 0;put a 1");
      objects.waitUntil(
          "the head has the write", () -> objects.readHead(FIRST).getLastPosition().equals(last));
      Manifest manifest = objects.readHead(FIRST).manifest();
      if (manifest.isSnapshotDue(0, HistoryConfig.createDefault())
          && !Objects.equals(manifest.snapshot(), manifest.permanentSnapshot())) {
        return;
      }
    }
    throw new IllegalStateException("no snapshot is due after 50 chunks");
  }

  private List<String> listSnapshotKeys() {
    List<String> keys = listBlobKeys().stream().filter(key -> key.contains(".snapshot.")).toList();
    assertThat(keys).isNotEmpty();
    return keys;
  }

  /** Returns once the claim of {@code node} has replaced {@code earlierHead}, without a witness. */
  private void rollBackUnderClaim(SimulatedNode node, Map<String, byte[]> earlierHead) {
    bucket.replaceKeys(HEAD_KEY, earlierHead);
    node.getBucketFaults().clear();
    node.getBucketFaults().conflictingPrefix = HeadWitness.PREFIX;
    objects.waitUntil("the claim is stored", () -> objects.readHead(FIRST).owner() != null);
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
