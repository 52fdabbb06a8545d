package dev.tenure.client.transport;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * Selects the node for each socket of one session: the configured URLs in rotation, or the owner.
 *
 * <p>Invariant: a move to an owner that sends no Welcome is not repeated, so a client that cannot
 * reach the owner stays at a configured URL. Thread: the session's event loop.
 */
final class NodeSelector {
  private final TransportOptions options;
  private final NodeRotation rotation = new NodeRotation();
  private @Nullable URI currentUrl;
  private @Nullable URI nextUrl;
  private @Nullable URI unconfirmedOwnerUrl;

  NodeSelector(TransportOptions options) {
    this.options = options;
  }

  URI selectNextUrl() {
    URI url = nextUrl;
    nextUrl = null;
    if (url == null) {
      url = rotation.selectNode(options.nodeUrls().get());
    }
    currentUrl = ObjectUris.buildWebSocketUri(url, "");
    return currentUrl;
  }

  /** Returns whether the current socket goes to an announced URL that has sent no Welcome yet. */
  boolean isMoving() {
    return currentUrl != null && currentUrl.equals(unconfirmedOwnerUrl);
  }

  /** Takes the {@code ownerUrl} of a Welcome, and returns whether the socket should move there. */
  boolean planMove(String ownerUrl) {
    if (!options.movesToOwner() || currentUrl == null) {
      return false;
    }
    if (isMoving()) {
      unconfirmedOwnerUrl = null;
    }
    URI url = parseOwnerUrl(ownerUrl);
    if (url == null
        || url.equals(currentUrl)
        || url.equals(unconfirmedOwnerUrl)
        || (usesTls(currentUrl) && !usesTls(url))) {
      return false;
    }
    unconfirmedOwnerUrl = url;
    nextUrl = url;
    return true;
  }

  /** Returns null if {@code ownerUrl} is empty or cannot address a node. */
  private static @Nullable URI parseOwnerUrl(String ownerUrl) {
    try {
      return ObjectUris.buildWebSocketUri(ObjectUris.checkNodeUrl(URI.create(ownerUrl)), "");
    } catch (IllegalArgumentException e) {
      return null;
    }
  }

  private static boolean usesTls(URI webSocketUrl) {
    return webSocketUrl.getScheme().equals("wss");
  }
}
