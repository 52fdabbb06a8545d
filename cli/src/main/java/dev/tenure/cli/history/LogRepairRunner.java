package dev.tenure.cli.history;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.Output;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.storage.maintenance.LogRepair;
import dev.tenure.node.common.OperatorException;
import org.jspecify.annotations.Nullable;

/** Runs a {@link LogRepair} for {@code repair --log}, and prints its outcome. */
record LogRepairRunner(BucketSession session, Output output, IncarnationId log) {
  private record Report(String log, String outcome, @Nullable Long endOffset) {}

  void repairLog(boolean acceptsLoss) {
    var repair = new LogRepair(session.getBucketClient(), session.getStore(), log);
    switch (session.<LogRepair.Outcome>await(
        acceptsLoss ? repair::declareLoss : repair::findDamage)) {
      case LogRepair.Intact _ ->
          output.print(new Report(log.toString(), "INTACT", null), "log " + log + ": not damaged");
      case LogRepair.Refused(String reason) ->
          throw new OperatorException("cannot repair log " + log + ": " + reason);
      case LogRepair.Damage damage when !acceptsLoss ->
          throw new OperatorException(
              damage.reason()
                  + "; put the key back, or give --accept-loss to declare its writes as lost");
      case LogRepair.Damage damage ->
          output.print(
              new Report(log.toString(), "REPAIRED_WITH_LOSS", damage.start().offset()),
              "log %s: declared a loss from offset %d; 'tenure salvage' lists the later writes"
                  .formatted(log, damage.start().offset()));
    }
  }
}
