package dev.tenure.harness.fault;

import dev.tenure.harness.cluster.LocalNode;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Drops packets between the nodes of one cluster with nftables, so that connections go silent and
 * are not refused. A sender is recognized by its group id, which the output hook copies to the
 * packet's mark.
 */
final class PeerFirewall {
  /** Matches the connections that have opened since {@link #markBulkConnections}. */
  static final String BULK_LANE_MATCH = "ct mark 1";

  private static final AtomicInteger TABLE_COUNT = new AtomicInteger();
  private static final String CREATE_TABLE =
      """
      add table TABLE
      add chain TABLE outgoing { type filter hook output priority 0; }
      add chain TABLE incoming { type filter hook input priority 0; }
      """;

  private final String table = "inet tenure" + TABLE_COUNT.incrementAndGet();
  private boolean active;

  /** Silences the connections that {@code source} opens to {@code target}, but not the reverse. */
  void block(LocalNode source, LocalNode target) {
    addRule(source, target, "drop");
  }

  /** Cuts {@code node} off from all peers. It still reaches the bucket and its clients. */
  void isolate(LocalNode node, List<LocalNode> nodes) {
    for (LocalNode other : nodes) {
      if (!other.equals(node)) {
        block(node, other);
        block(other, node);
      }
    }
  }

  /** Drops a share of the packets that {@code source} sends on its connections to the target. */
  void dropPackets(LocalNode source, LocalNode target, int percentage) {
    dropMatching(source, target, "numgen random mod 100 < " + percentage);
  }

  /** Drops the packets that meet {@code match}, an expression of nftables. */
  void dropMatching(LocalNode source, LocalNode target, String match) {
    addRule(source, target, match + " drop");
  }

  /** Recognizes the magic and the purpose of the preamble, behind a TCP header with timestamps. */
  void markBulkConnections() {
    addRules(
        "add rule TABLE outgoing tcp doff 8 @th,256,32 0x544e5250 @th,304,8 & 3 == 2 ct mark set 1");
  }

  void heal() {
    if (active) {
      PrivateNamespaces.runCommand("nft", "delete table " + table);
      active = false;
    }
  }

  private void addRule(LocalNode source, LocalNode target, String action) {
    String rule =
        """
        add rule TABLE outgoing meta skgid %1$d meta mark set %1$d
        add rule TABLE incoming meta mark %1$d tcp dport %2$d %3$s
        """
            .formatted(source.getGroupId(), target.getPeerPort(), action);
    addRules(rule);
  }

  private void addRules(String rules) {
    PrivateNamespaces.runCommand(
        "nft", ((active ? "" : CREATE_TABLE) + rules).replace("TABLE", table));
    active = true;
  }
}
