package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Peer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Chooses the member of one closed log's ensemble that is asked for a tail. The alternative is a
 * read of the whole log from segments, so a server that fails is asked again while it is a member.
 *
 * <p>Thread: the log's loop.
 */
final class TailServers {
  /** A member that answers no call for this long is cut off from this node. */
  private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** In the order of preference. */
  private enum Preference {
    FOLLOWER,
    FAILING_FOLLOWER,
    JOURNAL_FOLLOWER,
    PARTIAL_FOLLOWER,
    OWNER,
    FAILING
  }

  private record Failures(long firstNanos, long lastNanos) {}

  private final RecoveryContext context;

  /** The calls that have failed since each server's last reply. */
  private final Map<Peer, Failures> failuresByServer = new HashMap<>();

  /** Of the servers that are known to have no index. */
  private final Map<Peer, Coverage> coverageByServer = new HashMap<>();

  /** By the last reply. */
  private boolean hasReportedDamage;

  TailServers(RecoveryContext context) {
    this.context = context;
  }

  /**
   * Spreads the objects over the servers that have an index. Otherwise all nodes choose the same
   * one, which then also drains, so that the log is read once. An empty result means this node.
   */
  Optional<Peer> chooseServer(Lease lease, ObjectKey key) {
    var serversByPreference = new TreeMap<Preference, List<Peer>>();
    for (Lease.Copy copy : lease.ensemble()) {
      Peer server = context.membership().findCurrentProcess(copy.peer());
      if (!isLost(server)) {
        serversByPreference
            .computeIfAbsent(getPreference(server, lease), _ -> new ArrayList<>())
            .add(server);
      }
    }
    return serversByPreference.values().stream()
        .findFirst()
        .map(
            servers ->
                servers.stream().anyMatch(this::isIncomplete)
                    ? Collections.max(servers, WorkerElection.createRankOrder(lease))
                    : servers.get(Math.floorMod(key.hashCode(), servers.size())))
        .filter(server -> !server.equals(context.cluster().localPeer()));
  }

  void recordFailure(Peer server) {
    long nowNanos = context.cluster().getNowNanos();
    failuresByServer.merge(
        server,
        new Failures(nowNanos, nowNanos),
        (earlier, _) -> new Failures(earlier.firstNanos(), nowNanos));
  }

  boolean hasReportedDamage() {
    return hasReportedDamage;
  }

  void recordReply(Peer server, boolean reportsDamage) {
    hasReportedDamage = reportsDamage;
    failuresByServer.remove(server);
  }

  void recordIncomplete(Peer server, Coverage coverage) {
    coverageByServer.put(server, coverage);
  }

  boolean isFailing(Peer server) {
    return failuresByServer.containsKey(server);
  }

  boolean isIncomplete(Peer server) {
    return coverageByServer.containsKey(server);
  }

  private Preference getPreference(Peer server, Lease lease) {
    if (server.equals(lease.owner())) {
      return isFailing(server) ? Preference.FAILING : Preference.OWNER;
    } else if (!isIncomplete(server)) {
      return isFailing(server) ? Preference.FAILING_FOLLOWER : Preference.FOLLOWER;
    } else if (coverageByServer.get(server) == Coverage.JOURNAL) {
      return Preference.JOURNAL_FOLLOWER;
    }
    return isFailing(server) ? Preference.FAILING : Preference.PARTIAL_FOLLOWER;
  }

  private boolean isLost(Peer server) {
    Failures failures = failuresByServer.get(server);
    return failures != null
        && (failures.lastNanos() - failures.firstNanos() > MAX_SILENCE_NANOS
            || context.membership().getActiveMembers().stream()
                .noneMatch(member -> member.peer().equals(server)));
  }
}
