package dev.tenure.simulation;

import dev.tenure.simulation.check.Command;
import dev.tenure.simulation.check.Observation;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.fleet.SimulationConfigs;
import dev.tenure.simulation.port.World;
import dev.tenure.simulation.workload.Ledger;
import dev.tenure.simulation.workload.SocketClient;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.TreeMap;

/**
 * Measures the traffic of each node in a fleet with the default configuration and S3's latency: in
 * steady state, after one node has died, in a restart of all nodes, and in a rolling restart.
 */
final class ScaleRun {
  private static final int WRITING_OBJECTS_PER_NODE = 2;
  private static final int ZONE_COUNT = 3;
  private static final Duration WINDOW = Duration.ofSeconds(60);
  private static final long WRITE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long START_SPREAD_NANOS = Duration.ofSeconds(5).toNanos();

  private final World world = new World(1, null);
  private final SimulatedCluster cluster =
      new SimulatedCluster(world, SimulationConfigs.createDefaultConfig());
  private final Fleet fleet = cluster.getFleet();
  private final List<SocketClient> sockets = new ArrayList<>();
  private final PrintStream output;

  ScaleRun(PrintStream output) {
    this.output = output;
  }

  /** {@code idleObjectCount} objects of each node have a socket that never writes. */
  void run(int nodeCount, int idleObjectCount) {
    for (int index = 0; index < nodeCount; index++) {
      fleet.addNode("zone-" + index % ZONE_COUNT).getBucketFaults().hasS3Latency = true;
      fleet.runFor(Duration.ofNanos(START_SPREAD_NANOS / nodeCount));
    }
    cluster.waitUntilSettled();
    for (int index = 0; index < nodeCount * (WRITING_OBJECTS_PER_NODE + idleObjectCount); index++) {
      SocketClient socket = cluster.connectSocket(Ledger.getObjectId(index));
      socket.getClient().enableMoves();
      if (index < nodeCount * WRITING_OBJECTS_PER_NODE) {
        sockets.add(socket);
        world.schedule(world.getRandom().nextLong(WRITE_INTERVAL_NANOS), () -> keepWriting(socket));
      }
    }
    fleet.runFor(WINDOW);
    measurePhase("steady state", () -> fleet.runFor(WINDOW));
    measurePhase("one node killed, until every object has taken a write", this::killOneNode);
    measurePhase("restart of all nodes, until every object has taken a write", this::restartAll);
    measurePhase("after that, until all logs are drained", cluster::waitUntilSettled);
    measurePhase("rolling restart, one zone at a time", this::restartZones);
  }

  private void keepWriting(SocketClient socket) {
    if (socket.getPendingCallCount() == 0) {
      socket.write(Command.Kind.WRITE, 0, 200, _ -> {});
    }
    world.schedule(WRITE_INTERVAL_NANOS, () -> keepWriting(socket));
  }

  private void killOneNode() {
    fleet.getNodes().getFirst().kill();
    writeToEveryObject();
  }

  private void restartAll() {
    fleet.getRunningNodes().forEach(SimulatedNode::kill);
    for (SimulatedNode node : fleet.getNodes()) {
      world.schedule(world.getRandom().nextLong(START_SPREAD_NANOS), node::start);
    }
    writeToEveryObject();
  }

  private void restartZones() {
    for (int index = 0; index < ZONE_COUNT; index++) {
      String zone = "zone-" + index;
      List<SimulatedNode> nodes =
          fleet.getNodes().stream().filter(node -> node.getZone().equals(zone)).toList();
      nodes.forEach(node -> node.shutDown(() -> {}));
      cluster.waitUntil(
          zone + " has stopped", () -> nodes.stream().noneMatch(SimulatedNode::isRunning));
      nodes.forEach(
          node -> world.schedule(world.getRandom().nextLong(START_SPREAD_NANOS), node::start));
      fleet.runFor(Duration.ofNanos(START_SPREAD_NANOS));
      cluster.waitUntilSettled();
    }
  }

  private void writeToEveryObject() {
    var writes = new ArrayList<Observation>();
    sockets.forEach(socket -> socket.write(Command.Kind.WRITE, 0, 200, writes::add));
    cluster.waitUntil("every object has taken a write", () -> writes.size() == sockets.size());
  }

  private void measurePhase(String name, Runnable phase) {
    fleet.getNodes().forEach(node -> node.getTraffic().resetCounts());
    long revocationCount = cluster.getEventCount("lease_revoked");
    Duration duration = cluster.measureDuration(phase);
    var counts = new TreeMap<String, LongSummaryStatistics>();
    List<SimulatedNode> nodes = fleet.getRunningNodes();
    for (SimulatedNode node : nodes) {
      var nodeCounts = new TreeMap<>(node.getTraffic().getCounts());
      nodeCounts.put("connections open", (long) node.getConnectionCount());
      nodeCounts.forEach(
          (kind, count) ->
              counts.computeIfAbsent(kind, _ -> new LongSummaryStatistics()).accept(count));
    }
    output.printf(
        "%n%s: %.2f s, %d revocations%n  %-28s %10s %10s%n",
        name,
        duration.toMillis() / 1000.0,
        cluster.getEventCount("lease_revoked") - revocationCount,
        "per node",
        "mean",
        "max");
    counts.forEach(
        (kind, statistics) ->
            output.printf(
                "  %-28s %10.1f %10d%n",
                kind, statistics.getSum() / (double) nodes.size(), statistics.getMax()));
  }
}
