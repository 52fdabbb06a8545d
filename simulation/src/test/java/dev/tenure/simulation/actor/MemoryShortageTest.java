package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Connection;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.api.TaskResult;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.object.actor.Actor;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.simulation.actor.ObjectFleet.Answer;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.testing.ExpectedFailure;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients see while a node's memory budget is used up. */
class MemoryShortageTest {
  private ObjectFleet fleet = ObjectFleet.start(ScriptedObject::new);
  private final List<Reservation> reservations = new ArrayList<>();

  @ParameterizedTest
  @EnumSource(names = {"HANDLER", "RESPONSE"})
  void delaysALargeResponseButNotTheSmallWritesOfItsObject(MemoryPurpose purpose) {
    fleet.post(FIRST, "fill a 1000000");
    fillMemory(fleet.fleet.getNodes(), purpose);

    List<List<Answer>> reads =
        Stream.generate(() -> fleet.submit(FIRST, "GET", "get", null, null)).limit(10).toList();
    fleet.runFor(Duration.ofSeconds(3));
    assertThat(fleet.post(FIRST, "put b 1").status()).isEqualTo(200);
    assertThat(reads).allMatch(List::isEmpty);
    releaseMemory();

    assertThat(reads).allMatch(answers -> answers.getFirst().body().length() > 1_000_000);
  }

  @Test
  void refusesAWriteAfterTheTimeoutWithoutStoringThatAnswer() {
    fillMemory(fleet.fleet.getNodes(), MemoryPurpose.HANDLER);
    String script = "append a x;fill b 1000000;put b 1";

    List<Answer> answers = fleet.submit(FIRST, "POST", script, "key", null);
    fleet.runFor(Duration.ofSeconds(12));
    assertThat(answers.getFirst().body()).startsWith("overloaded: test/first needs");
    releaseMemory();

    assertThat(fleet.request(FIRST, "POST", script, "key", null).status()).isEqualTo(200);
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=x b=1");
  }

  @Test
  void admitsOnlyUnpipelinedInputWhileSmallInputExceedsItsShare() {
    TestSocket socket = fleet.connect(FIRST, "client");
    socket.send("put a 1");
    fillMemory(fleet.fleet.getNodes(), MemoryPurpose.HANDLER);
    for (SimulatedNode node : fleet.fleet.getNodes()) {
      MemoryBudget budget = node.getCore().getContext().memory().getBudget();
      budget.addBytes(MemoryPurpose.SMALL_INPUT, budget.getLimitBytes() / 20);
      budget.addBytes(MemoryPurpose.SOCKET, budget.getLimitBytes() / 5);
    }

    // This is more than a loop holds in advance.
    String query = "get" + ";get".repeat(750);
    var reads = new ArrayList<List<Answer>>();
    for (int index = 0; index < 200; index++) {
      reads.add(fleet.submit(new ObjectId("test", "" + index), "GET", query, null, null));
      socket.startSend("get");
    }
    fleet.runFor(Duration.ofSeconds(3));

    assertThat(reads).allMatch(answers -> answers.getFirst().status() == 200);
    assertThat(socket.getFrames(ServerFrame.Retry.class)).isNotEmpty();
  }

