package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static dev.tenure.simulation.actor.ObjectFleet.toText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectContext;
import dev.tenure.api.Position;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.api.Salvage;
import dev.tenure.api.StorageView;
import dev.tenure.core.object.actor.Application;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.simulation.fleet.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Migration, salvage (R11) and quarantine. */
class LifecycleTest {
  private static final Operation DELETION =
      new Operation.SystemPut(LifecycleMarks.DELETED, new byte[0]);

  private final List<String> calls = new ArrayList<>();
  private boolean failsMigration;
  private boolean crashesHost = true;

  /** Moves one key from {@code old/} to {@code new/} in each transaction. */
  private final class Migrating extends ScriptedObject {
    Migrating(ObjectContext context) {
      super(context);
    }

    @Override
    public void onMigrate(int fromVersion) {
      calls.add("migrate from " + fromVersion);
      var entries = storage.list("old/").iterator();
      StorageView.Entry entry = entries.next();
      storage.delete(entry.key());
      storage.put(entry.key().replace("old/", "new/"), entry.value());
      if (entries.hasNext()) {
        context.continueMigration();
      } else if (failsMigration) {
        throw new IllegalStateException();
      }
    }
  }

  @Test
  void migratesInStepsOnceAndServesNothingUntilTheMigrationSucceeds() {
    ObjectFleet fleet = ObjectFleet.start(ScriptedObject::new);
    fleet.post(FIRST, "put old/a 1;put old/b 2");
    deployMigration(fleet);
    failsMigration = true;

    assertThat(fleet.get(FIRST, "get").body())
        .startsWith("handler_failed: onMigrate of test/first");
    failsMigration = false;
    fleet.restartOwner(FIRST);
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("new/a=1 new/b=2");
    fleet.restartOwner(FIRST);
    fleet.post(FIRST, "get");
    fleet.post(SECOND, "put old/a 1");
    fleet.restartOwner(SECOND);
    assertThat(fleet.get(SECOND, "get").body()).isEqualTo("old/a=1");
    assertThat(calls).hasSize(3).containsOnly("migrate from 1");
  }

  @Test
  void resumesTheMigrationAfterARestoreToAPositionInsideIt() {
    ObjectFleet fleet = ObjectFleet.start(ScriptedObject::new);
    long sequence = fleet.post(FIRST, "put old/a 1;put old/b 2").position().sequence();
    deployMigration(fleet);
    fleet.get(FIRST, "get");

    fleet.executeCommand(
        FIRST, new ObjectCommand.Restore(new HistoryPoint.AtSequence(sequence + 1)));

    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("new/a=1 new/b=2");
    assertThat(calls).hasSize(3);
  }

  @Test
  void refusesToRestoreAnObjectThatHasDeletedItself() {
    ObjectFleet fleet = ObjectFleet.start(ScriptedObject::new);
    Position position = fleet.post(FIRST, "put a 1").position();
    fleet.post(FIRST, "send second throw;delete-object");

    assertThat(
            fleet.executeCommand(
                FIRST, new ObjectCommand.Restore(new HistoryPoint.AtPosition(position))))
        .isInstanceOfSatisfying(
            ObjectCommand.Failed.class,
            failed -> assertThat(failed.error().message()).contains("has deleted itself"));
  }

  @Test
  void reappliesSalvageOnceIfTheObjectHasNotBeenWrittenSince() {
    ObjectFleet fleet = startSalvageFleet();
    List<WriteRecord> lost = createLostRecords(fleet);

    deliverSalvage(fleet, lost.subList(0, 1));
    fleet.restartOwner(FIRST);
    deliverSalvage(fleet, lost);
    deliverSalvage(fleet, lost);

    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=123");
    assertThat(calls).containsExactly("1 unchanged=true", "1 unchanged=true");
  }

  @Test
  void keepsSalvageForTheOperatorIfTheObjectHasBeenWrittenSince() {
    ObjectFleet fleet = startSalvageFleet();
    List<WriteRecord> lost = createLostRecords(fleet);
    fleet.post(FIRST, "append a x");

    deliverSalvage(fleet, lost);
    deliverSalvage(fleet, lost);

    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=1x");
    assertThat(calls).containsExactly("2 unchanged=false");
  }

  @Test
  void reappliesTheDeletionOfASalvagedTransactionAfterItsOutboxIsEmpty() {
    ObjectFleet fleet = startSalvageFleet();
    WriteRecord lost = createLostRecords(fleet).getFirst();
    var delivery =
        new OutboxEntry.Delivery(
            1, SECOND, new UUID(1, 1), lost.position(), toBytes("put b 1"), false);

    deliverSalvage(
        fleet,
        List.of(addOperations(lost, new Operation.AddOutboxEntry(1, delivery.encode()), DELETION)));
    fleet.runFor(Duration.ofSeconds(5));

    assertThat(fleet.get(FIRST, "get").body()).isEmpty();
    assertThat(fleet.get(SECOND, "get").body()).isEqualTo("b=1");
  }

