package dev.tenure.cli.history;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.Output;
import dev.tenure.cli.scan.Workers;
import dev.tenure.core.cluster.recovery.LossRecord;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.LossReader;
import dev.tenure.core.storage.history.LossReport;
import dev.tenure.node.s3.BucketOptions;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Lists the declared losses (R10, R11), and those that clients and nodes have reported. */
@Command(
    name = "losses",
    description =
        "List the logs that may have lost acknowledged writes, and the lost writes that clients and nodes have reported.")
public final class LossesCommand implements Runnable {
  /**
   * {@code object} is the key of the head if the object has been deleted. Only a client's report
   * has a {@code position}.
   */
  private record ReportedLoss(
      String reportedBy,
      String object,
      @Nullable String position,
      String survivingPosition,
      long timeMillis) {}

  @Mixin private BucketOptions bucket = new BucketOptions();
  @Mixin private Output output = new Output();

  @Option(
      names = "--clear-reported",
      description = "Delete the reports after listing them, which frees their slots.")
  private boolean clearsReports;

  @Override
  public void run() {
    try (var session = BucketSession.open(bucket)) {
      var store = new LossReader(session.getStore());
      List<LossRecord> declared = session.read(store::readLossRecords);
      Map<String, LossReport> reportsByKey = session.read(store::readLossReports);
      List<ReportedLoss> reported = resolveNames(session, reportsByKey.values());
      String[] lines =
          Stream.concat(
                  declared.stream().map(LossesCommand::describeRecord),
                  reported.stream().map(LossesCommand::describeReport))
              .toArray(String[]::new);
      output.print(
          Stream.concat(declared.stream(), reported.stream()).toList(),
          lines.length == 0 ? new String[] {"no losses"} : lines);
      if (clearsReports) {
        Workers.runAll(reportsByKey.keySet(), session::deleteKey);
      }
    }
  }

  private static List<ReportedLoss> resolveNames(
      BucketSession session, Collection<LossReport> reports) {
    var losses = new ConcurrentLinkedQueue<ReportedLoss>();
    Workers.runAll(
        reports,
        report -> {
          ObjectKey key = ObjectKey.parse(report.objectKey());
          String object = session.readObjectName(key);
          losses.add(
              new ReportedLoss(
                  report.isFoundByNode() ? "node" : "client",
                  object,
                  report.isFoundByNode() ? null : report.position().toString(),
                  report.survivingPosition().toString(),
                  report.timeMillis()));
        });
    return losses.stream().sorted(Comparator.comparingLong(ReportedLoss::timeMillis)).toList();
  }

  private static String describeRecord(LossRecord loss) {
    return "%s  node %s  log %s from offset %d  missing disks %s  %d salvage segments"
        .formatted(
            Output.formatTime(loss.timeMillis()),
            loss.ownerName(),
            loss.incarnation(),
            loss.endOffset(),
            loss.missingDiskIds(),
            loss.salvageKeys().size());
  }

  private static String describeReport(ReportedLoss loss) {
    return "%s  reported by a %s: %s missing after %s in %s"
        .formatted(
            Output.formatTime(loss.timeMillis),
            loss.position == null ? loss.reportedBy : loss.reportedBy + " (unverified)",
            loss.position == null ? "writes are" : "write " + loss.position + " is",
            loss.survivingPosition,
            loss.object);
  }
}
