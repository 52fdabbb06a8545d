package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.api.RefusedException;
import dev.tenure.core.object.script.ScriptCommit;
import dev.tenure.core.object.script.ScriptCommit.Target;
import dev.tenure.core.object.script.ScriptEvent;
import dev.tenure.core.object.script.ScriptHost;
import dev.tenure.core.object.turn.ScriptObject;
import dev.tenure.core.session.SessionTable;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.Limits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The plain sockets of a script, whose instance each test plays. */
class ScriptSocketTest {
  private static final Duration SETTLING_TIME = Duration.ofSeconds(1);

  private final ManualHost host = new ManualHost();
  private final ObjectFleet fleet = ObjectFleet.start(new ScriptObject.Factory(_ -> host));

  @Test
  void sendsOpensMessagesAndClosesWithoutWaitingForEarlierCommits() {
    TestSocket writer = openSocket(getNode(0));

    List<TestSocket> sockets = Stream.generate(() -> startSocket(getNode(0))).limit(50).toList();
    sockets.forEach(socket -> socket.writePlain("hello"));
    assertThat(commitEvents()).hasSize(100);

    sockets.forEach(TestSocket::disconnect);
    fleet.runFor(SETTLING_TIME);
    writer.writePlain("write");
    assertThat(commitEvents()).hasSize(51).last().isInstanceOf(ScriptEvent.Plain.class);

    var connectionCounts = new ArrayList<Integer>();
    writer.writePlain("count");
    commitEvents(List.of(target -> connectionCounts.add(target.getContext().getConnectionCount())));
    assertThat(connectionCounts).containsExactly(1);
  }

