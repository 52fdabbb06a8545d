package dev.tenure.client.transport;

import java.net.URI;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Rotates over the configured URLs in random order. In the order of the list, a rolling restart
 * would pass all sockets from each node to the next.
 *
 * <p>Invariant: each node is chosen once per round, and none twice in a row if there is another.
 *
 * <p>Thread: the session's event loop.
 */
final class NodeRotation {
  private final SequencedSet<URI> triedUrls = new LinkedHashSet<>(2);

  URI selectNode(List<URI> nodeUrls) {
    List<URI> candidates = nodeUrls.stream().filter(url -> !triedUrls.contains(url)).toList();
    if (candidates.isEmpty()) {
      URI lastUrl = triedUrls.getLast();
      triedUrls.clear();
      List<URI> otherUrls = nodeUrls.stream().filter(url -> !url.equals(lastUrl)).toList();
      candidates = otherUrls.isEmpty() ? nodeUrls : otherUrls;
    }
    triedUrls.add(candidates.get(ThreadLocalRandom.current().nextInt(candidates.size())));
    return triedUrls.getLast();
  }
}
