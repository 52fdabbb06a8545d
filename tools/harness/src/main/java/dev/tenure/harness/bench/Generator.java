package dev.tenure.harness.bench;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * One generator thread. It runs its own event loop between scheduled writes, so that a write needs
 * no handover to another thread, and an answer no wake-up.
 *
 * <p>All generators pass the phases together: set-up, load, delivery to subscribers, read-back.
 */
final class Generator {
  private static final int SET_UP_CONCURRENCY = 64;
  private static final int READ_BACK_CONCURRENCY = 16;
  private static final int MAX_WRITES_PER_ITERATION = 1024;
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** With the kernel's timer slack of 50 µs, a thread that keeps up iterates every 0.25 ms. */
  private static final long TICK_NANOS = 200_000;

  /** Bounds the memory of an open loop against a stalled cluster to about 150 MB a thread. */
  private static final int MAX_PENDING_WRITES = 400_000;

  /**
   * An open loop if {@code writesPerSecond} is positive; otherwise {@code inFlightCount} applies.
   */
  record Pace(double writesPerSecond, int inFlightCount) {}

  /** Times in {@link System#nanoTime} terms. */
  record Schedule(long loadStartNanos, long measurementStartNanos, long endNanos) {}

  private final LoadOptions options;
  private final LoadContext context;
  private final Workload workload;
  private final Pace pace;

  Generator(LoadOptions options, LoadContext context, Workload workload, Pace pace) {
    this.options = options;
    this.context = context;
    this.workload = workload;
    this.pace = pace;
  }

  List<Board> getBoards() {
    return workload.getBoards();
  }

  LoadStatistics getStatistics() {
    return context.statistics;
  }

  /**
   * Runs all phases. A failure terminates {@code phaser}, which ends the other generators too.
   *
   * @param schedule completed after the first phase
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The loop's termination is polled.
  void run(Phaser phaser, CompletableFuture<Schedule> schedule) {
    context.eventLoop.setOwningThread(Thread.currentThread());
    try {
      setUp();
      if (passBarrier(phaser)) {
        while (!schedule.isDone()) {
          context.runEventLoop(POLL_NANOS);
        }
        generateLoad(schedule.join(), phaser);
        runUntil(() -> context.pendingWriteCount == 0);
      }
      if (passBarrier(phaser)) {
        checkSubscribers();
      }
      if (passBarrier(phaser) && !options.skipReadBack) {
        readBack();
      }
      passBarrier(phaser);
    } finally {
      phaser.forceTermination();
      List.copyOf(context.openParticipants).forEach(Participant::close);
      workload.close();
      context.eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
      while (!context.eventLoop.isTerminated()) {
        context.eventLoop.runNow();
      }
    }
  }

  private void setUp() {
    var tasks = new TaskQueue(SET_UP_CONCURRENCY);
    workload.addSetUpTasks(tasks);
    BooleanSupplier isFinished =
        () -> hasViolations() || (tasks.poll() && context.pendingWriteCount == 0);
    if (!runUntil(isFinished)) {
      throw new LoadFailedException(
          "no board could be opened within %d s through %s; the last disconnect was: %s"
              .formatted(
                  options.timeout.toSeconds(),
                  context.nodeUrls.get(),
                  context.lastDisconnectReason));
    }
    if (hasViolations()) {
      throw new LoadFailedException(context.statistics.violationDescriptions.getFirst());
    }
  }

  private void generateLoad(Schedule schedule, Phaser phaser) {
    context.setMeasurementWindow(schedule.measurementStartNanos(), schedule.endNanos());
    while (System.nanoTime() < schedule.loadStartNanos()) {
      context.runEventLoop(POLL_NANOS);
    }
    boolean openLoop = pace.writesPerSecond() > 0;
    double intervalNanos = 1e9 / pace.writesPerSecond();
    // A random phase keeps the threads from sending at the same instants.
    double intervalCount = context.random.nextDouble();
    long dueNanos = schedule.loadStartNanos();
    long maintenanceDueNanos = dueNanos;
    while (dueNanos < schedule.endNanos() && !phaser.isTerminated()) {
      long nowNanos = System.nanoTime();
      for (int count = 0; count < MAX_WRITES_PER_ITERATION; count++) {
        if (openLoop && dueNanos <= nowNanos && dueNanos < schedule.endNanos()) {
          sendScheduledWrite(dueNanos, nowNanos);
          intervalCount += 1.0 / context.getRateFactor(dueNanos);
          dueNanos = schedule.loadStartNanos() + (long) (intervalCount * intervalNanos);
        } else if (context.pendingWriteCount < pace.inFlightCount()) {
          workload.sendWrite(nowNanos);
        } else {
          break;
        }
      }
      if (!openLoop) {
        dueNanos = nowNanos;
      }
      runEventLoop(nowNanos);
      if (nowNanos >= maintenanceDueNanos) {
        maintenanceDueNanos = nowNanos + POLL_NANOS;
        workload.maintainBoards(nowNanos - schedule.loadStartNanos());
      }
    }
  }

  private void sendScheduledWrite(long dueNanos, long nowNanos) {
    if (context.pendingWriteCount >= MAX_PENDING_WRITES) {
      context.statistics.increment(Counter.SKIPPED_WRITES);
    } else {
      context.recordSendLag(dueNanos, nowNanos);
      context.unservedWriteCount++;
      workload.sendWrite(dueNanos);
    }
  }

  /** An open loop sleeps on a timer and not on its sockets, so the servers pay for no wake-up. */
  private void runEventLoop(long iterationStartNanos) {
    boolean openLoop = pace.writesPerSecond() > 0;
    if (!openLoop && context.pendingWriteCount >= pace.inFlightCount()) {
      context.runEventLoop(POLL_NANOS);
      return;
    }
    boolean hasInput = context.runEventLoop(0);
    if (!hasInput && openLoop && options.pacing == LoadOptions.Pacing.SLEEP) {
      LockSupport.parkNanos(iterationStartNanos + TICK_NANOS - System.nanoTime());
    }
  }

