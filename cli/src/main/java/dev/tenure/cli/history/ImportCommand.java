package dev.tenure.cli.history;

import static java.util.Objects.requireNonNull;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.Output;
import dev.tenure.cli.common.TypeRecords;
import dev.tenure.cli.scan.CreationRun;
import dev.tenure.cli.scan.MemoryBudget;
import dev.tenure.cli.scan.ObjectScan;
import dev.tenure.cli.scan.Progress;
import dev.tenure.cli.scan.WakeUps;
import dev.tenure.cli.scan.Workers;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Sha256;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.core.storage.maintenance.ObjectImporter;
import dev.tenure.core.storage.maintenance.ObjectImporter.DeletedName;
import dev.tenure.core.storage.maintenance.ObjectImporter.Line;
import dev.tenure.core.storage.maintenance.ObjectImporter.Outcome;
import dev.tenure.core.storage.maintenance.ObjectImporter.Source;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.s3.BucketOptions;
import dev.tenure.node.script.IdScheme;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/**
 * Creates objects from a file. It checks the file first, so that a bad file changes nothing.
 *
 * <p>If the file has an alarm or an outbox, its batch is staged (R21). All objects are then checked
 * before the first is created, so that a refusal normally leaves none unavailable.
 */
@Command(
    name = "import",
    description =
        "Create objects from a JSON Lines file, straight in the bucket. Run it again to resume.")
public final class ImportCommand implements Callable<Integer> {
  private record Report(
      long created,
      long alreadyImported,
      long deletedSince,
      long failed,
      List<ObjectScan.ObjectError> errors) {}

  @Mixin private BucketOptions bucket = new BucketOptions();
  @Mixin private Output output = new Output();

  @Parameters(paramLabel = "FILE", description = "A file in the format that export writes.")
  private @Nullable Path file;

  private final Queue<WakeUpEntry> wakeUps = new ConcurrentLinkedQueue<>();
  private final Map<Outcome, Long> counts = new ConcurrentHashMap<>();
  private Map<String, IdScheme> idSchemes = Map.of();
  private long lineCount;
  private boolean hasPendingWork;

  private final LongHashSet keyHashes = new LongHashSet();

  @Override
  public Integer call() throws IOException {
    Path path = requireNonNull(file);
    if (!Files.isRegularFile(path)) {
      throw new OperatorException(path + " is not a regular file");
    }
    try (var session = BucketSession.openPossiblyEmpty(bucket.toConfig())) {
      session.checkWritable();
      byte[] digest = checkFile(path);
      session.selectObjects(key -> keyHashes.contains(key.high()));
      session.requireCluster();
      TypeRecords.addIdSchemes(session, idSchemes);
      var run = CreationRun.start(session, "import", digest, hasPendingWork);
      var scan = new ObjectScan(session, output.getErr());
      importFile(path, run, scan);
      run.endRun(scan.getErrorCount() == 0, output.getErr());
      printReport(scan);
      return scan.getExitCode();
    }
  }

  /** Returns the digest of the file. */
  private byte[] checkFile(Path path) throws IOException {
    double fileBytes = Files.size(path);

    MessageDigest digest = Sha256.createDigest();
    try (var input = new DigestInputStream(Files.newInputStream(path), digest);
        var reader = new ObjectFileReader(path.toString(), input);
        var progress = new Progress(output.getErr(), "check")) {
      for (var line = reader.readObject(); line.isPresent(); line = reader.readObject()) {
        if (!keyHashes.add(line.get().key().high())) {
          throw reader.createError("object " + getName(line.get()) + " occurs twice");
        }
        hasPendingWork |=
            line.get() instanceof Source source && WakeUps.findEntry(source).isPresent();
        progress.countObject(reader.getByteOffset() / fileBytes);
      }
      idSchemes = reader.getIdSchemes();
    }
    if (keyHashes.isEmpty()) {
      throw new OperatorException(path + " holds no objects");
    }
    lineCount = keyHashes.size();
    return digest.digest();
  }

  private void importFile(Path path, CreationRun run, ObjectScan scan) throws IOException {
    BucketSession session = run.session();
    var importer = new ObjectImporter(run.batch(), HistoryConfig.createDefault());
    if (hasPendingWork) {
      visitLines(
          path,
          "compare",
          scan,
          line -> {
            if (line instanceof Source source) {
              session.<Outcome>read(callback -> importer.checkObject(source, callback));
            }
          });
      if (scan.getErrorCount() > 0) {
        output
            .getErr()
            .println(
                "no object was created, because an alarm or an outbox could send to a failed one; delete the failed objects or remove their lines, and run this again");
        return;
      }
    }
    var salvage = new SalvageStore(session.getStore());
    Set<ObjectKey> salvagedKeys = session.await(salvage::listObjectKeys);
    visitLines(
        path,
        "import",
        scan,
        line -> {
          switch (line) {
            case Source source ->
                countOutcome(
                    source, session.read(callback -> importer.importObject(source, callback)));
            case DeletedName name ->
                session.<Boolean>read(callback -> importer.importTombstone(name, callback));
          }
          if (salvagedKeys.contains(line.key())) {
            session.<List<Boolean>>read(callback -> salvage.eraseWrites(line.key(), callback));
          }
        });
    if (scan.getErrorCount() == 0) {
      run.commitAndWake(wakeUps);
    }
  }

  private void visitLines(Path path, String label, ObjectScan scan, Consumer<Line> visitor)
      throws IOException {
    var memory = new MemoryBudget();
    var doneCount = new AtomicLong();
    try (var reader = new ObjectFileReader(path.toString(), Files.newInputStream(path));
        var progress = new Progress(output.getErr(), label);
        var workers = new Workers()) {
      for (var next = reader.readObject(); next.isPresent(); next = reader.readObject()) {
        Line line = next.get();
        Runnable freeMemory = memory.reserve(line.getByteCount());
        workers.submit(
            () -> {
              try {
                scan.runChecked(getName(line), () -> visitor.accept(line));
              } finally {
                freeMemory.run();
              }
              progress.countObject(doneCount.incrementAndGet() / (double) lineCount);
            });
      }
    }
  }

  private void countOutcome(Source source, Outcome outcome) {
    counts.merge(outcome, 1L, Long::sum);
    if (outcome != Outcome.DELETED_SINCE) {
      WakeUps.findEntry(source).ifPresent(wakeUps::add);
    }
  }

  private void printReport(ObjectScan scan) {
    var report =
        new Report(
            counts.getOrDefault(Outcome.CREATED, 0L),
            counts.getOrDefault(Outcome.ALREADY_IMPORTED, 0L),
            counts.getOrDefault(Outcome.DELETED_SINCE, 0L),
            scan.getErrorCount(),
            scan.getErrors());
    String summary =
        "%d objects created, %d already imported, %d failed"
            .formatted(report.created, report.alreadyImported, report.failed);
    if (report.deletedSince > 0) {
      summary +=
          "; %d deleted since an unfinished run imported them. Once a run has succeeded, the next one creates those again"
              .formatted(report.deletedSince);
    }
    output.print(report, summary);
  }

  private static String getName(Line line) {
    return line instanceof Source source
        ? source.id().toString()
        : ObjectParser.DELETED_TYPE + "/" + line.key();
  }
}
