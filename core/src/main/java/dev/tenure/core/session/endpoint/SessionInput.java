package dev.tenure.core.session.endpoint;

import dev.tenure.api.Principal;
import dev.tenure.wire.ClientFrame;

/**
 * The object's end of one attached socket. It ignores calls after the session has ended.
 *
 * <p>Routing bounds what is outstanding per session: Sends and Queries without an answer, and plain
 * messages without an acknowledgement. Ephemeral frames are not bounded here.
 *
 * <p>Thread: the socket's shard.
 */
public interface SessionInput {
  /** Receives a Send, a Query or an Ephemeral. The gateway itself handles the other frames. */
  void handleFrame(ClientFrame frame);

  void handlePlainMessage(PlainMessage message);

  /** The client refreshed its token. The principal's name is unchanged. */
  void handlePrincipalRefreshed(Principal principal);

  /** The socket has taken {@code byteCount} more bytes of the pieces of transfers. */
  void handlePiecesTaken(int byteCount);

  /**
   * The socket closed; or, with {@code mayResume}, its gateway is gone or has attached it
   * elsewhere.
   */
  void handleClosed(boolean mayResume);
}
