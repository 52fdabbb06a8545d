package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static dev.tenure.simulation.actor.ObjectFleet.toText;
import static dev.tenure.testing.ExpectedFailure.KNOWN_BOUND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Alarm;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Slow alarms leave turns for requests, and blocked handlers hold a bounded number of threads. */
class BlockingHandlerTest {
  private final ObjectFleet fleet =
      new ObjectFleet(
          1,
          ActorConfig.create(1 << 20, Duration.ofSeconds(2)),
          ObjectDefinition.of("test", Blocking::new));
  private final SimulatedNode owner = fleet.findOwner(FIRST);

  /** Each runs the simulation inside one call of {@link #blockingHandlerName}. */
  private final Queue<Runnable> blockingCalls = new ArrayDeque<>();

  private String blockingHandlerName = "";
  private int alarmCount;
  private int jobCount;

  private final class Blocking extends ScriptedObject {
    Blocking(ObjectContext context) {
      super(context);
    }

    @Override
    public void onAlarm(Alarm alarm) {
      alarmCount++;
      if (alarm.name().equals("tick")) {
        context.setAlarm(alarm.name(), context.getTime());
      } else if (alarm.name().equals("fast-overdue")) {
        context.setAlarm(alarm.name(), alarm.time());
      }
      fleet.runFor(Duration.ofMillis(alarm.name().startsWith("fast") ? 1 : 25));
    }

    @Override
    public Response onRequest(Request request) {
      if (toText(request.body()).equals("get")) {
        blockIfRequested("onRequest");
      } else if (toText(request.body()).startsWith("alarm job")) {
        fleet.runFor(Duration.ofMillis(25));
        jobCount++;
      } else if (toText(request.body()).startsWith("calls ")) {
        return callInSequence(Integer.parseInt(toText(request.body()).substring(6)));
      }
      return super.onRequest(request);
    }

    private Response callInSequence(int callCount) {
      return callCount == 0
          ? Response.noContent()
          : context.call(SECOND, toBytes("get")).respondWith(_ -> callInSequence(callCount - 1));
    }

    @Override
    public void onDeactivate() {
      blockIfRequested("onDeactivate");
    }
  }

  @Test
  void refusesTheRequestsOfABurstThatCannotFinishInTime() {
    owner.getLoop().setSlowTurnRate(1);
    var answers =
        IntStream.range(0, 1500)
            .mapToObj(_ -> fleet.submit(owner, FIRST, "POST", "alarm job 3600", null, null))
            .toList();

    fleet.runFor(Duration.ofSeconds(45));

    var countByStatus =
        answers.stream()
            .collect(
                Collectors.groupingBy(answer -> answer.getFirst().status(), Collectors.counting()));
    assertThat(countByStatus).containsOnlyKeys(200, 503).containsEntry(200, (long) jobCount);
    assertThat(jobCount).isGreaterThan(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"put a 1", "alarm later 3600"})
  void runsFewSlowAlarmsBeforeEachRequest(String command) {
    owner.getLoop().setSlowTurnRate(1);
    fleet.post(FIRST, "alarm tick 0");
    fleet.runFor(Duration.ofSeconds(3));

    for (int index = 0; index < 30; index++) {
      alarmCount = 0;
      assertThat(fleet.post(FIRST, command).status()).isEqualTo(200);
      fleet.runFor(Duration.ofMillis(50));
      assertThat(alarmCount).as("the alarms during request %d", index).isBetween(1, 10);
    }
  }

  @Test
  void firesAlarmsAsFastAsSlowRequestsSetThem() {
    owner.getLoop().setSlowTurnRate(1);
    var pendingAnswers = new ArrayList<List<ObjectFleet.Answer>>();
    for (int index = 0; index < 400; index++) {
      pendingAnswers.add(
          fleet.submit(owner, FIRST, "POST", "alarm job" + index + " 0", null, null));
      if (pendingAnswers.size() == 16) {
        List<ObjectFleet.Answer> oldest = pendingAnswers.removeFirst();
        fleet.waitUntil("the oldest request is answered", () -> !oldest.isEmpty());
      }
    }

    assertThat(alarmCount).isGreaterThan(320);
  }

  @Test
  void firesOver256AlarmsInOnePassThroughTheMailbox() {
    owner.getLoop().setSlowTurnRate(1);
    submitPipelined(index -> "alarm job" + index + " 0;" + createAlarmCommand("fast" + index, 15));

    assertThat(jobCount).isGreaterThan(300);
    assertThat(alarmCount).isGreaterThan(jobCount * 16 * 8 / 10);
  }

