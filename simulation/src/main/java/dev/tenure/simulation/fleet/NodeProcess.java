package dev.tenure.simulation.fleet;

import dev.tenure.core.CoreNode;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.startup.DiskIdentity;
import dev.tenure.core.cluster.startup.FormatGate;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.model.Peer;
import dev.tenure.core.peer.PeerProfiles;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.FrameTransport;
import dev.tenure.core.port.Ports;
import dev.tenure.core.port.ShardPorts;
import dev.tenure.simulation.port.NetworkEndpoint;
import dev.tenure.simulation.port.SimulatedBucket;
import dev.tenure.simulation.port.SimulatedDisk;
import dev.tenure.simulation.port.SimulatedProcess;
import dev.tenure.simulation.port.TrafficCounts;
import dev.tenure.simulation.port.World;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.UrlScores;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One start of a node: it wires the ports, loads the disk's identity and runs a {@link CoreNode}.
 */
final class NodeProcess {
  private static final long START_RETRY_NANOS = Duration.ofSeconds(1).toNanos();

  final SimulatedProcess loop;
  private final Fleet fleet;
  private final SimulatedNode node;
  private final String name;
  private final SplittableRandom random;
  private final SimulatedDisk journalDisk;
  private final List<SimulatedDisk> imageDisks = new ArrayList<>();
  private final Bucket bucket;
  private final Set<Runnable> exitListeners = new LinkedHashSet<>();
  private @Nullable NetworkEndpoint endpoint;
  private @Nullable CoreNode core;

  NodeProcess(Fleet fleet, SimulatedNode node, String name) {
    World world = fleet.getWorld();
    TrafficCounts traffic = node.getTraffic();
    this.fleet = fleet;
    this.node = node;
    this.name = name;
    loop = new SimulatedProcess(world, name);
    random = world.getRandom().split();
    journalDisk = new SimulatedDisk(world, node.getDirectory().getJournal(), loop, traffic);

    bucket = new SimulatedBucket(world, fleet.getBucket(), loop, node.getBucketFaults(), traffic);
  }

  void loadIdentity() {
    DiskIdentity.load(
        journalDisk,
        bucket,
        loop,
        random,
        fleet.getConfig().cluster().maxFormat(),
        result -> {
          switch (result) {
            case DiskIdentity.Loaded(DiskIdentity identity, ClusterIdentity cluster) ->
                startCore(identity, cluster);
            case DiskIdentity.Refused(String reason) -> {
              // A supervisor would start the process again.
              fleet.getWorld().trace(loop, () -> "start refused: " + reason);
              loop.post(START_RETRY_NANOS, this::loadIdentity);
            }
          }
        });
  }

  @Nullable CoreNode getCore() {
    return core;
  }

  int getConnectionCount() {
    return endpoint == null ? 0 : endpoint.getConnectionCount();
  }

  Cancellable addExitListener(Runnable listener) {
    exitListeners.add(listener);
    return () -> exitListeners.remove(listener);
  }

  void setFrozen(boolean isFrozen) {
    if (endpoint != null) {
      fleet.getNetwork().setFrozen(endpoint, isFrozen);
    }
  }

  void terminate(boolean hasPower) {
    loop.terminate();
    journalDisk.interrupt();
    imageDisks.forEach(SimulatedDisk::interrupt);
    if (endpoint != null) {
      fleet.getNetwork().removeEndpoint(endpoint, hasPower);
    }
    exitListeners.forEach(listener -> fleet.getWorld().schedule(1_000_000, listener));
  }

  private void startCore(DiskIdentity identity, ClusterIdentity cluster) {
    UUID processId = Peer.createProcessId(random, fleet.drawShardCount(), node.getPeerProtocol());
    String fingerprint = HexFormat.of().toHexDigits(random.nextLong());
    var peer =
        new Peer(processId, identity.diskId(), name, node.getZone(), name + ":1", fingerprint);
    World world = fleet.getWorld();
    world.trace(
        loop, () -> "process %s on %s".formatted(processId, node.getDirectory().getJournal()));
    node.getDirectory().addProcess(peer);
    endpoint = fleet.getNetwork().addEndpoint(node.getIndex(), peer, loop, node.getTraffic());
    FrameTransport transport = endpoint.addTransport(loop);
    var shards = new ArrayList<ShardPorts>();
    while (shards.size() < peer.getShardCount()) {
      shards.add(createShardPorts(endpoint));
    }
    imageDisks.add(
        new SimulatedDisk(world, node.getDirectory().getImages(), loop, node.getTraffic()));
    var ports =
        new Ports(
            loop,
            random,
            node::handleEvent,
            endpoint,
            transport,
            journalDisk,
            imageDisks.getLast(),
            bucket,
            bucket,
            shards);
    core =
        new CoreNode(
            ports,
            cluster,
            peer,
            // The key is no secret here, and a draw would change the schedule of every seed.
            new PeerProfiles.Profile(
                UrlScores.computeAddressHash(node.getUrl()),
                new ByteWriter().writeUuid(processId).toByteArray()),
            fleet.getConfig(),
            fleet.createApplication(processId),
            new MemoryBudget(fleet.getMemoryBudgetBytes()));
    core.getShards()
        .forEach(shard -> shard.getRouter().setCpuUtilization(fleet.getCpuUtilization()));
    core.start(message -> exitAsRefused(identity.diskId(), message));
  }

  private ShardPorts createShardPorts(NetworkEndpoint network) {
    World world = fleet.getWorld();
    TrafficCounts traffic = node.getTraffic();
    SimulatedProcess shardLoop = loop.addShardLoop();
    imageDisks.add(new SimulatedDisk(world, node.getDirectory().getImages(), shardLoop, traffic));
    return new ShardPorts(
        shardLoop,
        random.split(),
        network.addTransport(shardLoop),
        imageDisks.getLast(),
        new SimulatedBucket(world, fleet.getBucket(), shardLoop, node.getBucketFaults(), traffic));
  }

  private void exitAsRefused(UUID diskId, String message) {
    if (FormatGate.findRefusal(fleet.getBucket().getBody(ClusterIdentity.KEY)).isEmpty()
        && fleet.getNodes().stream()
            .noneMatch(
                other -> !other.equals(node) && diskId.equals(other.getDirectory().getDiskId()))) {
      throw new AssertionError("no other node has this disk id, but the core reports: " + message);
    }
    loop.post(0, node::kill);
  }
}
