package dev.tenure.core.cluster;

import java.util.concurrent.atomic.AtomicLong;

/** Connects one drain on the log's loop with its work on the shards. Any thread may use it. */
public final class DrainControl {
  private final AtomicLong stepCount = new AtomicLong();
  private volatile boolean isCancelled;

  /** Counts a drained object or a deleted key. */
  public void recordStep() {
    stepCount.incrementAndGet();
  }

  public long getStepCount() {
    return stepCount.get();
  }

  public void cancel() {
    isCancelled = true;
  }

  public boolean isCancelled() {
    return isCancelled;
  }
}
