package dev.tenure.simulation.port;

import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.PeerNetwork.Lane;
import dev.tenure.simulation.port.SimulatedNetwork.Reachability;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Carries frames in one direction, in order. As with TCP, a silent target holds them back until the
 * link returns or the connection times out.
 */
final class PeerConnection {
  private enum State {
    CONNECTING,
    AUTHORIZING,
    OPEN,
    CLOSED
  }

  private record InFlightFrame(byte[] bytes, long arrivalNanos) {}

  private final World world;
  private final SimulatedNetwork network;
  private final NetworkEndpoint source;
  private final NetworkEndpoint target;
  private final NetworkEndpoint.Route route;
  private final Lane lane;
  private final ArrayDeque<InFlightFrame> frames = new ArrayDeque<>();
  private State state = State.CONNECTING;
  private boolean isDeliveryScheduled;
  private @Nullable Cancellable stallTimeout;

  PeerConnection(
      World world,
      SimulatedNetwork network,
      NetworkEndpoint source,
      NetworkEndpoint target,
      NetworkEndpoint.Route route) {
    this.world = world;
    this.network = network;
    this.source = source;
    this.target = target;
    this.route = route;
    this.lane = route.lane();
  }

  void send(byte[] frame) {
    long arrivalNanos = world.getNowNanos() + network.drawLatencyNanos();
    for (FrameFaults faults : network.listFrameFaults(source, target)) {
      arrivalNanos += faults.delayNanos + faults.drawRetransmissionNanos(world, frame);
    }
    frames.add(new InFlightFrame(frame, arrivalNanos));
    scheduleDelivery();
  }

  void refresh() {
    if (network.getReachability(source, target) == Reachability.REFUSED) {
      world.schedule(network.drawLatencyNanos(), () -> close(false));
    } else {
      scheduleDelivery();
    }
  }

  /** Drops the frames in flight. The source always learns of it. */
  void close(boolean notifiesTarget) {
    if (state == State.CLOSED) {
      return;
    }
    world.trace(source.process, () -> "connection to %s on %s closed".formatted(target.peer, lane));
    if (notifiesTarget && state == State.OPEN && !network.isBlocked(source, target)) {
      target.notifyReceiver(
          route.target().loopIndex(), receiver -> receiver.handleConnectionLost(source.peer, lane));
    }
    state = State.CLOSED;
    frames.clear();
    source.removeConnection(route);
    source.notifyReceiver(
        route.sourceLoopIndex(), receiver -> receiver.handleConnectionLost(target.peer, lane));
  }

  private void scheduleDelivery() {
    if (!isDeliveryScheduled && !frames.isEmpty()) {
      isDeliveryScheduled = true;
      world.schedule(frames.element().arrivalNanos() - world.getNowNanos(), this::deliver);
    }
  }

  private void deliver() {
    isDeliveryScheduled = false;
    if (frames.isEmpty()) {
      return;
    }
    Reachability reachability = network.getReachability(source, target);
    if (reachability == Reachability.SILENT
        || (reachability == Reachability.REACHABLE && isNextFrameBlocked())) {
      startStallTimeout();
    } else if (reachability == Reachability.REFUSED || world.drawChance(network.resetRate)) {
      close(world.drawChance(0.5));
    } else if (state == State.CONNECTING) {
      authorize();
    } else if (state == State.OPEN) {
      cancelStallTimeout();
      byte[] sent = frames.remove().bytes();
      // A truncated frame stands for any that is malformed.
      byte[] frame =
          world.drawChance(network.resetRate) ? Arrays.copyOf(sent, sent.length - 1) : sent;
      target.notifyReceiver(
          route.target().loopIndex(), receiver -> receiver.handleFrame(source.peer, lane, frame));
      scheduleDelivery();
    }
  }

  private boolean isNextFrameBlocked() {
    for (FrameFaults faults : network.listFrameFaults(source, target)) {
      if (faults.isBlocked(lane, frames.element().bytes())) {
        return true;
      }
    }
    return false;
  }

  private void authorize() {
    state = State.AUTHORIZING;
    source.unauthorizedTargets.add(target);
    startStallTimeout();
    target.notifyListener(
        network.drawLatencyNanos(),
        listener -> listener.authorizePeer(source.peer, this::handleDecision));
  }

  private void handleDecision(boolean isAuthorized) {
    if (!isAuthorized) {
      world.countEvent(target.process, "simulated_peer_rejected");
      close(false);
    } else if (state == State.AUTHORIZING) {
      state = State.OPEN;
      source.unauthorizedTargets.remove(target);
      scheduleDelivery();
    }
  }

  private void startStallTimeout() {
    if (stallTimeout == null) {
      stallTimeout = world.schedule(world.drawNanos(2_000, 10_000), () -> close(false));
    }
  }

  private void cancelStallTimeout() {
    if (stallTimeout != null) {
      stallTimeout.cancel();
      stallTimeout = null;
    }
  }
}
