package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static dev.tenure.simulation.actor.ObjectFleet.toText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Connection;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.Position;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One client is one connection, however many sockets it has. */
class ClientIdentityTest {
  private final List<String> calls = new ArrayList<>();
  private final ObjectFleet fleet = ObjectFleet.start(Recording::new);
  private final TestSocket observer = fleet.connect(FIRST, "observer");
  private final TestSocket first = fleet.connect(FIRST, "client");

  private final class Recording extends ScriptedObject {
    Recording(ObjectContext context) {
      super(context);
    }

    @Override
    public void onOpen(Connection connection) {
      calls.add("open");
    }

    @Override
    public void onClose(Connection connection) {
      calls.add("close");
      if (storage.containsKey("failing")) {
        throw new IllegalStateException("onClose fails");
      }
    }
  }

  @BeforeEach
  void announceClient() {
    observer.send("get");
    first.send("present red;tag editor;subscribe a;put a 1");
    fleet.runFor(Duration.ofSeconds(4));
    calls.clear();
    observer.frames.clear();
  }

  @Test
  void closesAHalfOpenConnectionBeforeItOpensTheNext() {
    first.setClientReading(false);
    TestSocket second = fleet.connect(FIRST, createHello("client", "", false));

    assertThat(readReply(second, "count-connections")).isEqualTo("2");
    assertThat(calls).containsExactly("close", "open");
    checkIsReplaced(first);
    ServerFrame.Presence presence = observer.waitFor(ServerFrame.Presence.class);
    assertThat(presence.connectionId()).isEqualTo(first.connectionId);
    assertThat(presence.joined()).isFalse();
    assertThat(second.getFrames(ServerFrame.Presence.class)).isEmpty();
  }

  @Test
  void probesTheFirstSocketBeforeItsHedgeIsReady() {
    TestSocket local = openSocketAtOwner();
    TestSocket hedge = openHedge();

    local.waitFor(ServerFrame.Pong.class);
    fleet.runFor(Duration.ofMillis(250));

    assertThat(hedge.frames).isEmpty();
    hedge.waitFor(ServerFrame.Ready.class);
  }

  @Test
  void sendsReadyAtOnceWhenTheFirstSocketCloses() {
    TestSocket local = openSocketAtOwner();
    TestSocket hedge = openHedge();
    local.waitFor(ServerFrame.Pong.class);

    local.disconnect();
    fleet.runFor(Duration.ofMillis(100));

    assertThat(hedge.getFrames(ServerFrame.Ready.class)).hasSize(1);
  }

  @Test
  void sendsReadyAtOnceWhenTheFirstSocketsGatewayIsSilent() {
    SimulatedNode owner = fleet.findOwner(FIRST);
    SimulatedNode gateway = findOtherNode(owner);
    new TestSocket(fleet, gateway, FIRST, createHello("client", "", false))
        .waitFor(ServerFrame.Welcome.class);
    var _ = gateway.suspend(false);
    fleet.runFor(Duration.ofMillis(450));

    var hedge = new TestSocket(fleet, owner, FIRST, createHedgeHello());
    fleet.runFor(Duration.ofMillis(100));

    assertThat(hedge.getFrames(ServerFrame.Ready.class)).hasSize(1);
  }

  @Test
  void opensTheNextConnectionAfterOnCloseHasThrown() {
    fleet.post(FIRST, "put failing 1");
    TestSocket second = fleet.connect(FIRST, createHello("client", "", false));

    assertThat(readReply(second, "count-connections")).isEqualTo("2");
    assertThat(calls).containsExactly("close", "open");
  }

  @Test
  void closesTheConnectionOfAClientsPreviousId() {
    TestSocket second = fleet.connect(FIRST, createHello("renamed", "client", false));

    assertThat(readReply(second, "count-connections")).isEqualTo("2");
    assertThat(calls).containsExactly("close", "open");
    checkIsReplaced(first);
  }

  @Test
  void doesNotResumeAnAbandonedSocketBesideItsSuccessor() {
    fleet.findOwner(FIRST).kill();
    TestSocket second =
        new TestSocket(
            fleet, fleet.fleet.getReadyNodes().getFirst(), FIRST, createHello("client", "", false));
    second.waitFor(ServerFrame.Welcome.class);

    checkIsReplaced(first);
    assertThat(first.getFrames(ServerFrame.Welcome.class)).hasSize(1);
    assertThat(readReply(second, "get")).isEqualTo("a=1");
  }

