package dev.tenure.cli.history;

import static java.util.Objects.requireNonNull;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.Output;
import dev.tenure.cli.scan.ConsistentCut;
import dev.tenure.cli.scan.HeadOwners;
import dev.tenure.cli.scan.LoggedWrites;
import dev.tenure.cli.scan.LostHeadOwners;
import dev.tenure.cli.scan.MemoryBudget;
import dev.tenure.cli.scan.ObjectScan;
import dev.tenure.cli.scan.PendingWakeUps;
import dev.tenure.cli.scan.Progress;
import dev.tenure.cli.scan.WakeUps;
import dev.tenure.cli.scan.Workers;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.recovery.LossRecord;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.object.model.PurgeMarks;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.LossReader;
import dev.tenure.core.storage.history.ObjectImporter;
import dev.tenure.core.storage.history.ObjectImporter.Outcome;
import dev.tenure.core.storage.history.ObjectImporter.Source;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.s3.BucketOptions;
import dev.tenure.wire.FormatVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/**
 * Creates objects from a file. It checks the file first, so that a bad file changes nothing.
 *
 * <p>An alarm or an outbox may send to a refused object, whose deletion would erase the message. If
 * the file has either, all objects are therefore checked before the first is created.
 */
@Command(
    name = "import",
    description =
        "Create objects from a JSON Lines file, straight in the bucket. Run it again to resume.")
public final class ImportCommand implements Callable<Integer> {
  private record Report(
      long created, long alreadyImported, long failed, List<ObjectScan.ObjectError> errors) {}

  @Mixin private BucketOptions bucket = new BucketOptions();
  @Mixin private Output output = new Output();

  @Parameters(paramLabel = "FILE", description = "A file in the format that export writes.")
  private @Nullable Path file;

  private final PendingWakeUps wakeUps = new PendingWakeUps();
  private final AtomicLong createdCount = new AtomicLong();
  private final AtomicLong skippedCount = new AtomicLong();

  /** The {@link ObjectKey#high} of the objects that have passed their check and do not exist. */
  private final LongHashSet missingHashes = new LongHashSet();

  private boolean hasPendingWork;
  private volatile boolean createsPendingWork;

  @Override
  public Integer call() throws IOException {
    Path path = requireNonNull(file);
    if (!Files.isRegularFile(path)) {
      throw new OperatorException(path + " is not a regular file");
    }
    try (var session = BucketSession.openPossiblyEmpty(bucket.toConfig())) {
      session.checkWritable();
      long objectCount = checkFile(path);
      session.requireFormat(FormatVersion.ERASURE_LIMIT);
      var scan = new ObjectScan(session, output.getErr());
      if (importFile(path, objectCount, session, scan)) {
        wakeUps.writeEntries(session, scan);
      } else {
        output
            .getErr()
            .println(
                "no object was created, because an alarm or an outbox could send to a failed one; delete the failed objects or remove their lines, and run this again");
      }
      output.print(
          new Report(
              createdCount.get(), skippedCount.get(), scan.getErrorCount(), scan.getErrors()),
          "%s objects created, %s already imported, %d failed"
              .formatted(createdCount, skippedCount, scan.getErrorCount()));
      return scan.getExitCode();
    }
  }

  private long checkFile(Path path) throws IOException {
    double fileBytes = Files.size(path);
    var keyHashes = new LongHashSet();
    try (var reader = openFile(path);
        var progress = new Progress(output.getErr(), "check")) {
      for (var source = reader.readObject(); source.isPresent(); source = reader.readObject()) {
        if (!keyHashes.add(ObjectKey.of(source.get().id()).high())) {
          throw reader.createError("object " + source.get().id() + " occurs twice");
        }

        hasPendingWork |= WakeUps.findEntry(source.get()).isPresent();
        progress.countObject(reader.getByteOffset() / fileBytes);
      }
    }
    if (keyHashes.isEmpty()) {
      throw new OperatorException(path + " holds no objects");
    }
    return keyHashes.size();
  }

