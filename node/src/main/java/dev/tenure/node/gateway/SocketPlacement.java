package dev.tenure.node.gateway;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Decides which thread serves a WebSocket. On a quiet node the core loop does, which saves two
 * thread wake-ups for each confirmation. On a busy node the I/O threads do, which leaves the loop
 * to the objects. See journal/write-path.md.
 *
 * <p>Thread: any.
 */
final class SocketPlacement {
  /** An operation takes about 8 µs, so this is about a fifth of the loop's time. */
  private static final long BUSY_OPERATIONS_PER_SECOND = 24_000;

  private static final long QUIET_OPERATIONS_PER_SECOND = BUSY_OPERATIONS_PER_SECOND / 2;
  private static final int BYTES_PER_OPERATION = 8192;
  private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long QUIET_AFTER_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final LongAdder operationCount = new LongAdder();
  private final AtomicInteger nextIndex = new AtomicInteger();
  private volatile @Nullable IoWorker loopWorker;
  private volatile List<IoWorker> threadWorkers = List.of();
  private volatile boolean isQuiet;
  private long sampleStartNanos = System.nanoTime();
  private long quietSinceNanos = sampleStartNanos;

  /** Until this is called, no socket moves. */
  void start(IoWorker onLoop, List<IoWorker> onThreads) {
    threadWorkers = onThreads;
    loopWorker = onLoop;
  }

  void stop() {
    loopWorker = null;
  }

  /** Counts one read or write of a socket. */
  void recordOperation(int byteCount) {
    operationCount.add(1 + byteCount / BYTES_PER_OPERATION);
  }

  synchronized void sampleLoad() {
    long nowNanos = System.nanoTime();
    if (nowNanos - sampleStartNanos < SAMPLE_NANOS) {
      return;
    }
    double rate = operationCount.sumThenReset() * 1e9 / (double) (nowNanos - sampleStartNanos);
    sampleStartNanos = nowNanos;
    if (rate > (isQuiet ? BUSY_OPERATIONS_PER_SECOND : QUIET_OPERATIONS_PER_SECOND)) {
      quietSinceNanos = nowNanos;
    }
    isQuiet = nowNanos - quietSinceNanos >= QUIET_AFTER_NANOS;
  }

  /** Returns where a socket of {@code current} belongs. An idle socket is not worth a move in. */
  IoWorker chooseWorker(IoWorker current, boolean isActive) {
    IoWorker onLoop = loopWorker;
    if (onLoop == null) {
      return current;
    }
    if (isQuiet) {
      return isActive ? onLoop : current;
    }
    List<IoWorker> workers = threadWorkers;
    return current.equals(onLoop)
        ? workers.get(Math.floorMod(nextIndex.getAndIncrement(), workers.size()))
        : current;
  }
}
