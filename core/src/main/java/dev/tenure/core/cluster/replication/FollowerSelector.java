package dev.tenure.core.cluster.replication;

import dev.tenure.core.model.Peer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Ranks the possible followers of an owner. The owner with index i in its zone prefers the node
 * with index i in each of the next zones, and then its successors, so that zones differ where they
 * can and each node follows about two logs.
 */
final class FollowerSelector {
  private record Candidate(Peer peer, int round, int zoneDistance) {}

  private FollowerSelector() {}

  /** {@code peers} is in disk id order. The result holds the eligible ones, best first. */
  static List<Peer> rankFollowers(Peer owner, List<Peer> peers, Predicate<Peer> isEligible) {
    Map<String, List<Peer>> peersByZone = new TreeMap<>();
    peersByZone.put(owner.zone(), new ArrayList<>());
    peers.forEach(
        peer -> peersByZone.computeIfAbsent(peer.zone(), _ -> new ArrayList<>()).add(peer));
    int ownerZoneIndex = List.copyOf(peersByZone.keySet()).indexOf(owner.zone());
    long ownerIndex =
        peers.stream()
            .filter(
                peer ->
                    peer.zone().equals(owner.zone()) && peer.diskId().compareTo(owner.diskId()) < 0)
            .count();
    var candidates = new ArrayList<Candidate>();
    int zoneIndex = 0;
    for (List<Peer> zonePeers : peersByZone.values()) {
      int zoneDistance = Math.floorMod(zoneIndex++ - ownerZoneIndex, peersByZone.size());
      // The owner is the first copy in its own zone.
      int round = zoneDistance == 0 ? 1 : 0;
      for (int step = 0; step < zonePeers.size(); step++) {
        Peer peer = zonePeers.get((int) ((ownerIndex + step) % zonePeers.size()));
        if (!peer.diskId().equals(owner.diskId()) && isEligible.test(peer)) {
          candidates.add(
              new Candidate(peer, round++, zoneDistance == 0 ? Integer.MAX_VALUE : zoneDistance));
        }
      }
    }
    return candidates.stream()
        .sorted(Comparator.comparingInt(Candidate::round).thenComparingInt(Candidate::zoneDistance))
        .map(Candidate::peer)
        .toList();
  }
}
