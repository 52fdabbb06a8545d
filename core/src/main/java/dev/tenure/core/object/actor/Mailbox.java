package dev.tenure.core.object.actor;

import dev.tenure.core.memory.ChargedQueue;
import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.turn.Work;
import java.util.Arrays;

/**
 * The work that waits for an object's turns, with its bounds.
 *
 * <p>Thread: the shard.
 */
final class Mailbox {
  private static final int ITEM_OVERHEAD_BYTES = 128;

  private final ActorConfig config;
  private final ActorCounters counters;
  private final MemoryAccount memory;
  private ChargedQueue<Work> items;
  private boolean hasGrown;

  Mailbox(ActorConfig config, ActorCounters counters, MemoryAccount memory) {
    this.config = config;
    this.counters = counters;
    this.memory = memory;
    items = createQueue();
  }

  /**
   * When the node's mailboxes are full, an empty one still takes an item, so that a few blocked
   * objects cannot shut out the others.
   */
  boolean hasCapacity(Work work) {
    return items.size() < config.maxMailboxCount()
        && getByteCount() < config.maxMailboxBytes()
        && ((items.isEmpty() && !memory.getBudget().isOverLimit()) || hasMemoryFor(work));
  }

  private boolean hasMemoryFor(Work work) {
    MemoryPurpose purpose = MemoryPurpose.MAILBOX.selectBySize(getHeapBytes(work));
    boolean isPipelined =
        purpose == MemoryPurpose.SMALL_INPUT && items.size() >= MemoryBudget.MAX_UNPIPELINED_COUNT;
    return !(isPipelined && memory.getBudget().isHalfFull(purpose)) && items.hasRoomFor(work);
  }

  void add(Work work) {
    items.addLast(work);
  }

  /** Puts {@code work} in front of all other items. */
  void addFirst(Work work) {
    items.addFirst(work);
  }

  /** Puts {@code batch} from {@code startIndex} on in front of all other items. */
  void putBack(Work[] batch, int startIndex) {
    for (int index = batch.length - 1; index >= startIndex; index--) {
      addFirst(batch[index]);
    }
  }

  /**
   * Removes up to {@code maxCount} items, and stops after the one that reaches {@code maxBytes}.
   */
  Work[] take(int maxCount, long maxBytes) {
    hasGrown |= items.size() > maxCount;
    var batch = new Work[Math.min(maxCount, items.size())];
    long startBytes = getByteCount();
    int count = 0;
    while (count < batch.length && startBytes - getByteCount() < maxBytes) {
      batch[count++] = items.removeFirst();
    }
    if (hasGrown && items.isEmpty()) {
      hasGrown = false;
      items = createQueue();
    }
    return count == batch.length ? batch : Arrays.copyOf(batch, count);
  }

  Work getFirst() {
    return items.getFirst();
  }

  Work removeFirst() {
    return take(1, Long.MAX_VALUE)[0];
  }

  boolean containsItem(Work work) {
    return items.contains(work);
  }

  long getByteCount() {
    return items.getByteCount();
  }

  int getItemCount() {
    return items.size();
  }

  boolean isEmpty() {
    return items.isEmpty();
  }

  void cancelAll() {
    for (Work work : take(Integer.MAX_VALUE, Long.MAX_VALUE)) {
      work.cancel();
    }
  }

  static long getHeapBytes(Work work) {
    return MemoryBudget.getArrayBytes(work.getByteCount()) + ITEM_OVERHEAD_BYTES;
  }

  private ChargedQueue<Work> createQueue() {
    return new ChargedQueue<>(
        memory,
        MemoryPurpose.MAILBOX::selectBySize,
        Mailbox::getHeapBytes,
        difference -> counters.mailboxBytes += difference);
  }
}
