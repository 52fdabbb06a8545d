package dev.tenure.simulation.port;

import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.port.Turn;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The clocks and one event loop of a process. The log's loop stands for the process, and ends,
 * suspends and configures the shards' loops with itself. Every callback of a port reaches the core
 * through {@link #post}, so a process that has ended runs nothing and a suspended one runs it late.
 */
public final class SimulatedProcess implements Scheduler {
  private static final int MAX_TASKS_PER_ITERATION = 1_000_000;

  private final World world;
  private final String name;
  private long monotonicOffsetNanos;
  private final ArrayDeque<Runnable> backlog = new ArrayDeque<>();
  private final ArrayDeque<Turn> turns = new ArrayDeque<>();
  private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();
  private final SimulatedProcess root;
  private final List<SimulatedProcess> shardLoops = new ArrayList<>();
  private @Nullable SimulatedProcess runningLoop;
  private long wallOffsetMillis;
  private long outvotedOffsetMillis;
  private double slowTurnRate;
  private boolean isAlive = true;
  private boolean isSuspended;
  private int stallCount;
  private boolean isTurnOnLoop;
  private boolean isIterationEndScheduled;
  private long lastQueuedTaskNanos;
  private int stepCallCount;
  private int maxStepCallCount;

  public SimulatedProcess(World world, String name) {
    this.world = world;
    this.name = name;
    this.root = this;
    // As with System.nanoTime, the origin is arbitrary and may be negative.
    this.monotonicOffsetNanos = world.getRandom().nextLong(-1L << 50, 1L << 50);
  }

  private SimulatedProcess(SimulatedProcess root) {
    this.world = root.world;
    this.name = root.name + "/" + root.shardLoops.size();
    this.root = root;
  }

  public SimulatedProcess addShardLoop() {
    shardLoops.add(new SimulatedProcess(this));
    return shardLoops.getLast();
  }

  public List<SimulatedProcess> getShardLoops() {
    return Collections.unmodifiableList(shardLoops);
  }

  public boolean isAlive() {
    return root.isAlive;
  }

  public void terminate() {
    isAlive = false;
  }

  /** Stops all loops while the clocks go on. */
  public void suspend() {
    isSuspended = true;
  }

  /** Continues the loops. Late timers and I/O completions then run in their original order. */
  public void resume() {
    isSuspended = false;
    runBacklogs();
  }

  /** Stops this loop alone, and returns what continues it. */
  public Runnable stall() {
    stallCount++;
    return () -> {
      stallCount--;
      runBacklogs();
    };
  }

  private void runBacklogs() {
    var loops = new ArrayList<>(shardLoops);
    loops.add(this);
    Collections.shuffle(loops, world.getRandom());
    for (SimulatedProcess loop : loops) {
      while (!loop.backlog.isEmpty() && !loop.isStopped()) {
        loop.runTask(loop.backlog.remove());
      }
    }
  }

  private boolean isStopped() {
    return stallCount > 0 || root.isSuspended;
  }

  public void setWallOffsetMillis(long offsetMillis) {
    wallOffsetMillis = offsetMillis;
  }

  /** Sets how far the machine's own clock is ahead of the time that the node follows. */
  public void setOutvotedOffsetMillis(long offsetMillis) {
    outvotedOffsetMillis = offsetMillis;
  }

  /** Advances this process's clocks alone, as if the running step had computed for that long. */
  public void addComputeMillis(long millis) {
    root.wallOffsetMillis += millis;
    root.monotonicOffsetNanos += millis * 1_000_000;
  }

  /** Sets the share of turns that block, and so leave the loop and complete later. */
  public void setSlowTurnRate(double rate) {
    slowTurnRate = rate;
  }

  /** Runs {@code task} on this process's loop after {@code delayNanos}. */
  public void post(long delayNanos, Runnable task) {
    world.schedule(delayNanos, () -> runTask(task));
  }

  /** Runs {@code task} on this process's loop now, or when it resumes. */
  public void runTask(Runnable task) {
    if (isAlive() && isStopped()) {
      backlog.add(task);
    } else if (isAlive()) {
      SimulatedProcess outerLoop = root.runningLoop;
      root.runningLoop = this;
      stepCallCount = 0;
      try {
        task.run();
        maxStepCallCount = Math.max(maxStepCallCount, stepCallCount);
      } catch (RuntimeException e) {
        throw new AssertionError("exception on the loop of " + name + ": " + e, e);
      } finally {
        root.runningLoop = outerLoop;
      }
    }
  }

  /**
   * Returns the most work of one task or iteration so far. Its unit is a call of the clock or of a
   * port, which every visit of an object or a socket makes.
   */
  public int getMaxStepCallCount() {
    return maxStepCallCount;
  }

  @Override
  public long getMonotonicNanos() {
    stepCallCount++;
    return world.getNowNanos() + root.monotonicOffsetNanos;
  }

  @Override
  public long getWallMillis() {
    return world.getWallMillis() + root.wallOffsetMillis;
  }

  @Override
  public long getMachineMillis() {
    return getWallMillis() + root.outvotedOffsetMillis;
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    checkThread();
    var timer = new Timer(task);
    timer.event = world.schedule(delayNanos, () -> runTask(timer));
    return timer;
  }

  @Override
  public void execute(Runnable task) {
    long nowNanos = world.getNowNanos();
    lastQueuedTaskNanos = Math.max(lastQueuedTaskNanos, nowNanos + world.drawNanos(0.002, 0.2));
    post(lastQueuedTaskNanos - nowNanos, task);
  }

  @Override
  public void defer(Runnable task) {
    checkThread();
    deferredTasks.add(task);
    scheduleIterationEnd();
  }

  @Override
  public <T> void runInBackground(Supplier<T> work, Consumer<T> onResult) {
    long delayNanos = world.drawNanos(0.02, world.drawChance(root.slowTurnRate) ? 500 : 3);
    post(delayNanos, () -> onResult.accept(work.get()));
  }

  @Override
  public void submitTurn(Turn turn) {
    checkThread();
    turns.add(turn);
    scheduleIterationEnd();
  }

  /** Only a turn that has left its loop can run the simulation meanwhile. */
  @Override
  public void blockTurnUntil(BooleanSupplier condition, long timeoutNanos) {
    if (!isTurnOnLoop) {
      world.getQueue().runUntil(condition, timeoutNanos);
    }
  }

  /** The delay lets events that arrive close together share one batch. */
  private void scheduleIterationEnd() {
    if (!isIterationEndScheduled) {
      isIterationEndScheduled = true;
      post(world.getRandom().nextLong(1_000, 60_000), this::endIteration);
    }
  }

  /** Fails if another loop of this process is running, which would be a data race. */
  void checkThread() {
    stepCallCount++;
    if (root.runningLoop != null && !equals(root.runningLoop)) {
      throw new AssertionError("loop " + root.runningLoop + " uses a port of loop " + this);
    }
  }

  private void endIteration() {
    for (int count = 0; isAlive() && !(turns.isEmpty() && deferredTasks.isEmpty()); count++) {
      if (count > MAX_TASKS_PER_ITERATION) {
        throw new IllegalStateException("livelock: deferred tasks keep adding tasks");
      } else if (turns.isEmpty()) {
        deferredTasks.remove().run();
      } else {
        runTurn(turns.remove());
      }
    }
    isIterationEndScheduled = false;
  }

  private void runTurn(Turn turn) {
    long dispatchNanos = world.getNowNanos();
    if (!turn.isSlow() && !world.drawChance(root.slowTurnRate)) {
      isTurnOnLoop = true;
      world.runTurn(dispatchNanos, turn::run);
      isTurnOnLoop = false;
      turn.complete();
      return;
    }
    world.countEvent(name, "simulated_slow_turn");
    long durationNanos = world.drawNanos(2, turn.isSlow() ? 5 : 1500);
    turn.handleDetached(() -> {});
    // A scenario's handler may block beyond the duration, by running the simulation itself.
    var remainingCount = new AtomicInteger(2);
    Runnable completeIfLast =
        () -> {
          if (remainingCount.decrementAndGet() == 0) {
            turn.complete();
          }
        };
    post(
        world.getRandom().nextLong(durationNanos),
        () -> {
          world.runTurn(dispatchNanos, turn::run);
          completeIfLast.run();
        });
    post(durationNanos, completeIfLast);
  }

  @Override
  public String toString() {
    return name;
  }

  /** Can be cancelled also while it waits in the backlog of a suspended process. */
  private static final class Timer implements Runnable, Cancellable {
    private final Runnable task;
    private Cancellable event = Cancellable.NONE;
    private boolean isCancelled;

    Timer(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (!isCancelled) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      isCancelled = true;
      event.cancel();
    }
  }
}
