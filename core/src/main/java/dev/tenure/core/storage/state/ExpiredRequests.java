package dev.tenure.core.storage.state;

import dev.tenure.api.Position;
import dev.tenure.core.model.Sha256;
import dev.tenure.wire.ByteReader;
import java.util.Arrays;

/**
 * The fingerprints of idempotency keys whose responses have expired, so that a late repeat is not
 * applied again (R16). The first byte of a key's SHA-256 selects one of 256 partitions, and the
 * next eight are its fingerprint.
 *
 * <p>Invariant: a partition holds its latest 256 fingerprints, newest first, which bounds the table
 * at 512 KiB. {@link ExpiredRequestArchive} keeps earlier ones.
 */
final class ExpiredRequests {
  static final int FINGERPRINT_BYTES = 8;
  private static final int MAX_PARTITION_BYTES = 256 * FINGERPRINT_BYTES;

  private ExpiredRequests() {}

  /** {@code requestKey} is a key of {@link HostTable#REQUESTS}. Returns its partition. */
  static byte add(Tree tree, byte[] requestKey, Position position) {
    byte[] digest = Sha256.computeDigest(requestKey);
    byte[] previous = getPartition(tree, digest[0]);
    var next = new byte[Math.min(previous.length + FINGERPRINT_BYTES, MAX_PARTITION_BYTES)];
    System.arraycopy(digest, 1, next, 0, FINGERPRINT_BYTES);
    System.arraycopy(previous, 0, next, FINGERPRINT_BYTES, next.length - FINGERPRINT_BYTES);
    tree.put(createPartitionKey(digest[0]), next, position);
    return digest[0];
  }

  static boolean contains(Tree tree, byte[] requestKey) {
    byte[] digest = Sha256.computeDigest(requestKey);
    byte[] partition = getPartition(tree, digest[0]);
    return findFingerprint(partition, digest, 1) >= 0
        || (partition.length == MAX_PARTITION_BYTES
            && findFingerprint(ExpiredRequestArchive.getCopy(tree, digest[0]), digest, 1) >= 0);
  }

  /** Returns where {@code fingerprints} has the one at {@code offset} of {@code source}, or -1. */
  static int findFingerprint(byte[] fingerprints, byte[] source, int offset) {
    for (int start = 0; start < fingerprints.length; start += FINGERPRINT_BYTES) {
      if (Arrays.equals(
          fingerprints,
          start,
          start + FINGERPRINT_BYTES,
          source,
          offset,
          offset + FINGERPRINT_BYTES)) {
        return start;
      }
    }
    return -1;
  }

  /** Returns the fingerprint that a partition holds for {@code hostKey}. */
  static long computeFingerprint(byte[] hostKey) {
    return new ByteReader(Sha256.computeDigest(hostKey), 1, FINGERPRINT_BYTES).readLong();
  }

  static boolean isValidPartition(byte[] partition) {
    return partition.length % FINGERPRINT_BYTES == 0 && partition.length <= MAX_PARTITION_BYTES;
  }

  static byte[] getPartition(Tree tree, byte partition) {
    Object value = tree.get(createPartitionKey(partition));
    return value == null ? HostTable.NO_BYTES : StoredValue.toBytes(value);
  }

  static byte[] createPartitionKey(byte partition) {
    return HostTable.EXPIRED_REQUESTS.createKey(new byte[] {partition});
  }
}
