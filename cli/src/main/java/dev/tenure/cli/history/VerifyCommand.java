package dev.tenure.cli.history;

import dev.tenure.api.Position;
import dev.tenure.cli.backup.Generation;
import dev.tenure.cli.backup.SourceOptions;
import dev.tenure.cli.backup.StoredBackup;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.Output;
import dev.tenure.cli.scan.MemoryBudget;
import dev.tenure.cli.scan.MessageAudit;
import dev.tenure.cli.scan.ObjectScan;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryVerifier;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.node.probe.BucketMarkers;
import dev.tenure.node.probe.BucketOrigin;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.agrona.collections.LongHashSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Checks that objects can be restored from the bucket alone (P5). */
@Command(
    name = "verify",
    description = "Restore objects from the bucket alone, and check contiguity and checksums.")
public final class VerifyCommand implements Callable<Integer> {
  private static final String UNCOMPARED_NOTE =
      "Not checked: whether this prefix has every confirmed write. Its content cannot show that; if it is a copy or a replica, give --original-endpoint.";

  /**
   * {@code ok} is about what the prefix holds. Only a comparison shows that a copy lacks nothing.
   */
  private record Report(
      boolean ok,
      boolean comparedWithOriginal,
      long verifiedObjects,
      long writes,
      long writesOnlyInSegments,
      long objectsWithoutWitness,
      long failedObjects,
      List<ObjectScan.ObjectError> errors) {}

  @Mixin private SourceOptions bucket = new SourceOptions();
  @Mixin private CopyComparison original = new CopyComparison();
  @Mixin private Output output = new Output();

  @Mixin private ObjectSelection objects = new ObjectSelection();

  private final AtomicLong objectCount = new AtomicLong();
  private final AtomicLong writeCount = new AtomicLong();
  private final AtomicLong tailWriteCount = new AtomicLong();
  private final MemoryBudget memory = new MemoryBudget();
  private boolean isComparedWithOriginal;
  private int missingWitnessCount;

  @Override
  public Integer call() {
    try (var prefix = bucket.openPrefix()) {
      ObjectScan scan;
      if (objects.getIds().isEmpty()) {
        scan = new ObjectScan(prefix, output.getErr());
        bucket
            .findBackup(prefix)
            .ifPresentOrElse(
                backup -> verifyBackup(backup, scan), () -> verifyCluster(prefix, scan));
      } else {
        BucketSession session = bucket.selectView(prefix);
        session.selectObjects(objects.getIds());
        scan = new ObjectScan(session, output.getErr());
        verifyObjects(session, scan);
        isComparedWithOriginal = original.checkCopy(prefix, scan, output.getErr());
      }
      var report =
          new Report(
              scan.getErrorCount() == 0,
              isComparedWithOriginal,
              objectCount.get(),
              writeCount.get(),
              tailWriteCount.get(),
              missingWitnessCount,
              scan.getErrorCount(),
              scan.getErrors());
      output.print(
          report,
          "%d objects verified, with %d writes (%d only in segments); %d objects failed"
                  .formatted(
                      report.verifiedObjects,
                      report.writes,
                      report.writesOnlyInSegments,
                      report.failedObjects)
              + (missingWitnessCount == 0
                  ? ""
                  : "; %d objects have no witness that would show a lost head, so run 'tenure repair --all'"
                      .formatted(missingWitnessCount)));
      if (!isComparedWithOriginal && prefix.readKey(BucketMarkers.BACKUP_KEY).isEmpty()) {
        output.getErr().println(UNCOMPARED_NOTE);
      }
      return scan.getExitCode();
    }
  }

  private void verifyObjects(BucketSession session, ObjectScan scan) {
    scan.visit(
        objects.getIds(),
        "verify",
        key -> session.readObject(key, object -> verify(session, object)));
  }

  private void verifyCluster(BucketSession session, ObjectScan scan) {
    var audit = new MessageAudit(session);
    scan.visit(
        List.of(),
        "verify",
        key ->
            session.readObject(
                key, object -> verify(session, object, state -> audit.addObject(object, state))));
    missingWitnessCount = countMissingWitnesses(session);
    StaleHeadScan.reportStaleHeads(session, scan);
    audit.reportMissingCauses(scan, output.getErr());
    session
        .await(new SalvageStore(session.getStore())::findDamage)
        .forEach(error -> scan.addError("salvage", error));
    isComparedWithOriginal = original.checkCopy(session, scan, output.getErr());
    if (isComparedWithOriginal && scan.getErrorCount() == 0) {
      session.runOperation(
          new BucketOrigin(session.getBucketClient(), session.getConfig().url())::markAsVerified);
    }
  }

  /** A full restore of release 0.3.0 or earlier has stored none. */
  private static int countMissingWitnesses(BucketSession session) {
    var hashes = new LongHashSet();
    session.visitEntries(
        HistoryKeys.HEAD_PREFIX,
        entry -> HistoryKeys.parseHeadKey(entry.key()).ifPresent(key -> hashes.add(key.high())));
    session.visitEntries(
        HeadWitness.PREFIX,
        entry -> HeadWitness.parseKey(entry.key()).ifPresent(key -> hashes.remove(key.high())));
    return hashes.size();
  }

  private void verifyBackup(StoredBackup backup, ObjectScan scan) {
    Generation generation = backup.findGeneration(bucket.getGeneration());
    output.getErr().println(generation.describe());
    backup.verifyGeneration(generation, scan, this::verify);
    if (bucket.getGeneration() == null) {
      backup.checkEarlierGenerations(scan);
    }
  }

  private Position verify(BucketSession session, StoredObject object) {
    return verify(session, object, _ -> {});
  }

  private Position verify(
      BucketSession session, StoredObject object, Consumer<ObjectState> onLatestState) {
    History history = object.history();
    try {
      memory.<ObjectState>runWithin(
          history.estimateRestoreBytes(),
          () -> {
            ObjectState state =
                session.read(
                    callback -> HistoryVerifier.verify(session.getStore(), history, callback));
            onLatestState.accept(state);
            return state;
          });
    } catch (BucketSession.HistoryException e) {
      throw new BucketSession.HistoryException(
          "cannot restore " + object.head().id() + ": " + e.getMessage());
    }
    long lastSequence = history.getLast().sequence();
    objectCount.incrementAndGet();
    writeCount.addAndGet(lastSequence - history.manifest().getStart().sequence());
    tailWriteCount.addAndGet(lastSequence - history.manifest().getLast().sequence());
    return history.getLast().position();
  }
}
