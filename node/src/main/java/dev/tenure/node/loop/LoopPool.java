package dev.tenure.node.loop;

import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs a set of loops on as few threads as keep their queueing delay low. One thread at a time
 * polls the loops, and marks those with input as ready. Any thread runs an iteration of a ready
 * loop, and wakes another thread if the ready work would otherwise wait too long. A thread that
 * finds nothing to do parks, so the number of threads follows the load in both directions. See
 * journal/loop-threads.md.
 *
 * <p>Invariants: a loop runs on one thread at a time, and the change of its state orders its memory
 * between threads. The polling thread blocks only while all loops are idle; otherwise it polls
 * again after an interval.
 *
 * <p>Thread: any.
 */
final class LoopPool {
  /** A further thread starts when each running one has this much work ahead. */
  private static final long TARGET_DELAY_NANOS = Long.getLong("x.target", 400) * 1000;

  /** After this time without a poll, the running threads are taken to have lost their CPUs. */
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int COST_SMOOTHING_FACTOR = 4;

  /** What the pool runs. */
  interface Loop {
    /** Returns the descriptor that is readable while a socket has input, or -1 if there is none. */
    int getPollDescriptor();

    /** Whether an iteration has something to do even without input from a socket. */
    boolean hasWork(long nowNanos);

    /** Returns the time of the next timer. */
    long getDeadlineNanos();

    Result runIteration(boolean readsSockets);
  }

  enum Result {
    IDLE,
    HAS_WORK,
    /** A turn has kept the thread, and {@link Entry#replaceThread} has given the loop another. */
    THREAD_LOST,
    TERMINATED
  }

  private enum State {
    IDLE,
    READY,
    RUNNING,
    TERMINATED
  }

  /** A loop's place in the pool. The thread that has moved it out of its state owns the fields. */
  final class Entry {
    private final Loop loop;
    private final AtomicReference<State> state = new AtomicReference<>(State.IDLE);
    private volatile long readySinceNanos;
    private volatile long meanCostNanos;
    private volatile @Nullable Thread lastThread;
    private boolean hasSocketInput;

    private Entry(Loop loop) {
      this.loop = loop;
    }

    /** Follows a task from another thread. It costs a system call only if the pool is blocked. */
    void wakeUp() {
      if (isBlocked.get() && isBlocked.compareAndSet(true, false)) {
        poller.wakeUp();
      }
    }

    /** Continues the running iteration's loop on a new thread. */
    void replaceThread() {
      markReady(System.nanoTime(), true);
      startThread();
    }

    private void markReady(long nowNanos, boolean readsSockets) {
      readySinceNanos = nowNanos;
      hasSocketInput = readsSockets;
      state.set(State.READY);
    }
  }

  private final ThreadFactory threadFactory;
  private final int maxThreadCount;
  private final IterationPacer pacer;
  private final Entry[] entries;
  private final int[] descriptors;
  private final DescriptorPoller poller;
  private final AtomicBoolean isPolling = new AtomicBoolean();
  private final AtomicBoolean isBlocked = new AtomicBoolean();
  private final AtomicInteger activeThreadCount = new AtomicInteger();
  private final AtomicInteger liveLoopCount;

  /** The last to park is the first to wake, so that few threads have warm caches. */
  private final ConcurrentLinkedDeque<ParkedThread> parkedThreads = new ConcurrentLinkedDeque<>();

  private volatile long lastPollNanos = System.nanoTime();

  private record ParkedThread(Thread thread, AtomicBoolean isWoken) {}

  LoopPool(String name, List<? extends Loop> loops, int maxThreadCount) {
    this.maxThreadCount = maxThreadCount;
    threadFactory = ThreadClass.LATENCY_CRITICAL.createFactory(name);
    pacer =
        new IterationPacer(Long.getLong(name.contains("log") ? "x.logTick" : "x.tick", 250) * 1000);
    entries = loops.stream().map(Entry::new).toArray(Entry[]::new);
    descriptors = new int[entries.length];
    poller = DescriptorPoller.create(entries.length);
    liveLoopCount = new AtomicInteger(entries.length);
  }

  Entry getEntry(int index) {
    return entries[index];
  }

  void start() {
    activeThreadCount.incrementAndGet();
    startThread();
  }

  /** Adds a thread if the running ones have not polled for a while. Another thread calls it. */
  void checkProgress() {
    if (!isBlocked.get() && System.nanoTime() - lastPollNanos > STALL_NANOS) {
      addThread();
    }
  }

  private void startThread() {
    threadFactory.newThread(this::runLoops).start();
  }

  private void runLoops() {
    long nowNanos = System.nanoTime();
    while (liveLoopCount.get() > 0) {
      if (nowNanos - lastPollNanos >= pacer.getIntervalNanos()
          && isPolling.compareAndSet(false, true)) {
        pollLoops(0);
        isPolling.set(false);
      }
      Entry entry = takeReadyEntry(nowNanos);
      if (entry != null) {
        if (!runEntry(entry)) {
          return;
        }
      } else if (isPolling.compareAndSet(false, true)) {
        waitAndPoll(nowNanos);
        isPolling.set(false);
      } else {
        parkThread();
      }
      nowNanos = System.nanoTime();
    }
    parkedThreads.forEach(parked -> LockSupport.unpark(parked.thread()));
  }

