package dev.tenure.cli.backup;

import dev.tenure.api.ObjectId;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.CommandEnvironment;
import dev.tenure.cli.common.ObjectIdConverter;
import dev.tenure.cli.common.Output;
import dev.tenure.cli.common.TypeRecords;
import dev.tenure.cli.scan.ObjectScan;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.port.Bucket;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.probe.BucketMarkers;
import dev.tenure.node.s3.BucketOptions;
import dev.tenure.node.s3.S3Config;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Uploads what has changed since the last generation, and then publishes the next one.
 *
 * <p>Invariant: before the CAS of {@code backup.json}, a run only creates keys that no published
 * generation refers to.
 */
@Command(
    name = "backup",
    description =
        "Add a generation with a consistent cut of all objects, and their history, to a second bucket. Each run copies only what has changed, and is safe beside a running cluster.")
public final class BackupCommand implements Callable<Integer> {
  private record Report(
      boolean ok,
      long generation,
      String time,
      long objects,
      long copiedObjects,
      long copiedBlobBytes,
      List<String> warnings,
      List<ObjectScan.ObjectError> errors) {}

  @Mixin private BucketOptions bucket = new BucketOptions();
  @Mixin private BackupOptions backupBucket = new BackupOptions();
  @Mixin private Retention retention = new Retention();
  @Mixin private Output output = new Output();

  @Option(
      names = "--allow-incomplete",
      description =
          "Publish the generation although a log is not in the bucket or an object is damaged.")
  private boolean allowsIncomplete;

  @Option(
      names = "--repair",
      description =
          "Copy everything again, so that the generation shares no key with earlier ones.")
  private boolean repairsBackup;

  @Option(
      names = "--replace",
      paramLabel = "TYPE/NAME",
      converter = ObjectIdConverter.class,
      description =
          "Take what the cluster has of this object, although that lacks writes of the backup's copy.")
  private List<ObjectId> replacedIds = new ArrayList<>();

  @Override
  public Integer call() {
    retention.checkOptions();
    S3Config backupConfig = backupBucket.toConfig(bucket.toConfig());
    PrefixOverlap.checkOptions(bucket.toConfig(), backupConfig);
    try (var backup = BucketSession.openPossiblyEmpty(backupConfig);
        var source = BucketSession.open(bucket)) {
      return runBackup(source, backup) ? 0 : 1;
    }
  }

  private boolean runBackup(BucketSession source, BucketSession backup) {
    long timeMillis = CommandEnvironment.getCurrent().getWallMillis();
    ClusterIdentity cluster =
        source
            .readClusterIdentity()
            .orElseThrow(
                () ->
                    new OperatorException(source + " holds no cluster; start a node on it first"));
    Bucket.Found stored = readOrCreateDescriptor(source, backup, cluster.clusterId());
    BackupDescriptor descriptor = BucketSession.decodeBody(stored.body(), BackupDescriptor::decode);
    if (!descriptor.clusterId().equals(cluster.clusterId())) {
      throw new OperatorException(
          "%s holds a backup of cluster %s, not of cluster %s; use a new prefix"
              .formatted(backup, descriptor.clusterId(), cluster.clusterId()));
    }
    var generations = new ArrayList<>(descriptor.generations());
    long number = generations.isEmpty() ? 1 : generations.getLast().number() + 1;
    var objects = new ObjectBackup(backup, number);
    var policy =
        new CatalogBuilder.Policy(
            repairsBackup, replacedIds.stream().map(ObjectKey::of).collect(Collectors.toSet()));
    var builder =
        new CatalogBuilder(source, cluster, readPrevious(backup, generations), objects, policy);
    var scan = new ObjectScan(source, output.getErr());
    var warnings = new ArrayList<>(builder.copyObjects(scan));
    Map<String, String> lossKeys = objects.copyLosses(source, scan);
    BlobCopier.copyClockLags(source, backup);
    TypeRecords.copy(source, backup);
    if (scan.getErrorCount() > 0) {
      warnings.add(scan.getFailedObjectCount() + " objects could not be copied");
    }
    Catalog catalog = builder.getCatalog();
    long copyErrorCount = scan.getErrorCount();
    checkKeys(source, backup, catalog, scan);
    if (scan.getErrorCount() > copyErrorCount) {
      warnings.add(
          "%d objects lack a key in the backup; run 'tenure backup --repair'"
              .formatted(scan.getErrorCount() - copyErrorCount));
    }
    boolean isPublished = warnings.isEmpty() || allowsIncomplete;
    List<Generation> kept = generations;
    if (isPublished) {
      generations.add(
          new Generation(
              number,
              BackupDescriptor.LAYOUT_VERSION,
              timeMillis,
              catalog.write(backup, number),
              lossKeys,
              warnings));
      kept = retention.selectKept(backup, generations);
      byte[] body = Json.encode(new BackupDescriptor(cluster.clusterId(), kept));
      if (!backup.writeKey(BucketMarkers.BACKUP_KEY, stored.etag(), body)) {
        throw new OperatorException(
            "another backup to " + backup + " completed during this one; run it again");
      }
      BackupDescriptor.writeCopy(backup, number, body);
    }
    printReport(
        new Report(
            isPublished,
            number,
            Output.formatTime(timeMillis),
            catalog.getItems().size(),
            objects.getCopiedCount(),
            objects.getCopiedBlobBytes(),
            warnings,
            scan.getErrors()));
    return isPublished && eraseExpired(backup, kept.getFirst());
  }

