package dev.tenure.client.transport;

import io.netty.channel.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Detects a node that is paused or unreachable although its socket is open.
 *
 * <p>It counts consecutive timer ticks without received bytes, so a stall of this process costs one
 * tick and causes no false timeout. Each timeout doubles the next one until a call completes, so an
 * upload that is slower than the timeout still finishes. An idle socket is probed every 15 s.
 *
 * <p>Thread: the event loop.
 */
final class SilenceDetector {
  private static final int TICKS_PER_TIMEOUT = 6;
  private static final int TICKS_BEFORE_PING = 2;
  private static final int MAX_TIMEOUT_DOUBLINGS = 6;
  private static final long IDLE_PROBE_MILLIS = 15_000;

  private final EventLoop eventLoop;
  private final long baseTickMillis;
  private final BooleanSupplier isAwaitingAnswer;
  private final Runnable sendPing;
  private final Runnable onTimeout;
  private @Nullable Future<?> timer;
  private int silentTickCount;
  private int timeoutDoublings;
  private boolean receivedSinceTick;
  private boolean idle;

  SilenceDetector(
      EventLoop eventLoop,
      long timeoutMillis,
      BooleanSupplier isAwaitingAnswer,
      Runnable sendPing,
      Runnable onTimeout) {
    this.eventLoop = eventLoop;
    this.baseTickMillis = timeoutMillis / TICKS_PER_TIMEOUT;
    this.isAwaitingAnswer = isAwaitingAnswer;
    this.sendPing = sendPing;
    this.onTimeout = onTimeout;
  }

  /** Starts a full timeout. */
  void start() {
    stop();
    silentTickCount = 0;
    receivedSinceTick = false;
    scheduleTick();
  }

  void stop() {
    idle = false;
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
  }

  void recordBytesReceived() {
    receivedSinceTick = true;
  }

  void recordCallCompleted() {
    timeoutDoublings = 0;
  }

  void recordCallSent() {
    if (idle) {
      start();
    }
  }

  private void scheduleTick() {
    timer =
        eventLoop.schedule(this::tick, baseTickMillis << timeoutDoublings, TimeUnit.MILLISECONDS);
  }

  private void tick() {
    silentTickCount = receivedSinceTick ? 0 : silentTickCount + 1;
    receivedSinceTick = false;
    if (silentTickCount == 0 && !isAwaitingAnswer.getAsBoolean()) {
      idle = true;
      timer = eventLoop.schedule(this::probeIdleSocket, IDLE_PROBE_MILLIS, TimeUnit.MILLISECONDS);
    } else if (silentTickCount >= TICKS_PER_TIMEOUT) {
      timeoutDoublings = Math.min(MAX_TIMEOUT_DOUBLINGS, timeoutDoublings + 1);
      onTimeout.run();
    } else {
      scheduleTick();
      if (silentTickCount == TICKS_BEFORE_PING) {
        sendPing.run();
      }
    }
  }

  private void probeIdleSocket() {
    start();
    sendPing.run();
  }
}
