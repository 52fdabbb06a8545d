package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.membership.FailureDetector;
import dev.tenure.core.model.Peer;
import dev.tenure.core.port.Cancellable;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;

/**
 * Finds the processes that hold the disks for which a recovery waits (R8). One that has lost the
 * bucket has no member key, so only its {@link DiskClaim} names it.
 *
 * <p>Thread: the log's loop.
 */
final class MissingDiskSearch implements Cancellable {
  private final RecoveryContext context;
  private final Set<UUID> readingDiskIds = new HashSet<>();
  private final Map<Peer, FailureDetector.Watch> watches = new LinkedHashMap<>();

  MissingDiskSearch(RecoveryContext context) {
    this.context = context;
  }

  /** {@code formerPeers} are the processes that the lease names for the missing disks. */
  void searchDisks(List<Peer> formerPeers) {
    formerPeers.stream()
        .map(Peer::diskId)
        .filter(diskId -> !context.membership().hasActiveMember(diskId))
        .forEach(this::readClaim);
    watchProcesses(
        formerPeers.stream()
            .map(context.membership()::findCurrentProcess)
            .filter(peer -> !peer.equals(context.cluster().localPeer()))
            .toList());
  }

  /** Whether a process with a missing disk runs, and has not authorized this one (R10). */
  boolean isAuthorizationPending() {
    return watches.values().stream().anyMatch(FailureDetector.Watch::isAuthorizationPending);
  }

  @Override
  public void cancel() {
    watchProcesses(List.of());
  }

  private void watchProcesses(List<Peer> peers) {
    for (Peer watched : List.copyOf(watches.keySet())) {
      if (!peers.contains(watched)) {
        Objects.requireNonNull(watches.remove(watched)).cancel();
      }
    }
    peers.forEach(peer -> watches.computeIfAbsent(peer, context.detector()::watch));
  }

  private void readClaim(UUID diskId) {
    if (!readingDiskIds.add(diskId)) {
      return;
    }
    String key = DiskClaim.getKey(diskId);
    context
        .cluster()
        .leaseBucket()
        .get(
            key,
            found -> {
              readingDiskIds.remove(diskId);
              DiskClaim.decode(key, found)
                  .ifPresent(claim -> context.membership().admitDiskHolder(claim.member().peer()));
            });
  }
}
