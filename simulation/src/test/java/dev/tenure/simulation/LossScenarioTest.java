package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.core.CoreConfig;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.cluster.recovery.AbandonedDisks;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.model.TypeOptions;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.simulation.check.Command;
import dev.tenure.simulation.check.Observation;
import dev.tenure.simulation.fleet.DataDirectory;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.fleet.SimulationConfigs;
import dev.tenure.simulation.workload.HttpClient;
import dev.tenure.simulation.workload.Ledger;
import dev.tenure.simulation.workload.SocketClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** Beyond the fault budget: R10, R11, and what R13 and R15 mean after a loss. */
class LossScenarioTest {
  private static final long SEED = 1;
  private static final ObjectId OBJECT_ID = Ledger.getObjectId(0);
  private static final Duration GRACE = Duration.ofSeconds(40);

  @Test
  void declaresTheLossAndTellsTheClient() {
    var cluster = startNodes(ActivationConfig.createDefault());
    SocketClient socket = cluster.connectSocket(OBJECT_ID);
    Observation surviving = writeToBucket(cluster, socket);
    cluster.startBucketOutage();
    cluster.writeAndWaitForAck(socket);
    socket.getClient().setNodeFilter(_ -> false);

    replaceAllDisks(cluster);
    Observation write = cluster.writeAndWaitForAck(OBJECT_ID);
    socket.getClient().setNodeFilter(_ -> true);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(write.execution().getParent()).isEqualTo(surviving.execution());
    assertThat(socket.getDivergenceCount()).as("divergences").isEqualTo(1);
    socket.close();
    cluster.checkFinalState();
  }

  @Test
  void doesNotReportADeclaredLossFromBeforeTheEpochTable() {
    int maxEpochCount = 2;
    var history = new HistoryConfig(0, 0, 1 << 20, 1 << 20, 1 << 20, 8, 64, maxEpochCount);
    ActivationConfig defaults = ActivationConfig.createDefault();
    var cluster =
        startNodes(
            new ActivationConfig(
                defaults.idleTimeout(),
                defaults.claimTimeout(),
                defaults.locateTimeout(),
                defaults.maintenanceInterval(),
                defaults.drainDelay(),
                defaults.retention(),
                defaults.checkpointBytes(),
                defaults.memoryLimitBytes(),
                defaults.imageCapacityBytes(),
                history,
                defaults.placement()));
    SocketClient socket = cluster.connectSocket(OBJECT_ID);
    writeToBucket(cluster, socket);
    cluster.startBucketOutage();
    cluster.writeAndWaitForAck(socket);
    socket.getClient().setNodeFilter(_ -> false);

    for (int lossCount = 0; lossCount <= maxEpochCount; lossCount++) {
      replaceAllDisks(cluster);
      Observation write = cluster.writeAndWaitForAck(OBJECT_ID);
      cluster.waitUntil("the write is in the bucket", () -> cluster.isInBucket(write));
      cluster.waitUntilSettled();
    }
    socket.getClient().setNodeFilter(_ -> true);
    cluster.waitUntil("the client has diverged", () -> socket.getDivergenceCount() == 1);

    assertThat(cluster.getFleet().getBucket().listKeys("losses/reported/")).isEmpty();
  }

  @Test
  void appliesSalvageFromADiskThatReturnsLate() {
    var cluster = startNodes(ActivationConfig.createDefault());
    cluster.activateObject(OBJECT_ID);
    cluster.startBucketOutage();
    Observation write = cluster.writeAndWaitForAck(OBJECT_ID);
    cluster.runFor(Duration.ofSeconds(1));
    DataDirectory lateDisk = replaceAllDisks(cluster).getFirst();
    assertThat(cluster.read(OBJECT_ID).execution().isRoot()).isTrue();

    startNodeOn(cluster, lateDisk);
    cluster.checkFinalState();

    Observation read = cluster.read(OBJECT_ID);
    assertThat(read.execution()).isEqualTo(write.execution());
    assertThat(read.position().epoch()).isGreaterThan(write.position().epoch());
  }

  @Test
  void appliesSalvagedPagesToAnUnchangedDatabase() {
    checkSalvageOfPages(false);
  }

