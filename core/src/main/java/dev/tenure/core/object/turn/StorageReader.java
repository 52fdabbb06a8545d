package dev.tenure.core.object.turn;

import dev.tenure.api.KeyRange;
import dev.tenure.api.Position;
import dev.tenure.api.StorageView;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.storage.state.Entry;
import dev.tenure.core.storage.state.StateView;
import java.util.Iterator;
import java.util.Optional;
import java.util.function.Supplier;

/** The API's reads of a state. */
class StorageReader implements StorageView {
  /** The objects of an entry, and its slot in a collection. */
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private final Supplier<StateView> state;
  private final HandlerMemory memory;

  StorageReader(Supplier<StateView> state, HandlerMemory memory) {
    this.memory = memory;
    this.state = state;
  }

  @Override
  public final Optional<byte[]> get(String key) {
    byte[] value = state.get().getValue(key);
    memory.addScratch(value == null ? 0 : MemoryBudget.getArrayBytes(value.length));
    return Optional.ofNullable(value);
  }

  @Override
  public final boolean containsKey(String key) {
    return state.get().getValueLength(key) >= 0;
  }

  @Override
  public final Optional<Position> getPosition(String key) {
    return Optional.ofNullable(state.get().getPosition(key));
  }

  @Override
  public final Iterable<Entry> list(KeyRange range) {
    return () -> scan(range, false);
  }

  @Override
  public final Iterable<Entry> listDescending(KeyRange range) {
    return () -> scan(range, true);
  }

  @Override
  public final long getKeyCount() {
    return state.get().getEntryCount();
  }

  @Override
  public final long getSizeBytes() {
    return state.get().getStorageByteSize();
  }

  private Iterator<Entry> scan(KeyRange range, boolean isDescending) {
    var entries = state.get().scan(range.start(), range.end(), isDescending);
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        // The supplier throws if the iterator has outlived its handler.
        var _ = state.get();
        return entries.hasNext();
      }

      @Override
      public Entry next() {
        var entry = entries.next();
        memory.addScratch(
            entry.key().length()
                + MemoryBudget.getArrayBytes(entry.value().length)
                + ENTRY_OVERHEAD_BYTES);
        return new Entry(entry.key(), entry.value(), entry.position());
      }
    };
  }
}
