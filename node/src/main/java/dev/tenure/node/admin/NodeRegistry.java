package dev.tenure.node.admin;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Peer;
import dev.tenure.core.model.Pending;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Scheduler;
import dev.tenure.wire.MalformedDataException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The nodes that are expected to run. A crashed node leaves {@code members/} within seconds, just
 * as a drained one does, but stays registered. No protocol reads the registry.
 *
 * <p>Thread: the log's loop.
 */
public final class NodeRegistry {
  private static final long TICK_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int RECHECK_TICKS = 10;

  /** A clean shutdown ends the lease first, and unregisters the node within this time. */
  private static final int UNREGISTRATION_TICKS = 7;

  private final BucketClient bucket;
  private final Scheduler scheduler;
  private final UUID clusterId;
  private final Peer localPeer;
  private final RegisteredNode localNode;
  private final Supplier<List<Member>> liveMembers;
  private final Map<RegisteredNode, Integer> absentTickCounts = new HashMap<>();

  private Pending<Boolean> registration = new Pending<>();
  private List<RegisteredNode> listedNodes = List.of();
  private List<Member> membersAtListing = List.of();
  private long tickCount;
  private boolean isListing;
  private boolean isCheckingRegistration;
  private boolean isUnregistering;

  public NodeRegistry(
      BucketClient bucket,
      Scheduler scheduler,
      UUID clusterId,
      Peer localPeer,
      Supplier<List<Member>> liveMembers) {
    this.bucket = bucket;
    this.scheduler = scheduler;
    this.clusterId = clusterId;
    this.localPeer = localPeer;
    this.localNode = new RegisteredNode(localPeer.name(), localPeer.diskId());
    this.liveMembers = liveMembers;
  }

  UUID getClusterId() {
    return clusterId;
  }

  /**
   * Registers this node instead of any earlier one with its name or its disk, and keeps it
   * registered until {@link #unregisterLocalNode}.
   */
  public void registerLocalNode() {
    writeRegistration();
    registration.await(
        _ ->
            listNodes(
                nodes -> {
                  listedNodes = nodes.stream().filter(node -> !localNode.replaces(node)).toList();
                  nodes.stream()
                      .filter(localNode::replaces)
                      .forEach(replaced -> bucket.delete(replaced.toKey(), () -> {}));
                  scheduler.schedule(TICK_NANOS, this::runTick);
                }));
  }

  public void unregisterLocalNode(Runnable onDone) {
    isUnregistering = true;
    registration.await(_ -> bucket.delete(localNode.toKey(), onDone));
  }

  /** Returns the nodes that have been absent for longer than a clean shutdown explains. */
  public List<RegisteredNode> findDownNodes() {
    return findAbsentNodes().stream()
        .filter(node -> absentTickCounts.getOrDefault(node, 0) > UNREGISTRATION_TICKS)
        .toList();
  }

  /** Returns the nodes of the last listing that are not live members. */
  List<RegisteredNode> findAbsentNodes() {
    List<Peer> peers = listLivePeers();
    return peers.contains(localPeer)
        ? RegisteredNode.selectDownNodes(listedNodes, peers)
        : List.of();
  }

  private List<Peer> listLivePeers() {
    return liveMembers.get().stream().map(Member::peer).toList();
  }

  /** Lists only if the members have changed or a node is absent, so a healthy fleet does not. */
  private void runTick() {
    scheduler.schedule(TICK_NANOS, this::runTick);
    List<RegisteredNode> absentNodes = findAbsentNodes();
    absentTickCounts.keySet().retainAll(absentNodes);
    absentNodes.forEach(node -> absentTickCounts.merge(node, 1, Integer::sum));
    if (!listLivePeers().contains(localPeer)) {
      return;
    }

    boolean isRecheckDue = ++tickCount % RECHECK_TICKS == 0;
    if (isRecheckDue) {
      checkRegistration();
    }

    if (!liveMembers.get().equals(membersAtListing)
        || absentTickCounts.containsValue(UNREGISTRATION_TICKS)
        || (isRecheckDue && !absentNodes.isEmpty())) {
      refreshListing();
    }
  }

  private void refreshListing() {
    if (isListing) {
      return;
    }

    isListing = true;
    membersAtListing = liveMembers.get();
    listNodes(
        nodes -> {
          isListing = false;
          listedNodes = nodes;
          if (!nodes.contains(localNode)) {
            checkRegistration();
          }
        });
  }

  /**
   * The key is deleted if this node is forgotten during a pause, or another starts with its name.
   */
  private void checkRegistration() {
    if (isCheckingRegistration) {
      return;
    }

    isCheckingRegistration = true;
    bucket.tryGet(
        localNode.toKey(),
        0,
        false,
        found -> {
          if (found.isPresent()) {
            isCheckingRegistration = false;
          } else {
            bucket.get(ClusterIdentity.KEY, this::restoreRegistration);
          }
        },
        _ -> isCheckingRegistration = false);
  }

  /** Writes nothing to a prefix that no longer holds this cluster (R17). */
  private void restoreRegistration(Optional<Bucket.Found> identity) {
    isCheckingRegistration = false;
    if (!isUnregistering
        && registration.isComplete()
        && identity.filter(this::isOwnCluster).isPresent()) {
      writeRegistration();
    }
  }

  private boolean isOwnCluster(Bucket.Found identity) {
    try {
      return ClusterIdentity.decode(identity.body()).clusterId().equals(clusterId);
    } catch (MalformedDataException e) {
      return false;
    }
  }

  private void writeRegistration() {
    registration = new Pending<>();
    new ConditionalWriter(bucket)
        .write(localNode.toKey(), null, new byte[] {'\n'}, _ -> registration.complete(true));
  }

  private void listNodes(Consumer<List<RegisteredNode>> callback) {
    bucket.listAll(
        RegisteredNode.PREFIX,
        entries ->
            callback.accept(
                entries.stream()
                    .flatMap(entry -> RegisteredNode.parseKey(entry.key()).stream())
                    .toList()));
  }
}