  @Test
  void keepsSalvagedPagesFromADatabaseThatHasDiverged() {
    checkSalvageOfPages(true);
  }

  /** The script checks that its database agrees with its keys, also in its cached copy. */
  private static void checkSalvageOfPages(boolean diverges) {
    CoreConfig config = SimulationConfigs.createDefaultConfig(GRACE);
    var cluster = SimulatedCluster.startNodes(3, SEED, config, TypeOptions.NONE);
    Observation stored = cluster.writeAndWaitForAck(OBJECT_ID);
    cluster.waitUntil("the write is in the bucket", () -> cluster.isInBucket(stored));
    cluster.startBucketOutage();
    cluster.writeAndWaitForAck(OBJECT_ID);
    Observation lost = cluster.writeAndWaitForAck(OBJECT_ID);
    cluster.runFor(Duration.ofSeconds(1));
    DataDirectory lateDisk = replaceAllDisks(cluster).getFirst();
    assertThat(cluster.read(OBJECT_ID).execution()).isEqualTo(stored.execution());
    // It keeps the instance, with its copy of the page, until the salvage arrives.
    SocketClient socket = cluster.connectSocket(OBJECT_ID);
    Observation expected = diverges ? cluster.writeAndWaitForAck(socket) : lost;

    startNodeOn(cluster, lateDisk);
    cluster.waitUntil("the lost writes are salvaged", () -> cluster.isInBucket(lost));
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(cluster.writeAndWaitForAck(socket).execution().getParent())
        .isEqualTo(expected.execution());
    socket.close();
    cluster.checkFinalState();
  }

  @Test
  void salvageOfATaskAndItsResultDoesNotApplyTheResultAgain() {
    var cluster = startNodes(ActivationConfig.createDefault());
    HttpClient client = cluster.createHttpClient(OBJECT_ID, cluster.activateObject(OBJECT_ID));
    cluster.startBucketOutage();
    client.writeOnce(Command.Kind.START_TASK, 0);
    cluster.runFor(Duration.ofSeconds(1));
    Observation result = cluster.read(OBJECT_ID);
    DataDirectory lateDisk = replaceAllDisks(cluster).getFirst();
    assertThat(cluster.read(OBJECT_ID).execution().isRoot()).isTrue();

    startNodeOn(cluster, lateDisk);

    cluster.checkFinalState();
    assertThat(cluster.read(OBJECT_ID).execution()).isEqualTo(result.execution());
  }

  @Test
  void salvageOfADeletingTransactionDeletesTheObject() {
    var cluster = startNodes(ActivationConfig.createDefault());
    HttpClient client = cluster.createHttpClient(OBJECT_ID, cluster.activateObject(OBJECT_ID));
    cluster.startBucketOutage();
    client.writeOnce(Command.Kind.DELETE, 0);
    cluster.runFor(Duration.ofSeconds(1));
    DataDirectory lateDisk = replaceAllDisks(cluster).getFirst();
    assertThat(cluster.read(OBJECT_ID).execution().getGeneration()).isZero();

    startNodeOn(cluster, lateDisk);

    cluster.checkFinalState();
    assertThat(cluster.read(OBJECT_ID).execution().getGeneration()).isEqualTo(1);
  }

  /** The checker compares the ids of the tasks that have run. */
  @Test
  void reusesNoTaskIdAfterALoss() {
    var cluster = startNodes(ActivationConfig.createDefault());
    HttpClient client = cluster.createHttpClient(OBJECT_ID, cluster.activateObject(OBJECT_ID));
    cluster.startBucketOutage();
    client.writeOnce(Command.Kind.START_TASK, 0);
    cluster.runFor(Duration.ofSeconds(1));
    replaceAllDisks(cluster);
    assertThat(cluster.read(OBJECT_ID).execution().isRoot()).isTrue();

    cluster
        .createHttpClient(OBJECT_ID, cluster.activateObject(OBJECT_ID))
        .writeOnce(Command.Kind.START_TASK, 0);
    cluster.runFor(Duration.ofSeconds(1));

    cluster.checkFinalState();
    assertThat(cluster.read(OBJECT_ID).execution().getParent().getCommand().kind())
        .isEqualTo(Command.Kind.START_TASK);
  }

