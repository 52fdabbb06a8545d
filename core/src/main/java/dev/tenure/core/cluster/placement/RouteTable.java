package dev.tenure.core.cluster.placement;

import dev.tenure.core.cluster.Cluster;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.ObjectOrder;
import dev.tenure.core.model.Peer;
import dev.tenure.core.peer.PeerProfiles;
import dev.tenure.wire.ServerFrame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Applies the {@link ObjectOrder} to one shard's view of the members that are not leaving.
 *
 * <p>Thread: the shard.
 */
public final class RouteTable {
  private static final int SUCCESSORS_PER_ROUTE = 2;

  private final Cluster cluster;
  private final Map<Peer, List<Member>> successorsByOwner = new HashMap<>();
  private List<Member> members = List.of();
  private long profileVersion;
  private long version;

  RouteTable(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Returns where the clients of an object that runs on {@code owner} find it now, and next. */
  public ServerFrame.Route createRoute(ObjectKey objectKey, Peer owner) {
    var peers = new ArrayList<>(List.of(owner));
    while (peers.size() <= SUCCESSORS_PER_ROUTE) {
      Member next =
          ObjectOrder.chooseMember(
              objectKey, listSuccessors(owner), member -> !peers.contains(member.peer()));
      if (next == null) {
        break;
      }
      peers.add(next.peer());
    }
    return new ServerFrame.Route(
        cluster.getLocalPeer().name(), peers.stream().map(this::describeNode).toList());
  }

  List<Member> listSuccessors(Peer owner) {
    updateVersion();
    return successorsByOwner.computeIfAbsent(
        owner,
        _ ->
            ObjectOrder.listSuccessors(
                owner,
                members.stream()
                    .filter(member -> !cluster.getProfiles().isLeaving(member.peer()))
                    .toList()));
  }

  /** Returns a number that rises whenever a route may have changed. */
  long updateVersion() {
    long currentProfileVersion = cluster.getProfiles().getVersion();
    if (!members.equals(cluster.getMembers()) || profileVersion != currentProfileVersion) {
      members = cluster.getMembers();
      profileVersion = currentProfileVersion;
      successorsByOwner.clear();
      version++;
    }
    return version;
  }

  private ServerFrame.RouteNode describeNode(Peer peer) {
    PeerProfiles.Profile profile = cluster.getProfiles().findProfile(peer.processId());
    return new ServerFrame.RouteNode(peer.name(), profile == null ? 0 : profile.addressHash());
  }
}
