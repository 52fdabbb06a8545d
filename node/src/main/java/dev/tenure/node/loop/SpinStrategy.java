package dev.tenure.node.loop;

import io.netty.channel.SelectStrategy;
import io.netty.channel.SelectStrategyFactory;
import io.netty.util.IntSupplier;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Makes a busy event loop poll through short gaps instead of sleeping, which saves a wake-up at
 * each step of a write; see journal/batching-delay.md.
 *
 * <p>Invariant: the loop polls only while the mean gap between its inputs is below the spin time,
 * so idle CPU stays low.
 *
 * <p>Thread: the event loop.
 */
final class SpinStrategy implements SelectStrategy {
  static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A smaller machine has no core to spare. */
  private static final int MIN_PROCESSOR_COUNT = 8;

  private final long spinNanos;
  private final LongSupplier clock;
  private long periodStartNanos;
  private long lastInputNanos;
  private long inputCount;
  private boolean isBusy;
  private boolean hasSlept;

  SpinStrategy(long spinNanos, LongSupplier clock) {
    this.spinNanos = spinNanos;
    this.clock = clock;
    periodStartNanos = clock.getAsLong();
  }

  static SelectStrategyFactory createFactory(Duration spinTime) {
    boolean hasSpareCores = Runtime.getRuntime().availableProcessors() >= MIN_PROCESSOR_COUNT;
    return () -> new SpinStrategy(hasSpareCores ? spinTime.toNanos() : 0, System::nanoTime);
  }

  @Override
  public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
    long nowNanos = clock.getAsLong();
    if (hasTasks || hasSlept) {
      recordInput(nowNanos);
    }
    hasSlept = !hasTasks && !(isBusy && nowNanos - lastInputNanos < spinNanos);
    if (hasSlept) {
      return SELECT;
    }
    int eventCount = selectNow.get();
    if (eventCount > 0) {
      recordInput(nowNanos);
    }
    return eventCount;
  }

  private void recordInput(long nowNanos) {
    long elapsedNanos = nowNanos - periodStartNanos;
    if (elapsedNanos >= PERIOD_NANOS) {
      isBusy = inputCount * spinNanos >= elapsedNanos;
      periodStartNanos = nowNanos;
      inputCount = 0;
    }
    inputCount++;
    lastInputNanos = nowNanos;
  }
}
