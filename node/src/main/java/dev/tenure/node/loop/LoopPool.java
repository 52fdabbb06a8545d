package dev.tenure.node.loop;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Assigns a set of loops to as few threads as keep their queueing delay low. A thread's loops are
 * split as soon as it is behind, and two threads are merged when their measured loads have allowed
 * that for a while. Only CPU time counts: a thread that waits for a CPU is not split, because the
 * added thread would wait too. See journal/decisions/loop-threads.md.
 *
 * <p>Invariant: each loop is assigned to exactly one worker. A worker without loops is blocked.
 *
 * <p>Thread: any. The workers only try the lock, so none waits for another.
 */
final class LoopPool implements LoopWorker.Listener {
  /** A thread whose loops take more of its time is split. */
  private static final double MAX_LOAD = 0.85;

  /** A thread is given back if none of the others then has more. */
  private static final double MERGED_LOAD = 0.73;

  private static final long LONG_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(3);
  private static final long STALLED_CPU_NANOS = TurnMonitor.SAMPLE_INTERVAL_NANOS * 3 / 4;
  private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** After a split for load. A split for one long round is undone at the next sample. */
  private static final long MERGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final double SMOOTHING_FACTOR = 8;

  /** A loop without a measured cost still counts, so that a sudden burst is spread. */
  private static final double MIN_LOAD = 0.001;

  private final List<? extends PooledLoop> loops;
  private final Runnable wakeWatchdog;
  private final AtomicInteger liveLoopCount;
  private final ReentrantLock lock = new ReentrantLock();

  /** All exist from the start, because a node may have no descriptor left when its load rises. */
  private final List<LoopWorker> workers;

  /** Each loop's CPU time, as a share of its thread's CPU time and idle time. */
  private final double[] loads;

  private final long[] sampledBusyNanos;
  private final long[] sampledCpuNanos;

  /** Owned by the watchdog. */
  private final long[] watchedRoundStates;

  private final long[] watchedCpuNanos;

  private volatile int activeThreadCount = 1;
  private volatile long sampleNanos = System.nanoTime();
  private long nextMergeNanos = sampleNanos;

  /**
   * {@code wakeWatchdog} makes another thread call {@link #splitStalledWorkers} until {@link
   * #isIdle}. {@code onFatalError} gets an exception that ends a thread, and so stops its loops.
   */
  LoopPool(
      String name,
      List<? extends PooledLoop> loops,
      int maxThreadCount,
      Runnable wakeWatchdog,
      Consumer<Throwable> onFatalError) {
    this.loops = loops;
    this.wakeWatchdog = wakeWatchdog;
    ThreadFactory namedFactory = ThreadClass.LATENCY_CRITICAL.createFactory(name);
    ThreadFactory threadFactory =
        task -> {
          Thread thread = namedFactory.newThread(task);
          thread.setUncaughtExceptionHandler((_, error) -> onFatalError.accept(error));
          return thread;
        };
    workers =
        Stream.generate(() -> new LoopWorker(this, threadFactory, loops.size()))
            .limit(Math.min(maxThreadCount, loops.size()))
            .toList();
    liveLoopCount = new AtomicInteger(loops.size());
    loads = new double[loops.size()];
    sampledBusyNanos = new long[loops.size()];
    sampledCpuNanos = new long[loops.size()];
    watchedCpuNanos = new long[loops.size()];
    watchedRoundStates = new long[loops.size()];
  }

  void start() {
    runLocked(() -> workers.getFirst().assignLoops(List.copyOf(loops)));
  }

  /**
   * Takes the waiting loops from a thread that was in its current round at the previous call too,
   * and has blocked or computed since.
   */
  void splitStalledWorkers() {
    for (int index = 0; index < workers.size(); index++) {
      LoopWorker worker = workers.get(index);
      long state = worker.getRoundState();
      if (state % 2 == 1 && canSplit(worker)) {
        Thread thread = worker.getThread();
        long cpuNanos = CpuClock.getThreadNanos(thread);
        if (state != watchedRoundStates[index]) {
          watchedCpuNanos[index] = cpuNanos;
        } else if (thread.getState() != Thread.State.RUNNABLE
            || cpuNanos - watchedCpuNanos[index] >= STALLED_CPU_NANOS) {
          runLocked(() -> splitWorker(worker, loop -> worker.equals(loop.getRunner())));
        }
      }
      watchedRoundStates[index] = state;
    }
  }

  /** Whether no thread is in a round that other threads could relieve. */
  boolean isIdle() {
    return workers.stream()
        .noneMatch(worker -> worker.getRoundState() % 2 == 1 && canSplit(worker));
  }

  @Override
  public void handleRoundStarted(LoopWorker worker) {
    if (canSplit(worker)) {
      wakeWatchdog.run();
    }
  }

