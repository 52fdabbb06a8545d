package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static dev.tenure.simulation.actor.ObjectFleet.toText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.simulation.actor.ObjectFleet.Answer;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.HostError;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Rollback, limits, deduplication (R16) and divergence (R15). */
class TransactionTest {
  private final ObjectFleet fleet = ObjectFleet.start(ScriptedObject::new);

  @Test
  void rollsBackWritesAndOutputAndDiscardsTheInstanceWhenAHandlerThrows() {
    TestSocket socket = fleet.connect(FIRST, "client");
    socket.send("put a 1;count-in-field");

    for (String failure : List.of("throw", "error")) {
      var reject =
          (ServerFrame.Reject) socket.send("put a 2;tag t;broadcast lost;close;" + failure);
      assertThat(reject.code()).isEqualTo("handler_failed");
      assertThat(reject.message()).contains("onMessage of test/first").doesNotContain("secret");
    }

    assertThat(getReply(socket.send("count-in-field"))).isEqualTo("1");
    assertThat(getReply(socket.send("describe-connection"))).isEqualTo("[]");
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=1");
    assertThat(socket.getMessages()).isEmpty();
  }

  @Test
  void refusesWritesInReadOnlyHandlers() {
    TestSocket socket = fleet.connect(FIRST, "client");
    socket.write(new ClientFrame.Query(7, toBytes("put a 1")));

    assertThat(socket.waitFor(ServerFrame.QueryError.class).id()).isEqualTo(7);
    assertThat(fleet.get(FIRST, "put a 1").status()).isEqualTo(500);
    assertThat(fleet.get(FIRST, "get")).isEqualTo(new Answer(200, "", Position.START));
  }

  @Test
  void refusesOversizedKeysValuesAndTransactions() {
    for (String script :
        List.of(
            "put " + "é".repeat(513) + " 1", "fill a 8388609", "fill a 7000000;fill b 7000000")) {
      assertThat(fleet.post(FIRST, script).body()).startsWith("too_large: test/first");
    }
    assertThat(fleet.get(FIRST, "get").body()).isEmpty();
  }

  @Test
  void refusesGrowthBeyondTheStateLimitAndStillAllowsShrinking() {
    var config = ActorConfig.create(10_000, Duration.ofSeconds(10));
    var small = new ObjectFleet(1, config, ObjectDefinition.of("test", ScriptedObject::new));
    small.post(FIRST, "fill a 9000");

    assertThat(small.post(FIRST, "fill b 2000").body()).startsWith("limit_exceeded: test/first");
    assertThat(small.post(SECOND, "fill b 2000").status()).isEqualTo(200);
    assertThat(small.post(FIRST, "fill a 7000;fill b 2000").status()).isEqualTo(200);
  }

  @Test
  void repeatsTheFirstAnswerToAnIdempotencyKeyAfterFailover() {
    Answer applied = fleet.request(FIRST, "POST", "append a x;get", "one", null);
    Answer refused = fleet.request(FIRST, "POST", "refuse", "two", null);
    fleet.restartOwner(FIRST);

    assertThat(refused.status()).isEqualTo(418);
    assertThat(refused.body()).contains("\"teapot\"", "no coffee");
    assertThat(fleet.request(FIRST, "POST", "append a x;get", "one", null)).isEqualTo(applied);
    assertThat(fleet.request(FIRST, "POST", "refuse", "two", null)).isEqualTo(refused);
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=x");
  }

  @Test
  void doesNotApplyARequestWhoseIdempotencyKeyHasExpired() {
    fleet.request(FIRST, "POST", "append a x", "one", null);
    for (int hour = 1; hour <= 26; hour++) {
      long offsetMillis = Duration.ofHours(hour).toMillis();
      fleet.fleet.getNodes().forEach(node -> node.getLoop().setWallOffsetMillis(offsetMillis));
      fleet.post(FIRST, "get");
    }
    fleet.restartOwner(FIRST);

    assertThat(fleet.request(FIRST, "POST", "append a x", "one", null).body())
        .startsWith("deduplication_expired");
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=x");
  }

  @Test
  void keepsAnIdempotencyKeyWhileOwnersWithDifferentClocksAlternate() {
    Answer applied = fleet.request(FIRST, "POST", "append a x", "one", null);
    for (int index = 0; index < 60; index++) {
      long offsetMillis = Duration.ofHours(index % 2).toMillis();
      fleet.fleet.getNodes().forEach(node -> node.getLoop().setWallOffsetMillis(offsetMillis));
      fleet.post(FIRST, "put b " + index);
    }

    assertThat(fleet.request(FIRST, "POST", "append a x", "one", null)).isEqualTo(applied);
  }