  @Test
  void doesNotResumeTheSocketOfAPreviousIdBesideItsSuccessor() {
    fleet.findOwner(FIRST).kill();
    SimulatedNode gateway = fleet.fleet.getReadyNodes().getFirst();
    var second = new TestSocket(fleet, gateway, FIRST, createHello("renamed", "client", false));
    second.waitFor(ServerFrame.Welcome.class);

    fleet.runFor(Duration.ofSeconds(4));

    assertThat(first.getFrames(ServerFrame.Welcome.class)).hasSize(1);
    assertThat(first.getFrames(ServerFrame.Close.class)).hasSize(1);
    assertThat(readReply(second, "count-connections")).isEqualTo("2");
  }

  @Test
  void resumesOtherSocketsAfterAReplacementAndALookup() {
    checkObserverResumes(1);
  }

  @Test
  void resumesOtherSocketsAfterManyReplacementsAndOneLookup() {
    checkObserverResumes(129);
  }

  @Test
  void resumesOtherSocketsAfterALostLinkAndALookup() {
    new DirectAttachment(fleet, "detached", null).dropLink();

    checkObserverResumes(0);
  }

  @Test
  void resumesACrowdAfterALostLinkAndALookup() {
    for (int count = 0; count < 127; count++) {
      fleet.connect(FIRST, "member-" + count).waitFor(ServerFrame.Welcome.class);
    }
    new DirectAttachment(fleet, "detached", null).dropLink();
    assertThat(readReply(first, "count-connections")).isEqualTo("129");

    checkObserverSurvivesFailover();
  }

  private void checkObserverResumes(int replacementCount) {
    TestSocket latest = first;
    for (int count = 0; count < replacementCount; count++) {
      latest = fleet.connect(FIRST, createHello("client", "", false));
      latest.waitFor(ServerFrame.Welcome.class);
    }
    assertThat(readReply(latest, "count-connections")).isEqualTo("2");

    checkObserverSurvivesFailover();
  }

  private void checkObserverSurvivesFailover() {
    fleet.restartOwner(FIRST);
    fleet.runFor(Duration.ofSeconds(4));

    assertThat(observer.getFrames(ServerFrame.Close.class))
        .as("the observer's Close frames")
        .isEmpty();
    assertThat(readReply(observer, "get")).isEqualTo("a=1");
  }

  @Test
  void ignoresStandbySocketsThatAreNotActivated() {
    TestSocket discarded = openStandby();
    TestSocket forgotten = openStandby();
    discarded.disconnect();
    forgotten.startSend("put a 2");

    assertThat(forgotten.waitFor(ServerFrame.Close.class).error().code())
        .isEqualTo("request_timeout");
    assertThat(readReply(first, "get")).isEqualTo("a=1");
    assertThat(calls).isEmpty();
    assertThat(observer.frames).isEmpty();
  }

  @Test
  void tellsAStandbyWhetherItsPositionIsInTheHistory() {
    Position written = ((ServerFrame.Confirm) first.send("put a 2")).position();
    fleet.restartOwner(FIRST);
    first.send("put a 3");
    var unwritten = new Position(written.epoch(), written.sequence() + 1);

    for (Position position : List.of(written, unwritten)) {
      var hello = new ClientFrame.Hello("check", "", position, 0, 0, List.of(), "", true);
      assertThat(fleet.connect(FIRST, hello).waitFor(ServerFrame.Ready.class).isDiverged())
          .isEqualTo(position.equals(unwritten));
    }
    assertThat(calls).isEmpty();
  }

  @Test
  void opensAStandbySocketThatIsActivatedDuringAFailover() {
    TestSocket second = openStandby();
    fleet.findOwner(FIRST).kill();
    second.write(new ClientFrame.Activate(0));

    assertThat(readReply(second, "get")).isEqualTo("a=1");
    checkIsReplaced(first);
  }