  /** Returns false if a refusal has prevented the creation of the other objects. */
  private boolean importFile(Path path, long objectCount, BucketSession session, ObjectScan scan)
      throws IOException {
    // Before the first node has started, the prefix has no identity.
    ClusterIdentity cluster =
        session.readClusterIdentity().orElseGet(() -> new ClusterIdentity(new UUID(0, 0), 1));
    var importer = new ObjectImporter(session.getStore(), HistoryConfig.createDefault(), cluster);
    var owners = new LostHeadOwners(session);
    var loggedWrites = new LoggedWrites(session, ConsistentCut.LOG_TIMEOUT_MILLIS);
    var salvage = new SalvageStore(session.getStore());
    Predicate<ObjectKey> hasSalvage = session.await(salvage::listObjectKeys)::contains;
    Consumer<Source> checkLostHead =
        source -> {
          ObjectKey key = ObjectKey.of(source.id());
          HeadWitness witness = session.readWitness(key);
          if (witness.owner() != null || loggedWrites.mayHaveWrites(key)) {
            Head head = session.readHead(key).head();
            loggedWrites.checkHead(key, head);
            owners.checkHead(head, witness);
          }
        };
    boolean hasDeclaredLoss = mayHaveDeclaredLoss(session);
    Consumer<Source> importObject =
        exported -> {
          Source source = hasDeclaredLoss ? keepLateWrites(session, exported) : exported;
          countOutcome(
              source,
              hasSalvage.test(ObjectKey.of(source.id()))
                  ? importWithSalvage(session, importer, salvage, source)
                  : importSource(session, importer, source),
              scan);
        };
    if (!hasPendingWork) {
      visitObjects(path, objectCount, "import", scan, checkLostHead.andThen(importObject));
      return true;
    }
    Consumer<Source> compareIfExisting =
        source -> {
          Head head = session.readHead(ObjectKey.of(source.id())).head();
          if (head.getLastPosition().sequence() == 0) {
            HeadOwners.checkNoLateWrites(session, head);
            addMissingObject(source);
          } else {
            importObject.accept(source);
          }
        };
    visitObjects(path, objectCount, "compare", scan, checkLostHead.andThen(compareIfExisting));
    if (createsPendingWork && scan.getErrorCount() > 0) {
      return false;
    }
    Consumer<Source> importIfMissing =
        source -> {
          if (isMissing(source)) {
            checkLostHead.andThen(importObject).accept(source);
          }
        };
    visitObjects(path, objectCount, "import", scan, importIfMissing);
    return true;
  }

  private synchronized void addMissingObject(Source source) {
    missingHashes.add(ObjectKey.of(source.id()).high());
    if (WakeUps.findEntry(source).isPresent()) {
      createsPendingWork = true;
    }
  }

  private synchronized boolean isMissing(Source source) {
    return missingHashes.contains(ObjectKey.of(source.id()).high());
  }

  private void visitObjects(
      Path path, long objectCount, String label, ObjectScan scan, Consumer<Source> visitor)
      throws IOException {
    var memory = new MemoryBudget();
    var doneCount = new AtomicLong();
    try (var reader = openFile(path);
        var progress = new Progress(output.getErr(), label);
        var workers = new Workers()) {
      for (var next = reader.readObject(); next.isPresent(); next = reader.readObject()) {
        Source source = next.get();
        Runnable freeMemory = memory.reserve(source.getByteCount());
        workers.submit(
            () -> {
              try {
                visitor.accept(source);
              } catch (BucketSession.HistoryException e) {
                reportFailure(source, String.valueOf(e.getMessage()), scan);
              } finally {
                freeMemory.run();
              }
              progress.countObject(doneCount.incrementAndGet() / (double) objectCount);
            });
      }
    }
  }

