package dev.tenure.core.memory;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A double-ended queue that charges its items to the {@link MemoryBudget}. Its user decides what to
 * admit, usually from {@link #getByteCount}.
 *
 * <p>Invariant: an item is charged exactly while it is in the queue. A closed queue stays empty.
 *
 * <p>Thread: the loop of its account.
 */
public final class ChargedQueue<T> {
  /** Measures the items of a queue. */
  @FunctionalInterface
  public interface Weigher<T> {
    /** Returns the heap that {@code item} holds, which must not change while it is queued. */
    long getHeapBytes(T item);

    /**
     * Adds {@code sign}, 1 or -1, to the holders of memory that {@code item} shares with other
     * queues, and that {@link #getHeapBytes} therefore omits.
     */
    default void countHolder(T item, MemoryAccount memory, int sign) {}
  }

  private final ArrayDeque<T> items = new ArrayDeque<>(1);
  private final LongFunction<MemoryPurpose> purposeBySize;
  private final Weigher<? super T> weigher;
  private final LongConsumer onResized;
  private MemoryAccount memory;
  private long byteCount;
  private boolean isClosed;

  public ChargedQueue(MemoryAccount memory, MemoryPurpose purpose, Weigher<? super T> weigher) {
    this(memory, _ -> purpose, weigher, _ -> {});
  }

  /** {@code onResized} gets each change of the byte count, after the item was added or removed. */
  public ChargedQueue(
      MemoryAccount memory,
      LongFunction<MemoryPurpose> purposeBySize,
      Weigher<? super T> weigher,
      LongConsumer onResized) {
    this.memory = memory;
    this.purposeBySize = purposeBySize;
    this.weigher = weigher;
    this.onResized = onResized;
  }

  /** Whether the budget would grant the memory of {@code item} without a wait. */
  public boolean hasRoomFor(T item) {
    long itemBytes = weigher.getHeapBytes(item);
    return memory.hasRoomFor(purposeBySize.apply(itemBytes), itemBytes);
  }

  public void addLast(T item) {
    if (!isClosed) {
      items.addLast(item);
      chargeItem(item, 1);
    }
  }

  public void addFirst(T item) {
    if (!isClosed) {
      items.addFirst(item);
      chargeItem(item, 1);
    }
  }

  public T removeFirst() {
    T item = items.removeFirst();
    chargeItem(item, -1);
    return item;
  }

  public void removeLast() {
    chargeItem(items.removeLast(), -1);
  }

  /** Removes and returns the first item that matches {@code predicate}, if there is one. */
  public @Nullable T removeFirstMatch(Predicate<T> predicate) {
    for (var iterator = items.iterator(); iterator.hasNext(); ) {
      T item = iterator.next();
      if (predicate.test(item)) {
        iterator.remove();
        chargeItem(item, -1);
        return item;
      }
    }
    return null;
  }

  /** Removes the items in order, and passes each to {@code consumer}. */
  public void drain(Consumer<? super T> consumer) {
    while (!isEmpty()) {
      consumer.accept(removeFirst());
    }
  }

  public void clear() {
    drain(_ -> {});
  }

  /** Discards the items, and all that are added later. */
  public void close() {
    isClosed = true;
    clear();
  }

  /** Continues on the loop of {@code account}, to which the previous loop has passed this queue. */
  public void setAccount(MemoryAccount account) {
    memory = account;
  }

  public T getFirst() {
    return items.getFirst();
  }

  public T getLast() {
    return items.getLast();
  }

  public boolean contains(T item) {
    return items.contains(item);
  }

  public List<T> toList() {
    return List.copyOf(items);
  }

  public int size() {
    return items.size();
  }

  public boolean isEmpty() {
    return items.isEmpty();
  }

  /** Returns the sum of {@link Weigher#getHeapBytes} over the items. */
  public long getByteCount() {
    return byteCount;
  }

  private void chargeItem(T item, int sign) {
    long itemBytes = weigher.getHeapBytes(item);
    byteCount += sign * itemBytes;
    memory.addBytes(purposeBySize.apply(itemBytes), sign * itemBytes);
    weigher.countHolder(item, memory, sign);
    onResized.accept(sign * itemBytes);
  }
}
