package dev.tenure.wire;

/** One storage operation in a {@link ServerFrame.Change}. */
public sealed interface ChangeOperation {
  record Put(String key, byte[] value) implements ChangeOperation {}

  /** Appends {@code suffix} to the value; an absent key counts as an empty value. */
  record Append(String key, byte[] suffix) implements ChangeOperation {}

  record Delete(String key) implements ChangeOperation {}

  /**
   * Deletes the keys from {@code fromKey} inclusive to {@code toKey} exclusive. An empty {@code
   * toKey} means no upper bound.
   */
  record DeleteRange(String fromKey, String toKey) implements ChangeOperation {}
}
