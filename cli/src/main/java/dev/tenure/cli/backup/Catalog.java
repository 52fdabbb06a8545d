package dev.tenure.cli.backup;

import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.scan.ObjectScan;
import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;

/**
 * The cut of one generation: each object, tombstones included, with its position and its {@link
 * ObjectVersion}.
 *
 * <p>Thread: any.
 */
final class Catalog {
  private static final int PART_ENTRY_COUNT = 100_000;
  private static final Envelope ENVELOPE = new Envelope("catalog part", "TNBG", 16 << 20);

  /**
   * One object.
   *
   * @param headVersion the {@link ObjectScan#computeReleasedVersion} of the cluster's head, if that
   *     ends at {@code position}; otherwise {@link ObjectScan#NO_VERSION}
   * @param generation the one that uploaded the version, whose key has {@code nonce}
   */
  record Item(Position position, long headVersion, long generation, long nonce) {}

  private final NavigableMap<ObjectKey, Item> items =
      new ConcurrentSkipListMap<>(
          Comparator.comparing(ObjectKey::high, Long::compareUnsigned)
              .thenComparing(ObjectKey::low, Long::compareUnsigned));

  /** Throws a {@link BucketSession.HistoryException} if a part is missing or damaged. */
  static Catalog read(BucketSession backup, Generation generation) {
    return read(
        backup,
        generation,
        ENVELOPE,
        reader ->
            new Item(
                reader.readPosition(), reader.readLong(), reader.readVarint(), reader.readLong()));
  }

  static Catalog read(
      BucketSession backup,
      Generation generation,
      Envelope envelope,
      Function<ByteReader, Item> itemReader) {
    var catalog = new Catalog();
    for (String key : generation.catalogKeys()) {
      ByteReader reader = backup.readRequiredKey(key, stored -> envelope.unwrap(key, stored));
      while (reader.hasRemaining()) {
        catalog.items.put(ObjectKey.read(reader), itemReader.apply(reader));
      }
    }
    return catalog;
  }

  /** Returns the items in the order of their head keys. */
  NavigableMap<ObjectKey, Item> getItems() {
    return items;
  }

  /** Uploads at least one part under new keys, and returns those. */
  List<String> write(BucketSession backup, long generation) {
    var keys = new ArrayList<String>();
    var entries = items.entrySet().iterator();
    do {
      var writer = new ByteWriter();
      for (int count = 0; count < PART_ENTRY_COUNT && entries.hasNext(); count++) {
        Map.Entry<ObjectKey, Item> entry = entries.next();
        Item item = entry.getValue();
        entry.getKey().write(writer);
        writer.writePosition(item.position()).writeLong(item.headVersion());
        writer.writeVarint(item.generation()).writeLong(item.nonce());
      }
      keys.add(BackupKeys.createCatalogKey(generation));
      backup.writeKey(keys.getLast(), null, ENVELOPE.wrap(writer));
    } while (entries.hasNext());
    return keys;
  }
}