  private void checkSubscribers() {
    var unsettled = new ArrayDeque<>(workload.getBoards());
    runUntil(
        () -> {
          unsettled.removeIf(board -> board.isQuiescent(context));
          return unsettled.isEmpty();
        });
    for (Board board : workload.getBoards()) {
      board.checkSubscribers(context);
      if (options.faultOffset != null && !board.getParticipants().isEmpty()) {
        context.statistics.failovers.add(
            board.failover.createResult(board.getName(), board.filledBytes));
      }
    }
  }

  private void readBack() {
    var tasks = new TaskQueue(READ_BACK_CONCURRENCY);
    for (Board board : workload.getBoardsToReadBack()) {
      tasks.add(onFinished -> board.readBack(context, onFinished));
    }
    if (!runUntil(tasks::poll)) {
      context.statistics.recordViolation(
          "boards could not be read back within " + options.timeout.toSeconds() + " s");
    }
  }

  /** Returns false if nothing arrived for the length of the timeout. */
  private boolean runUntil(BooleanSupplier condition) {
    long lastProgressCount = -1;
    long deadlineNanos = 0;
    while (!condition.getAsBoolean()) {
      if (context.progressCount != lastProgressCount) {
        lastProgressCount = context.progressCount;
        deadlineNanos = System.nanoTime() + options.timeout.toNanos();
      } else if (System.nanoTime() > deadlineNanos) {
        return false;
      }
      context.runEventLoop(POLL_NANOS);
    }
    return true;
  }

  /** Serves the sockets until all generators have arrived. Returns false if one has failed. */
  private boolean passBarrier(Phaser phaser) {
    int phase = phaser.arrive();
    while (phase >= 0 && phaser.getPhase() == phase) {
      context.runEventLoop(POLL_NANOS);
    }
    return !phaser.isTerminated();
  }

  private boolean hasViolations() {
    return context.statistics.getCount(Counter.VIOLATIONS) > 0;
  }
}
