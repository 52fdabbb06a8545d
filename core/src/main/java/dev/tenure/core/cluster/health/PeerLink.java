package dev.tenure.core.cluster.health;

import dev.tenure.core.cluster.membership.FailureDetector;
import dev.tenure.core.port.PeerNetwork.Lane;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;

/**
 * This node's measurement of its link to one peer, from echoes on both lanes. Heartbeats do not
 * suffice: they are small, bypass the loops, and return on this node's own connection.
 *
 * <p>Any reply counts as progress, however old its request is, so a congested link is not impaired.
 *
 * <p>Thread: the log's loop.
 */
final class PeerLink {
  /** A lane is late after one timeout without a reply, and stalled after this many. */
  private static final double STALL_TIMEOUT_COUNT = 2;

  /**
   * In initial timeouts. A first reply needs two handshakes, perhaps in a JVM that just started.
   */
  private static final double FIRST_REPLY_TIMEOUT_COUNT = 5;

  /** More than one delay can add, so that a single pause or partition leaves no trace. */
  private static final int UNSTABLE_LATE_TICKS = 15;

  static final int MAX_LATE_TICKS_PER_DELAY = 10;
  private static final int MAX_STEADY_LATE_TICKS = 2;

  /** Under loss that all links share, one may be on time for some seconds by chance. */
  private static final int REPEATED_DELAY_TICKS = 300;

  private static final double FORGOTTEN_LATE_TICKS_PER_TICK = 0.1;

  /** In timeouts. It is just below TCP's least retransmission timeout of 200 ms. */
  private static final double PROMPT_TIMEOUT_COUNT = 0.15;

  /** A padded echo that is not prompt adds this to the jitter, and a prompt one subtracts 1. */
  private static final int JITTER_PER_DELAY = 5;

  private static final int MAX_JITTER = 4 * JITTER_PER_DELAY;

  /** Retransmissions rarely delay every echo of a lane for this long. */
  private static final int BLOCKED_TICKS = 100;

  private final FailureDetector detector;
  private final FailureDetector.Watch watch;
  private final Map<Lane, Long> unansweredSinceNanos = new EnumMap<>(Lane.class);
  private final Set<Lane> answeredLanes = EnumSet.noneOf(Lane.class);

  /**
   * Only a reply ends a delay. A stall of this process restarts the timeouts, so one partition
   * would otherwise count as many delays.
   */
  private final Set<Lane> lateLanes = EnumSet.noneOf(Lane.class);

  private boolean isLate;
  private boolean isDown;
  private boolean isUnstable;
  private int jitter;
  private int delayTicks;
  private double recentLateTicks;
  private long ticksSinceDelay = REPEATED_DELAY_TICKS;
  private long ticksSinceEarlierDelay = REPEATED_DELAY_TICKS;

  /**
   * {@code recentLateTicks} is 0, or the result of {@link #getLateTicksAtRemoval} for the same
   * process.
   */
  PeerLink(FailureDetector detector, FailureDetector.Watch watch, double recentLateTicks) {
    this.recentLateTicks = recentLateTicks;
    this.detector = detector;
    this.watch = watch;
  }

  void recordRequest(Lane lane, long nowNanos) {
    if (watch.hasReplied()) {
      unansweredSinceNanos.putIfAbsent(lane, nowNanos);
    }
  }

  /** {@code timeoutCount} is as in {@link #tick}. */
  void recordReply(Lane lane, long nowNanos, double timeoutCount) {
    Long sinceNanos = unansweredSinceNanos.remove(lane);
    if (!answeredLanes.add(lane) && lane == Lane.BULK && sinceNanos != null) {
      boolean isDelayed =
          detector.hasTimedOut(nowNanos - sinceNanos, PROMPT_TIMEOUT_COUNT * timeoutCount);
      jitter = Math.clamp(jitter + (isDelayed ? JITTER_PER_DELAY : -1), 0, MAX_JITTER);
    }
    lateLanes.remove(lane);
  }