  @Test
  void admitsTheNextRequestOfAnObjectWhoseOverdueOneWasAnswered() {
    fleet.post(FIRST, "put a 1");
    for (SimulatedNode node : fleet.fleet.getNodes()) {
      MemoryBudget budget = node.getCore().getContext().memory().getBudget();
      budget.addBytes(MemoryPurpose.SMALL_INPUT, budget.getLimitBytes() / 7);
      node.getLoop().setSlowTurnRate(1);
    }

    for (int count = 0; count < 200; count++) {
      List<Answer> answers = fleet.submit(FIRST, "GET", "get", null, null);
      while (answers.isEmpty()) {
        // Each makes its node look for overdue requests.
        fleet.submit(new ObjectId("test", "other" + count % 8), "GET", "get", null, null);
        fleet.runFor(Duration.ofMillis(10));
      }
      assertThat(answers.getFirst().body()).isEqualTo("a=1");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closesAForwardedSocketInsteadOfQueueingLargeOutputBeyondHalfOfTheBudget(boolean isChange) {
    fleet.post(FIRST, "fill a 100000");
    TestSocket socket = fleet.connect(FIRST, "client");
    socket.send("subscribe b");
    fillGatewayMemory(MemoryPurpose.SOCKET, 0.51);
    assertThat(socket.send("put b 1")).isInstanceOf(ServerFrame.Confirm.class);

    if (isChange) {
      fleet.post(FIRST, "fill b 100000");
    } else {
      socket.write(new ClientFrame.Query(1, ObjectFleet.toBytes("get")));
    }
    fleet.runFor(Duration.ofSeconds(1));

    assertThat(socket.getFrames(ServerFrame.Close.class))
        .extracting(close -> close.error().code())
        .containsExactly("slow_reader");
  }

  @Test
  void closesAForwardedSocketWhoseStateOutgrowsItsGateway() {
    TestSocket socket = fleet.connect(FIRST, "client");
    socket.send("put a 1");
    fillGatewayMemory(MemoryPurpose.CONNECTION, 0.25);
    assertThat(socket.send("attach small")).isInstanceOf(ServerFrame.Confirm.class);

    socket.startSend("attach " + "x".repeat(10_000));
    fleet.runFor(Duration.ofSeconds(1));

    assertThat(socket.getFrames(ServerFrame.Close.class))
        .extracting(close -> close.error().code())
        .containsExactly("overloaded");
  }

  @Test
  void deliversALargeOutboxInOrderWithoutDecodingAllOfIt() {
    var received = new ArrayList<Integer>();
    var isAccepting = new AtomicBoolean();
    fleet =
        ObjectFleet.start(
            context ->
                new ScriptedObject(context) {
                  @Override
                  public void onDelivery(ObjectId sender, byte[] payload) {
                    assertThat(isAccepting).isTrue();
                    received.add(Integer.parseInt(ObjectFleet.toText(payload)));
                  }
                });
    List<Integer> numbers = IntStream.range(0, 12_001).boxed().toList();
    fleet.post(
        FIRST,
        numbers.stream()
            .limit(12_000)
            .map(number -> "send second " + number)
            .collect(joining(";")));
    fleet.fleet.getNodes().forEach(SimulatedNode::kill);
    fleet.fleet.setMemoryBudgetBytes(256 << 20);
    fleet.fleet.getNodes().forEach(SimulatedNode::start);
    fleet.waitUntil("a node has started", () -> !fleet.fleet.getReadyNodes().isEmpty());
    fleet.fleet.getNodes().stream()
        .map(node -> node.getCore().getContext().memory().getBudget())
        .forEach(budget -> budget.addBytes(MemoryPurpose.STATE, 90 << 20));

    fleet.post(FIRST, "send second 12000");
    fleet.waitUntil("the owner is ready", () -> fleet.findResidentOwner(FIRST).isPresent());
    Actor actor =
        fleet.findOwner(FIRST).getCore().getShard(FIRST).getObjectHost().findResident(FIRST);
    assertThat(actor.getRetainedBytes()).isBetween(400_000L, 600_000L);
    isAccepting.set(true);

    fleet.waitUntil("all messages have arrived", () -> received.size() >= numbers.size());
    assertThat(received).isEqualTo(numbers);
  }

  private void fillGatewayMemory(MemoryPurpose purpose, double share) {
    for (SimulatedNode node : fleet.fleet.getNodes()) {
      MemoryBudget budget = node.getCore().getContext().memory().getBudget();
      if (!node.equals(fleet.findOwner(FIRST))) {
        budget.addBytes(purpose, (long) (share * (double) budget.getLimitBytes()));
      }
    }
  }

  @Test
  void keepsTheOrderOfASocketsMessagesWhileOneWaits() {
    TestSocket socket = fleet.connect(FIRST, "client");
    socket.send("append a 1");
    fillMemory(fleet.fleet.getNodes(), MemoryPurpose.HANDLER);

    socket.write(
        new ClientFrame.Send(2, 1, ObjectFleet.toBytes("append a 2;fill b 1000000;put b 1")));
    socket.write(new ClientFrame.Send(3, 1, ObjectFleet.toBytes("append a 3")));
    fleet.runFor(Duration.ofSeconds(3));
    assertThat(fleet.getEventCount("handler_waited_for_memory")).isEqualTo(1);
    releaseMemory();

    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=123 b=1");
  }

  @Test
  void runsOnCloseAgainOnceItsMemoryIsReserved() {
    fleet =
        ObjectFleet.start(
            context ->
                new ScriptedObject(context) {
                  @Override
                  public void onClose(Connection connection) {
                    runScript(ObjectFleet.toBytes("fill a 1000000;put a closed"), connection);
                  }
                });
    TestSocket socket = fleet.connect(FIRST, "client");
    socket.send("put a open");
    fillMemory(fleet.fleet.getNodes(), MemoryPurpose.HANDLER);

    socket.disconnect();
    fleet.runFor(Duration.ofSeconds(3));
    releaseMemory();

    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=closed");
  }

  @Test
  void runsAContinuationWhileThePoolOfHandlersIsFull() {
    checkContinuationRuns(() -> fillMemory(fleet.fleet.getNodes(), MemoryPurpose.HANDLER), false);
  }

  @Test
  void runsAContinuationAfterTheWholeBudgetWasUsed() {
    checkContinuationRuns(() -> reserveWholeBudget(MemoryPurpose.HANDLER), true);
  }

  @Test
  void runsAContinuationAfterOtherWritesUsedTheWholeBudget() {
    checkContinuationRuns(() -> reserveWholeBudget(MemoryPurpose.WRITE), true);
  }

  private void reserveWholeBudget(MemoryPurpose purpose) {
    reserveBudgetPercent(purpose, 100);
  }

  private void reserveBudgetPercent(MemoryPurpose purpose, int percent) {
    for (SimulatedNode node : fleet.fleet.getNodes()) {
      MemoryBudget budget = node.getCore().getContext().memory().getBudget();
      reservations.add(new Reservation(budget, purpose));
      reservations.getLast().resizeTo(budget.getLimitBytes() * percent / 100);
    }
  }

  private void checkContinuationRuns(Runnable startShortage, boolean startsInOnOpen) {
    fleet =
        ObjectFleet.start(
            context ->
                new ScriptedObject(context) {
                  @Override
                  public void onOpen(Connection connection) {
                    if (startsInOnOpen) {
                      startShortage.run();
                    }
                    context
                        .call(SECOND, ObjectFleet.toBytes("get"))
                        .whenDone(
                            _ -> runScript(ObjectFleet.toBytes("fill a 1000000;put a done"), null),
                            _ -> {});
                  }
                });
    if (!startsInOnOpen) {
      startShortage.run();
    }

    fleet.connect(FIRST, "client");
    fleet.runFor(Duration.ofSeconds(3));
    releaseMemory();

    assertThat(fleet.get(FIRST, "get").body()).as("the continuation's write").isEqualTo("a=done");
  }

  /** With the larger budget, the memory limit of 4 GiB is reached first. */
  @ParameterizedTest
  @ValueSource(longs = {1L << 30, 16L << 30})
  void activatesAnObjectOnTheOnlyNodeThatHasRoom(long budgetBytes) {
    restartWithBudget(budgetBytes);
    fleet.post(FIRST, "fill a 100000");
    for (SimulatedNode emptyNode : fleet.fleet.getNodes()) {
      fleet.runFor(Duration.ofMinutes(2));
      fillMemory(
          fleet.fleet.getNodes().stream().filter(node -> !node.equals(emptyNode)).toList(),
          MemoryPurpose.STATE);

      assertThat(fleet.findOwner(FIRST)).isEqualTo(emptyNode);
      releaseMemory();
    }
    assertThat(fleet.getEventCount("activation_refused")).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void loadsASmallObjectWithALongHistoryOnAFullNode(boolean isOverBudget) {
    restartWithBudget(100_000_000);
    for (int index = 0; index < 10; index++) {
      fleet.post(FIRST, "fill a 2000;".repeat(20) + "put a 1");
    }
    // The next owner's claim adds those records to the history, without a snapshot.
    fleet.restartOwner(FIRST);
    SimulatedNode owner = fleet.findOwner(FIRST);
    if (isOverBudget) {
      reserveWholeBudget(MemoryPurpose.OUTPUT);
    } else {
      fillMemory(fleet.fleet.getNodes(), MemoryPurpose.STATE);
    }

    owner.kill();
    fleet.runFor(Duration.ofMillis(100));
    List<Answer> answers = fleet.submit(FIRST, "POST", "put b 2;get", "key", null);
    fleet.waitUntil("the write is answered", () -> !answers.isEmpty());

    assertThat(answers.getFirst().body()).isEqualTo("a=1 b=2");
    MemoryBudget budget = fleet.findOwner(FIRST).getCore().getContext().memory().getBudget();
    assertThat(budget.getUsedBytes(MemoryPurpose.SMALL_LOAD)).isZero();
  }

  @Test
  void growsSmallObjectsByABoundedAmountWhileOtherMemoryExceedsTheShareOfStates() {
    restartWithBudget(100_000_000);
    fleet.post(FIRST, "put a 1");

    for (int shortageNumber = 0; shortageNumber < 2; shortageNumber++) {
      reserveBudgetPercent(MemoryPurpose.UNTRACKED, 70);
      int writeCount = 0;
      while (writeCount < 100 && fleet.post(FIRST, "fill b 20000").status() == 200) {
        assertThat(fleet.post(FIRST, "clear").status()).isEqualTo(200);
        writeCount++;
      }
      releaseMemory();

      assertThat(writeCount).as("writes of 20 kB in a 128th of the budget").isBetween(35, 39);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void loadsASmallObjectWhileOtherMemoryExceedsTheShareOfStates(boolean isExceededBeforeLoad) {
    String manyKeys =
        IntStream.range(0, 200).mapToObj(index -> "put " + index + " 1").collect(joining(";"));
    fleet.post(FIRST, manyKeys);
    restartWithBudget(100_000_000);
    if (isExceededBeforeLoad) {
      reserveBudgetPercent(MemoryPurpose.UNTRACKED, 70);
    }

    List<Answer> answers = fleet.submit(FIRST, "POST", "put b 2", null, null);
    if (!isExceededBeforeLoad) {
      fleet.waitUntil(
          "the load has reserved memory",
          () ->
              fleet.fleet.getNodes().stream()
                  .map(node -> node.getCore().getContext().memory().getBudget())
                  .anyMatch(budget -> budget.getUsedBytes(MemoryPurpose.LOAD) > 0));
      reserveBudgetPercent(MemoryPurpose.UNTRACKED, 70);
    }
    fleet.waitUntil("the write is answered", () -> !answers.isEmpty());

    assertThat(answers.getFirst().status()).as(answers.getFirst().body()).isEqualTo(200);
  }

  /** Together, the loads of each size exceed the overdraft several times. */
  @ParameterizedTest
  @ValueSource(ints = {50_000, 150_000})
  void returnsTheOverdraftOfASmallObjectThatLeavesMemory(int stateBytes) {
    int objectCount = 5_000_000 / stateBytes;
    List<ObjectId> ids =
        IntStream.range(0, objectCount)
            .mapToObj(index -> new ObjectId("test", "" + index))
            .toList();
    ids.forEach(id -> fleet.post(id, "fill a " + stateBytes));
    restartWithBudget(100_000_000);
    reserveBudgetPercent(MemoryPurpose.UNTRACKED, 70);

    for (int index = 0; index < objectCount; index++) {
      Answer answer = fleet.get(ids.get(index), "get");
      assertThat(answer.status()).as("load %d: %s", index, answer.body()).isEqualTo(200);
      if ((index + 1) % (300_000 / stateBytes) == 0) {
        fleet.runFor(Duration.ofMinutes(2));
      }
    }

    assertThat(fleet.post(FIRST, "fill a 20000").status()).isEqualTo(200);
  }

  /** Together, the writes exceed the overdraft several times. */
  @Test
  void returnsTheOverdraftOfTheWritesOfAnObjectThatLeavesMemory() {
    restartWithBudget(100_000_000);
    reserveBudgetPercent(MemoryPurpose.UNTRACKED, 70);

    for (int index = 0; index < 200; index++) {
      Answer answer = fleet.post(new ObjectId("test", "" + index), "fill a 40000");
      assertThat(answer.status()).as("write %d: %s", index, answer.body()).isEqualTo(200);
      if (index % 15 == 14) {
        fleet.runFor(Duration.ofMinutes(2));
      }
    }
  }

  @Test
  void loadsASmallObjectAfterWritesHaveUsedUpTheirOverdraft() {
    fleet.post(FIRST, "fill a 40000");
    restartWithBudget(100_000_000);
    reserveBudgetPercent(MemoryPurpose.UNTRACKED, 70);
    for (SimulatedNode node : fleet.fleet.getNodes()) {
      MemoryBudget budget = node.getCore().getContext().memory().getBudget();
      while (budget.getWriteOverdraft().tryGrant(0, 1000)) {}
    }

    Answer answer = fleet.get(FIRST, "count-connections");

    assertThat(answer.status()).as(answer.body()).isEqualTo(200);
  }

  @Test
  void passesOnAnObjectWhoseStateFitsButWhoseLoadDoesNot() {
    restartWithBudget(400_000_000);
    for (int index = 0; index < 5; index++) {
      fleet.post(FIRST, "fill " + index + " 1000000");
    }
    SimulatedNode firstOwner = fleet.findOwner(FIRST);
    fleet.runFor(Duration.ofMinutes(2));
    MemoryBudget budget = firstOwner.getCore().getContext().memory().getBudget();
    budget.addBytes(
        MemoryPurpose.STATE, budget.getAttainableBytes(MemoryPurpose.STATE) - 8_000_000);

    assertThat(fleet.get(FIRST, "count-connections").status()).isEqualTo(200);

    assertThat(fleet.findOwner(FIRST)).isNotEqualTo(firstOwner);
    assertThat(fleet.getEventCount("activation_refused")).isZero();
  }

  @Test
  void computesTheRecordsOfARestoreOnlyWithTheirMemory() {
    Position earlier = fleet.post(FIRST, "put a 1").position();
    fleet.post(FIRST, "put a 2");
    SimulatedNode owner = fleet.findOwner(FIRST);
    fillMemory(List.of(owner), MemoryPurpose.TAIL);
    Reservation filled = reservations.getFirst();
    owner.getLoop().schedule(Duration.ofSeconds(3).toNanos(), filled::release);

    fleet.executeCommand(FIRST, new ObjectCommand.Restore(new HistoryPoint.AtPosition(earlier)));

    assertThat(filled.getByteCount()).as("the restore has waited for the release").isZero();
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=1");
  }

  @Test
  void evictsAnIdleObjectForTheRefusedActivationOfAnyShard() {
    restartWithBudget(100_000_000);
    fleet.post(FIRST, "fill a 8000000");
    MemoryBudget budget = fleet.findOwner(FIRST).getCore().getContext().memory().getBudget();
    fleet.runFor(Duration.ofSeconds(3));
    assertThat(budget.getStateBytes()).isGreaterThan(5_000_000);

    budget.requestEviction(budget.getMaxStateBytes());
    fleet.runFor(Duration.ofSeconds(5));

    assertThat(budget.getStateBytes()).isZero();
  }

  @Test
  void admitsSmallInputWhileLargeInputExceedsItsPool() {
    TestSocket socket = fleet.connect(FIRST, "client");
    fillMemory(fleet.fleet.getNodes(), MemoryPurpose.REQUEST);
    reservations.forEach(filled -> filled.resizeTo(2 * filled.getByteCount()));

    assertThat(socket.send("put a 1")).isInstanceOf(ServerFrame.Confirm.class);
    assertThat(fleet.post(FIRST, "put b 1;get").body()).isEqualTo("a=1 b=1");
  }

  @Test
  void refusesAForwardedRequestThatItsOwnerHasNoMemoryFor() {
    SimulatedNode owner = fleet.findOwner(FIRST);
    fillMemory(List.of(owner), MemoryPurpose.REQUEST);

    List<List<Answer>> writes =
        Stream.generate(
                () -> fleet.submit(FIRST, "POST", "put a " + "x".repeat(200_000), null, null))
            .limit(10)
            .toList();
    fleet.runFor(Duration.ofSeconds(3));

    assertThat(writes).allMatch(answers -> answers.getFirst().body().startsWith("overloaded"));
    assertThat(fleet.post(FIRST, "put b 1;get").body()).isEqualTo("b=1");
  }

  /** The first 16 tasks start together, and the larger results exceed what they have reserved. */
  @ParameterizedTest
  @CsvSource({"1000000, false", "4000000, true"})
  void holdsNoMoreTaskResultsThanFitWhileTheirHandlerFails(int resultBytes, boolean dropsResults) {
    var isFailing = new AtomicBoolean();
    var pendingIds = new HashSet<UUID>();
    var appliedCount = new AtomicInteger();
    var definition =
        new ObjectDefinition(
            "test",
            1,
            context ->
                new ScriptedObject(context) {
                  @Override
                  public void onTaskResult(TaskResult result) {
                    if (isFailing.get()) {
                      pendingIds.add(result.task().id());
                      throw new IllegalStateException();
                    }
                    appliedCount.incrementAndGet();
                  }
                },
            null,
            task -> new byte[Integer.parseInt(task.name())]);
    fleet = new ObjectFleet(1, ActorConfig.createDefault(), definition);
    restartWithBudget(80_000_000);
    isFailing.set(true);
    fleet.post(FIRST, "task %d;".formatted(resultBytes).repeat(100) + "get");
    fleet.runFor(Duration.ofSeconds(30));
    assertThat(pendingIds).hasSizeBetween(1, 56_000_000 / resultBytes);
    assertThat(fleet.getEventCount("task_result_dropped") > 0).isEqualTo(dropsResults);
    isFailing.set(false);

    fleet.waitUntil("all results are applied", () -> appliedCount.get() == 100);
  }

  @Test
  void deliversALargeMessageWhileTasksHoldTheirShare() {
    for (SimulatedNode node : fleet.fleet.getNodes()) {
      MemoryBudget budget = node.getCore().getContext().memory().getBudget();
      budget.addBytes(MemoryPurpose.TASK, budget.getCapacityBytes(MemoryPurpose.TASK) / 2);
    }

    fleet.post(FIRST, "send second put a " + "x".repeat(3_000_000) + ";send second put a 1");
    fleet.runFor(Duration.ofSeconds(5));

    assertThat(fleet.get(SECOND, "get").body()).isEqualTo("a=1");
  }

  @Test
  void refusesAnObjectThatNoNodeCanHoldAndServesOthers() {
    for (int index = 0; index < 20; index++) {
      fleet.post(FIRST, "fill " + index + " 1000000");
    }
    restartWithBudget(20_000_000);

    assertThat(fleet.get(FIRST, "count-connections").body())
        .matches("overloaded: test/first needs \\d{8} bytes .* of a budget of 20000000");
    assertThat(fleet.post(SECOND, "fill a 1000000").status()).isEqualTo(200);
  }

  @Test
  @ExpectedFailure(message = "bytes of memory (load)")
  void loadsAnEmptiedObjectWhoseSnapshotExceedsTheBudget() {
    for (int index = 0; index < 20; index++) {
      fleet.post(FIRST, "fill " + index + " 1000000");
    }
    restartWithBudget(1 << 30);
    assertThat(fleet.post(FIRST, "clear;put a 1").status()).isEqualTo(200);

    crashAndRestartWithBudget(20_000_000);

    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=1");
  }

  @ParameterizedTest
  @CsvSource({"GET, count-connections", "POST, delete-object"})
  @ExpectedFailure(message = "bytes of memory (handler)")
  void activatesAnObjectThatReadsItsStateOnAFullNode(String method, String command) {
    int valueCount = 20;
    fleet =
        ObjectFleet.start(
            context ->
                new ScriptedObject(context) {
                  @Override
                  public void onActivate() {
                    for (int index = 0; index < valueCount; index++) {
                      var _ = storage.get("" + index);
                    }
                  }
                });
    restartWithBudget(100_000_000);
    for (int index = 0; index < valueCount; index++) {
      fleet.post(FIRST, "fill " + index + " 1000000");
    }
    for (SimulatedNode node : fleet.fleet.getNodes()) {
      MemoryBudget budget = node.getCore().getContext().memory().getBudget();
      budget.addBytes(
          MemoryPurpose.STATE,
          budget.getCapacityBytes(MemoryPurpose.STATE) - budget.getStateBytes());
      // A simulated heap always has room, so another handler holds the overcommit instead.
      assertThat(budget.tryStartOvercommit()).isTrue();
    }
    List<Answer> writes = fleet.submit(FIRST, "POST", "fill a 2000000", null, null);
    fleet.waitUntil("the write is answered", () -> !writes.isEmpty());
    assertThat(writes.getFirst().body()).contains("cannot grow");

    List<Answer> answers = fleet.submit(FIRST, method, command, null, null);
    fleet.waitUntil("the request is answered", () -> !answers.isEmpty());

    assertThat(answers.getFirst().status()).as(answers.getFirst().body()).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({"0", "1", "2"})
  void loadsALargeSnapshotOnTheOnlyNodeThatItFits(int largeNodeIndex) {
    for (int index = 0; index < 20; index++) {
      fleet.post(FIRST, "fill " + index + " 1000000");
    }
    restartWithBudget(20_000_000);
    SimulatedNode largeNode = fleet.fleet.getNodes().get(largeNodeIndex);
    fleet.fleet.setMemoryBudgetBytes(1 << 30);
    largeNode.kill();
    largeNode.start();
    fleet.waitUntilSettled();

    Answer answer = fleet.post(FIRST, "put a 1");

    assertThat(answer.status()).as(answer.body()).isEqualTo(200);
    assertThat(fleet.findOwner(FIRST)).isEqualTo(largeNode);
  }

  @Test
  void movesABusyObjectAwayFromAFullNode() {
    restartWithBudget(100_000_000);
    fleet.post(FIRST, "fill a 5000000");
    SimulatedNode owner = fleet.findOwner(FIRST);
    MemoryBudget budget = owner.getCore().getContext().memory().getBudget();
    budget.addBytes(MemoryPurpose.STATE, budget.getAttainableBytes(MemoryPurpose.STATE));

    assertThat(fleet.post(FIRST, "fill b 5000000").status()).isEqualTo(200);

    assertThat(fleet.findOwner(FIRST)).isNotEqualTo(owner);
    assertThat(fleet.getEventCount("object_handed_over")).isEqualTo(1);
  }

  @Test
  void refusesOnlyLargeConnectionStatesWhenConnectionsHoldMuch() {
    TestSocket socket = fleet.connect(FIRST, "client");
    fillMemory(fleet.fleet.getNodes(), MemoryPurpose.CONNECTION);

    assertThat(socket.send("tag editor")).isInstanceOf(ServerFrame.Confirm.class);
    socket.write(new ClientFrame.Send(2, 1, ObjectFleet.toBytes("attach " + "x".repeat(16_000))));

    assertThat(socket.waitFor(ServerFrame.Close.class).error().code()).isEqualTo("overloaded");
  }

  @Test
  void refusesGrowthForGoodOnlyAfterEveryNodeHasStayedFull() {
    restartWithBudget(1 << 30);
    fleet.post(FIRST, "put a 1");
    fleet.connect(FIRST, "client");
    fillMemory(fleet.fleet.getNodes(), MemoryPurpose.STATE);
    var codes = new LinkedHashSet<String>();

    for (int count = 0; count < 40; count++) {
      List<Answer> answers = fleet.submit(FIRST, "POST", "fill b 100000", null, null);
      fleet.runFor(Duration.ofMillis(500));
      codes.add(answers.getFirst().body().split(":", 2)[0]);
    }

    assertThat(codes).containsExactly("overloaded", "limit_exceeded");
    assertThat(fleet.post(FIRST, "put b 2;get").body()).isEqualTo("a=1 b=2");
  }

  @Test
  void doesNotCountClockJumpsTowardAFinalRefusal() {
    restartWithBudget(1 << 30);
    fleet.post(FIRST, "put a 1");
    fleet.connect(FIRST, "client");
    fillMemory(fleet.fleet.getNodes(), MemoryPurpose.STATE);

    for (int count = 0; count < 8; count++) {
      fleet.findOwner(FIRST).getLoop().setWallOffsetMillis(count * 5000L);
      List<Answer> answers = fleet.submit(FIRST, "POST", "fill b 100000", null, null);
      fleet.runFor(Duration.ofMillis(500));
      assertThat(answers.getFirst().body()).startsWith("overloaded");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotCountAShortageThatHasEndedTowardAFinalRefusal(boolean growsInBetween) {
    restartWithBudget(1 << 30);
    fleet.post(FIRST, "put a 1");
    fleet.connect(FIRST, "client");
    fillMemory(fleet.fleet.getNodes(), MemoryPurpose.STATE);
    for (int count = 0; count < (growsInBetween ? 28 : 1); count++) {
      fleet.submit(FIRST, "POST", "fill b 100000", null, null);
      fleet.runFor(Duration.ofMillis(500));
    }
    releaseMemory();
    if (growsInBetween) {
      assertThat(fleet.post(FIRST, "fill b 100000").status()).isEqualTo(200);
    }
    fleet.runFor(Duration.ofSeconds(20));

    fillMemory(fleet.fleet.getNodes(), MemoryPurpose.STATE);
    List<Answer> answers = fleet.submit(FIRST, "POST", "fill c 100000", null, null);
    fleet.runFor(Duration.ofMillis(500));

    assertThat(answers.getFirst().body()).startsWith("overloaded");
  }

  private void restartWithBudget(long byteCount) {
    fleet.runFor(Duration.ofMinutes(2));
    crashAndRestartWithBudget(byteCount);
  }

  private void crashAndRestartWithBudget(long byteCount) {
    fleet.fleet.setMemoryBudgetBytes(byteCount);
    fleet.fleet.getNodes().forEach(SimulatedNode::kill);
    fleet.fleet.getNodes().forEach(SimulatedNode::start);
    fleet.waitUntilSettled();
  }

  /** Leaves room for small reservations only, and for no state. */
  private void fillMemory(List<SimulatedNode> nodes, MemoryPurpose purpose) {
    for (SimulatedNode node : nodes) {
      MemoryBudget budget = node.getCore().getContext().memory().getBudget();
      long smallRoomBytes = purpose == MemoryPurpose.STATE ? budget.getLimitBytes() / 128 : 0;
      reservations.add(new Reservation(budget, purpose));
      reservations.getLast().resizeTo(budget.getCapacityBytes(purpose) + smallRoomBytes);
    }
  }

  private void releaseMemory() {
    reservations.forEach(Reservation::release);
    fleet.runFor(Duration.ofSeconds(3));
  }
}
