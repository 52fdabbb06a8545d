package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.activation.ObjectCommand;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.storage.history.Claim;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.ObjectImporter;
import dev.tenure.core.storage.history.Takeovers;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.simulation.port.BucketStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An earlier outbox returns after another object of the same name has sent messages. */
class RecoveredOutboxTest {
  private final ObjectFleet objects = ObjectFleet.start(ScriptedObject::new);
  private final BucketStore bucket = objects.fleet.getBucket();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesOnlyTheMessageThatItsTargetLacks(boolean isRecovery) {
    long epoch = sendAndDelete("append log a").epoch();
    sendAndDelete("append log b");
    var outbox =
        List.of(createMessage(epoch, 1, "append log a"), createMessage(epoch, 2, "append log c"));
    objects.importObject(
        new ObjectImporter.Source(
            FIRST,
            1,
            Position.START,
            List.of(new OperationBatch(ObjectImporter.PRINCIPAL, outbox)),
            AppliedWork.NONE));
    if (isRecovery) {
      storeRecoveredClaim();
    }

    objects.post(FIRST, "send second append log d");
    objects.runFor(Duration.ofSeconds(5));

    assertThat(objects.get(SECOND, "get").body()).isEqualTo("log=abcd");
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
    var claim = new Claim(null, head.epoch(), 0, List.of(), new Takeovers(0, 0), Long.MAX_VALUE);
    Head recovered =
        new Head(head.revision(), FIRST, claim, 1, head.manifest())
            .forkInto(new UUID(1, 1), head.epoch() + 1);
    ObjectKey key = ObjectKey.of(FIRST);
    String headKey = HistoryKeys.getHeadKey(key);
    bucket.replaceKeys(headKey, Map.of(headKey, recovered.encode(key, new UUID(1, 1))));
  }
}
