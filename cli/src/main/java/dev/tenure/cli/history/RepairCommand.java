package dev.tenure.cli.history;

import dev.tenure.api.ObjectId;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.ObjectIdConverter;
import dev.tenure.cli.common.Output;
import dev.tenure.cli.scan.ObjectScan;
import dev.tenure.cli.scan.Workers;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.maintenance.HeadInstaller;
import dev.tenure.core.storage.maintenance.ObjectRepair;
import dev.tenure.node.s3.BucketOptions;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Rebuilds the objects whose heads or blobs the bucket has lost (R18). */
@Command(
    name = "repair",
    description =
        "Rebuild damaged objects from what the bucket still has. It is safe beside a running cluster.")
public final class RepairCommand implements Callable<Integer> {
  private record ObjectReport(
      String object, String outcome, String position, String lastKnownPosition) {}

  private record Report(List<ObjectReport> objects, List<ObjectScan.ObjectError> errors) {}

  static final class Targets {
    @Parameters(
        paramLabel = "TYPE/NAME",
        arity = "1..*",
        converter = ObjectIdConverter.class,
        description = "The objects to repair.")
    List<ObjectId> ids = new ArrayList<>();

    @Option(
        names = "--all",
        description = "Repair every object whose head is damaged, and store missing witnesses.")
    boolean selectsAll;

    @Option(
        names = "--log",
        paramLabel = "INCARNATION",
        description = "End this log at its damaged segment, and salvage the later ones.")
    @Nullable UUID logId;
  }

  @Mixin private BucketOptions bucket = new BucketOptions();
  @Mixin private Output output = new Output();

  @ArgGroup(multiplicity = "1")
  private Targets targets = new Targets();

  @Option(
      names = "--accept-loss",
      description =
          "Also repair an object or log whose writes are missing. The lost keys cannot be put back afterwards.")
  private boolean acceptsLoss;

  private final AtomicLong storedWitnessCount = new AtomicLong();
  private final Map<String, ObjectRepair.Result> resultsByObject = new ConcurrentSkipListMap<>();

  @Override
  public Integer call() {
    try (var session = BucketSession.open(bucket)) {
      session.checkWritable();
      if (targets.logId != null) {
        new LogRepairRunner(session, output, new IncarnationId(targets.logId))
            .repairLog(acceptsLoss);
        return 0;
      }
      session.requireCluster();
      var scan = new ObjectScan(session, output.getErr());
      session.selectObjects(targets.ids);
      HeadInstaller installer =
          session.createInstaller(session.readClusterIdentity().orElseThrow());
      if (targets.selectsAll) {
        var damagedHeads = new ConcurrentHashMap<ObjectKey, HeadStatus.Damaged>();
        scan.visitKeys(
            listObjectKeys(session),
            "repair",
            key -> {
              HeadStatus status =
                  session.read(callback -> installer.owners().classifyHead(key, callback));
              if (status instanceof HeadStatus.Damaged damaged) {
                damagedHeads.put(key, damaged);
                session.runOperation(
                    onDone -> installer.owners().requestSearch(key, damaged, onDone));
              } else if (session.<Boolean>await(
                  callback -> installer.storeMissingWitness(key, status, callback))) {
                storedWitnessCount.incrementAndGet();
              }
            });
        damagedHeads.forEach(
            (key, damaged) -> repairObject(session, installer, scan, key, damaged.findId()));
      } else {
        Workers.runAll(
            new LinkedHashSet<>(targets.ids),
            id -> repairObject(session, installer, scan, ObjectKey.of(id), id));
      }
      printReport(scan);
      return scan.getExitCode();
    }
  }

  private static Set<ObjectKey> listObjectKeys(BucketSession session) {
    var keys = new LinkedHashSet<ObjectKey>();
    session.visitEntries(
        HistoryKeys.HEAD_PREFIX,
        entry -> HistoryKeys.parseHeadKey(entry.key()).ifPresent(keys::add));
    session.visitEntries(
        HeadWitness.PREFIX, entry -> HeadWitness.parseKey(entry.key()).ifPresent(keys::add));
    session.visitEntries(
        HistoryKeys.BLOB_PREFIX,
        entry -> HistoryKeys.parseObjectOfBlob(entry.key()).ifPresent(keys::add));
    return keys;
  }

  /** Repairs run one at a time, because the size of an object without a head is unknown. */
  private synchronized void repairObject(
      BucketSession session,
      HeadInstaller installer,
      ObjectScan scan,
      ObjectKey key,
      @Nullable ObjectId id) {
    String object = Objects.toString(id, HistoryKeys.getHeadKey(key));
    var repair =
        new ObjectRepair(session.getStore(), HistoryConfig.createDefault(), installer, key, id);
    scan.runChecked(
        object,
        () -> {
          ObjectRepair.Result result =
              session.read(callback -> repair.repairObject(acceptsLoss, callback));
          resultsByObject.put(object, result);
          if (!repair.getLostPins().isEmpty()) {
            String warning =
                "warning: %s lacks the states of its pins %s; unpin them"
                    .formatted(object, repair.getLostPins());
            output.getErr().println(Output.escape(warning));
          }
          if (result.outcome() == ObjectRepair.Outcome.LOSS_NOT_ACCEPTED) {
            scan.addError(
                object,
                describeLoss(result)
                    + "; put the lost keys back, recover it from a backup, or give --accept-loss");
          }
        });
  }

  private void printReport(ObjectScan scan) {
    var objects = new ArrayList<ObjectReport>();
    var lines = new ArrayList<String>();
    resultsByObject.forEach(
        (object, result) -> {
          objects.add(
              new ObjectReport(
                  object,
                  result.outcome().name(),
                  result.position().toString(),
                  result.lastKnownPosition().toString()));
          lines.add(object + ": " + describeResult(result));
        });
    if (lines.isEmpty() && scan.getErrorCount() == 0) {
      lines.add("no head is damaged");
    }
    if (storedWitnessCount.get() > 0) {
      lines.add("stored the missing witnesses of %s objects".formatted(storedWitnessCount));
    }
    output.print(new Report(objects, scan.getErrors()), lines.toArray(String[]::new));
  }

  private static String describeResult(ObjectRepair.Result result) {
    return switch (result.outcome()) {
      case INTACT -> "not damaged";
      case REPAIRED -> "repaired with all writes through " + result.position();
      case DELETED -> "was deleted, and is marked as deleted again";
      case REPAIRED_WITH_LOSS ->
          "repaired, but " + describeLoss(result) + "; 'tenure salvage' lists any that were kept";
      case LOSS_NOT_ACCEPTED -> "not repaired";
    };
  }

  private static String describeLoss(ObjectRepair.Result result) {
    var losses = new StringJoiner(", and ");
    if (!result.hasAllWrites()) {
      losses.add(
          result.position().equals(result.lastKnownPosition())
              ? "nothing shows whether writes followed " + result.position()
              : "writes are missing between %s and %s"
                  .formatted(result.position(), result.lastKnownPosition()));
    }
    if (!result.hasAppliedWork()) {
      losses.add(
          "the deduplication state from before a deletion of the name is missing, so a repeated request or message of that time applies again");
    }
    return losses.toString();
  }
}
