package dev.tenure.core.session.endpoint;

import java.util.function.Consumer;

/**
 * A resident object, as routing sees it. Whether the client is on this node or behind a peer link
 * is not visible here.
 *
 * <p>Routing may keep an endpoint after its object has stopped. A stopped endpoint runs nothing: it
 * answers {@link InvocationResult.NotRun} and detaches new sessions, which it may do inside the
 * call.
 *
 * <p>Thread: the shard.
 */
public interface ObjectEndpoint {
  /**
   * Attaches a socket. Client frames may follow at once, so they queue behind the attachment. The
   * first frame to a {@code tenure.v1} session is Welcome or Diverged; Synced follows for each of
   * its prefixes, after every attachment.
   */
  SessionInput attachSession(SessionAttachment attachment, SessionOutput output, Relay relay);

  /** Runs an HTTP request or a call, and reports exactly one outcome through the output gate. */
  void invoke(Invocation invocation, Consumer<InvocationResult> callback);
}
