package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Connection;
import dev.tenure.api.Message;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.fleet.SimulationConfigs;
import dev.tenure.simulation.port.World;
import dev.tenure.wire.ClientFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares what each node retains with what it has reserved, under random large input, stalled and
 * departing clients, bucket outages, partitions and crashes. {@code -Dtenure.uncharged.seeds=N}
 * runs more seeds.
 */
class UnchargedMemoryTest {
  private static final long SEED_COUNT = Long.getLong("tenure.uncharged.seeds", 10);
  private static final Duration STEP = Duration.ofMillis(250);
  private static final int PHASE_COUNT = 6;
  private static final int STEPS_PER_PHASE = 10;
  private static final int OBJECT_COUNT = 4;
  private static final int PAYLOAD_BYTES = 300_000;

  /** As in a container of 1 GiB. */
  private static final long MAX_LOG_BYTES = 38 << 20;

  /** An idle node, and the last block of the index of each log that it follows. */
  private static final long FIXED_BYTES = 2 << 20;

  /** A simulated background task takes up to 500 ms, and holds its input even if it is dropped. */
  private static final int MAX_EXCESS_SAMPLE_COUNT = 2;

  private final Set<MemoryPurpose> necessaryPurposes = EnumSet.noneOf(MemoryPurpose.class);

  enum Fault {
    NONE,
    SLOW_BUCKET,
    BUCKET_OUTAGE,
    CRASH,
    SLOW_TURNS,
    NO_COMMITS
  }

  enum Load {
    STORE,
    TINY_WRITES,
    LARGE_SENDS,
    LARGE_QUERIES,
    PLAIN_MESSAGES,
    LARGE_REQUESTS,
    REPLIES,
    ANSWERS,
    DOWNLOADS,
    SUBSCRIPTION,
    BROADCASTS,
    EPHEMERALS,
    DELIVERIES,
    CALLS,
    HISTORY_READS,
    DISCONNECT
  }

  /** Runs {@code OPERATION COUNT SIZE}, and ignores the padding after it. */
  private static final class SizedObject extends ScriptedObject {
    SizedObject(ObjectContext context) {
      super(context);
    }

    @Override
    public Response onRequest(Request request) {
      return Response.bytes(200, runOperation(request.body(), null));
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      message.reply(runOperation(message.payload(), connection));
    }

    @Override
    public byte[] onQuery(Connection connection, byte[] payload) {
      return runOperation(payload, connection);
    }

    @Override
    public byte[] onCall(ObjectId caller, byte[] payload) {
      return payload;
    }

    @Override
    public void onDelivery(ObjectId sender, byte[] payload) {}

    private byte[] runOperation(byte[] input, Connection connection) {
      String[] words = ObjectFleet.toText(input).split(" ", 4);
      int size = Integer.parseInt(words[2]);
      for (int index = 0; index < Integer.parseInt(words[1]); index++) {
        switch (words[0]) {
          case "put" -> storage.put("key" + index, createRandomBytes(size));
          case "subscribe" -> connection.subscribe("");
          case "broadcast" -> context.broadcast(new byte[size]);
          case "send" -> context.send(getObjectId(index), new byte[size]);
          case "call" ->
              context.call(getObjectId(index), new byte[size]).whenDone(_ -> {}, _ -> {});
          case "history" ->
              context
                  .getHistory()
                  .readStateAtSequence(context.getPosition().sequence() / 2)
                  .whenDone(_ -> {}, _ -> {});
          default -> throw new IllegalArgumentException(words[0]);
        }
      }
      return new byte[words[0].equals("reply") ? size : 0];
    }

    /** Compression would hide what checkpoints and uploads hold. */
    private static byte[] createRandomBytes(int size) {
      var bytes = new byte[size];
      new SplittableRandom(size).nextBytes(bytes);
      return bytes;
    }
  }

  @Test
  void reservesEverythingThatANodeRetains() {
    LongStream.rangeClosed(1, SEED_COUNT).forEach(seed -> new Run(seed).runRandomPhases());
  }