  @Test
  void repeatsTheOutcomesOfResentMessagesAfterFailover() {
    TestSocket first = fleet.connect(FIRST, "client");
    var confirm = (ServerFrame.Confirm) first.send("append a x;get");
    ServerFrame reject = first.send("refuse");
    fleet.restartOwner(FIRST);

    TestSocket second = fleet.connect(FIRST, "client");
    assertThat(second.send("append a x;get")).usingRecursiveComparison().isEqualTo(confirm);
    assertThat(second.send("refuse")).isEqualTo(reject);
    assertThat(getReply(second.send("get"))).isEqualTo("a=x");
  }

  @Test
  void closesAClientThatSendsAnotherPayloadUnderAUsedNumber() {
    fleet.connect(FIRST, "client").send("append a x");
    for (int attempt = 0; attempt < 2; attempt++) {
      TestSocket clone = fleet.connect(FIRST, "client");
      clone.startSend("append a y");
      clone.startSend("append a z");

      HostError error = clone.waitFor(ServerFrame.Close.class).error();
      assertThat(error.code()).isEqualTo("deduplication_expired");
      assertThat(error.message()).contains("another payload");
      assertThat(clone.getFrames(ServerFrame.Confirm.class)).isEmpty();
      assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=x");
      fleet.restartOwner(FIRST);
    }
  }

  @Test
  void refusesAnotherBodyUnderAUsedIdempotencyKey() {
    fleet.request(FIRST, "POST", "append a x", "key", null);
    fleet.restartOwner(FIRST);

    assertThat(fleet.request(FIRST, "POST", "append a y", "key", null).body())
        .startsWith("idempotency_key_reused");
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=x");
  }

  @Test
  void asksForAResendInsteadOfApplyingAMessageAfterAGap() {
    TestSocket socket = fleet.connect(FIRST, "client");
    socket.send("append a 1");
    fleet.restartOwner(FIRST);
    var hello = new ClientFrame.Hello("client", "", Position.START, 0, 0, List.of());
    TestSocket next = fleet.connect(FIRST, hello);
    next.write(new ClientFrame.Send(3, 0, toBytes("append a 3")));

    fleet.waitUntil(
        "the gap is reported",
        () -> next.closeCode != 0 || !next.getFrames(ServerFrame.Retry.class).isEmpty());
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=1");
  }

  @Test
  void answersUnknownToAResendThatMayHaveOutlivedItsDeduplicationState() {
    long ageMillis = Duration.ofHours(13).toMillis();
    TestSocket socket =
        fleet.connect(
            FIRST, new ClientFrame.Hello("old", "", Position.START, 0, ageMillis, List.of()));
    socket.startSend("put a 1");

    HostError error = socket.waitFor(ServerFrame.Close.class).error();
    assertThat(error.code()).isEqualTo("deduplication_expired");
    assertThat(error.outcome().getWireName()).isEqualTo("unknown");
    assertThat(fleet.get(FIRST, "get").body()).isEmpty();
  }

  @Test
  void runsNothingForAClientWhosePositionIsNotInTheHistory() {
    Position written = fleet.post(FIRST, "put a 1").position();
    var lost = new Position(written.epoch(), written.sequence() + 1);
    TestSocket socket =
        fleet.connect(FIRST, new ClientFrame.Hello("client", "", lost, 0, 0, List.of()));
    socket.startSend("put a 2");

    assertThat(socket.waitFor(ServerFrame.Diverged.class).survivingPosition()).isEqualTo(written);
    assertThat(fleet.request(FIRST, "POST", "put a 3", null, lost))
        .isEqualTo(new Answer(409, "history_diverged", written));
    assertThat(fleet.request(FIRST, "GET", "get", null, written).body()).isEqualTo("a=1");
  }

  @Test
  void holdsAllOutputWhileNeitherAFollowerNorTheBucketAnswers() {
    fleet.post(FIRST, "put a 1");
    SimulatedNode owner = fleet.findOwner(FIRST);
    var socket =
        new TestSocket(
            fleet, owner, FIRST, new ClientFrame.Hello("c", "", Position.START, 0, 0, List.of()));
    socket.send("subscribe a");
    socket.frames.clear();
    List<Runnable> resumers = cutOffOwner(owner);

    socket.write(new ClientFrame.Query(1, toBytes("get")));
    fleet.runFor(Duration.ofMillis(100));
    long number = socket.startSend("put a 2;broadcast hello");
    fleet.runFor(Duration.ofMillis(500));
    assertThat(socket.frames).isEmpty();

    resumers.forEach(Runnable::run);
    socket.waitForAnswer(number);
    assertThat(socket.frames)
        .extracting(frame -> frame.getClass().getSimpleName())
        .containsExactly("Answer", "Change", "Message", "Confirm");
  }

