package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static dev.tenure.simulation.actor.ObjectFleet.toText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Alarm;
import dev.tenure.api.Connection;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Principal;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.api.Task;
import dev.tenure.api.TaskResult;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.simulation.fleet.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Harmless work of the same class does not hide the work that crashes an object's nodes. */
class CrashOriginTest {
  private static final int MAX_CRASH_COUNT = 6;
  private static final int ROUND_COUNT = 10;
  private static final String FAULTY = "faulty";

  private final ObjectFleet fleet =
      new ObjectFleet(
          1,
          ActorConfig.createDefault(),
          new ObjectDefinition("test", 1, Crashing::new, null, CrashOriginTest::runTask));
  private int crashCount;
  private int slowAlarmCount;
  private boolean isActivationSlow;
  private boolean isKillDue;
  private int answeredReadCount;
  private String interruptedName = "";

  private final class Crashing extends ScriptedObject {
    Crashing(ObjectContext context) {
      super(context);
    }

    @Override
    public Response onRequest(Request request) {
      String principalName = context.getPrincipal().name();
      String command = toText(request.body());
      if (command.equals("defer")) {
        return context
            .call(SECOND, toBytes("harmless"))
            .respondWith(
                _ -> {
                  crashIfFaulty(principalName);
                  return Response.noContent();
                });
      }
      crashIfFaulty(principalName);
      crashIfFaulty(command);
      if (command.equals("continue")) {
        return context
            .call(SECOND, toBytes("harmless " + crashCount))
            .respondWith(
                _ -> {
                  crashIfFaulty(FAULTY);
                  return Response.noContent();
                });
      }
      return command.startsWith("call ")
          ? context
              .call(FIRST, toBytes(command.substring(5)))
              .respondWith(_ -> Response.noContent())
          : super.onRequest(request);
    }

    @Override
    public byte[] onCall(ObjectId caller, byte[] payload) {
      crashIfFaulty(toText(payload));
      killOwnerIfDue();
      return payload;
    }

    @Override
    public void onActivate() {
      super.onActivate();
      if (isActivationSlow) {
        fleet.runFor(Duration.ofMillis(50));
      }
    }

    @Override
    public void onAlarm(Alarm alarm) {
      if (alarm.name().equals("crashing")) {
        crashIfFaulty(FAULTY);
        return;
      }
      if (alarm.name().startsWith("slow-")) {
        fleet.runFor(Duration.ofMillis(25));
        if (++slowAlarmCount % 10 == 0) {
          killOwner();
        }
        return;
      }
      context.call(SECOND, toBytes("harmless")).whenDone(_ -> crashIfFaulty(alarm.name()), _ -> {});
    }

    @Override
    public void onOpen(Connection connection) {
      crashIfFaulty(connection.getPrincipal().name());
    }

    @Override
    public void onTaskResult(TaskResult result) {
      String name = result.task().name();
      crashIfFaulty(name);
      if (name.startsWith("deferred-")) {
        context
            .call(SECOND, toBytes("harmless"))
            .whenDone(_ -> crashIfFaulty(name.replace("deferred-", "")), _ -> {});
      }
    }
  }

  @Test
  void quarantinesATaskResultBesideHarmlessOnes() {
    fleet.submit(FIRST, "POST", "task " + FAULTY, "key", null);
    for (int step = 0; step < 1200 && fleet.getEventCount("object_quarantined") == 0; step++) {
      fleet.runFor(Duration.ofMillis(100));
      if (step % 30 == 29) {
        startCrashedNodes();
      }
      fleet.fleet.getReadyNodes().stream().findFirst().ifPresent(this::startHarmlessTask);
    }

    checkQuarantined();
  }

  @Test
  void quarantinesAContinuationOfAnAlarmBesideThatOfAnother() {
    runRounds(() -> submitAlarm("harmless"), () -> submitAlarm(FAULTY));

    checkQuarantined();
  }

  @Test
  void quarantinesContinuationsOfAlarmsWithDifferentNames() {
    runRounds(() -> submitRead("harmless", "defer"), () -> submitAlarm(FAULTY + crashCount));

    checkQuarantined();
  }

  @Test
  void quarantinesAContinuationOfATaskResultBesideThatOfAnother() {
    runRounds(
        () -> submitCommand("task deferred-harmless"),
        () -> submitCommand("task deferred-" + FAULTY));

    checkQuarantined();
  }

  /** Each kill interrupts another alarm's continuation, in a batch with those that follow it. */
  @Test
  void doesNotQuarantineAnObjectWhoseContinuationsOfAlarmsAreInterrupted() {
    var roundCount = new AtomicInteger();
    runRounds(
        () -> submitAlarm("harmless"),
        () -> {
          interruptedName = "alarm-" + (ROUND_COUNT + roundCount.incrementAndGet());
          submitCommand(
              IntStream.range(ROUND_COUNT, 3 * ROUND_COUNT)
                  .mapToObj("alarm alarm-%d 1"::formatted)
                  .collect(Collectors.joining(";")));
        });

    assertThat(fleet.getEventCount("object_quarantined")).isZero();
    assertThat(fleet.getEventCount("probation_started")).isGreaterThan(MAX_CRASH_COUNT);
  }

