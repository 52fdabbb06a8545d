package dev.tenure.core.port;

import dev.tenure.core.model.Peer;
import java.util.function.Consumer;

/**
 * Frames between processes, over mutually authenticated connections that open on demand.
 *
 * <p>Frames from one process to another on one lane arrive in order and at most once, but any of
 * them may be lost: when a connection breaks, or when its send queue is over its bound. Protocols
 * detect gaps themselves; {@link Listener#handleConnectionLost} only makes that faster.
 */
public interface PeerNetwork {
  int MAX_FRAME_BYTES = 32 << 20;

  /** Each lane has its own connection, so that large transfers do not delay commits. */
  enum Lane {
    /** Replication and forwarding, which share packets because a send costs more than its bytes. */
    INTERACTIVE,
    BULK
  }

  void setListener(Listener listener);

  /** Sends {@code frame}, which the caller no longer modifies, to another process. */
  void send(Peer peer, Lane lane, byte[] frame);

  /**
   * Starts a heartbeat exchange with {@code peer}, every 100 ms, on a thread and connection of its
   * own at both ends. Watches of one peer share the exchange.
   */
  Watch watch(Peer peer);

  interface Watch extends Cancellable {
    /**
     * Returns the time since the last heartbeat reply, or since the exchange started. It may be
     * less while other frames arrive from the peer.
     */
    long getSilenceNanos();

    boolean hasReplied();

    /**
     * Whether the latest connection attempt was refused, or was answered by another process at the
     * peer's address. A broken heartbeat connection is retried at once.
     */
    boolean isRefused();
  }

  interface Listener {
    /** Decides on an incoming connection whose certificate has {@code peer.fingerprint()}. */
    void authorizePeer(Peer peer, Consumer<Boolean> onDecision);

    void handleFrame(Peer sender, Lane lane, byte[] frame);

    /** A connection on {@code lane} broke or could not be opened, or a frame was dropped. */
    void handleConnectionLost(Peer peer, Lane lane);

    /** {@link Watch#isRefused} became true for {@code peer}. */
    void handleConnectionRefused(Peer peer);
  }
}
