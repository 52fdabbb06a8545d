package dev.tenure.core.object.script;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Principal;
import dev.tenure.api.Request;
import dev.tenure.api.Restore;
import dev.tenure.core.session.ConnectionState;
import dev.tenure.core.session.OpenOrder;
import dev.tenure.core.session.Session;
import dev.tenure.core.session.SessionEnd;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.PlainMessage;

/** The input of a script's handler. It is immutable. */
public sealed interface ScriptEvent {
  /**
   * A connection, as an instance learns of it.
   *
   * @param autoResponseMillis when an earlier instance last gave it the automatic response, or 0
   */
  record Socket(
      long id,
      OpenOrder openOrder,
      boolean isPlain,
      Principal principal,
      Request request,
      ConnectionState state,
      long autoResponseMillis) {
    public static Socket of(Session session, ConnectionState state) {
      return new Socket(
          session.getConnectionId(),
          session.getOpenOrder(),
          session.isPlain(),
          session.getPrincipal(),
          session.createRequest(),
          state,
          0);
    }

    public Socket withAutoResponseMillis(long timeMillis) {
      return new Socket(id, openOrder, isPlain, principal, request, state, timeMillis);
    }
  }

  record Http(Invocation.Http request) implements ScriptEvent {}

  record Alarm(long timeMillis, int retryCount) implements ScriptEvent {}

  record Open(Socket socket, boolean isResume) implements ScriptEvent {}

  record Close(Socket socket, SessionEnd cause) implements ScriptEvent {}

  record Plain(long socketId, PlainMessage message) implements ScriptEvent {}

  record Send(long socketId, Principal principal, byte[] payload) implements ScriptEvent {}

  record Query(long socketId, Principal principal, byte[] payload) implements ScriptEvent {}

  record Restored(Restore restore) implements ScriptEvent {}

  record ConnectionLost(long socketId) implements ScriptEvent {}

  record Delivery(ObjectId sender, byte[] payload) implements ScriptEvent {}
}
