package dev.tenure.core.session.routing;

import dev.tenure.core.session.output.OutputSocket;

/**
 * A client's WebSocket, as routing uses it. No method calls back into routing, and none is called
 * after {@link #close}.
 *
 * <p>Thread: the socket's shard.
 */
public interface ClientSocket {
  /** Returns the same sending half for each call. */
  OutputSocket getOutput();

  /** Asks the socket to stop or to resume reading. Input that is already on its way is accepted. */
  void setReading(boolean isReading);

  /** Sends the queued output by itself, and then closes with a WebSocket status code. */
  void close(int statusCode, String reason);
}
