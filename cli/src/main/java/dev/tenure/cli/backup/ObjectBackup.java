package dev.tenure.cli.backup;

import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.CommandEnvironment;
import dev.tenure.cli.scan.ObjectScan;
import dev.tenure.cli.scan.Workers;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Uploads object versions for a generation that is not published yet.
 *
 * <p>Invariants: no key is overwritten or deleted. A version refers only to blobs of the previous
 * generation's version, and to keys of its own generation.
 *
 * <p>Thread: any.
 */
final class ObjectBackup {
  private final BucketSession backup;
  private final long generation;
  private final BlobCopier copier;
  private final AtomicLong copiedCount = new AtomicLong();
  private final RandomGenerator random = CommandEnvironment.getCurrent().getRandom();

  ObjectBackup(BucketSession backup, long generation) {
    this.backup = backup;
    this.generation = generation;
    this.copier = new BlobCopier(backup);
  }

  /**
   * Returns the catalog's item for {@code object} at {@code position}.
   *
   * @param base an item of the previous generation whose version or blobs may be used again
   */
  Catalog.Item copyObject(
      HistoryStaging source, StoredObject object, Position position, Catalog.@Nullable Item base) {
    ObjectKey key = object.history().objectKey();
    long headVersion =
        position.equals(object.head().getLastPosition())
            ? ObjectScan.computeReleasedVersion(object.stored())
            : ObjectScan.NO_VERSION;
    Map<String, Long> storedBlobs = new HashMap<>();
    if (base != null) {
      ObjectVersion previous = ObjectVersion.read(backup, key, base);
      if (base.position().equals(position)
          && previous.head().revision() == object.head().revision()
          && previous.head().epoch() == object.head().epoch()) {
        return new Catalog.Item(position, headVersion, base.generation(), base.nonce());
      }
      storedBlobs.putAll(previous.blobGenerations());
    }
    var item = new Catalog.Item(position, headVersion, generation, random.nextLong());
    return source.runWithHead(
        object,
        position,
        head -> {
          var blobs = new LinkedHashMap<String, Long>();
          for (String blobKey : source.getSession().listBlobs(key, head)) {
            blobs.put(blobKey, storedBlobs.getOrDefault(blobKey, generation));
          }
          var version = new ObjectVersion(key, head, blobs);
          version.write(backup, item);
          copier.copyBlobs(
              source.getSession(),
              blobs.keySet().stream().filter(blobKey -> !storedBlobs.containsKey(blobKey)).toList(),
              BackupKeys.getBlobPrefix(key, generation),
              version::getStoredKey);
          copiedCount.incrementAndGet();
          return item;
        });
  }

  /** Copies the loss records and salvaged writes, and returns {@link Generation#lossKeys}. */
  Map<String, String> copyLosses(BucketSession source, ObjectScan scan) {
    var lossKeys = new ConcurrentSkipListMap<String, String>();
    var visitedKeys = new HashSet<String>();
    // An erasure replaces a key of salvaged writes with others, which the next listing has.
    List<String> keys;
    do {
      keys = BlobCopier.listLossKeys(source).stream().filter(visitedKeys::add).toList();
      Workers.runAll(keys, key -> scan.runChecked(key, () -> copyLossKey(source, key, lossKeys)));
    } while (!keys.isEmpty());
    return lossKeys;
  }

  private void copyLossKey(BucketSession source, String key, Map<String, String> lossKeys) {
    String storedKey = BackupKeys.createCatalogKey(generation);
    try {
      copier.createKey(storedKey, BlobCopier.readChecked(source, key, key));
      lossKeys.put(key, storedKey);
    } catch (BucketSession.HistoryException e) {
      if (source.readKey(key).isPresent()) {
        throw e;
      }
    }
  }

  long getCopiedCount() {
    return copiedCount.get();
  }

  long getCopiedBlobBytes() {
    return copier.getByteCount();
  }
}
