package dev.tenure.emulator.fault;

import java.util.random.RandomGenerator;

/** Log-normal request latencies, given by their median and 99th percentile, and a transfer rate. */
enum LatencyProfile {
  NONE(0, 0, 0, 0, 0),
  S3(25, 120, 40, 250, 12.5);

  /** The 99th percentile of the standard normal distribution. */
  private static final double Z_99 = 2.3263;

  private final double readMedianMillis;
  private final double readP99Millis;
  private final double writeMedianMillis;
  private final double writeP99Millis;
  private final double nanosPerByte;

  LatencyProfile(
      double readMedianMillis,
      double readP99Millis,
      double writeMedianMillis,
      double writeP99Millis,
      double nanosPerByte) {
    this.readMedianMillis = readMedianMillis;
    this.readP99Millis = readP99Millis;
    this.writeMedianMillis = writeMedianMillis;
    this.writeP99Millis = writeP99Millis;
    this.nanosPerByte = nanosPerByte;
  }

  long drawLatencyNanos(boolean write, RandomGenerator random) {
    if (this == NONE) {
      return 0;
    }
    double medianMillis = write ? writeMedianMillis : readMedianMillis;
    double sigma = Math.log((write ? writeP99Millis : readP99Millis) / medianMillis) / Z_99;
    return (long) (medianMillis * 1e6 * Math.exp(sigma * random.nextGaussian()));
  }

  double getNanosPerByte() {
    return nanosPerByte;
  }
}
