package dev.tenure.cli.backup;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.wire.ByteReader;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Decodes layout 1, which has the keys of a cluster's bucket. A run that failed may have replaced
 * its heads, and its keys expire together, so no later generation shares them.
 */
record FirstBackupLayout(BucketSession backup) implements BackupLayout {
  private static final Envelope ENVELOPE = new Envelope("catalog part", "TNBC", 16 << 20);

  @Override
  public Catalog readCatalog(Generation generation) {
    return Catalog.read(backup, generation, ENVELOPE, FirstBackupLayout::readItem);
  }

  @Override
  public BucketSession openView(Catalog catalog) {
    return backup;
  }

  @Override
  public Head readHead(ObjectKey key, Catalog.Item item) {
    StoredHead stored = backup.readHead(key);
    if (stored.etag() == null) {
      throw new BucketSession.HistoryException(
          "is in the catalog, but missing: the backup is torn");
    }
    return stored.head();
  }

  @Override
  public void checkKeys(ObjectKey key, Catalog.Item item) {
    backup.checkKeysExist(
        HistoryKeys.getBlobPrefix(key), backup.listBlobs(key, readHead(key, item)));
  }

  @Override
  public Map<String, String> listLossKeys(Generation generation) {
    return BlobCopier.listLossKeys(backup).stream()
        .collect(Collectors.toMap(key -> key, key -> key));
  }

  @Override
  public boolean canShareItems() {
    return false;
  }

  private static Catalog.Item readItem(ByteReader reader) {
    return new Catalog.Item(reader.readPosition(), reader.readLong(), 0, 0);
  }
}
