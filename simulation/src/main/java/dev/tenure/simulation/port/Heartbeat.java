package dev.tenure.simulation.port;

import dev.tenure.core.port.PeerNetwork;
import dev.tenure.simulation.port.SimulatedNetwork.Reachability;
import java.time.Duration;

/**
 * The heartbeat exchange from one process to another. It sends no events: the time of the last
 * reply follows from when the reachability last changed.
 */
final class Heartbeat {
  private static final long INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  private final World world;
  private final SimulatedNetwork network;
  private final NetworkEndpoint source;
  private final NetworkEndpoint target;
  private Reachability reachability = Reachability.SILENT;

  /** When the source first observes the current {@link #reachability}. */
  private long observedNanos;

  private long lastReplyNanos;
  private boolean hasReplied;
  private int watchCount;

  Heartbeat(World world, SimulatedNetwork network, NetworkEndpoint source, NetworkEndpoint target) {
    this.world = world;
    this.network = network;
    this.source = source;
    this.target = target;
    this.lastReplyNanos = world.getNowNanos();
    refresh();
  }

  PeerNetwork.Watch addWatch(Runnable onLastWatchCancelled) {
    watchCount++;
    return new PeerNetwork.Watch() {
      private boolean isCancelled;

      @Override
      public long getSilenceNanos() {
        updateLastReply();
        return world.getNowNanos() - lastReplyNanos;
      }

      @Override
      public long getRoundTripNanos() {
        return (long) (network.maxLatencyMillis * 1_000_000);
      }

      @Override
      public boolean hasReplied() {
        updateLastReply();
        return hasReplied;
      }

      @Override
      public boolean isRefused() {
        return isObserved(Reachability.REFUSED);
      }

      @Override
      public boolean isUnanswered() {
        return target.isFrozen
            && network.getReachability(source, target) == Reachability.REACHABLE
            && !network.isBlocked(target, source);
      }

      @Override
      public boolean isAuthorizationPending() {
        return isObserved(Reachability.REACHABLE) && source.unauthorizedTargets.contains(target);
      }

      @Override
      public void cancel() {
        if (!isCancelled && --watchCount == 0) {
          onLastWatchCancelled.run();
        }
        isCancelled = true;
      }
    };
  }

  void refresh() {
    Reachability current = network.getReachability(source, target);
    boolean isReplyLost = target.isFrozen || network.isBlocked(target, source);
    if (source.isFrozen || (current == Reachability.REACHABLE && isReplyLost)) {
      current = Reachability.SILENT;
    }
    if (current == reachability) {
      return;
    }
    updateLastReply();
    reachability = current;
    long delayNanos = 2 * network.drawLatencyNanos();
    observedNanos = world.getNowNanos() + delayNanos;
    if (current == Reachability.REFUSED) {
      source.notifyListener(
          delayNanos,
          listener -> {
            if (watchCount > 0 && isObserved(Reachability.REFUSED)) {
              listener.handleConnectionRefused(target.peer);
            }
          });
    }
  }

  private boolean isObserved(Reachability expected) {
    return reachability == expected && world.getNowNanos() >= observedNanos;
  }

  private void updateLastReply() {
    if (isObserved(Reachability.REACHABLE)) {
      hasReplied = true;
      lastReplyNanos = world.getNowNanos() - (world.getNowNanos() - observedNanos) % INTERVAL_NANOS;
    }
  }
}
