package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.simulation.check.Observation;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.simulation.workload.Ledger;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A segment's create lands again after the segment was deleted (R9). */
class SegmentSweepScenarioTest {
  private static final ObjectId OBJECT_ID = Ledger.getObjectId(0);

  private final SimulatedCluster cluster = SimulatedCluster.startNodes(3, 1);
  private final BucketStore bucket = cluster.getFleet().getBucket();
  private final SimulatedNode owner = cluster.activateObject(OBJECT_ID);
  private final IncarnationId incarnation = owner.getLogStatus().incarnation();
  private final String key = Segment.getKey(incarnation, 0);

  @Test
  void deletesASegmentBelowTheFloorOfAnActiveLog() {
    byte[] body = writeFirstSegment();
    cluster.waitUntil("the floor passes the segment", () -> bucket.wasDeleted(key));

    bucket.put(key, null, body);

    cluster.waitUntil("the segment is deleted again", () -> bucket.findBody(key) == null);
    assertThat(owner.getLogStatus().incarnation()).isEqualTo(incarnation);
  }

  @Test
  void deletesASegmentOfADrainedLogAndKeepsTheFence() {
    byte[] body = writeFirstSegment();
    owner.kill();
    cluster.checkFinalState();
    List<String> fenceKeys = bucket.listKeys(Segment.getPrefix(incarnation));

    bucket.put(key, null, body);

    cluster.waitUntil("the segment is deleted again", () -> bucket.findBody(key) == null);
    cluster.runFor(SimulatedCluster.TIMEOUT);
    assertThat(bucket.listKeys(Segment.getPrefix(incarnation))).hasSize(1).isEqualTo(fenceKeys);
  }

  /** A recoverer that has repaired a truncated final segment continues after it. */
  @Test
  void deletesASegmentAfterTheFinalSlotOfADrainedLog() {
    Segment first = Segment.decode(key, writeFirstSegment());
    owner.kill();
    cluster.checkFinalState();
    String finalKey = bucket.listKeys(Segment.getPrefix(incarnation)).getLast();
    long slot = Segment.decode(finalKey, bucket.getBody(finalKey)).slot() + 1;
    var late = new Segment(incarnation, slot, Segment.Kind.FINAL_COMPLETE, first.run());

    bucket.put(Segment.getKey(incarnation, slot), null, late.encode());
    cluster.runFor(SimulatedCluster.TIMEOUT);

    assertThat(bucket.listKeys(Segment.getPrefix(incarnation))).containsExactly(finalKey);
  }

  private byte[] writeFirstSegment() {
    Observation write = cluster.writeAndWaitForAck(OBJECT_ID);
    cluster.waitUntil("the write is in the bucket", () -> cluster.isInBucket(write));
    return bucket.getBody(key);
  }
}
