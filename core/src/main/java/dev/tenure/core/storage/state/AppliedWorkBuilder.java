package dev.tenure.core.storage.state;

import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Adds what an object has applied to the {@link AppliedWork} of its predecessors. Its input comes
 * in the order of the history, because a later entry replaces an earlier one.
 *
 * <p>Invariant: entries stay encoded, apart from the one partition that is being sorted.
 *
 * <p>Thread: one at a time.
 */
public final class AppliedWorkBuilder {
  /** The latest entries stay beyond their lifetime, as many as in {@link ExpiredRequests}. */
  static final int MAX_EXPIRED_COUNT = 1 << 16;

  /** Leaves room for the rest of a head, whose limit is 64 MiB. */
  public static final int MAX_BYTES = 56 << 20;

  private static final int MIN_COMPACTION_BYTES = 4 << 10;

  private final AppliedWork earlier;
  private final String inboxPrefix;
  private final long nowMillis;

  /** The added entries, by the signed first byte of their fingerprints. */
  private final Map<Long, Partition> partitions = new TreeMap<>();

  /** {@code inboxPrefix} starts the system keys that record the messages of a sender. */
  public AppliedWorkBuilder(AppliedWork earlier, String inboxPrefix, long nowMillis) {
    this.inboxPrefix = inboxPrefix;
    this.nowMillis = Math.max(0, nowMillis);
    this.earlier = earlier;
  }

  public AppliedWorkBuilder addState(StateView state) {
    for (var scanner = new TreeScanner(state.hostTables, HostTable.NO_BYTES, null, false);
        scanner.advance(); ) {
      addHostEntry(scanner.getKey(), scanner.getBytes());
    }
    return this;
  }

  public void addRecord(WriteRecord record) {
    String principal = record.principal();
    for (Operation operation : record.operations()) {
      switch (operation) {
        case Operation.ClientMessage message ->
            addClient(HostTable.CLIENTS.createKey(principal, message.clientId()), message.number());
        case Operation.IdempotentRequest request ->
            addHostEntry(
                HostTable.REQUESTS.createKey(principal, request.key()), HostTable.NO_BYTES);
        case Operation.SystemPut(String key, byte[] value) ->
            addHostEntry(HostTable.SYSTEM.createKey(key), value);
        case Operation.ExpiredRequestPartition(byte partition, byte[] fingerprints) ->
            addHostEntry(ExpiredRequests.createPartitionKey(partition), fingerprints);
        default -> {}
      }
    }
  }

  /** Adds the clients and keys of {@code work}, and with {@code includesSenders} its messages. */
  public AppliedWorkBuilder addWork(AppliedWork work, boolean includesSenders) {
    work.streamEntries()
        .filter(entry -> includesSenders || entry.expires())
        .forEach(this::addEntry);
    return this;
  }

  /**
   * Notes that records up to {@code endMillis} are unreadable. Calls are in the order of the
   * history.
   */
  public void addGap(long endMillis) {
    addExpiringEntry(
        ExpiredRequests.computeFingerprint(AppliedWork.GAP_KEY),
        new ByteWriter().writeVarint(endMillis).toByteArray());
  }

  public AppliedWork build() {
    var quotas =
        new TreeMap<Group, Quota>(
            Comparator.comparing(Group::isExpired)
                .thenComparingLong(group -> -group.deletionMillis()));
    visitMergedEntries(
        entry -> {
          Quota quota = quotas.computeIfAbsent(getGroup(entry), _ -> new Quota());
          quota.entryCount++;
          quota.byteCount += entry.getEncodedBytes();
        });
    int byteCount = limitQuotas(quotas);
    var writer = new ByteWriter(byteCount);
    visitMergedEntries(
        entry -> {
          Quota quota = Objects.requireNonNull(quotas.get(getGroup(entry)));
          quota.byteCount -= entry.getEncodedBytes();
          if (quota.byteCount >= 0) {
            entry.write(writer);
          }
        });
    return new AppliedWork(writer.size() == byteCount ? writer.getBuffer() : writer.toByteArray());
  }

