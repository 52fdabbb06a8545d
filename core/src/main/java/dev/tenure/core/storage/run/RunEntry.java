package dev.tenure.core.storage.run;

import dev.tenure.api.Position;

/**
 * What one layer says about a key, and about the keys between it and the layer's previous entry.
 * The deletion of a range is a DELETE of its start, and an entry at its end that follows a deleted
 * gap. Ranges thus need no memory of their own, and are merged like keys.
 *
 * @param position that of the last write of a PUT or a PATCH
 * @param value the value of a PUT, or an encoded {@link Patch}
 * @param followsDeletedGap whether the older layers' keys between the previous entry and this one
 *     are deleted. In a descending scan, the previous entry has the higher key.
 */
public record RunEntry(
    byte[] key, Kind kind, Position position, Slice value, boolean followsDeletedGap) {
  /** Blocks store the ordinals. */
  public enum Kind {
    PUT,
    DELETE,
    PATCH,
    /** Leaves its key as the older layers have it, and only ends a deleted gap. */
    BOUNDARY
  }

  public static RunEntry createMarker(byte[] key, Kind kind, boolean followsDeletedGap) {
    return new RunEntry(key, kind, Position.START, Slice.EMPTY, followsDeletedGap);
  }
}
