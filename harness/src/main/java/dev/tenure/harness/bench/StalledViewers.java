package dev.tenure.harness.bench;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.client.transport.ObjectUris;
import dev.tenure.harness.BoardMessages;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ClientFrameCodec;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Subscribers of a board that never read their sockets. Thread: the caller's; it blocks. */
final class StalledViewers implements AutoCloseable {
  private final HttpClient client =
      HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();

  /** The client closes a socket that nothing refers to. */
  private final List<WebSocket> sockets = new ArrayList<>();

  StalledViewers(List<URI> nodeUrls, Board board, LoadOptions options) {
    String path = ObjectUris.buildPath(new ObjectId(BoardMessages.TYPE, board.getName()));
    var listener =
        new WebSocket.Listener() {
          @Override
          public void onOpen(WebSocket socket) {
            // Without a request for a message, the client does not read.
          }
        };
    for (int index = 0; index < options.hotStalledViewerCount; index++) {
      WebSocket socket =
          client
              .newWebSocketBuilder()
              .subprotocols(ClientFrame.SUBPROTOCOL)
              .buildAsync(
                  ObjectUris.buildWebSocketUri(nodeUrls.get(index % nodeUrls.size()), path),
                  listener)
              .join();
      var hello =
          new ClientFrame.Hello("stalled-" + index, options.token, Position.START, 0, 0, List.of());
      sockets.add(socket.sendBinary(ByteBuffer.wrap(ClientFrameCodec.encode(hello)), true).join());
    }
  }

  @Override
  public void close() {
    sockets.forEach(WebSocket::abort);
    client.shutdownNow();
  }
}
