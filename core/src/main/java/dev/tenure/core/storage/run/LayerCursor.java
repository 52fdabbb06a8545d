package dev.tenure.core.storage.run;

import org.jspecify.annotations.Nullable;

/** Visits sorted entries in the order of its {@link ScanRange}, which it may pass. */
public interface LayerCursor {
  /** Moves to the first entry from {@code key} on. {@link #loadEntry} does the work. */
  void seek(byte[] key, boolean isInclusive);

  /** Moves past the loaded entry. */
  void skipEntry();

  /** Returns the key of the loaded entry, or else the key that the cursor seeks. */
  byte[] getReachedKey();

  /** After DONE, {@link #getEntry} is the entry at the cursor, or null at the end. */
  Step loadEntry();

  /**
   * After DONE, {@link #getEntry} is what the layer has for {@code key}, or null. For a key in a
   * deleted gap, that is a DELETE. A scan needs a {@link #seek} afterwards.
   */
  Step findEntry(byte[] key);

  /** The session holds the entry's memory until the cursor moves. */
  @Nullable RunEntry getEntry();

  void close();
}
