package dev.tenure.node.loop;

import java.util.concurrent.TimeUnit;

/**
 * Keeps a loop from reading input faster than it answers. An iteration reads every ready socket,
 * but runs a bounded number of turns and sends, so under overload the reads would take all its
 * time, and even Pongs would wait for seconds. See journal/decisions/overload.md.
 *
 * <p>Invariant: while work remains, reading takes at most a fifth of the loop's time. A loop
 * without a backlog always reads.
 *
 * <p>Thread: the loop.
 */
final class ReadPacer {
  private static final int WORK_PER_READ_FACTOR = 4;

  /** A read of few sockets may have been long because the thread had no CPU. */
  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** On a starved node every read is long, and its answers need as many times longer. */
  private static final long MAX_PAUSE_PER_SOCKET_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private long readEndNanos;
  private long pauseNanos;

  boolean isReadDue(boolean hasBacklog, long nowNanos) {
    return !hasBacklog || pauseNanos == 0 || nowNanos - readEndNanos >= pauseNanos;
  }

  void recordRead(long startNanos, long endNanos, int socketCount) {
    readEndNanos = endNanos;
    long maxNanos = Math.max(MAX_PAUSE_NANOS, socketCount * MAX_PAUSE_PER_SOCKET_NANOS);
    pauseNanos = Math.min(WORK_PER_READ_FACTOR * (endNanos - startNanos), maxNanos);
  }
}
