package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.simulation.check.Command;
import dev.tenure.simulation.check.Observation;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.fleet.SimulationConfigs;
import dev.tenure.simulation.workload.HttpClient;
import dev.tenure.simulation.workload.Ledger;
import dev.tenure.simulation.workload.SocketClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** R2, R3 and R14 while one loop of a node is stalled and the others go on. */
class ShardScenarioTest {
  private static final long SEED = 1;

  private final SimulatedCluster cluster =
      SimulatedCluster.startNodes(
          3,
          SEED,
          SimulationConfigs.createDefaultConfig(Duration.ofMinutes(10), 16 << 10, 1 << 20));
  private final SimulatedNode owner = cluster.getNodes().getFirst();
  private final ObjectId firstId = activateOnShard(0);
  private final ObjectId secondId = activateOnShard(1);

  @Test
  void stalledShardHoldsTheFloorAndDelaysNoOtherShard() {
    checkWritesBesideAStalledShard(node -> !node.equals(owner));
  }

  @Test
  void stalledShardDelaysNoSocketOnAnotherShardOfItsNode() {
    owner.setCrowdedSocketShare(0);
    checkWritesBesideAStalledShard(owner::equals);
  }

  @Test
  void stalledShardHoldsOnlyItsOwnSocketsOfACrowdedObjectAndLosesNoWrite() {
    owner.setCrowdedSocketShare(1);
    var sockets = new ArrayList<SocketClient>();
    for (int count = 0; count < 24; count++) {
      sockets.add(cluster.connectSocket(secondId));
      sockets.getLast().getClient().setNodeFilter(owner::equals);
      cluster.writeAndWaitForAck(sockets.getLast());
    }
    Runnable resumeShard = owner.getLoop(firstId).stall();
    var answers = new ArrayList<Observation>();
    sockets.forEach(socket -> socket.write(Command.Kind.WRITE, 0, 0, answers::add));
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(answers).hasSizeBetween(1, sockets.size() - 1);

    resumeShard.run();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(answers).hasSameSizeAs(sockets);
    assertThat(cluster.read(secondId).position())
        .isIn(answers.stream().map(Observation::position).toList());
  }

  private void checkWritesBesideAStalledShard(Predicate<SimulatedNode> gatewayFilter) {
    cluster.writeAndWaitForAck(firstId, owner);
    var _ = owner.getLoop(firstId).stall();
    SocketClient socket = cluster.connectSocket(secondId);
    socket.getClient().setNodeFilter(gatewayFilter);
    for (int count = 0; count < 10; count++) {
      cluster.waitForAnswer(onAnswer -> socket.write(Command.Kind.WRITE, 0, 20 << 10, onAnswer));
      cluster.runFor(Duration.ofSeconds(2));
    }

    cluster.crashNodeAndWipeDisk(owner);

    assertThat(cluster.read(firstId).position().sequence()).isEqualTo(1);
  }

  @Test
  void shardPausesByItsOwnClockWhileTheLogIsStalled() {
    var _ = owner.getLoop().stall();
    cluster.runFor(Duration.ofSeconds(31));
    long turnTotal = owner.getShardStatus().actors().turnTotal();

    cluster.connectSocket(firstId).getClient().setNodeFilter(owner::equals);
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(owner.getShardStatus().actors().turnTotal())
        .as("turns after the expiry")
        .isEqualTo(turnTotal);
  }

  @Test
  void releaseWaitsForARecordThatIsStillQueuedForTheLog() {
    IncarnationId incarnation = owner.getLogStatus().incarnation();
    Runnable resumeLog = owner.getLoop().stall();
    List<Observation> answers = startWriteAndWaitForTurn();

    owner
        .getLoop(firstId)
        .runTask(() -> owner.getCore().getShard(firstId).releaseObjects(Duration.ZERO, () -> {}));
    cluster.runFor(Duration.ofSeconds(8));
    assertThat(cluster.getChecker().readHead(firstId).owner())
        .as("owner before the commit")
        .isEqualTo(incarnation);

    resumeLog.run();
    cluster.waitUntil("the write is confirmed", () -> !answers.isEmpty());
    cluster.waitUntil("the write is in the bucket", () -> cluster.isInBucket(answers.getFirst()));
  }

