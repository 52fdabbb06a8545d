package dev.tenure.cli.backup;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.admin.AdminClient;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.CommandEnvironment;
import dev.tenure.cli.common.Output;
import dev.tenure.cli.scan.CreationRun;
import dev.tenure.cli.scan.ObjectScan;
import dev.tenure.cli.scan.Workers;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.core.storage.maintenance.CreationBatch;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Recovers the objects that one command names.
 *
 * <p>Invariants: nothing is uploaded before every object is checked, so a refusal leaves no blob.
 * No head is written before every history is uploaded, and the commit follows every head (R21).
 *
 * <p>Thread: one thread calls the methods in order.
 */
final class RecoveryBatch {
  /** The object has no state to recover in the later {@code skippedGenerations}. */
  record RecoveredObject(
      String object,
      long generation,
      String time,
      String position,
      List<Long> skippedGenerations) {}

  private final BucketSession target;
  private final ObjectScan scan;
  private final Replacement replacement;
  private final @Nullable AdminClient admin;
  private final Map<RecoveredObject, ObjectRecovery> recoveries = new LinkedHashMap<>();

  RecoveryBatch(
      BucketSession target, ObjectScan scan, Replacement replacement, @Nullable AdminClient admin) {
    this.admin = admin;
    this.replacement = replacement;
    this.target = target;
    this.scan = scan;
  }

  /** Selects generation {@code number}, or if that is null the latest usable one of each object. */
  void selectSources(
      BucketSession backup,
      BackupDescriptor descriptor,
      @Nullable Long number,
      List<ObjectId> ids) {
    var pendingIds = new LinkedHashSet<>(ids);
    Iterator<Generation> candidates =
        (number == null
                ? descriptor.generations().reversed()
                : List.of(descriptor.findGeneration(number)))
            .iterator();
    var skippedGenerations = new ArrayList<Long>();
    while (!pendingIds.isEmpty() && candidates.hasNext()) {
      var stored = new StoredGeneration(backup, candidates.next());
      pendingIds.removeIf(id -> selectSource(stored, id, skippedGenerations));
      skippedGenerations.add(stored.getGeneration().number());
    }
    String searched = number == null ? "any generation" : "generation " + number;
    pendingIds.forEach(
        id ->
            scan.addError(
                id.toString(),
                "has no writes in " + searched + ", or none that precede its deletion"));
  }

  /**
   * Returns the recovered objects, and reports the others to the scan or to {@code errorOutput}.
   */
  List<RecoveredObject> recoverObjects(byte[] sourceDigest, PrintWriter errorOutput) {
    if (recoveries.isEmpty() || !runPhase(ObjectRecovery::readPendingWork)) {
      return List.of();
    }
    var run = CreationRun.start(target, "restore-backup", sourceDigest, !listWakeUps().isEmpty());
    Set<RecoveredObject> created = new LinkedHashSet<>();
    long earlierErrorCount = scan.getErrorCount();
    if (installObjects(run.batch())) {
      recoveries.values().iterator().next().getGeneration().copyClockLags(target);
      run.commitAndWake(listWakeUps());
      recoveries.forEach(
          (object, recovery) -> {
            if (recovery.isDeletedSince()) {
              errorOutput.println(
                  Output.escape(object.object())
                      + " was deleted since an unfinished run recovered it. Once a run has succeeded, the next one recovers it again");
            } else if (recovery.hasSelectedWrites()) {
              created.add(object);
            }
          });
      recoverSalvage(run.batch(), created);
    }
    // After a name that is in no generation, a further run resumes, unless it is meant to replace.
    long acceptedErrorCount = replacement == Replacement.NONE ? 0 : earlierErrorCount;
    run.endRun(scan.getErrorCount() == acceptedErrorCount, errorOutput);
    recoveries.forEach(
        (object, recovery) -> {
          if (recovery.isOutdated()) {
            created.remove(object);
            scan.addError(
                object.object(),
                "is unchanged, because an interrupted run has recovered it, although it is now open or not at %s; a further run with --replace replaces it"
                    .formatted(object.position()));
          }
        });
    return List.copyOf(created);
  }