  @Test
  void ignoresAnImageOfLostWrites() {
    // With one byte of memory, an object hibernates, and writes its image, whenever it is idle.
    var cluster = startNodes(ActivationConfig.create(Duration.ofMinutes(1), null, 1, 1 << 20));
    SocketClient socket = cluster.connectSocket(OBJECT_ID);
    Observation surviving = writeToBucket(cluster, socket);
    cluster.waitUntil(
        "it is checkpointed",
        () -> !cluster.getChecker().getCheckpointedExecution(OBJECT_ID).isRoot());
    SimulatedNode owner = cluster.activateObject(OBJECT_ID);
    cluster.startBucketOutage();
    cluster.writeAndWaitForAck(socket);
    cluster.runFor(Duration.ofSeconds(3));
    Map<String, byte[]> images = owner.getDirectory().getImages().copyFiles();
    assertThat(images).hasSize(1);

    for (SimulatedNode node : cluster.getNodes()) {
      cluster.crashNodeAndWipeDisk(node);
      node.getDirectory().getImages().replaceFiles(images);
    }
    cluster.endBucketOutage();
    cluster.getNodes().forEach(SimulatedNode::start);

    assertThat(cluster.read(OBJECT_ID).execution()).isEqualTo(surviving.execution());
  }

  @Test
  void waitsForDisksThatWereGivenUpAndReturnedDuringABucketOutage() {
    var cluster =
        SimulatedCluster.startNodes(
            3, SEED, SimulationConfigs.createDefaultConfig(Duration.ofMinutes(10)));
    SimulatedNode survivor = cluster.getNodes().getFirst();
    List<SimulatedNode> returning = cluster.getNodesExcept(survivor);
    returning.forEach(node -> giveUpDisk(cluster, survivor, getDiskId(node)));
    cluster.startBucketOutage();
    returning.forEach(SimulatedNode::kill);
    returning.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(20));
    cluster.endBucketOutage();
    cluster.waitUntilSettled();

    returning.forEach(SimulatedNode::kill);
    cluster.runFor(Duration.ofMinutes(3));

