package dev.tenure.node.admin;

import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.lease.Liveness;
import dev.tenure.core.cluster.recovery.LossRecord;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Peer;
import dev.tenure.core.storage.history.BatchRecord;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What the bucket says about the fleet.
 *
 * @param leases of the incarnations that are listed in {@code members/}
 * @param registeredNodes the nodes that are expected to run
 * @param openBatches the staged imports and recoveries that have not ended
 * @param errors what could not be read; the other lists are complete only if this is empty
 * @param liveness of the owners of those leases that were probed
 */
public record BucketStatus(
    List<Lease> leases,
    List<LossRecord> losses,
    ReportedLosses reports,
    List<RegisteredNode> registeredNodes,
    List<BatchRecord> openBatches,
    List<String> errors,
    Map<IncarnationId, Liveness> liveness) {

  /** The start of the error that says that the reading ended early. */
  public static final String TIMEOUT_ERROR = "the bucket did not answer";

  /** Says why a node is among {@link #findUndecidedPeers}. */
  public static final String UNDECIDED_REASON =
      "may be running or down: its lease is not renewed, and this command cannot write to the bucket either";

  /** The error of a reading whose leases, if any, do not describe the reader's cluster. */
  static final String LOST_CLUSTER_ERROR = "the bucket no longer holds this cluster";

  public BucketStatus(
      List<Lease> leases,
      List<LossRecord> losses,
      List<RegisteredNode> registeredNodes,
      List<String> errors) {
    this(leases, losses, ReportedLosses.NONE, registeredNodes, List.of(), errors, Map.of());
  }

  public BucketStatus withLiveness(Map<IncarnationId, Liveness> results) {
    return new BucketStatus(leases, losses, reports, registeredNodes, openBatches, errors, results);
  }

  BucketStatus withError(String error) {
    List<String> allErrors = Stream.concat(errors.stream(), Stream.of(error)).distinct().toList();
    return new BucketStatus(
        leases, losses, reports, registeredNodes, openBatches, allErrors, liveness);
  }

  /** Returns the owners of the active leases, except those that a probe has found to be down. */
  public List<Peer> findPossiblyRunningPeers() {
    return findActiveOwners(lease -> liveness.get(lease.incarnation()) != Liveness.DOWN);
  }

  /** Returns those of {@link #findPossiblyRunningPeers} on which a probe could not decide. */
  public List<Peer> findUndecidedPeers() {
    return findActiveOwners(lease -> liveness.get(lease.incarnation()) == Liveness.UNKNOWN);
  }

  private List<Peer> findActiveOwners(Predicate<Lease> filter) {
    return leases.stream()
        .filter(lease -> lease.state() == Lease.State.ACTIVE)
        .filter(filter)
        .map(Lease::owner)
        .toList();
  }

  /**
   * A disk that must not be discarded.
   *
   * @param nodeName of a process that had it; empty if that is no longer known
   * @param reasons the logs that may need it
   */
  public record NeededDisk(UUID diskId, String nodeName, List<String> reasons) {}

  /**
   * Returns the disks that an undrained log depends on, or that may hold writes of a declared loss.
   */
  public List<NeededDisk> findNeededDisks() {
    Map<UUID, NeededDisk> disks = new LinkedHashMap<>();
    for (Lease lease : leases) {
      if (lease.needsDisks()) {
        String reason = "%s log of %s".formatted(lease.state(), lease.owner().name());
        getPeers(lease).forEach(peer -> addReason(disks, peer.diskId(), peer.name(), reason));
      }
    }
    for (LossRecord loss : losses) {
      String reason = "may hold lost writes of " + loss.ownerName();
      loss.missingDiskIds().forEach(diskId -> addReason(disks, diskId, "", reason));
    }
    return List.copyOf(disks.values());
  }

  /** Returns the registered nodes that do not run, or none if a lease may be unread. */
  public List<RegisteredNode> findDownNodes() {

    return errors.isEmpty()
        ? RegisteredNode.selectDownNodes(registeredNodes, findPossiblyRunningPeers())
        : List.of();
  }

  /** Returns the owners of the active logs that are in fewer zones than the active nodes allow. */
  public List<String> findUnspreadLogOwners() {
    List<Lease> active =
        leases.stream().filter(lease -> lease.state() == Lease.State.ACTIVE).toList();
    long expectedCount =
        Math.min(Lease.MAX_COPY_COUNT, countZones(active.stream().map(Lease::owner)));
    return active.stream()
        .filter(lease -> countZones(getPeers(lease).stream()) < expectedCount)
        .map(lease -> lease.owner().name())
        .sorted()
        .toList();
  }

  private static long countZones(Stream<Peer> peers) {
    return peers.map(Peer::zone).distinct().count();
  }

  /** Returns the processes whose disks store the log of {@code lease}. */
  public static List<Peer> getPeers(Lease lease) {
    return Stream.concat(Stream.of(lease.owner()), lease.ensemble().stream().map(Lease.Copy::peer))
        .distinct()
        .toList();
  }

  private static void addReason(
      Map<UUID, NeededDisk> disks, UUID diskId, String nodeName, String reason) {
    disks
        .computeIfAbsent(diskId, _ -> new NeededDisk(diskId, nodeName, new ArrayList<>()))
        .reasons()
        .add(reason);
  }
}
