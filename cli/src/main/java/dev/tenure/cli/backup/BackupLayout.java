package dev.tenure.cli.backup;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.Head;
import java.util.Map;

/**
 * Decodes the keys of a generation. Each method throws a {@link BucketSession.HistoryException} for
 * a key that is missing or damaged.
 */
interface BackupLayout {
  Catalog readCatalog(Generation generation);

  /** Returns a session on which the generation has the layout of a cluster's bucket. */
  BucketSession openView(Catalog catalog);

  Head readHead(ObjectKey key, Catalog.Item item);

  void checkKeys(ObjectKey key, Catalog.Item item);

  /** Returns the content of {@link Generation#lossKeys}. */
  Map<String, String> listLossKeys(Generation generation);

  /** Whether the next generation may refer to the items of this one. */
  boolean canShareItems();

  /** The layout that this release writes. */
  record Current(BucketSession backup) implements BackupLayout {
    @Override
    public Catalog readCatalog(Generation generation) {
      return Catalog.read(backup, generation);
    }

    @Override
    public BucketSession openView(Catalog catalog) {
      return backup.createView(bucket -> new GenerationBucket(bucket, catalog));
    }

    @Override
    public Head readHead(ObjectKey key, Catalog.Item item) {
      return ObjectVersion.read(backup, key, item).head();
    }

    @Override
    public void checkKeys(ObjectKey key, Catalog.Item item) {
      backup.checkKeysExist(
          BackupKeys.getBlobPrefix(key), ObjectVersion.read(backup, key, item).listStoredKeys());
    }

    @Override
    public Map<String, String> listLossKeys(Generation generation) {
      return generation.lossKeys();
    }

    @Override
    public boolean canShareItems() {
      return true;
    }
  }
}
