package dev.tenure.client.transport;

import io.netty.channel.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Detects that the node of one socket is paused or unreachable: it is suspected after a few round
 * trips without received bytes, and given up after the timeout.
 *
 * <p>It counts timer ticks of about one round trip, so a stall of this process costs one tick and
 * causes no false timeout.
 *
 * <p>Thread: the event loop.
 */
final class SilenceDetector {
  /** One tick before the Ping, and two for its Pong. */
  private static final int TICKS_BEFORE_SUSPICION = 3;

  /**
   * Spreads the second sockets of a stalled node's clients, and spares most after a short stall.
   */
  private static final int MAX_JITTER_TICKS = 2;

  private static final int TICKS_PER_HANDSHAKE = 4;
  private static final int MIN_TICKS_PER_TIMEOUT = 6;

  /** A Ping is due this often, also during a download, which delays the node's own pings. */
  private static final long PING_INTERVAL_MILLIS = 15_000;

  interface Handler {
    boolean isAwaitingAnswer();

    void sendPing();

    /** Called once for each period of silence. */
    void onSuspected();

    void onTimeout();
  }

  private final EventLoop eventLoop;
  private final long timeoutMillis;
  private final RoundTripEstimate roundTrip;
  private final Handler handler;
  private final int jitterTickCount;
  private @Nullable Future<?> timer;
  private long tickMillis;
  private int silentTickCount;
  private long silentMillis;
  private long millisSincePing;
  private boolean hasReceived;
  private boolean hasReceivedSinceTick;
  private boolean isTransferring;
  private boolean isNodeOverloaded;
  private boolean isSuspected;
  private boolean isIdle;

  SilenceDetector(
      EventLoop eventLoop, TransportOptions options, RoundTripEstimate roundTrip, Handler handler) {
    this.eventLoop = eventLoop;
    this.timeoutMillis = options.silenceTimeout().toMillis();
    this.jitterTickCount = options.environment().getRandom().nextInt(MAX_JITTER_TICKS + 1);
    this.roundTrip = roundTrip;
    this.handler = handler;
  }

  void start() {
    stop();
    scheduleTick();
  }

  void stop() {
    isIdle = false;
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
  }

  boolean isSuspected() {
    return isSuspected;
  }

  void recordBytesReceived() {
    hasReceived = true;
    hasReceivedSinceTick = true;
    isSuspected = false;
  }

  /**
   * Sets whether a large message is on its way. Another socket would have to repeat it, so a
   * suspicion then waits for half of the timeout.
   */
  void setTransferring(boolean transferring) {
    isTransferring = transferring;
  }

  /** A second socket would add to an overload, so a suspicion waits as it does in a transfer. */
  void setNodeOverloaded(boolean overloaded) {
    isNodeOverloaded = overloaded;
  }

  void recordCallSent() {
    if (isIdle) {
      start();
    }
  }

  private void scheduleTick() {
    tickMillis = Math.min(roundTrip.getMillis(), timeoutMillis / MIN_TICKS_PER_TIMEOUT);
    timer = eventLoop.schedule(this::tick, tickMillis, TimeUnit.MILLISECONDS);
  }

  private void tick() {
    silentTickCount = hasReceivedSinceTick ? 0 : silentTickCount + 1;
    silentMillis = hasReceivedSinceTick ? 0 : silentMillis + tickMillis;
    millisSincePing += tickMillis;
    hasReceivedSinceTick = false;
    if (silentMillis >= timeoutMillis) {
      handler.onTimeout();
    } else if (silentTickCount == 0 && !handler.isAwaitingAnswer()) {
      isIdle = true;
      timer =
          eventLoop.schedule(this::probeIdleSocket, PING_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    } else {
      scheduleTick();
      if (silentTickCount == 1 || millisSincePing >= PING_INTERVAL_MILLIS) {
        sendPing();
      }
      if (!isSuspected && isSuspicionDue()) {
        isSuspected = true;
        handler.onSuspected();
      }
    }
  }

  private boolean isSuspicionDue() {
    int tickCount = (hasReceived ? TICKS_BEFORE_SUSPICION : TICKS_PER_HANDSHAKE) + jitterTickCount;
    long minMillis =
        isTransferring || isNodeOverloaded
            ? timeoutMillis / 2
            : handler.isAwaitingAnswer() ? 0 : timeoutMillis / 5;
    return silentTickCount >= tickCount && silentMillis >= minMillis;
  }

  private void probeIdleSocket() {
    hasReceivedSinceTick = false;
    start();
    sendPing();
  }

  private void sendPing() {
    millisSincePing = 0;
    handler.sendPing();
  }
}
