package dev.tenure.simulation;

import static dev.tenure.core.memory.MemoryPurpose.HANDLER;
import static dev.tenure.core.memory.MemoryPurpose.LOAD;
import static dev.tenure.core.memory.MemoryPurpose.LOG;
import static dev.tenure.core.memory.MemoryPurpose.REQUEST;
import static dev.tenure.core.memory.MemoryPurpose.RESPONSE;
import static dev.tenure.core.memory.MemoryPurpose.STATE;
import static dev.tenure.core.memory.MemoryPurpose.TASK;
import static dev.tenure.core.memory.MemoryPurpose.UNTRACKED;
import static dev.tenure.core.memory.MemoryPurpose.UPLOAD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.port.Scheduler;
import dev.tenure.simulation.port.SimulatedProcess;
import dev.tenure.simulation.port.World;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The budget's rules, with accounts on two loops. */
class MemoryBudgetTest {
  private static final long MEGABYTE = 1_000_000;

  private final World world = new World(1, null);
  private final MemoryBudget budget = new MemoryBudget(1000 * MEGABYTE);
  private final SimulatedProcess secondLoop = new SimulatedProcess(world, "second");
  private final MemoryAccount first =
      new MemoryAccount(budget, new SimulatedProcess(world, "first"));
  private final MemoryAccount second = new MemoryAccount(budget, secondLoop);
  private final List<String> events = new ArrayList<>();

  @Test
  void keepsAShareForReplicationAndForEachStage() {
    assertThat(fillPurpose(HANDLER)).isLessThan(700 * MEGABYTE);

    assertThat(budget.tryReserve(LOG, 190 * MEGABYTE)).isTrue();
    assertThat(budget.tryReserve(RESPONSE, 40 * MEGABYTE)).isTrue();
    assertThat(budget.tryReserve(REQUEST, 30 * MEGABYTE)).isTrue();
    assertThat(budget.getAvailableBytes(MemoryPurpose.SMALL_INPUT)).isPositive();
    assertThat(budget.isOverLimit()).isFalse();
  }

  @Test
  void grantsLargeReservationsInOrderAndSmallOnesAtOnce() {
    fillPurpose(HANDLER);
    reserve(first, "larger", HANDLER, 50);
    reserve(second, "smaller", HANDLER, 10);

    release(HANDLER, 20);
    assertThat(events).isEmpty();
    assertThat(budget.tryReserve(HANDLER, MEGABYTE)).isFalse();
    assertThat(second.tryReserve(HANDLER, 1000)).isTrue();
    release(HANDLER, 31);
    assertThat(events).containsExactly("larger");
    release(HANDLER, 10);
    assertThat(events).containsExactly("larger", "smaller");
  }

  @Test
  void resumesAWaiterOnItsOwnLoopAndOnlyOnce() {
    fillPurpose(HANDLER);
    reserve(second, "waiter", HANDLER, 10);
    secondLoop.suspend();

    release(HANDLER, 10);
    runFor(Duration.ofMinutes(1));
    assertThat(events).isEmpty();
    secondLoop.resume();
    runFor(Duration.ofMinutes(1));

    assertThat(events).containsExactly("waiter");
  }

  @Test
  void asksForAnEvictionWithoutHoldingUpOthersAndThenRefuses() {
    budget.addBytes(STATE, 500 * MEGABYTE);
    reserve(first, "large board", LOAD, 200);
    reserve(first, "small board", LOAD, 20);

    assertThat(events).containsExactly("small board");
    assertThat(budget.getEvictionBytes()).isBetween(100 * MEGABYTE, 110 * MEGABYTE);
    runFor(Duration.ofSeconds(11));
    assertThat(events.getLast()).startsWith("overloaded: large board needs 200000000 bytes");
    assertThat(budget.getEvictionBytes()).isZero();
  }

  @Test
  void refusesAtOnceWhatCanNeverFit() {
    reserve(first, "board", LOAD, 700);

    assertThat(events).singleElement().asString().contains("700000000", "budget of 1000000000");
  }

  @Test
  void takesFromTheBudgetOnlyWhenAnAccountsSpareBytesRunOut() {
    first.tryReserve(REQUEST, 500);
    long takenBytes = budget.getUsedBytes(REQUEST);

    for (int count = 0; count < 100; count++) {
      assertThat(first.tryReserve(REQUEST, 500)).isTrue();
    }
    assertThat(budget.getUsedBytes(REQUEST)).isEqualTo(takenBytes);
    first.addBytes(REQUEST, 5 * MEGABYTE);
    first.release(REQUEST, 5 * MEGABYTE + 101 * 500);
    assertThat(budget.getUsedBytes(REQUEST))
        .isEqualTo(first.getSpareBytes(REQUEST))
        .isLessThan(MEGABYTE);
  }

