package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Peer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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
    /** It would read most of the log from segments. */
    INCOMPLETE_FOLLOWER,
    OWNER,
    FAILING
  }

  private record Failures(long firstNanos, long lastNanos) {}

  private final RecoveryContext context;

  /** The calls that have failed since each server's last reply. */
  private final Map<Peer, Failures> failuresByServer = new HashMap<>();

  private final Set<Peer> incompleteServers = new HashSet<>();

  TailServers(RecoveryContext context) {
    this.context = context;
  }

  /** Spreads the objects over the most preferred servers. An empty result means this node. */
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
        .map(servers -> servers.get(Math.floorMod(key.hashCode(), servers.size())))
        .filter(server -> !server.equals(context.cluster().localPeer()));
  }

  void recordFailure(Peer server) {
    long nowNanos = context.cluster().getNowNanos();
    failuresByServer.merge(
        server,
        new Failures(nowNanos, nowNanos),
        (earlier, _) -> new Failures(earlier.firstNanos(), nowNanos));
  }

  void recordReply(Peer server) {
    failuresByServer.remove(server);
  }

  void recordIncomplete(Peer server) {
    incompleteServers.add(server);
  }

  boolean isFailing(Peer server) {
    return failuresByServer.containsKey(server);
  }

  boolean isIncomplete(Peer server) {
    return server.equals(context.cluster().localPeer()) || incompleteServers.contains(server);
  }

  private Preference getPreference(Peer server, Lease lease) {
    boolean isOwner = server.equals(lease.owner());
    if (!isOwner && !isIncomplete(server)) {
      return isFailing(server) ? Preference.FAILING_FOLLOWER : Preference.FOLLOWER;
    } else if (isFailing(server)) {
      return Preference.FAILING;
    }
    return isOwner ? Preference.OWNER : Preference.INCOMPLETE_FOLLOWER;
  }

  private boolean isLost(Peer server) {
    Failures failures = failuresByServer.get(server);
    return failures != null
        && (failures.lastNanos() - failures.firstNanos() > MAX_SILENCE_NANOS
            || context.membership().getActiveMembers().stream()
                .noneMatch(member -> member.peer().equals(server)));
  }
}
