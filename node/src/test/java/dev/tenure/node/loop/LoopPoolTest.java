package dev.tenure.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LoopPoolTest {
  private static final int LOOP_COUNT = 4;

  private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
  private final CoreLoop first = CoreLoop.start("test-log", fatalError::complete);
  private final List<CoreLoop> loops = first.startSiblings("test-shard", LOOP_COUNT, LOOP_COUNT);

  @AfterEach
  void closeLoops() {
    loops.forEach(CoreLoop::close);
    first.close();
    assertThat(fatalError).isNotDone();
  }

  @Test
  void addsThreadsForBusyLoopsAndGivesThemBack() {
    waitForThreadCount(1);
    var isBusy = new AtomicBoolean(true);
    loops.forEach(loop -> loop.execute(() -> keepBusy(loop, isBusy)));
    waitForThreadCount(LOOP_COUNT);

    isBusy.set(false);
    waitForThreadCount(1);
  }

  @Test
  void movesTheOtherLoopsOffAThreadThatStalls() {
    waitForThreadCount(1);
    var release = new CompletableFuture<Boolean>();
    var isStalled = new CompletableFuture<Boolean>();
    loops
        .getFirst()
        .execute(
            () -> {
              isStalled.complete(true);
              release.join();
            });
    isStalled.join();

    for (CoreLoop loop : loops.subList(1, LOOP_COUNT)) {
      assertThat(findThread(loop).getName()).startsWith("test-shard");
    }
    release.complete(true);
  }

  /** The stalled loop is the costliest, so the pool merges the others back onto its thread. */
  @Test
  void keepsTheOtherLoopsRunningThroughoutAStall() throws Exception {
    waitForThreadCount(1);
    var release = new CompletableFuture<Boolean>();
    var isStalled = new CompletableFuture<Boolean>();
    for (int index = 0; index < 100; index++) {
      findThread(loops.getFirst());
      LockSupport.parkNanos(1_000_000);
    }
    loops
        .getFirst()
        .execute(
            () -> {
              isStalled.complete(true);
              release.join();
            });
    isStalled.join();

    try {
      for (int index = 0; index < 30; index++) {
        CoreLoop other = loops.get(1 + index % (LOOP_COUNT - 1));
        CompletableFuture<Boolean> answer = other.startOperation(reply -> reply.accept(true));
        assertThat(answer.get(30, TimeUnit.SECONDS)).isTrue();
        LockSupport.parkNanos(25_000_000);
      }
    } finally {
      release.complete(true);
    }
  }

  /** A thread in a native read is runnable for Java and gains no CPU time, like a preempted one. */
  @Test
  void keepsTheLoopsOfARunnableThreadThatGainsNoCpuTime() throws IOException {
    Pipe pipe = Pipe.open();
    var reader = new CompletableFuture<Thread>();
    try (Pipe.SourceChannel source = pipe.source();
        Pipe.SinkChannel _ = pipe.sink()) {
      var pool =
          new LoopPool(
              "test-waiting",
              List.of(new ReadingLoop(source, reader), new ReadingLoop(source, reader)),
              2,
              () -> {},
              fatalError::complete);
      pool.start();
      while (!reader.join().getStackTrace()[0].getMethodName().equals("read0")) {
        LockSupport.parkNanos(1_000_000);
      }

      pool.splitStalledWorkers();
      pool.splitStalledWorkers();

      assertThat(pool.getActiveThreadCount()).isOne();
    }
  }

  @Test
  void runsEachTaskOnceAndInOrderWhileLoopsMove() {
    var counts = new long[LOOP_COUNT];
    var random = new Random(1);
    int taskCount = 20_000;
    for (int number = 0; number < taskCount; number++) {
      long expectedCount = number;
      for (int index = 0; index < LOOP_COUNT; index++) {
        int loopIndex = index;
        long sleepNanos = random.nextInt(2000) == 0 ? 6_000_000 : 0;
        loops
            .get(index)
            .execute(
                () -> {
                  assertThat(counts[loopIndex]++).isEqualTo(expectedCount);
                  LockSupport.parkNanos(sleepNanos);
                });
      }
      LockSupport.parkNanos(number % 2000 == 0 ? 250_000_000 : 0);
    }

    loops.forEach(LoopPoolTest::findThread);
    assertThat(counts).containsOnly(taskCount);
  }

  @Test
  void reportsAnExceptionOutsideAnIterationAsFatal() {
    var error = new IllegalStateException("cannot poll");
    var reported = new CompletableFuture<Throwable>();
    var loop =
        new PooledLoop() {
          @Override
          int getPollDescriptor() {
            throw error;
          }

          @Override
          long getIdleNanos(long nowNanos) {
            return 0;
          }

          @Override
          Result runIteration(boolean readsSockets) {
            return Result.TERMINATED;
          }
        };

    new LoopPool("test-failing", List.of(loop), 1, () -> {}, reported::complete).start();

    assertThat(reported).succeedsWithin(Duration.ofSeconds(50)).isSameAs(error);
  }

  /** Reads until {@code source} ends, and terminates. */
  private static final class ReadingLoop extends PooledLoop {
    private final Pipe.SourceChannel source;
    private final CompletableFuture<Thread> reader;

    ReadingLoop(Pipe.SourceChannel source, CompletableFuture<Thread> reader) {
      this.source = source;
      this.reader = reader;
    }

    @Override
    int getPollDescriptor() {
      return -1;
    }

    @Override
    long getIdleNanos(long nowNanos) {
      return 0;
    }

    @Override
    Result runIteration(boolean readsSockets) {
      reader.complete(Thread.currentThread());
      try {
        return source.read(ByteBuffer.allocate(1)) < 0 ? Result.TERMINATED : Result.IDLE;
      } catch (IOException e) {
        return Result.TERMINATED;
      }
    }
  }

  private void waitForThreadCount(int expectedCount) {
    while (loops.stream().map(LoopPoolTest::findThread).distinct().count() != expectedCount) {
      LockSupport.parkNanos(5_000_000);
      assertThat(Thread.currentThread().isInterrupted()).isFalse();
    }
  }

  private static Thread findThread(CoreLoop loop) {
    return loop.<Thread>startOperation(reply -> reply.accept(Thread.currentThread())).join();
  }

  private static void keepBusy(CoreLoop loop, AtomicBoolean isBusy) {
    LockSupport.parkNanos(100_000);
    if (isBusy.get()) {
      loop.deferFlush(() -> keepBusy(loop, isBusy));
    }
  }
}