  /** Takes an entry of a {@link HostTable} in the form that a snapshot stores. */
  void addHostEntry(byte[] key, byte[] value) {
    switch (new ByteReader(key).readEnum(HostTable.values())) {
      case CLIENTS -> addClient(key, ClientWindow.decode(value).getLastNumber());
      case REQUESTS ->
          addExpiringEntry(ExpiredRequests.computeFingerprint(key), HostTable.NO_BYTES);
      case EXPIRED_REQUESTS -> addFingerprints(value);
      case SYSTEM -> {
        String systemKey = Keys.decode(key, 1);
        if (systemKey.startsWith(inboxPrefix)) {
          addEntry(
              new AppliedWork.Entry(
                  ExpiredRequests.computeFingerprint(key), nowMillis, false, value));
        } else if (systemKey.startsWith(ExpiredRequestArchive.KEY_PREFIX)) {
          addFingerprints(value);
        }
      }
      case EXPIRY_INDEX, ALARM_TIMES, ALARMS, OUTBOX, OUTBOX_COUNTER -> {}
    }
  }

  private void addFingerprints(byte[] fingerprints) {
    for (var reader = new ByteReader(fingerprints); reader.hasRemaining(); ) {
      addExpiringEntry(reader.readLong(), HostTable.NO_BYTES);
    }
  }

  private void addClient(byte[] key, long lastNumber) {
    byte[] value = new ByteWriter().writeVarint(lastNumber).toByteArray();
    addExpiringEntry(ExpiredRequests.computeFingerprint(key), value);
  }

  private void addExpiringEntry(long fingerprint, byte[] value) {
    addEntry(new AppliedWork.Entry(fingerprint, nowMillis, true, value));
  }

  private void addEntry(AppliedWork.Entry entry) {
    partitions
        .computeIfAbsent(entry.fingerprint() >> (Long.SIZE - Byte.SIZE), _ -> new Partition())
        .addEntry(entry);
  }

  /** Visits the latest entry of each fingerprint, in ascending order. */
  private void visitMergedEntries(Consumer<AppliedWork.Entry> visitor) {
    ByteReader reader = earlier.openReader(0);
    AppliedWork.Entry next = readNextEntry(reader);
    for (Partition partition : partitions.values()) {
      for (AppliedWork.Entry added : partition.sortEntries()) {
        while (next != null && next.fingerprint() <= added.fingerprint()) {
          if (next.fingerprint() < added.fingerprint()) {
            visitor.accept(next);
          }
          next = readNextEntry(reader);
        }
        visitor.accept(added);
      }
    }
    for (; next != null; next = readNextEntry(reader)) {
      visitor.accept(next);
    }
  }

  private static AppliedWork.@Nullable Entry readNextEntry(ByteReader reader) {
    return reader.hasRemaining() ? AppliedWork.Entry.read(reader) : null;
  }

  /** Lowers {@code quotas}, which descend by priority, to what is retained, and returns the sum. */
  private static int limitQuotas(Map<Group, Quota> quotas) {
    long byteCount = 0;
    long expiredCount = 0;
    for (Map.Entry<Group, Quota> group : quotas.entrySet()) {
      Quota quota = group.getValue();
      quota.byteCount =
          expiredCount >= MAX_EXPIRED_COUNT ? 0 : Math.min(quota.byteCount, MAX_BYTES - byteCount);
      byteCount += quota.byteCount;
      expiredCount += group.getKey().isExpired() ? quota.entryCount : 0;
    }
    return (int) byteCount;
  }

  private Group getGroup(AppliedWork.Entry entry) {
    return new Group(
        entry.expires() && nowMillis - entry.deletionMillis() > Deduplication.LIFETIME_MILLIS,
        entry.deletionMillis());
  }

  /** The entries of one deletion have no order, so they expire together. */
  private record Group(boolean isExpired, long deletionMillis) {}

  private static final class Quota {
    long entryCount;
    long byteCount;
  }

  /** Encoded entries in their order of arrival. Replaced ones are dropped when its size doubles. */
  private static final class Partition {
    private final ByteWriter encoded = new ByteWriter();
    private int compactionBytes = MIN_COMPACTION_BYTES;

    void addEntry(AppliedWork.Entry entry) {
      entry.write(encoded);
      if (encoded.size() > compactionBytes) {
        List<AppliedWork.Entry> entries = sortEntries();
        encoded.truncate(0);
        entries.forEach(each -> each.write(encoded));
        compactionBytes = Math.max(MIN_COMPACTION_BYTES, 2 * encoded.size());
      }
    }

    List<AppliedWork.Entry> sortEntries() {
      var entries = new TreeMap<Long, AppliedWork.Entry>();
      var reader = new ByteReader(encoded.getBuffer(), 0, encoded.size());
      while (reader.hasRemaining()) {
        AppliedWork.Entry entry = AppliedWork.Entry.read(reader);
        entries.put(entry.fingerprint(), entry);
      }
      return List.copyOf(entries.values());
    }
  }
}
