package dev.tenure.node.clock;

import io.netty.handler.codec.DateFormatter;
import java.util.ArrayDeque;
import java.util.Date;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The machine's wall clock, unless the {@code Date} headers of all recent responses show that it is
 * over a minute off. It is then the store's, continued with the monotonic clock.
 *
 * <p>Thread: any.
 */
public final class StoreClock {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreClock.class);
  public static final long TOLERANCE_MILLIS = 60_000;
  private static final long DATE_RESOLUTION_MILLIS = 1000;
  private static final int SAMPLE_COUNT = 16;

  /** Bounds and an estimate of the store's time minus the monotonic time. */
  private record Offset(long minMillis, long maxMillis, long estimateMillis) {
    boolean excludes(long offsetMillis) {
      return offsetMillis < minMillis - TOLERANCE_MILLIS
          || offsetMillis > maxMillis + TOLERANCE_MILLIS;
    }
  }

  private final LongSupplier wallMillis;
  private final LongSupplier monotonicMillis;
  private final ArrayDeque<Offset> samples = new ArrayDeque<>();
  private volatile @Nullable Offset offset;
  private boolean isCorrecting;

  public StoreClock() {
    this(System::currentTimeMillis, StoreClock::readMonotonicMillis);
  }

  StoreClock(LongSupplier wallMillis, LongSupplier monotonicMillis) {
    this.wallMillis = wallMillis;
    this.monotonicMillis = monotonicMillis;
  }

  static long readMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  public long getWallMillis() {
    long elapsedMillis = monotonicMillis.getAsLong();
    return elapsedMillis + correctOffset(wallMillis.getAsLong() - elapsedMillis);
  }

  /** Returns {@code localOffset}, or the store's offset if the two are over a minute apart. */
  long correctOffset(long localOffset) {
    Offset known = offset;
    return known != null && known.excludes(localOffset) ? known.estimateMillis() : localOffset;
  }

  /** Returns the store's time minus the monotonic time, once a response has had a date. */
  OptionalLong findOffset() {
    Offset known = offset;
    return known == null ? OptionalLong.empty() : OptionalLong.of(known.estimateMillis());
  }

  public long getMonotonicMillis() {
    return monotonicMillis.getAsLong();
  }

  /** Takes the {@code Date} header of a response to a request of the time {@code sendMillis}. */
  public void recordDate(@Nullable String header, long sendMillis) {
    Date date = header == null ? null : DateFormatter.parseHttpDate(header);
    if (date != null) {
      addSample(date.toInstant().toEpochMilli(), sendMillis);
    }
  }

  /** The store read {@code dateMillis} between the monotonic time {@code sendMillis} and now. */
  synchronized void addSample(long dateMillis, long sendMillis) {
    long elapsedMillis = monotonicMillis.getAsLong();
    long minMillis = dateMillis - elapsedMillis;
    long maxMillis = dateMillis + DATE_RESOLUTION_MILLIS - sendMillis;
    // The estimate changes only when a response contradicts it, so the time does not jitter.
    long estimateMillis =
        samples.isEmpty()
            ? minMillis
            : Math.clamp(samples.getLast().estimateMillis(), minMillis, maxMillis);
    samples.add(new Offset(minMillis, maxMillis, estimateMillis));
    if (samples.size() > SAMPLE_COUNT) {
      samples.remove();
    }
    for (Offset sample : samples) {
      minMillis = Math.min(minMillis, sample.minMillis());
      maxMillis = Math.max(maxMillis, sample.maxMillis());
    }
    var combined = new Offset(minMillis, maxMillis, estimateMillis);
    offset = combined;
    long localOffsetMillis = wallMillis.getAsLong() - elapsedMillis;
    if (!isCorrecting && combined.excludes(localOffsetMillis)) {
      LOGGER.warn(
          "this machine's clock differs from the store's: aheadSeconds={}",
          (localOffsetMillis - estimateMillis) / 1000);
    }
    isCorrecting = combined.excludes(localOffsetMillis);
  }
}
