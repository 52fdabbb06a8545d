package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.core.CoreConfig;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.simulation.check.Command;
import dev.tenure.simulation.check.Observation;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.fleet.SimulationConfigs;
import dev.tenure.simulation.port.Volume;
import dev.tenure.simulation.workload.Ledger;
import dev.tenure.simulation.workload.SocketClient;
import dev.tenure.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bucket outages in which a log grows far beyond its limit and the heap's share. */
class BacklogScenarioTest {
  private static final int MAX_LOG_BYTES = 64 << 10;
  private static final int FILE_BYTES = 128 << 10;
  private static final int PADDING_BYTES = 1000;
  private static final long BACKLOG_BYTES = 30L * MAX_LOG_BYTES;
  private static final ObjectId OBJECT_ID = Ledger.getObjectId(0);

  private final SimulatedCluster cluster = SimulatedCluster.startNodes(4, 1, createConfig());
  private final SimulatedNode owner = cluster.activateObject(OBJECT_ID);
  private final List<SimulatedNode> followers = cluster.getFollowers(owner);
  private final long epoch = cluster.readEpoch(OBJECT_ID);
  private final SocketClient socket = cluster.connectSocket(OBJECT_ID);
  private final List<Observation> answers = new ArrayList<>();
  private final LongSummaryStatistics heapBytes = new LongSummaryStatistics();
  private int writeCount;

  @BeforeEach
  void startOutage() {
    cluster.writeAndWaitForAck(socket);
    cluster.startBucketOutage();
    cluster.runFor(Duration.ofSeconds(5));
  }

  @Test
  void backlogStaysOnDiskAndShipsWhileWritesContinue() {
    writeBacklog();
    assertThat(owner.getLogStatus().unuploadedCount()).isBetween(writeCount - 0L, writeCount + 5L);

    cluster.endBucketOutage();
    Duration longestWrite = Duration.ZERO;
    while (owner.getLogStatus().retainedBytes() > MAX_LOG_BYTES) {
      Duration duration = cluster.measureDuration(this::write);
      longestWrite = duration.compareTo(longestWrite) > 0 ? duration : longestWrite;
      // Faster writes would reach the small fixed limit between two renewals, outage or not.
      cluster.runFor(Duration.ofMillis(100));
    }

    assertThat(longestWrite).isLessThan(Duration.ofMillis(100));
    assertThat(heapBytes.getMax()).isLessThan(6L * MAX_LOG_BYTES);
    assertThat(cluster.readEpoch(OBJECT_ID)).isEqualTo(epoch);
    assertThat(cluster.getEventCount("incarnation_fenced")).isZero();
    checkThatAllIsShipped();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveryShipsTheBacklogOfALostOwnerInParts(boolean doFollowersRestart) {
    writeBacklog();
    cluster.crashNodeAndWipeDisk(owner);
    if (doFollowersRestart) {
      followers.forEach(SimulatedNode::kill);
      followers.forEach(SimulatedNode::start);
    }

    cluster.endBucketOutage();
    write();

    assertThat(cluster.getEventCount("seal_transfer_paused")).isGreaterThan(10);
    assertThat(heapBytes.getMax()).isLessThan(6L * MAX_LOG_BYTES);
    checkThatAllIsShipped();
  }

  @Test
  void oneNodeRecoversTheBacklog() {
    checkSingleRecovery(Duration.ofSeconds(1));
  }

  @Test
  @ExpectedFailure(message = "[the recoveries] expected: 1L but was: 2L")
  void oneNodeRecoversTheBacklogIfAnUploadTakesSixSeconds() {
    checkSingleRecovery(Duration.ofSeconds(6));
  }

  private void checkSingleRecovery(Duration requestDuration) {
    writeBacklog();
    cluster.crashNodeAndWipeDisk(owner);
    cluster.endBucketOutage();
    cluster.waitUntil("some parts", () -> cluster.getEventCount("seal_transfer_paused") > 6);
    assertThat(cluster.getEventCount("recovery_started")).isOne();

    for (SimulatedNode node : cluster.getNodes()) {
      node.getBucketFaults().addedOneWayNanos = requestDuration.toNanos() / 2;
    }
    cluster.runFor(Duration.ofSeconds(8));

    assertThat(cluster.getEventCount("recovery_started")).as("the recoveries").isOne();
  }

  @Test
  void recoveryIndexesTheBacklogOnDisksThatItHasFilled() {
    recoverBacklogWithFreeSpace(15L * FILE_BYTES);
  }

  @Test
  @ExpectedFailure(message = "[the scans of the log] expected: 0L but was: 1L")
  void recoveryReadsTheBacklogOnceIfItsIndexDoesNotFit() {
    recoverBacklogWithFreeSpace(5L * FILE_BYTES);
  }

  private void recoverBacklogWithFreeSpace(long freeBytes) {
    writeBacklog();
    for (SimulatedNode node : cluster.getNodes()) {
      Volume journal = node.getDirectory().getJournal();
      journal.capacityBytes = journal.getUsedBytes() + freeBytes;
    }
    cluster.getNodes().forEach(SimulatedNode::kill);
    for (SimulatedNode node : cluster.getNodes()) {
      node.getDirectory().getImages().replaceFiles(Map.of());
      node.start();
    }

    cluster.endBucketOutage();
    write();

    long scanCount = cluster.getEventCount("log_scanned");
    checkThatAllIsShipped();
    assertThat(scanCount).as("the scans of the log").isZero();
  }

  @Test
  void recoveryContinuesAfterItsNodeCrashesBetweenParts() {
    writeBacklog();
    cluster.crashNodeAndWipeDisk(owner);
    cluster.endBucketOutage();
    cluster.waitUntil("some parts", () -> cluster.getEventCount("seal_transfer_paused") > 6);
    assertThat(cluster.getEventCount("log_closed")).isZero();

    cluster.getNodesExcept(owner).forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);

    write();
    checkThatAllIsShipped();
  }

