package dev.tenure.simulation.actor;

import static dev.tenure.testing.ExpectedFailure.KNOWN_BOUND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Connection;
import dev.tenure.api.DurableObject;
import dev.tenure.api.Message;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.cluster.ClusterConfig;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.testing.ExpectedFailure;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How long the writes of a moving object wait, in virtual time and with the latencies of S3. */
class MoveStallTest {
  private static final int STEP_MILLIS = 2;

  private ObjectFleet objects;
  private SimulatedNode owner;
  private final List<Writer> writers = new ArrayList<>();
  private int nowMillis;

  /** The message {@code KEY SIZE} stores SIZE bytes under KEY. */
  private record Board(ObjectContext context) implements DurableObject {
    @Override
    public void onMessage(Connection connection, Message message) {
      String[] words = ObjectFleet.toText(message.payload()).split(" ", -1);
      context.getStorage().put(words[0], new byte[Integer.parseInt(words[1])]);
    }
  }

  /** An open-loop client of one object, which records the latency of its slowest write. */
  private final class Writer {
    final TestSocket socket;
    final ArrayDeque<Integer> sendMillis = new ArrayDeque<>();
    int stallMillis;

    Writer(TestSocket socket) {
      this.socket = socket;
    }

    void send(int byteCount) {
      socket.startSend("stroke " + byteCount);
      sendMillis.add(nowMillis);
    }

    void readConfirms() {
      for (ServerFrame frame : socket.frames) {
        if (frame instanceof ServerFrame.Confirm) {
          stallMillis = Math.max(stallMillis, nowMillis - sendMillis.remove());
        }
      }
      socket.frames.clear();
    }
  }

  @Test
  void drainStallsEachBusyObjectForTheWritesOfItsHeadAndWitness() {
    openObjects(1, 400, 0);

    List<Integer> stalls = measureDrain(20, 200);

    assertThat(stalls.get(stalls.size() / 2)).as("p50").isLessThan(100);
    assertThat(stalls.get(stalls.size() * 99 / 100)).as("p99").isLessThan(300);
    assertThat(stalls.getLast()).isLessThan(1000);
  }

  @ParameterizedTest
  @CsvSource({"400, 0, 20, 200", "30, 3, 4, 4000"})
  @ExpectedFailure(message = "p50")
  void drainStallsEachBusyObjectForOneBucketWrite(
      int objectCount, int stateMebibytes, int intervalMillis, int writeBytes) {
    openObjects(1, objectCount, stateMebibytes);

    List<Integer> stalls = measureDrain(intervalMillis, writeBytes);

    assertThat(stalls.get(stalls.size() / 2))
        .as(KNOWN_BOUND)
        .isLessThan(125)
        .as("p50")
        .isLessThan(65);
    assertThat(stalls.get(stalls.size() * 99 / 100)).as("p99").isLessThan(250);
  }

  @Test
  void largeObjectsWithMuchTrafficStallNoLonger() {
    openObjects(1, 30, 3);

    List<Integer> stalls = measureDrain(4, 4000);

    assertThat(stalls.get(stalls.size() / 2)).as("p50").isLessThan(125);
    assertThat(stalls.get(stalls.size() * 9 / 10)).as("p90").isLessThan(250);
    assertThat(stalls.getLast()).as("two requests of 240 ms").isLessThan(550);
  }

  /** A move waits for two writes, and one in twenty takes up to 240 ms. */
  @Test
  @ExpectedFailure(message = "the slowest stall")
  void noMoveStallsForAQuarterOfASecond() {
    int maxStallMillis = 0;
    for (int seed = 1; seed <= 40 && maxStallMillis < 250; seed++) {
      openObjects(seed, 30, 3);
      maxStallMillis = measureDrain(4, 4000).getLast();
    }

    assertThat(maxStallMillis)
        .as(KNOWN_BOUND)
        .isLessThan(550)
        .as("the slowest stall")
        .isLessThan(250);
  }

  /** With S3's latency, one request alone can take 240 ms, and would hide further round trips. */
  @Test
  void noLargeObjectStallsForAFurtherRoundTrip() {
    openObjects(1, 30, 3);
    for (SimulatedNode node : objects.fleet.getNodes()) {
      node.getBucketFaults().hasS3Latency = false;
      node.getBucketFaults().addedOneWayNanos = Duration.ofMillis(20).toNanos();
    }

    List<Integer> stalls = measureDrain(4, 4000);

    assertThat(stalls.getLast()).as("the slowest stall, with round trips of 40 ms").isLessThan(120);
  }

  /**
   * Starts a fleet, and activates objects on {@link #owner}, each with a writer on another node.
   */
  private void openObjects(long seed, int objectCount, int stateMebibytes) {
    // With journal files of the real size: recycling hundreds of small ones would delay commits.
    objects =
        new ObjectFleet(
            seed,
            ClusterConfig.createDefault(),
            ActivationConfig.createDefault(),
            ActorConfig.createDefault(),
            ObjectDefinition.of("test", Board::new));
    owner = objects.fleet.getNodes().getFirst();
    writers.clear();
    for (int index = 0; writers.size() < objectCount; index++) {
      var id = new ObjectId("test", "board-" + index);
      if (objects.findOwner(id).equals(owner)) {
        var hello = new ClientFrame.Hello("writer", "", Position.START, 0, 0, List.of());
        SimulatedNode gateway = objects.fleet.getNodes().get(1 + index % 2);
        var socket = new TestSocket(objects, gateway, id, hello);
        socket.waitFor(ServerFrame.Welcome.class);
        for (int keyIndex = 0; keyIndex < 4 * stateMebibytes; keyIndex++) {
          socket.send("image-" + keyIndex + " " + (256 << 10));
        }
        socket.frames.clear();
        writers.add(new Writer(socket));
      }
    }
    objects.fleet.getNodes().forEach(node -> node.getBucketFaults().hasS3Latency = true);
  }

  /** Shuts the owner down under load, and returns the sorted stalls in milliseconds. */
  private List<Integer> measureDrain(int intervalMillis, int writeBytes) {
    owner.shutDown(() -> {});
    writeUntil(() -> !owner.isRunning(), intervalMillis, writeBytes);
    int endMillis = nowMillis + 1000;
    writeUntil(() -> nowMillis > endMillis, intervalMillis, writeBytes);
    assertThat(writers)
        .allMatch(
            writer ->
                writer.sendMillis.stream().allMatch(sentMillis -> sentMillis > endMillis - 500));
    return writers.stream().map(writer -> writer.stallMillis).sorted().toList();
  }

  private void writeUntil(BooleanSupplier condition, int intervalMillis, int writeBytes) {
    while (!condition.getAsBoolean()) {
      for (int index = 0; index < writers.size(); index++) {
        if ((nowMillis + STEP_MILLIS * index) % intervalMillis == 0) {
          writers.get(index).send(writeBytes);
        }
      }
      objects.runFor(Duration.ofMillis(STEP_MILLIS));
      nowMillis += STEP_MILLIS;
      writers.forEach(Writer::readConfirms);
    }
  }
}
