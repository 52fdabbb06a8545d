package dev.tenure.core.session.output;

import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.port.Turn;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A loop whose clock and iterations the test advances. */
public final class ManualScheduler implements Scheduler {
  private static final long ITERATION_NANOS = 100_000;

  private record Timer(long dueNanos, Runnable task) {}

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos));
  private final List<Runnable> flushTasks = new ArrayList<>();

  /** The origin of a monotonic clock is arbitrary, so the tests cross zero. */
  private long nowNanos = -Duration.ofMillis(300).toNanos();

  void runIteration() {
    nowNanos += ITERATION_NANOS;
    while (!timers.isEmpty() && timers.element().dueNanos() <= nowNanos) {
      timers.remove().task().run();
    }
    List<Runnable> tasks = List.copyOf(flushTasks);
    flushTasks.clear();
    tasks.forEach(Runnable::run);
  }

  public void runFor(Duration duration) {
    for (long endNanos = nowNanos + duration.toNanos(); nowNanos < endNanos; ) {
      runIteration();
    }
  }

  boolean isIdle() {
    return timers.isEmpty() && flushTasks.isEmpty();
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    var timer = new Timer(nowNanos + delayNanos, task);
    timers.add(timer);
    return () -> timers.remove(timer);
  }

  @Override
  public void deferFlush(Runnable task) {
    flushTasks.add(task);
  }

  @Override
  public long getWallMillis() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void execute(Runnable task) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void defer(Runnable task) {
    schedule(0, task);
  }

  @Override
  public <T> void runInBackground(Supplier<T> work, Consumer<T> onResult) {
    defer(() -> onResult.accept(work.get()));
  }

  @Override
  public void submitTurn(Turn turn) {
    throw new UnsupportedOperationException();
  }
}
