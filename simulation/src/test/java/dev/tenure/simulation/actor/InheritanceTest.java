package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.recovery.SegmentReader;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Succession;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.storage.history.BucketHistories;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.maintenance.LogRepair;
import dev.tenure.core.storage.maintenance.OwnerResolver;
import dev.tenure.simulation.fleet.DataDirectory;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.objects.BucketAccess;
import dev.tenure.testing.ExpectedFailure;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The heir of a closed log runs its objects before it claims their heads (R22, R23). */
public class InheritanceTest extends DamageFixture {
  private IncarnationId firstLog;

  InheritanceTest() {
    objects = startFleet(1, Duration.ofSeconds(60));
    objects.post(FIRST, "append a 1");
    firstLog = objects.readHead(FIRST).owner();
  }

  @Test
  void confirmsWritesWhileNoHeadCanBeWritten() {
    Position position = writeAsHeir("append a 2");

    assertThat(position.epoch()).isGreaterThan(objects.readHead(FIRST).epoch());
    objects.runFor(Duration.ofMinutes(1));
    assertThat(readLease(firstLog).state()).isEqualTo(Lease.State.CLOSED);

    setHeadsWritable(true);
    waitForDrain(firstLog);
    assertThat(classifyHead().witness().epoch()).isEqualTo(position.epoch());
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=12");
  }

  @Test
  void survivorsInheritFromANodeThatStaysDown() {
    objects.runFor(Duration.ofSeconds(5));
    setHeadsWritable(false);
    objects.findOwner(FIRST).kill();

    assertThat(objects.post(FIRST, "append a 2;get").body()).isEqualTo("a=12");
    assertThat(readLease(firstLog).getSuccession().heirs()).hasSize(2);

    objects.findOwner(FIRST).kill();
    setHeadsWritable(true);
    objects.fleet.getNodes().stream()
        .filter(node -> !node.isRunning())
        .forEach(SimulatedNode::start);
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=12");
  }

  @Test
  void inheritsFromAllLogsOfAZoneWhileItsClientsReturn() {
    addNodeToEachZone();
    String zone = objects.findOwner(FIRST).getZone();
    List<SimulatedNode> lost =
        objects.fleet.getNodes().stream().filter(node -> node.getZone().equals(zone)).toList();
    List<ObjectId> earlyIds = createObjects(lost.getFirst(), 900);
    List<ObjectId> lateIds = createObjects(lost.getLast(), 60);
    lost.forEach(SimulatedNode::kill);

    for (ObjectId id : earlyIds.subList(0, 100)) {
      objects.post(id, "append a 2");
      objects.runFor(Duration.ofMillis(50));
    }
    lateIds.forEach(id -> objects.post(id, "append a 2"));

    assertThat(lost).hasSize(2);
    assertThat(objects.getEventCount("object_inherited")).isEqualTo(100 + lateIds.size());
  }

  @Test
  void inheritsWhileItsClaimsWait() {
    List<ObjectId> ids = createObjects(objects.findOwner(FIRST), 60);
    objects.runFor(Duration.ofSeconds(5));
    setHeadsWritable(false);
    objects.findOwner(FIRST).kill();
    ObjectId lateId = ids.getLast();
    ids.subList(0, ids.size() - 1).forEach(id -> objects.post(id, "append a 2"));
    objects.runFor(Duration.ofSeconds(30));

    List<ObjectFleet.Answer> answers = objects.submit(lateId, "POST", "append a 2", "key", null);
    objects.runFor(Duration.ofSeconds(1));

    assertThat(answers).extracting(ObjectFleet.Answer::status).containsExactly(200);
    setHeadsWritable(true);
    waitForDrain(firstLog);
    assertThat(objects.readHead(lateId).epoch()).isEqualTo(answers.getFirst().position().epoch());
  }