  /** {@code timeoutCount} is the timeout of a reply, in initial timeouts. */
  void tick(long nowNanos, double timeoutCount) {
    isDown = isSilent();
    boolean isSilent = isDown;
    unansweredSinceNanos.forEach(
        (lane, sinceNanos) -> {
          long elapsedNanos = nowNanos - sinceNanos;
          double stallCount = STALL_TIMEOUT_COUNT * timeoutCount;
          if (answeredLanes.contains(lane)) {
            if (isSilent || detector.hasTimedOut(elapsedNanos, timeoutCount)) {
              lateLanes.add(lane);
            }
          } else {
            stallCount = Math.max(stallCount, FIRST_REPLY_TIMEOUT_COUNT);
          }
          isDown |= detector.hasTimedOut(elapsedNanos, stallCount);
        });
    isLate = isSilent || !lateLanes.isEmpty();
    delayTicks = isLate ? delayTicks + 1 : 0;
    ticksSinceDelay++;
    ticksSinceEarlierDelay++;
    if (delayTicks == 1 && !answeredLanes.isEmpty()) {
      ticksSinceEarlierDelay = ticksSinceDelay;
      ticksSinceDelay = 0;
    }
    if (!isLate) {
      recentLateTicks = Math.max(0, recentLateTicks - FORGOTTEN_LATE_TICKS_PER_TICK);
    } else if (delayTicks <= MAX_LATE_TICKS_PER_DELAY && !answeredLanes.isEmpty()) {
      recentLateTicks = Math.min(UNSTABLE_LATE_TICKS, recentLateTicks + 1);
    }
    isUnstable = recentLateTicks >= UNSTABLE_LATE_TICKS || (isUnstable && recentLateTicks > 0);
  }

  /** Returns the heartbeats' adaptive timeout, in initial timeouts. */
  double getTimeoutCount() {
    return watch.getTimeoutCount();
  }

  /** Whether the heartbeats fail. */
  boolean isSilent() {
    return detector.isLost(watch, 1);
  }

  /** Whether the heartbeats fail or a lane is stalled. */
  boolean isDown() {
    return isDown;
  }

  /** Whether the link is down, or has been late repeatedly, as with packet loss or a slow CPU. */
  boolean isImpaired() {
    return isDown || isUnstable;
  }

  /** Whether the link is down in a way that packet loss does not explain. */
  boolean isBlocked() {
    return isSilent() || delayTicks >= BLOCKED_TICKS;
  }

  /**
   * Whether several recent echoes were delayed. Packet loss shows here within seconds, while a link
   * can avoid being late for a minute by chance.
   */
  boolean hasJitter() {
    return jitter > JITTER_PER_DELAY;
  }

  /** Whether no recent echo was delayed. In the first seconds of a loss, a link has few samples. */
  boolean isPrompt() {
    return jitter == 0;
  }

  /** Whether the peer has answered and is not down. A new link is neither up nor down. */
  boolean isUp() {
    return answeredLanes.contains(Lane.INTERACTIVE) && !isDown;
  }

  /** Whether the peer runs, but has been unable to send reports for at most {@code maxTicks}. */
  boolean hasLostReports(int maxTicks) {
    return isDown && !isSilent() && !carriesReports() && delayTicks <= maxTicks;
  }

  /** Whether the lane for small messages is on time, whatever the other does. */
  boolean carriesReports() {
    return answeredLanes.contains(Lane.INTERACTIVE) && !lateLanes.contains(Lane.INTERACTIVE);
  }

  boolean isOnTime() {
    return answeredLanes.size() == Lane.values().length && !isDown && !isLate && !isUnstable;
  }

  /** Whether the link is on time and has been, so that it stands out from an impaired one. */
  boolean isSteady() {
    return isOnTime()
        && recentLateTicks <= MAX_STEADY_LATE_TICKS
        && ticksSinceEarlierDelay >= REPEATED_DELAY_TICKS;
  }

  /** Whether {@code lane} has neither a reply nor a request that counts. */
  boolean isUntried(Lane lane) {
    return !answeredLanes.contains(lane) && !unansweredSinceNanos.containsKey(lane);
  }

  void close() {
    watch.cancel();
  }

  /** Returns the recent lateness. A revocation ends a delay early, so that counts as a long one. */
  double getLateTicksAtRemoval() {
    if (watch.isRefused()) {
      return 0;
    }
    boolean isCutShort = isLate && !answeredLanes.isEmpty();
    return recentLateTicks + (isCutShort ? Math.max(0, MAX_LATE_TICKS_PER_DELAY - delayTicks) : 0);
  }
}
