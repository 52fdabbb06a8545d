package dev.tenure.node.loop;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * The thread that samples the turns of all loops, and the progress of their threads. It parks when
 * none has run for a while.
 *
 * <p>Thread: any.
 */
final class TurnWatchdog {
  private final List<TurnMonitor> monitors = new CopyOnWriteArrayList<>();
  private final List<LoopPool> pools = new CopyOnWriteArrayList<>();
  private final Thread thread =
      Thread.ofPlatform().name("tenure-watchdog").daemon().unstarted(this::sampleTurns);
  private volatile boolean isParked;
  private volatile boolean isStopped;

  /** {@code onFatalError} gets an exception, such as the failure to start a replacing thread. */
  void start(Consumer<Throwable> onFatalError) {
    thread.setUncaughtExceptionHandler((_, error) -> onFatalError.accept(error));
    thread.start();
  }

  void stop() {
    isStopped = true;
    LockSupport.unpark(thread);
  }

  void addPool(LoopPool pool) {
    pools.add(pool);
  }

  TurnMonitor addMonitor(Runnable onOverrun) {
    var monitor = new TurnMonitor(this::wakeUp, onOverrun);
    monitors.add(monitor);
    return monitor;
  }

  void wakeUp() {
    if (isParked) {
      isParked = false;
      LockSupport.unpark(thread);
    }
  }

  private void sampleTurns() {
    while (!isStopped) {
      LockSupport.parkNanos(TurnMonitor.SAMPLE_INTERVAL_NANOS);
      monitors.forEach(TurnMonitor::takeSample);
      pools.forEach(LoopPool::splitStalledWorkers);
      if (areAllIdle()) {
        isParked = true;
        while (isParked && areAllIdle() && !isStopped) {
          LockSupport.park();
        }
        isParked = false;
      }
    }
  }

  private boolean areAllIdle() {
    return monitors.stream().allMatch(TurnMonitor::isIdle)
        && pools.stream().allMatch(LoopPool::isIdle);
  }
}
