package dev.tenure.core.session;

import dev.tenure.api.KeyRange;
import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides whether a subscriber may get the changes between its mirror and the start of its
 * subscription. A client can present any position, so they must contain no key or value that is
 * absent from the state at that start. See journal/decisions/catch-up-of-new-subscribers.md.
 *
 * <p>Thread: the object's shard.
 */
final class CatchUpCheck {
  private static final int KEY_OVERHEAD_BYTES = 96;

  private final MemoryAccount memory;
  private final List<String> prefixes;
  private final long subscribedSequence;
  private final Set<String> writtenKeys = new HashSet<>();
  private long checkedSequence;
  private long keyBytes;
  private long reservedBytes;

  CatchUpCheck(
      MemoryAccount memory, List<String> prefixes, long afterSequence, long subscribedSequence) {
    this.memory = memory;
    this.prefixes = prefixes;
    this.checkedSequence = afterSequence;
    this.subscribedSequence = subscribedSequence;
  }

  long getCheckedSequence() {
    return checkedSequence;
  }

  boolean isComplete() {
    return checkedSequence >= subscribedSequence;
  }

  /** Returns false if {@code runs} reveal removed data, or if the check has no memory to go on. */
  boolean checkRuns(List<ChangePageCache.Run> runs) {
    for (ChangePageCache.Run run : runs) {
      for (WriteRecord record : run.getRecords()) {
        if (record.position().sequence() > checkedSequence && !isComplete()) {
          checkedSequence = record.position().sequence();
          if (record.operations().stream().anyMatch(this::revealsRemovedData)) {
            return false;
          }
        }
      }
    }
    if (isComplete()) {
      close();
    } else if (memory.tryReserve(MemoryPurpose.FEED, keyBytes - reservedBytes)) {
      reservedBytes = keyBytes;
    } else {
      return false;
    }
    return true;
  }

  void close() {
    writtenKeys.clear();
    memory.release(MemoryPurpose.FEED, reservedBytes);
    reservedBytes = 0;
  }

  /** A deletion reveals its key, even if the value was written before the mirror's position. */
  private boolean revealsRemovedData(Operation operation) {
    return switch (operation) {
      case Operation.Put put -> isSubscribed(put.key()) && !addWrittenKey(put.key());
      case Operation.Append append when isSubscribed(append.key()) -> {
        addWrittenKey(append.key());
        yield false;
      }
      case Operation.Delete delete -> isSubscribed(delete.key());
      case Operation.DeleteRange range ->
          prefixes.stream().anyMatch(prefix -> intersectsPrefix(range, prefix));
      default -> false;
    };
  }

  private boolean addWrittenKey(String key) {
    boolean isNew = writtenKeys.add(key);
    keyBytes += isNew ? KEY_OVERHEAD_BYTES + key.length() : 0;
    return isNew;
  }

  private boolean isSubscribed(String key) {
    return prefixes.stream().anyMatch(key::startsWith);
  }

  private static boolean intersectsPrefix(Operation.DeleteRange range, String prefix) {
    String prefixEnd = KeyRange.withPrefix(prefix).end();
    return (range.endKey() == null || range.endKey().compareTo(prefix) > 0)
        && (prefixEnd == null || range.startKey().compareTo(prefixEnd) < 0);
  }
}
