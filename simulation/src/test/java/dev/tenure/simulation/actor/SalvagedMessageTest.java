package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.api.Salvage;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.object.model.SystemKeys;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.SalvageMarks;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.simulation.fleet.DataDirectory;
import dev.tenure.wire.ByteWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A message that salvage finds is applied once, also if later ones have overtaken it. */
class SalvagedMessageTest {
  private ObjectFleet fleet = ObjectFleet.start(Reapplying::new);
  private boolean failsDeliveries;

  private final class Reapplying extends ScriptedObject {
    Reapplying(ObjectContext context) {
      super(context);
    }

    @Override
    public void onDelivery(ObjectId sender, byte[] payload) {
      if (failsDeliveries) {
        throw new IllegalStateException();
      }
      super.onDelivery(sender, payload);
    }

    @Override
    public void onSalvage(Salvage salvage) {
      salvage.reapply();
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 34", "true, 34"})
  void appliesASendThatWasLostAtItsSender(boolean wasDelivered, int laterEpochCount) {
    fleet.post(FIRST, "send second append a 1");
    DataDirectory disk =
        fleet.loseWrites(
            FIRST,
            () -> {
              failsDeliveries = !wasDelivered;
              fleet.post(FIRST, "send second append a 2;send second append a 3");
            });
    failsDeliveries = false;
    fleet.post(FIRST, "send second append a 4");

    for (int count = 0; count < laterEpochCount; count++) {
      fleet.waitUntil("the sender is released", () -> fleet.findResidentOwner(FIRST).isEmpty());
      fleet.post(FIRST, "send second get");
    }
    fleet.returnDisk(disk);
    fleet.restartOwner(FIRST);
    fleet.post(FIRST, "send second append a 5");
    fleet.runFor(Duration.ofSeconds(20));

    assertThat(fleet.get(SECOND, "get").body()).isEqualTo("a=14235");
    assertThat(fleet.getEventCount("salvaged_message_skipped")).isZero();
  }

  @Test
  void appliesASendOfAnUndeclaredLossAfterManyEpochs() {
    checkSalvagedSend(sendInManyEpochs(FIRST, true, Duration.ZERO));
  }

  @Test
  void appliesASendOfAnUndeclaredLossInAnEpochAheadOfTheClock() {
    checkSalvagedSend(sendInManyEpochs(FIRST, true, Duration.ofSeconds(50)));
  }

  private void checkSalvagedSend(Position last) {
    var order = new Position(last.epoch(), 2);
    var lost =
        new OutboxEntry.Delivery(2, SECOND, getClusterId(), order, toBytes("append a 2"), false);

    deliverSalvage(FIRST, last, List.of(List.of(new Operation.AddOutboxEntry(2, lost.encode()))));
    fleet.runFor(Duration.ofSeconds(5));

    assertThat(fleet.get(SECOND, "get").body()).as("the applied messages").isEqualTo("a=12");
  }

  @Test
  void keepsAReceiptOfAnUndeclaredLossThatItCannotTellFromARepeat() {
    Position last = sendInManyEpochs(SECOND, false, Duration.ZERO);
    var receipt =
        new Operation.SystemPut(
            SystemKeys.getInboxKey(getClusterId(), FIRST),
            new ByteWriter().writePosition(new Position(1, 2)).toByteArray());

    deliverSalvage(
        SECOND,
        last,
        List.of(
            List.of(new Operation.Append("a", toBytes("2"))),
            List.of(new Operation.Append("a", toBytes("3")), receipt)));

    assertThat(fleet.get(SECOND, "get").body()).isEqualTo("a=12");
    StateView state = fleet.findActor(SECOND).getOwned().getState();
    assertThat(SalvageMarks.isApplied(state, LateDiskTest.createAppend(last, 1))).isTrue();
    assertThat(SalvageMarks.isApplied(state, LateDiskTest.createAppend(last, 2))).isFalse();
  }

  /** Returns the last position of the first epoch of {@code objectId}. */
  private Position sendInManyEpochs(ObjectId objectId, boolean hasTakeover, Duration epochOffset) {
    fleet =
        new ObjectFleet(
            1,
            ActivationConfig.create(Duration.ofSeconds(3), null, 4L << 30, 0),
            ActorConfig.createDefault(),
            ObjectDefinition.of("test", Reapplying::new));
    if (epochOffset.isPositive()) {
      raiseEpoch(objectId, epochOffset);
    }
    fleet.post(FIRST, "send second append a 1");
    fleet.runFor(Duration.ofSeconds(1));
    Position last = fleet.get(objectId, "get").position();
    if (hasTakeover) {
      fleet.findOwner(objectId).kill();
      fleet.runFor(Duration.ofSeconds(3));
    }
    for (int count = 0; count < 34; count++) {
      fleet.waitUntil(
          "both are released",
          () ->
              fleet.findResidentOwner(FIRST).isEmpty()
                  && fleet.findResidentOwner(SECOND).isEmpty());
      fleet.post(FIRST, "send second get");
    }
    return last;
  }

  /** Stores the epoch that an owner leaves whose clock is ahead by {@code offset}. */
  private void raiseEpoch(ObjectId objectId, Duration offset) {
    fleet.post(objectId, "get");
    fleet.waitUntil("the object is released", () -> fleet.readHead(objectId).owner() == null);
    fleet.runFor(Duration.ofSeconds(1));
    ObjectKey key = ObjectKey.of(objectId);
    String headKey = HistoryKeys.getHeadKey(key);
    long epoch = fleet.world.getWallMillis() + offset.toMillis();
    byte[] head =
        fleet.readHead(objectId).withNewEpoch(objectId, null, epoch).encode(key, new UUID(1, 1));
    fleet.fleet.getBucket().replaceKeys(headKey, Map.of(headKey, head));
  }

  private void deliverSalvage(
      ObjectId objectId, Position last, List<List<Operation>> transactions) {
    var records = new ArrayList<byte[]>();
    for (List<Operation> operations : transactions) {
      var position = new Position(last.epoch(), last.sequence() + 1 + records.size());
      records.add(new WriteRecord(position, 0, "user", 1, operations).encode());
    }
    assertThat(fleet.executeCommand(objectId, new ObjectCommand.DeliverSalvage(records)))
        .isInstanceOf(ObjectCommand.Done.class);
  }

  private UUID getClusterId() {
    return ClusterIdentity.decode(fleet.fleet.getBucket().getBody(ClusterIdentity.KEY)).clusterId();
  }
}