  @Test
  void keepsASalvagedDeletionThatWouldEraseNewerWritesEvenIfReapplyIsCalled() {
    ObjectFleet fleet =
        ObjectFleet.start(
            context ->
                new ScriptedObject(context) {
                  @Override
                  public void onSalvage(Salvage salvage) {
                    salvage.reapply();
                  }
                });
    WriteRecord lost = createLostRecords(fleet).getFirst();
    fleet.post(FIRST, "append a x");

    deliverSalvage(fleet, List.of(addOperations(lost, DELETION)));
    fleet.runFor(Duration.ofSeconds(5));

    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=1x");
  }

  @Test
  void quarantinesOnlyTheObjectWhoseRequestKeepsCrashingItsHosts() {
    var fleets = new ObjectFleet[1];
    ObjectFleet fleet =
        ObjectFleet.start(
            context ->
                new ScriptedObject(context) {
                  @Override
                  public Response onRequest(Request request) {
                    if (crashesHost && toText(request.body()).equals("put poison 1")) {
                      calls.add("crash");
                      fleets[0].findResidentOwner(context.getId()).orElseThrow().kill();
                    }
                    return super.onRequest(request);
                  }
                });
    fleets[0] = fleet;
    for (int count = 0; count < 10 && fleet.getEventCount("object_quarantined") == 0; count++) {
      fleet.post(SECOND, "append a x");
      fleet.post(FIRST, "append a x");
      fleet.submit(FIRST, "POST", "put poison 1", null, null);
      fleet.runFor(Duration.ofSeconds(3));
      fleet.fleet.getNodes().stream()
          .filter(node -> !node.isRunning())
          .forEach(SimulatedNode::start);
      fleet.waitUntilSettled();
    }

    assertThat(calls).hasSize(5);
    assertThat(fleet.get(FIRST, "get").body()).startsWith("quarantined: test/first");
    assertThat(fleet.get(SECOND, "get").body()).isEqualTo("a=xxxxxx");
    crashesHost = false;
    fleet.runFor(Duration.ofMinutes(11));
    assertThat(fleet.post(FIRST, "put poison 1").status()).isEqualTo(200);
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=xxxxxx poison=1");
  }

  private void deployMigration(ObjectFleet fleet) {
    fleet.fleet.setApplicationFactory(
        _ -> Application.of(new ObjectDefinition("test", 2, Migrating::new, null, null)));
    fleet.fleet.getNodes().forEach(SimulatedNode::kill);
    fleet.fleet.getNodes().forEach(SimulatedNode::start);
    fleet.waitUntilSettled();
  }

  private ObjectFleet startSalvageFleet() {
    return ObjectFleet.start(
        context ->
            new ScriptedObject(context) {
              @Override
              public void onSalvage(Salvage salvage) {
                calls.add(salvage.getWrites().size() + " unchanged=" + salvage.isObjectUnchanged());
                super.onSalvage(salvage);
              }
            });
  }

  /** Returns two records that continue an epoch which has ended without them. */
  private static List<WriteRecord> createLostRecords(ObjectFleet fleet) {
    Position last = fleet.post(FIRST, "put a 1").position();
    fleet.restartOwner(FIRST);
    var records = new ArrayList<WriteRecord>();
    for (int index = 1; index <= 2; index++) {
      var position = new Position(last.epoch(), last.sequence() + index);
      var append = new Operation.Append("a", toBytes("" + (index + 1)));
      records.add(new WriteRecord(position, 0, "user", 1, List.of(append)));
    }
    return records;
  }

  private static WriteRecord addOperations(WriteRecord record, Operation... added) {
    var operations = new ArrayList<>(record.operations());
    operations.addAll(List.of(added));
    return new WriteRecord(record.position(), 0, record.principal(), 1, operations);
  }

  private static void deliverSalvage(ObjectFleet fleet, List<WriteRecord> records) {
    SimulatedNode owner = fleet.findOwner(FIRST);
    var isDone = new boolean[1];
    owner
        .getLoop(FIRST)
        .runTask(
            () ->
                owner
                    .getCore()
                    .getShard(FIRST)
                    .getObjectHost()
                    .findResident(FIRST)
                    .deliverSalvage(records, () -> isDone[0] = true));
    fleet.waitUntil("the salvage is delivered", () -> isDone[0]);
  }
}
