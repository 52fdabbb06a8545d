package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Alarm;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.RefusedException;
import dev.tenure.api.Task;
import dev.tenure.api.TaskResult;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ServerFrame;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Alarms, the outbox and tasks, which make progress without a client. */
class BackgroundWorkTest {
  private final List<Long> firingDelaysMillis = new ArrayList<>();
  private int deliveryFailuresLeft;
  private int taskRunCount;

  private final class Worker extends ScriptedObject {
    Worker(ObjectContext context) {
      super(context);
    }

    @Override
    public void onAlarm(Alarm alarm) {
      storage.append("alarm-" + alarm.name(), toBytes("" + alarm.attempt()));
      if (alarm.name().equals("flaky") && alarm.attempt() < 3) {
        throw new IllegalStateException();
      }
      firingDelaysMillis.add(Duration.between(alarm.time(), context.getTime()).toMillis());
    }

    @Override
    public void onDelivery(ObjectId sender, byte[] payload) {
      super.onDelivery(sender, payload);
      if (deliveryFailuresLeft-- > 0) {
        throw new IllegalStateException();
      }
    }

    @Override
    public void onTaskResult(TaskResult result) {
      storage.append(
          "task-" + result.task().name(),
          result instanceof TaskResult.Succeeded succeeded ? succeeded.value() : toBytes("failed"));
    }
  }

  @Test
  void firesTheAlarmOfAReleasedObjectOnTimeAndCleansTheIndex() {
    ObjectFleet fleet = startFleet(1);
    fleet.post(FIRST, "alarm a 200;alarm cancelled 150;cancel cancelled;alarm b 400");
    fleet.waitUntil("the object is released", () -> fleet.findResidentOwner(FIRST).isEmpty());
    assertThat(firingDelaysMillis).isEmpty();

    fleet.waitUntil("both alarms fire", () -> firingDelaysMillis.size() == 2);
    fleet.waitUntil(
        "the index is empty", () -> fleet.fleet.getBucket().listKeys("wakeups/").isEmpty());

    assertThat(firingDelaysMillis).allMatch(delay -> delay >= 0 && delay < 1000);
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("alarm-a=1 alarm-b=1");
  }

  @Test
  void firesAnAlarmThatWasOnlyInTheLogOfACrashedOwner() {
    ObjectFleet fleet = startFleet(1);
    fleet.post(FIRST, "alarm a 100");
    fleet.findOwner(FIRST).kill();

    fleet.waitUntil("the alarm fires", () -> !firingDelaysMillis.isEmpty());

    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("alarm-a=1");
  }

  @Test
  void keepsOneIndexEntryForAnAlarmThatIsPostponedInEveryActivation() {
    ObjectFleet fleet = startFleet(1);
    for (int count = 0; count < 12; count++) {
      fleet.post(FIRST, "alarm expiry 300");
      fleet.runFor(Duration.ofSeconds(140));
      assertThat(fleet.fleet.getBucket().listKeys("wakeups/")).hasSize(1);
    }
    assertThat(firingDelaysMillis).isEmpty();

    fleet.waitUntil("the alarm fires", () -> !firingDelaysMillis.isEmpty());
  }

  @Test
  void keepsAlarmsBeyondTheRangeOfANanosecondTimer() {
    ObjectFleet fleet = startFleet(1);
    fleet.post(FIRST, "alarm years 100000000;alarm ages 100000000000000;alarm near 1");
    fleet.restartOwner(FIRST);
    fleet.runFor(Duration.ofMinutes(5));

    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("alarm-near=1");
  }

  @Test
  void retriesAnAlarmWhoseHandlerThrows() {
    ObjectFleet fleet = startFleet(1);
    fleet.post(FIRST, "alarm flaky 1");

    fleet.waitUntil("the alarm succeeds", () -> !firingDelaysMillis.isEmpty());

    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("alarm-flaky=3");
  }

  @Test
  void retriesAFailedDeliveryInOrderAndDropsARefusedOne() {
    ObjectFleet fleet = startFleet(1);
    deliveryFailuresLeft = 3;
    fleet.post(FIRST, "send second append a lost;throw");
    fleet.post(FIRST, "send second append a 1;send second refuse;send second append a 2");
    fleet.runFor(Duration.ofSeconds(30));

    assertThat(fleet.get(SECOND, "get").body()).isEqualTo("a=12");
  }

  @Test
  void retriesATaskAndReportsOneThatIsRefused() {
    ObjectFleet fleet = startFleet(1);
    fleet.post(FIRST, "task rolled-back;throw");
    fleet.post(FIRST, "task flaky;task refused");
    fleet.runFor(Duration.ofSeconds(30));

    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("task-flaky=x task-refused=failed");
    assertThat(taskRunCount).isEqualTo(4);
  }

  @Test
  void deliversTheOutboxOfAnObjectThatDeletesItselfAndThenErasesIt() {
    ObjectFleet fleet = startFleet(1);
    fleet.post(FIRST, "put a 1;alarm a 300;send second append a 1");
    TestSocket socket = fleet.connect(FIRST, "client");

    assertThat(socket.send("send second append a 2;delete-object"))
        .isInstanceOf(ServerFrame.Confirm.class);

    assertThat(socket.waitFor(ServerFrame.Close.class).error().code()).isEqualTo("object_deleted");
    fleet.waitUntil("the object is erased", () -> fleet.findResidentOwner(FIRST).isEmpty());
    assertThat(fleet.get(FIRST, "get").body()).isEmpty();
    fleet.post(FIRST, "send second append a 3");
    fleet.runFor(Duration.ofMinutes(6));
    assertThat(fleet.get(SECOND, "get").body()).isEqualTo("a=123");
    assertThat(firingDelaysMillis).isEmpty();
    assertThat(fleet.fleet.getBucket().listKeys("wakeups/")).isEmpty();
  }

