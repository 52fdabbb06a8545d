package dev.tenure.node.gateway;

import dev.tenure.api.ObjectId;
import dev.tenure.core.FleetSize;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a starting node does with a new WebSocket. A client waits here only if no other node
 * can serve its object sooner: that object had sockets on the previous process, and no node has
 * taken over from that process. Until this node serves, that process must also have run it. See
 * journal/decisions/starting-under-load.md.
 *
 * <p>Thread: any.
 */
final class SocketAdmission {
  /** After this time another node may well have taken over, so the clients search again. */
  static final Duration HOLD_TIMEOUT = Duration.ofSeconds(30);

  /** Before the node serves, a hold ends this long after the last {@link #renewHold}. */
  static final Duration RENEWAL_TIMEOUT = Duration.ofSeconds(5);

  /** How long the first nodes that serve leave the other sockets to nodes that are starting. */
  static final Duration FLEET_TIMEOUT = Duration.ofSeconds(5);

  /** The longest backoff of the Java library. */
  static final Duration CLIENT_ROUND = Duration.ofSeconds(2);

  /** How long a node that serves leaves the other sockets to their nodes at most. */
  static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(10);

  /** Two of these and the client's own backoff pass before it tries its preferred node again. */
  private static final long MIN_RETRY_AFTER_MILLIS = 500;

  private static final long MAX_RETRY_AFTER_MILLIS = 1000;

  static final int MAX_DELAY_FACTOR = 3;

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
  private final Set<Integer> returnedIndexes = ConcurrentHashMap.newKeySet();

  /** The objects with a held socket that is no standby, until the hold ends. */
  private final Set<ObjectId> heldIds = ConcurrentHashMap.newKeySet();

  private volatile long holdDeadlineNanos;
  private volatile long lastRenewalNanos;
  private volatile long lastReturnNanos;
  private volatile long hedgeRefusalEndNanos;
  private long servingSinceNanos;
  private long maxListedCount;
  private volatile boolean isServing;
  private volatile boolean admitsOtherObjects;
  private volatile boolean isPeerMissing;

  SocketAdmission(SlowStart slowStart, @Nullable SocketHints hints, LongSupplier nanoClock) {
    this.slowStart = slowStart;
    this.hints = hints;
    this.nanoClock = nanoClock;
    holdDeadlineNanos = nanoClock.getAsLong();
    hedgeRefusalEndNanos = holdDeadlineNanos;
  }

  /** No other node has taken over from the previous process. */
  void beginHolding() {
    lastReturnNanos = nanoClock.getAsLong();
    lastRenewalNanos = lastReturnNanos;
    holdDeadlineNanos = lastReturnNanos + HOLD_TIMEOUT.toNanos();
  }

  /** Still no other node has taken over. Returns whether the hold needs a further renewal. */
  boolean renewHold() {
    if (isServing || !isHolding()) {
      return false;
    }
    lastRenewalNanos = nanoClock.getAsLong();
    return true;
  }

  /** Another node has taken over, which ends the hold unless this node serves. */
  void recordTakeover() {
    lastRenewalNanos = nanoClock.getAsLong() - RENEWAL_TIMEOUT.toNanos();
  }

  /** The first incarnation has joined the cluster. */
  void beginServing() {
    servingSinceNanos = nanoClock.getAsLong();
    isServing = true;
  }

  /**
   * Follows {@link #beginServing} on its thread, and returns whether other objects' sockets are
   * still delayed. While this node's own clients are still arriving, so are those of the others.
   */
  boolean updateFleetSize(FleetSize fleet) {
    long nowNanos = nanoClock.getAsLong();
    long servingNanos = nowNanos - servingSinceNanos;
    boolean haveNodesReturned =
        fleet.areTwoThirdsServing() || servingNanos >= FLEET_TIMEOUT.toNanos();
    boolean haveClientsReturned =
        nowNanos - lastReturnNanos >= CLIENT_ROUND.toNanos()
            || servingNanos >= CLIENT_TIMEOUT.toNanos();
    admitsOtherObjects =
        !isHolding() || fleet.listedCount() <= 1 || (haveNodesReturned && haveClientsReturned);
    // A failed peer is no longer listed once its log is drained.
    maxListedCount = Math.max(maxListedCount, fleet.listedCount());
    isPeerMissing = fleet.servingCount() < maxListedCount;
    if (!isHolding()) {
      heldIds.clear();
    }
    return !admitsOtherObjects;
  }

  /** Whether the object had sockets on the previous process. */
  private boolean isOwnObject(ObjectId objectId) {
    return hints != null && hints.findObject(objectId) >= 0;
  }

  private boolean recordOwnSocket(ObjectId objectId) {
    int index = hints == null ? -1 : hints.findObject(objectId);
    if (index >= 0 && !admitsOtherObjects && returnedIndexes.add(index)) {
      lastReturnNanos = nanoClock.getAsLong();
    }
    return index >= 0;
  }

  boolean isHolding() {
    long nowNanos = nanoClock.getAsLong();
    return nowNanos - holdDeadlineNanos < 0
        && (isServing || nowNanos - lastRenewalNanos < RENEWAL_TIMEOUT.toNanos());
  }

  boolean isServing() {
    return isServing;
  }

  /** {@code isMove} is whether another node has asked the client to move here. */
  Decision decideSocket(ObjectId objectId, boolean isFramed, boolean isMove) {
    boolean mayWait = isFramed && !isMove && isHolding();
    if (isFramed && !isServing && !mayWait) {
      return Decision.REFUSE;
    } else if (mayWait && !isServing && (hints == null || !hints.isLocalObject(objectId))) {
      return Decision.DELAY;
    } else if (isMove
        || recordOwnSocket(objectId)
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

  /** A later standby of this object may check a position, or carry a Refresh for that socket. */
  void recordHeldSocket(ObjectId objectId, ClientFrame.Hello hello) {
    if (!hello.isStandby()) {
      heldIds.add(objectId);
    }
  }

  /** A held socket has waited for a further {@link SocketHold#PONG_INTERVAL_MILLIS}. */
  void recordWaitingSocket() {
    hedgeRefusalEndNanos =
        nanoClock.getAsLong() + TimeUnit.MILLISECONDS.toNanos(2 * SocketHold.PONG_INTERVAL_MILLIS);
  }

  /**
   * While sockets wait for their objects here, they do on other nodes too. A hedge would then get
   * Ready before its primary socket's Welcome, and stay here. While a peer is missing, the primary
   * socket may be on that peer, so the hedge is admitted.
   */
  boolean isMisplacedHedge(ObjectId objectId, ClientFrame.Hello hello) {
    return hello.isStandby()
        && nanoClock.getAsLong() - hedgeRefusalEndNanos < 0
        && !isPeerMissing
        && !isOwnObject(objectId)
        && !heldIds.contains(objectId);
  }

  /** The delay grows with the client's {@code attemptNumber}, which also counts its hedges. */
  HostError createDelayError(int attemptNumber) {
    return createRefusal()
        .withRetryAfterMillis(
            Math.clamp(attemptNumber, 1, MAX_DELAY_FACTOR)
                * ThreadLocalRandom.current()
                    .nextLong(MIN_RETRY_AFTER_MILLIS, MAX_RETRY_AFTER_MILLIS));
  }
}
