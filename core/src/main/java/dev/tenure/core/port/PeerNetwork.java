package dev.tenure.core.port;

import dev.tenure.core.model.Peer;
import java.util.function.Consumer;

/**
 * The network between processes: who may connect, and heartbeats. Frames go through {@link
 * FrameTransport}.
 *
 * <p>Thread: the log's loop.
 */
public interface PeerNetwork {
  int MAX_FRAME_BYTES = 32 << 20;

  /** Each lane has its own connection, so that large transfers do not delay commits. */
  enum Lane {
    /** Replication between the logs' loops, and forwarding between shards. */
    INTERACTIVE,
    BULK
  }

  void setListener(Listener listener);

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

    /** Returns the round trip of the last heartbeat that was answered, or 0. */
    long getRoundTripNanos();

    boolean hasReplied();

    /**
     * Whether the latest connection attempt was refused, or was answered by another process at the
     * peer's address. A broken heartbeat connection is retried at once.
     */
    boolean isRefused();

    /**
     * Whether the peer's machine has accepted the latest connection, and no process has sent a byte
     * on it. The kernel does that for a stopped process.
     */
    boolean isUnanswered();

    /**
     * Whether the peer has proved its certificate on the latest connection, and has not authorized
     * this process. A node without the bucket does that to a process that has started since.
     */
    boolean isAuthorizationPending();
  }

  interface Listener {
    /** Decides on an incoming connection whose certificate has {@code peer.fingerprint()}. */
    void authorizePeer(Peer peer, Consumer<Boolean> onDecision);

    /** {@link Watch#isRefused} became true for {@code peer}. */
    void handleConnectionRefused(Peer peer);
  }
}
