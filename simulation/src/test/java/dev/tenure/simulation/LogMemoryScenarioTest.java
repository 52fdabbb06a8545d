package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.CoreConfig;
import dev.tenure.core.log.LogIndex;
import dev.tenure.core.log.journal.CopyStore;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.simulation.check.Command;
import dev.tenure.simulation.check.Observation;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.fleet.SimulationConfigs;
import dev.tenure.simulation.workload.Ledger;
import dev.tenure.simulation.workload.SocketClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that follow or recover logs which are larger than their memory for logs. */
class LogMemoryScenarioTest {
  private static final int MAX_LOG_BYTES = 8 << 10;
  private static final CoreConfig SMALL_CONFIG =
      SimulationConfigs.createDefaultConfig(
          Duration.ofMinutes(10), MAX_LOG_BYTES / 4, MAX_LOG_BYTES);

  private final SimulatedCluster cluster = SimulatedCluster.startNodes(3, 1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodesThatRestartWithLessMemoryRecoverEachLogInPartitions(boolean hasIndexFiles) {
    Map<ObjectId, Position> positions = new LinkedHashMap<>();
    for (int index = 0; index < 1200; index++) {
      ObjectId objectId = Ledger.getObjectId(index % 150);
      positions.put(objectId, cluster.writeAndWaitForAck(objectId).position());
    }
    cluster.runFor(Duration.ofSeconds(5));
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getFleet().setConfig(SMALL_CONFIG);
    if (!hasIndexFiles) {
      cluster.getNodes().forEach(LogMemoryScenarioTest::refuseIndexFiles);
    }
    var recoveryBytes = new LongSummaryStatistics();
    var logBytes = new LongSummaryStatistics();
    for (SimulatedNode node : cluster.getNodes()) {
      node.setEventListener(
          event -> {
            recoveryBytes.accept(node.isReady() ? getUsedBytes(node, MemoryPurpose.RECOVERY) : 0);
            logBytes.accept(node.isReady() ? getUsedBytes(node, MemoryPurpose.LOG) : 0);
          });
      node.start();
    }

    positions.forEach(
        (id, position) -> assertThat(cluster.read(id).position()).isEqualTo(position));
    cluster.checkFinalState();

    if (hasIndexFiles) {
      // Their directories may take 1 MiB in any heap, and make a scan unnecessary.
      assertThat(cluster.getEventCount("log_scanned")).isZero();
    } else {
      assertThat(logBytes.getMax()).isBetween(1L, 3L * MAX_LOG_BYTES);
      assertThat(cluster.getEventCount("log_scanned")).isGreaterThan(20);
    }
    assertThat(cluster.getEventCount("loss_declared")).isZero();
    assertThat(recoveryBytes.getMax()).isBetween(1L, (long) MAX_LOG_BYTES);
    assertThat(cluster.getNodes())
        .allMatch(node -> getUsedBytes(node, MemoryPurpose.RECOVERY) == 0);
  }

  /** With this limit, the 1 MiB that directories may take in any heap is within their share. */
  @Test
  void indexFilesKeepTheLogsWithinTheirMemoryAfterARestart() {
    long maxLogBytes = 2 << 20;
    Map<ObjectId, Position> positions = new LinkedHashMap<>();
    for (int index = 0; index < 150; index++) {
      ObjectId objectId = Ledger.getObjectId(index);
      SocketClient socket = cluster.connectSocket(objectId);
      for (int count = 0; count < 8; count++) {
        Observation written =
            cluster.waitForAnswer(
                onAnswer -> socket.write(Command.Kind.WRITE, 0, 20_000, onAnswer));
        positions.put(objectId, written.position());
      }
      socket.close();
    }
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(getUsedBytes(cluster.getNodes().getFirst(), MemoryPurpose.LOG))
        .isGreaterThan(9 * maxLogBytes);
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster
        .getFleet()
        .setConfig(
            SimulationConfigs.createDefaultConfig(
                Duration.ofMinutes(10), maxLogBytes / 4, maxLogBytes));
    var logBytes = new LongSummaryStatistics();
    for (SimulatedNode node : cluster.getNodes()) {
      node.setEventListener(
          _ -> logBytes.accept(node.isReady() ? getUsedBytes(node, MemoryPurpose.LOG) : 0));
      node.start();
    }

    positions.forEach(
        (id, position) -> assertThat(cluster.read(id).position()).isEqualTo(position));

    assertThat(cluster.getEventCount("index_file_written")).isPositive();
    assertThat(cluster.getEventCount("log_scanned")).isZero();
    // The copies may take three limits, and the files that are being written come on top.
    assertThat(logBytes.getMax()).isBetween(1L, 3 * maxLogBytes + maxLogBytes / 8);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void nodesThatRestartWithLessMemoryStreamATailThatExceedsIt(
      boolean isDrainedFirst, boolean hasIndexFiles) {
    Position last = Position.START;
    for (int count = 0; count < 1500; count++) {
      last = cluster.writeAndWaitForAck(Ledger.getObjectId(0)).position();
    }
    cluster.runFor(Duration.ofSeconds(5));
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getFleet().setConfig(SMALL_CONFIG);
    cluster.getFleet().setMemoryBudgetBytes(1 << 20);
    if (!hasIndexFiles) {
      cluster.getNodes().forEach(LogMemoryScenarioTest::refuseIndexFiles);
    }
    var heldBytes = new LongSummaryStatistics();
    for (SimulatedNode node : cluster.getNodes()) {
      node.setEventListener(
          _ -> heldBytes.accept(node.isReady() ? getUsedBytes(node, MemoryPurpose.RECOVERY) : 0));
      node.start();
    }
    if (isDrainedFirst) {
      cluster.waitUntil("the tail is drained", () -> cluster.getEventCount("object_drained") > 0);
    }

    assertThat(cluster.read(Ledger.getObjectId(0)).position()).isEqualTo(last);
    cluster.checkFinalState();

    assertThat(heldBytes.getMax()).isLessThanOrEqualTo(MAX_LOG_BYTES);
    assertThat(cluster.getEventCount("tail_page_scanned"))
        .matches(count -> hasIndexFiles ? count == 0 : count > 5);
    assertThat(cluster.getEventCount("tail_window_uploaded")).isGreaterThan(5);
    assertThat(cluster.getEventCount("loss_declared")).isZero();
  }

  @Test
  void ownerWaitsForASmallFollowerDuringABucketOutage() {
    ObjectId objectId = Ledger.getObjectId(0);
    SimulatedNode follower = cluster.getFollowers(cluster.activateObject(objectId)).getFirst();
    follower.kill();
    cluster.getFleet().setConfig(SMALL_CONFIG);
    follower.start();
    cluster.waitUntilSettled();
    SocketClient socket = cluster.connectSocket(objectId);
    cluster.writeAndWaitForAck(socket);
    assertThat(cluster.activateObject(objectId)).isNotEqualTo(follower);

    cluster.startBucketOutage();
    var answers = new ArrayList<Observation>();
    for (int count = 0; count < 600; count++) {
      socket.write(Command.Kind.WRITE, 0, 0, answers::add);
      cluster.runFor(Duration.ofMillis(20));
    }

    assertThat(getUsedBytes(follower, MemoryPurpose.LOG))
        .isBetween((long) MAX_LOG_BYTES / 2, 3L * MAX_LOG_BYTES);
    cluster.endBucketOutage();
    cluster.waitUntil("every write is confirmed", () -> answers.size() == 600);
  }

  @Test
  void evictedEntriesLeaveTheIndexInTheSameTick() {
    ObjectId objectId = Ledger.getObjectId(0);
    SimulatedNode follower = cluster.getFollowers(cluster.activateObject(objectId)).getFirst();
    follower.kill();
    cluster.getFleet().setConfig(SMALL_CONFIG);
    follower.start();
    cluster.waitUntilSettled();
    refuseIndexFiles(follower);
    var retainedCounts = new LongSummaryStatistics();
    follower.setEventListener(
        event -> {
          if (event.equals("log_copy_evicted")) {
            follower
                .getLoop()
                .schedule(0, () -> retainedCounts.accept(countEntriesOnlyInIndexes(follower)));
          }
        });

    for (int index = 0; index < 1500; index++) {
      cluster.writeAndWaitForAck(Ledger.getObjectId(index % 150));
    }

    assertThat(retainedCounts.getCount()).isGreaterThan(1);
    assertThat(retainedCounts.getMax()).isZero();
  }

  private static void refuseIndexFiles(SimulatedNode node) {
    node.getDirectory().getImages().capacityBytes = 0;
  }

  private static long countEntriesOnlyInIndexes(SimulatedNode node) {
    FieldSupport fields = FieldSupport.extraction();
    Object roles = fields.fieldValue("cluster.roles", Object.class, node.getCore());
    Map<?, ?> logs = fields.fieldValue("recovery.indexer.logs", Map.class, roles);
    return fields.fieldValue("copies", CopyStore.class, roles).getCopies().stream()
        .filter(copy -> logs.containsKey(copy.getIncarnation()))
        .mapToLong(
            copy ->
                fields
                    .fieldValue("index", LogIndex.class, logs.get(copy.getIncarnation()))
                    .listBlocks(LogIndex.HeapBlock.class)
                    .stream()
                    .filter(block -> block.endOffset() <= copy.getEntries().getStartOffset())
                    .mapToLong(block -> block.endOffset() - block.startOffset())
                    .sum())
        .sum();
  }

  @Test
  void restartLoadsNoEntriesThatALaterJournalFileStatesAsTrimmed() {
    var busy =
        SimulatedCluster.startNodes(
            3,
            1,
            SimulationConfigs.createDefaultConfig(Duration.ofMinutes(10), 16 << 10, 64 << 10));
    SocketClient socket = busy.connectSocket(Ledger.getObjectId(0));
    for (int count = 0; count < 6000; count++) {
      busy.writeAndWaitForAck(socket);
    }
    busy.getNodes().forEach(SimulatedNode::kill);
    SimulatedNode node = busy.getNodes().getFirst();
    busy.getFleet().setConfig(SimulationConfigs.createDefaultConfig());
    busy.getNodes().forEach(SimulatedNode::start);
    busy.waitUntil(
        "the journal is loaded",
        () -> node.getConnectionCount() > 0 && getUsedBytes(node, MemoryPurpose.LOG) > 0);

    assertThat(getUsedBytes(node, MemoryPurpose.LOG))
        .as("at most the entries of one file and one log")
        .isBetween(1L, 400L << 10);
  }

  private static long getUsedBytes(SimulatedNode node, MemoryPurpose purpose) {
    return node.getCore()
        .getShard(Ledger.getObjectId(0))
        .getContext()
        .memory()
        .getBudget()
        .getUsedBytes(purpose);
  }
}