  /** Returns whether the batch can commit. */
  private boolean installObjects(CreationBatch batch) {
    var pauses =
        new WakeUpPauser(
            target.getStore(),
            replacement == Replacement.NONE
                ? List.of()
                : recoveries.values().stream().map(ObjectRecovery::getKey).toList());
    target.runOperation(pauses::pauseWakeUps);
    long pauseNanos = CommandEnvironment.getCurrent().getMonotonicNanos();
    boolean canCommit =
        runPhase(recovery -> recovery.checkRecovery(batch, admin, pauseNanos))
            && runPhase(ObjectRecovery::uploadHistory)
            && (writeHeads(batch) || target.read(batch::findIfUncommitted).isEmpty());
    target.runOperation(pauses::resumeWakeUps);
    return canCommit;
  }

  private boolean writeHeads(CreationBatch batch) {
    Workers.runAll(
        recoveries.entrySet(),
        entry -> scan.runChecked(entry.getKey().object(), () -> entry.getValue().writeHead(batch)));
    return recoveries.values().stream().allMatch(ObjectRecovery::isInstalled);
  }

  private List<WakeUpEntry> listWakeUps() {
    return recoveries.values().stream()
        .filter(recovery -> !recovery.isDeletedSince())
        .flatMap(recovery -> recovery.getWakeUp().stream())
        .toList();
  }

  private void recoverSalvage(CreationBatch batch, Set<RecoveredObject> created) {
    var salvage = new SalvageStore(target.getStore());
    Predicate<ObjectKey> hasSalvage = target.await(salvage::listObjectKeys)::contains;
    recoveries.forEach(
        (object, recovery) -> {
          scan.runChecked(
              object.object(),
              () -> recovery.storeMissingLossReport(batch, hasSalvage.test(recovery.getKey())));
          if (created.contains(object) && hasSalvage.test(recovery.getKey())) {
            scan.runChecked(object.object(), () -> recovery.eraseObsoleteSalvage(salvage));
          }
        });
    recoveries.entrySet().stream()
        .filter(entry -> created.contains(entry.getKey()))
        .map(Map.Entry::getValue)
        .collect(
            Collectors.groupingBy(
                ObjectRecovery::getGeneration,
                Collectors.toMap(ObjectRecovery::getKey, recovery -> recovery)))
        .forEach(
            (generation, recoveriesByKey) ->
                generation.visitSalvage(
                    scan,
                    (key, records) -> {
                      ObjectRecovery recovery = recoveriesByKey.get(key);
                      if (recovery != null) {
                        recovery.recoverSalvage(salvage, records);
                      }
                    }));
  }

  /** Returns whether {@code phase} succeeded for every object. */
  private boolean runPhase(Consumer<ObjectRecovery> phase) {
    long errorCount = scan.getErrorCount();
    recoveries.forEach(
        (object, recovery) -> scan.runChecked(object.object(), () -> phase.accept(recovery)));
    return scan.getErrorCount() == errorCount;
  }

  private boolean selectSource(
      StoredGeneration stored, ObjectId id, List<Long> skippedGenerations) {
    Catalog.Item item = stored.getItems().get(ObjectKey.of(id));
    if (item == null || item.position().sequence() == 0) {
      return false;
    }
    var recovery = new ObjectRecovery(stored, target, id, replacement);
    Position position = recovery.selectPosition().orElse(null);
    if (position == null) {
      return false;
    }

    Generation source = stored.getGeneration();
    recoveries.put(
        new RecoveredObject(
            id.toString(),
            source.number(),
            Output.formatTime(source.timeMillis()),
            position.toString(),
            List.copyOf(skippedGenerations)),
        recovery);
    return true;
  }
}
