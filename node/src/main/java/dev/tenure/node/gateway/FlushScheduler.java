package dev.tenure.node.gateway;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Decides when the WebSockets of one I/O thread are written. A send costs far more than the bytes
 * in it, so a socket is written once for everything that has been queued.
 *
 * <p>Answers to a client's own messages are written at once. Broadcast output is too, until writing
 * it becomes a large share of the thread's time; it is then written in paced rounds, so that a
 * board with a thousand viewers cannot delay the confirmations of other boards.
 *
 * <p>Thread: the I/O thread.
 */
final class FlushScheduler {
  /** A round over fewer sockets is too short to delay anything, and is not followed by a pause. */
  private static final int MIN_PACED_SOCKETS = 16;

  private static final int PAUSE_PER_ROUND_DURATION = 3;
  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final EventExecutor executor;
  private final Queue<WebSocketWriter> urgent = new ArrayDeque<>();
  private final Queue<WebSocketWriter> broadcast = new ArrayDeque<>();
  private final Runnable flushTask = this::flushDue;
  private boolean isFlushQueued;
  private boolean isPausing;

  FlushScheduler(EventExecutor executor) {
    this.executor = executor;
  }

  void requestFlush(WebSocketWriter writer, boolean isUrgent) {
    (isUrgent ? urgent : broadcast).add(writer);
    if (!isFlushQueued && (isUrgent || !isPausing)) {
      // As a task, it runs after the batches from the core loop that have already arrived.
      isFlushQueued = true;
      executor.execute(flushTask);
    }
  }

  private void flushDue() {
    isFlushQueued = false;
    flushAll(urgent);
    if (isPausing) {
      return;
    }
    if (broadcast.size() < MIN_PACED_SOCKETS) {
      flushAll(broadcast);
      return;
    }
    long startNanos = System.nanoTime();
    flushAll(broadcast);
    long pauseNanos = PAUSE_PER_ROUND_DURATION * (System.nanoTime() - startNanos);
    isPausing = true;
    var _ =
        executor.schedule(
            this::endPause, Math.min(pauseNanos, MAX_PAUSE_NANOS), TimeUnit.NANOSECONDS);
  }

  private void endPause() {
    isPausing = false;
    flushDue();
  }

  private static void flushAll(Queue<WebSocketWriter> writers) {
    for (WebSocketWriter writer; (writer = writers.poll()) != null; ) {
      writer.flush();
    }
  }
}
