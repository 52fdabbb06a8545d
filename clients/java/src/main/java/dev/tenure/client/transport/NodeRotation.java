package dev.tenure.client.transport;

import dev.tenure.wire.UrlScores;
import java.net.URI;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Rotates over the configured URLs in rendezvous order, as docs/reference/client-protocol.md
 * specifies.
 *
 * <p>Invariant: attempts form rounds of up to three, and each round starts with the first node. A
 * client that was offline therefore returns to that node, and not to an arbitrary one.
 *
 * <p>Thread: the session's event loop.
 */
final class NodeRotation {
  private static final int MAX_ROUND_SIZE = 3;

  private record ScoredUrl(URI url, long score) {}

  private final NodeOrder order;
  private String hashKey;
  private int indexInRound;
  private int fallbackCount;

  /** {@code objectId} is {@code TYPE/NAME}, without percent-encoding. */
  NodeRotation(NodeOrder order, String objectId) {
    this.order = order;
    this.hashKey = objectId;
    restart();
  }

  void restart() {
    indexInRound = 0;
    fallbackCount = 0;
    if (order == NodeOrder.RANDOM) {
      hashKey = Long.toString(ThreadLocalRandom.current().nextLong());
    }
  }

  boolean isAtRoundStart() {
    return indexInRound == 0;
  }

  URI selectNode(List<URI> nodeUrls) {
    int nodeCount = nodeUrls.size();
    int rank = indexInRound == 0 || nodeCount == 1 ? 0 : 1 + fallbackCount++ % (nodeCount - 1);
    indexInRound = (indexInRound + 1) % Math.min(nodeCount, MAX_ROUND_SIZE);
    return sortUrls(nodeUrls).get(rank);
  }

  /** Returns {@code nodeUrls} with the preferred one first. */
  List<URI> sortUrls(List<URI> nodeUrls) {
    return nodeUrls.stream()
        .map(url -> new ScoredUrl(url, UrlScores.computeScore(url, hashKey)))
        .sorted(Comparator.comparingLong(ScoredUrl::score).reversed())
        .map(ScoredUrl::url)
        .toList();
  }
}
