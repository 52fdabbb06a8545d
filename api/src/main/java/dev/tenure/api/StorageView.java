package dev.tenure.api;

import java.util.Optional;

/** A readable ordered map from string to bytes. Returned arrays are the caller's own. */
public interface StorageView {
  Optional<byte[]> get(String key);

  default <T> Optional<T> get(String key, Codec<T> codec) {
    return get(key).map(codec::decode);
  }

  boolean containsKey(String key);

  /** Returns the position of the last write to {@code key}, if the key exists. */
  Optional<Position> getPosition(String key);

  /** Iterates lazily, in ascending order, over the keys that start with {@code prefix}. */
  default Iterable<Entry> list(String prefix) {
    return list(KeyRange.withPrefix(prefix));
  }

  /** Iterates lazily in ascending order. The handler may write while it iterates. */
  Iterable<Entry> list(KeyRange range);

  /** Iterates lazily in descending order. The handler may write while it iterates. */
  Iterable<Entry> listDescending(KeyRange range);

  long getKeyCount();

  /** Returns the size that counts against the limit of an object's state. */
  long getSizeBytes();

  /** A key, its value and the position of its last write. */
  record Entry(String key, byte[] value, Position position) {}
}
