package dev.tenure.core.object.turn;

import dev.tenure.core.object.model.SystemKeys;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.HostTableSizes;
import dev.tenure.core.storage.state.StateView;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides who may add to an object's deduplication, alarm and outbox tables.
 *
 * <p>Invariant: no principal can use up the room of the others. Beyond the limit lies a reserve of
 * a quarter of it, to which a principal is admitted only while it holds less than what is left.
 * Alarms and the outbox together count as one more principal. If the node's memory is the tighter
 * bound, the reserve is the last of that memory. Answers without a write never get its last
 * quarter, so no number of principals that cannot write locks out those that can.
 *
 * <p>Thread: a turn.
 */
final class HostTableLimit {
  private static final int RESERVE_DIVISOR = 4;

  /** No principal has this name. */
  private static final String SCHEDULE = "";

  /** A decision costs a scan. It lasts this long, or until the tables change by 1/256. */
  private static final long DECISION_LIFETIME_MILLIS = 10_000;

  private static final int CHANGE_DIVISOR = 256;

  private final long budgetBytes;
  private final long limitBytes;
  private final HandlerMemory memory;
  private final Supplier<StateView> state;
  private final LongSupplier turnMillis;
  private @Nullable Map<String, Boolean> decisions;
  private long decisionBytes;
  private long decisionMillis;

  /** The size of the senders' entries, and that of all tables when it was measured. */
  private long inboxBytes;

  private long measuredTableBytes;

  /** Negative until it is computed, which may cost a scan. */
  private long excessEndMillis = -1;

  HostTableLimit(
      long budgetBytes,
      long limitBytes,
      HandlerMemory memory,
      Supplier<StateView> state,
      LongSupplier turnMillis) {
    this.budgetBytes = budgetBytes;
    this.limitBytes = limitBytes;
    this.memory = memory;
    this.state = state;
    this.turnMillis = turnMillis;
  }

  boolean admitsPrincipal(String name) {
    long byteCount = getTableBytes();
    long roomBytes = getRoomBytes();
    long reserveBytes = byteCount / RESERVE_DIVISOR;
    if (!memory.allowsHostTables(byteCount, reserveBytes)) {
      roomBytes = memory.allowsHostTables(byteCount, 0) ? Math.min(roomBytes, reserveBytes) : 0;
    }
    return holdsLessThan(
        name, roomBytes, maxBytes -> HostTableSizes.measurePrincipal(state.get(), name, maxBytes));
  }

  /** The known clients of principals that are not admitted share half of the reserve. */
  boolean admitsOutcomeGrowth(String name) {
    return getRoomBytes() > limitBytes / RESERVE_DIVISOR / 2 || admitsPrincipal(name);
  }

  /** Whether a new client or key may store the answer of a transaction that changes nothing. */
  boolean admitsEntryWithoutWrite() {
    long byteCount = getTableBytes();
    return getRoomBytes() > limitBytes / RESERVE_DIVISOR / 2
        && memory.allowsHostTables(byteCount, byteCount / RESERVE_DIVISOR / 2);
  }

  /** Known clients go on for longer, because their later writes wait behind a refused message. */
  boolean admitsGrowthWithoutWrite() {
    return getRoomBytes() > limitBytes / RESERVE_DIVISOR / 4;
  }

  /**
   * Whether more clients or keys would make the next tombstone too large for this node. {@code
   * beforeDeletion} is the same in every call.
   */
  boolean isAppliedWorkExcessive(AppliedWork beforeDeletion) {
    if (excessEndMillis < 0) {
      excessEndMillis =
          beforeDeletion.computeExcessEndMillis(budgetBytes / AppliedWork.BUDGET_DIVISOR);
    }
    return excessEndMillis > 0 && turnMillis.getAsLong() <= excessEndMillis;
  }

  /** Whether the tables exceed the object's limit, whatever memory the node has. */
  boolean isExceeded() {
    return getExcessBytes() > 0;
  }

  /** Whether there is room for a new alarm or outbox entry. */
  boolean admitsSchedule() {
    return holdsLessThan(
        SCHEDULE,
        getRoomBytes(),
        maxBytes -> HostTableSizes.measureSchedule(state.get(), maxBytes));
  }

  /** Returns what is left of the reserve, or {@link Long#MAX_VALUE} within the limit. */
  private long getRoomBytes() {
    long excessBytes = getExcessBytes();
    return excessBytes <= 0 ? Long.MAX_VALUE : limitBytes / RESERVE_DIVISOR - excessBytes;
  }

  private boolean holdsLessThan(String name, long roomBytes, LongUnaryOperator measureBytes) {
    if (roomBytes == Long.MAX_VALUE || roomBytes <= 0) {
      return roomBytes > 0;
    }
    long nowMillis = turnMillis.getAsLong();
    if (decisions == null
        || Math.abs(getTableBytes() - decisionBytes) > decisionBytes / CHANGE_DIVISOR
        || Math.abs(nowMillis - decisionMillis) > DECISION_LIFETIME_MILLIS) {
      decisions = new HashMap<>();
      decisionBytes = getTableBytes();
      decisionMillis = nowMillis;
    }
    return decisions.computeIfAbsent(name, _ -> measureBytes.applyAsLong(roomBytes) < roomBytes);
  }

  /** The senders' entries never expire, so they would use up the limit for good. */
  private long getExcessBytes() {
    long tableBytes = getTableBytes();
    if (tableBytes - inboxBytes > limitBytes
        && Math.abs(tableBytes - measuredTableBytes) > limitBytes / CHANGE_DIVISOR) {
      measuredTableBytes = tableBytes;
      inboxBytes = HostTableSizes.measureSystemEntries(state.get(), SystemKeys.INBOX_PREFIX);
    }
    return tableBytes - inboxBytes - limitBytes;
  }

  private long getTableBytes() {
    return state.get().getByteSize() - state.get().getStorageByteSize();
  }
}