  @Test
  void countsRepliesAndTheirStoredCopiesWhileTheyCannotLeave() {
    fleet.post(FIRST, "fill a 60000");
    SimulatedNode owner = fleet.findOwner(FIRST);
    var socket =
        new TestSocket(
            fleet, owner, FIRST, new ClientFrame.Hello("c", "", Position.START, 0, 0, List.of()));
    socket.waitFor(ServerFrame.Welcome.class);
    cutOffOwner(owner);

    for (int number = 1; number <= 10; number++) {
      socket.write(new ClientFrame.Send(number, 0, toBytes("get")));
    }
    fleet.runFor(Duration.ofMillis(500));

    assertThat(owner.getCore().getContext().memory().getBudget().getUsedBytes(MemoryPurpose.OUTPUT))
        .isGreaterThan(10 * 2 * 60_000);
  }

  @Test
  void stopsRunningReadsWhileTheirAnswersCannotLeave() {
    fleet.post(FIRST, "fill a 4000000");
    SimulatedNode owner = fleet.findOwner(FIRST);
    var socket =
        new TestSocket(
            fleet, owner, FIRST, new ClientFrame.Hello("c", "", Position.START, 0, 0, List.of()));
    socket.waitFor(ServerFrame.Welcome.class);
    List<Runnable> resumers = cutOffOwner(owner);

    for (int id = 1; id <= 20; id++) {
      socket.write(new ClientFrame.Query(id, toBytes("get")));
    }
    fleet.runFor(Duration.ofMillis(500));

    assertThat(owner.getShardStatus().actors().mailboxBytes()).isPositive();
    resumers.forEach(Runnable::run);
    fleet.waitUntil(
        "the mailbox is empty", () -> owner.getShardStatus().actors().mailboxBytes() == 0);
  }

  @Test
  void appliesExactlyTheConfirmedMessagesWhileTurnsTimeOutAndAreAbandoned() {
    var config = ActorConfig.create(1 << 20, Duration.ofMillis(100));
    var slow = new ObjectFleet(1, config, ObjectDefinition.of("test", ScriptedObject::new));
    TestSocket socket = slow.connect(FIRST, "client");
    socket.send("tag editor;subscribe a;put a 0");
    var expected = new StringBuilder("a=0");

    for (int round = 0; round < 60; round++) {
      slow.findOwner(FIRST).getLoop().setSlowTurnRate(1);
      long first = socket.startSend("append a ,first" + round);
      long second = socket.startSend("append a ,second" + round);
      slow.runFor(Duration.ofMillis(50));
      slow.findOwner(FIRST).getLoop().setSlowTurnRate(0);
      if (socket.waitForAnswer(first) instanceof ServerFrame.Confirm) {
        expected.append(",first").append(round);
      }
      if (socket.waitForAnswer(second) instanceof ServerFrame.Confirm) {
        expected.append(",second").append(round);
      }
      slow.runFor(Duration.ofSeconds(2));
      for (int count = 0; count < 10; count++) {
        socket.send("get");
      }
    }

    assertThat(slow.getEventCount("turn_abandoned")).isPositive();
    assertThat(socket.getFrames(ServerFrame.Reject.class))
        .isNotEmpty()
        .allMatch(reject -> reject.code().equals("handler_timeout"));
    assertThat(getReply(socket.send("describe-connection"))).isEqualTo("[editor]");
    assertThat(getReply(socket.send("get"))).isEqualTo(expected.toString());
  }

  /** Makes the bucket fail and suspends the followers, and returns what resumes them. */
  private List<Runnable> cutOffOwner(SimulatedNode owner) {
    owner.getBucketFaults().outage = BucketFaults.Outage.ERROR;
    return fleet.fleet.getNodes().stream()
        .filter(node -> !node.equals(owner))
        .map(node -> node.suspend(false))
        .toList();
  }

  private static String getReply(ServerFrame frame) {
    return toText(((ServerFrame.Confirm) frame).reply());
  }
}