  @Test
  void neverGrantsConcurrentThreadsMoreThanItsCapacity() {
    var heldBytes = new AtomicLong();
    var peakBytes = new AtomicLong();
    long byteCount = 300 * MEGABYTE;

    IntStream.range(0, 200_000)
        .parallel()
        .filter(_ -> budget.tryReserve(HANDLER, byteCount))
        .forEach(
            _ -> {
              peakBytes.accumulateAndGet(heldBytes.addAndGet(byteCount), Math::max);
              heldBytes.addAndGet(-byteCount);
              budget.addBytes(HANDLER, -byteCount);
            });

    assertThat(peakBytes.get()).isBetween(byteCount, budget.getCapacityBytes(HANDLER));
    assertThat(budget.getUsedBytes(HANDLER)).isZero();
  }

  @Test
  void leavesHalfOfAPoolToWorkThatDoesNotWaitForALongLivedPurpose() {
    long uploadBytes = fillPurpose(UPLOAD);
    long taskBytes = fillPurpose(TASK);
    reserve(first, "upload", UPLOAD, 4);
    reserve(first, "task", TASK, 4);

    assertThat(uploadBytes).isBetween(100 * MEGABYTE, 125 * MEGABYTE);
    assertThat(budget.isUnderPressure()).isFalse();
    assertThat(budget.tryReserve(REQUEST, 100 * MEGABYTE)).isTrue();
    assertThat(budget.tryReserve(HANDLER, taskBytes / 2)).isTrue();
    assertThat(events).isEmpty();
    release(TASK, 300);
    assertThat(events).containsExactly("task");
  }

  @Test
  void evictsStatesAndRefusesGrowthForUntrackedMemory() {
    budget.addBytes(STATE, 300 * MEGABYTE);
    assertThat(budget.allowsGrowth(10 * MEGABYTE, MEGABYTE)).isTrue();

    budget.addBytes(UNTRACKED, 300 * MEGABYTE);

    assertThat(budget.allowsGrowth(10 * MEGABYTE, MEGABYTE)).isFalse();
    assertThat(budget.getEvictionBytes()).isPositive();
    assertThat(budget.getStateBytes()).isEqualTo(300 * MEGABYTE);
  }

  @Test
  void servesTheLogWhileAnotherThreadIsSuspendedInsideAGrant() throws Exception {
    var isGranting = new CompletableFuture<Boolean>();
    var mayResume = new CompletableFuture<Boolean>();
    var suspendingLoop =
        (Scheduler)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Scheduler.class},
                (_, method, _) ->
                    (method.getName().equals("execute") && isGranting.complete(true))
                        ? mayResume.join()
                        : null);
    fillPurpose(HANDLER);
    reserve(new MemoryAccount(budget, suspendingLoop), "waiter", HANDLER, 10);
    Thread.ofPlatform().daemon().start(() -> budget.addBytes(HANDLER, -10 * MEGABYTE));
    isGranting.join();

    try {
      CompletableFuture.runAsync(() -> budget.addBytes(LOG, MEGABYTE)).get(1, TimeUnit.MINUTES);
    } finally {
      mayResume.complete(true);
    }

    assertThat(budget.getUsedBytes(LOG)).isEqualTo(MEGABYTE);
  }

  private long fillPurpose(MemoryPurpose purpose) {
    return Stream.generate(() -> budget.tryReserve(purpose, MEGABYTE))
            .takeWhile(isReserved -> isReserved)
            .count()
        * MEGABYTE;
  }

  private void reserve(MemoryAccount account, String name, MemoryPurpose purpose, int megabytes) {
    account.reserve(
        name,
        purpose,
        megabytes * MEGABYTE,
        _ -> events.add(name),
        error -> events.add(error.code() + ": " + error.message()));
  }

  private void release(MemoryPurpose purpose, int megabytes) {
    budget.addBytes(purpose, -megabytes * MEGABYTE);
    runFor(Duration.ofMillis(100));
  }

  private void runFor(Duration duration) {
    world.getQueue().runUntil(() -> false, duration.toNanos());
  }
}
