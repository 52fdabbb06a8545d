package dev.tenure.simulation.overload;

import dev.tenure.api.ObjectId;
import dev.tenure.core.session.endpoint.ObjectDirectory;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.fleet.SimulationConfigs;
import dev.tenure.simulation.port.BucketCapacity;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.simulation.port.FrameFaults;
import dev.tenure.simulation.port.World;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * Creates objects on all nodes at once, on a bucket with the limits of one S3 prefix. Each request
 * is at its object's node already, so the counts are those of the creation alone.
 */
public final class CreationRun {
  public enum Fault {
    NONE,
    /** Each frame to or from every 30th node takes 250 ms longer. */
    SLOW,
    /** The loops of one node stand still for the first 12 s. */
    STALLED
  }

  private static final Duration SETTLING_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final ObjectDirectory.Hints HINTS = new ObjectDirectory.Hints(2, List.of(), true);

  private final World world;
  private final Fleet fleet;
  private final List<Long> creationNanos = new ArrayList<>();

  public CreationRun(long seed) {
    world = new World(seed, null);
    fleet =
        new Fleet(
            world,
            new BucketStore(world),
            SimulationConfigs.createDefaultConfig(),
            _ -> Board.createApplication(false));
  }

  public void run(
      int nodeCount, int objectCount, Fault fault, Duration maxDuration, PrintStream output) {
    for (int index = 0; index < nodeCount; index++) {
      fleet.addNode("zone-" + index % 3).getBucketFaults().hasS3Latency = true;
    }
    fleet.runUntilSettled(SETTLING_TIMEOUT);
    fleet.runFor(Duration.ofSeconds(15));
    fleet.getBucket().setCapacity(new BucketCapacity(world, 16_000, 3_500, 400e6));
    fleet.getNodes().forEach(node -> node.getTraffic().resetCounts());
    startFault(fault);

    long startNanos = world.getNowNanos();
    for (int index = 0; index < objectCount; index++) {
      createObject(fleet.getNodes().get(index % nodeCount), Board.getObjectId(index));
    }
    world.getQueue().runUntil(() -> creationNanos.size() == objectCount, maxDuration.toNanos());

    output.printf(
        "%d of %d objects in %.2f s%n",
        creationNanos.size(), objectCount, (world.getNowNanos() - startNanos) / 1e9);
    if (creationNanos.size() > objectCount / 2) {
      output.printf("half in %.2f s%n", (creationNanos.get(objectCount / 2) - startNanos) / 1e9);
    }
    var counts = new TreeMap<String, Long>();
    for (SimulatedNode node : fleet.getNodes()) {
      node.getTraffic().getCounts().forEach((kind, count) -> counts.merge(kind, count, Long::sum));
    }
    counts.forEach((kind, count) -> output.printf("  %-28s %10d%n", kind, count));
  }

  private void startFault(Fault fault) {
    if (fault == Fault.STALLED) {
      world.schedule(Duration.ofSeconds(12).toNanos(), fleet.getNodes().getFirst().suspend(false));
    } else if (fault == Fault.SLOW) {
      var faults = new FrameFaults();
      faults.delayNanos = Duration.ofMillis(250).toNanos();
      for (int index = 0; index < fleet.getNodes().size(); index += 30) {
        fleet.getNetwork().setFrameFaults(index, faults);
      }
    }
  }

  private void createObject(SimulatedNode node, ObjectId id) {
    Runnable locate =
        () ->
            node.getCore()
                .getShard(id)
                .getObjectHost()
                .locate(id, HINTS, location -> handleLocation(node, id, location));
    node.getLoop(id).post(0, locate);
  }

  private void handleLocation(
      SimulatedNode node, ObjectId id, ObjectDirectory.Location<?> location) {
    switch (location) {
      case ObjectDirectory.Local<?> _ -> creationNanos.add(world.getNowNanos());
      case ObjectDirectory.Remote<?> remote ->
          fleet.getNodes().stream()
              .filter(other -> other.toString().equals(remote.member().peer().name()))
              .forEach(other -> world.schedule(0, () -> createObject(other, id)));
      case ObjectDirectory.Failed<?> _ ->
          world.schedule(RETRY_DELAY.toNanos(), () -> createObject(node, id));
    }
  }
}
