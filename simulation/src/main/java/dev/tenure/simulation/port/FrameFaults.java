package dev.tenure.simulation.port;

import dev.tenure.core.port.PeerNetwork.Lane;
import org.jspecify.annotations.Nullable;

/** The faults of the frames to and from one machine. Heartbeats pass. */
public final class FrameFaults {
  private static final int PACKET_BYTES = 1460;
  private static final long MIN_RETRANSMISSION_NANOS = 200_000_000;
  private static final int MAX_RETRANSMISSION_COUNT = 5;

  /** A larger frame stalls its connection, as on a path with too small an MTU. */
  public int maxFrameBytes = Integer.MAX_VALUE;

  public @Nullable Lane blockedLane;

  /** The probability that a packet is lost, and is sent again with TCP's backoff. */
  public double packetLossRate;

  /** Added to the latency of each frame. */
  public long delayNanos;

  boolean isBlocked(Lane lane, byte[] frame) {
    return lane == blockedLane || frame.length > maxFrameBytes;
  }

  long drawRetransmissionNanos(World world, byte[] frame) {
    int maxLossCount = 0;
    for (int offset = 0; packetLossRate > 0 && offset < frame.length; offset += PACKET_BYTES) {
      int lossCount = 0;
      while (lossCount < MAX_RETRANSMISSION_COUNT && world.drawChance(packetLossRate)) {
        lossCount++;
      }
      maxLossCount = Math.max(maxLossCount, lossCount);
    }
    return MIN_RETRANSMISSION_NANOS * ((1L << maxLossCount) - 1);
  }
}
