package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Connection;
import dev.tenure.api.ObjectContext;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.HostError;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sockets whose admission waits for a call to another object. */
class DeferredAdmissionTest {
  private static final Duration DELIVERY_TIME = Duration.ofMillis(200);

  private final List<Connection> openedConnections = new ArrayList<>();
  private final ObjectFleet fleet = ObjectFleet.start(Deferring::new);
  private boolean isDeferring = true;
  private String callScript = "get";
  private int closeCount;

  /** While it is null, each decision defers the admission again. */
  private String decisionScript;

  private final class Deferring extends ScriptedObject {
    Deferring(ObjectContext context) {
      super(context);
    }

    @Override
    public void onOpen(Connection connection) {
      openedConnections.add(connection);
      runScript(toBytes("tag editor;present red"), connection);
      if (!connection.isPlain()) {
        connection.subscribe("a");
      }
      if (isDeferring) {
        deferAdmission(connection);
      }
    }

    @Override
    public void onClose(Connection connection) {
      closeCount++;
    }

    /** An HTTP request acts on the last connection. */
    @Override
    String runScript(byte[] script, Connection connection) {
      boolean usesLast = connection == null && !openedConnections.isEmpty();
      Connection target = usesLast ? openedConnections.getLast() : connection;
      if (ObjectFleet.toText(script).startsWith("greet")) {
        target.sendText("hello");
        if (ObjectFleet.toText(script).equals("greet-and-defer")) {
          deferAdmission(target);
        }
        return "";
      }
      return super.runScript(script, target);
    }

    private void deferAdmission(Connection connection) {
      context
          .call(SECOND, toBytes(callScript))
          .admitWith(
              _ -> {
                if (decisionScript == null) {
                  deferAdmission(connection);
                } else {
                  runScript(toBytes(decisionScript), connection);
                }
              });
    }
  }

  @Test
  void isolatesASocketUntilItsAdmission() {
    TestSocket member = connectMember();
    TestSocket socket = connectPending();
    socket.write(new ClientFrame.Ephemeral("cursor", toBytes("pending")));
    member.write(new ClientFrame.Ephemeral("cursor", toBytes("member")));
    member.send("append a 0;broadcast all;broadcast-to editor tagged");
    fleet.runFor(DELIVERY_TIME);

    assertThat(socket.frames).isEmpty();
    assertThat(member.getFrames(ServerFrame.Presence.class)).hasSize(1);
    assertThat(member.getFrames(ServerFrame.EphemeralFrom.class)).isEmpty();
    assertThat(fleet.get(FIRST, "count-connections").body()).isEqualTo("1");
    assertThat(fleet.get(FIRST, "get-connection-count").body()).isEqualTo("1");
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=0");

    decisionScript = "greet";
    socket.send("append a 2;broadcast-to editor later");
    fleet.runFor(DELIVERY_TIME);

    assertThat(socket.frames.getFirst()).isInstanceOf(ServerFrame.Welcome.class);
    assertThat(socket.getFrames(ServerFrame.Synced.class)).hasSize(1);
    assertThat(socket.getMessages()).containsExactly("hello", "later");
    assertThat(member.getFrames(ServerFrame.Presence.class)).hasSize(2);
    assertThat(fleet.get(FIRST, "count-connections").body()).isEqualTo("2");
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=012");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void appliesPlainMessagesInOrderAcrossTheAdmission(boolean isLocal) {
    fleet.post(FIRST, "put a ");
    SimulatedNode owner = fleet.findOwner(FIRST);
    SimulatedNode gateway =
        fleet.fleet.getNodes().stream()
            .filter(node -> node.equals(owner) == isLocal)
            .findFirst()
            .orElseThrow();
    fleet.post(SECOND, "get");
    var socket = new TestSocket(fleet, gateway, FIRST, null);
    var expected = new StringBuilder("a=");
    for (int index = 0; index < 600; index++) {
      decisionScript = index < 50 ? null : "get";
      socket.writePlain("append a " + index + ",");
      expected.append(index).append(',');
      fleet.runFor(Duration.ofNanos(20_000));
    }
    fleet.runFor(DELIVERY_TIME);

    assertThat(fleet.get(FIRST, "get").body()).isEqualTo(expected.toString());
  }

  @Test
  void appliesTheMessagesOfAPlainSocketThatClosedBeforeItsAdmission() {
    TestSocket socket = fleet.connect(FIRST, (ClientFrame.Hello) null);
    fleet.waitUntil("onOpen has run", () -> !openedConnections.isEmpty());
    socket.writePlain("append a 1");
    socket.disconnect();
    fleet.runFor(DELIVERY_TIME);
    decisionScript = "get";
    fleet.waitUntil("onClose has run", () -> closeCount == 1);

    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=1");
  }

  @ParameterizedTest
  @CsvSource({
    "refuse, teapot",
    "throw, handler_failed",
    "close 4403, closed_4403",
    "greet-and-defer, handler_failed"
  })
  void refusesInTheDecision(String script, String expectedCode) {
    TestSocket member = connectMember();
    TestSocket socket = connectPending();
    decisionScript = script;

    assertRefused(socket, expectedCode);
    assertThat(member.getFrames(ServerFrame.Presence.class)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"throw, unavailable", "greet, unavailable", "close 4403, closed_4403"})
  void refusesAfterAnotherHandlerFailsOrClosesTheSocket(String script, String expectedCode) {
    TestSocket socket = connectPending();
    fleet.post(FIRST, script);

    assertRefused(socket, expectedCode);
  }

