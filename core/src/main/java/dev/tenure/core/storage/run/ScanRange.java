package dev.tenure.core.storage.run;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The keys from {@code startKey} up to, not including, {@code endKey}, and their order. Keys are
 * compared as unsigned bytes, and none starts with 0xff.
 */
public record ScanRange(byte[] startKey, byte[] endKey, boolean isDescending) {
  /** Every entry of a layer, also the one at the end of an unbounded deletion. */
  static final ScanRange ALL_ENTRIES = new ScanRange(new byte[0], new byte[] {-1, 0}, false);

  /** A null {@code endKey} is unbounded. */
  public static ScanRange create(byte[] startKey, byte @Nullable [] endKey, boolean isDescending) {
    return new ScanRange(startKey, endKey == null ? new byte[] {-1} : endKey, isDescending);
  }

  /** Compares two keys in the order of the scan. */
  int compareKeys(byte[] first, byte[] second) {
    return isDescending
        ? Arrays.compareUnsigned(second, first)
        : Arrays.compareUnsigned(first, second);
  }

  /** Whether the scan ends before it reaches {@code key}. */
  boolean endsBefore(byte[] key) {
    return isDescending
        ? Arrays.compareUnsigned(key, startKey) < 0
        : Arrays.compareUnsigned(key, endKey) >= 0;
  }
}
