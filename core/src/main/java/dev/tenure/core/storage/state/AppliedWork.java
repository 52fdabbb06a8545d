package dev.tenure.core.storage.state;

import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the deleted objects of one name have applied, so that a repeat does not apply to their
 * successor (R16). It holds fingerprints of host table keys and message numbers, and no name,
 * payload or answer.
 *
 * <p>Invariant: it is immutable, and its entries ascend by fingerprint. Thread: any.
 */
public final class AppliedWork {
  public static final AppliedWork NONE = new AppliedWork(HostTable.NO_BYTES);

  /** One name may use the memory budget divided by this, because a head write copies it thrice. */
  public static final int BUDGET_DIVISOR = 10;

  /** Its entry has the time of the last record that a deletion could not read. */
  static final byte[] GAP_KEY = HostTable.SYSTEM.createKey("applied-work-gap");

  /** Covers a request's transit, and a difference of clocks. */
  private static final long GAP_MARGIN_MILLIS = 60_000;

  private static final int BLOCK_ENTRY_COUNT = 64;

  /**
   * One sender, client or idempotency key.
   *
   * @param deletionMillis the time of the deletion that added the entry
   * @param expires false for a sender, whose outbox may repeat a message after any time
   * @param value a sender's inbox entry, a client's last number, or empty
   */
  record Entry(long fingerprint, long deletionMillis, boolean expires, byte[] value) {
    private static final int EXPIRES = 1;

    /** Format 4 follows this kind with a hash of the sender, which is skipped. */
    private static final int HAS_SENDER = 2;

    void write(ByteWriter writer) {
      writer.writeLong(fingerprint).writeVarint(deletionMillis);
      writer.writeBoolean(expires).writeBytes(value);
    }

    int getEncodedBytes() {
      int varintBytes =
          ByteWriter.getVarintSize(deletionMillis) + ByteWriter.getVarintSize(value.length);
      return Long.BYTES + 1 + varintBytes + value.length;
    }

    static Entry read(ByteReader reader) {
      long fingerprint = reader.readLong();
      long deletionMillis = reader.readVarint();
      int kind = reader.readByte();
      if (kind > HAS_SENDER) {
        throw new MalformedDataException("unknown kind of applied work: " + kind);
      }
      if (kind == HAS_SENDER) {
        reader.readLong();
      }
      return new Entry(fingerprint, deletionMillis, kind == EXPIRES, reader.readBytes());
    }
  }

  private final byte[] encoded;
  private final int entryCount;
  private final int hashCode;

  /** The offset of the first entry of each block of {@link #BLOCK_ENTRY_COUNT}. */
  private final int[] blockOffsets;

  private final long[] blockFingerprints;

  AppliedWork(byte[] encoded) {
    this.encoded = encoded;
    IntStream.Builder starts = IntStream.builder();
    int index = 0;
    long previous = 0;
    for (var reader = new ByteReader(encoded); reader.hasRemaining(); index++) {
      if (index % BLOCK_ENTRY_COUNT == 0) {
        starts.add(reader.getIndex());
      }
      long fingerprint = Entry.read(reader).fingerprint();
      if (index > 0 && previous >= fingerprint) {
        throw new MalformedDataException("applied work is not sorted at index " + index);
      }
      previous = fingerprint;
    }
    entryCount = index;
    hashCode = Arrays.hashCode(encoded);
    blockOffsets = starts.build().toArray();
    blockFingerprints =
        Arrays.stream(blockOffsets).mapToLong(offset -> openReader(offset).readLong()).toArray();
  }

  public static AppliedWork read(ByteReader reader) {
    return new AppliedWork(reader.readBytes());
  }

  public void write(ByteWriter writer) {
    writer.writeBytes(encoded);
  }

  public boolean isEmpty() {
    return encoded.length == 0;
  }

  /** Returns a positive hash of the content, which witnesses store. */
  public long getDigest() {
    return Integer.toUnsignedLong(hashCode) + 1;
  }

  /** Includes one copy, for the encoded head or the tombstone that is being written. */
  public long getHeapBytes() {
    return 2L * encoded.length;
  }

  /** Returns the time until which the unexpired clients and keys exceed {@code maxBytes}, or 0. */
  public long computeExcessEndMillis(long maxBytes) {
    if (encoded.length <= maxBytes) {
      return 0;
    }
    var bytesByMillis = new TreeMap<Long, Integer>();
    streamEntries()
        .filter(Entry::expires)
        .forEach(
            entry ->
                bytesByMillis.merge(entry.deletionMillis(), entry.getEncodedBytes(), Integer::sum));
    long byteCount = 0;
    for (Map.Entry<Long, Integer> deletion : bytesByMillis.descendingMap().entrySet()) {
      byteCount += deletion.getValue();
      if (byteCount > maxBytes) {
        return deletion.getKey() + Deduplication.LIFETIME_MILLIS;
      }
    }
    return 0;
  }

  public boolean hasIdempotencyKey(String principal, String key) {
    return !isEmpty() && findValue(HostTable.REQUESTS.createKey(principal, key)) != null;
  }

  /** Returns the number of the client's last message, or 0. */
  public long getLastNumber(String principal, String clientId) {
    byte[] value = isEmpty() ? null : findValue(HostTable.CLIENTS.createKey(principal, clientId));
    return value == null ? 0 : new ByteReader(value).readVarint();
  }

  /** Returns the last value of the system key {@code inboxKey}. */
  public byte @Nullable [] findInboxEntry(String inboxKey) {
    return isEmpty() ? null : findValue(HostTable.SYSTEM.createKey(inboxKey));
  }

  /**
   * Whether unlisted work that was first sent at {@code sentMillis} may have applied in records
   * that a deletion could not read.
   */
  public boolean mayOmitWork(long sentMillis, long nowMillis) {
    byte[] value = isEmpty() ? null : findValue(GAP_KEY);
    if (value == null) {
      return false;
    }
    long endMillis = new ByteReader(value).readVarint();
    return sentMillis <= endMillis + GAP_MARGIN_MILLIS
        && nowMillis <= endMillis + Deduplication.LIFETIME_MILLIS;
  }

  Stream<Entry> streamEntries() {
    ByteReader reader = openReader(0);
    return IntStream.range(0, entryCount).mapToObj(_ -> Entry.read(reader));
  }

  private byte @Nullable [] findValue(byte[] hostKey) {
    long fingerprint = ExpiredRequests.computeFingerprint(hostKey);
    int index = Arrays.binarySearch(blockFingerprints, fingerprint);
    ByteReader reader = openReader(blockOffsets[index >= 0 ? index : Math.max(0, -index - 2)]);
    while (reader.hasRemaining()) {
      Entry entry = Entry.read(reader);
      if (entry.fingerprint() >= fingerprint) {
        return entry.fingerprint() == fingerprint ? entry.value() : null;
      }
    }
    return null;
  }

  ByteReader openReader(int offset) {
    return new ByteReader(encoded, offset, encoded.length - offset);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof AppliedWork work && Arrays.equals(encoded, work.encoded);
  }

  @Override
  public int hashCode() {
    return hashCode;
  }

  @Override
  public String toString() {
    return "AppliedWork[entryCount=" + entryCount + "]";
  }
}
