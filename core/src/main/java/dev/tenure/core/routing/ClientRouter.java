package dev.tenure.core.routing;

import dev.tenure.api.ObjectId;
import dev.tenure.core.endpoint.Invocation;

/**
 * The part of {@link Router} that the client port uses.
 *
 * <p>Thread: the loop.
 */
public interface ClientRouter {
  /** Opens a session. {@code socket} may be called before this returns. */
  ClientSession openSession(Router.SessionRequest request, ClientSocket socket);

  /** Reports exactly one outcome within the request timeout, possibly inside this call. */
  void submitRequest(ObjectId objectId, Invocation.Http request, Router.OutcomeCallback callback);
}
