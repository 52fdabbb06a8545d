package dev.tenure.cli.backup;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.scan.ObjectScan;
import dev.tenure.cli.scan.Workers;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.probe.BucketMarkers;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The published generations of a backup, for commands that read one.
 *
 * <p>Thread: one at a time.
 */
public final class StoredBackup {
  /** Checks one object, whose blobs {@code session} reads. */
  public interface ObjectVerifier {
    void verifyObject(BucketSession session, StoredObject object);
  }

  private final BucketSession backup;
  private final BackupDescriptor descriptor;

  /** Throws an {@link OperatorException} if no run has completed. */
  public StoredBackup(BucketSession backup) {
    this.backup = backup;
    this.descriptor = BackupDescriptor.readCompleted(backup);
  }

  /** Whether the prefix holds a backup, or a torn copy of one. */
  public static boolean isBackup(BucketSession session) {
    return session.readKey(BucketMarkers.BACKUP_KEY).isPresent()
        || !session
            .waitForResult(session.listPage(BackupKeys.CATALOG_PREFIX, ""))
            .entries()
            .isEmpty();
  }

  public List<Generation> getGenerations() {
    return descriptor.generations();
  }

  /** Returns the generation with {@code number}, or the latest if that is null. */
  public Generation findGeneration(@Nullable Long number) {
    return descriptor.findGeneration(number);
  }

  /** Passes each object of {@code generation} to {@code verifier}, and reads its losses. */
  public void verifyGeneration(Generation generation, ObjectScan scan, ObjectVerifier verifier) {
    var stored = new StoredGeneration(backup, generation);
    stored.visitObjects(
        stored.getItems().keySet(),
        scan,
        "verify",
        (object, _) -> {
          if (object.head().isLive()) {
            verifier.verifyObject(stored.getSession(), object);
          }
        });
    stored.visitLosses(scan, (_, _) -> {});
  }

  /** Checks that the generations before the latest lack no key. It reads none of their blobs. */
  public void checkEarlierGenerations(ObjectScan scan) {
    Map<ObjectKey, Catalog.Item> laterItems =
        new StoredGeneration(backup, getGenerations().getLast()).getItems();
    for (Generation generation : getGenerations().reversed().subList(1, getGenerations().size())) {
      try {
        laterItems = checkKeys(new StoredGeneration(backup, generation), laterItems, scan);
      } catch (BucketSession.HistoryException e) {
        scan.addError("generation " + generation.number(), String.valueOf(e.getMessage()));
      }
    }
  }

  private Map<ObjectKey, Catalog.Item> checkKeys(
      StoredGeneration stored, Map<ObjectKey, Catalog.Item> laterItems, ObjectScan scan) {
    String label = "generation " + stored.getGeneration().number();
    Map<ObjectKey, Catalog.Item> items = stored.getItems();
    Workers.runAll(
        items.entrySet().stream()
            .filter(entry -> !entry.getValue().equals(laterItems.get(entry.getKey())))
            .toList(),
        entry -> scan.runChecked(label, () -> stored.checkKeys(entry.getKey())));
    stored.visitLosses(scan, (_, _) -> {});
    return items;
  }
}
