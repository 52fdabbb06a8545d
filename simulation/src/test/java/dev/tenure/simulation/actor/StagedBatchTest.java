package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.storage.history.BatchRecord;
import dev.tenure.core.storage.history.BatchStore;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.maintenance.ObjectImporter;
import dev.tenure.core.storage.maintenance.ObjectImporter.Source;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.simulation.fleet.DataDirectory;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.objects.BucketAccess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch has created a sender, and was refused for the target of its message (R21). */
class StagedBatchTest {
  private final ObjectFleet objects = ObjectFleet.start(ScriptedObject::new);
  private final Source sender = createSource(FIRST, createMessage("append log b"));
  private final Source target = createSource(SECOND, new Operation.Put("log", toBytes("a")));

  @BeforeEach
  void stageSender() {
    objects.post(SECOND, "put other 1");
    assertThat(objects.importObjects(true, sender, target))
        .singleElement()
        .asString()
        .startsWith(SECOND.toString());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversToTheTargetAfterItsImport(boolean opensSenderEarly) {
    if (opensSenderEarly) {
      checkSenderIsUnavailable();
    }
    checkCompletedBatch();
  }

  @Test
  void createsAStagedObjectAgainAfterItsForcedDeletion() {
    objects.executeCommand(FIRST, new ObjectCommand.Delete());
    assertThat(objects.readHead(FIRST).isTombstone()).isTrue();
    checkCompletedBatch();
  }

  @Test
  void runsAndKeepsAnotherObjectOfAStagedName() {
    objects.executeCommand(FIRST, new ObjectCommand.Delete());
    objects.post(FIRST, "put reused 1");
    objects.runFor(Duration.ofMinutes(5));
    assertThat(objects.readHead(FIRST).owner()).isNull();

    assertThat(objects.importObjects(true, sender, target)).hasSize(2);
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("reused=1");
  }

  @Test
  void abortsABatchWhoseHeadAnotherOneReplaces() {
    UUID id = objects.readHead(FIRST).creation().batchId();

    objects.importObject(createSource(FIRST, new Operation.Put("other", toBytes("2"))));

    var access = new BucketAccess(objects.fleet.getBucket());
    Optional<BatchRecord> batch =
        access.read(callback -> new BatchStore(access.store).readBatch(id, callback));
    assertThat(batch.orElseThrow().state()).isEqualTo(BatchRecord.State.ABORTED);
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("other=2");
  }

  @Test
  void shutsDownANodeWhoseDiskHasSalvageForAStagedObject() {
    objects.executeCommand(FIRST, new ObjectCommand.Delete());
    objects.post(FIRST, "put kept 1");
    objects.runFor(Duration.ofSeconds(3));
    objects.setUnavailablePrefix("");
    objects.runFor(Duration.ofSeconds(1));
    Position lost = objects.post(FIRST, "put lost 1").position();
    DataDirectory disk = objects.findOwner(FIRST).getDirectory();
    for (SimulatedNode node : objects.fleet.getNodes()) {
      node.kill();
      node.setDirectory(objects.fleet.createDataDirectory());
    }
    // An upload that is in flight must still meet the outage.
    objects.runFor(Duration.ofSeconds(1));
    objects.setUnavailablePrefix(null);
    objects.fleet.getNodes().forEach(SimulatedNode::start);
    objects.waitUntil("the logs are drained", () -> objects.getEventCount("log_drained") >= 3);
    assertThat(objects.readHead(FIRST).getLastPosition().sequence()).isLessThan(lost.sequence());
    objects.fleet.getBucket().replaceKeys(DamageFixture.HEAD_KEY, Map.of());
    assertThat(objects.get(FIRST, "get").body()).startsWith("corrupt_data");
    assertThat(objects.importObjects(true, sender, target)).hasSize(1);
    checkSenderIsUnavailable();
    SimulatedNode late = objects.fleet.addNode("zone-0");
    late.kill();
    late.setDirectory(disk);
    late.start();
    objects.waitUntil("the write is salvaged", () -> objects.getEventCount("salvage_uploaded") > 0);

    late.shutDown(() -> {});
    objects.waitUntil("the node has stopped", () -> !late.isRunning());

    assertThat(SalvageSegments.listStoredPositions(objects.fleet.getBucket())).contains(lost);
  }

  private void checkSenderIsUnavailable() {
    Head staged = objects.readHead(FIRST);
    assertThat(objects.get(FIRST, "get").toString()).contains("unavailable");
    objects.runFor(Duration.ofSeconds(5));
    assertThat(objects.readHead(FIRST).revision()).isEqualTo(staged.revision());
    assertThat(objects.get(SECOND, "get").body()).isEqualTo("other=1");
  }

  private void checkCompletedBatch() {
    objects.executeCommand(SECOND, new ObjectCommand.Delete());
    assertThat(objects.importObjects(true, sender, target)).isEmpty();
    objects.get(FIRST, "get");
    objects.runFor(Duration.ofSeconds(5));
    assertThat(objects.get(SECOND, "get").body()).isEqualTo("log=ab");
  }

  private static Source createSource(ObjectId id, Operation operation) {
    var batch = new OperationBatch(ObjectImporter.PRINCIPAL, List.of(operation));
    return new Source(id, 1, Position.START, List.of(batch), AppliedWork.NONE);
  }

  private static Operation createMessage(String payload) {
    var message =
        new OutboxEntry.Delivery(
            1, SECOND, new UUID(1, 1), new Position(1, 1), toBytes(payload), false);
    return new Operation.AddOutboxEntry(1, message.encode());
  }
}
