package dev.tenure.simulation.fault;

import dev.tenure.core.port.PeerNetwork.Lane;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.simulation.port.FrameFaults;
import dev.tenure.simulation.port.SimulatedNetwork;
import dev.tenure.simulation.port.Volume;
import dev.tenure.simulation.port.World;
import java.util.List;
import java.util.function.Consumer;

/**
 * Partial faults of one node or zone that need not end: with a majority of other nodes, every
 * object must stay available through every node that reports ready.
 */
public enum LastingFault {
  /** No peer can open a connection to the node. */
  INBOUND_BLOCKED,
  /** The node can open no connection to a peer. */
  OUTBOUND_BLOCKED,
  BOTH_BLOCKED,
  /** The node and one other cannot open connections to each other. */
  BROKEN_LINK,
  SENT_PACKETS_LOST,
  RECEIVED_PACKETS_LOST,
  LARGE_FRAMES_LOST,
  INTERACTIVE_LANE_BLOCKED,
  BULK_LANE_BLOCKED,
  /** From 10 to 50%. */
  PACKET_LOSS,
  /** The node's zone loses the other nodes. If the zone is no minority, only the node does. */
  ZONE_LOSES_PEERS,
  ZONE_LOSES_UPLINK,
  ZONE_LOSES_BUCKET,
  BUCKET_HANGS,
  BUCKET_GETS_FAIL,
  BUCKET_PUTS_FAIL,
  BUCKET_LISTS_FAIL,
  BUCKET_DELETES_FAIL,
  LARGE_UPLOADS_FAIL,
  /** The node's interface drops large packets, to its peers and to the bucket. */
  LARGE_PACKETS_LOST,
  SLOW_DISK,
  /** The process runs for a hundredth of the time. */
  SLOW_CPU;

  private static final int MAX_PACKET_BYTES = 1500;
  private static final int SLOWDOWN_FACTOR = 100;

  /** Starts the fault, and returns what ends it. That also ends any other partition. */
  public Runnable start(Fleet fleet, SimulatedNode node) {
    World world = fleet.getWorld();
    world.trace("fault", () -> this + " at " + node);
    List<SimulatedNode> nodes = listAffectedNodes(fleet, node);
    return switch (this) {
      case INBOUND_BLOCKED, OUTBOUND_BLOCKED, BOTH_BLOCKED, BROKEN_LINK -> blockDials(fleet, node);
      case SENT_PACKETS_LOST, RECEIVED_PACKETS_LOST, ZONE_LOSES_PEERS -> blockLinks(fleet, nodes);
      case LARGE_FRAMES_LOST ->
          impairFrames(fleet, node, faults -> faults.maxFrameBytes = MAX_PACKET_BYTES);
      case INTERACTIVE_LANE_BLOCKED ->
          impairFrames(fleet, node, faults -> faults.blockedLane = Lane.INTERACTIVE);
      case BULK_LANE_BLOCKED -> impairFrames(fleet, node, faults -> faults.blockedLane = Lane.BULK);
      case PACKET_LOSS ->
          impairFrames(
              fleet,
              node,
              faults -> faults.packetLossRate = world.getRandom().nextDouble(0.1, 0.5));
      case ZONE_LOSES_UPLINK ->
          combineEnds(blockLinks(fleet, nodes), ZONE_LOSES_BUCKET.start(fleet, node));
      case ZONE_LOSES_BUCKET, BUCKET_HANGS ->
          impairBucket(nodes, faults -> faults.outage = BucketFaults.Outage.HANG);
      case BUCKET_GETS_FAIL -> impairBucket(nodes, faults -> faults.failingMethod = "GET");
      case BUCKET_PUTS_FAIL -> impairBucket(nodes, faults -> faults.failingMethod = "PUT");
      case BUCKET_LISTS_FAIL -> impairBucket(nodes, faults -> faults.failingMethod = "LIST");
      case BUCKET_DELETES_FAIL -> impairBucket(nodes, faults -> faults.failingMethod = "DELETE");
      case LARGE_UPLOADS_FAIL ->
          impairBucket(nodes, faults -> faults.maxBodyBytes = MAX_PACKET_BYTES);
      case LARGE_PACKETS_LOST ->
          combineEnds(LARGE_FRAMES_LOST.start(fleet, node), LARGE_UPLOADS_FAIL.start(fleet, node));
      case SLOW_DISK -> slowDownDisk(node);
      case SLOW_CPU -> new CpuThrottle(world, node, SLOWDOWN_FACTOR, true).start();
    };
  }

  public List<SimulatedNode> listAffectedNodes(Fleet fleet, SimulatedNode node) {
    List<SimulatedNode> zone =
        fleet.getNodes().stream().filter(each -> each.getZone().equals(node.getZone())).toList();
    boolean isZonal =
        this == ZONE_LOSES_PEERS || this == ZONE_LOSES_UPLINK || this == ZONE_LOSES_BUCKET;
    return isZonal && 2 * zone.size() < fleet.getNodes().size() ? zone : List.of(node);
  }

  private Runnable blockDials(Fleet fleet, SimulatedNode node) {
    SimulatedNetwork network = fleet.getNetwork();
    List<Integer> peers = listOtherMachines(fleet, List.of(node));
    for (int peer : this == BROKEN_LINK ? List.of(fleet.getWorld().drawElement(peers)) : peers) {
      if (this != OUTBOUND_BLOCKED) {
        network.blockDials(peer, node.getIndex());
      }
      if (this != INBOUND_BLOCKED) {
        network.blockDials(node.getIndex(), peer);
      }
    }
    return network::unblockLinks;
  }

  private Runnable blockLinks(Fleet fleet, List<SimulatedNode> side) {
    List<Integer> inside = side.stream().map(SimulatedNode::getIndex).toList();
    if (this != RECEIVED_PACKETS_LOST) {
      fleet.getNetwork().blockLinks(inside, listOtherMachines(fleet, side));
    }
    if (this != SENT_PACKETS_LOST) {
      fleet.getNetwork().blockLinks(listOtherMachines(fleet, side), inside);
    }
    return fleet.getNetwork()::unblockLinks;
  }

  private static List<Integer> listOtherMachines(Fleet fleet, List<SimulatedNode> side) {
    return fleet.getNodes().stream()
        .filter(node -> !side.contains(node))
        .map(SimulatedNode::getIndex)
        .toList();
  }

  private static Runnable impairFrames(
      Fleet fleet, SimulatedNode node, Consumer<FrameFaults> setFault) {
    var faults = new FrameFaults();
    setFault.accept(faults);
    fleet.getNetwork().setFrameFaults(node.getIndex(), faults);
    return fleet.getNetwork()::unblockLinks;
  }

  private static Runnable impairBucket(List<SimulatedNode> nodes, Consumer<BucketFaults> setFault) {
    nodes.forEach(node -> setFault.accept(node.getBucketFaults()));
    return () -> nodes.forEach(node -> node.getBucketFaults().clear());
  }

  private static Runnable slowDownDisk(SimulatedNode node) {
    List<Volume> volumes =
        List.of(node.getDirectory().getJournal(), node.getDirectory().getImages());
    volumes.forEach(volume -> volume.maxLatencyMillis *= SLOWDOWN_FACTOR);
    return () -> volumes.forEach(Volume::clearFaults);
  }

  private static Runnable combineEnds(Runnable first, Runnable second) {
    return () -> {
      first.run();
      second.run();
    };
  }
}
