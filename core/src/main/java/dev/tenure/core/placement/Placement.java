package dev.tenure.core.placement;

import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Peer;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.PeerNetwork;
import dev.tenure.wire.ByteReader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the node for an object: the first in rendezvous order that accepts it and is not
 * overloaded. Nodes may disagree, since the head decides who owns an object.
 *
 * <p>Each node sends its load to a bounded number of peers per interval, in rotation, and to all of
 * them when it stops or starts accepting objects.
 *
 * <p>Thread: the event loop.
 */
public final class Placement {
  static final int REPORT_FAN_OUT = 16;

  private final NodeContext context;
  private final ImbalanceDetector overloadDetector;
  private final Map<String, Integer> schemaVersions;
  private final Map<IncarnationId, LoadReport> reports = new LinkedHashMap<>();
  private @Nullable LoadReport localReport;
  private int nextPeerIndex;

  public Placement(
      NodeContext context, PlacementConfig config, Map<String, Integer> schemaVersions) {
    this.context = context;
    this.overloadDetector = new ImbalanceDetector(config);
    this.schemaVersions = schemaVersions;
    context.messenger().register(Service.PLACEMENT, (_, message) -> handleReport(message));
  }

  /** Returns the node that should activate an object, or null if no node can. */
  public @Nullable Member chooseTarget(
      ObjectKey objectKey, String type, int schemaVersion, Predicate<Member> isExcluded) {
    List<Member> members = context.cluster().getMembers();
    Predicate<Member> isEligible =
        member -> !isExcluded.test(member) && canHost(member, type, schemaVersion);
    Member target =
        Rendezvous.chooseMember(
            objectKey, members, member -> isEligible.test(member) && !isOverloaded(member));
    return target != null ? target : Rendezvous.chooseMember(objectKey, members, isEligible);
  }

  /** Whether {@code member} runs on this node's disk: this incarnation, or an earlier one. */
  public boolean isOnLocalDisk(Member member) {
    return member.peer().diskId().equals(context.cluster().getLocalPeer().diskId());
  }

  /** Records and reports this node's load. It is called once per interval. */
  public void reportLoad(IncarnationId incarnation, boolean isAccepting, long load) {
    Set<IncarnationId> current =
        context.cluster().getMembers().stream()
            .map(Member::incarnation)
            .collect(Collectors.toSet());
    reports.keySet().retainAll(current);
    double meanLoad = getMeanLoad();
    LoadReport previous = localReport;
    var report =
        new LoadReport(
            incarnation,
            previous == null ? 0 : previous.sequence() + 1,
            isAccepting,
            overloadDetector.addSample(load - meanLoad, meanLoad, current.size()),
            load,
            schemaVersions);
    localReport = report;
    reports.put(incarnation, report);
    boolean isUrgent = previous != null && previous.isAccepting() != isAccepting;
    context
        .messenger()
        .multicast(
            selectPeers(isUrgent ? Integer.MAX_VALUE : REPORT_FAN_OUT),
            PeerNetwork.Lane.INTERACTIVE,
            Service.PLACEMENT,
            report.encode());
  }

  /** Returns the mean load of the nodes that accept objects. */
  public double getMeanLoad() {
    return reports.values().stream()
        .filter(LoadReport::isAccepting)
        .mapToLong(LoadReport::load)
        .average()
        .orElse(0);
  }

  /** Returns the other nodes that have reported and accept objects. */
  public List<Rebalancer.Candidate> listCandidates() {
    var candidates = new ArrayList<Rebalancer.Candidate>();
    for (Member member : context.cluster().getMembers()) {
      LoadReport report = reports.get(member.incarnation());
      if (report != null && report.isAccepting() && !isOnLocalDisk(member)) {
        candidates.add(new Rebalancer.Candidate(member, report.load(), report.schemaVersions()));
      }
    }
    return candidates;
  }

  private boolean canHost(Member member, String type, int schemaVersion) {
    LoadReport report = reports.get(member.incarnation());
    // The caller excludes this node from fresher facts than its last report.
    return report == null || isOnLocalDisk(member) || report.canHost(type, schemaVersion);
  }

  private boolean isOverloaded(Member member) {
    LoadReport report = reports.get(member.incarnation());
    return report != null && report.isOverloaded();
  }

  private List<Peer> selectPeers(int maxCount) {
    List<Member> members = context.cluster().getMembers();
    var peers = new ArrayList<Peer>();
    for (int count = 0; count < Math.min(maxCount, members.size()); count++) {
      nextPeerIndex = (nextPeerIndex + 1) % members.size();
      if (!isOnLocalDisk(members.get(nextPeerIndex))) {
        peers.add(members.get(nextPeerIndex).peer());
      }
    }
    return peers;
  }

  private void handleReport(ByteReader message) {
    LoadReport report = LoadReport.decode(message);
    reports.merge(
        report.incarnation(),
        report,
        (known, received) -> received.sequence() > known.sequence() ? received : known);
  }
}
