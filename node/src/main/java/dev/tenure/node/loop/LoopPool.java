package dev.tenure.node.loop;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Assigns a set of loops to as few threads as keep their queueing delay low. A thread is added as
 * soon as rounds get long, or one stalls, and is given back when the others have had room for its
 * loops for a while. Loops are packed by their measured cost. See journal/loop-threads.md.
 *
 * <p>Invariant: each loop is assigned to exactly one of the first {@code threadCount} workers.
 *
 * <p>Thread: any. The workers only try the lock, so none waits for another.
 */
final class LoopPool implements LoopWorker.Listener {
  /** A thread whose loops take more of its time is relieved. */
  private static final double MAX_LOAD = Long.getLong("x.max", 85) / 100.0;

  /** A thread is given back if none of the others then has more. */
  private static final double COMPACTED_LOAD = MAX_LOAD - 0.15;

  private static final long LONG_ROUND_NANOS = Long.getLong("x.long", 2000) * 1000;
  private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long COMPACTION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final double SMOOTHING_FACTOR = 4;

  private final List<? extends PooledLoop> loops;
  private final int maxThreadCount;
  private final ThreadFactory threadFactory;
  private final long tickNanos;
  private final Runnable wakeWatchdog;
  private final AtomicInteger liveLoopCount;
  private final ReentrantLock lock = new ReentrantLock();
  private final List<LoopWorker> workers = new CopyOnWriteArrayList<>();

  /** The share of the time that each loop runs. */
  private final double[] loads;

  private final long[] sampledBusyNanos;
  private final long[] watchedRoundStates;
  private volatile long sampleNanos = System.nanoTime();
  private long lastNeededNanos = sampleNanos;
  private int threadCount;

  /**
   * {@code wakeWatchdog} makes another thread call {@link #relieveStalledThreads} until {@link
   * #isIdle}.
   */
  LoopPool(
      String name, List<? extends PooledLoop> loops, int maxThreadCount, Runnable wakeWatchdog) {
    this.wakeWatchdog = wakeWatchdog;
    this.loops = loops;
    this.maxThreadCount = Math.min(maxThreadCount, loops.size());
    threadFactory = ThreadClass.LATENCY_CRITICAL.createFactory(name);
    tickNanos = Long.getLong(name.contains("log") ? "x.logTick" : "x.tick", 250) * 1000;
    liveLoopCount = new AtomicInteger(loops.size());
    loads = new double[loops.size()];
    sampledBusyNanos = new long[loops.size()];
    watchedRoundStates = new long[loops.size()];
  }

  void start() {
    runLocked(() -> assignLoops(packLoops(1, null)));
  }

  /**
   * Takes the waiting loops from a thread that was in its current round at the previous call too.
   */
  void relieveStalledThreads() {
    for (int index = 0; index < workers.size(); index++) {
      LoopWorker worker = workers.get(index);
      long state = worker.getRoundState();
      if (state % 2 == 1 && state == watchedRoundStates[index]) {
        runLocked(() -> relieveWorker(worker, true));
      }
      watchedRoundStates[index] = state;
    }
  }

  /** Whether no thread is in a round that other threads could relieve. */
  boolean isIdle() {
    return workers.stream()
        .noneMatch(worker -> worker.getRoundState() % 2 == 1 && canRelieve(worker));
  }

  @Override
  public void handleRoundStarted(LoopWorker worker) {
    if (canRelieve(worker)) {
      wakeWatchdog.run();
    }
  }

  private boolean canRelieve(LoopWorker worker) {
    return maxThreadCount > 1 && worker.getLoops().size() > 1;
  }

  @Override
  public void handleRoundEnded(LoopWorker worker, long durationNanos, long nowNanos) {
    if (durationNanos > LONG_ROUND_NANOS) {
      runLocked(() -> relieveWorker(worker, false));
    } else if (nowNanos - sampleNanos >= SAMPLE_NANOS && maxThreadCount > 1) {
      runLocked(this::balanceLoads);
    }
  }

  @Override
  public void handleLoopTerminated() {
    if (liveLoopCount.decrementAndGet() == 0) {
      workers.forEach(LoopWorker::wakeUp);
    }
  }

  @Override
  public boolean hasLiveLoops() {
    return liveLoopCount.get() > 0;
  }

