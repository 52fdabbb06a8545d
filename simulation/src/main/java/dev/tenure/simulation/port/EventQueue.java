package dev.tenure.simulation.port;

import dev.tenure.core.port.Cancellable;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Virtual time. Events run by time, and in the order of their scheduling at equal times.
 *
 * <p>Thread: one thread runs a whole simulation; this holds for every class of this module.
 */
public final class EventQueue {
  private static final class Event implements Cancellable, Comparable<Event> {
    final long timeNanos;
    final long order;
    @Nullable Runnable task;

    Event(long timeNanos, long order, Runnable task) {
      this.timeNanos = timeNanos;
      this.order = order;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }

    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(order, other.order);
    }
  }

  /** More events than this at one instant mean that tasks reschedule each other forever. */
  private static final int MAX_EVENTS_PER_INSTANT = 5_000_000;

  private static final long MAX_DELAY_NANOS = Long.MAX_VALUE / 4;

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowNanos;
  private long scheduledCount;
  private long executedCount;
  private long executedCountAtInstantStart;

  public long getNowNanos() {
    return nowNanos;
  }

  public long getExecutedCount() {
    return executedCount;
  }

  public Cancellable schedule(long delayNanos, Runnable task) {
    long timeNanos = nowNanos + Math.clamp(delayNanos, 0, MAX_DELAY_NANOS);
    var event = new Event(timeNanos, scheduledCount++, task);
    events.add(event);
    return event;
  }

  /** Runs events until {@code condition} holds, or returns false after {@code timeoutNanos}. */
  public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    long deadlineNanos = nowNanos + timeoutNanos;
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.timeNanos > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      events.remove();
      if (event.task != null) {
        advanceTo(event.timeNanos);
        event.task.run();
      }
    }
    return true;
  }

  private void advanceTo(long timeNanos) {
    if (timeNanos > nowNanos) {
      nowNanos = timeNanos;
      executedCountAtInstantStart = executedCount;
    }
    if (++executedCount - executedCountAtInstantStart > MAX_EVENTS_PER_INSTANT) {
      throw new IllegalStateException("livelock: time does not advance from " + nowNanos + " ns");
    }
  }
}
