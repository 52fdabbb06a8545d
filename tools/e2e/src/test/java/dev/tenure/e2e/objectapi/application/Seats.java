package dev.tenure.e2e.objectapi.application;

import dev.tenure.api.Connection;
import dev.tenure.api.DurableObject;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectType;
import dev.tenure.api.Request;
import dev.tenure.api.Response;

/** Stores a key for each connection, and answers a request with their number. */
@ObjectType(value = "seats", access = ProbeAccess.class)
public record Seats(ObjectContext context) implements DurableObject {
  @Override
  public void onOpen(Connection connection) {
    context.getStorage().put("seat/" + connection.getId(), new byte[0]);
  }

  @Override
  public void onClose(Connection connection) {
    onConnectionLost(connection.getId());
  }

  @Override
  public void onConnectionLost(long connectionId) {
    context.getStorage().delete("seat/" + connectionId);
  }

  @Override
  public Response onRequest(Request request) {
    return Response.text(200, String.valueOf(context.getStorage().getKeyCount()));
  }
}