  @Test
  void reservesTheSegmentThatWaitsForTheBucket() {
    var run = new Run(1);
    run.fleet.post(getObjectId(0), "put 1 1");
    run.fleet.runFor(Duration.ofSeconds(3));
    run.fleet.setUnavailablePrefix("");

    run.fleet.post(getObjectId(0), "put 1 8000000");

    for (int step = 0; step < STEPS_PER_PHASE; step++) {
      run.fleet.runFor(STEP);
      run.checkNodes("an upload in progress");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "LOG, STORE, NONE",
    "STATE, REPLIES, NONE",
    "REQUEST, LARGE_SENDS, SLOW_TURNS",
    "MAILBOX, LARGE_SENDS, SLOW_TURNS",
    "OUTPUT, ANSWERS, NO_COMMITS",
    "SOCKET, ANSWERS, NONE"
  })
  void wouldFailWithoutTheChargesOfAPurpose(MemoryPurpose purpose, Load load, Fault fault) {
    // The seed decides which node is the gateway, and so which reservations overlap.
    for (long seed = 1; seed <= SEED_COUNT && !necessaryPurposes.contains(purpose); seed++) {
      var run = new Run(seed);
      run.runPhase(List.of(Load.SUBSCRIPTION), Fault.NONE);
      run.runPhase(List.of(load), fault);
    }

    assertThat(necessaryPurposes).contains(purpose);
  }

  private static ObjectId getObjectId(int index) {
    return new ObjectId("test", "object" + index % OBJECT_COUNT);
  }

  private final class Run {
    private final long seed;
    private final ObjectFleet fleet;
    private final World world;
    private final List<TestSocket> sockets = new ArrayList<>();
    private final Map<String, Integer> excessSampleCounts = new HashMap<>();
    private int clientCount;

    Run(long seed) {
      this.seed = seed;
      fleet =
          new ObjectFleet(
              seed,
              SimulationConfigs.createDefaultConfig(
                      Duration.ofMinutes(10), MAX_LOG_BYTES / 4, MAX_LOG_BYTES)
                  .cluster(),
              ActivationConfig.createDefault(),
              ActorConfig.createDefault(),
              ObjectDefinition.of("test", SizedObject::new));
      world = fleet.world;
    }

    /** A few loads at a time, so that the spare part of one reservation does not hide another. */
    void runRandomPhases() {
      for (int phase = 0; phase < PHASE_COUNT; phase++) {
        runPhase(
            List.of(drawLoad(), drawLoad(), Load.DISCONNECT),
            world.drawElement(List.of(Fault.values())));
      }
      sockets.forEach(TestSocket::disconnect);
      for (int seconds = 0; seconds < 10; seconds++) {
        fleet.runFor(Duration.ofSeconds(seconds));
        checkNodes("after the last phase");
      }
    }

    void runPhase(List<Load> loads, Fault fault) {
      Runnable endFault = startFault(fault);
      for (int step = 0; step < STEPS_PER_PHASE; step++) {
        if (!fleet.fleet.getReadyNodes().isEmpty()) {
          startLoad(world.drawElement(loads), getObjectId(world.getRandom().nextInt(OBJECT_COUNT)));
        }
        fleet.runFor(Duration.ofNanos(world.drawNanos(0.1, 20)));
        checkNodes(loads + " with " + fault);
        fleet.runFor(STEP);
      }
      endFault.run();
    }

    private Load drawLoad() {
      return world.drawElement(List.of(Load.values()));
    }

    /** Returns what ends the fault. */
    private Runnable startFault(Fault fault) {
      List<SimulatedNode> nodes = fleet.fleet.getNodes();
      return switch (fault) {
        case NONE -> () -> {};
        case SLOW_BUCKET -> {
          nodes.forEach(node -> node.getBucketFaults().hasS3Latency = true);
          yield () -> {};
        }
        case BUCKET_OUTAGE -> {
          fleet.setUnavailablePrefix("");
          yield () -> fleet.setUnavailablePrefix(null);
        }
        case CRASH -> {
          SimulatedNode node = world.drawElement(nodes);
          node.kill();
          yield node::start;
        }
        case SLOW_TURNS -> {
          nodes.forEach(node -> node.getLoop().setSlowTurnRate(1));
          yield () -> nodes.forEach(node -> node.getLoop().setSlowTurnRate(0));
        }
        case NO_COMMITS -> {
          List<Integer> machines = nodes.stream().map(SimulatedNode::getIndex).toList();
          fleet.fleet.getNetwork().blockLinks(machines, machines);
          Runnable endOutage = startFault(Fault.BUCKET_OUTAGE);
          yield () -> {
            fleet.fleet.getNetwork().unblockLinks();
            endOutage.run();
          };
        }
      };
    }

