package dev.tenure.core.storage.state;

import dev.tenure.api.Position;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.Limits;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes and expires the deduplication tables of one {@link ObjectState} (R16).
 *
 * <p>Entries age on the object's own clock, which each record advances by the time since the record
 * before it, but by at most one period. A wall clock that jumps ahead therefore expires nothing
 * early, and an entry lives for at least {@link #LIFETIME_MILLIS}.
 *
 * <p>Invariant: expiry is a function of the state and the record alone, so a replay agrees with the
 * owner. Each entry has exactly one key in the expiry index.
 */
public final class Deduplication {
  public static final long LIFETIME_MILLIS = Limits.DEDUPLICATION_LIFETIME.toMillis();

  /** A client that resends for longer than this may have outlived its deduplication state. */
  public static final long MAX_SAFE_RESEND_AGE_MILLIS = LIFETIME_MILLIS / 2;

  private static final long PERIOD_MILLIS = Duration.ofHours(1).toMillis();
  private static final long LIFETIME_PERIODS = LIFETIME_MILLIS / PERIOD_MILLIS;

  /** Bounds the work of one record. A record normally adds at most one entry. */
  private static final int MAX_EXPIRED_PER_RECORD = 8;

  private final Tree tree;
  private final Object lineage;

  /** A lower bound of the periods in the expiry index. */
  private long oldestPeriod;

  /** Those of {@link ExpiredRequests} since the last {@link #takeArchiveUpdates}. */
  private @Nullable BitSet changedPartitions;

  private @Nullable String cachedPrincipal;
  private @Nullable String cachedClientId;
  private byte[] cachedClientKey = HostTable.NO_BYTES;

  Deduplication(Tree tree, Object lineage) {
    this.tree = tree;
    this.lineage = lineage;
  }

  /**
   * Returns the time of the record after one with {@code previousTimeMillis}. If it went back with
   * an owner's clock, each return to an owner that is ahead would age the entries again. It does go
   * back by more than a lifetime, so that one wrong time cannot stop expiry for years.
   */
  public static long selectRecordMillis(long previousTimeMillis, long nowMillis) {
    return previousTimeMillis - nowMillis > LIFETIME_MILLIS
        ? nowMillis
        : Math.max(previousTimeMillis, nowMillis);
  }

  static long advanceClock(long clockMillis, long previousTimeMillis, long timeMillis) {
    return clockMillis + Math.clamp(timeMillis - previousTimeMillis, 0, PERIOD_MILLIS);
  }

  /** Consecutive calls usually name the same client, and then allocate nothing. */
  byte[] getClientKey(String principal, String clientId) {
    if (!clientId.equals(cachedClientId) || !principal.equals(cachedPrincipal)) {
      cachedClientKey = HostTable.CLIENTS.createKey(principal, clientId);
      cachedPrincipal = principal;
      cachedClientId = clientId;
    }
    return cachedClientKey;
  }

  void addMessage(
      String principal, Operation.ClientMessage message, Position position, long clockMillis) {
    byte[] key = getClientKey(principal, message.clientId());
    ClientWindow window = tree.get(key) instanceof ClientWindow found ? found : ClientWindow.EMPTY;
    long period = clockMillis / PERIOD_MILLIS;
    if (period != window.getPeriod()) {
      tree.remove(HostTable.EXPIRY_INDEX.createKey(window.getPeriod(), key));
      addToIndex(period, key, position);
    }
    var outcome = new StoredOutcome(position, message.outcome());
    tree.put(key, window.add(message, outcome, period, lineage), position);
  }

  /** The first response to a key stays, because every repeat must get that one. */
  void addRequest(
      String principal, Operation.IdempotentRequest request, Position position, long clockMillis) {
    byte[] key = HostTable.REQUESTS.createKey(principal, request.key());
    if (tree.get(key) == null) {
      addToIndex(clockMillis / PERIOD_MILLIS, key, position);
      tree.put(key, request.response(), position);
    }
  }

  void expireEntries(long clockMillis, Position position) {
    long currentPeriod = clockMillis / PERIOD_MILLIS;
    for (int count = 0;
        count < MAX_EXPIRED_PER_RECORD && currentPeriod - oldestPeriod > LIFETIME_PERIODS;
        count++) {
      TreeScanner scanner = HostTable.EXPIRY_INDEX.openScanner(tree);
      if (!scanner.advance()) {
        oldestPeriod = currentPeriod;
        return;
      }
      byte[] indexKey = scanner.getKey();
      oldestPeriod = new ByteReader(indexKey, 1, Long.BYTES).readLong();
      if (currentPeriod - oldestPeriod > LIFETIME_PERIODS) {
        tree.remove(indexKey);
        byte[] key = Arrays.copyOfRange(indexKey, HostTable.NUMBER_END, indexKey.length);
        tree.remove(key);
        if (key[0] == HostTable.REQUESTS.getTag()) {
          if (changedPartitions == null) {
            changedPartitions = new BitSet();
          }
          changedPartitions.set(Byte.toUnsignedInt(ExpiredRequests.add(tree, key, position)));
        }
      }
    }
  }

  List<Operation> takeArchiveUpdates() {
    BitSet partitions = changedPartitions;
    changedPartitions = null;
    return partitions == null
        ? List.of()
        : partitions.stream()
            .<Operation>mapToObj(index -> ExpiredRequestArchive.createUpdate(tree, (byte) index))
            .filter(Objects::nonNull)
            .toList();
  }

  private void addToIndex(long period, byte[] key, Position position) {
    tree.put(HostTable.EXPIRY_INDEX.createKey(period, key), HostTable.NO_BYTES, position);
  }
}
