package dev.tenure.node.common;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Divides the process's file descriptors, so that connections from outside cannot take those that
 * the journal, the peers and the bucket need. It is immutable.
 */
public record OpenFileBudget(long openFileLimit) {
  public static final int MIN_OPEN_FILE_LIMIT = 1024;

  /** Covers the bucket's 416 connections, the admin port's 256, the journal, and a few peers. */
  private static final int MIN_RESERVED_COUNT = 896;

  /** Also covers 68 connections to each of 170 peers, and the pending handshakes. */
  private static final int MAX_RESERVED_COUNT = 16_384;

  /** This part of a high limit is reserved, so that the limit determines the number of peers. */
  private static final int PEER_DIVISOR = 16;

  /** Reads the limit of this process, which the JVM has raised to the hard limit. */
  public static OpenFileBudget readFromProcess() {
    return new OpenFileBudget(
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system.getMaxFileDescriptorCount()
            : Integer.MAX_VALUE);
  }

  /** Returns how many sockets the client port may hold, those that it is refusing included. */
  public int getClientSocketLimit() {
    return Math.clamp(
        openFileLimit - Math.max(getReservedCount(), openFileLimit / PEER_DIVISOR),
        0,
        Integer.MAX_VALUE);
  }

  /** Returns how many connections to the peer port may be unauthenticated at once. */
  public int getHandshakeLimit() {
    return Math.max(32, (getReservedCount() - MIN_RESERVED_COUNT) / 4);
  }

  private int getReservedCount() {
    return Math.clamp(openFileLimit / 4, MIN_RESERVED_COUNT, MAX_RESERVED_COUNT);
  }
}
