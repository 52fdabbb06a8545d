package dev.tenure.simulation.workload;

import dev.tenure.api.ObjectId;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.maintenance.HistoryCollector;
import dev.tenure.simulation.check.Checker;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.simulation.port.SimulatedBucket;
import dev.tenure.simulation.port.SimulatedProcess;
import dev.tenure.simulation.port.TrafficCounts;
import dev.tenure.simulation.port.World;
import java.util.random.RandomGenerator;

/**
 * Collects orphaned history blobs at random times, as {@code tenure collect} does. It may be paused
 * for long between reading a head and deleting what that head does not reach.
 */
public final class Operator {
  private final World world;
  private final Checker checker;
  private final HistoryCollector collector;

  public Operator(Fleet fleet, Checker checker) {
    this.world = fleet.getWorld();
    this.checker = checker;
    var process = new SimulatedProcess(world, "operator");
    var faults = new BucketFaults();
    faults.hasS3Latency = true;
    faults.delayedApplyRate = 0.2;
    var bucket =
        new SimulatedBucket(world, fleet.getBucket(), process, faults, new TrafficCounts());
    RandomGenerator random = world.getRandom();
    var client = new BucketClient(bucket, process, random, 8, BucketClient.Urgency.BACKGROUND);
    this.collector = new HistoryCollector(new HistoryStore(client, process, random));
  }

  public void start() {
    world.schedule(world.drawNanos(200, 5000), this::start);
    if (checker.getObjectIds().isEmpty()) {
      return;
    }
    ObjectId objectId = world.drawElement(checker.getObjectIds());
    Head head = checker.readHead(objectId);
    world.schedule(
        world.drawNanos(1, 10_000),
        () -> collector.collectGarbage(ObjectKey.of(objectId), head, this::countCollection));
  }

  private void countCollection(HistoryResult<HistoryCollector.Collected> result) {
    if (result instanceof HistoryResult.Success<HistoryCollector.Collected>(var collected)
        && collected.blobCount() > 0) {
      world.countEvent("operator", "simulated_orphans_collected");
    }
  }
}
