package dev.tenure.core.port;

import dev.tenure.core.model.Address;
import dev.tenure.core.model.Peer;
import dev.tenure.core.port.PeerNetwork.Lane;

/**
 * One loop's frames to the loops of other processes, over mutually authenticated connections that
 * open on demand.
 *
 * <p>Frames from one loop to another on one lane arrive in order and at most once, but any of them
 * may be lost: when a connection breaks, or when its send queue is over its bound. Protocols detect
 * gaps themselves; {@link Receiver#handleConnectionLost} only makes that faster.
 */
public interface FrameTransport {
  void setReceiver(Receiver receiver);

  /** Sends {@code frame}, which the caller no longer modifies, to a loop of another process. */
  void send(Address target, Lane lane, byte[] frame);

  interface Receiver {
    void handleFrame(Peer sender, Lane lane, byte[] frame);

    /** A connection on {@code lane} broke or could not be opened, or a frame was dropped. */
    void handleConnectionLost(Peer peer, Lane lane);
  }
}
