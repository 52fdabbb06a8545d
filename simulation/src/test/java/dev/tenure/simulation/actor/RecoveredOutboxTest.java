package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.model.DeliveryReceipt;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.storage.history.Claim;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.Takeovers;
import dev.tenure.core.storage.maintenance.ObjectImporter;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.simulation.port.BucketStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An import or a recovery returns an earlier outbox. */
class RecoveredOutboxTest {
  private final ObjectFleet objects = ObjectFleet.start(ScriptedObject::new);
  private final BucketStore bucket = objects.fleet.getBucket();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesOnlyTheMessageThatItsTargetLacks(boolean isRecovery) {
    long epoch = sendAndDelete("append log a").epoch();
    sendAndDelete("append log b");
    importObject(
        FIRST, createMessage(epoch, 1, "append log a"), createMessage(epoch, 2, "append log c"));
    if (isRecovery) {
      storeRecoveredClaim();
    }

    objects.post(FIRST, "send second append log d");
    objects.runFor(Duration.ofSeconds(5));

    assertThat(objects.get(SECOND, "get").body()).isEqualTo("log=abcd");
  }

  @Test
  void appliesAMessageThatPrecedes32InboxRanges() {
    checkMessageBeforeRanges(32);
  }

  @Test
  void appliesAMessageThatPrecedes33InboxRanges() {
    checkMessageBeforeRanges(33);
  }

  @Test
  void storesTheTargetsPositionWithARemoval() {
    objects.post(SECOND, "put other 1");
    objects.post(FIRST, "send second append log a");
    objects.runFor(Duration.ofMinutes(5));

    assertThat(objects.readHead(FIRST).manifest().inline().listEncodedRecords())
        .map(WriteRecord::decode)
        .last()
        .extracting(DeliveryReceipt::findTargetPosition)
        .isEqualTo(objects.readHead(SECOND).getLastPosition());
  }

  @Test
  void skipsAMessageThatADeletedTargetHasApplied() {
    checkDeletedTarget(true);
  }

  @Test
  void deliversAMessageAgainAfterAnEarlierReleasesTombstoneWithoutAppliedWork() {
    checkDeletedTarget(false);
  }

  private void checkDeletedTarget(boolean keepsAppliedWork) {
    long epoch = sendAndDelete("append log a").epoch();
    objects.executeCommand(SECOND, new ObjectCommand.Delete());
    objects.runFor(Duration.ofSeconds(5));
    if (!keepsAppliedWork) {
      storeHead(SECOND, objects.readHead(SECOND).withAppliedWork(AppliedWork.NONE));
    }
    sendAndDelete("append log b");

    importObject(FIRST, createMessage(epoch, 1, "append log a"));
    openSender();

    assertThat(objects.get(SECOND, "get").body())
        .as("the target after the repeat")
        .isEqualTo(keepsAppliedWork ? "log=b" : "log=ba");
  }

  private void checkMessageBeforeRanges(int rangeCount) {
    long epoch = sendAndDelete("append log a").epoch();
    for (int index = 0; index < rangeCount; index++) {
      sendAndDelete("append log b");
    }
    String earlier = "log=a" + "b".repeat(rangeCount);
    assertThat(objects.get(SECOND, "get").body()).isEqualTo(earlier);

    importObject(FIRST, createMessage(epoch, 2, "append log c"));
    openSender();

    assertThat(objects.get(SECOND, "get").body())
        .as("the target of the old message")
        .isEqualTo(earlier + "c");
  }

  private void openSender() {
    objects.get(FIRST, "get");
    objects.runFor(Duration.ofSeconds(5));
  }

  private void importObject(ObjectId id, Operation... operations) {
    var batch = new OperationBatch(ObjectImporter.PRINCIPAL, List.of(operations));
    objects.importObject(
        new ObjectImporter.Source(id, 1, Position.START, List.of(batch), AppliedWork.NONE));
  }

  private Position sendAndDelete(String payload) {
    Position position = objects.post(FIRST, "send second " + payload).position();
    objects.runFor(Duration.ofSeconds(1));
    objects.executeCommand(FIRST, new ObjectCommand.Delete());
    return position;
  }

  private Operation createMessage(long epoch, long id, String payload) {
    UUID clusterId = ClusterIdentity.decode(bucket.getBody(ClusterIdentity.KEY)).clusterId();
    var order = new Position(epoch, id);
    return new Operation.AddOutboxEntry(
        id,
        new OutboxEntry.Delivery(id, SECOND, clusterId, order, toBytes(payload), false).encode());
  }

  /** A recovery declares the earlier epochs as lost, and an import as deleted. */
  private void storeRecoveredClaim() {
    Head head = objects.readHead(FIRST);
    var claim =
        new Claim(
            null,
            head.epoch(),
            0,
            List.of(),
            new Takeovers(0, 0),
            Long.MAX_VALUE,
            AppliedWork.NONE);
    Head recovered =
        new Head(head.revision(), FIRST, claim, 1, head.manifest())
            .forkInto(new UUID(1, 1), head.epoch() + 1);
    storeHead(FIRST, recovered.raiseErasureLimit(head.erasureLimit()));
  }

  private void storeHead(ObjectId id, Head head) {
    ObjectKey key = ObjectKey.of(id);
    String headKey = HistoryKeys.getHeadKey(key);
    bucket.replaceKeys(headKey, Map.of(headKey, head.encode(key, new UUID(1, 1))));
  }
}