  @ParameterizedTest
  @CsvSource({"get, within 10 s", "refuse-with object_deleted, failed with object_deleted"})
  void closesWithARetryableErrorAfterATimeoutOrAFailedCall(String script, String expectedMessage) {
    TestSocket socket = connectPending();
    callScript = script;

    HostError error = assertRefused(socket, "unavailable");
    assertThat(error.isRetryable()).isTrue();
    assertThat(error.message()).contains(expectedMessage);
  }

  @Test
  void refusesASocketThatExceedsTheInputLimit() {
    TestSocket socket = connectPending();
    for (int index = 0; index < 9; index++) {
      socket.startSend("put a " + "x".repeat(512 << 10));
    }

    assertRefused(socket, "overloaded");
  }

  @Test
  void replacesAPendingSocketOfTheSameClient() {
    TestSocket replaced = connectPending();
    TestSocket successor = fleet.connect(FIRST, "client");

    assertRefused(replaced, "connection_replaced");
    assertThat(successor.send("get")).isInstanceOf(ServerFrame.Confirm.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void opensAPendingSocketAgainAtTheNextOwner(boolean isCrash) {
    TestSocket socket = connectPending();
    stopOwner(isCrash);
    fleet.waitUntil("onOpen has run again", () -> openedConnections.size() == 2);
    assertThat(socket.getFrames(ServerFrame.Welcome.class)).isEmpty();
    assertThat(fleet.get(FIRST, "get").body()).isEmpty();
    decisionScript = "get";
    socket.waitForAnswer(1);

    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=1");
  }

  @Test
  void resumesAnAdmittedSocketWithoutANewDecision() {
    TestSocket socket = connectPending();
    decisionScript = "attach role";
    socket.waitForAnswer(1);
    fleet.restartOwner(FIRST);

    var confirm = (ServerFrame.Confirm) socket.send("describe-connection");
    assertThat(confirm.reply()).isEqualTo(toBytes("[editor]role"));
    assertThat(openedConnections).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void closesAPendingPlainSocketWhenItsOwnerStops(boolean isCrash) {
    TestSocket socket = connectPendingPlain();
    stopOwner(isCrash);
    fleet.waitUntil("the socket has closed", () -> socket.closeCode != 0);

    assertThat(socket.closeCode).isEqualTo(1012);
    assertNothingApplied();
  }

  @Test
  void dropsTheMessagesOfARefusedPlainSocket() {
    TestSocket socket = connectPendingPlain();
    fleet.post(FIRST, "broadcast all;broadcast-to editor tagged");
    decisionScript = "refuse";
    fleet.waitUntil("the socket has closed", () -> socket.closeCode != 0);

    assertThat(socket.plainMessages).isEmpty();
    assertNothingApplied();
  }

  @Test
  void hibernatesOnlyAfterTheAdmission() {
    fleet.post(FIRST, "fill ballast 1000000");
    TestSocket socket = connectPending();
    MemoryBudget budget = fleet.findOwner(FIRST).getCore().getContext().memory().getBudget();
    budget.requestEviction(budget.getMaxStateBytes());
    fleet.runFor(Duration.ofSeconds(5));
    assertThat(fleet.getEventCount("object_hibernated")).isZero();

    decisionScript = "attach role";
    socket.waitForAnswer(1);
    fleet.runFor(Duration.ofSeconds(5));
    budget.requestEviction(budget.getMaxStateBytes());
    fleet.waitUntil("the object hibernates", () -> fleet.getEventCount("object_hibernated") > 0);
    fleet.runFor(Duration.ofSeconds(15));

    var confirm = (ServerFrame.Confirm) socket.send("describe-connection");
    assertThat(confirm.reply()).isEqualTo(toBytes("[editor]role"));
  }

  private void stopOwner(boolean isCrash) {
    if (isCrash) {
      fleet.findOwner(FIRST).kill();
    } else {
      fleet.findOwner(FIRST).shutDown(() -> {});
    }
  }

  private TestSocket connectPendingPlain() {
    TestSocket socket = fleet.connect(FIRST, (ClientFrame.Hello) null);
    fleet.waitUntil("onOpen has run", () -> !openedConnections.isEmpty());
    socket.writePlain("append a 1");
    fleet.runFor(DELIVERY_TIME);
    return socket;
  }

  private TestSocket connectMember() {
    isDeferring = false;
    TestSocket member = fleet.connect(FIRST, "member");
    member.send("get");
    isDeferring = true;
    return member;
  }

  private TestSocket connectPending() {
    int openCount = openedConnections.size();
    TestSocket socket = fleet.connect(FIRST, "client");
    socket.startSend("append a 1");
    fleet.waitUntil("onOpen has run", () -> openedConnections.size() > openCount);
    fleet.runFor(DELIVERY_TIME);
    return socket;
  }

  private HostError assertRefused(TestSocket socket, String expectedCode) {
    HostError error = socket.waitFor(ServerFrame.Close.class).error();
    assertNothingApplied();
    assertThat(error.code()).isEqualTo(expectedCode);
    assertThat(socket.frames).hasSize(1);
    return error;
  }

  /** Also checks that a later decision to admit the socket has no effect. */
  private void assertNothingApplied() {
    decisionScript = "get";
    fleet.runFor(DELIVERY_TIME);

    assertThat(fleet.get(FIRST, "get").body()).isEmpty();
    assertThat(closeCount).isZero();
  }
}
