package dev.tenure.core.session.routing;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Principal;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.session.endpoint.SessionAttachment;
import dev.tenure.wire.ClientFrame;
import org.jspecify.annotations.Nullable;

/**
 * An authorized WebSocket. The path and the query are as in {@link SessionAttachment}.
 *
 * @param objectKey the key of {@code objectId}, if the caller has computed it
 * @param hello the first frame of a {@code tenure.v1} socket, or null for a plain one
 */
public record SessionRequest(
    ObjectId objectId,
    @Nullable ObjectKey objectKey,
    Principal principal,
    String path,
    String query,
    ClientFrame.@Nullable Hello hello) {
  public SessionRequest(
      ObjectId objectId,
      Principal principal,
      String path,
      String query,
      ClientFrame.@Nullable Hello hello) {
    this(objectId, null, principal, path, query, hello);
  }
}
