package dev.tenure.simulation;

import static dev.tenure.testing.ExpectedFailure.KNOWN_BOUND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.core.cluster.health.HealthMonitor.WithdrawnPeer;
import dev.tenure.core.cluster.health.Impairment;
import dev.tenure.simulation.fault.CpuThrottle;
import dev.tenure.simulation.fault.LastingFault;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.simulation.port.FrameFaults;
import dev.tenure.simulation.port.World;
import dev.tenure.simulation.workload.Ledger;
import dev.tenure.testing.ExpectedFailure;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which nodes withdraw when some or all are impaired, and how long clients wait meanwhile. */
class PartialFailureScenarioTest {
  private static final Duration SERVICE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration MAX_KNOWN_WAIT = Duration.ofSeconds(10);
  private static final long SEED = Long.getLong("tenure.simulation.seed", 1);

  /** An expected failure ends at its first failing seed, which is about every tenth. */
  private static final int MAX_SEED_COUNT = 200;

  /** Each bound on the failures among these is exceeded by chance in under 1% of all builds. */
  private static final int SAMPLE_SEED_COUNT = 24;

  /** The clients' longest wait, and the withdrawals beyond one for each affected node. */
  private record FaultResult(Duration maxWait, long excessWithdrawalCount) {}

  static Stream<Arguments> listFaultsAndNodeCounts() {
    return Stream.concat(
        Stream.of(LastingFault.values())
            .filter(fault -> fault != LastingFault.PACKET_LOSS)
            .flatMap(fault -> Stream.of(Arguments.of(fault, 3), Arguments.of(fault, 5))),
        Stream.of(
                LastingFault.LARGE_FRAMES_LOST,
                LastingFault.ZONE_LOSES_PEERS,
                LastingFault.ZONE_LOSES_UPLINK,
                LastingFault.ZONE_LOSES_BUCKET)
            .map(fault -> Arguments.of(fault, 12)));
  }

