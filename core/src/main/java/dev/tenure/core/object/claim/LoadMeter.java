package dev.tenure.core.object.claim;

/** An exponential moving average of one object's request rate. */
final class LoadMeter {
  private static final double TIME_CONSTANT_NANOS = 5e9;

  private final long startNanos;
  private long lastSampleNanos;
  private long lastRequestCount;
  private double requestsPerSecond;

  LoadMeter(long nowNanos) {
    startNanos = nowNanos;
    lastSampleNanos = nowNanos;
  }

  void addSample(long requestCount, long nowNanos) {
    long elapsedNanos = nowNanos - lastSampleNanos;
    if (elapsedNanos > 0) {
      double rate = (requestCount - lastRequestCount) * 1e9 / elapsedNanos;
      requestsPerSecond +=
          (rate - requestsPerSecond) * Math.min(1, elapsedNanos / TIME_CONSTANT_NANOS);
      lastSampleNanos = nowNanos;
      lastRequestCount = requestCount;
    }
  }

  double getRequestsPerSecond() {
    return requestsPerSecond;
  }

  long getMeasuredNanos() {
    return lastSampleNanos - startNanos;
  }
}
