package dev.tenure.harness.socket;

import dev.tenure.client.transport.Link;
import io.netty.channel.EventLoop;
import java.net.URI;

/**
 * Opens a session's sockets as plain WebSockets at a script's entry. The host then takes no part in
 * the client protocol, so the board has to answer its frames.
 */
public record EntryLinks(Link.Factory sockets) implements Link.Factory {
  @Override
  public Link openLink(EventLoop eventLoop, URI uri, String subprotocols, Link.Handler handler) {
    URI entryUri = URI.create(uri.toString().replaceFirst("/objects/", "/"));
    return sockets.openLink(eventLoop, entryUri, "board", handler);
  }
}