  @Test
  void doesNotLengthenAChainForRequestsThatAddNoAlarm() {
    owner.getLoop().setSlowTurnRate(1);
    fleet.post(FIRST, "alarm fast-overdue 0");
    alarmCount = 0;

    submitPipelined(index -> "alarm later 3600;".repeat(30) + "put a " + index);

    assertThat(alarmCount).as("the alarms of about 20 passes").isBetween(256, 30 * 256);
  }

  /** Submits 400 requests, of which 40 are pending at a time. */
  private void submitPipelined(IntFunction<String> createCommand) {
    var pendingAnswers = new ArrayList<List<ObjectFleet.Answer>>();
    for (int index = 0; index < 400; index++) {
      String command = createCommand.apply(index);
      pendingAnswers.add(fleet.submit(owner, FIRST, "POST", command, null, null));
      if (pendingAnswers.size() == 40) {
        List<ObjectFleet.Answer> oldest = pendingAnswers.removeFirst();
        fleet.waitUntil("the oldest request is answered", () -> !oldest.isEmpty());
      }
    }
  }

  @Test
  void answersARequestWithFourCallsDuringABacklogOfAlarms() {
    checkCallsDuringBacklog(4);
  }

  @Test
  @ExpectedFailure(message = "the time in alarms")
  void answersARequestWithEightCallsDuringABacklogOfAlarms() {
    checkCallsDuringBacklog(8);
  }

  private void checkCallsDuringBacklog(int callCount) {
    owner.getLoop().setSlowTurnRate(1);
    fleet.post(FIRST, createAlarmCommand("slow", 5000));
    repeatWakeUpCall();

    alarmCount = 0;
    ObjectFleet.Answer answer = fleet.post(FIRST, "calls " + callCount);

    assertThat(answer.status()).as(answer.body()).isEqualTo(204);
    assertThat(Duration.ofMillis(25L * alarmCount))
        .as(KNOWN_BOUND)
        .isLessThan(Duration.ofSeconds(45))
        .as("the time in alarms, which must not exceed the deadline of a request")
        .isBetween(Duration.ofSeconds(1), Duration.ofSeconds(30));
  }

  private void repeatWakeUpCall() {
    var call = new Invocation.Call(Invocation.Call.WAKE_UP_OPERATION, new byte[] {0}, true);
    var router = owner.getCore().getShard(FIRST).getRouter();
    owner.getLoop(FIRST).post(0, () -> router.callObject(FIRST, call, _ -> repeatWakeUpCall()));
  }

  private static String createAlarmCommand(String namePrefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> "alarm %s-%d 0".formatted(namePrefix, index))
        .collect(Collectors.joining(";"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"onRequest", "onDeactivate"})
  void countsTheAbandonedThreadsOfEarlierActivations(String handlerName) {
    blockingHandlerName = handlerName;
    owner.getLoop().setSlowTurnRate(1);
    var answers = new ArrayList<ObjectFleet.Answer>();
    blockingCalls.add(
        () -> {
          waitUntilReleased();
          submitReadAndWait();
          fleet.waitUntil("the second call has returned", () -> !answers.isEmpty());
        });
    blockingCalls.add(
        () -> {
          waitUntilReleased();
          answers.add(submitReadAndWait());
        });

    submitReadAndWait();
    fleet.waitUntil("both calls have returned", () -> !answers.isEmpty());
    fleet.runFor(Duration.ofSeconds(2));

    assertThat(answers.getFirst().body()).contains("its earlier handlers have not returned");
    assertThat(submitReadAndWait().status()).isEqualTo(200);
  }

  private void blockIfRequested(String handlerName) {
    if (handlerName.equals(blockingHandlerName) && !blockingCalls.isEmpty()) {
      blockingCalls.remove().run();
    }
  }

  private void waitUntilReleased() {
    fleet.runFor(Duration.ofSeconds(5));
    fleet.waitUntil(
        "the object is released",
        () -> owner.getCore().getShard(FIRST).getObjectHost().findResident(FIRST) == null);
  }

  private ObjectFleet.Answer submitReadAndWait() {
    var answers = fleet.submit(owner, FIRST, "GET", "get", null, null);
    fleet.waitUntil("the read is answered", () -> !answers.isEmpty());
    return answers.getFirst();
  }
}
