package dev.tenure.node.loop;

import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.port.Turn;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import io.netty.util.internal.ThreadExecutorMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A loop that runs a part of the core: the log or a shard. One iteration handles socket events,
 * tasks from other threads and timers, then deferred tasks, turns, the tasks that those defer, and
 * flushes.
 *
 * <p>Invariant: one thread of a {@link LoopPool} owns the loop for an iteration. Turns run only at
 * the top level of an iteration, so that the loop can move to another thread while one of them
 * blocks.
 *
 * <p>Thread: {@link #execute}, {@link #startOperation}, {@link #close} and the clocks are safe on
 * any thread. Everything else is called on the loop.
 */
public final class CoreLoop implements Scheduler, Executor, AutoCloseable {
  /** EX_SOFTWARE of sysexits.h. */
  private static final int FATAL_EXIT_CODE = 70;

  private static final int MAX_DEFERRED_TASKS_PER_ITERATION = 100_000;

  /** The threads for slow turns, of all loops of a pool. */
  private static final int MAX_SLOW_TURN_COUNT = 1024;

  private static final long MAX_DELAY_NANOS = Long.MAX_VALUE / 4;
  private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long CLOSE_TIMEOUT_SECONDS = 5;

  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private volatile LongSupplier wallClock = System::currentTimeMillis;
  private final Queue<Runnable> flushTasks = new ArrayDeque<>();
  private final PhaseTimer phaseTimer = new PhaseTimer();
  private final ReadPacer readPacer = new ReadPacer();

  private final String name;
  private final Consumer<Throwable> onFatalError;
  private final TransferableEventLoop eventLoop;
  private final TurnRunner turnRunner;
  private final SharedThreads threads;
  private final Iterations iterations;

  /** The thread of the running iteration. Between iterations, one whose turn has overrun. */
  private @Nullable Thread owner;

  private long iterationTotal;

  /**
   * The counters of the loop.
   *
   * @param offLoopTurnCount turns that run on another thread now
   * @param detachedTurnTotal turns that overran on the loop thread
   */
  public record Status(
      long iterationTotal, long busyNanosTotal, int offLoopTurnCount, long detachedTurnTotal) {
    public Status add(Status other) {
      return new Status(
          iterationTotal + other.iterationTotal,
          busyNanosTotal + other.busyNanosTotal,
          offLoopTurnCount + other.offLoopTurnCount,
          detachedTurnTotal + other.detachedTurnTotal);
    }
  }

  private CoreLoop(
      String name, Consumer<Throwable> onFatalError, SharedThreads threads, int loopCount) {
    this.threads = threads;
    this.name = name;
    this.onFatalError = onFatalError;
    eventLoop = new TransferableEventLoop(this::wakeUp);
    iterations = new Iterations(eventLoop.getPollDescriptor());
    turnRunner =
        new TurnRunner(
            name,
            eventLoop,
            threads.watchdog().addMonitor(this::replaceThread),
            this::fail,
            Math.ceilDiv(MAX_SLOW_TURN_COUNT, loopCount));
  }

  /** Starts a loop on a daemon thread. An exception that reaches it halts the process. */
  public static CoreLoop start(String name) {
    return start(name, CoreLoop::haltProcess);
  }

  /** Starts a loop that reports an exception to {@code onFatalError} and then terminates. */
  public static CoreLoop start(String name, Consumer<Throwable> onFatalError) {
    return startPool(name, 1, 1, onFatalError, SharedThreads.start(onFatalError)).getFirst();
  }

  /**
   * Starts loops that share a pool, and this loop's other threads, which end with the first loop.
   */
  List<CoreLoop> startSiblings(String siblingName, int loopCount, int maxThreadCount) {
    return startPool(siblingName, loopCount, maxThreadCount, onFatalError, threads);
  }

  private static List<CoreLoop> startPool(
      String name,
      int loopCount,
      int maxThreadCount,
      Consumer<Throwable> onFatalError,
      SharedThreads threads) {
    List<CoreLoop> loops =
        Stream.generate(() -> new CoreLoop(name, onFatalError, threads, loopCount))
            .limit(loopCount)
            .toList();
    var pool =
        new LoopPool(
            name,
            loops.stream().map(loop -> loop.iterations).toList(),
            maxThreadCount,
            threads.watchdog()::wakeUp,
            onFatalError);

    threads.watchdog().addPool(pool);
    pool.start();
    return loops;
  }

  private static void haltProcess(Throwable error) {
    try {
      LoggerFactory.getLogger(CoreLoop.class).error("Halting after an internal error", error);
    } finally {
      Runtime.getRuntime().halt(FATAL_EXIT_CODE);
    }
  }

  private void wakeUp() {
    iterations.wakeUp();
  }

  private void replaceThread() {
    eventLoop.setOwner(null);
    iterations.deadlineNanos = System.nanoTime();
    iterations.replaceThread();
  }

  /** The loop as its pool sees it. */
  private final class Iterations extends PooledLoop {
    private final int pollDescriptor;
    private volatile long deadlineNanos = System.nanoTime();

    Iterations(int pollDescriptor) {
      this.pollDescriptor = pollDescriptor;
    }

    @Override
    int getPollDescriptor() {
      return pollDescriptor;
    }

    @Override
    long getIdleNanos(long nowNanos) {
      return eventLoop.hasTasks() ? 0 : deadlineNanos - nowNanos;
    }

    @Override
    PooledLoop.Result runIteration(boolean readsSockets) {
      Thread previousOwner = owner;
      owner = Thread.currentThread();
      eventLoop.setOwner(owner);
      // Netty's allocator keeps per-thread buffers only for threads that are mapped to a loop.
      ThreadExecutorMap.setCurrentExecutor(eventLoop);
      try {
        if (previousOwner != null) {
          previousOwner.setName(name + "-detached-turn");
          turnRunner.detachRunningTurn(previousOwner);
        }
        if (!runPhases(readsSockets)) {
          return PooledLoop.Result.THREAD_LOST;
        }
      } catch (Throwable e) {
        fail(e);
        return terminate();
      }
      if (eventLoop.isShuttingDown()) {
        return terminate();
      }
      boolean hasWork = turnRunner.hasTurns() || !deferredTasks.isEmpty() || !flushTasks.isEmpty();
      deadlineNanos =
          System.nanoTime() + (hasWork ? 0 : eventLoop.getTimerDelayNanos(MAX_IDLE_NANOS));
      owner = null;
      eventLoop.setOwner(null);
      return hasWork ? PooledLoop.Result.HAS_WORK : PooledLoop.Result.IDLE;
    }
  }

  /** Returns false if a turn has kept the thread. */
  private boolean runPhases(boolean readsSockets) {
    long startNanos = System.nanoTime();
    boolean hasBacklog =
        turnRunner.hasTurns() || !flushTasks.isEmpty() || eventLoop.isInsideBatch();
    boolean isReading = readsSockets && readPacer.isReadDue(hasBacklog, startNanos);
    int socketCount = eventLoop.runEvents(isReading);
    long inputEndNanos = System.nanoTime();

    if (isReading) {
      readPacer.recordRead(startNanos, inputEndNanos, socketCount);
    }
    // Deferred tasks submit the turns for the input that has just arrived.
    runTasks(deferredTasks, MAX_DEFERRED_TASKS_PER_ITERATION);
    if (turnRunner.hasTurns() && !turnRunner.runTurns()) {
      return false;
    }
    runTasks(deferredTasks, MAX_DEFERRED_TASKS_PER_ITERATION);
    long handlersEndNanos = System.nanoTime();
    runTasks(flushTasks, flushTasks.size());
    long endNanos = System.nanoTime();
    phaseTimer.recordIteration(
        inputEndNanos - startNanos,
        handlersEndNanos - inputEndNanos,
        endNanos - handlersEndNanos,
        endNanos);
    iterationTotal++;
    return true;
  }

  private PooledLoop.Result terminate() {
    if (!eventLoop.inEventLoop()) {
      return PooledLoop.Result.THREAD_LOST;
    }
    turnRunner.stop();
    eventLoop.terminate();
    threads.stop();
    return PooledLoop.Result.TERMINATED;
  }

  private static void runTasks(Queue<Runnable> tasks, int maxCount) {
    Runnable task;
    for (int count = 0; count < maxCount && (task = tasks.poll()) != null; count++) {
      task.run();
    }
  }

  /** Reports an exception from the core that a caller, such as a Netty pipeline, would swallow. */
  public void fail(Throwable error) {
    onFatalError.accept(error);
    eventLoop.shutdown();
  }

  /** Queues {@code task} for the loop without a lock, and wakes the loop only if it is waiting. */
  @Override
  public void execute(Runnable task) {
    eventLoop.execute(task);
  }

  /** Starts a callback-style {@code operation} on the loop, and returns its future result. */
  public <T> CompletableFuture<T> startOperation(Consumer<Consumer<T>> operation) {
    var result = new CompletableFuture<T>();
    execute(() -> operation.accept(result::complete));
    return result;
  }

  /** Returns the Netty view of this loop, for channels that the loop thread serves itself. */
  public EventLoop getEventLoop() {
    return eventLoop;
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public long getWallMillis() {
    return wallClock.getAsLong();
  }

  @Override
  public long getMachineMillis() {
    return System.currentTimeMillis();
  }

  /** Any thread may call this. */
  public void setWallClock(LongSupplier clock) {
    wallClock = clock;
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    ScheduledFuture<?> timer =
        eventLoop.schedule(
            () -> runGuarded(task),
            Math.clamp(delayNanos, 1, MAX_DELAY_NANOS),
            TimeUnit.NANOSECONDS);
    return () -> timer.cancel(false);
  }

  /** Runs {@code task}, and stops the loop if it throws. */
  public void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (Throwable e) {
      fail(e);
    }
  }

  @Override
  public void defer(Runnable task) {
    deferredTasks.add(task);
  }

  @Override
  public void deferFlush(Runnable task) {
    flushTasks.add(task);
  }

  @Override
  public <T> void runInBackground(Supplier<T> work, Consumer<T> onResult) {
    runInPool(threads.backgroundPool(), work, onResult);
  }

  @Override
  public <T> void runUrgently(Supplier<T> work, Consumer<T> onResult) {
    runInPool(threads.urgentPool(), work, onResult);
  }

  private <T> void runInPool(ExecutorService pool, Supplier<T> work, Consumer<T> onResult) {
    pool.execute(
        () ->
            runGuarded(
                () -> {
                  T result = work.get();
                  execute(() -> onResult.accept(result));
                }));
  }

  @Override
  public void submitTurn(Turn turn) {
    turnRunner.submitTurn(turn);
  }

  @Override
  public void blockTurnUntil(BooleanSupplier condition, long timeoutNanos) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()
        && System.nanoTime() - startNanos < timeoutNanos
        && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2));
    }
  }

  /** Paces this loop, which is alone in its pool, as the log of {@code shard}'s pool. */
  void paceAsLogOf(CoreLoop shard) {
    iterations.paceAsLogOf(shard.iterations);
  }

  /** Sets the busy share of the node's CPUs, from 0 to 1, for pacing. Any thread may call it. */
  public void setCpuUtilization(double utilization) {
    iterations.setCpuUtilization(utilization);
  }

  @Override
  public double getCpuUtilization() {
    return iterations.getCpuUtilization();
  }

  /** Any thread may call it. */
  public void setPhaseListener(PhaseTimer.Listener listener) {
    phaseTimer.setListener(listener);
  }

  public Status getStatus() {
    return new Status(
        iterationTotal,
        phaseTimer.getBusyNanosTotal(),
        turnRunner.getOffLoopTurnCount(),
        turnRunner.getDetachedTurnTotal());
  }

  /** Terminates the loop after the tasks that are already queued, and closes its channels. */
  @Override
  public void close() {
    eventLoop.shutdown();
    if (!eventLoop.inEventLoop()) {
      eventLoop.terminationFuture().awaitUninterruptibly(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
  }
}