  @Test
  void reportsNoCloseOfASocketThatTheInstanceRefuses() {
    openSocket(getNode(0));
    TestSocket refused = startSocket(getNode(0));
    fleet.runFor(SETTLING_TIME);
    refused.disconnect();
    host.result = new ScriptCommit.Result(null, new byte[0], new RefusedException("no", "expired"));

    assertThat(commitEvents()).singleElement().isInstanceOf(ScriptEvent.Open.class);
    assertThat(commitEvents()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void keepsEachSocketsOrderOfPublicationsSendsAndItsClose(int gatewayProtocol) {
    getNode(1).setPeerProtocol(gatewayProtocol);
    getNode(1).kill();
    fleet.runFor(Duration.ofSeconds(2));
    getNode(1).start();
    fleet.waitUntilSettled();
    TestSocket local = openSocket(getNode(0));
    long localId = host.lastSocketId;
    var hello = new ClientFrame.Hello("client", "", Position.START, 0, 0, List.of());
    var framed = new TestSocket(fleet, getNode(1), FIRST, hello);
    commitEvents();
    TestSocket forwarded = openSocket(getNode(1));
    long forwardedId = host.lastSocketId;

    local.writePlain("run");
    commitEvents(
        List.of(
            target -> target.publishPlainMessage(createText("all"), SessionTable.NO_CONNECTION),
            target -> target.sendMessage(new long[] {forwardedId}, createText("own")),
            target -> target.publishPlainMessage(createText("not local"), localId),
            target -> target.publishPlainMessage(createText("not forwarded"), forwardedId),
            target -> target.findConnection(forwardedId).close(4000, ""),
            target -> target.getContext().getStorage().put("key", new byte[1]),
            target -> target.publishPlainMessage(createText("late"), SessionTable.NO_CONNECTION)));

    assertThat(local.plainMessages).containsExactly("all", "not forwarded", "late");
    assertThat(forwarded.plainMessages).containsExactly("all", "own", "not local");
    assertThat(forwarded.closeCode).isEqualTo(4000);
    assertThat(framed.connectionId).isNotZero();
    assertThat(framed.plainMessages).isEmpty();
  }

  @Test
  void relaysTheLatestEphemeralMessageOfEachSenderToTheSocketsWithAPrefix() {
    TestSocket first = openSocketWithPrefix(getNode(0));
    TestSocket second = openSocketWithPrefix(getNode(0));
    TestSocket forwarded = openSocketWithPrefix(getNode(1));
    long forwardedId = host.lastSocketId;
    TestSocket withoutPrefix = openSocket(getNode(0));
    var hello = new ClientFrame.Hello("client", "", Position.START, 0, 0, List.of());
    var framed = new TestSocket(fleet, getNode(0), FIRST, hello);
    commitEvents();

    // Each message is acknowledged, or the node would stop reading after 256.
    IntStream.rangeClosed(1, 300).forEach(number -> first.writePlain("cursor " + number));
    second.writePlain("cursor of second");
    framed.write(new ClientFrame.Ephemeral("cursor", new byte[1]));

    assertThat(commitEvents()).isEmpty();
    assertThat(forwarded.plainMessages)
        .endsWith("cursor 300", "cursor of second")
        .hasSizeLessThan(10);
    assertThat(first.plainMessages).containsExactly("cursor of second");
    assertThat(first.isServerReading).isTrue();
    assertThat(withoutPrefix.plainMessages).isEmpty();
    assertThat(framed.plainMessages).isEmpty();

    first.writePlain("write");
    first.writePlain("cursor" + "x".repeat(Limits.MAX_EPHEMERAL_BYTES));
    withoutPrefix.writePlain("cursor");
    assertThat(commitEvents(List.of(target -> target.setEphemeralPrefix(forwardedId, ""))))
        .hasSize(3);

    first.writePlain("cursor too late");
    forwarded.writePlain("cursor");
    assertThat(commitEvents()).hasSize(1);
    assertThat(second.plainMessages).endsWith("cursor too late");
    assertThat(forwarded.plainMessages).doesNotContain("cursor too late");
  }

  private TestSocket openSocketWithPrefix(SimulatedNode gateway) {
    TestSocket socket = startSocket(gateway);
    commitEvents(List.of(target -> target.setEphemeralPrefix(host.lastSocketId, "cursor")));
    return socket;
  }

  private static PlainMessage createText(String text) {
    return new PlainMessage(ObjectFleet.toBytes(text), true);
  }

  private SimulatedNode getNode(int index) {
    return fleet.fleet.getNodes().get(index);
  }

  private TestSocket startSocket(SimulatedNode gateway) {
    return new TestSocket(fleet, gateway, FIRST, null);
  }

  private TestSocket openSocket(SimulatedNode gateway) {
    TestSocket socket = startSocket(gateway);
    assertThat(commitEvents()).hasSize(1);
    return socket;
  }

  private List<ScriptEvent> commitEvents() {
    return commitEvents(List.of());
  }

  /** Commits the events that arrive without any further commit, and returns them. */
  private List<ScriptEvent> commitEvents(List<Consumer<Target>> operations) {
    fleet.runFor(SETTLING_TIME);
    List<ScriptEvent> events = List.copyOf(host.events);
    host.events.clear();
    long firstId = host.lastEventId - events.size() + 1;
    for (long id = firstId; id < firstId + events.size(); id++) {
      var commit =
          new ScriptCommit(id, Principal.SYSTEM, operations, host.result, 0, false, 0, 0, 0);
      host.commitConsumer.accept(commit);
    }
    fleet.runFor(SETTLING_TIME);
    return events;
  }

  private final class ManualHost implements ScriptHost, ScriptHost.Instance {
    final List<ScriptEvent> events = new ArrayList<>();
    Consumer<ScriptCommit> commitConsumer;
    ScriptCommit.Result result;
    long lastEventId;
    long lastSocketId;

    @Override
    public Instance activate(
        ObjectId objectId,
        StateSnapshot state,
        List<ScriptEvent.Socket> sockets,
        Listener listener) {
      commitConsumer =
          commit -> {
            SimulatedNode owner = fleet.findOwner(objectId);
            int shardIndex = owner.getCore().getShard(objectId).getContext().shardIndex();
            owner
                .getLoop()
                .getShardLoops()
                .get(shardIndex)
                .runTask(() -> listener.handleCommit(commit));
          };
      return this;
    }

    @Override
    public long getQuarantineEndMillis(ObjectId objectId) {
      return 0;
    }

    @Override
    public void sendEvent(long eventId, ScriptEvent event) {
      events.add(event);
      lastEventId = eventId;
      if (event instanceof ScriptEvent.Open open) {
        lastSocketId = open.socket().id();
      }
    }

    @Override
    public void reportReleased(long releaseSequence) {}

    @Override
    public void discard() {}
  }
}
