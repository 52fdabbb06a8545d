package dev.tenure.client.transport;

import io.netty.channel.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Detects that the node of one socket is paused or unreachable: it is suspected after a few round
 * trips without received bytes, and given up after the timeout.
 *
 * <p>A node that answers Pings is also suspected, as stalled, if an awaited answer is overdue and
 * no other frame arrives. That alone never ends the socket.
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
  private static final int MIN_TICKS_PER_STALL = 6;
  private static final int MIN_TICKS_PER_TIMEOUT = 6;

  /** A Ping is due this often, also during a download, which delays the node's own pings. */
  private static final long PING_INTERVAL_MILLIS = 4000;

  /** Twice the longest interval between the Pongs of a node that defers its answers to Pings. */
  private static final long MIN_DEFERRED_TIMEOUT_MILLIS = 3000;

  interface Handler {
    boolean isAwaitingAnswer();

    void sendPing();

    /** Returns the share of the timeout after which a node that sends only Pongs is stalled. */
    double getStallShare();

    /** Called once for each period of silence or stall. */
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
  private boolean isNodeStarting;
  private boolean arePingsDeferred;
  private long stalledMillis;
  private long stallFactor = 1;
  private boolean isSilent;
  private boolean isStalled;
  private boolean isIdle;
  private boolean isFailureLikely;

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
    return isSilent || isStalled;
  }

  boolean isOnlyStalled() {
    return isStalled && !isSilent;
  }

  /** Records a frame other than a Pong. */
  void recordProgress() {
    endStall();
    stallFactor = 1;
    isNodeStarting = false;
  }

  /** Ends a stall that is the object's and not the node's. The next one takes twice as long. */
  void dismissStall() {
    endStall();
    stallFactor *= 2;
  }

  private void endStall() {
    stalledMillis = 0;
    isStalled = false;
  }

  void recordBytesReceived() {
    hasReceived = true;
    hasReceivedSinceTick = true;
    isFailureLikely = false;
    if (isSilent) {
      // The silence, perhaps of the client's own link, explains the wait.
      endStall();
    }
    isSilent = false;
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

  /** Until the first frame other than a Pong, a suspicion waits as it does in an overload. */
  void markNodeStarting() {
    isNodeStarting = true;
  }

  /** Sets whether the last frame was a Pong with id 0, so that a Ping draws no prompt answer. */
  void setPingsDeferred(boolean deferred) {
    arePingsDeferred = deferred;
  }

  void recordCallSent() {
    if (isIdle) {
      start();
    }
  }

  /** Suspects the node as quickly as with a pending call, because others have lost it. */
  void probeNow() {
    isFailureLikely = true;
    if (isIdle) {
      probeIdleSocket();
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
    if (silentMillis
        >= Math.max(timeoutMillis, arePingsDeferred ? MIN_DEFERRED_TIMEOUT_MILLIS : 0)) {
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
      updateSuspicion();
    }
  }

  private void updateSuspicion() {
    boolean wasSuspected = isSuspected();
    boolean isWaiting = handler.isAwaitingAnswer() && !isDelayExpected();
    stalledMillis = isWaiting ? stalledMillis + tickMillis : 0;
    isSilent |= isSuspicionDue();
    isStalled |=
        stalledMillis >= handler.getStallShare() * stallFactor * timeoutMillis
            && stalledMillis >= (MIN_TICKS_PER_STALL + jitterTickCount) * tickMillis;
    if (isSuspected() && !wasSuspected) {
      handler.onSuspected();
    }
  }

  private boolean isSuspicionDue() {
    int tickCount = (hasReceived ? TICKS_BEFORE_SUSPICION : TICKS_PER_HANDSHAKE) + jitterTickCount;
    long minMillis =
        isDelayExpected()
            ? timeoutMillis / 2
            : handler.isAwaitingAnswer() || isFailureLikely ? 0 : timeoutMillis / 5;
    return silentTickCount >= tickCount && silentMillis >= minMillis;
  }

  private boolean isDelayExpected() {
    return isTransferring || isNodeOverloaded || isNodeStarting;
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
