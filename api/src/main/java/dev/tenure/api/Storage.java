package dev.tenure.api;

/**
 * An object's durable state. Reads see the current transaction's writes. Values are copied. A write
 * beyond a limit throws {@link RefusedException}.
 */
public interface Storage extends StorageView {
  void put(String key, byte[] value);

  default <T> void put(String key, T value, Codec<T> codec) {
    put(key, codec.encode(value));
  }

  /** Extends or creates a value. Only {@code suffix} is logged and sent to subscribers. */
  void append(String key, byte[] suffix);

  /** Removes {@code key}, and returns whether it existed. */
  boolean delete(String key);

  void deleteRange(KeyRange range);
}