  /** Takes the loop that has waited longest, unless one that ran here has waited nearly as long. */
  private @Nullable Entry takeReadyEntry(long nowNanos) {
    while (true) {
      Entry best = null;
      long bestScore = Long.MIN_VALUE;
      long backlogNanos = 0;
      long longestWaitNanos = 0;
      int readyCount = 0;
      for (Entry entry : entries) {
        State state = entry.state.get();
        backlogNanos += state == State.READY || state == State.RUNNING ? entry.meanCostNanos : 0;
        if (state == State.READY) {
          readyCount++;
          long waitNanos = nowNanos - entry.readySinceNanos;
          longestWaitNanos = Math.max(longestWaitNanos, waitNanos);
          long score =
              waitNanos
                  + (Thread.currentThread().equals(entry.lastThread) ? TARGET_DELAY_NANOS : 0);
          best = score > bestScore ? entry : best;
          bestScore = Math.max(bestScore, score);
        }
      }
      if (best == null) {
        return null;
      }
      if (best.state.compareAndSet(State.READY, State.RUNNING)) {
        if (readyCount > 1
            && (backlogNanos > activeThreadCount.get() * TARGET_DELAY_NANOS
                || longestWaitNanos > TARGET_DELAY_NANOS)) {
          addThread();
        }
        return best;
      }
    }
  }

  /** Returns false if the calling thread has to exit. */
  private boolean runEntry(Entry entry) {
    entry.lastThread = Thread.currentThread();
    long startNanos = System.nanoTime();
    Result result = entry.loop.runIteration(entry.hasSocketInput);
    if (result == Result.THREAD_LOST) {
      return false;
    }
    long endNanos = System.nanoTime();
    long costNanos = Math.min(endNanos - startNanos, 2 * TARGET_DELAY_NANOS);
    long meanNanos = entry.meanCostNanos;
    entry.meanCostNanos = meanNanos + (costNanos - meanNanos) / COST_SMOOTHING_FACTOR;
    switch (result) {
      case HAS_WORK -> entry.markReady(endNanos, true);
      case TERMINATED -> {
        entry.state.set(State.TERMINATED);
        liveLoopCount.decrementAndGet();
      }
      default -> entry.state.set(State.IDLE);
    }
    return true;
  }

  private void waitAndPoll(long nowNanos) {
    long sleepNanos =
        areAllIdle()
            ? pacer.getSleepNanos(nowNanos)
            : lastPollNanos + pacer.getIntervalNanos() - nowNanos;
    if (sleepNanos > 0) {
      LockSupport.parkNanos(sleepNanos);
    }
    long waitStartNanos = System.nanoTime();
    long timeoutNanos = 0;
    if (areAllIdle()) {
      // Set before the loops are checked, so that a task is either seen or followed by a wake-up.
      isBlocked.set(true);
      timeoutNanos = getTimeoutNanos(waitStartNanos);
    }
    pollLoops(timeoutNanos);
    pacer.recordStart(waitStartNanos, lastPollNanos);
  }

  private boolean areAllIdle() {
    for (Entry entry : entries) {
      State state = entry.state.get();
      if (state == State.READY || state == State.RUNNING) {
        return false;
      }
    }
    return liveLoopCount.get() > 0;
  }

  private long getTimeoutNanos(long nowNanos) {
    long timeoutNanos = MAX_WAIT_NANOS;
    for (Entry entry : entries) {
      if (entry.state.get() == State.IDLE) {
        timeoutNanos =
            entry.loop.hasWork(nowNanos)
                ? 0
                : Math.min(timeoutNanos, entry.loop.getDeadlineNanos() - nowNanos);
      }
    }
    return Math.max(0, timeoutNanos);
  }

  private void pollLoops(long timeoutNanos) {
    for (int index = 0; index < entries.length; index++) {
      Entry entry = entries[index];
      descriptors[index] = entry.state.get() == State.IDLE ? entry.loop.getPollDescriptor() : -1;
    }
    int readableMask = poller.poll(descriptors, timeoutNanos);
    long nowNanos = System.nanoTime();
    lastPollNanos = nowNanos;
    isBlocked.set(false);
    for (int index = 0; index < entries.length; index++) {
      Entry entry = entries[index];
      boolean isReadable = (readableMask & (1 << index)) != 0;
      if (entry.state.get() == State.IDLE && (isReadable || entry.loop.hasWork(nowNanos))) {
        entry.markReady(nowNanos, isReadable || descriptors[index] < 0);
      }
    }
  }

  private void addThread() {
    int count = activeThreadCount.get();
    if (count < maxThreadCount && activeThreadCount.compareAndSet(count, count + 1)) {
      ParkedThread parked = parkedThreads.pollFirst();
      if (parked == null) {
        startThread();
      } else {
        parked.isWoken().set(true);
        LockSupport.unpark(parked.thread());
      }
    }
  }

  private void parkThread() {
    var parked = new ParkedThread(Thread.currentThread(), new AtomicBoolean());
    parkedThreads.addFirst(parked);
    activeThreadCount.decrementAndGet();
    while (!parked.isWoken().get() && liveLoopCount.get() > 0) {
      LockSupport.park();
    }
  }
}