    private void startLoad(Load load, ObjectId objectId) {
      String padded = "reply 0 0 " + "x".repeat(PAYLOAD_BYTES);
      switch (load) {
        case STORE -> sendRequests(objectId, 2, "put 8 " + PAYLOAD_BYTES);
        case TINY_WRITES -> sendRequests(objectId, 1, "put 50000 1");
        case LARGE_SENDS -> sendMessages(objectId, 20, padded);
        case LARGE_QUERIES -> sendQueries(objectId, padded);
        case PLAIN_MESSAGES -> {
          TestSocket socket = openSocket(objectId, null);
          repeatAction(20, () -> socket.writePlain(padded));
        }
        case LARGE_REQUESTS -> sendRequests(objectId, 20, padded);
        case REPLIES -> sendMessages(objectId, 100, "reply 0 60000");
        case ANSWERS -> sendQueries(objectId, "reply 0 " + PAYLOAD_BYTES);
        case DOWNLOADS -> sendRequests(objectId, 20, "reply 0 " + PAYLOAD_BYTES);
        case SUBSCRIPTION -> sendMessages(objectId, 1, "subscribe 1 0");
        case BROADCASTS -> sendMessages(objectId, 2, "broadcast 10 " + PAYLOAD_BYTES);
        case EPHEMERALS -> repeatAction(20, () -> sendEphemerals(openSocket(objectId)));
        case DELIVERIES -> sendRequests(objectId, 1, "send 20 " + PAYLOAD_BYTES);
        case CALLS -> sendRequests(objectId, 1, "call 20 " + PAYLOAD_BYTES);
        case HISTORY_READS -> sendRequests(objectId, 1, "history 4 0");
        case DISCONNECT -> {
          sockets.forEach(TestSocket::disconnect);
          sockets.clear();
        }
      }
    }

    private void sendRequests(ObjectId objectId, int count, String command) {
      repeatAction(count, () -> fleet.submit(objectId, "POST", command, null, null));
    }

    private void sendMessages(ObjectId objectId, int count, String command) {
      TestSocket socket = openSocket(objectId);
      repeatAction(count, () -> socket.startSend(command));
    }

    private void sendQueries(ObjectId objectId, String command) {
      TestSocket socket = openSocket(objectId);
      for (int id = 1; id <= 20; id++) {
        socket.write(new ClientFrame.Query(id, toBytes(command)));
      }
    }

    private static void sendEphemerals(TestSocket socket) {
      for (int channel = 0; channel < 16; channel++) {
        socket.write(new ClientFrame.Ephemeral("channel" + channel, new byte[16_000]));
      }
    }

    /** A last position makes the owner hold the input while it checks the history. */
    private TestSocket openSocket(ObjectId objectId) {
      Position lastPosition = world.drawChance(0.2) ? new Position(1, 1) : Position.START;
      String clientId = "client" + clientCount++;
      return openSocket(
          objectId, new ClientFrame.Hello(clientId, "", lastPosition, 0, 0, List.of()));
    }

    private TestSocket openSocket(ObjectId objectId, ClientFrame.Hello hello) {
      SimulatedNode gateway = world.drawElement(fleet.fleet.getReadyNodes());
      var socket = new TestSocket(fleet, gateway, objectId, hello);
      socket.setClientReading(world.drawChance(0.3));
      sockets.add(socket);
      return socket;
    }

    private static void repeatAction(int count, Runnable action) {
      for (int index = 0; index < count; index++) {
        action.run();
      }
    }

    private void checkNodes(String phase) {
      for (SimulatedNode node : fleet.fleet.getReadyNodes()) {
        MemoryBudget budget = node.getCore().getContext().memory().getBudget();
        var walk = new HeapWalk(world, node);
        assertThat(hasLastingExcess(node, "all", isCovered(walk, budget.getTrackedBytes())))
            .withFailMessage(
                () ->
                    "seed %d, %s: %s retains %d bytes, and has reserved %s%s"
                        .formatted(
                            seed,
                            phase,
                            node,
                            walk.getByteCount(),
                            budget.getStatus().usedBytes(),
                            walk.describeHolders()))
            .isFalse();
        for (MemoryPurpose purpose : MemoryPurpose.values()) {
          long otherBytes = budget.getTrackedBytes() - budget.getUsedBytes(purpose);
          if (hasLastingExcess(node, purpose.name(), isCovered(walk, otherBytes))) {
            necessaryPurposes.add(purpose);
          }
        }
      }
    }

    private boolean hasLastingExcess(SimulatedNode node, String checkName, boolean isCovered) {
      int sampleCount =
          excessSampleCounts.compute(
              node + " " + checkName,
              (_, count) -> isCovered ? 0 : 1 + Objects.requireNonNullElse(count, 0));
      return sampleCount > MAX_EXCESS_SAMPLE_COUNT;
    }
  }

  /** Reservations count only the content of growing arrays. The heap has a third to spare. */
  private static boolean isCovered(HeapWalk walk, long reservedBytes) {
    return walk.getByteCount() <= FIXED_BYTES + reservedBytes + reservedBytes / 8;
  }
}
