package dev.tenure.client.transport;

import java.lang.System.Logger.Level;
import java.net.URI;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the node for each socket of one session: the configured URLs in rotation, or the owner.
 *
 * <p>Invariant: a move to an owner that sends no Welcome is not repeated, so a client that cannot
 * reach the owner stays at a configured URL. Thread: the session's event loop.
 */
final class NodeSelector {
  private static final System.Logger LOGGER = System.getLogger(NodeSelector.class.getName());
  private static final int MAX_DESTINATION_COUNT = 3;

  /** {@code attemptNumber} is 0, or else makes a hashing load balancer choose another node. */
  record Destination(URI url, int attemptNumber) {}

  private final TransportOptions options;
  private final NodeRotation rotation;
  private List<URI> nodeUrls = List.of();
  private boolean isSupplierFailing;
  private @Nullable URI nextUrl;
  private @Nullable URI unconfirmedOwnerUrl;

  /** {@code objectId} is {@code TYPE/NAME}, without percent-encoding. */
  NodeSelector(TransportOptions options, String objectId) {
    this.options = options;
    this.rotation = new NodeRotation(options.nodeOrder(), objectId);
  }

  /** Reads the supplier. If it fails, returns its last valid list, which is empty at first. */
  List<URI> refreshUrls() {
    try {
      List<URI> urls = options.nodeUrls().get().stream().map(ObjectUris::checkNodeUrl).toList();
      if (urls.isEmpty()) {
        throw new IllegalArgumentException("nodeUrls must not be empty");
      }
      nodeUrls = urls;
      isSupplierFailing = false;
    } catch (RuntimeException e) {
      LOGGER.log(
          isSupplierFailing ? Level.DEBUG : Level.WARNING, "the supplier of nodeUrls failed", e);
      isSupplierFailing = true;
    }
    return nodeUrls;
  }

  /**
   * Returns the next node, which is not {@code avoidedUrl} if there is another. Returns null until
   * the supplier has returned a node.
   */
  @Nullable URI selectNextUrl(@Nullable URI avoidedUrl) {
    if (refreshUrls().isEmpty()) {
      return null;
    }
    URI url = nextUrl != null ? nextUrl : takeConfiguredUrl();
    nextUrl = null;
    return url.equals(avoidedUrl) ? takeConfiguredUrl() : url;
  }

  /**
   * Returns where a move from {@code currentUrl} goes, in order: to the URLs that this client
   * prefers to it, or to any other if its node is leaving. A single URL is a load balancer.
   */
  List<Destination> listDestinations(URI currentUrl, boolean isLeaving) {
    List<URI> urls = rotation.sortUrls(refreshUrls());
    if (urls.size() == 1) {
      return IntStream.range(0, isLeaving ? MAX_DESTINATION_COUNT : 1)
          .mapToObj(
              number -> new Destination(ObjectUris.buildWebSocketUri(urls.getFirst(), ""), number))
          .toList();
    }
    return urls.stream()
        .map(url -> ObjectUris.buildWebSocketUri(url, ""))
        .takeWhile(url -> isLeaving || !url.equals(currentUrl))
        .filter(url -> !url.equals(currentUrl))
        // The other nodes of the zone may be leaving too.
        .limit(isLeaving ? urls.size() : MAX_DESTINATION_COUNT)
        .map(url -> new Destination(url, 0))
        .toList();
  }

  void restartRotation() {
    rotation.restart();
  }

  boolean isAtRoundStart() {
    return rotation.isAtRoundStart();
  }

  /** Takes a Welcome from {@code currentUrl}, and returns whether to move to {@code ownerUrl}. */
  boolean planMove(URI currentUrl, String ownerUrl) {
    if (!options.movesToOwner()) {
      return false;
    }
    if (currentUrl.equals(unconfirmedOwnerUrl)) {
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

  private URI takeConfiguredUrl() {
    return ObjectUris.buildWebSocketUri(rotation.selectNode(nodeUrls), "");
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