  @Test
  void followerCatchesUpFromTheOwnersDiskAndReplacesTheOther() {
    cluster.isolateNodes(followers.getFirst());
    writeBacklog();

    cluster.healNetwork();
    cluster.crashNodeAndWipeDisk(followers.getLast());
    write();

    assertThat(owner.getLogStatus().unuploadedBytes()).isGreaterThan(BACKLOG_BYTES);
    cluster.endBucketOutage();
    checkThatAllIsShipped();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followersSupplyWhatTheOwnersDiskHasDamaged(boolean isJournal) {
    writeBacklog();
    Volume volume =
        isJournal ? owner.getDirectory().getJournal() : owner.getDirectory().getImages();
    String prefix = isJournal ? "journal-" : "spill-";
    List<String> names =
        volume.listFiles().stream().filter(name -> name.startsWith(prefix)).sorted().toList();
    cluster.getChecker().getBudget().recordDamage(owner.getDirectory().getProcessIds());
    volume.flipBit(names.get(names.size() / 2), 100);

    cluster.endBucketOutage();

    cluster.waitUntil("the owner gives up", () -> cluster.getEventCount("incarnation_fenced") > 0);
    write();
    checkThatAllIsShipped();
  }

  @Test
  void returningDiskSalvagesABacklogThatExceedsTheHeap() {
    writeBacklog();
    SimulatedNode returning = followers.getFirst();
    returning.kill();
    cluster.getChecker().getBudget().recordDamage(returning.getDirectory().getProcessIds());
    List.of(owner, followers.getLast()).forEach(cluster::crashNodeAndWipeDisk);
    cluster.endBucketOutage();
    cluster.waitUntil("a loss is declared", () -> cluster.getEventCount("loss_declared") > 0);
    // The first may be that of another log.
    cluster.runFor(Duration.ofMinutes(2));

    returning.start();

    socket.close();
    cluster.checkFinalState();
    assertThat(cluster.getEventCount("salvage_uploaded")).isGreaterThan(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void writesWaitOnceADiskIsShortOfSpace(int volumeIndex) {
    Volume volume =
        List.of(
                owner.getDirectory().getJournal(),
                followers.getFirst().getDirectory().getJournal(),
                owner.getDirectory().getImages())
            .get(volumeIndex);
    volume.capacityBytes = volumeIndex == 2 ? 4L * MAX_LOG_BYTES : 24L * FILE_BYTES;

    for (; writeCount < 1500; writeCount++) {
      socket.write(Command.Kind.WRITE, 0, PADDING_BYTES, answers::add);
      cluster.runFor(Duration.ofMillis(answers.size() + 10 > writeCount ? 20 : 1));
      measureHeaps();
    }

    assertThat(answers).hasSizeLessThan(writeCount);
    assertThat(owner.getLogStatus().retainedBytes()).isGreaterThan(4L * MAX_LOG_BYTES);
    assertThat(heapBytes.getMax()).isLessThan(6L * MAX_LOG_BYTES);
    cluster.endBucketOutage();
    cluster.waitUntil("every write is confirmed", () -> answers.size() == writeCount);
    assertThat(cluster.readEpoch(OBJECT_ID)).isEqualTo(epoch);
    checkThatAllIsShipped();
  }

  @Test
  void statusPredictsWhenTheDiskEndsTheBacklog() {
    owner.getDirectory().getJournal().capacityBytes = 36L * FILE_BYTES;
    Runnable writeSlowly =
        () -> {
          write();
          cluster.runFor(Duration.ofMillis(100));
        };
    cluster.runFor(Duration.ofSeconds(2));
    while (owner.getLogStatus().disk().spareBytes() > 10L * FILE_BYTES) {
      writeSlowly.run();
    }
    Long predictedSeconds = owner.getLogStatus().disk().remainingSeconds();

    Duration actual =
        cluster.measureDuration(
            () -> {
              while (owner.getLogStatus().disk().spareBytes() > FILE_BYTES) {
                writeSlowly.run();
              }
            });

    assertThat(owner.getLogStatus().bucketFailing()).isTrue();
    assertThat(predictedSeconds).isBetween(actual.toSeconds(), actual.toSeconds() * 3 / 2);
  }

  private void writeBacklog() {
    while (owner.getLogStatus().unuploadedBytes() < BACKLOG_BYTES) {
      write();
      cluster.runFor(Duration.ofMillis(10));
    }
    assertThat(cluster.getEventCount("records_spilled")).isGreaterThan(10);
  }

  private void write() {
    answers.add(
        cluster.waitForAnswer(
            onAnswer -> socket.write(Command.Kind.WRITE, 0, PADDING_BYTES, onAnswer)));
    writeCount++;
    measureHeaps();
  }

  private void measureHeaps() {
    for (SimulatedNode node : cluster.getFleet().getReadyNodes()) {
      MemoryBudget budget = node.getCore().getContext().memory().getBudget();
      heapBytes.accept(
          budget.getUsedBytes(MemoryPurpose.LOG) + budget.getUsedBytes(MemoryPurpose.SEGMENT));
    }
  }

  private void checkThatAllIsShipped() {
    socket.close();
    cluster.checkFinalState();
    assertThat(answers).allMatch(cluster::isInBucket);
    assertThat(cluster.getEventCount("loss_declared")).isZero();
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(cluster.getFleet().getReadyNodes())
        .flatMap(node -> node.getDirectory().getImages().listFiles())
        .noneMatch(name -> name.startsWith("spill-"));
  }

  private static CoreConfig createConfig() {
    CoreConfig defaults = SimulationConfigs.createDefaultConfig();
    return new CoreConfig(
        SimulationConfigs.createNodeClusterConfig(
            MAX_LOG_BYTES / 2, MAX_LOG_BYTES / 4, MAX_LOG_BYTES, FILE_BYTES),
        defaults.activation(),
        defaults.actor(),
        defaults.routing());
  }
}
