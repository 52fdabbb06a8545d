package dev.tenure.core.model;

import java.util.Collection;
import java.util.Iterator;
import java.util.function.BiConsumer;

/** Joins operations that complete through callbacks on the loop. */
public final class Countdown {
  private final Runnable onDone;
  private int remainingCount;

  private Countdown(int count, Runnable onDone) {
    this.remainingCount = count;
    this.onDone = onDone;
  }

  /** Starts {@code operation} for every item, and runs {@code onDone} when all have completed. */
  public static <T> void runAll(
      Collection<T> items, BiConsumer<T, Runnable> operation, Runnable onDone) {
    var countdown = new Countdown(items.size() + 1, onDone);
    items.forEach(item -> operation.accept(item, countdown::countDown));
    countdown.countDown();
  }

  /**
   * Like {@link #runAll(Collection, BiConsumer, Runnable)}, with at most {@code maxConcurrency} at
   * a time. {@code items} must not change meanwhile.
   */
  public static <T> void runAll(
      Collection<T> items, int maxConcurrency, BiConsumer<T, Runnable> operation, Runnable onDone) {
    var limiter = new TaskLimiter(maxConcurrency);
    var countdown = new Countdown(items.size() + 1, onDone);
    submitNext(limiter, items.iterator(), operation, countdown);
    countdown.countDown();
  }

  /** Each task queues the next when it starts, so no call passes over all items. */
  private static <T> void submitNext(
      TaskLimiter limiter,
      Iterator<T> items,
      BiConsumer<T, Runnable> operation,
      Countdown countdown) {
    if (items.hasNext()) {
      T item = items.next();
      limiter.submit(
          onEnded -> {
            submitNext(limiter, items, operation, countdown);
            operation.accept(
                item,
                () -> {
                  onEnded.run();
                  countdown.countDown();
                });
          });
    }
  }

  private void countDown() {
    if (--remainingCount == 0) {
      onDone.run();
    }
  }
}
