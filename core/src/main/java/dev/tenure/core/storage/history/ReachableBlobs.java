package dev.tenure.core.storage.history;

import dev.tenure.core.model.ObjectKey;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Enumerates the blobs that a manifest refers to. Collection keeps exactly these, and a backup
 * copies them.
 *
 * <p>Thread: the event loop.
 */
public final class ReachableBlobs {
  private final ObjectKey objectKey;
  private final Manifest manifest;
  private final Set<String> keys = new LinkedHashSet<>();
  private final Set<SnapshotRef> snapshots = new LinkedHashSet<>();

  private ReachableBlobs(ObjectKey objectKey, Manifest manifest) {
    this.objectKey = objectKey;
    this.manifest = manifest;
    manifest.pinned().forEach(snapshot -> keys.addAll(snapshot.listPartKeys(objectKey)));
    addSnapshot(manifest.cut());
    addSnapshot(manifest.permanentSnapshot());
    addSnapshot(manifest.snapshot());
  }

  /** Reads the index pages of {@code manifest}, and no other blob. */
  public static void findBlobs(
      HistoryStore store,
      ObjectKey objectKey,
      Manifest manifest,
      Consumer<HistoryResult<ReachableBlobs>> callback) {
    var blobs = new ReachableBlobs(objectKey, manifest);
    new HistoryReader(store)
        .listChunks(
            objectKey,
            manifest.index(),
            blobs::addEntries,
            HistoryResult.map(callback, _ -> blobs));
  }

  /** Returns the bucket keys of all chunks, index pages and snapshot parts. */
  public Set<String> getKeys() {
    return keys;
  }

  Set<SnapshotRef> getSnapshots() {
    return snapshots;
  }

  private List<IndexEntry> addEntries(List<IndexEntry> entries) {
    List<IndexEntry> retained = manifest.dropExpired(entries);
    for (IndexEntry entry : retained) {
      keys.add(HistoryKeys.getEntryKey(objectKey, entry));
      addSnapshot(entry.base());
    }
    return retained;
  }

  private void addSnapshot(@Nullable SnapshotRef snapshot) {
    if (snapshot != null
        && snapshot.mark().sequence() >= manifest.getStart().sequence()
        && snapshots.add(snapshot)) {
      keys.addAll(snapshot.listPartKeys(objectKey));
      addSnapshot(snapshot.parent());
    }
  }
}
