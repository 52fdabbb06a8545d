package dev.tenure.core.session.output;

import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Scheduler;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;

/**
 * Releases items at their ticks, with one timer of the loop. An item cannot be removed, so its
 * consumer ignores one that is no longer due.
 *
 * <p>Thread: the shard.
 */
final class TimingWheel<T> {
  /** A tick is 1.05 ms. A longer one would release the output of a busy shard in bursts. */
  private static final int TICK_SHIFT = 20;

  /** An item is due fewer ticks ahead than this. */
  private static final int SLOT_COUNT = 256;

  private static final long NO_TICK = Long.MAX_VALUE;

  private final Scheduler scheduler;
  private final ObjLongConsumer<T> onDue;
  private final List<ArrayDeque<T>> slots =
      Stream.generate(() -> new ArrayDeque<T>(0)).limit(SLOT_COUNT).toList();
  private final Runnable timerTask = this::releaseDueItems;
  private Cancellable timer = Cancellable.NONE;
  private long timerTick = NO_TICK;

  /**
   * {@code onDue} gets an item with its slot's tick. After a stall, that may be a revolution early.
   */
  TimingWheel(Scheduler scheduler, ObjLongConsumer<T> onDue) {
    this.scheduler = scheduler;
    this.onDue = onDue;
  }

  static long toTicks(long nanos) {
    return nanos >> TICK_SHIFT;
  }

  long getNowTick() {
    return toTicks(scheduler.getMonotonicNanos());
  }

  void addItem(T item, long dueTick) {
    getSlot(dueTick).add(item);
    advanceTimer(dueTick);
  }

  private void advanceTimer(long tick) {
    if (tick < timerTick) {
      timer.cancel();
      timerTick = tick;
      long delayNanos = (tick << TICK_SHIFT) - scheduler.getMonotonicNanos();
      timer = scheduler.schedule(Math.max(0, delayNanos), timerTask);
    }
  }

  private void releaseDueItems() {
    long nowTick = Math.max(getNowTick(), timerTick);
    for (long tick = Math.max(timerTick, nowTick - SLOT_COUNT + 1); tick <= nowTick; tick++) {
      ArrayDeque<T> slot = getSlot(tick);
      while (!slot.isEmpty()) {
        onDue.accept(slot.remove(), tick);
      }
    }
    timer = Cancellable.NONE;
    timerTick = NO_TICK;
    for (long tick = nowTick + 1; tick <= nowTick + SLOT_COUNT && timerTick == NO_TICK; tick++) {
      if (!getSlot(tick).isEmpty()) {
        advanceTimer(tick);
      }
    }
  }

  static boolean isSameSlot(long firstTick, long secondTick) {
    return ((firstTick - secondTick) & (SLOT_COUNT - 1)) == 0;
  }

  private ArrayDeque<T> getSlot(long tick) {
    return slots.get((int) (tick & (SLOT_COUNT - 1)));
  }
}
