package dev.tenure.node.loop;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A loop in a {@link LoopPool}.
 *
 * <p>Invariant: only the thread that has claimed it runs an iteration, and the claim orders the
 * loop's memory between threads. {@link #worker} only says which thread polls it.
 *
 * <p>Thread: any.
 */
abstract class PooledLoop {
  enum Result {
    IDLE,
    HAS_WORK,
    /** A turn has kept the thread, and {@link #replaceThread} has started another. */
    THREAD_LOST,
    TERMINATED
  }

  private final AtomicReference<@Nullable LoopWorker> runner = new AtomicReference<>();
  private volatile @Nullable LoopWorker worker;
  private volatile long busyNanosTotal;
  private volatile long cpuNanosTotal;
  private volatile double cpuUtilization;
  private volatile LongSupplier pacingInterval =
      () -> IterationPacer.computePoolIntervalNanos(getPoolThreadCount(), cpuUtilization);

  /** Returns the descriptor that is readable while a socket has input, or -1 if there is none. */
  abstract int getPollDescriptor();

  /** Returns the time until an iteration has something to do without input from a socket. */
  abstract long getIdleNanos(long nowNanos);

  abstract Result runIteration(boolean readsSockets);

  final long getPacingIntervalNanos() {
    return pacingInterval.getAsLong();
  }

  final void paceAsLogOf(PooledLoop shard) {
    pacingInterval =
        () ->
            IterationPacer.computeLogIntervalNanos(
                shard.getPoolThreadCount(), shard.cpuUtilization);
  }

  final void setCpuUtilization(double utilization) {
    cpuUtilization = utilization;
  }

  final double getCpuUtilization() {
    return cpuUtilization;
  }

  private int getPoolThreadCount() {
    LoopWorker current = worker;
    return current == null ? 0 : current.getPoolThreadCount();
  }

  /** Follows a task for the loop. It costs a system call only if the loop's thread is blocked. */
  final void wakeUp() {
    LoopWorker current = worker;
    if (current != null) {
      current.wakeUp();
    }
  }

  /** Continues the thread of the running iteration, which a turn keeps, on a new one. */
  final void replaceThread() {
    Objects.requireNonNull(runner.getAndSet(null)).startThread();
    wakeUp();
  }

  final boolean tryClaim(LoopWorker claimant) {
    return runner.compareAndSet(null, claimant);
  }

  final void releaseClaim(LoopWorker claimant, long busyNanos, long cpuNanos) {
    long previousTotal = busyNanosTotal;
    busyNanosTotal = previousTotal + busyNanos;
    long previousCpuTotal = cpuNanosTotal;
    cpuNanosTotal = previousCpuTotal + cpuNanos;
    runner.set(null);
    if (!claimant.equals(worker)) {
      wakeUp();
    }
  }

  final @Nullable LoopWorker getRunner() {
    return runner.get();
  }

  final void setWorker(LoopWorker newWorker) {
    worker = newWorker;
  }

  final long getCpuNanosTotal() {
    return cpuNanosTotal;
  }

  final long getBusyNanosTotal() {
    return busyNanosTotal;
  }
}
