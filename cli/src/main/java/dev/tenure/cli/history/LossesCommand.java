package dev.tenure.cli.history;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.Output;
import dev.tenure.core.history.SalvageStore;
import dev.tenure.core.recovery.LossRecord;
import dev.tenure.node.s3.BucketOptions;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Lists the declared losses (R10, R11). */
@Command(name = "losses", description = "List the logs that may have lost acknowledged writes.")
public final class LossesCommand implements Runnable {
  @Mixin private BucketOptions bucket = new BucketOptions();
  @Mixin private Output output = new Output();

  @Override
  public void run() {
    try (var session = BucketSession.open(bucket)) {
      List<LossRecord> losses = session.read(new SalvageStore(session.getStore())::readLossRecords);
      String[] lines = losses.stream().map(LossesCommand::describe).toArray(String[]::new);
      output.print(losses, losses.isEmpty() ? new String[] {"no losses"} : lines);
    }
  }

  private static String describe(LossRecord loss) {
    return "%s  node %s  log %s from offset %d  missing disks %s  %d salvage segments"
        .formatted(
            Output.formatTime(loss.timeMillis()),
            loss.ownerName(),
            loss.incarnation(),
            loss.endOffset(),
            loss.missingDiskIds(),
            loss.salvageKeys().size());
  }
}