  @Test
  void movesAConnectionWithoutAHandlerAGapOrAChangeOfPresence() {
    TestSocket second = openStandby();
    var expectedMessages = new ArrayList<String>();
    for (int index = 0; index < 20; index++) {
      if (index == 10) {
        second.write(new ClientFrame.Activate(first.connectionId));
      }
      expectedMessages.add("m" + index);
      observer.send("append a x;broadcast m" + index);
    }

    assertThat(readReply(second, "describe-connection")).isEqualTo("[editor]");
    assertThat(second.connectionId).isEqualTo(first.connectionId);
    checkIsReplaced(first);
    assertThat(Stream.concat(first.getMessages().stream(), second.getMessages().stream()))
        .containsExactlyElementsOf(expectedMessages);
    assertThat(second.getFrames(ServerFrame.Synced.class)).hasSize(1);
    assertThat(second.getFrames(ServerFrame.Presence.class)).hasSize(1);
    assertThat(observer.getFrames(ServerFrame.Presence.class)).isEmpty();
    assertThat(calls).isEmpty();
  }

  @Test
  void knowsAMovedConnectionByItsOriginalId() {
    TestSocket second = openStandby();
    second.write(new ClientFrame.Activate(first.connectionId));
    second.waitFor(ServerFrame.Synced.class);
    fleet.restartOwner(FIRST);
    observer.send("get");
    second.send("broadcast-except m");
    second.write(new ClientFrame.Ephemeral("cursor", toBytes("1")));

    assertThat(observer.waitFor(ServerFrame.EphemeralFrom.class).connectionId())
        .isEqualTo(first.connectionId);
    second.send("get");
    assertThat(second.getMessages()).isEmpty();
    assertThat(second.getFrames(ServerFrame.EphemeralFrom.class)).isEmpty();
    second.disconnect();
    assertThat(
            observer.waitFor(ServerFrame.Presence.class, frame -> !frame.joined()).connectionId())
        .isEqualTo(first.connectionId);
    assertThat(calls).containsExactly("close");
  }

  @Test
  void doesNotMoveTheConnectionOfAnotherClient() {
    TestSocket other = fleet.connect(FIRST, createHello("other", "", true));
    other.write(new ClientFrame.Activate(first.connectionId));

    assertThat(other.waitFor(ServerFrame.Close.class).error().code()).isEqualTo("unavailable");
    assertThat(other.getFrames(ServerFrame.Welcome.class)).isEmpty();
    assertThat(readReply(first, "count-connections")).isEqualTo("2");
    assertThat(calls).isEmpty();
  }

  private TestSocket openStandby() {
    TestSocket socket = fleet.connect(FIRST, createHello("client", "", true));
    socket.waitFor(ServerFrame.Ready.class);
    return socket;
  }

  private static ClientFrame.Hello createHello(
      String clientId, String previousClientId, boolean isStandby) {
    long confirmedThrough = clientId.equals("client") ? 1 : 0;
    return new ClientFrame.Hello(
        clientId, "", Position.START, confirmedThrough, 0, List.of(), previousClientId, isStandby);
  }

  private static String readReply(TestSocket socket, String command) {
    return toText(((ServerFrame.Confirm) socket.send(command)).reply());
  }

  private static void checkIsReplaced(TestSocket socket) {
    ServerFrame.Close close = socket.waitFor(ServerFrame.Close.class);
    assertThat(close.error().code()).isEqualTo("connection_replaced");
    assertThat(close.error().isRetryable()).isTrue();
  }

  private TestSocket openSocketAtOwner() {
    var socket =
        new TestSocket(fleet, fleet.findOwner(FIRST), FIRST, createHello("client", "", false));
    socket.waitFor(ServerFrame.Welcome.class);
    return socket;
  }

  private TestSocket openHedge() {
    return new TestSocket(fleet, findOtherNode(fleet.findOwner(FIRST)), FIRST, createHedgeHello());
  }

  private SimulatedNode findOtherNode(SimulatedNode excluded) {
    return fleet.fleet.getNodes().stream()
        .filter(node -> !node.equals(excluded))
        .findFirst()
        .orElseThrow();
  }

  private static ClientFrame.Hello createHedgeHello() {
    return new ClientFrame.Hello(
        "client", "", Position.START, 0, 0, List.of(), "", true, true, 0, true, 2, false);
  }
}
