package dev.tenure.node.gateway;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleConsumer;

/**
 * Reports the utilization of the container's quota or of the CPUs that the process may use,
 * whichever is higher, smoothed over about 2 s. Other processes and virtual machines count, because
 * the loops compete with them.
 *
 * <p>Thread: one of its own.
 */
final class CpuMonitor implements AutoCloseable {
  private static final long INTERVAL_MILLIS = 500;
  private static final int SMOOTHING_FACTOR = 4;

  /** A report wakes every shard. */
  private static final double MIN_REPORTED_CHANGE = 0.02;

  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("cpu-monitor").daemon().factory());
  private CpuTimes times = CpuTimes.read();
  private double utilization;
  private double reportedUtilization;

  /** {@code listener} gets a value from 0 to 1. */
  void start(DoubleConsumer listener) {
    var _ =
        executor.scheduleWithFixedDelay(
            () -> sampleUtilization(listener),
            INTERVAL_MILLIS,
            INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  private void sampleUtilization(DoubleConsumer listener) {
    CpuTimes earlierTimes = times;
    times = CpuTimes.read();
    double sample =
        Math.max(
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad(),
            times.computeUtilizationSince(earlierTimes));
    // An unavailable sample is negative.
    if (sample >= 0) {
      utilization += (sample - utilization) / SMOOTHING_FACTOR;
    }
    if (Math.abs(utilization - reportedUtilization) >= MIN_REPORTED_CHANGE) {
      reportedUtilization = utilization;
      listener.accept(utilization);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