  @Test
  void stopsProbingADistantBucketAfterAnOutage() {
    var cluster = SimulatedCluster.startNodes(6, SEED);
    cluster
        .getNodes()
        .forEach(node -> node.getBucketFaults().addedOneWayNanos = Duration.ofMillis(50).toNanos());
    cluster.startBucketOutage();
    cluster.runFor(Duration.ofSeconds(5));
    cluster.endBucketOutage();
    cluster.runFor(Duration.ofSeconds(15));
    assertThat(cluster.getNodes())
        .allSatisfy(
            node ->
                assertThat(node.getTraffic().getBucketRequestCounts()).containsKey("DELETE probe"));

    cluster.getNodes().forEach(node -> node.getTraffic().resetCounts());
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getNodes())
        .allSatisfy(
            node ->
                assertThat(node.getTraffic().getBucketRequestCounts())
                    .doesNotContainKey("DELETE probe"));
  }

  @ParameterizedTest
  @MethodSource("listFaultsAndNodeCounts")
  void servesEveryClientDuringAPartialFault(LastingFault fault, int nodeCount) {
    FaultResult result = runPartialFault(fault, nodeCount, SEED);

    assertThat(result.maxWait()).isLessThan(SERVICE_TIMEOUT);
    assertThat(result.excessWithdrawalCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 12})
  void servesEveryClientWithEachSeedWhileANodeLosesLargeFrames(int nodeCount) {
    assertThatAllAreServed(
        LongStream.range(SEED, SEED + 36 / nodeCount)
            .mapToObj(seed -> runPartialFault(LastingFault.LARGE_FRAMES_LOST, nodeCount, seed)));
  }

  @Test
  void recoversAtOnceTheLogOfAnOwnerThatCannotReportItsResignation() {
    var cluster = SimulatedCluster.startNodes(3, SEED);
    SimulatedNode node = cluster.getNodes().getFirst();
    var writers = new Writers(cluster);
    World world = cluster.getFleet().getWorld();
    Map<String, Long> firstNanosByEvent = new HashMap<>();
    node.setEventListener(
        event -> firstNanosByEvent.putIfAbsent("owner " + event, world.getNowNanos()));
    for (SimulatedNode other : cluster.getNodesExcept(node)) {
      other.setEventListener(event -> firstNanosByEvent.putIfAbsent(event, world.getNowNanos()));
    }

    LastingFault.LARGE_FRAMES_LOST.start(cluster.getFleet(), node);
    writers.writeFor(Duration.ofSeconds(6));

    long delayNanos =
        requireNonNull(firstNanosByEvent.get("recovery_started"))
            - requireNonNull(firstNanosByEvent.get("owner incarnation_resigned"));
    assertThat(Duration.ofNanos(delayNanos)).isLessThan(Duration.ofMillis(700));
  }

  @ParameterizedTest
  @CsvSource({"PACKET_LOSS, 8, 3", "SLOW_CPU, 3, 0"})
  void servesEveryClientWithMostSeedsDuringARandomFault(
      LastingFault fault, int maxSlowCount, int maxRepeatedCount) {
    List<FaultResult> results = streamResults(fault, SAMPLE_SEED_COUNT).toList();

    assertThat(results)
        .filteredOn(result -> result.maxWait().compareTo(SERVICE_TIMEOUT) >= 0)
        .hasSizeLessThanOrEqualTo(maxSlowCount);
    assertThat(results)
        .filteredOn(result -> result.excessWithdrawalCount() > 0)
        .hasSizeLessThanOrEqualTo(maxRepeatedCount);
    assertThat(results).allMatch(result -> result.maxWait().compareTo(MAX_KNOWN_WAIT) < 0);
  }

  @Test
  @ExpectedFailure(message = "the longest wait")
  void servesEveryClientWhileANodeLosesPackets() {
    assertThatAllAreServed(streamResults(LastingFault.PACKET_LOSS, MAX_SEED_COUNT));
  }

  @Test
  @ExpectedFailure(message = "the repeated withdrawals")
  void nodeThatLosesPacketsWithdrawsOnce() {
    streamResults(LastingFault.PACKET_LOSS, MAX_SEED_COUNT)
        .forEach(
            result ->
                assertThat(result.excessWithdrawalCount()).as("the repeated withdrawals").isZero());
  }

  /** About one seed in 75 fails. */
  @Test
  @Tag("long")
  @ExpectedFailure(message = "the longest wait")
  void servesEveryClientWhileANodeIsAHundredTimesSlower() {
    assertThatAllAreServed(streamResults(LastingFault.SLOW_CPU, 5 * MAX_SEED_COUNT));
  }

  @ParameterizedTest
  @CsvSource({"false, 10", "true, 10", "false, 150"})
  void starvedNodeCreatesObjectsOnlyIfAllAreStarved(boolean areAllStarved, int sliceMillis) {
    var cluster = SimulatedCluster.startNodes(3, SEED);
    SimulatedNode node = cluster.getNodes().getFirst();
    // Its heartbeats continue, so it is not revoked.
    for (SimulatedNode starved : areAllStarved ? cluster.getNodes() : List.of(node)) {
      starved.getBucketFaults().hasS3Latency = true;
      schedulePauses(cluster, starved, sliceMillis);
    }
    cluster.runFor(Duration.ofSeconds(5));
    node.getTraffic().resetCounts();

    for (int index = 0; index < 12; index++) {
      cluster.connectSocket(Ledger.getObjectId(index)).getClient().setNodeFilter(node::equals);
    }
    cluster.runFor(Duration.ofSeconds(8));

    assertThat(cluster.getEventCount("object_claimed")).isEqualTo(12);
    assertThat(node.getTraffic().getBucketRequestCounts().getOrDefault("LIST history", 0L))
        .isEqualTo(areAllStarved ? 12 : 0);
  }

  /** Lets the process run for {@code sliceMillis} between pauses of 390 ms. */
  private static void schedulePauses(
      SimulatedCluster cluster, SimulatedNode node, int sliceMillis) {
    Runnable resume = node.suspend(false);
    World world = cluster.getFleet().getWorld();
    world.schedule(Duration.ofMillis(390).toNanos(), resume);
    world.schedule(
        Duration.ofMillis(390L + sliceMillis).toNanos(),
        () -> schedulePauses(cluster, node, sliceMillis));
  }

  private static void assertThatAllAreServed(Stream<FaultResult> results) {
    results.forEach(
        result ->
            assertThat(result.maxWait())
                .as(KNOWN_BOUND)
                .isLessThan(MAX_KNOWN_WAIT.multipliedBy(2))
                .as("the longest wait")
                .isLessThan(SERVICE_TIMEOUT));
  }

  /** The runs alternate between 3 and 5 nodes. */
  private static Stream<FaultResult> streamResults(LastingFault fault, int seedCount) {
    return IntStream.range(0, seedCount)
        .mapToObj(index -> runPartialFault(fault, 3 + index % 2 * 2, SEED + index));
  }

  private static FaultResult runPartialFault(LastingFault fault, int nodeCount, long seed) {
    var cluster = SimulatedCluster.startNodes(nodeCount, seed);
    Fleet fleet = cluster.getFleet();
    SimulatedNode node = cluster.getNodes().getFirst();
    var writers = new Writers(cluster);

    Runnable endFault = fault.start(fleet, node);
    writers.addObject(node);
    writers.writeFor(Duration.ofSeconds(10));
    writers.addObject(node);
    Duration maxWait = writers.writeFor(Duration.ofSeconds(10));

    List<SimulatedNode> affected = fault.listAffectedNodes(fleet, node);
    assertThat(fleet.getNodes()).allMatch(each -> each.isReady() || affected.contains(each));
    long excessCount = Math.max(0, cluster.getEventCount("node_withdrawn") - affected.size());
    endFault.run();
    fleet.runUntilSettled(Duration.ofSeconds(30));
    return new FaultResult(maxWait, excessCount);
  }

  @Test
  void nodeWithoutTheBucketWithdrawsOnlyOnceOthersHaveJoined() {
    var cluster = SimulatedCluster.startNodes(1, SEED);
    Fleet fleet = cluster.getFleet();
    SimulatedNode node = cluster.getNodes().getFirst();
    Runnable endFault = LastingFault.BUCKET_HANGS.start(fleet, node);
    cluster.runFor(Duration.ofSeconds(8));
    assertThat(node.isReady()).isTrue();

    fleet.addNode("zone-0");
    fleet.addNode("zone-0");
    cluster.runFor(Duration.ofSeconds(8));

    assertThat(node.isReady()).isFalse();
    assertThat(cluster.getNodesExcept(node)).allMatch(SimulatedNode::isReady);
    endFault.run();
    fleet.runUntilSettled(Duration.ofSeconds(30));
  }

  @Test
  void nodeThatCannotListOnceItsMemberKeyIsStoredDelaysNoCreation() {
    var cluster = SimulatedCluster.startNodes(3, SEED);
    SimulatedNode peer = cluster.getNodes().getFirst();
    SimulatedNode added = cluster.getFleet().addNode("zone-0");
    cluster.waitUntil(
        "the node writes its member key",
        () -> added.getTraffic().getBucketRequestCounts().containsKey("PUT members"));

    LastingFault.BUCKET_LISTS_FAIL.start(cluster.getFleet(), added);
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(
            cluster.measureDuration(() -> cluster.writeAndWaitForAck(Ledger.getObjectId(0), peer)))
        .isLessThan(SERVICE_TIMEOUT);
  }

  @Test
  void onlyNodeThatCannotListItsNewPeersGivesUpItsObjects() {
    var cluster = SimulatedCluster.startNodes(1, SEED);
    SimulatedNode node = cluster.getNodes().getFirst();
    ObjectId objectId = Ledger.getObjectId(0);
    cluster.writeAndWaitForAck(objectId);
    LastingFault.BUCKET_LISTS_FAIL.start(cluster.getFleet(), node);

    SimulatedNode peer = cluster.getFleet().addNode("zone-0");
    cluster.getFleet().addNode("zone-0");
    cluster.waitUntil("the node withdraws", () -> !node.isReady());

    assertThat(cluster.measureDuration(() -> cluster.writeAndWaitForAck(objectId, peer)))
        .isLessThan(SERVICE_TIMEOUT);
  }

  @ParameterizedTest
  @CsvSource({
    "LARGE_FRAMES_LOST,PEERS",
    "BUCKET_HANGS,BUCKET",
    "LARGE_UPLOADS_FAIL,BUCKET",
    "BUCKET_DELETES_FAIL,BUCKET"
  })
  void idleNodeStaysWithdrawnAndItsPeersNameTheCause(LastingFault fault, Impairment expected) {
    var cluster = SimulatedCluster.startNodes(3, SEED);
    SimulatedNode node = cluster.getNodes().getFirst();
    var writers = new Writers(cluster);

    fault.start(cluster.getFleet(), node);
    writers.writeFor(Duration.ofSeconds(5));
    cluster.runFor(Duration.ofMinutes(12));

    assertThat(node.getCore().getClusterStatus().impairment()).isEqualTo(expected);
    assertThat(cluster.getNodes().getLast().getCore().getClusterStatus().withdrawnPeers())
        .containsExactly(new WithdrawnPeer(node.toString(), expected));
    assertThat(cluster.getEventCount("node_withdrawn")).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.MATCH_NONE,
      names = {"ZONE.*", "BROKEN_LINK", "PACKET_LOSS"})
  void noNodeResignsIfAllHaveTheFault(LastingFault fault) {
    var cluster = SimulatedCluster.startNodes(3, SEED);
    var writers = new Writers(cluster);

    cluster.getNodes().forEach(node -> fault.start(cluster.getFleet(), node));
    writers.writeFor(Duration.ofSeconds(20));

    assertThat(cluster.getEventCount("incarnation_resigned")).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.05, 0.15, 0.3})
  void noNodeResignsIfAllLosePackets(double lossRate) {
    assertThat(LongStream.range(SEED, SEED + SAMPLE_SEED_COUNT))
        .filteredOn(seed -> countResignationsInPacketLoss(lossRate, seed) > 0)
        .isEmpty();
  }

  private static long countResignationsInPacketLoss(double lossRate, long seed) {
    var cluster = SimulatedCluster.startNodes(3, seed);
    var writers = new Writers(cluster);
    var faults = new FrameFaults();
    faults.packetLossRate = lossRate;

    cluster
        .getNodes()
        .forEach(node -> cluster.getFleet().getNetwork().setFrameFaults(node.getIndex(), faults));
    writers.writeFor(Duration.ofSeconds(60));
    return cluster.getEventCount("incarnation_resigned");
  }

  @ParameterizedTest
  @CsvSource({"0.5,0", "0.7,0", "0,0.03"})
  void noNodeResignsIfTheBucketFailsAShareOfAllRequests(double slowDownRate, double timeoutRate) {
    assertThat(countResignations(slowDownRate, timeoutRate)).isZero();
  }

  @Test
  void nodeDoesNotWithdrawBecauseTheKeysOfItsProbeConflict() {
    var cluster = SimulatedCluster.startNodes(5, SEED);
    var writers = new Writers(cluster);
    SimulatedNode node = cluster.getNodes().getFirst();
    cluster.getNodes().forEach(each -> each.getBucketFaults().slowDownRate = 0.02);

    node.getBucketFaults().conflictingPrefix = "probe/";
    // Only a stall that no real request ends leads to a probe.
    node.getBucketFaults().unavailablePrefix = "logs/";
    writers.writeFor(Duration.ofSeconds(30));

    assertThat(node.getTraffic().getBucketRequestCounts()).containsKey("PUT probe");
    assertThat(cluster.getEventCount("node_withdrawn")).isZero();
  }

  @Test
  void noNodeResignsIfAThirdOfAllBucketWritesTimeOut() {
    assertThat(countResignations(0, 0.35)).as("resignations").isZero();
  }

  private static long countResignations(double slowDownRate, double timeoutRate) {
    var cluster = SimulatedCluster.startNodes(3, SEED);
    var writers = new Writers(cluster);
    for (SimulatedNode node : cluster.getNodes()) {
      node.getBucketFaults().slowDownRate = slowDownRate;
      node.getBucketFaults().delayedApplyRate = timeoutRate;
    }

    writers.writeFor(Duration.ofSeconds(10));
    cluster.runFor(Duration.ofMinutes(10));
    return cluster.getEventCount("incarnation_resigned");
  }

  @Test
  @ExpectedFailure(message = "time until the withdrawal")
  void nodeThatIsAHundredTimesSlowerWithdrawsWithinTenSeconds() {
    var cluster = SimulatedCluster.startNodes(4, SEED);
    cluster.getNodes().forEach(node -> node.getBucketFaults().hasS3Latency = true);
    LastingFault.SLOW_CPU.start(cluster.getFleet(), cluster.getNodes().getFirst());

    Duration duration =
        cluster.measureDuration(
            () ->
                cluster.waitUntil(
                    "the node withdraws", () -> cluster.getEventCount("node_withdrawn") > 0));

    assertThat(duration)
        .as(KNOWN_BOUND)
        .isLessThan(Duration.ofSeconds(50))
        .as("time until the withdrawal")
        .isLessThan(Duration.ofSeconds(10));
  }

  @Test
  void noNodeWithdrawsOnAnOverloadedMachine() {
    var cluster = SimulatedCluster.startNodes(3, SEED);
    var writers = new Writers(cluster);

    cluster
        .getNodes()
        .forEach(node -> new CpuThrottle(cluster.getFleet().getWorld(), node, 30, false).start());
    writers.writeFor(Duration.ofSeconds(60));

    assertThat(cluster.getEventCount("node_withdrawn")).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 1000, 2500, 6000})
  void nodeDoesNotWithdrawAfterOnePause(int pauseMillis) {
    var cluster = SimulatedCluster.startNodes(3, SEED);
    var writers = new Writers(cluster);

    Runnable resume = cluster.getNodes().getFirst().suspend(true);
    writers.writeFor(Duration.ofMillis(pauseMillis));
    resume.run();
    writers.writeFor(Duration.ofSeconds(10));

    assertThat(cluster.getEventCount("node_withdrawn")).isZero();
  }

  @Test
  void noNodeWithdrawsIfNodesReturnFromAnOutageAtDifferentTimes() {
    var cluster = SimulatedCluster.startNodes(3, SEED);
    var writers = new Writers(cluster);
    cluster.startBucketOutage();
    writers.writeFor(Duration.ofSeconds(20));

    for (SimulatedNode node : cluster.getNodes()) {
      node.getBucketFaults().clear();
      writers.writeFor(Duration.ofSeconds(5));
    }

    assertThat(cluster.getEventCount("node_withdrawn")).isZero();
  }

  @Test
  void minorityServesWhenTheMajorityHasLostPower() {
    var cluster = SimulatedCluster.startNodes(5, SEED);
    cluster.getNodes().subList(2, 5).forEach(SimulatedNode::losePower);

    cluster.runFor(Duration.ofSeconds(60));

    assertThat(cluster.getEventCount("node_withdrawn")).isZero();
  }

  @Test
  void noMajorityWithdrawsAtOnce() {
    var cluster = SimulatedCluster.startNodes(5, SEED);
    var writers = new Writers(cluster);

    cluster.getNodes().subList(0, 3).forEach(node -> node.getBucketFaults().maxBodyBytes = 1500);
    writers.writeFor(Duration.ofSeconds(20));

    assertThat(cluster.getFleet().getReadyNodes()).hasSize(5);
  }

  @Test
  void withdrawnNodeReturnsWhenTheOthersFail() {
    var cluster = SimulatedCluster.startNodes(3, SEED);
    SimulatedNode node = cluster.getNodes().getFirst();
    LastingFault.LARGE_FRAMES_LOST.start(cluster.getFleet(), node);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(node.isReady()).isFalse();

    cluster.getNodesExcept(node).forEach(SimulatedNode::kill);
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(node.isReady()).isTrue();
  }

  @Test
  void nodeWithAnIntermittentFaultStaysAwayLongerEachTime() {
    var cluster = SimulatedCluster.startNodes(3, SEED);
    SimulatedNode node = cluster.getNodes().getFirst();

    for (int count = 0; count < 12; count++) {
      node.getBucketFaults().outage = BucketFaults.Outage.ERROR;
      cluster.runFor(Duration.ofSeconds(10));
      node.getBucketFaults().clear();
      cluster.runFor(Duration.ofSeconds(10));
    }

    assertThat(cluster.getEventCount("node_withdrawn")).isEqualTo(3);
    cluster.getFleet().runUntilSettled(Duration.ofSeconds(30));
  }
}
