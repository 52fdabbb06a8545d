package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.BucketHistories;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.simulation.check.Observation;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.simulation.port.SimulatedBucket;
import dev.tenure.simulation.port.SimulatedProcess;
import dev.tenure.simulation.port.TrafficCounts;
import dev.tenure.simulation.port.World;
import dev.tenure.simulation.workload.Ledger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader outside the cluster waits for the confirmed writes of an owner whose clock is wrong. */
class CommittedLogReadTest {
  private static final ObjectId OBJECT_ID = Ledger.getObjectId(0);
  private static final long LOG_TIMEOUT_MILLIS = 10_000;

  private final SimulatedCluster cluster = SimulatedCluster.startNodes(3, 1);
  private final SimulatedNode owner = cluster.activateObject(OBJECT_ID);

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 0, 1000, 3_600_000})
  void waitsForASegmentThatIsLate(long offsetMillis) {
    owner.getLoop().setWallOffsetMillis(offsetMillis);
    cluster.runFor(Duration.ofSeconds(10));
    owner.getBucketFaults().unavailablePrefix = "logs/";
    Observation write = cluster.writeAndWaitForAck(OBJECT_ID);

    List<StoredObject> results = startRead();
    cluster.runFor(Duration.ofSeconds(6));
    assertThat(results).isEmpty();
    owner.getBucketFaults().clear();

    checkComplete(results, write);
  }

  @Test
  void findsTheWriteInTheHeadWhileOnlySegmentsFail() {
    owner.getBucketFaults().unavailablePrefix = "logs/";
    Observation write = cluster.writeAndWaitForAck(OBJECT_ID);

    checkComplete(startRead(), write);
  }

  @Test
  void waitsForTheRecoveryOfADeadOwner() {
    owner.getBucketFaults().unavailablePrefix = "logs/";
    Observation write = cluster.writeAndWaitForAck(OBJECT_ID);
    owner.kill();

    checkComplete(startRead(), write);
  }

  @Test
  void reportsAnOwnerThatCannotReachTheBucket() {
    owner.getLoop().setWallOffsetMillis(3_600_000);
    cluster.runFor(Duration.ofSeconds(10));
    cluster.startBucketOutage();
    cluster.writeAndWaitForAck(OBJECT_ID);

    assertThat(waitForResult(startRead()).isComplete()).isFalse();
  }

  private void checkComplete(List<StoredObject> results, Observation write) {
    StoredObject object = waitForResult(results);
    assertThat(object.isComplete()).isTrue();
    assertThat(object.history().isKnownToContain(write.position())).isTrue();
  }

  private StoredObject waitForResult(List<StoredObject> results) {
    cluster.waitUntil("the read ends", () -> !results.isEmpty());
    return results.getFirst();
  }

  private List<StoredObject> startRead() {
    World world = cluster.getFleet().getWorld();
    var process = new SimulatedProcess(world, "operator");
    var port =
        new SimulatedBucket(
            world,
            cluster.getFleet().getBucket(),
            process,
            new BucketFaults(),
            new TrafficCounts());
    var client =
        new BucketClient(port, process, world.getRandom(), 64, BucketClient.Urgency.BACKGROUND);
    var results = new ArrayList<StoredObject>();
    new BucketHistories(
            new HistoryStore(client, process, world.getRandom()),
            BucketHistories.Scope.createInMemory(),
            LOG_TIMEOUT_MILLIS,
            null)
        .readObject(
            ObjectKey.of(OBJECT_ID),
            result -> results.add(((HistoryResult.Success<StoredObject>) result).value()));
    return results;
  }
}