  @Test
  void commitThatIsQueuedForAShardReleasesNoOutputAfterTheFence() {
    cluster.writeAndWaitForAck(firstId, owner);
    long appendedEnd = owner.getLogStatus().appendedEnd();
    // A socket could be on another shard, which would learn of the fence and drop the output.
    checkNoAnswerAfterTheFence(appendedEnd, startWriteAndWaitForTurn());
  }

  @Test
  void commitThatIsQueuedForAShardConfirmsNoSendAfterTheFence() {
    owner.setCrowdedSocketShare(0);
    SocketClient socket = cluster.connectSocket(firstId);
    socket.getClient().setNodeFilter(owner::equals);
    cluster.writeAndWaitForAck(socket);
    long appendedEnd = owner.getLogStatus().appendedEnd();
    var answers = new ArrayList<Observation>();
    socket.write(Command.Kind.WRITE, 0, 0, answers::add);
    checkNoAnswerAfterTheFence(appendedEnd, answers);
  }

  private void checkNoAnswerAfterTheFence(long appendedEnd, List<Observation> answers) {
    cluster.waitUntil("it is logged", () -> owner.getLogStatus().appendedEnd() > appendedEnd);
    Runnable resumeShard = owner.getLoop(firstId).stall();
    cluster.runFor(Duration.ofMillis(100));
    cluster.isolateNodes(owner);
    cluster.waitUntil("the owner is fenced", () -> cluster.getEventCount("incarnation_fenced") > 0);
    // Otherwise the node's next incarnation may claim the object, and confirm the resent write.
    cluster.startBucketOutage();

    resumeShard.run();
    cluster.runFor(Duration.ofMillis(500));

    assertThat(answers).as("confirmations after the fence").isEmpty();
  }

  @Test
  void barrierThatStartedBeforeAReadDoesNotReleaseIt() {
    cluster.runFor(Duration.ofSeconds(2));
    HttpClient earlyReader = cluster.createHttpClient(firstId, owner);
    List<Runnable> resumeFollowers =
        cluster.getFollowers(owner).stream().map(node -> node.getLoop().stall()).toList();
    earlyReader.read(_ -> {});
    cluster.runFor(Duration.ofMillis(20));
    // The followers confirm the first barrier, and their answers wait for the owner's log.
    Runnable resumeLog = owner.getLoop().stall();
    resumeFollowers.forEach(Runnable::run);
    cluster.runFor(Duration.ofMillis(20));
    cluster.isolateNodes(owner);
    cluster.writeAndWaitForAck(firstId, cluster.getNodesExcept(owner).getFirst());

    var answers = new ArrayList<Observation>();
    cluster.createHttpClient(firstId, owner).read(answers::add);
    cluster.runFor(Duration.ofMillis(20));
    resumeLog.run();
    cluster.runFor(Duration.ofSeconds(1));
    cluster.healNetwork();

    cluster.waitUntil("the read is answered", () -> !answers.isEmpty());
    assertThat(answers.getFirst().position().sequence()).isEqualTo(1);
  }

  private List<Observation> startWriteAndWaitForTurn() {
    var answers = new ArrayList<Observation>();
    long writeTotal = owner.getShardStatus().actors().writeTotal();
    cluster
        .createHttpClient(firstId, owner)
        .writeIdempotently(Command.Kind.WRITE, 0, 0, answers::add);
    cluster.waitUntil(
        "the handler has run", () -> owner.getShardStatus().actors().writeTotal() > writeTotal);
    return answers;
  }

  private ObjectId activateOnShard(int shardIndex) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(Ledger::getObjectId)
        .filter(id -> owner.getCore().getShard(id).getContext().shardIndex() == shardIndex)
        .filter(id -> cluster.activateObject(id).equals(owner))
        .findFirst()
        .orElseThrow();
  }
}
