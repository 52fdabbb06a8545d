package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.simulation.check.Command;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.simulation.port.World;
import dev.tenure.simulation.workload.Ledger;
import dev.tenure.simulation.workload.SocketClient;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * R19 under the checker: busy objects move, and a fault hits their owner or a target at a random
 * step. The system property {@code tenure.transfer.seeds} sets the number of seeds for each fault.
 */
class TransferFaultTest {
  private static final int SEED_COUNT = Integer.getInteger("tenure.transfer.seeds", 2);
  private static final int OBJECT_COUNT = 12;

  /** Most moves end this long after their checkpoint. */
  private static final int MAX_FAULT_DELAY_MILLIS = 120;

  enum Fault {
    KILL,
    WIPE_DISK,
    SUSPEND,
    PARTITION,
    BUCKET_OUTAGE,
    LATE_WRITES
  }

  private SimulatedCluster cluster;
  private World world;
  private boolean isWriting = true;

  private static Stream<Arguments> listCases() {
    return Stream.of(Fault.values())
        .flatMap(
            fault ->
                LongStream.range(0, 2L * SEED_COUNT)
                    .mapToObj(seed -> Arguments.of(fault, seed % 2 == 0, seed)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void keepsEveryConfirmedWrite(Fault fault, boolean hitsOwner, long seed) {
    cluster = SimulatedCluster.startNodes(3, seed);
    world = cluster.getFleet().getWorld();
    SimulatedNode owner = cluster.activateObject(Ledger.getObjectId(0));
    List<ObjectId> objectIds =
        IntStream.range(0, OBJECT_COUNT)
            .mapToObj(Ledger::getObjectId)
            .filter(id -> cluster.activateObject(id).equals(owner))
            .toList();
    List<SocketClient> sockets =
        objectIds.stream()
            .flatMap(id -> Stream.of(cluster.connectSocket(id), cluster.connectSocket(id)))
            .toList();
    sockets.forEach(this::writeAndQueryRepeatedly);
    cluster.getNodes().forEach(node -> node.getBucketFaults().hasS3Latency = true);
    cluster.runFor(Duration.ofMillis(300));

    long checkpointCount = countCheckpoints();
    owner.shutDown(() -> {});
    if (world.drawChance(0.8)) {
      cluster.waitUntil("a move has written its head", () -> countCheckpoints() > checkpointCount);
    }
    cluster.runFor(Duration.ofMillis(world.getRandom().nextInt(MAX_FAULT_DELAY_MILLIS)));
    Runnable endFault =
        startFault(fault, hitsOwner ? owner : world.drawElement(cluster.getNodesExcept(owner)));
    cluster.runFor(Duration.ofNanos(world.drawNanos(100, 5000)));
    endFault.run();
    cluster.runFor(Duration.ofSeconds(1));
    isWriting = false;
    cluster.waitUntil("the owner has stopped", () -> !owner.isRunning());
    cluster.getNodes().stream().filter(node -> !node.isRunning()).forEach(SimulatedNode::start);

    sockets.forEach(cluster::writeAndWaitForAck);
    assertThat(sockets).allMatch(socket -> socket.getDivergenceCount() == 0);
    sockets.forEach(SocketClient::close);
    cluster.checkFinalState();
  }

  private long countCheckpoints() {
    return cluster.getEventCount("checkpoint") + cluster.getEventCount("checkpoint_with_snapshot");
  }

  private void writeAndQueryRepeatedly(SocketClient socket) {
    if (isWriting) {
      if (socket.getPendingCallCount() < 8) {
        socket.write(Command.Kind.WRITE, 0, 0, _ -> {});
        socket.query();
      }
      world.schedule(world.drawNanos(5, 100), () -> writeAndQueryRepeatedly(socket));
    }
  }

  /** Returns what ends the fault. */
  private Runnable startFault(Fault fault, SimulatedNode node) {
    if (!node.isRunning()) {
      return () -> {};
    }
    BucketFaults bucket = node.getBucketFaults();
    switch (fault) {
      case KILL -> node.kill();
      case WIPE_DISK -> cluster.crashNodeAndWipeDisk(node);
      case SUSPEND -> {
        return node.suspend(true);
      }
      case PARTITION -> cluster.isolateNodes(node);
      case BUCKET_OUTAGE ->
          bucket.outage = world.drawElement(List.of(BucketFaults.Outage.values()));
      case LATE_WRITES -> {
        bucket.appliedThenFailedRate = 0.4;
        bucket.delayedApplyRate = 0.4;
      }
    }
    return () -> {
      cluster.healNetwork();
      bucket.clear();
    };
  }
}
