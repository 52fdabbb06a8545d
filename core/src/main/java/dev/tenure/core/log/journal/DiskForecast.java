package dev.tenure.core.log.journal;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tracks how much of the journal's disk a backlog may still take, and for how long that lasts.
 *
 * <p>Thread: the log's loop.
 */
public final class DiskForecast {
  /**
   * Space is taken in whole journal files, so a shorter window would show no trend or a steep one.
   */
  private static final long WINDOW_NANOS = TimeUnit.MINUTES.toNanos(2);

  /**
   * The latest measurement.
   *
   * @param remainingSeconds until {@code spareBytes} are used at the recent rate; null if the free
   *     space has not fallen
   */
  public record Status(long spareBytes, @Nullable Long remainingSeconds) {}

  private record Sample(long timeNanos, long spareBytes) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  /** A spare size near the maximum long stands for a disk that has not been measured. */
  void addSample(long nowNanos, long spareBytes) {
    samples.removeIf(
        sample ->
            nowNanos - sample.timeNanos() > WINDOW_NANOS
                || sample.spareBytes() > Long.MAX_VALUE / 2);
    samples.add(new Sample(nowNanos, spareBytes));
  }

  long getSpareBytes() {
    return samples.getLast().spareBytes();
  }

  Status getStatus() {
    Sample first = samples.getFirst();
    Sample last = samples.getLast();
    long usedBytes = first.spareBytes() - last.spareBytes();
    double elapsedSeconds = (last.timeNanos() - first.timeNanos()) / 1e9;
    return new Status(
        last.spareBytes(),
        usedBytes > 0
            ? (long) (elapsedSeconds * (double) last.spareBytes() / (double) usedBytes)
            : null);
  }
}
