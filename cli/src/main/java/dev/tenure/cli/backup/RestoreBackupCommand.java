package dev.tenure.cli.backup;

import dev.tenure.api.ObjectId;
import dev.tenure.cli.admin.AdminClient;
import dev.tenure.cli.backup.RecoveryBatch.RecoveredObject;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.ObjectIdConverter;
import dev.tenure.cli.common.Output;
import dev.tenure.cli.common.TypeRecords;
import dev.tenure.cli.scan.ObjectScan;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Sha256;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.config.AdminTokenOption;
import dev.tenure.node.s3.BucketOptions;
import dev.tenure.node.s3.S3Config;
import dev.tenure.wire.ByteWriter;
import java.net.URI;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Restores a whole cluster, or single objects, from a backup that it only reads. */
@Command(
    name = "restore-backup",
    description =
        "Create a separate cluster in the empty prefix --bucket from a backup, or put the named objects, with their history, back into the cluster there. Run it again to resume.")
public final class RestoreBackupCommand implements Callable<Integer> {
  private record Report(
      boolean ok,
      UUID clusterId,
      long generation,
      String time,
      long restoredObjects,
      long failedObjects,
      List<ObjectScan.ObjectError> errors) {}

  private record RecoveryReport(
      boolean ok, List<RecoveredObject> recovered, List<ObjectScan.ObjectError> errors) {}

  @Mixin private BucketOptions bucket = new BucketOptions();
  @Mixin private BackupOptions backupBucket = new BackupOptions();
  @Mixin private Output output = new Output();

  @Parameters(
      paramLabel = "TYPE/NAME",
      converter = ObjectIdConverter.class,
      description = "Objects that the cluster has deleted or lost. Default: create a new cluster.")
  private List<ObjectId> ids = new ArrayList<>();

  @Option(
      names = "--generation",
      paramLabel = "N",
      description = "Default: the latest, and for a named object the latest that has its writes.")
  private @Nullable Long generation;

  @Option(
      names = "--allow-incomplete",
      description = "Create the cluster without the objects that are damaged in the backup.")
  private boolean allowsIncomplete;

  @Option(
      names = "--replace",
      description =
          "Replace named objects that exist, once no node runs them. Their later writes are kept as salvage.")
  private boolean replacesWrites;

  @Option(
      names = "--accept-loss",
      description = "With --replace, give up a later state that salvage cannot keep.")
  private boolean acceptsLoss;

  @Option(
      names = "--admin-url",
      paramLabel = "URL",
      description =
          "The admin port of any node, through which a named object's owner is asked to release it.")
  private @Nullable URI adminUrl;

  @Mixin private AdminTokenOption token = new AdminTokenOption();

  @Override
  public Integer call() {
    if (replacesWrites && ids.isEmpty()) {
      throw new IllegalArgumentException("--replace needs a TYPE/NAME");
    }
    if (acceptsLoss && !replacesWrites) {
      throw new IllegalArgumentException("--accept-loss needs --replace");
    }
    S3Config targetConfig = bucket.toConfig();
    S3Config backupConfig = backupBucket.toConfig(targetConfig);
    if (ids.isEmpty()) {
      PrefixOverlap.checkOptions(targetConfig, backupConfig);
    }
    try (var backup = BucketSession.openPossiblyEmpty(backupConfig);
        var target = BucketSession.openPossiblyEmpty(targetConfig)) {
      var scan = new ObjectScan(backup, output.getErr());
      boolean isRestored =
          ids.isEmpty()
              ? restoreCluster(backup, target, scan)
              : recoverObjects(backup, target, scan);
      return isRestored ? 0 : 1;
    }
  }

  private boolean restoreCluster(BucketSession backup, BucketSession target, ObjectScan scan) {
    var restore = new ClusterRestore(backup, target, generation);
    Generation restored = restore.getGeneration();
    output.getErr().println(restored.describe());
    long objectCount = restore.restoreObjects(scan);
    boolean isComplete = scan.getErrorCount() == 0 || allowsIncomplete;
    if (isComplete) {
      restore.createCluster();
    }
    output.print(
        new Report(
            isComplete,
            restore.getClusterId(),
            restored.number(),
            Output.formatTime(restored.timeMillis()),
            objectCount,
            scan.getErrorCount(),
            scan.getErrors()),
        "%d objects restored, %d failed".formatted(objectCount, scan.getErrorCount()),
        isComplete
            ? "start nodes with --bucket %s and empty data directories".formatted(target)
            : "no cluster was created; restore another --generation into a new prefix, or run this again with --allow-incomplete");
    return isComplete;
  }

  /** It omits the selected generations, so that a run after a later backup still resumes. */
  private byte[] computeDigest(BackupDescriptor descriptor) {
    var writer =
        new ByteWriter()
            .writeUuid(descriptor.clusterId())
            .writeLong(generation == null ? -1 : generation);
    ids.stream()
        .distinct()
        .sorted(Comparator.comparing(ObjectId::toString))
        .forEach(id -> ObjectKey.of(id).write(writer));
    return Sha256.computeDigest(writer.toByteArray());
  }

  private Replacement getReplacement() {
    if (!replacesWrites) {
      return Replacement.NONE;
    }
    return acceptsLoss ? Replacement.WITH_LOSS : Replacement.WITH_SALVAGE;
  }

  private boolean recoverObjects(BucketSession backup, BucketSession target, ObjectScan scan) {
    target.checkWritable();
    if (target.readClusterIdentity().isEmpty()) {
      throw new OperatorException("--bucket: " + target + " holds no cluster");
    }
    BackupDescriptor descriptor = BackupDescriptor.readCompletedOrCopy(backup, generation);
    TypeRecords.addIdSchemes(target, backup, ids.stream().map(ObjectId::type).toList());
    target.selectObjects(ids);
    var batch =
        new RecoveryBatch(
            target,
            scan,
            getReplacement(),
            adminUrl == null ? null : new AdminClient(adminUrl, token));
    batch.selectSources(backup, descriptor, generation, ids);
    List<RecoveredObject> recovered =
        batch.recoverObjects(computeDigest(descriptor), output.getErr());
    recovered.stream()
        .map(RecoveredObject::generation)
        .distinct()
        .forEach(number -> descriptor.findGeneration(number).printWarnings(output.getErr()));
    recovered.stream()
        .filter(object -> !object.skippedGenerations().isEmpty())
        .map(
            object ->
                "warning: %s is deleted or empty in the later generations %s, so it lacks any write after %s"
                    .formatted(object.object(), object.skippedGenerations(), object.time()))
        .forEach(warning -> output.getErr().println(Output.escape(warning)));
    output.print(
        new RecoveryReport(scan.getErrorCount() == 0, recovered, scan.getErrors()),
        recovered.stream()
            .map(
                object ->
                    "%s recovered through %s from generation %d, as of %s"
                        .formatted(
                            object.object(), object.position(), object.generation(), object.time()))
            .toArray(String[]::new));
    if (recovered.isEmpty()) {
      output.getErr().println("no object was recovered");
    }
    return scan.getErrorCount() == 0;
  }
}