  @Test
  void erasesAnObjectThatDeletesItselfWithAMessageToItself() {
    ObjectFleet fleet = startFleet(1);

    fleet.post(FIRST, "put a 1;send first put b 2;delete-object");
    fleet.runFor(Duration.ofSeconds(5));

    assertThat(fleet.get(FIRST, "get").body()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1", "16384"})
  void hibernatesWhileADeliveryBacksOffAndCompletesItLater(int valueBytes) {
    String value = "1".repeat(valueBytes);
    var isAccepting = new AtomicBoolean();
    ObjectDefinition definition =
        ObjectDefinition.of(
            "test",
            context ->
                new ScriptedObject(context) {
                  @Override
                  public void onDelivery(ObjectId sender, byte[] payload) {
                    super.onDelivery(
                        sender, isAccepting.get() ? payload : ObjectFleet.toBytes("throw"));
                  }
                });
    var fleet =
        new ObjectFleet(
            1,
            ActivationConfig.create(Duration.ofHours(1), null, 5000, 0),
            ActorConfig.createDefault(),
            definition);
    TestSocket socket = fleet.connect(FIRST, "client");

    socket.send("fill a 1000;send second append a " + value);
    fleet.runFor(Duration.ofSeconds(20));

    assertThat(fleet.getEventCount("object_hibernated")).isPositive();
    MemoryBudget budget =
        fleet.findResidentOwner(FIRST).orElseThrow().getCore().getContext().memory().getBudget();
    assertThat(budget.getUsedBytes(MemoryPurpose.OUTBOX)).isGreaterThan(valueBytes);
    isAccepting.set(true);
    fleet.runFor(Duration.ofMinutes(10));
    assertThat(fleet.get(SECOND, "get").body()).isEqualTo("a=" + value);
    assertThat(budget.getUsedBytes(MemoryPurpose.OUTBOX)).isZero();
    assertThat(fleet.fleet.getBucket().listKeys("wakeups/")).isEmpty();
  }

  static LongStream getSeeds() {
    return LongStream.range(0, Long.getLong("tenure.simulation.backgroundSeeds", 20));
  }

  /** No client touches an object after its last write, so only the host can finish its work. */
  @ParameterizedTest
  @MethodSource("getSeeds")
  void appliesDeliveriesAlarmsAndTaskResultsOnceWhileNodesCrash(long seed) {
    ObjectFleet fleet = startFleet(seed);
    var random = fleet.world.getRandom().split();
    var expected = new TreeMap<String, TreeMap<String, String>>();
    for (int step = 0; step < 40; step++) {
      String sender = "o" + random.nextInt(4);
      String receiver = "o" + random.nextInt(4);
      String script =
          "send %s append from-%s %d,;alarm %d %d;task %d"
              .formatted(receiver, sender, step, step, random.nextInt(100), step);
      assertThat(fleet.post(new ObjectId("test", sender), script).status()).isEqualTo(200);
      expected
          .computeIfAbsent(receiver, _ -> new TreeMap<>())
          .merge("from-" + sender, step + ",", String::concat);
      expected.computeIfAbsent(sender, _ -> new TreeMap<>()).put("alarm-" + step, "1");
      expected.get(sender).put("task-" + step, "x");
      fleet.runFor(Duration.ofNanos(fleet.world.drawNanos(0.01, 20)));
      if (random.nextInt(5) == 0) {
        interruptNode(fleet, random.nextInt(3));
      }
    }
    fleet.runFor(Duration.ofMinutes(4));
    fleet.waitUntil(
        "the index is empty", () -> fleet.fleet.getBucket().listKeys("wakeups/").isEmpty());

    expected.forEach(
        (name, entries) ->
            assertThat(fleet.get(new ObjectId("test", name), "get").body().split(" ", -1))
                .containsExactly(
                    entries.entrySet().stream().map(String::valueOf).toArray(String[]::new)));
  }

  private static void interruptNode(ObjectFleet fleet, int faultIndex) {
    SimulatedNode node = fleet.world.drawElement(fleet.fleet.getReadyNodes());
    Runnable recovery = node::start;
    switch (faultIndex) {
      case 0 -> node.kill();
      case 1 -> node.losePower();
      default -> recovery = node.suspend(true);
    }
    fleet.runFor(Duration.ofNanos(fleet.world.drawNanos(100, 10_000)));
    recovery.run();
    fleet.waitUntilSettled();
  }

  private ObjectFleet startFleet(long seed) {
    var definition = new ObjectDefinition("test", 1, Worker::new, null, this::runTask);
    return new ObjectFleet(seed, ActorConfig.createDefault(), definition);
  }

  private byte[] runTask(Task task) throws IOException {
    taskRunCount++;
    if (task.name().equals("refused")) {
      throw new RefusedException("refused", "the task is invalid");
    }
    if (task.name().equals("flaky") && task.attempt() < 3) {
      throw new IOException("the connection was reset");
    }
    return toBytes("x");
  }
}
