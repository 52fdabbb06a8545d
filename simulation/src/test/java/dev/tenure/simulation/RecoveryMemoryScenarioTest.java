package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.CoreConfig;
import dev.tenure.core.cluster.ClusterConfig;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.simulation.check.Command;
import dev.tenure.simulation.check.Observation;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.fleet.SimulationConfigs;
import dev.tenure.simulation.port.World;
import dev.tenure.simulation.workload.Ledger;
import dev.tenure.simulation.workload.SocketClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Recoveries of backlogs that are far larger than the memory of the nodes that recover them. */
class RecoveryMemoryScenarioTest {
  private static final long BUDGET_BYTES = 4 << 20;
  private static final int PADDING_BYTES = 4000;
  private static final int WRITE_COUNT = 150;
  private static final int OBJECTS_PER_NODE = 4;

  private final SimulatedCluster cluster = new SimulatedCluster(new World(1, null), createConfig());
  private final List<Observation> answers = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"3,1", "3,3", "9,9"})
  void recoveriesHoldAFixedShareOfTheMemory(int nodeCount, int crashCount) {
    startNodes(nodeCount, BUDGET_BYTES);
    List<SocketClient> sockets = writeBacklogs(nodeCount);
    for (SimulatedNode node : cluster.getNodes().subList(0, crashCount)) {
      node.kill();
      node.getTraffic().resetCounts();
      node.start();
    }
    cluster.endBucketOutage();
    cluster.getNodes().forEach(node -> node.getBucketFaults().hasS3Latency = true);
    var reservedBytes = new LongSummaryStatistics();
    cluster.waitUntil(
        "the logs are drained",
        () -> {
          cluster
              .getFleet()
              .getReadyNodes()
              .forEach(
                  node ->
                      reservedBytes.accept(getBudget(node).getUsedBytes(MemoryPurpose.SEGMENT)));
          return cluster.getEventCount("log_drained") >= crashCount;
        });
    sockets.forEach(SocketClient::close);
    cluster.checkFinalState();

    assertThat(cluster.getNodes())
        .allSatisfy(
            node -> {
              assertThat(node.getTraffic().getMaxTransitSegmentBytes())
                  .as("segment bytes in transit")
                  .isLessThan(BUDGET_BYTES / 5);
              assertThat(getBudget(node).getUsedBytes(MemoryPurpose.SEGMENT))
                  .as("bytes that stay reserved")
                  .isZero();
            });
    assertThat(reservedBytes.getMax()).isBetween(BUDGET_BYTES / 40, BUDGET_BYTES / 4);
    assertThat(answers).allMatch(cluster::isInBucket);
    assertThat(cluster.getEventCount("loss_declared")).isZero();
  }

  @Test
  void transfersAndUploadsEachBacklogOnce() {
    startNodes(3, BUDGET_BYTES);
    writeBacklogs(3);
    for (SimulatedNode node : cluster.getNodes()) {
      node.kill();
      node.getTraffic().resetCounts();
      node.getBucketFaults().addedOneWayNanos = Duration.ofMillis(40).toNanos();
      node.start();
    }

    cluster.endBucketOutage();
    cluster.waitUntil("the logs are closed", () -> cluster.getEventCount("log_closed") == 3);

    long segmentCount = cluster.getFleet().getBucket().listKeys(Segment.PREFIX).size();
    assertThat(segmentCount).isGreaterThan(60);
    assertThat(cluster.getEventCount("recovery_in_several_segments"))
        .as("the parts that recoverers wrote or read")
        .isLessThan(segmentCount * 11 / 10);
    assertThat(sumTraffic("frames SEAL")).isLessThan(4 * segmentCount);
  }

  @Test
  void recoveryThatCannotUploadLeavesThePermitToAnother() {
    startNodes(4, BUDGET_BYTES);
    writeBacklogs(4);
    SimulatedNode recoverer = cluster.getNodes().getFirst();
    String ownPrefix = Segment.getPrefix(recoverer.getLogStatus().incarnation());
    for (SimulatedNode node : cluster.getNodes()) {
      node.kill();
      node.start();
    }

    cluster.endBucketOutage();
    cluster
        .getNodesExcept(recoverer)
        .forEach(node -> node.getBucketFaults().conflictingPrefix = Segment.PREFIX);
    recoverer.getBucketFaults().conflictingPrefix = ownPrefix;
    cluster.runFor(Duration.ofMinutes(2));

    assertThat(cluster.getEventCount("log_closed")).isGreaterThanOrEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordsStayInTheHeadOnlyOnANodeWithMemory(boolean isMemoryShort) {
    startNodes(1, BUDGET_BYTES);
    getBudget(cluster.getNodes().getFirst())
        .addBytes(MemoryPurpose.UNTRACKED, isMemoryShort ? BUDGET_BYTES * 2 / 5 : 0);

    writeToAll(connectSockets(1));
    cluster.waitUntil("a checkpoint", () -> readManifest(0).getLast().sequence() > 0);

    assertThat(readManifest(0).inline().length() >= PADDING_BYTES).isEqualTo(!isMemoryShort);
  }

  @Test
  void activationsThatWaitForARecoveryHoldFewHeads() {
    long budgetBytes = 4 * BUDGET_BYTES;
    int objectCount = 200;
    startNodes(3, 16 * budgetBytes);
    List<SocketClient> sockets = connectSockets(objectCount);
    for (int count = 0; count < 6; count++) {
      writeToAll(sockets);
      cluster.runFor(Duration.ofSeconds(5));
    }
    long inlineBytes =
        IntStream.range(0, objectCount)
            .mapToLong(index -> readManifest(index).inline().length())
            .sum();
    assertThat(inlineBytes).isGreaterThan(budgetBytes / 5);

    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getFleet().setMemoryBudgetBytes(budgetBytes);
    SimulatedNode survivor = cluster.getNodes().getFirst();
    survivor.start();
    cluster.runFor(Duration.ofSeconds(60));
    cluster.waitUntil(
        "heads are dropped",
        () -> cluster.getEventCount("head_dropped_for_memory") > objectCount / 4);

    assertThat(getBudget(survivor).getUsedBytes(MemoryPurpose.HEAD))
        .isBetween(budgetBytes / 16, inlineBytes * 2 / 3);
    cluster.getNodesExcept(survivor).forEach(SimulatedNode::start);
    writeToAll(sockets);
    sockets.forEach(SocketClient::close);
    cluster.checkFinalState();
    assertThat(answers).allMatch(cluster::isInBucket);
  }

  /** Leaves the bucket in an outage. */
  private List<SocketClient> writeBacklogs(int nodeCount) {
    List<SocketClient> sockets = connectSockets(OBJECTS_PER_NODE * nodeCount);
    writeToAll(sockets);
    cluster.startBucketOutage();
    cluster.runFor(Duration.ofSeconds(5));
    for (int count = 0; count < WRITE_COUNT; count++) {
      writeToAll(sockets);
      cluster.runFor(Duration.ofMillis(100));
    }
    return sockets;
  }

  private long sumTraffic(String kind) {
    return cluster.getNodes().stream()
        .mapToLong(node -> node.getTraffic().getCounts().getOrDefault(kind, 0L))
        .sum();
  }

  private void startNodes(int nodeCount, long budgetBytes) {
    cluster.getFleet().setMemoryBudgetBytes(budgetBytes);
    IntStream.range(0, nodeCount).forEach(index -> cluster.getFleet().addNode("zone-" + index % 3));
    cluster.waitUntilSettled();
  }

  private List<SocketClient> connectSockets(int objectCount) {
    return IntStream.range(0, objectCount)
        .mapToObj(index -> cluster.connectSocket(Ledger.getObjectId(index)))
        .toList();
  }

  private Manifest readManifest(int objectIndex) {
    return cluster.getChecker().readHead(Ledger.getObjectId(objectIndex)).manifest();
  }

  private static MemoryBudget getBudget(SimulatedNode node) {
    return node.getCore().getContext().memory().getBudget();
  }

  private void writeToAll(List<SocketClient> sockets) {
    int expectedCount = answers.size() + sockets.size();
    sockets.forEach(socket -> socket.write(Command.Kind.WRITE, 0, PADDING_BYTES, answers::add));
    cluster.waitUntil("the writes are confirmed", () -> answers.size() == expectedCount);
  }

  /** Has a node's default sizes for a heap of which the budget is three quarters. */
  private static CoreConfig createConfig() {
    CoreConfig defaults = SimulationConfigs.createDefaultConfig();
    ClusterConfig cluster = defaults.cluster();
    long logBytes = BUDGET_BYTES / 12;
    return new CoreConfig(
        SimulationConfigs.createNodeClusterConfig(
            cluster.maxSegmentBytes(), logBytes / 4, logBytes, cluster.journalFileBytes()),
        defaults.activation(),
        defaults.actor(),
        defaults.routing());
  }
}