  @Test
  void finishesWhileRequestsKeepArrivingOnASlowBucket() {
    SimulatedNode owner = objects.findOwner(FIRST);
    List<ObjectId> ids = createObjects(owner, 3300);
    objects.fleet.getNodes().forEach(node -> node.getBucketFaults().addedOneWayNanos = 250_000_000);
    objects.runFor(Duration.ofSeconds(10));
    owner.kill();

    for (ObjectId id : ids.subList(0, 900)) {
      objects.submit(id, "POST", "append a 2", "key", null);
      objects.runFor(Duration.ofMillis(100));
    }

    assertThat(objects.getEventCount("object_inherited")).isPositive();
    assertThat(objects.getEventCount("drain_started")).isPositive();
  }

  /** Writes to {@code candidateCount} objects, and returns those that {@code owner} runs. */
  private List<ObjectId> createObjects(SimulatedNode owner, int candidateCount) {
    List<ObjectId> ids =
        IntStream.range(0, candidateCount)
            .mapToObj(index -> new ObjectId("test", "other-" + index))
            .toList();
    ids.forEach(id -> objects.post(id, "append a 1"));
    return ids.stream().filter(id -> objects.findOwner(id).equals(owner)).toList();
  }

  @Test
  void unreadableHeadOfAnotherObjectDoesNotDelayTheDrain() {
    objects.runFor(Duration.ofSeconds(10));
    var other = new ObjectId("test", "unreadable");
    String headKey = HistoryKeys.getHeadKey(ObjectKey.of(other));
    objects.fleet.getNodes().forEach(node -> node.getBucketFaults().unavailablePrefix = headKey);
    objects.findOwner(FIRST).kill();
    objects.waitUntil("the log is closed", () -> readLease(firstLog).isClosed());

    objects.submit(other, "POST", "append a 1", "key", null);
    objects.runFor(Duration.ofSeconds(10));

    assertThat(readLease(firstLog).state()).isEqualTo(Lease.State.DRAINED);
  }

  @Test
  void heirsFinishWithoutTheNoticeOfTheClose() {
    for (int index = 0; index < 12; index++) {
      objects.fleet.addNode("zone-" + index % 3);
    }
    objects.waitUntilSettled();
    objects.runFor(Duration.ofSeconds(10));
    IncarnationId log = objects.findOwner(FIRST).getLogStatus().incarnation();
    // The closer crashes before it announces the lease.
    objects.findOwner(FIRST).kill();
    objects.waitUntil("the log is closed", () -> readLease(log).isClosed());
    UUID closerId = readLease(log).writerId();
    objects.fleet.getRunningNodes().stream()
        .filter(node -> node.getCore().getContext().localPeer().processId().equals(closerId))
        .forEach(SimulatedNode::kill);

    assertThat(readLease(log).getSuccession().heirs()).hasSize(10);
    waitForDrain(log);
  }

  @Test
  void claimKeepsTheRunningEpoch() {
    Position position = writeAsHeir("append a 2");
    setHeadsWritable(true);
    waitForDrain(firstLog);

    assertThat(objects.readHead(FIRST).epoch()).isEqualTo(position.epoch());
    assertThat(objects.post(FIRST, "append a 3").position().epoch()).isEqualTo(position.epoch());
  }

