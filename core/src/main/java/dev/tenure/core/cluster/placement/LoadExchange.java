package dev.tenure.core.cluster.placement;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.membership.Membership;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Peer;
import dev.tenure.core.peer.Messenger;
import dev.tenure.core.peer.PeerProfiles;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.PeerNetwork;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.PeerProtocol;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges load reports. A node sends its report to a bounded number of peers per interval, in
 * rotation, and to all of them when it joins, and when it stops or starts accepting or filling.
 * From peer protocol 5, a report ends with whether the node is leaving, and with its profile.
 *
 * <p>Thread: the log's loop, except where a method says otherwise.
 */
final class LoadExchange {
  static final int REPORT_FAN_OUT = 16;

  private final ClusterContext context;
  private final Supplier<List<Member>> members;
  private final PeerProfiles profiles;

  /** Replaced and never modified, because the shards read it. */
  private volatile Map<IncarnationId, LoadReport> reports = Map.of();

  private PeerProfiles.@Nullable Profile localProfile;
  private boolean wasLeaving;
  private int nextPeerIndex;

  LoadExchange(ClusterContext context, Membership membership) {
    this.context = context;
    members = membership::getActiveMembers;
    profiles = membership.getProfiles();
    context.messenger().register(Service.PLACEMENT, this::handleReport);
  }

  /** Precedes the first report. */
  void setProfile(PeerProfiles.Profile profile) {
    localProfile = profile;
    profiles.putProfile(context.localPeer(), profile, context.getNowNanos());
  }

  /** Any thread may call it. */
  @Nullable LoadReport findReport(Member member) {
    return reports.get(member.incarnation());
  }

  /** Returns the members on other disks. Any thread may call it. */
  List<Member> listPeers() {
    return members.get().stream()
        .filter(member -> !member.isOnDiskOf(context.localPeer()))
        .toList();
  }

  /** Returns the other nodes that have reported and accept objects. Any thread may call it. */
  List<MovePlanner.Candidate> listCandidates() {
    var candidates = new ArrayList<MovePlanner.Candidate>();
    for (Member member : listPeers()) {
      LoadReport report = findReport(member);
      if (report != null && report.isAccepting()) {
        candidates.add(new MovePlanner.Candidate(member, report));
      }
    }
    return candidates;
  }

  void publishReport(LoadReport report, boolean isLeaving) {
    LoadReport previous = reports.get(report.incarnation());
    var retained = new LinkedHashMap<>(reports);
    retained
        .keySet()
        .retainAll(members.get().stream().map(Member::incarnation).collect(Collectors.toSet()));
    retained.put(report.incarnation(), report);
    reports = retained;
    boolean isUrgent =
        previous == null
            || wasLeaving != isLeaving
            || previous.isAccepting() != report.isAccepting()
            || previous.isFilling() != report.isFilling();
    wasLeaving = isLeaving;
    PeerProfiles.Profile profile = Objects.requireNonNull(localProfile, "the node has no profile");
    storeProfile(context.localPeer(), profile, isLeaving);
    profiles.removeExpired(context.getNowNanos());
    Messenger messenger = context.messenger();
    List<Peer> peers = selectPeers(isUrgent ? Integer.MAX_VALUE : REPORT_FAN_OUT);
    Predicate<Peer> readsProfile = peer -> messenger.sharesProtocol(peer, PeerProtocol.V5);
    ByteWriter message = report.encode();
    sendReport(peers.stream().filter(readsProfile.negate()).toList(), message);
    profile.write(message.writeBoolean(isLeaving));
    sendReport(peers.stream().filter(readsProfile).toList(), message);
  }

  private void sendReport(List<Peer> peers, ByteWriter message) {
    context.messenger().multicast(peers, PeerNetwork.Lane.INTERACTIVE, Service.PLACEMENT, message);
  }

  private void handleReport(Peer sender, ByteReader message) {
    storeReport(LoadReport.decode(message));
    if (message.hasRemaining()) {
      boolean isLeaving = message.readBoolean();
      storeProfile(sender, PeerProfiles.Profile.read(message), isLeaving);
    }
  }

  private void storeProfile(Peer peer, PeerProfiles.Profile profile, boolean isLeaving) {
    profiles.putProfile(peer, profile, context.getNowNanos());
    if (isLeaving) {
      profiles.markLeaving(peer, context.getNowNanos());
    }
  }

  private List<Peer> selectPeers(int maxCount) {
    List<Member> current = listPeers();
    var peers = new ArrayList<Peer>();
    while (peers.size() < Math.min(maxCount, current.size())) {
      nextPeerIndex = (nextPeerIndex + 1) % current.size();
      peers.add(current.get(nextPeerIndex).peer());
    }
    return peers;
  }

  private void storeReport(LoadReport report) {
    LoadReport known = reports.get(report.incarnation());
    if (known == null || report.sequence() > known.sequence()) {
      var updated = new LinkedHashMap<>(reports);
      updated.put(report.incarnation(), report);
      reports = updated;
    }
  }
}