  /** Each tenth alarm of a backlog is interrupted. */
  @Test
  void doesNotQuarantineAnObjectWhoseAlarmsFinishBetweenCrashes() {
    submitCommand(
        IntStream.range(0, 200)
            .mapToObj("alarm slow-%d 1"::formatted)
            .collect(Collectors.joining(";")));
    for (int step = 0; step < 100_000 && slowAlarmCount < 10 * ROUND_COUNT; step++) {
      startCrashedNodes();
      fleet.fleet.getNodes().forEach(node -> node.getLoop().setSlowTurnRate(1));
      fleet.runFor(Duration.ofMillis(5));
    }

    assertThat(fleet.getEventCount("object_quarantined")).isZero();
    assertThat(fleet.getEventCount("probation_started")).isGreaterThan(MAX_CRASH_COUNT);
  }

  /** The failing read discards the instance, so an activation precedes the alarm. */
  @Test
  void quarantinesAnAlarmThatFollowsASlowActivation() {
    fleet.post(FIRST, "alarm crashing 1");
    isActivationSlow = true;
    for (int step = 0; step < 1200 && fleet.getEventCount("object_quarantined") == 0; step++) {
      startCrashedNodes();
      fleet.fleet.getNodes().forEach(node -> node.getLoop().setSlowTurnRate(1));
      fleet.fleet.getReadyNodes().stream()
          .findFirst()
          .ifPresent(node -> fleet.submit(node, FIRST, "GET", "throw", null, null));
      fleet.runFor(Duration.ofMillis(100));
    }

    checkQuarantined();
  }

  @Test
  void delaysTheItemsOfAnInterruptedBatchOnlyOnce() {
    runRounds(() -> submitRead("harmless"), this::killOwner);
    interruptedName = "user-99";
    Runnable reads =
        () -> IntStream.range(0, 100).forEach(index -> submitRead("user-" + index, "get " + index));
    reads.run();
    fleet.runFor(Duration.ofSeconds(3));
    assertThat(fleet.fleet.getNodes()).anyMatch(node -> !node.isRunning());
    interruptedName = "";
    startCrashedNodes();
    fleet.waitUntilSettled();

    answeredReadCount = 0;
    reads.run();
    fleet.runFor(Duration.ofSeconds(5));

    assertThat(answeredReadCount).isEqualTo(100);
  }

  @Test
  void quarantinesAnOpenBesideHarmlessOnes() {
    runRounds(() -> openSocket("harmless"), () -> openSocket(FAULTY));

    checkQuarantined();
  }

  @Test
  void quarantinesAnOpenInABatchOfHarmlessOnes() {
    runRounds(
        () -> openSocket("harmless"),
        () -> List.of("first", "second", "third", FAULTY, "last").forEach(this::openSocket));

    checkQuarantined();
  }

  /** Each kill interrupts another socket's open, in a batch with those that follow it. */
  @Test
  void doesNotQuarantineAnObjectWhoseReconnectionsAreInterrupted() {
    var roundCount = new AtomicInteger();
    runRounds(
        () -> openSocket("harmless"),
        () -> {
          interruptedName = "user-" + (1 + roundCount.incrementAndGet());
          IntStream.range(0, 2 * ROUND_COUNT).forEach(index -> openSocket("user-" + index));
        });

    assertThat(fleet.getEventCount("probation_started")).isGreaterThan(MAX_CRASH_COUNT);
    assertThat(fleet.getEventCount("object_quarantined")).isZero();
  }

  @Test
  void quarantinesARequestThatIsHarmlessForOtherPrincipals() {
    runRounds(() -> submitRead("harmless"), () -> submitRead(FAULTY));

    checkQuarantined();
  }

  @Test
  void quarantinesACallWhosePayloadDiffersInEachAttempt() {
    runRounds(() -> submitCall(new ObjectId("test", "third"), "harmless"), this::submitFaultyCall);

    checkQuarantined();
  }

  @Test
  void quarantinesAVaryingCallBesideHarmlessOnesOfItsCaller() {
    runRounds(() -> submitCall(SECOND, "harmless"), this::submitFaultyCall);

    checkQuarantined();
  }

  @Test
  void quarantinesAContinuationThatIsHarmlessForOtherPrincipals() {
    runRounds(() -> submitRead("harmless", "defer"), () -> submitRead(FAULTY, "defer"));

    checkQuarantined();
  }

  @Test
  void doesNotQuarantineTheCalleeOfACrashingContinuation() {
    runRounds(
        () -> {},
        () -> fleet.submit(fleet.findOwner(FIRST), FIRST, "POST", "continue", null, null));

    checkQuarantined();
    assertThat(fleet.getEventCount("object_quarantined")).isOne();
    assertThat(fleet.get(SECOND, "get").status()).isEqualTo(200);
  }

