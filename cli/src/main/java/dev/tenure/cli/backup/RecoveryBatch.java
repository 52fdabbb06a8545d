package dev.tenure.cli.backup;

import dev.tenure.api.ObjectId;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.Output;
import dev.tenure.cli.scan.ConsistentCut;
import dev.tenure.cli.scan.LoggedWrites;
import dev.tenure.cli.scan.LostHeadOwners;
import dev.tenure.cli.scan.ObjectScan;
import dev.tenure.cli.scan.PendingWakeUps;
import dev.tenure.cli.scan.Workers;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.SalvageStore;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Recovers the objects that one command names.
 *
 * <p>Invariants: nothing is uploaded before every object is checked, so a refusal leaves no blob.
 * No head is written before every history is uploaded, and no wake-up entry before every head. A
 * recovered object's message would otherwise create a receiver whose recovery is still due, and be
 * erased with it.
 *
 * <p>Thread: one thread calls the methods in order.
 */
final class RecoveryBatch {
  record RecoveredObject(String object, long generation, String time, String position) {}

  private final BucketSession target;
  private final ClusterIdentity cluster;
  private final ObjectScan scan;
  private final Map<RecoveredObject, ObjectRecovery> recoveries = new LinkedHashMap<>();

  RecoveryBatch(BucketSession target, ClusterIdentity cluster, ObjectScan scan) {
    this.target = target;
    this.cluster = cluster;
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
    while (!pendingIds.isEmpty() && candidates.hasNext()) {
      var stored = new StoredGeneration(backup, candidates.next());
      pendingIds.removeIf(id -> selectSource(stored, id));
    }
    String searched = number == null ? "any generation" : "generation " + number;
    pendingIds.forEach(
        id ->
            scan.addError(
                id.toString(), "has no writes in " + searched + ", or had already deleted itself"));
  }

  /** Returns the recovered objects, and reports the others to the scan. */
  List<RecoveredObject> recoverObjects() {
    var owners = new LostHeadOwners(target);
    var loggedWrites = new LoggedWrites(target, ConsistentCut.LOG_TIMEOUT_MILLIS);
    boolean canWriteHeads =
        runPhase(recovery -> recovery.checkRecovery(loggedWrites, owners))
            && runPhase(ObjectRecovery::uploadHistory);
    Set<RecoveredObject> created = ConcurrentHashMap.newKeySet();
    Workers.runAll(
        recoveries.entrySet(),
        entry ->
            scan.runChecked(
                entry.getKey().object(),
                () -> {
                  if (canWriteHeads || entry.getValue().isAlreadyRecovered()) {
                    entry.getValue().writeHead();
                    created.add(entry.getKey());
                  }
                }));
    if (created.isEmpty()) {
      return List.of();
    }
    writeWakeUps(created);
    recoverSalvage(created);
    return recoveries.keySet().stream().filter(created::contains).toList();
  }

  private void recoverSalvage(Set<RecoveredObject> created) {
    var salvage = new SalvageStore(target.getStore());
    Predicate<ObjectKey> hasSalvage = target.await(salvage::listObjectKeys)::contains;
    recoveries.forEach(
        (object, recovery) -> {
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

  private void writeWakeUps(Set<RecoveredObject> created) {
    var wakeUps = new PendingWakeUps();
    recoveries.forEach(
        (object, recovery) -> {
          ObjectId id = ObjectId.parse(object.object());
          if (created.contains(object)) {
            recovery.addWakeUp(id, wakeUps);
          } else {
            wakeUps.addFailedObject(id);
          }
        });
    wakeUps.writeEntries(target, scan);
  }

  private boolean selectSource(StoredGeneration stored, ObjectId id) {
    Catalog.Item item = stored.getItems().get(ObjectKey.of(id));
    if (item == null || item.position().sequence() == 0) {
      return false;
    }
    var recovery = new ObjectRecovery(stored, target, cluster, ObjectKey.of(id));
    if (recovery.hasPendingDeletion()) {
      return false;
    }
    Generation source = stored.getGeneration();
    recoveries.put(
        new RecoveredObject(
            id.toString(),
            source.number(),
            Output.formatTime(source.timeMillis()),
            item.position().toString()),
        recovery);
    return true;
  }
}