  @Test
  void claimReadsBothLogsAfterTheHeirHasCrashed() {
    Position position = writeAsHeir("append a 2");
    restartAll();
    setHeadsWritable(true);

    assertThat(objects.post(FIRST, "append a 3;get").body()).isEqualTo("a=123");
    assertThat(objects.readHead(FIRST).epoch()).isGreaterThan(position.epoch());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void drainStoresTheWritesOfACrashedHeir(boolean hasOwnerTail) {
    if (!hasOwnerTail) {
      waitForRelease();
      objects.get(FIRST, "get");
      firstLog = objects.readHead(FIRST).owner();
    }
    Position position = writeAsHeir("append a 2");
    IncarnationId heirLog = findHeirLog();
    restartAll();
    setHeadsWritable(true);
    waitForDrain(heirLog);

    assertThat(objects.readHead(FIRST).getLastPosition()).isEqualTo(position);
    assertThat(objects.readLossReports()).isEmpty();
  }

  @Test
  void doesNotInheritBesideAReleaseThatLandsLate() {
    Runnable landRelease = interceptHeadWrite(head -> head.owner() == null);
    setHeadsWritable(false);
    restartAll();
    List<ObjectFleet.Answer> answers = objects.submit(FIRST, "POST", "append a 2", "key", null);
    objects.runFor(Duration.ofSeconds(1));

    assertThat(answers).isEmpty();
    assertThat(objects.getEventCount("stop_record_found")).isPositive();
    landRelease.run();
    setHeadsWritable(true);
    assertThat(objects.request(FIRST, "POST", "append a 2", "key", null).status()).isEqualTo(200);
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=12");
  }

  @Test
  void keepsTheStopRecordOfATransferUntilItsWitness() {
    objects.runFor(Duration.ofMinutes(11));
    objects.get(FIRST, "get");
    SimulatedNode owner = objects.findOwner(FIRST);
    objects.connect(FIRST, "client").waitFor(ServerFrame.Welcome.class);
    long epoch = objects.readHead(FIRST).epoch();
    objects
        .fleet
        .getNodes()
        .forEach(node -> node.getBucketFaults().conflictingPrefix = HeadWitness.PREFIX);

    owner.shutDown(() -> {});
    objects.waitUntil("the transfer is stored", () -> objects.readHead(FIRST).epoch() > epoch);
    objects.runFor(Duration.ofSeconds(10));

    assertThat(owner.getLogStatus().floorOffset()).isLessThan(owner.getLogStatus().appendedEnd());
  }

  @Test
  void claimFollowsACheckpointThatLandsLate() {
    Runnable landCheckpoint = interceptHeadWrite(head -> head.getLastPosition().sequence() > 0);
    Position position = writeAsHeir("append a 2");
    landCheckpoint.run();
    long lateRevision = objects.readHead(FIRST).revision();
    setHeadsWritable(true);
    waitForDrain(firstLog);

    assertThat(objects.findResidentOwner(FIRST)).isPresent();
    assertThat(objects.getEventCount("trailing_claim_rebased")).isOne();
    assertThat(objects.readHead(FIRST).revision()).isEqualTo(lateRevision + 1);
    assertThat(objects.readHead(FIRST).epoch()).isEqualTo(position.epoch());
    assertThat(readStoredObject().history().getLast().position()).isEqualTo(position);
  }

  @Test
  void heirWritesALostHeadAgain() {
    Position position = writeAsHeir("append a 2");
    deleteKeys(HEAD_KEY);
    setHeadsWritable(true);
    waitForDrain(firstLog);

    assertThat(objects.readHead(FIRST).epoch()).isEqualTo(position.epoch());
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=12");
    assertThat(objects.readLossReports()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairAppendsTheWritesOfAnHeirThatCrashedBeforeItsClaim(boolean hasOwnerWritten) {
    if (!hasOwnerWritten) {
      writeChunk("append a 1;put a 1");
      objects.get(FIRST, "get");
      firstLog = objects.readHead(FIRST).owner();
    }
    writeAsHeir("append a 2");
    IncarnationId heirLog = findHeirLog();
    deleteKeys(HEAD_KEY);
    restartAll();
    setHeadsWritable(true);
    waitForDrain(firstLog);
    waitForDrain(heirLog);

    checkCompleteRepair(hasOwnerWritten ? "a=12" : "a=12 p=0");
  }

  @Test
  void firesAlarmsBesideAnHeirWhoseLogWaitsForDisks() {
    checkAlarmsBesideStuckHeir(false);
  }

  @Test
  @ExpectedFailure(message = "the alarm has run")
  void firesAlarmsInTheShareOfAnHeirWhoseLogWaitsForDisks() {
    checkAlarmsBesideStuckHeir(true);
  }

  @Test
  void servesNoEarlierStateWhileTheLogOfAnHeirWaitsForDisks() {
    addNodeToEachZone();
    setHeadsWritable(false);
    objects.findOwner(FIRST).kill();
    assertThat(objects.post(FIRST, "append a 2;get").body()).isEqualTo("a=12");
    SimulatedNode heir = objects.findOwner(FIRST);
    List<SimulatedNode> killed = new ArrayList<>(objects.fleet.getFollowers(heir));
    killed.add(heir);
    killed.forEach(SimulatedNode::kill);
    setHeadsWritable(true);
    objects.runFor(Duration.ofMinutes(2));

    assertThat(objects.get(FIRST, "get").body()).isNotEqualTo("a=1");
    killed.forEach(SimulatedNode::start);
    objects.runFor(Duration.ofMinutes(1));
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=12");
  }

  private void addNodeToEachZone() {
    for (int index = 0; index < 3; index++) {
      objects.fleet.addNode("zone-" + index);
    }
    objects.runFor(Duration.ofMinutes(1));
  }

  private void checkAlarmsBesideStuckHeir(boolean includesItsShare) {
    addNodeToEachZone();
    SimulatedNode owner = objects.findOwner(FIRST);
    IncarnationId log = owner.getLogStatus().incarnation();
    List<ObjectId> ids =
        IntStream.range(0, 60)
            .mapToObj(index -> new ObjectId("test", "alarm-" + index))
            .filter(id -> objects.findOwner(id).equals(owner))
            .toList();
    ids.forEach(id -> objects.post(id, "alarm later 5"));
    owner.kill();
    objects.waitUntil("the log is closed", () -> readLease(log).isClosed());
    SimulatedNode heir = objects.fleet.getRunningNodes().getFirst();
    List<SimulatedNode> killed = new ArrayList<>(objects.fleet.getFollowers(heir));
    killed.add(heir);
    List<IncarnationId> killedLogs =
        killed.stream().map(node -> node.getLogStatus().incarnation()).toList();
    Succession succession = readLease(log).getSuccession();

    killed.forEach(SimulatedNode::kill);
    objects.runFor(Duration.ofMinutes(2));

    assertThat(readLease(log).state()).isEqualTo(Lease.State.CLOSED);
    assertThat(ids)
        .filteredOn(
            id ->
                includesItsShare
                    || !killedLogs.contains(
                        succession.findHeirLog(ObjectKey.of(id), 0).incarnation()))
        .isNotEmpty()
        .allMatch(id -> objects.readHead(id).getLastPosition().sequence() > 1, "the alarm has run");
  }

  @Test
  void commandsReadTheWritesOfTheHeir() {
    Position position = writeAsHeir("append a 2");
    objects.runFor(Duration.ofSeconds(5));

    BucketHistories.StoredObject stored = readStoredObject();
    assertThat(stored.history().getLast().position()).isEqualTo(position);
    assertThat(stored.head().epoch()).isEqualTo(position.epoch());
    var access = new BucketAccess(getBucket());
    var owners = new OwnerResolver(access.store, SegmentReader.NO_WAIT);
    assertThat(
            access.<Optional<IncarnationId>>await(
                callback -> owners.findLogAheadOf(KEY, objects.readHead(FIRST), callback)))
        .isEmpty();
  }

  @Test
  void forcedDeletionCoversTheEpochOfACrashedHeir() {
    waitForRelease();
    objects.get(FIRST, "get");
    setHeadsWritable(false);
    restartAll();
    objects.get(FIRST, "get");
    long heirEpoch = readLease(objects.readHead(FIRST).owner()).getSuccession().epoch();
    restartAll();
    setHeadsWritable(true);

    checkCommand(new ObjectCommand.Delete());

    assertThat(objects.getEventCount("object_inherited")).isOne();
    assertThat(objects.readHead(FIRST).erasureLimit().deletedEpoch())
        .isGreaterThanOrEqualTo(heirEpoch);
  }

  @Test
  void forcedDeletionErasesTheWritesOfARunningHeir() {
    Position position = writeAsHeir("append a 2");
    setHeadsWritable(true);

    checkCommand(new ObjectCommand.Delete());

    assertThat(objects.readHead(FIRST).erasureLimit().deletedEpoch())
        .isGreaterThanOrEqualTo(position.epoch());
    assertThat(objects.get(FIRST, "get").body()).isEmpty();
  }

  @Test
  void lossOfTheHeirsLogIsDeclaredForItsEpoch() {
    writeAsHeir("get");
    var positions = new ArrayList<Position>();
    setHeadsWritable(false);
    DataDirectory disk =
        objects.loseWrites(
            FIRST, () -> positions.add(objects.post(FIRST, "append a 2").position()));
    setHeadsWritable(true);

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1");
    assertThat(
            objects
                .readHead(FIRST)
                .getLineage()
                .classifyPosition(positions.getFirst())
                .isExplainedAbsence())
        .isTrue();
    objects.returnDisk(disk);
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=12");
  }

  @Test
  void repairOfTheOwnersLogSalvagesTheWritesOfTheHeir() {
    objects.runFor(Duration.ofSeconds(5));
    objects.post(FIRST, "append a 2");
    objects.runFor(Duration.ofSeconds(5));
    String segmentKey = getBucket().listKeys(Segment.getPrefix(firstLog)).getLast();
    Position position = writeAsHeir("append a 3");
    objects.runFor(Duration.ofSeconds(5));
    for (SimulatedNode node : objects.fleet.getNodes()) {
      node.kill();
      node.setDirectory(objects.fleet.createDataDirectory());
    }
    getBucket().corruptBody(segmentKey);
    assertThat(new BucketAccess(getBucket()).repairLog(firstLog))
        .isInstanceOf(LogRepair.Damage.class);
    setHeadsWritable(true);
    objects.fleet.getNodes().forEach(SimulatedNode::start);
    objects.runFor(Duration.ofMinutes(15));

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1");
    assertThat(objects.readHead(FIRST).getLineage().classifyPosition(position).isExplainedAbsence())
        .isTrue();
    checkAppliedSalvage(true, "a=13");
  }

  /** Restarts the fleet, and runs {@code commands} while no head can be written. */
  private Position writeAsHeir(String commands) {
    setHeadsWritable(false);
    restartAll();
    ObjectFleet.Answer answer = objects.post(FIRST, commands);
    assertThat(answer.status()).as(answer.body()).isEqualTo(200);
    assertThat(objects.getEventCount("object_inherited")).isOne();
    return answer.position();
  }

  private void restartAll() {
    objects.fleet.getRunningNodes().forEach(SimulatedNode::kill);
    objects.fleet.getNodes().forEach(SimulatedNode::start);
    objects.waitUntil("all nodes are ready", () -> objects.fleet.getReadyNodes().size() == 3);
  }

  private void setHeadsWritable(boolean isWritable) {
    objects
        .fleet
        .getNodes()
        .forEach(
            node ->
                node.getBucketFaults().conflictingPrefix =
                    isWritable ? null : HistoryKeys.HEAD_PREFIX);
  }

  /**
   * Kills all nodes while the CAS of the first head that matches is in flight. The result lets it
   * land.
   */
  private Runnable interceptHeadWrite(Predicate<Head> isLate) {
    var bodies = new ArrayList<byte[]>();
    getBucket()
        .addObserver(
            (key, previousBody, body) -> {
              if (key.equals(HEAD_KEY) && bodies.isEmpty() && isLate.test(Head.decode(KEY, body))) {
                bodies.addAll(List.of(previousBody, body));
              }
            });
    objects.waitUntil("the head is written", () -> !bodies.isEmpty());
    objects.fleet.getNodes().forEach(SimulatedNode::kill);
    getBucket().replaceKeys(HEAD_KEY, Map.of(HEAD_KEY, bodies.getFirst()));
    String etag = getBucket().getEtag(HEAD_KEY);
    return () -> getBucket().put(HEAD_KEY, etag, bodies.getLast());
  }

  private IncarnationId findHeirLog() {
    return objects.findOwner(FIRST).getLogStatus().incarnation();
  }

  private Lease readLease(IncarnationId log) {
    return Lease.decode(Lease.getKey(log), getBucket().getBody(Lease.getKey(log)));
  }

  private void waitForDrain(IncarnationId log) {
    objects.waitUntil("the log is drained", () -> readLease(log).state() == Lease.State.DRAINED);
  }

  private BucketHistories.StoredObject readStoredObject() {
    objects.runFor(Duration.ofSeconds(3));
    var access = new BucketAccess(getBucket());
    return access.read(
        callback ->
            new BucketHistories(access.store, BucketHistories.Scope.createInMemory())
                .readObject(KEY, callback));
  }
}
