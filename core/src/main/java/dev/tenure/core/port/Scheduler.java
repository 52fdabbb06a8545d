package dev.tenure.core.port;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The clock and one event loop. A node has one loop for its log, and one for each shard.
 *
 * <p>Thread: the loop's thread owns its part of the core's state, calls its ports, and runs every
 * callback that a port is given. A port never runs a callback inside the call that registers it. An
 * exception that escapes to the loop stops the node.
 */
public interface Scheduler {
  long getMonotonicNanos();

  /** Returns the wall clock, which may jump. It stamps records and triggers alarms. */
  long getWallMillis();

  /** Returns this machine's own wall clock, even if other clocks outvote it. */
  default long getMachineMillis() {
    return getWallMillis();
  }

  /** Returns the recent busy share, from 0 to 1, of the CPUs that the node can use. */
  default double getCpuUtilization() {
    return 0;
  }

  Cancellable schedule(long delayNanos, Runnable task);

  /** Queues {@code task} for this loop. Any thread may call it, and tasks run in order. */
  void execute(Runnable task);

  /**
   * Runs {@code task} after the events or the turns that are ready now, before the loop waits
   * again. This is how output is batched without a delay. Tasks run in order, and include those
   * that a deferred task adds.
   */
  void defer(Runnable task);

  /**
   * Runs {@code task} at the end of this iteration, after the deferred tasks and the turns. If such
   * a task calls this, the loop polls its input first.
   */
  default void deferFlush(Runnable task) {
    schedule(0, task);
  }

  /** Runs CPU-heavy {@code work} on immutable input off the loop, then {@code onResult} on it. */
  <T> void runInBackground(Supplier<T> work, Consumer<T> onResult);

  /** Like {@link #runInBackground}, for work that clients wait for: it has a queue of its own. */
  default <T> void runUrgently(Supplier<T> work, Consumer<T> onResult) {
    runInBackground(work, onResult);
  }

  /**
   * Runs application code. {@link Turn#run} may block or spin without delaying the loop or other
   * turns by more than a few milliseconds. The caller submits one turn per object at a time.
   */
  void submitTurn(Turn turn);

  /**
   * Blocks the calling turn until {@code condition} holds, for at most {@code timeoutNanos}. It may
   * return earlier, as after an interrupt. Thread: a turn.
   */
  default void blockTurnUntil(BooleanSupplier condition, long timeoutNanos) {}
}
