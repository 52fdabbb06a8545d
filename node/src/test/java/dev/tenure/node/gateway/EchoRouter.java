package dev.tenure.node.gateway;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Principal;
import dev.tenure.core.endpoint.Invocation;
import dev.tenure.core.endpoint.PlainMessage;
import dev.tenure.core.routing.ClientRouter;
import dev.tenure.core.routing.ClientSession;
import dev.tenure.core.routing.ClientSocket;
import dev.tenure.core.routing.CloseCodes;
import dev.tenure.core.routing.EncodedFrame;
import dev.tenure.core.routing.Router;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.HostError;
import dev.tenure.wire.ServerFrame;
import java.util.concurrent.CompletableFuture;

/** Serves one session, which returns plain messages and ephemeral frames to their sender. */
final class EchoRouter implements ClientRouter, ClientSession {
  final CompletableFuture<ClientSocket> opened = new CompletableFuture<>();
  final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  @Override
  public ClientSession openSession(Router.SessionRequest request, ClientSocket socket) {
    opened.complete(socket);
    return this;
  }

  @Override
  public void submitRequest(
      ObjectId objectId, Invocation.Http request, Router.OutcomeCallback callback) {
    throw new AssertionError("expected only WebSockets");
  }

  @Override
  public void handleFrame(ClientFrame frame) {
    if (frame instanceof ClientFrame.Ephemeral(String channel, byte[] payload)) {
      opened
          .join()
          .sendFrame(EncodedFrame.encode(new ServerFrame.EphemeralFrom(1, channel, payload)));
    }
  }

  @Override
  public void handlePlainMessage(PlainMessage message) {
    opened.join().sendPlainMessage(message);
  }

  @Override
  public void refreshPrincipal(Principal principal) {}

  @Override
  public void handleBytesWritten(long byteCount) {}

  @Override
  public void fail(HostError error) {
    opened.join().close(CloseCodes.getStatusCode(error), CloseCodes.getReason(error));
  }

  @Override
  public void handleClosed() {
    closed.complete(true);
  }
}