  private void runLocked(Runnable action) {
    if (lock.tryLock()) {
      try {
        action.run();
      } finally {
        lock.unlock();
      }
    }
  }

  private void relieveWorker(LoopWorker worker, boolean isStalled) {
    lastNeededNanos = System.nanoTime();
    if (worker.getLoops().size() > 1 && threadCount < maxThreadCount) {
      assignLoops(packLoops(threadCount + 1, isStalled ? worker : null));
    }
  }

  private void balanceLoads() {
    long nowNanos = System.nanoTime();
    for (int index = 0; index < loads.length; index++) {
      long busyNanos = loops.get(index).getBusyNanosTotal();
      double load =
          Math.min(1, (double) (busyNanos - sampledBusyNanos[index]) / (nowNanos - sampleNanos));
      loads[index] += (load - loads[index]) / SMOOTHING_FACTOR;
      sampledBusyNanos[index] = busyNanos;
    }
    sampleNanos = nowNanos;
    double sharedLoad = getHighestSharedLoad(workers.stream().map(LoopWorker::getLoops).toList());
    if (sharedLoad > MAX_LOAD) {
      lastNeededNanos = nowNanos;
      List<List<PooledLoop>> repacked = packLoops(threadCount, null);
      if (getHighestSharedLoad(repacked) < Math.max(COMPACTED_LOAD, sharedLoad - 0.15)) {
        assignLoops(repacked);
      } else if (threadCount < maxThreadCount) {
        assignLoops(packLoops(threadCount + 1, null));
      }
    } else if (threadCount > 1) {
      List<List<PooledLoop>> compacted = packLoops(threadCount - 1, null);
      if (getHighestSharedLoad(compacted) > COMPACTED_LOAD) {
        lastNeededNanos = nowNanos;
      } else if (nowNanos - lastNeededNanos > COMPACTION_DELAY_NANOS) {
        lastNeededNanos = nowNanos - COMPACTION_DELAY_NANOS / 2;
        assignLoops(compacted);
      }
    }
  }

  /** Returns the highest load of a thread with several loops. One loop cannot be divided. */
  private double getHighestSharedLoad(List<List<PooledLoop>> assignment) {
    double highest = 0;
    for (List<PooledLoop> assigned : assignment) {
      highest = Math.max(highest, assigned.size() > 1 ? sumLoads(assigned) : 0);
    }
    return highest;
  }

  private double sumLoads(List<PooledLoop> assigned) {
    double sum = 0;
    for (PooledLoop loop : assigned) {
      // A loop without a measured cost still counts, so that a sudden burst is spread.
      sum += Math.max(0.001, loads[loops.indexOf(loop)]);
    }
    return sum;
  }

  /**
   * Gives each loop, the costliest first, to the least loaded worker other than {@code stalled}.
   */
  private List<List<PooledLoop>> packLoops(int workerCount, @Nullable LoopWorker stalled) {
    var assignment = new ArrayList<List<PooledLoop>>();
    for (int index = 0; index < workerCount; index++) {
      assignment.add(new ArrayList<>());
    }
    int stalledIndex = workers.indexOf(stalled);
    var byCost = new ArrayList<PooledLoop>(loops);
    byCost.sort(Comparator.comparingDouble(loop -> -loads[loops.indexOf(loop)]));
    for (PooledLoop loop : byCost) {
      int bestIndex = stalledIndex == 0 ? 1 : 0;
      for (int index = 0; index < workerCount; index++) {
        if (index != stalledIndex
            && sumLoads(assignment.get(index)) < sumLoads(assignment.get(bestIndex))) {
          bestIndex = index;
        }
      }
      boolean isStuck = stalled != null && stalled.equals(loop.getRunner());
      assignment.get(isStuck ? stalledIndex : bestIndex).add(loop);
    }
    return assignment;
  }

  private void assignLoops(List<List<PooledLoop>> assignment) {
    threadCount = assignment.size();
    while (workers.size() < threadCount) {
      workers.add(new LoopWorker(this, threadFactory, loops.size(), tickNanos));
      workers.getLast().startThread();
    }
    for (int index = 0; index < workers.size(); index++) {
      workers.get(index).assignLoops(index < threadCount ? assignment.get(index) : List.of());
    }
  }
}
