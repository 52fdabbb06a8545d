package dev.tenure.core.storage.state;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Longer copies of the partitions of {@link ExpiredRequests}, because a request with a deferred
 * answer takes three fingerprints. A replay must fill the partitions as every earlier release did,
 * so the owner logs these copies as system entries.
 *
 * <p>Invariant: a copy has at most 640 fingerprints, newest first, and is updated before its
 * partition drops one that it lacks.
 */
final class ExpiredRequestArchive {
  static final String KEY_PREFIX = "expired-requests/";

  private static final int FINGERPRINT_BYTES = ExpiredRequests.FINGERPRINT_BYTES;
  private static final int MAX_COPY_BYTES = 640 * FINGERPRINT_BYTES;

  /** Leaves room for 64 fingerprints that expire before the update is logged. */
  private static final int MAX_UNCOPIED_BYTES = 192 * FINGERPRINT_BYTES;

  private ExpiredRequestArchive() {}

  static byte[] getCopy(Tree tree, byte partition) {
    Object value = tree.get(HostTable.SYSTEM.createKey(formatKey(partition)));
    return value == null ? HostTable.NO_BYTES : StoredValue.toBytes(value);
  }

  /** Returns null if no update of {@code partition} is due. */
  static Operation.@Nullable SystemPut createUpdate(Tree tree, byte partition) {
    byte[] latest = ExpiredRequests.getPartition(tree, partition);
    if (latest.length < MAX_UNCOPIED_BYTES) {
      return null;
    }
    byte[] copy = getCopy(tree, partition);
    int offset = copy.length == 0 ? -1 : ExpiredRequests.findFingerprint(latest, copy, 0);
    int uncopiedBytes = offset < 0 ? latest.length : offset;
    if (uncopiedBytes < MAX_UNCOPIED_BYTES) {
      return null;
    }
    byte[] updated = Arrays.copyOf(latest, Math.min(uncopiedBytes + copy.length, MAX_COPY_BYTES));
    System.arraycopy(copy, 0, updated, uncopiedBytes, updated.length - uncopiedBytes);
    return new Operation.SystemPut(formatKey(partition), updated);
  }

  private static String formatKey(byte partition) {
    return KEY_PREFIX + HexFormat.of().toHexDigits(partition);
  }
}
