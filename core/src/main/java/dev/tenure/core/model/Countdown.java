package dev.tenure.core.model;

import java.util.Collection;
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
   * a time.
   */
  public static <T> void runAll(
      Collection<T> items, int maxConcurrency, BiConsumer<T, Runnable> operation, Runnable onDone) {
    var limiter = new TaskLimiter(maxConcurrency);
    runAll(
        items,
        (item, onCompleted) ->
            limiter.submit(
                onEnded ->
                    operation.accept(
                        item,
                        () -> {
                          onEnded.run();
                          onCompleted.run();
                        })),
        onDone);
  }

  private void countDown() {
    if (--remainingCount == 0) {
      onDone.run();
    }
  }
}
