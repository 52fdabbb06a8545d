package dev.tenure.core.storage.run;

import dev.tenure.core.bucket.Envelope;

/**
 * The filter of one block's keys, with about 1% of false positives. An empty one passes every key.
 * Its hash is part of the stored format.
 */
final class BloomFilter {
  private static final int BITS_PER_KEY = 10;
  private static final int PROBE_COUNT = 7;
  private static final int MIN_BYTES = 8;
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  private BloomFilter() {}

  static byte[] create(int keyCount) {
    return new byte[Math.max(MIN_BYTES, Math.ceilDiv(keyCount * BITS_PER_KEY, Byte.SIZE))];
  }

  static int hashKey(byte[] key) {
    return Envelope.computeChecksum(key, 0, key.length);
  }

  static void addKey(byte[] filter, int keyHash) {
    long state = keyHash;
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      state = advanceState(state);
      int bitIndex = selectBit(state, filter.length);
      filter[bitIndex >>> 3] |= (byte) (1 << (bitIndex & 7));
    }
  }

  static boolean mayContain(Slice filter, int keyHash) {
    long state = keyHash;
    for (int probe = 0; probe < PROBE_COUNT && filter.length() > 0; probe++) {
      state = advanceState(state);
      int bitIndex = selectBit(state, filter.length());
      if ((filter.array()[filter.offset() + (bitIndex >>> 3)] & (1 << (bitIndex & 7))) == 0) {
        return false;
      }
    }
    return true;
  }

  /** Double hashing would repeat bits in a filter of a few bytes. */
  private static long advanceState(long state) {
    return (state ^ (state >>> 29) ^ 1) * MULTIPLIER;
  }

  private static int selectBit(long state, int byteCount) {
    return (int) (((state >>> 32) * byteCount * Byte.SIZE) >>> 32);
  }
}
