package dev.tenure.node.transport;

import dev.tenure.core.model.Peer;
import dev.tenure.core.port.PeerNetwork;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * Shares one {@link HeartbeatExchange} among the watches of a peer.
 *
 * <p>Invariant: an exchange runs exactly while it has a watch.
 *
 * <p>Thread: the loop.
 */
final class PeerWatches {
  /** Followers thus revoke an unreachable owner before it removes them as stalled. */
  private static final int MAX_SILENCE_FACTOR = 3;

  private final Executor loop;
  private final InboundConnections inbound;
  private final EventLoop heartbeatLoop;
  private final PeerNetwork.Listener listener;
  private final Map<Peer, SharedExchange> exchanges = new HashMap<>();

  private record SharedExchange(HeartbeatExchange exchange, Set<PeerNetwork.Watch> watches) {}

  PeerWatches(
      Executor loop,
      EventLoop heartbeatLoop,
      InboundConnections inbound,
      PeerNetwork.Listener listener) {
    this.inbound = inbound;
    this.loop = loop;
    this.heartbeatLoop = heartbeatLoop;
    this.listener = listener;
  }

  PeerNetwork.Watch addWatch(Peer peer, PeerConnector connector) {
    SharedExchange shared = exchanges.computeIfAbsent(peer, _ -> startExchange(peer, connector));
    var watch =
        new PeerNetwork.Watch() {
          @Override
          public long getSilenceNanos() {
            return combineSilence(
                shared.exchange().getSilenceNanos(), inbound.getSilenceNanos(peer));
          }

          @Override
          public long getRoundTripNanos() {
            return shared.exchange().getRoundTripNanos();
          }

          @Override
          public boolean hasReplied() {
            return shared.exchange().hasReplied();
          }

          @Override
          public boolean isRefused() {
            return shared.exchange().isRefused();
          }

          @Override
          public boolean isUnanswered() {
            return shared.exchange().isUnanswered();
          }

          @Override
          public boolean isAuthorizationPending() {
            return shared.exchange().isAuthorizationPending();
          }

          @Override
          public void cancel() {
            if (shared.watches().remove(this) && shared.watches().isEmpty()) {
              exchanges.remove(peer);
              shared.exchange().stop();
            }
          }
        };
    shared.watches().add(watch);
    return watch;
  }

  /**
   * A frame shows that the peer lives although packet loss stalls the heartbeat connection. It does
   * not show that the peer is reachable, so it slows the silence down and does not end it.
   */
  static long combineSilence(long heartbeatSilenceNanos, long frameSilenceNanos) {
    return Math.clamp(
        frameSilenceNanos, heartbeatSilenceNanos / MAX_SILENCE_FACTOR, heartbeatSilenceNanos);
  }

  private SharedExchange startExchange(Peer peer, PeerConnector connector) {
    var exchange =
        new HeartbeatExchange(
            peer, heartbeatLoop, connector, () -> loop.execute(() -> reportRefusal(peer)));
    exchange.start();
    return new SharedExchange(exchange, new HashSet<>());
  }

  private void reportRefusal(Peer peer) {
    SharedExchange shared = exchanges.get(peer);
    if (shared != null && shared.exchange().isRefused()) {
      listener.handleConnectionRefused(peer);
    }
  }
}
