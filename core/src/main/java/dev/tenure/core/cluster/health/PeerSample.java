package dev.tenure.core.cluster.health;

import dev.tenure.core.model.Peer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;

/** Selects the peers that stand for the fleet, so that the cost for a node is bounded. */
final class PeerSample {
  /** The nodes of a small sample, the local one included, unless the zones need more. */
  private static final int SMALL_NODE_COUNT = 5;

  private static final int MIN_NODES_PER_ZONE = 2;
  private static final int LARGE_PEER_COUNT = 64;

  private PeerSample() {}

  /** Returns the first few of {@code successors} in each zone. */
  static List<Peer> selectSmallSample(List<Peer> successors, String localZone) {
    if (successors.size() < SMALL_NODE_COUNT) {
      return successors;
    }
    var countsByZone = new HashMap<String, Integer>();
    successors.forEach(peer -> countsByZone.put(peer.zone(), 0));
    countsByZone.put(localZone, 1);
    int maxCount =
        Math.max(MIN_NODES_PER_ZONE, Math.ceilDiv(SMALL_NODE_COUNT, countsByZone.size()));
    var sample = new ArrayList<Peer>();
    for (Peer peer : successors) {
      if (countsByZone.merge(peer.zone(), 1, Integer::sum) <= maxCount) {
        sample.add(peer);
      }
    }
    return selectLargeSample(sample);
  }

  /** Disk ids are random, so the first of {@code successors} are a random sample. */
  static List<Peer> selectLargeSample(List<Peer> successors) {
    return successors.subList(0, Math.min(successors.size(), LARGE_PEER_COUNT));
  }
}