    assertThat(cluster.getEventCount("recovery_waiting")).isPositive();
    assertThat(cluster.getEventCount("loss_declared")).isZero();
  }

  @Test
  void runningNodeWithdrawsAStatementAboutItsDisk() {
    var cluster = SimulatedCluster.startNodes(3, SEED);
    SimulatedNode node = cluster.getNodes().getFirst();

    giveUpDisk(cluster, node, getDiskId(node));
    cluster.runFor(Duration.ofSeconds(31));

    assertThat(cluster.getFleet().getBucket().listKeys("abandoned-disks/")).isEmpty();
  }

  @Test
  void shutdownKeepsTheDiskUntilAClosedLogIsDrained() {
    var cluster = SimulatedCluster.startNodes(2, SEED);
    SimulatedNode owner = cluster.activateObject(OBJECT_ID);
    SimulatedNode follower = cluster.getNodesExcept(owner).getFirst();
    cluster.writeAndWaitForAck(OBJECT_ID);
    follower.getBucketFaults().unavailablePrefix = "heads/";
    owner.kill();
    cluster.waitUntil("the log is closed", () -> cluster.getEventCount("log_closed") > 0);

    follower.shutDown(() -> {});
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(follower.isRunning()).isTrue();

    follower.getBucketFaults().clear();
    cluster.waitUntil("the node has left", () -> !follower.isRunning());
  }

  @Test
  void forgetsAStatementThatIsWithdrawnDuringTheRecovery() {
    var cluster =
        SimulatedCluster.startNodes(
            3, SEED, SimulationConfigs.createDefaultConfig(Duration.ofMinutes(10)));
    SimulatedNode survivor = cluster.getNodes().getFirst();
    List<UUID> diskIds =
        cluster.getNodesExcept(survivor).stream().map(LossScenarioTest::getDiskId).toList();
    cluster.getNodesExcept(survivor).forEach(cluster::crashNodeAndWipeDisk);
    giveUpDisk(cluster, survivor, diskIds.getFirst());
    cluster.runFor(Duration.ofMinutes(2));
    runOnBucket(
        cluster,
        survivor,
        (bucket, onDone) -> AbandonedDisks.reclaimDisk(bucket, diskIds.getFirst(), onDone));

    giveUpDisk(cluster, survivor, diskIds.getLast());
    cluster.runFor(Duration.ofMinutes(1));
    assertThat(cluster.getEventCount("loss_declared")).isZero();

    giveUpDisk(cluster, survivor, diskIds.getFirst());
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getEventCount("loss_declared")).isPositive();
  }

  @Test
  void closesALogSoonAfterItsLeaseHasExpiredIfAllDisksAreGivenUp() {
    var cluster = SimulatedCluster.startNodes(3, SEED);
    List<UUID> diskIds = cluster.getNodes().stream().map(LossScenarioTest::getDiskId).toList();
    replaceAllDisks(cluster);
    cluster.waitUntilSettled();

    diskIds.forEach(diskId -> giveUpDisk(cluster, cluster.getNodes().getFirst(), diskId));

    assertThat(
            cluster.measureDuration(
                () ->
                    cluster.waitUntil(
                        "all logs are closed", () -> cluster.getEventCount("log_closed") == 3)))
        .isBetween(Duration.ofSeconds(30), Duration.ofSeconds(42));
  }

  /** R10: 1.25 lease durations of 30 s, from a renewal that is at most 3 s before the crash. */
  @Test
  void declaresNoLossUntilTheLeaseHasExpiredWithAMargin() {
    var cluster = SimulatedCluster.startNodes(3, SEED);
    List<SimulatedNode> wipedNodes = cluster.getNodes().subList(0, 2);
    List<UUID> diskIds = wipedNodes.stream().map(LossScenarioTest::getDiskId).toList();

    Duration delay =
        cluster.measureDuration(
            () -> {
              wipedNodes.forEach(cluster::crashNodeAndWipeDisk);
              wipedNodes.forEach(SimulatedNode::start);
              diskIds.forEach(diskId -> giveUpDisk(cluster, cluster.getNodes().getLast(), diskId));
              cluster.waitUntil(
                  "a loss is declared", () -> cluster.getEventCount("loss_declared") > 0);
            });

    assertThat(delay)
        .as("the delay of the declaration")
        .isBetween(Duration.ofMillis(34_500), Duration.ofSeconds(42));
  }

  private static void startNodeOn(SimulatedCluster cluster, DataDirectory directory) {
    SimulatedNode node = cluster.getFleet().addNode("zone-0");
    node.kill();
    node.setDirectory(directory);
    node.start();
  }

  private static UUID getDiskId(SimulatedNode node) {
    return node.getCore().getContext().localPeer().diskId();
  }

  private static void giveUpDisk(SimulatedCluster cluster, SimulatedNode node, UUID diskId) {
    runOnBucket(
        cluster, node, (bucket, onDone) -> AbandonedDisks.giveUpDisk(bucket, diskId, 0, onDone));
  }

  private static void runOnBucket(
      SimulatedCluster cluster, SimulatedNode node, BiConsumer<BucketClient, Runnable> operation) {
    var isDone = new AtomicBoolean();
    BucketClient bucket = node.getCore().getContext().cleanupBucket();
    node.getLoop().runTask(() -> operation.accept(bucket, () -> isDone.set(true)));
    cluster.waitUntil("the bucket has answered", isDone::get);
  }

  private static SimulatedCluster startNodes(ActivationConfig activation) {
    CoreConfig defaults = SimulationConfigs.createDefaultConfig(GRACE);
    return SimulatedCluster.startNodes(
        3,
        SEED,
        new CoreConfig(defaults.cluster(), activation, defaults.actor(), defaults.routing()));
  }

  private static Observation writeToBucket(SimulatedCluster cluster, SocketClient socket) {
    Observation write = cluster.writeAndWaitForAck(socket);
    cluster.waitUntil("the write is in the bucket", () -> cluster.isInBucket(write));
    return write;
  }

  private static List<DataDirectory> replaceAllDisks(SimulatedCluster cluster) {
    List<DataDirectory> removed =
        cluster.getNodes().stream().map(cluster::crashNodeAndWipeDisk).toList();
    cluster.endBucketOutage();
    cluster.getNodes().forEach(SimulatedNode::start);
    return removed;
  }
}
