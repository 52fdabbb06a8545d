package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.recovery.LossRecord;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.storage.history.LossEntry;
import dev.tenure.core.storage.maintenance.LogRepair;
import dev.tenure.simulation.fleet.DataDirectory;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.objects.BucketAccess;
import dev.tenure.simulation.port.BucketStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A log has three writes of one object, each in its own segment, and loses the second segment. */
class LogRepairTest {
  private final ObjectFleet objects = ObjectFleet.start(ScriptedObject::new);
  private final BucketStore bucket = objects.fleet.getBucket();
  private final List<Position> positions = new ArrayList<>();
  private final List<String> segmentKeys = new ArrayList<>();
  private IncarnationId log;

  @BeforeEach
  void writeSegments() {
    for (int index = 1; index <= 3; index++) {
      positions.add(objects.post(FIRST, "append a " + index).position());
      objects.runFor(Duration.ofSeconds(5));
      log = objects.findOwner(FIRST).getLogStatus().incarnation();
      segmentKeys.add(bucket.listKeys(Segment.getPrefix(log)).getLast());
    }
  }

  @Test
  void refusesTheLogOfARunningNode() {
    bucket.corruptBody(segmentKeys.get(1));

    assertThat(new BucketAccess(bucket).repairLog(log)).isInstanceOf(LogRepair.Refused.class);
    assertThat(bucket.listKeys(LossRecord.PREFIX)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false"})
  void keepsTheEarlierWritesAndSalvagesTheLaterOnes(boolean isClosedAsComplete, boolean isMissing) {
    if (isClosedAsComplete) {
      objects.findOwner(FIRST).kill();
      objects.waitUntil("the log is closed", () -> objects.getEventCount("log_closed") > 0);
    }
    replaceDisksAndRepair(isMissing);

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1");
    // The log that is closed as complete has heirs, whose disks are lost too.
    assertThat(objects.readHead(FIRST).claim().losses())
        .hasSize(isClosedAsComplete ? 2 : 1)
        .first()
        .extracting(LossEntry::incarnation)
        .isEqualTo(log);
    assertThat(bucket.listKeys(LossRecord.PREFIX + log)).hasSize(1);
    assertThat(bucket.listKeys(Segment.PREFIX)).doesNotContainAnyElementsOf(segmentKeys);
    assertThat(SalvageSegments.listStoredPositions(bucket)).containsExactly(positions.getLast());
    assertThat(objects.executeCommand(FIRST, new ObjectCommand.ApplySalvage(true)))
        .isInstanceOf(ObjectCommand.Done.class);
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=13");
  }

  @Test
  void aDiskThatReturnsBringsTheWritesOfTheDamagedSegment() {
    DataDirectory disk = objects.findOwner(FIRST).getDirectory();
    replaceDisksAndRepair(false);

    objects.returnDisk(disk);

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=123");
    objects.executeCommand(FIRST, new ObjectCommand.ApplySalvage(true));
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=123");
  }

  /** An activation waits for the tail during the repair. */
  private void replaceDisksAndRepair(boolean isMissing) {
    for (SimulatedNode node : objects.fleet.getNodes()) {
      if (node.isRunning()) {
        node.kill();
      }
      node.setDirectory(objects.fleet.createDataDirectory());
    }
    if (isMissing) {
      bucket.replaceKeys(segmentKeys.get(1), Map.of());
    } else {
      bucket.corruptBody(segmentKeys.get(1));
    }
    objects.fleet.getNodes().forEach(SimulatedNode::start);
    objects.runFor(Duration.ofMinutes(12));
    objects.submit(FIRST, "GET", "get", null, null);
    objects.runFor(Duration.ofSeconds(1));

    assertThat(new BucketAccess(bucket).repairLog(log)).isInstanceOf(LogRepair.Damage.class);
    objects.runFor(Duration.ofMinutes(3));
  }
}