  /** A generation shares keys with its predecessor, which the backup may have lost since. */
  private static void checkKeys(
      BucketSession source, BucketSession backup, Catalog catalog, ObjectScan scan) {
    scan.visitKeys(
        catalog.getItems().keySet(),
        "check keys",
        key -> {
          try {
            new BackupLayout.Current(backup)
                .checkKeys(key, Objects.requireNonNull(catalog.getItems().get(key)));
          } catch (BucketSession.HistoryException e) {
            scan.addError(
                source.readObjectName(key), "the backup's copy is damaged: " + e.getMessage());
          }
        });
  }

  /** A repair goes back to the latest generation whose catalog is whole. */
  private @Nullable StoredGeneration readPrevious(
      BucketSession backup, List<Generation> generations) {
    for (Generation generation : generations.reversed()) {
      try {
        return new StoredGeneration(backup, generation);
      } catch (BucketSession.HistoryException e) {
        if (!repairsBackup) {
          throw new OperatorException(e.getMessage() + "; run 'tenure backup --repair'", e);
        }
      }
    }
    return null;
  }

  private boolean eraseExpired(BucketSession backup, Generation oldest) {
    var scan = new ObjectScan(backup, output.getErr());
    scan.runChecked(
        "generation " + oldest.number(), () -> Retention.eraseExpired(backup, oldest, scan));
    if (scan.getErrorCount() > 0) {
      output
          .getErr()
          .println(
              "the generation is published, but an older one is damaged, which delays erasure");
    }
    return scan.getErrorCount() == 0;
  }

  private void printReport(Report report) {
    report.warnings.forEach(
        warning -> output.getErr().println("warning: " + Output.escape(warning)));
    output.print(
        report,
        report.ok
            ? "generation %d holds %d objects as of %s; %d objects and %d bytes of blobs copied"
                .formatted(
                    report.generation,
                    report.objects,
                    report.time,
                    report.copiedObjects,
                    report.copiedBlobBytes)
            : "no generation was published, and the earlier ones are unchanged; run it again, or with --allow-incomplete");
  }

  private static Bucket.Found readOrCreateDescriptor(
      BucketSession source, BucketSession backup, UUID clusterId) {
    boolean isNew = backup.isEmpty();
    if (isNew) {
      backup.writeKey(
          BucketMarkers.BACKUP_KEY, null, Json.encode(new BackupDescriptor(clusterId, List.of())));
    }
    try {
      PrefixOverlap.checkContent(source, ClusterIdentity.KEY, backup);
    } catch (IllegalArgumentException e) {
      if (isNew) {
        backup.deleteKey(BucketMarkers.BACKUP_KEY);
      }
      throw e;
    }
    return backup
        .readKey(BucketMarkers.BACKUP_KEY)
        .orElseThrow(
            () ->
                new OperatorException(
                    "--backup-bucket: " + backup + " is neither empty nor a backup"));
  }
}
