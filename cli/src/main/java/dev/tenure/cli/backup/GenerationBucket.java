package dev.tenure.cli.backup;

import static java.util.Objects.requireNonNull;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Bucket.Absent;
import dev.tenure.core.port.Bucket.DeleteResult;
import dev.tenure.core.port.Bucket.GetResult;
import dev.tenure.core.port.Bucket.ListResult;
import dev.tenure.core.port.Bucket.Page;
import dev.tenure.core.port.Bucket.PutResult;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.node.script.TypeRecord;
import dev.tenure.wire.MalformedDataException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Presents one generation in the layout of a cluster's bucket, so that every reader of histories
 * works on it. It is read-only.
 *
 * <p>Invariant: an object of the catalog never appears as absent. If its version is missing or
 * damaged, its head has an empty body, which no reader accepts. Thread: the loop.
 */
final class GenerationBucket implements Bucket {
  private static final int PAGE_ENTRY_COUNT = 1000;
  private static final int MAX_CACHED_COUNT = 4 * BucketSession.MAX_CONCURRENT_REQUESTS;
  private static final Found UNREADABLE = new Found(new byte[0], "");

  private final Bucket backup;
  private final NavigableMap<ObjectKey, Catalog.Item> items;
  private final LinkedHashMap<ObjectKey, ObjectVersion> cachedVersions =
      new LinkedHashMap<>(16, 0.75f, true);

  GenerationBucket(Bucket backup, Catalog catalog) {
    this.backup = backup;
    this.items = catalog.getItems();
  }

  @Override
  public void get(String key, Consumer<GetResult> callback) {
    if (key.equals(TypeRecord.KEY) || key.equals(TypeRecord.WITNESS_KEY)) {
      backup.get(key, callback);
      return;
    }
    Optional<ObjectKey> objectKey =
        HistoryKeys.parseHeadKey(key)
            .or(() -> HistoryKeys.parseObjectOfBlob(key))
            .filter(items::containsKey);
    if (objectKey.isEmpty()) {
      callback.accept(new Absent());
      return;
    }
    readVersion(
        objectKey.get(),
        callback,
        version -> {
          if (key.startsWith(HistoryKeys.HEAD_PREFIX)) {
            callback.accept(
                new Found(version.head().encode(version.objectKey(), new UUID(0, 0)), key));
          } else if (version.blobGenerations().containsKey(key)) {
            backup.get(version.getStoredKey(key), callback);
          } else {
            callback.accept(new Absent());
          }
        });
  }

  @Override
  public void list(String prefix, String startAfter, Consumer<ListResult> callback) {
    List<Entry> entries =
        HistoryKeys.parseHeadKey(startAfter)
            .map(key -> items.tailMap(key, false))
            .orElse(items)
            .keySet()
            .stream()
            .limit(prefix.equals(HistoryKeys.HEAD_PREFIX) ? PAGE_ENTRY_COUNT : 0)
            .map(HistoryKeys::getHeadKey)
            .map(key -> new Entry(key, 0, 0, key))
            .toList();
    callback.accept(new Page(entries, entries.size() == PAGE_ENTRY_COUNT));
  }

  @Override
  public void putConditionally(
      String key, @Nullable String expectedEtag, byte[] body, Consumer<PutResult> callback) {
    throw new UnsupportedOperationException("a generation is read-only: key=" + key);
  }

  @Override
  public void delete(String key, Consumer<DeleteResult> callback) {
    throw new UnsupportedOperationException("a generation is read-only: key=" + key);
  }

  private void readVersion(
      ObjectKey objectKey, Consumer<GetResult> onFailure, Consumer<ObjectVersion> onVersion) {
    ObjectVersion cached = cachedVersions.get(objectKey);
    if (cached != null) {
      onVersion.accept(cached);
      return;
    }
    Catalog.Item item = requireNonNull(items.get(objectKey));
    backup.get(
        BackupKeys.getVersionKey(objectKey, item),
        result -> {
          if (!(result instanceof Found found)) {
            onFailure.accept(result instanceof Absent ? UNREADABLE : result);
            return;
          }
          ObjectVersion version;
          try {
            version = ObjectVersion.decode(objectKey, item, found.body());
          } catch (MalformedDataException e) {
            onFailure.accept(UNREADABLE);
            return;
          }
          cachedVersions.put(objectKey, version);
          if (cachedVersions.size() > MAX_CACHED_COUNT) {
            cachedVersions.pollFirstEntry();
          }
          onVersion.accept(version);
        });
  }
}
