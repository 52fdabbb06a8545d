package dev.tenure.node.gateway;

import dev.tenure.core.FleetSize;
import dev.tenure.core.port.Scheduler;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Limits the WebSockets that a node admits just after its start. When a whole fleet restarts, every
 * client would otherwise connect to the first few nodes, overload them, and stay there.
 *
 * <p>Invariant: the limit only rises, and ends for good once two thirds of the fleet serve, or
 * after {@link #DURATION}.
 *
 * <p>Thread: {@link #tryAdmitSocket} on any; the rest on the log's loop.
 */
final class SlowStart {
  static final Duration DURATION = Duration.ofMinutes(2);

  /** In a smaller cluster, even all sockets are only a few times a node's share. */
  static final int MIN_MEMBER_COUNT = 6;

  private static final long UPDATE_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
  private static final int SOCKETS_PER_SECOND = 100;

  private final AtomicLong admittedCount = new AtomicLong();
  private volatile long socketLimit = SOCKETS_PER_SECOND;

  /** {@code fleetSize} is empty until the node is ready. */
  void start(Scheduler scheduler, Supplier<Optional<FleetSize>> fleetSize) {
    scheduleUpdate(scheduler, fleetSize, scheduler.getMonotonicNanos());
  }

  private void scheduleUpdate(
      Scheduler scheduler, Supplier<Optional<FleetSize>> fleetSize, long startNanos) {
    Duration elapsed = Duration.ofNanos(scheduler.getMonotonicNanos() - startNanos);
    if (updateLimit(elapsed, fleetSize.get())) {
      scheduler.schedule(
          UPDATE_INTERVAL_NANOS, () -> scheduleUpdate(scheduler, fleetSize, startNanos));
    }
  }

  /** Returns whether a limit still applies. */
  boolean updateLimit(Duration elapsed, Optional<FleetSize> fleetSize) {
    if (elapsed.compareTo(DURATION) >= 0
        || fleetSize.filter(SlowStart::spreadsSockets).isPresent()) {
      socketLimit = Long.MAX_VALUE;
      return false;
    }
    // Nearly linear while nodes are still starting, so that a head start adds little to a share.
    double seconds = (double) elapsed.toMillis() / 1000;
    socketLimit = (long) (SOCKETS_PER_SECOND * (1 + seconds) + Math.pow(seconds, 3) / 10);
    return true;
  }

  private static boolean spreadsSockets(FleetSize fleet) {
    return fleet.listedCount() < MIN_MEMBER_COUNT || fleet.areTwoThirdsServing();
  }

  boolean tryAdmitSocket() {
    long limit = socketLimit;
    return admittedCount.getAndUpdate(count -> count < limit ? count + 1 : count) < limit;
  }
}
