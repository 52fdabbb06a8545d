package dev.tenure.node.loop;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One thread of a {@link LoopPool}. In each round it polls the loops that are assigned to it with
 * one system call, and runs an iteration of those that have work.
 *
 * <p>Thread: its own, except where a method says otherwise.
 */
final class LoopWorker {
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** What a worker reports to its pool. */
  interface Listener {
    void handleRoundStarted(LoopWorker worker);

    void handleRoundEnded(LoopWorker worker, long cpuNanos, long nowNanos);

    void handleLoopTerminated();

    boolean hasLiveLoops();

    int getActiveThreadCount();
  }

  private final Listener listener;
  private final ThreadFactory threadFactory;
  private final IterationPacer pacer = new IterationPacer();
  private final DescriptorPoller poller;
  private final int[] descriptors;
  private final AtomicBoolean isBlocked = new AtomicBoolean();
  private volatile List<PooledLoop> loops = List.of();
  private boolean hasStarted;
  private volatile @Nullable Thread thread;

  /** Incremented at the start and at the end of each round: odd during one. */
  private final AtomicLong roundState = new AtomicLong();

  LoopWorker(Listener listener, ThreadFactory threadFactory, int maxLoopCount) {
    this.listener = listener;
    this.threadFactory = threadFactory;

    poller = DescriptorPoller.create(maxLoopCount);
    descriptors = new int[maxLoopCount];
  }

  /** Any thread may call it. */
  void startThread() {
    threadFactory.newThread(this::runRounds).start();
  }

  /** The first call starts the thread. The caller holds the pool's lock. */
  void assignLoops(List<PooledLoop> newLoops) {
    newLoops.forEach(loop -> loop.setWorker(this));
    loops = newLoops;
    if (!hasStarted) {
      hasStarted = true;
      startThread();
    }
    wakeUp();
  }

  /** Any thread may call it. */
  List<PooledLoop> getLoops() {
    return loops;
  }

  /** Any thread may call it. */
  long getRoundState() {
    return roundState.get();
  }

  /** Any thread may call it. */
  int getPoolThreadCount() {
    return listener.getActiveThreadCount();
  }

  /** Any thread may call it, once the first round has started. */
  Thread getThread() {
    return Objects.requireNonNull(thread);
  }

  /** Any thread may call it. */
  void wakeUp() {
    if (isBlocked.get() && isBlocked.compareAndSet(true, false)) {
      poller.wakeUp();
    }
  }

  private void runRounds() {
    thread = Thread.currentThread();
    // A thread that replaces another starts inside that one's round.
    roundState.addAndGet(roundState.get() % 2);
    boolean hasWork = true;
    long nowNanos = System.nanoTime();
    long cpuNanos = CpuClock.getCurrentThreadNanos();
    while (listener.hasLiveLoops()) {
      if (!hasWork) {
        LockSupport.parkNanos(pacer.getSleepNanos(System.nanoTime(), getPacingIntervalNanos()));
      }
      // Set before the loops are read, so that a change is either seen or followed by a wake-up.
      isBlocked.set(!hasWork);
      List<PooledLoop> polled = loops;
      long waitStartNanos = System.nanoTime();
      int readableMask =
          poller.poll(descriptors, prepareDescriptors(polled, hasWork, waitStartNanos));
      isBlocked.set(false);
      long startNanos = System.nanoTime();
      pacer.recordStart(waitStartNanos, startNanos);
      roundState.incrementAndGet();
      listener.handleRoundStarted(this);
      // A poll that cannot wait is part of the next iteration.
      nowNanos = hasWork ? nowNanos : startNanos;
      hasWork = false;
      long roundStartCpuNanos = cpuNanos;
      for (int index = 0; index < polled.size(); index++) {
        PooledLoop loop = polled.get(index);
        boolean isReadable = (readableMask & (1 << index)) != 0;
        if ((isReadable || loop.getIdleNanos(Math.max(nowNanos, startNanos)) <= 0)
            && loop.tryClaim(this)) {
          PooledLoop.Result result = loop.runIteration(isReadable);
          if (result == PooledLoop.Result.THREAD_LOST) {
            return;
          }
          long iterationStartNanos = nowNanos;
          long iterationStartCpuNanos = cpuNanos;
          nowNanos = System.nanoTime();
          cpuNanos = CpuClock.getCurrentThreadNanos();
          hasWork |= result == PooledLoop.Result.HAS_WORK;
          if (result == PooledLoop.Result.TERMINATED) {
            // It stays claimed, so no thread polls it again.
            listener.handleLoopTerminated();
          } else {
            loop.releaseClaim(
                this, nowNanos - iterationStartNanos, cpuNanos - iterationStartCpuNanos);
          }
        }
      }
      roundState.incrementAndGet();
      listener.handleRoundEnded(this, cpuNanos - roundStartCpuNanos, nowNanos);
    }
  }

  private long getPacingIntervalNanos() {
    List<PooledLoop> assigned = loops;
    return assigned.isEmpty() ? 0 : assigned.getFirst().getPacingIntervalNanos();
  }

  /** Returns how long the poll may wait. */
  private long prepareDescriptors(List<PooledLoop> polled, boolean hasWork, long nowNanos) {
    long timeoutNanos = hasWork ? 0 : MAX_WAIT_NANOS;
    Arrays.fill(descriptors, -1);
    for (int index = 0; index < polled.size(); index++) {
      PooledLoop loop = polled.get(index);
      if (loop.getRunner() == null) {
        descriptors[index] = loop.getPollDescriptor();
        timeoutNanos = Math.min(timeoutNanos, loop.getIdleNanos(nowNanos));
      }
    }
    return Math.max(0, timeoutNanos);
  }
}
