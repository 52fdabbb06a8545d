package dev.tenure.simulation.port;

import dev.tenure.core.port.Bucket.Failure;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * The throughput that all clients of a {@link BucketStore} share. Requests, writes and bytes each
 * have a FIFO queue, and a request is evaluated when it has passed all of its queues.
 */
public final class BucketCapacity {
  /** A request that would wait longer is dropped, and uses no capacity. */
  private static final long MAX_QUEUE_NANOS = Duration.ofSeconds(1).toNanos();

  private final class Queue {
    private final double nanosPerUnit;
    private long busyUntilNanos;

    Queue(double unitsPerSecond) {
      nanosPerUnit = 1e9 / unitsPerSecond;
    }

    long getDelayNanos() {
      return Math.max(0, busyUntilNanos - world.getNowNanos());
    }

    /** Returns the time until the added units have been served. */
    long add(long unitCount) {
      busyUntilNanos = world.getNowNanos() + getDelayNanos() + (long) (unitCount * nanosPerUnit);
      return getDelayNanos();
    }
  }

  private final World world;
  private final Queue requests;
  private final Queue writes;
  private final Queue bytes;

  public BucketCapacity(
      World world, double requestsPerSecond, double writesPerSecond, double bytesPerSecond) {
    this.world = world;
    requests = new Queue(requestsPerSecond);
    writes = new Queue(writesPerSecond);
    bytes = new Queue(bytesPerSecond);
  }

  void enqueueRequest(
      boolean isWrite, long byteCount, Runnable onServed, Consumer<Failure> onDropped) {
    if (Math.max(requests.getDelayNanos(), bytes.getDelayNanos()) > MAX_QUEUE_NANOS) {
      world.countEvent("bucket", "simulated_queue_timeout");
      onDropped.accept(SimulatedBucket.TIMEOUT);
    } else if (isWrite && writes.getDelayNanos() > MAX_QUEUE_NANOS) {
      world.countEvent("bucket", "simulated_slow_down");
      onDropped.accept(new Failure(503, "SlowDown"));
    } else {
      long delayNanos = Math.max(requests.add(1), bytes.add(byteCount));
      world.schedule(Math.max(delayNanos, isWrite ? writes.add(1) : 0), onServed);
    }
  }
}