  @Test
  void quarantinesARequestThatDiffersInEachAttempt() {
    runRounds(() -> submitRead("user"), () -> submitCommand(FAULTY + crashCount));

    checkQuarantined();
  }

  /** Each kill meets a call of the busy callee, if one runs in the last 20 ms of the round. */
  @Test
  void doesNotQuarantineACalleeWhoseDifferentCallsAreInterrupted() {
    var callCount = new AtomicInteger();
    Runnable calls =
        () -> {
          SimulatedNode gateway = fleet.findOwner(FIRST);
          for (int step = 0; step < 1000 && gateway.isRunning(); step++) {
            isKillDue |= step == 980;
            String command = "call harmless " + callCount.incrementAndGet();
            fleet.submit(gateway, SECOND, "POST", command, null, null);
            fleet.runFor(Duration.ofMillis(1));
          }
          killOwnerIfDue();
        };
    runRounds(() -> {}, calls);

    assertThat(fleet.getEventCount("probation_started")).isGreaterThan(MAX_CRASH_COUNT);
    assertThat(fleet.getEventCount("object_quarantined")).isZero();
    assertThat(fleet.get(FIRST, "get").status()).isEqualTo(200);
  }

  @Test
  void doesNotQuarantineHealthyWorkWhoseOwnersAreKilled() {
    for (int round = 0; round < 3 * ROUND_COUNT; round++) {
      SimulatedNode owner = fleet.findOwner(FIRST);
      fleet.runFor(Duration.ofSeconds(2));
      for (int delayMillis : List.of(2000, round)) {
        openSocket("harmless");
        submitRead("harmless");
        submitCall(SECOND, "harmless " + round);
        startHarmlessTask(owner);
        fleet.runFor(Duration.ofMillis(delayMillis));
      }
      owner.kill();
      fleet.runFor(Duration.ofSeconds(2));
      startCrashedNodes();
      fleet.waitUntilSettled();
    }

    assertThat(fleet.getEventCount("probation_started")).isPositive();
    assertThat(fleet.getEventCount("object_quarantined")).isZero();
  }

  /** The faulty task needs a retry, so that harmless ones finish before it. */
  private static byte[] runTask(Task task) throws IOException {
    if (task.name().equals(FAULTY) && task.attempt() == 1) {
      throw new IOException("the connection was reset");
    }
    return new byte[0];
  }

  private void runRounds(Runnable harmlessWork, Runnable faultyWork) {
    fleet.post(FIRST, "put a 1");
    for (int round = 0; round < ROUND_COUNT; round++) {
      harmlessWork.run();
      fleet.runFor(Duration.ofSeconds(2));
      faultyWork.run();
      fleet.runFor(Duration.ofSeconds(3));
      startCrashedNodes();
      fleet.waitUntilSettled();
    }
  }

  private void startHarmlessTask(SimulatedNode gateway) {
    fleet.submit(gateway, FIRST, "POST", "task harmless", null, null);
  }

  private void submitAlarm(String name) {
    submitCommand("alarm " + name + " 1");
  }

  private void submitCommand(String command) {
    fleet.submit(fleet.findOwner(FIRST), FIRST, "POST", command, null, null);
  }

  private void openSocket(String principalName) {
    new TestSocket(fleet, fleet.findOwner(FIRST), FIRST, Principal.named(principalName), null);
  }

  private void submitRead(String principalName) {
    submitRead(principalName, "get");
  }

  private void submitRead(String principalName, String command) {
    var http =
        new Invocation.Http(
            Principal.named(principalName),
            "GET",
            "/",
            "",
            List.of(),
            toBytes(command),
            null,
            null);
    fleet.findOwner(FIRST).submitRequest(FIRST, http, _ -> answeredReadCount++);
  }

  private void submitFaultyCall() {
    submitCall(SECOND, FAULTY + crashCount);
  }

  private void submitCall(ObjectId caller, String payload) {
    fleet.submit(fleet.findOwner(FIRST), caller, "POST", "call " + payload, null, null);
  }

  private void crashIfFaulty(String name) {
    if (name.startsWith(FAULTY)) {
      crashCount++;
      killOwner();
    } else if (name.equals(interruptedName)) {
      killOwner();
    }
  }

  private void killOwnerIfDue() {
    if (isKillDue) {
      isKillDue = false;
      killOwner();
    }
  }

  private void killOwner() {
    fleet.fleet.getNodes().stream()
        .filter(
            node ->
                node.isRunning()
                    && node.getCore().getShard(FIRST).getObjectHost().findResident(FIRST) != null)
        .forEach(SimulatedNode::kill);
  }

  private void startCrashedNodes() {
    fleet.fleet.getNodes().stream().filter(node -> !node.isRunning()).forEach(SimulatedNode::start);
  }

  private void checkQuarantined() {
    assertThat(crashCount).as("the number of crashes").isBetween(1, MAX_CRASH_COUNT);
    assertThat(fleet.get(FIRST, "get").body()).startsWith("quarantined");
  }
}
