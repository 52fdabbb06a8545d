package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.recovery.LossRecord;
import dev.tenure.core.storage.history.LossReport;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.simulation.port.Volume;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** P4: a loss shows as an epoch change, and one that only a client knows of is recorded. */
class LossVisibilityTest {
  private final ObjectFleet objects = ObjectFleet.start(ScriptedObject::new);
  private final List<SimulatedNode> nodes = objects.fleet.getNodes();

  @Test
  void firstReadAfterADeclaredLossHasTheNewEpoch() {
    objects.post(FIRST, "put a kept");
    objects.runFor(Duration.ofSeconds(5));
    startBucketOutage();
    Position lost = objects.post(FIRST, "put a lost").position();
    nodes.forEach(SimulatedNode::kill);
    nodes.forEach(node -> node.setDirectory(objects.fleet.createDataDirectory()));
    restartNodes();
    objects.waitUntil("the loss is declared", () -> objects.getEventCount("log_drained") == 3);

    ObjectFleet.Answer read = objects.get(FIRST, "get");

    assertThat(read.body()).isEqualTo("a=kept");
    assertThat(read.position().epoch()).isGreaterThan(lost.epoch());
    assertThat(presentPosition(lost)).isEqualTo(409);
    assertThat(objects.readLossReports()).isEmpty();
  }

  @Test
  void recordsALossThatOnlyAClientKnowsOfBeforeItAnswers() {
    Position kept = objects.post(FIRST, "put a kept").position();
    objects.runFor(Duration.ofSeconds(5));
    SimulatedNode owner = objects.findOwner(FIRST);
    List<SimulatedNode> followers = objects.fleet.getFollowers(owner);
    Volume journal = followers.getFirst().getDirectory().getJournal();
    Map<String, byte[]> earlierFiles = journal.copyFiles();
    startBucketOutage();
    followers.getLast().kill();
    Position lost = objects.post(FIRST, "put a lost").position();
    owner.kill();
    followers.getFirst().kill();
    owner.setDirectory(objects.fleet.createDataDirectory());
    journal.replaceFiles(earlierFiles);
    restartNodes();
    objects.waitUntilSettled();
    assertThat(objects.fleet.getBucket().listKeys(LossRecord.PREFIX)).isEmpty();

    assertThat(presentPosition(lost)).isEqualTo(409);

    assertThat(objects.readLossReports()).extracting(LossReport::position).containsExactly(lost);
    assertThat(objects.readLossReports())
        .extracting(LossReport::survivingPosition)
        .containsExactly(kept);
    assertThat(objects.get(FIRST, "get").position().epoch()).isGreaterThan(lost.epoch());
    objects.restartOwner(FIRST);
    assertThat(presentPosition(lost)).isEqualTo(409);
    assertThat(objects.readLossReports()).hasSize(1);
  }

  @Test
  void boundsTheReportsOfInventedPositions() {
    long firstEpoch = objects.post(FIRST, "put a 1").position().epoch();
    long futureEpoch = 2 * firstEpoch;
    objects.waitUntil("it is released", () -> objects.findResidentOwner(FIRST).isEmpty());
    assertThat(presentPosition(new Position(firstEpoch, 1000))).isEqualTo(409);
    assertThat(objects.readLossReports()).as("reports without a takeover").isEmpty();

    for (int index = 0; index < 2 * LossReport.MAX_SLOTS_PER_OBJECT; index++) {
      long epoch = objects.post(FIRST, "put a 1").position().epoch();
      objects.restartOwner(FIRST);
      assertThat(presentPosition(new Position(epoch, 1000))).isEqualTo(409);
      assertThat(presentPosition(new Position(futureEpoch, 1000))).isEqualTo(409);
    }

    assertThat(objects.readLossReports())
        .hasSize(LossReport.MAX_SLOTS_PER_OBJECT)
        .allMatch(report -> report.position().epoch() < futureEpoch);
  }

  private int presentPosition(Position position) {
    return objects.request(FIRST, "GET", "get", null, position).status();
  }

  private void startBucketOutage() {
    nodes.forEach(node -> node.getBucketFaults().outage = BucketFaults.Outage.ERROR);
  }

  private void restartNodes() {
    // An upload that is still in flight would save the write that is to be lost.
    objects.runFor(Duration.ofSeconds(1));
    nodes.forEach(node -> node.getBucketFaults().clear());
    nodes.forEach(SimulatedNode::start);
  }
}