  private static boolean mayHaveDeclaredLoss(BucketSession session) {
    try {
      List<LossRecord> losses = session.read(new LossReader(session.getStore())::readLossRecords);
      return losses.stream().anyMatch(loss -> loss.verdict() == Verdict.POSSIBLE_LOSS);
    } catch (BucketSession.HistoryException _) {
      // An unreadable record may have any verdict.
      return true;
    }
  }

  /** A disk can still return writes of a lost head, so its epochs must not count as deleted. */
  private static Source keepLateWrites(BucketSession session, Source source) {
    ObjectKey key = ObjectKey.of(source.id());
    HeadWitness witness = session.readWitness(key);
    if (witness.isUnknown()) {
      return source;
    }
    Head head = session.readHead(key).head();
    long deletedEpoch = Math.max(head.claim().baseEpoch(), witness.baseEpoch());
    // A later claim hides the loss of a head whose witness has no write, so any epoch counts.
    return witness.epoch() > deletedEpoch ? source.withSalvageFrom(deletedEpoch + 1) : source;
  }

  /** An object without writes is no conflict: its owner's log is drained, or it is still open. */
  private static Outcome importSource(
      BucketSession session, ObjectImporter importer, Source source) {
    Outcome outcome = session.read(callback -> importer.importObject(source, callback));
    while (outcome == Outcome.CONFLICT) {
      StoredHead stored = session.readHead(ObjectKey.of(source.id()));
      if (stored.head().getLastPosition().sequence() > 0) {
        break;
      }
      HeadOwners.checkNoLateWrites(session, stored.head());
      outcome = session.read(callback -> importer.replaceHead(source, stored, callback));
    }
    return outcome;
  }

  /** Keeps the salvaged writes, but for those that a purge before the export has covered. */
  private static Outcome importWithSalvage(
      BucketSession session, ObjectImporter importer, SalvageStore salvage, Source source) {
    ObjectKey key = ObjectKey.of(source.id());
    Predicate<WriteRecord.Stamp> isPurged = PurgeMarks.createPurgeFilter(source.batches());
    List<WriteRecord> writes = session.read(callback -> salvage.readObjectWrites(key, callback));
    long deletedEpoch = session.readHead(key).head().claim().baseEpoch();
    List<Long> epochs =
        writes.stream()
            .filter(write -> !isPurged.test(write.toStamp()))
            .map(write -> write.position().epoch())
            .filter(epoch -> epoch > deletedEpoch)
            .distinct()
            .toList();
    Source imported = epochs.isEmpty() ? source : source.withSalvage(epochs);
    Outcome outcome = importSource(session, importer, imported);
    if (outcome == Outcome.CREATED || outcome == Outcome.ALREADY_IMPORTED) {
      session.<List<Boolean>>read(callback -> salvage.eraseWrites(key, isPurged, callback));
    } else if (!epochs.isEmpty()) {
      throw new BucketSession.HistoryException(
          "exists with other content; replacing it needs a deletion, which erases the writes that 'tenure salvage' lists for it");
    }
    return outcome;
  }

  private void countOutcome(Source source, Outcome outcome, ObjectScan scan) {
    switch (outcome) {
      case CREATED, ALREADY_IMPORTED -> {
        (outcome == Outcome.CREATED ? createdCount : skippedCount).incrementAndGet();
        WakeUps.findEntry(source)
            .ifPresent(
                entry -> wakeUps.addObject(source.id(), entry, WakeUps.findMessageTargets(source)));
      }
      case CONFLICT ->
          reportFailure(source, "exists with other content; delete it first to replace it", scan);
    }
  }

  private void reportFailure(Source source, String message, ObjectScan scan) {
    scan.addError(source.id().toString(), message);
    wakeUps.addFailedObject(source.id());
  }

  private static ObjectFileReader openFile(Path path) throws IOException {
    return new ObjectFileReader(path.toString(), Files.newInputStream(path));
  }
}
