package dev.tenure.harness.fault;

import dev.tenure.harness.cluster.CommandResult;
import dev.tenure.harness.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Drops packets between nodes with nftables, so that connections go silent and are not refused. A
 * sender is recognized by its group id.
 *
 * <p>Invariant: rules are changed only in the network namespace that bin/fault-run has created for
 * this process, never in the machine's.
 */
final class PeerFirewall {
  /** Set by bin/fault-run to the id of the namespace that it created. */
  private static final String NAMESPACE_VARIABLE = "TENURE_FAULT_RUN_NAMESPACE";

  private static final String EMPTY_TABLE =
      """
      add table inet tenure
      add chain inet tenure out { type filter hook output priority 0; }
      add chain inet tenure in { type filter hook input priority 0; }
      flush table inet tenure
      add rule inet tenure out meta mark set meta skgid
      """;

  private boolean active;

  static boolean isAvailable() {
    try {
      String namespace = Files.readSymbolicLink(Path.of("/proc/self/ns/net")).toString();
      return namespace.equals(System.getenv(NAMESPACE_VARIABLE));
    } catch (IOException e) {
      return false;
    }
  }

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
    addRule(source, target, "numgen random mod 100 < " + percentage + " drop");
  }

  void heal() {
    if (active) {
      runNft(EMPTY_TABLE);
      active = false;
    }
  }

  private void addRule(LocalNode source, LocalNode target, String action) {
    runNft(
        (active ? "" : EMPTY_TABLE)
            + "add rule inet tenure in meta mark %d tcp dport %d %s"
                .formatted(source.getGroupId(), target.getPeerPort(), action));
    active = true;
  }

  private static void runNft(String commands) {
    if (!isAvailable()) {
      throw new IllegalStateException("partitions need the network namespace of bin/fault-run");
    }
    CommandResult.run(new ProcessBuilder("nft", commands)).requireSuccess();
  }
}
