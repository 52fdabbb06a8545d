package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.model.Member;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * The period after this process's start in which other processes keep joining, as in a restart of
 * all nodes. Further nodes, and the clients, are then likely to return. It lasts for at most a
 * revocation timeout.
 *
 * <p>Thread: the log's loop.
 */
public final class StartupWindow {
  /** Of 60 machines that were started together, the last followed the 90th percentile by 2.5 s. */
  private static final long MAX_JOIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ClusterContext cluster;
  private final long endNanos;
  private final Set<UUID> joinedProcessIds = new HashSet<>();
  private long lastJoinNanos;

  public StartupWindow(ClusterContext cluster) {
    this.cluster = cluster;
    this.lastJoinNanos = cluster.getNowNanos();
    this.endNanos = lastJoinNanos + cluster.config().getRevocationNanos();
  }

  void recordMembers(List<Member> members) {
    long nowNanos = cluster.getNowNanos();
    if (nowNanos - endNanos < 0
        && joinedProcessIds.addAll(
            members.stream().map(member -> member.peer().processId()).toList())) {
      lastJoinNanos = nowNanos;
    }
  }

  boolean isOpen() {
    long nowNanos = cluster.getNowNanos();
    return nowNanos - endNanos < 0 && nowNanos - lastJoinNanos < MAX_JOIN_INTERVAL_NANOS;
  }
}
