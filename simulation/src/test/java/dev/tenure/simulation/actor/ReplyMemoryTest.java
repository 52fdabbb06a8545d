package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.testing.ExpectedFailure;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.Limits;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Replies that are too small for a reservation of their own, in large numbers. */
class ReplyMemoryTest {
  private static final int REPLY_BYTES = 60_000;
  private static final int SEND_COUNT = 300;
  private static final String COMMAND = "append count x;get";

  private final ObjectFleet fleet = ObjectFleet.start(ScriptedObject::new);

  @Test
  void asksForAResendOnceUnconfirmedRepliesReachTheirLimit() {
    TestSocket socket = sendWithoutConfirming();

    long refusedNumber = socket.waitFor(ServerFrame.Retry.class).fromNumber();
    assertThat(refusedNumber)
        .isBetween(135L, 2L + Limits.MAX_UNCONFIRMED_REPLY_BYTES / REPLY_BYTES);
    assertThat(socket.getFrames(ServerFrame.Confirm.class)).hasSize((int) refusedNumber - 1);

    socket.write(new ClientFrame.Send(refusedNumber, 0, toBytes(COMMAND)));
    fleet.waitUntil(
        "a resend that confirms nothing is refused again",
        () -> socket.getFrames(ServerFrame.Retry.class).size() == 2);

    // A client that shares its writes confirms only what the window forces it to.
    for (long number = refusedNumber; number <= refusedNumber + 20; number++) {
      long windowSize = socket.getFrames(ServerFrame.Window.class).getLast().size();
      socket.write(
          new ClientFrame.Send(number, Math.max(0, number - windowSize), toBytes(COMMAND)));
      socket.waitForAnswer(number);
    }
    assertThat(fleet.get(FIRST, "get").body())
        .endsWith(" count=" + "x".repeat((int) refusedNumber + 20));
  }

  /** The TypeScript library of earlier releases resumes a queue with these frames. */
  @Test
  @ExpectedFailure(
      message = "is closed] Expecting actual: Close[error=HostError[code=deduplication_expired")
  void continuesAQueueWithLargeRepliesThatTwoClientsResumeWithoutIsShared() {
    TestSocket first = sendWithoutConfirming();
    long number = first.waitFor(ServerFrame.Retry.class).fromNumber();
    long windowSize = first.waitFor(ServerFrame.Window.class).size();
    first.write(new ClientFrame.Send(number, Math.max(0, number - windowSize), toBytes(COMMAND)));
    first.waitForAnswer(number);
    first.disconnect();

    TestSocket second = fleet.connect(FIRST, "client");
    second.startSend(COMMAND);
    ServerFrame answer =
        second.waitFor(
            ServerFrame.class,
            frame -> frame instanceof ServerFrame.Confirm || frame instanceof ServerFrame.Close);

    assertThat(answer)
        .as("the second client's socket is closed")
        .isInstanceOf(ServerFrame.Confirm.class);
  }

  @Test
  void repeatsEveryStoredReplyAfterARestart() {
    TestSocket socket = sendWithoutConfirming();
    long refusedNumber = socket.waitFor(ServerFrame.Retry.class).fromNumber();
    socket.disconnect();
    fleet.runFor(Duration.ofMinutes(5));
    fleet.restartOwner(FIRST);

    TestSocket successor = fleet.connect(FIRST, "client");
    LongStream.range(1, refusedNumber).forEach(_ -> successor.startSend(COMMAND));
    successor.waitForAnswer(refusedNumber - 1);

    assertThat(Arrays.deepEquals(encodeConfirms(successor), encodeConfirms(socket))).isTrue();
  }

  private static Object[] encodeConfirms(TestSocket socket) {
    return socket.getFrames(ServerFrame.Confirm.class).stream()
        .map(ServerFrameCodec::encode)
        .toArray();
  }

  @Test
  void boundsTheOutputOfManyObjectsWhileNothingCommits() {
    fleet.fleet.setMemoryBudgetBytes(256 << 20);
    SimulatedNode owner = fleet.fleet.addNode("zone-0");
    fleet.waitUntilSettled();
    List<TestSocket> sockets =
        IntStream.range(0, 40).mapToObj(index -> openLocalSocket(owner, "" + index)).toList();
    List<Runnable> resumers =
        fleet.fleet.getNodes().stream()
            .filter(node -> !node.equals(owner))
            .map(node -> node.suspend(true))
            .toList();
    fleet.setUnavailablePrefix("");

    sockets.forEach(socket -> IntStream.range(0, 10).forEach(_ -> socket.startSend("get")));
    fleet.runFor(Duration.ofMillis(500));

    assertThat(owner.getCore().getContext().memory().getBudget().getUsedBytes(MemoryPurpose.OUTPUT))
        .isBetween(1L << 20, 24L << 20);
    resumers.forEach(Runnable::run);
    fleet.setUnavailablePrefix(null);
    sockets.forEach(socket -> socket.waitForAnswer(11));
  }

  private TestSocket sendWithoutConfirming() {
    fleet.post(FIRST, "fill a " + REPLY_BYTES);
    TestSocket socket = fleet.connect(FIRST, "client");
    IntStream.range(0, SEND_COUNT).forEach(_ -> socket.startSend(COMMAND));
    return socket;
  }

  private TestSocket openLocalSocket(SimulatedNode node, String name) {
    var hello = new ClientFrame.Hello("client", "", Position.START, 0, 0, List.of());
    var socket = new TestSocket(fleet, node, new ObjectId("test", name), hello);
    socket.send("fill a " + REPLY_BYTES);
    return socket;
  }
}
