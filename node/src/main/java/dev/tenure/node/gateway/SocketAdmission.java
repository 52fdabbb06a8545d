package dev.tenure.node.gateway;

import dev.tenure.api.ObjectId;
import dev.tenure.core.FleetSize;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a starting node does with a new WebSocket. A client waits here only if no other node
 * can serve its object sooner: that object had sockets on the previous process, and no node has
 * taken over from that process. See journal/decisions/starting-under-load.md.
 *
 * <p>Thread: any.
 */
final class SocketAdmission {
  /** After this time another node may well have taken over, so the clients search again. */
  static final Duration HOLD_TIMEOUT = Duration.ofSeconds(30);

  /** How long the first nodes that serve leave the other sockets to nodes that are starting. */
  static final Duration FLEET_TIMEOUT = Duration.ofSeconds(5);

  /** Two of these and the client's own backoff pass before it tries its preferred node again. */
  private static final long MIN_RETRY_AFTER_MILLIS = 500;

  private static final long MAX_RETRY_AFTER_MILLIS = 1000;

  enum Decision {
    ADMIT,

    /** Admits it with a {@link SocketHold}. */
    HOLD,

    /** Closes it with {@link #createDelayError}. The libraries ignore the delay of a 503. */
    DELAY,

    /** Answers 503, so that the client tries the next node at once. */
    REFUSE
  }

  private final SlowStart slowStart;
  private final @Nullable SocketHints hints;
  private final LongSupplier nanoClock;
  private volatile long holdDeadlineNanos;
  private long fleetDeadlineNanos;
  private volatile boolean isServing;
  private volatile boolean admitsOtherObjects;

  SocketAdmission(SlowStart slowStart, @Nullable SocketHints hints, LongSupplier nanoClock) {
    this.slowStart = slowStart;
    this.hints = hints;
    this.nanoClock = nanoClock;
    holdDeadlineNanos = nanoClock.getAsLong();
  }

  /** No other node has taken over from the previous process. */
  void beginHolding() {
    holdDeadlineNanos = nanoClock.getAsLong() + HOLD_TIMEOUT.toNanos();
  }

  /** The first incarnation has joined the cluster. */
  void beginServing() {
    fleetDeadlineNanos = nanoClock.getAsLong() + FLEET_TIMEOUT.toNanos();
    isServing = true;
  }

  /** Follows {@link #beginServing} on its thread. Returns whether it needs a further call. */
  boolean updateFleetSize(FleetSize fleet) {
    admitsOtherObjects =
        !isHolding()
            || fleet.areTwoThirdsServing()
            || nanoClock.getAsLong() - fleetDeadlineNanos >= 0;
    return !admitsOtherObjects;
  }

  boolean isHolding() {
    return nanoClock.getAsLong() - holdDeadlineNanos < 0;
  }

  boolean isServing() {
    return isServing;
  }

  /** {@code isMove} is whether another node has asked the client to move here. */
  Decision decideSocket(ObjectId objectId, boolean isFramed, boolean isMove) {
    boolean mayWait = isFramed && !isMove && isHolding();
    if (isFramed && !isServing && !mayWait) {
      return Decision.REFUSE;
    } else if (isMove
        || (hints != null && hints.containsObject(objectId))
        || ((admitsOtherObjects || !mayWait) && slowStart.tryAdmitSocket())) {
      return mayWait ? Decision.HOLD : Decision.ADMIT;
    }
    return mayWait ? Decision.DELAY : Decision.REFUSE;
  }

  HostError createRefusal() {
    return isServing
        ? HostError.of(
            ErrorCode.OVERLOADED, "the node has just started and limits new sockets; use another")
        : HostError.of(ErrorCode.UNAVAILABLE, "not ready: the node is starting; use another");
  }

  HostError createDelayError() {
    return createRefusal()
        .withRetryAfterMillis(
            ThreadLocalRandom.current().nextLong(MIN_RETRY_AFTER_MILLIS, MAX_RETRY_AFTER_MILLIS));
  }
}
