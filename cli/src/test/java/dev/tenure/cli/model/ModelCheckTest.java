package dev.tenure.cli.model;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tenure.api.Position;
import dev.tenure.core.bucket.Envelope;
import dev.tenure.simulation.check.Violation;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.simulation.port.World;
import dev.tenure.wire.ByteWriter;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** Each check of the model rejects a history that breaks its promise. */
class ModelCheckTest {
  private final World world = new World(1, null);
  private final ReferenceModel model = new ReferenceModel(new EventLog(world, false), 2);
  private final ObjectModel object = model.getObjects().getFirst();
  private final ObjectModel target = model.getObjects().getLast();
  private final Write write = runHandler(object, "request", Write.Kind.SEND);
  private final State state = model.getStateAfter(write);
  private final Observation confirmation = observe(state, new Position(1, 1));

  ModelCheckTest() {
    object.checkObservation(confirmation);
  }

  @Test
  void rejectsAMissingWrite() {
    assertViolation("durable", () -> object.checkRead(observe(State.EMPTY, null)));
  }

  @Test
  void acceptsALossOfADamagedObjectOnlyAfterTheOperatorHas() {
    object.recordDamage(world.getNowNanos());
    assertViolation("damaged", () -> object.checkRead(observe(State.EMPTY, null)));

    object.recordChange(new Change.AcceptedLoss(advanceTime()));

    object.checkRead(observe(State.EMPTY, null));
  }

  @Test
  void rejectsAPositionWithTwoStates() {
    assertViolation(
        "position", () -> object.checkRead(observe(State.EMPTY, confirmation.position())));
  }

  @Test
  void rejectsWorkThatAppliesTwice() {
    assertViolation("once", () -> model.parseState(write.getMarker().repeat(2)));

    object.recordChange(new Change.Deletion(advanceTime()));
    State repeated = model.getStateAfter(runHandler(object, "request", Write.Kind.SEND));

    assertViolation("once", () -> object.checkRead(observe(repeated, null)));
  }

  @Test
  void rejectsAWriteThatReturnsAfterARestore() {
    object.recordChange(new Change.Restore(advanceTime(), State.EMPTY));
    object.checkRead(observe(State.EMPTY, null));

    assertViolation("once", () -> object.checkRead(observe(state, null)));
  }

  @Test
  void acceptsTheReturnOfASalvagedWriteOnlyFromABackupThatPrecedesItsSalvage() {
    object.recordChange(new Change.DiskLoss(advanceTime(), Set.of(write)));
    var backup = new Cut("the backup", advanceTime(), createCut(object, State.EMPTY).lines());
    object.checkRead(observe(state, null));
    object.recordChange(new Change.Deletion(advanceTime()));
    object.checkRead(observe(State.EMPTY, null));
    var laterBackup = new Cut("the backup", advanceTime(), backup.lines());
    object.recordChange(new Change.Creation(advanceTime(), laterBackup));
    assertViolation("once", () -> object.checkRead(observe(state, null)));

    object.recordChange(new Change.Creation(advanceTime(), backup));

    object.checkRead(observe(state, null));
  }

  @Test
  void rejectsTheReturnOfAWriteThatNeitherTheBackupNorTheSalvageHas() {
    object.recordChange(new Change.Deletion(advanceTime()));
    object.checkRead(observe(State.EMPTY, null));
    object.recordChange(new Change.Creation(advanceTime(), createCut(object, State.EMPTY)));

    assertViolation("once", () -> object.checkRead(observe(state, null)));
  }

  @Test
  void letsSalvageRepeatARestoreOnlyAfterItsLossAndForEarlierWrites() {
    object.recordChange(new Change.Restore(advanceTime(), State.EMPTY));
    advanceTime();
    Write later = runHandler(object, "later", Write.Kind.PLAIN);
    Interval beforeLoss = advanceTime();
    object.recordSalvage(beforeLoss);
    object.recordDamage(world.getNowNanos());
    object.recordChange(new Change.AcceptedLoss(advanceTime()));
    Interval afterLoss = advanceTime();
    object.recordSalvage(afterLoss);

    assertFalse(object.mayBeRemoved(write, beforeLoss));
    assertTrue(object.mayBeRemoved(write, afterLoss));
    assertFalse(object.mayBeRemoved(later, afterLoss));
  }

  @Test
  void letsASelfDeletionEraseAKeptWriteOnlyIfItWasUnfinishedAtTheListing() {
    runHandler(object, "deletion", Write.Kind.DELETE);
    object.recordKeptWrite(write, advanceTime());
    object.recordDeletion(advanceTime());
    assertTrue(object.mayBeDiscarded(write));

    object.recordKeptWrite(write, advanceTime());

    assertFalse(object.mayBeDiscarded(write));
  }

  @Test
  void rejectsAnErasedValueInAnAnswerOrInTheBucket() {
    var bucket = new BucketStore(world);
    byte[] body =
        new Envelope("chunk", "TNCH", 100).wrap(new ByteWriter().writeString(write.getMarker()));
    bucket.put("any", null, body);

    object.recordDeletion(advanceTime());

    assertViolation("erased", () -> object.checkRead(observe(state, null)));
    assertViolation("erased", () -> model.checkErasure(object, bucket, _ -> true));
  }

  @Test
  void rejectsAWrongJudgementOfAPosition() {
    assertViolation("divergence", () -> object.checkDivergence(confirmation, advanceTime()));

    object.recordChange(new Change.Deletion(advanceTime()));

    assertViolation(
        "divergence", () -> object.checkContinuation(confirmation, observe(State.EMPTY, null)));
  }

  @Test
  void rejectsACutWithOneEndOfAMessage() {
    State delivered =
        model.getStateAfter(runHandler(target, write.getFollowUpId(), Write.Kind.PLAIN));

    assertViolation("cut", () -> model.checkCut(createCut(object, state)));
    assertViolation("cut", () -> model.checkCut(createCut(target, delivered)));
  }

  @Test
  void rejectsACutThatLacksAnObjectWhichIsDeletedAfterItsHold() {
    advanceTime();
    var run = new Interval(advanceTime().getStartNanos());
    model.recordHold();
    advanceTime();
    object.recordChange(new Change.Deletion(advanceTime()));
    run.closeAt(world.getNowNanos());

    assertViolation("cut", () -> model.checkCut(new Cut("the export", run, Map.of())));
  }

  private static Cut createCut(ObjectModel onlyObject, State content) {
    return new Cut(
        "the export",
        new Interval(0),
        Map.of(onlyObject.getId(), new Cut.Line("", content, null, Set.of())));
  }

  private Write runHandler(ObjectModel owner, String workId, Write.Kind kind) {
    return model.recordWrite(owner.getId(), workId, kind, target.getId(), "");
  }

  private Observation observe(State content, Position position) {
    return new Observation("the read", content, position, advanceTime());
  }

  private Interval advanceTime() {
    world.getQueue().runUntil(() -> false, 1000);
    return new Interval(world.getNowNanos(), world.getNowNanos());
  }

  private static void assertViolation(String checkName, Executable check) {
    String message = assertThrows(Violation.class, check).getMessage();
    assertTrue(message.startsWith(checkName + ": "), message);
  }
}
