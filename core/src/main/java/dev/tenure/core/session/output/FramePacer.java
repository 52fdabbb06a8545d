package dev.tenure.core.session.output;

import dev.tenure.core.session.output.OutputStage.Urgency;
import java.time.Duration;

/**
 * Computes how long output that no client waits for is held, so that it shares a packet. Cursors
 * yield first and frames later, both before the CPUs saturate. See
 * journal/decisions/frame-pacing.md.
 *
 * <p>Invariant: a due tick is less than one revolution of the {@link TimingWheel} ahead.
 *
 * <p>Thread: the shard.
 */
public final class FramePacer {
  /** One frame of a 60 Hz display. */
  private static final int MIN_FRAME_TICKS = 16;

  static final int MAX_FRAME_TICKS = 200;

  /** Longer than a period of 30 Hz, so that cursors travel with the Changes of a stroke. */
  private static final int EPHEMERAL_EXTRA_TICKS = 22;

  private static final int DELAY_WINDOW_TICKS = 100;

  /** The hold of an ephemeral frame that has no other output to travel with. */
  private static final Ramp EPHEMERAL_HOLD = new Ramp(0.25, 0.85, 190);

  /** Added to {@link #MIN_FRAME_TICKS}. The sum covers two writes of a stroke at 30 Hz. */
  private static final Ramp FRAME_EXTENSION = new Ramp(0.70, 0.85, 20);

  /** The percentage of a frame for which a Change of a busy feed waits for the next one. */
  private static final Ramp BUSY_FEED_HOLD_PERCENT = new Ramp(0.25, 0.45, 100);

  /** Far more Changes wait the whole hold than a whole frame, so the hold is this much shorter. */
  private static final int BUSY_FEED_MARGIN_TICKS = 2;

  /** A delay saves few packets on an object with fewer sockets, which gets a part of it. */
  private static final int FULL_DELAY_SOCKET_COUNT = 4;

  /** Rises linearly from 0 to {@code maxValue} between two CPU utilizations. */
  private record Ramp(double startUtilization, double endUtilization, int maxValue) {
    int computeValue(double utilization) {
      double share = (utilization - startUtilization) / (endUtilization - startUtilization);
      return (int) Math.round(maxValue * Math.clamp(share, 0, 1));
    }
  }

  private long delayWindowEndTick;
  private long windowMinDelayTicks;
  private long standingDelayTicks;
  private long overloadFrameTicks;
  private int ephemeralHoldTicks;
  private int frameExtensionTicks;
  private int busyFeedHoldPercent;

  FramePacer(long nowTick) {
    delayWindowEndTick = nowTick;
  }

  /** {@code utilization} is the busy share, from 0 to 1, of the CPUs that the node can use. */
  public void setCpuUtilization(double utilization) {
    ephemeralHoldTicks = EPHEMERAL_HOLD.computeValue(utilization);
    frameExtensionTicks = FRAME_EXTENSION.computeValue(utilization);
    busyFeedHoldPercent = BUSY_FEED_HOLD_PERCENT.computeValue(utilization);
  }

  /**
   * Reports how long a write waited for its commit. A delay that even the fastest writes have means
   * that a CPU, a disk or the network is saturated, and frames then grow to twice its length.
   */
  public void recordCommitDelay(long delayNanos, long nowNanos) {
    long nowTick = TimingWheel.toTicks(nowNanos);
    if (nowTick >= delayWindowEndTick) {
      boolean isContinuous = nowTick < delayWindowEndTick + DELAY_WINDOW_TICKS;
      standingDelayTicks = isContinuous ? windowMinDelayTicks : 0;
      delayWindowEndTick = nowTick + DELAY_WINDOW_TICKS;
      windowMinDelayTicks = Long.MAX_VALUE;
    }
    windowMinDelayTicks = Math.min(windowMinDelayTicks, TimingWheel.toTicks(delayNanos));
    standingDelayTicks = Math.min(standingDelayTicks, windowMinDelayTicks);
  }

  /** A plain protocol's answers cannot be recognized, so they are delayed only on a busy node. */
  boolean pacesPlainSockets() {
    return busyFeedHoldPercent > 0;
  }

  /** Makes frames at least this long, within their bounds. */
  public void setMinFrame(Duration frame) {
    overloadFrameTicks = TimingWheel.toTicks(frame.toNanos());
  }

  /**
   * Whether an entry should wait for its feed's next one, which is likely within a frame because
   * the last three have arrived between {@code firstTick} and {@code nowTick}.
   */
  boolean shouldAwaitNextEntry(long firstTick, long nowTick) {
    return busyFeedHoldPercent > 0
        && 4 * (nowTick - firstTick) < 9 * computeFrameTicks(nowTick, FULL_DELAY_SOCKET_COUNT);
  }

  /**
   * Returns when output that arrives at {@code nowTick} leaves a socket whose previous output left
   * at {@code lastTick}. {@code socketCount} is that of its object on this shard.
   */
  long computeDueTick(Urgency urgency, long lastTick, long nowTick, int socketCount) {
    long frameTicks = computeFrameTicks(nowTick, socketCount);
    return switch (urgency) {
      case EPHEMERAL ->
          Math.max(
              lastTick + frameTicks + EPHEMERAL_EXTRA_TICKS,
              nowTick + scaleTicks(ephemeralHoldTicks, socketCount));
      case BUSY_FEED ->
          Math.max(
              lastTick + frameTicks,
              nowTick + (frameTicks - BUSY_FEED_MARGIN_TICKS) * busyFeedHoldPercent / 100);
      default -> lastTick + frameTicks;
    };
  }

  private long computeFrameTicks(long nowTick, int socketCount) {
    long delayTicks = nowTick < delayWindowEndTick + DELAY_WINDOW_TICKS ? standingDelayTicks : 0;
    return Math.clamp(
        Math.max(2 * delayTicks, overloadFrameTicks),
        MIN_FRAME_TICKS + scaleTicks(frameExtensionTicks, socketCount),
        MAX_FRAME_TICKS);
  }

  private static int scaleTicks(int ticks, int socketCount) {
    return ticks
        * (Math.min(socketCount, FULL_DELAY_SOCKET_COUNT) - 1)
        / (FULL_DELAY_SOCKET_COUNT - 1);
  }
}
