package dev.tenure.core.session.routing;

import dev.tenure.api.Principal;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.HostError;

/**
 * Routing's end of a client's WebSocket. Calls after the session has closed are ignored.
 *
 * <p>Thread: the shard.
 */
public interface ClientSession {

  /** Receives a valid Send, Query, Ephemeral or Ping of a {@code tenure.v1} session. */
  void handleFrame(ClientFrame frame);

  void handlePlainMessage(PlainMessage message);

  /** Replaces the principal by one of the same name. */
  void refreshPrincipal(Principal principal);

  /** The output of its {@link ClientSocket} has become writable again. */
  void handleWritable();

  /** Tells the client about {@code error}, and closes the socket. */
  void fail(HostError error);

  /** The socket has closed. */
  void handleClosed();
}
