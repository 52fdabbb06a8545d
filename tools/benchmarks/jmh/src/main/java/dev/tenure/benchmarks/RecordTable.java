package dev.tenure.benchmarks;

import dev.tenure.core.storage.state.Entry;
import dev.tenure.core.storage.state.Operation;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * A reference for a state of records with 200 bytes, half random and half text. A value is one
 * record, or a database page of several. It keeps only each record's version.
 */
final class RecordTable {
  static final int RECORD_BYTES = 200;
  private static final int RANDOM_BYTES = 96;
  private static final byte[] TEXT =
      "{\"type\":\"stroke\",\"color\":\"#1f6feb\",\"width\":2,\"opacity\":1,\"layer\":\"main\",\"locked\":false,\"points\":[0,0,0]}"
          .getBytes(StandardCharsets.US_ASCII);

  final int keyCount;
  private final int recordsPerValue;
  private final int[] versions;

  RecordTable(long byteCount, int recordsPerValue) {
    this.recordsPerValue = recordsPerValue;
    this.keyCount = (int) (byteCount / RECORD_BYTES / recordsPerValue);
    this.versions = new int[keyCount * recordsPerValue];
  }

  static String createKey(int keyIndex) {
    return Operation.DATABASE_PREFIX + HexFormat.of().toHexDigits(keyIndex);
  }

  Operation createPut(int keyIndex) {
    return new Operation.Put(createKey(keyIndex), createValue(keyIndex));
  }

  /** Chooses a record evenly, or by Zipf's law with the busy records spread over all keys. */
  int drawRecord(SplittableRandom random, boolean isUneven) {
    long rank = (long) Math.pow(versions.length, random.nextDouble());
    return isUneven
        ? (int) (rank * 2_654_435_761L % versions.length)
        : random.nextInt(versions.length);
  }

  int getKeyIndex(int recordIndex) {
    return recordIndex / recordsPerValue;
  }

  Operation updateRecord(int recordIndex) {
    versions[recordIndex]++;
    if (recordsPerValue == 1) {
      return createPut(recordIndex);
    }
    var bytes = ByteBuffer.allocate(RECORD_BYTES);
    writeRecord(bytes, recordIndex);
    long offset = (long) (recordIndex % recordsPerValue) * RECORD_BYTES;
    return new Operation.Overwrite(createKey(getKeyIndex(recordIndex)), offset, bytes.array());
  }

  void checkEntry(int keyIndex, @Nullable Entry entry) {
    if (entry == null
        || !entry.key().equals(createKey(keyIndex))
        || !Arrays.equals(entry.value(), createValue(keyIndex))) {
      throw new IllegalStateException("wrong entry for keyIndex=" + keyIndex);
    }
  }

  private byte[] createValue(int keyIndex) {
    var bytes = ByteBuffer.allocate(recordsPerValue * RECORD_BYTES);
    for (int index = 0; index < recordsPerValue; index++) {
      writeRecord(bytes, keyIndex * recordsPerValue + index);
    }
    return bytes.array();
  }

  private void writeRecord(ByteBuffer bytes, int recordIndex) {
    var random = new SplittableRandom((long) recordIndex << 32 | versions[recordIndex]);
    for (int count = 0; count < RANDOM_BYTES; count += Long.BYTES) {
      bytes.putLong(random.nextLong());
    }
    bytes.put(Arrays.copyOf(TEXT, RECORD_BYTES - RANDOM_BYTES));
  }
}
