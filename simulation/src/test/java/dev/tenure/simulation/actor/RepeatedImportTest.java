package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;

import dev.tenure.api.Alarm;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.Position;
import dev.tenure.core.storage.maintenance.ObjectImporter;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** An export is imported again after the imported object has lost its head. */
class RepeatedImportTest extends DamageFixture {
  private static final class Ringing extends ScriptedObject {
    Ringing(ObjectContext context) {
      super(context);
    }

    @Override
    public void onAlarm(Alarm alarm) {
      runScript(ObjectFleet.toBytes("append runs x"), null);
    }
  }

  /** The import is too large for its head, and its last record has a user's principal. */
  @Test
  void runsAnImportedAlarmOnceAfterForcedSalvage() {
    objects = ObjectFleet.start(Ringing::new);
    long nowMillis = objects.world.getWallMillis();
    var alarm = new Operation.SetAlarm("due", nowMillis, new byte[0]);
    var value = new Operation.Put("p", new byte[60_000]);
    new Random(1).nextBytes(value.value());
    var batches =
        List.of(
            new OperationBatch(ObjectImporter.PRINCIPAL, List.of(alarm)),
            new OperationBatch("user", List.of(value)));
    var export =
        new ObjectImporter.Source(FIRST, 1, new Position(nowMillis, 5), batches, AppliedWork.NONE);
    importAndRunAlarm(export);
    objects.post(FIRST, "fill p 100000;put p 0");
    loseReleasedKeys(HEAD_KEY);

    importAndRunAlarm(export);

    checkAppliedSalvage(true, "p=0 runs=x");
  }

  private void importAndRunAlarm(ObjectImporter.Source export) {
    objects.importObject(export);
    objects.get(FIRST, "get");
    objects.runFor(Duration.ofMinutes(2));
  }
}