  @Override
  public void handleRoundEnded(LoopWorker worker, long cpuNanos, long nowNanos) {
    if (cpuNanos > LONG_ROUND_NANOS && canSplit(worker)) {
      runLocked(() -> splitByLoad(worker));
    } else if (nowNanos - sampleNanos >= SAMPLE_NANOS && workers.size() > 1) {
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

  @Override
  public int getActiveThreadCount() {
    return activeThreadCount;
  }

  private boolean canSplit(LoopWorker worker) {
    return workers.size() > 1 && worker.getLoops().size() > 1;
  }

  private void runLocked(Runnable action) {
    if (lock.tryLock()) {
      try {
        action.run();
        activeThreadCount =
            (int) workers.stream().filter(worker -> !worker.getLoops().isEmpty()).count();
      } finally {
        lock.unlock();
      }
    }
  }

  private void balanceLoads() {
    long nowNanos = System.nanoTime();
    long elapsedNanos = Math.max(1, nowNanos - sampleNanos);
    workers.forEach(worker -> sampleLoads(worker.getLoops(), elapsedNanos));
    sampleNanos = nowNanos;
    for (LoopWorker worker : workers) {
      if (canSplit(worker) && sumLoads(worker.getLoops()) > MAX_LOAD) {
        nextMergeNanos = nowNanos + MERGE_DELAY_NANOS;
        splitByLoad(worker);
      }
    }
    if (nowNanos - nextMergeNanos >= 0) {
      mergeLightestWorker();
    }
  }

  /** Updates the loads of one thread's loops. Time in which it waited for a CPU is left out. */
  private void sampleLoads(List<PooledLoop> group, long elapsedNanos) {
    long[] cpuNanos = new long[group.size()];
    long idleNanos = elapsedNanos;
    for (int position = 0; position < group.size(); position++) {
      PooledLoop loop = group.get(position);
      int index = loops.indexOf(loop);
      long busyNanos = loop.getBusyNanosTotal() - sampledBusyNanos[index];
      sampledBusyNanos[index] += busyNanos;
      idleNanos -= busyNanos;
      cpuNanos[position] = loop.getCpuNanosTotal() - sampledCpuNanos[index];
      sampledCpuNanos[index] += cpuNanos[position];
    }
    double usableNanos = Math.max(1, Math.max(0, idleNanos) + Arrays.stream(cpuNanos).sum());
    for (int position = 0; position < group.size(); position++) {
      int index = loops.indexOf(group.get(position));
      loads[index] += (cpuNanos[position] / usableNanos - loads[index]) / SMOOTHING_FACTOR;
    }
  }

  /** The costliest loop stays, so a crowded object keeps its thread and loses its neighbours. */
  private void splitByLoad(LoopWorker worker) {
    List<List<PooledLoop>> halves = List.of(new ArrayList<>(), new ArrayList<>());
    distributeLoops(worker.getLoops(), halves);
    splitWorker(worker, halves.getFirst()::contains);
  }

  /**
   * Moves the loops that do not stay to an idle worker, or else to one that is much less loaded.
   */
  private void splitWorker(LoopWorker source, Predicate<PooledLoop> stays) {
    Map<Boolean, List<PooledLoop>> parts =
        source.getLoops().stream().collect(Collectors.partitioningBy(stays));
    List<PooledLoop> moved = Objects.requireNonNull(parts.get(false));
    LoopWorker target = listByLoad().getFirst();
    List<PooledLoop> combined = Stream.concat(target.getLoops().stream(), moved.stream()).toList();
    if (target.getLoops().isEmpty() || sumLoads(combined) < sumLoads(source.getLoops())) {
      source.assignLoops(Objects.requireNonNull(parts.get(true)));
      addLoops(target, combined);
    }
  }

  private void mergeLightestWorker() {
    List<LoopWorker> active =
        listByLoad().stream().filter(worker -> !worker.getLoops().isEmpty()).toList();
    if (active.size() < 2) {
      return;
    }
    List<LoopWorker> others = active.subList(1, active.size());
    List<List<PooledLoop>> merged =
        others.stream()
            .<List<PooledLoop>>map(worker -> new ArrayList<>(worker.getLoops()))
            .toList();
    distributeLoops(active.getFirst().getLoops(), merged);
    for (int index = 0; index < others.size(); index++) {
      boolean hasGrown = merged.get(index).size() > others.get(index).getLoops().size();
      if (hasGrown && sumLoads(merged.get(index)) > MERGED_LOAD) {
        return;
      }
    }
    active.getFirst().assignLoops(List.of());
    for (int index = 0; index < others.size(); index++) {
      addLoops(others.get(index), merged.get(index));
    }
  }

  /** {@code target} may be stalled in a round that the watchdog has stopped watching. */
  private void addLoops(LoopWorker target, List<PooledLoop> allLoops) {
    target.assignLoops(allLoops);
    wakeWatchdog.run();
  }

  /**
   * Adds each of {@code distributed}, the costliest first, to the least loaded of {@code groups}.
   */
  private void distributeLoops(List<PooledLoop> distributed, List<List<PooledLoop>> groups) {
    distributed.stream()
        .sorted(Comparator.comparingDouble(this::getLoad).reversed())
        .forEach(
            loop -> Collections.min(groups, Comparator.comparingDouble(this::sumLoads)).add(loop));
  }

  private List<LoopWorker> listByLoad() {
    return workers.stream()
        .sorted(Comparator.comparingDouble(worker -> sumLoads(worker.getLoops())))
        .toList();
  }

  private double sumLoads(List<PooledLoop> group) {
    return group.stream().mapToDouble(this::getLoad).sum();
  }

  private double getLoad(PooledLoop loop) {
    return Math.max(MIN_LOAD, loads[loops.indexOf(loop)]);
  }
}
