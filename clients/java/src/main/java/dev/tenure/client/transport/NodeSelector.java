package dev.tenure.client.transport;

import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrame.RouteNode;
import dev.tenure.wire.UrlScores;
import java.lang.System.Logger.Level;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the node for each socket of one session. A round of the last Route's nodes alternates
 * with one of the configured URLs, unless a Welcome has named the owner's URL.
 *
 * <p>Invariant: a move to an owner that sends no Welcome is not repeated, so a client that cannot
 * reach the owner stays at a configured URL. Thread: the session's event loop.
 */
final class NodeSelector {
  private static final System.Logger LOGGER = System.getLogger(NodeSelector.class.getName());
  private static final int MAX_DESTINATION_COUNT = 3;

  private final TransportOptions options;
  private final NodeRotation rotation;
  private List<URI> nodeUrls = List.of();
  private List<RouteNode> routeNodes = List.of();
  private int routeIndex;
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

  /** Takes the Route of the current socket, or null if it has sent none. */
  void setRoute(ServerFrame.@Nullable Route route) {
    routeNodes = route == null ? List.of() : route.nodes();
    routeIndex = 0;
  }

  /**
   * Returns the next node, which is not {@code avoided} if there is another. Returns null until the
   * supplier has returned a node.
   */
  @Nullable Destination selectNext(@Nullable Destination avoided, int attemptNumber) {
    if (refreshUrls().isEmpty()) {
      return null;
    }
    URI ownerUrl = nextUrl;
    nextUrl = null;
    if (ownerUrl != null && (avoided == null || !ownerUrl.equals(avoided.url()))) {
      return new Destination(ownerUrl, attemptNumber);
    }
    Predicate<RouteNode> isAvoided =
        node -> avoided != null && node.name().equals(avoided.getNodeName());
    while (routeIndex < routeNodes.size()) {
      RouteNode node = routeNodes.get(routeIndex++);
      if (!isAvoided.test(node)) {
        Stream<RouteNode> later = routeNodes.stream().skip(routeIndex).filter(isAvoided.negate());
        List<String> names = Stream.concat(Stream.of(node), later).map(RouteNode::name).toList();
        return new Destination(
            findUrl(node).orElseGet(() -> takeConfiguredUrl(avoided)), attemptNumber, names);
      }
    }
    URI url = takeConfiguredUrl(avoided);
    routeIndex = rotation.isAtRoundStart() ? 0 : routeIndex;
    return new Destination(url, attemptNumber);
  }

  /**
   * Returns where a move from {@code current} goes, in order: to the owner or its successors, if
   * the move is to them and they can be addressed, and otherwise by the hash.
   */
  List<Destination> listDestinations(Destination current, ServerFrame.Move request) {
    List<URI> urls = rotation.sortUrls(refreshUrls());
    List<Destination> routed =
        routeNodes.stream()
            .limit(request.isLeaving() ? routeNodes.size() : request.isToOwner() ? 1 : 0)
            .filter(node -> !node.name().equals(current.getNodeName()))
            .flatMap(
                node ->
                    findUrl(node)
                        .or(() -> Optional.of(current.url()).filter(_ -> urls.size() == 1))
                        .map(url -> new Destination(url, 0, List.of(node.name())))
                        .stream())
            .toList();
    if (request.isToOwner() && !routed.isEmpty()) {
      return routed;
    }
    return Stream.concat(routed.stream(), streamByHash(urls, current.url(), request.isLeaving()))
        .toList();
  }

  /**
   * Returns the {@code urls} that this client prefers to {@code currentUrl}, or all others if its
   * node is leaving. A single URL is a load balancer.
   */
  private static Stream<Destination> streamByHash(
      List<URI> urls, URI currentUrl, boolean isLeaving) {
    if (urls.size() == 1) {
      return IntStream.range(0, isLeaving ? MAX_DESTINATION_COUNT : 1)
          .mapToObj(
              number -> new Destination(ObjectUris.buildWebSocketUri(urls.getFirst(), ""), number));
    }
    return urls.stream()
        .map(url -> ObjectUris.buildWebSocketUri(url, ""))
        .takeWhile(url -> isLeaving || !url.equals(currentUrl))
        .filter(url -> !url.equals(currentUrl))
        // The other nodes of the zone may be leaving too.
        .limit(isLeaving ? urls.size() : MAX_DESTINATION_COUNT)
        .map(url -> new Destination(url, 0));
  }

  void restartRotation() {
    rotation.restart();
    routeIndex = 0;
  }

  boolean isAtRoundStart() {
    return rotation.isAtRoundStart() && (routeIndex == 0 || routeIndex == routeNodes.size());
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

  private Optional<URI> findUrl(RouteNode node) {
    return nodeUrls.stream()
        .filter(url -> UrlScores.computeAddressHash(url) == node.addressHash())
        .findFirst()
        .map(url -> ObjectUris.buildWebSocketUri(url, ""));
  }

  private URI takeConfiguredUrl(@Nullable Destination avoided) {
    URI url = ObjectUris.buildWebSocketUri(rotation.selectNode(nodeUrls), "");
    return avoided != null && url.equals(avoided.url()) ? takeConfiguredUrl(null) : url;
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
