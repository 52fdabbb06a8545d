package dev.tenure.core.port;

import java.util.Iterator;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Visits many items in slices, so that a background job delays the loop's other work by one slice
 * at most. The first slice runs inside {@link #start}.
 *
 * <p>Thread: the loop of its scheduler.
 */
public final class SlicedVisit<T> {
  /** How much a slice visits, which takes about 0.2 ms, and the delay before the next one. */
  public enum Pace {
    /** For a visitor that mostly reads a few fields. Most of its time is in cache misses. */
    SCAN(128, TimeUnit.MILLISECONDS.toNanos(1)),
    /** For a visitor that stops an object, reroutes a socket or starts I/O. */
    ACTION(16, TimeUnit.MICROSECONDS.toNanos(100));

    private final int itemCount;
    private final long delayNanos;

    Pace(int itemCount, long delayNanos) {
      this.itemCount = itemCount;
      this.delayNanos = delayNanos;
    }
  }

  private final Scheduler scheduler;
  private final Pace pace;
  private final Iterator<T> items;
  private final Consumer<T> visitor;
  private final Runnable onDone;
  private boolean isFinished;

  private SlicedVisit(
      Scheduler scheduler, Pace pace, Iterator<T> items, Consumer<T> visitor, Runnable onDone) {
    this.scheduler = scheduler;
    this.pace = pace;
    this.items = items;
    this.visitor = visitor;
    this.onDone = onDone;
  }

  /** Starts a visit. The source of {@code items} must tolerate what happens between slices. */
  public static <T> SlicedVisit<T> start(
      Scheduler scheduler, Pace pace, Iterator<T> items, Consumer<T> visitor, Runnable onDone) {
    var visit = new SlicedVisit<>(scheduler, pace, items, visitor, onDone);
    visit.visitSlice();
    return visit;
  }

  /** Starts a visit at the pace {@link Pace#ACTION} that nothing waits for. */
  public static <T> void forEach(Scheduler scheduler, Iterable<T> items, Consumer<T> action) {
    start(scheduler, Pace.ACTION, items.iterator(), action, () -> {});
  }

  /** Visits all remaining items inside this call. */
  public void finish() {
    visitItems(Integer.MAX_VALUE);
  }

  private void visitSlice() {
    visitItems(pace.itemCount);
    if (!isFinished) {
      scheduler.schedule(pace.delayNanos, this::visitSlice);
    }
  }

  private void visitItems(int maxCount) {
    for (int count = 0; count < maxCount && !isFinished; count++) {
      if (items.hasNext()) {
        visitor.accept(items.next());
      } else {
        isFinished = true;
        onDone.run();
      }
    }
  }
}
