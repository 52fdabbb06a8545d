package dev.tenure.core.storage.state;

import dev.tenure.core.storage.run.Layer;
import dev.tenure.core.storage.run.PointReader;
import dev.tenure.core.storage.run.RunEntry;
import dev.tenure.core.storage.run.RunSession;
import dev.tenure.core.storage.run.Step;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads keys of a {@link LayeredState}, which may change between calls. Thread: the state's. */
public final class LayeredReader implements AutoCloseable {
  private final LayeredState state;
  private final RunSession session;
  private List<Layer> layers;
  private PointReader reader;
  private long modificationCount;
  private @Nullable String key;

  public LayeredReader(LayeredState state, RunSession session) {
    this.state = state;
    this.session = session;
    this.layers = state.getLayers();
    this.reader = new PointReader(session, layers);
  }

  /** After DONE, the getters describe {@code newKey} as it is in the state now. */
  @SuppressWarnings(
      "ReferenceEquality") // The state makes a new list for each change of its layers.
  public Step findKey(String newKey) {
    if (layers != state.getLayers()) {
      reader.close();
      layers = state.getLayers();
      reader = new PointReader(session, layers);
    }
    if (!newKey.equals(key) || modificationCount != state.getModificationCount()) {
      reader.seek(Keys.encode(newKey));
      key = newKey;
      modificationCount = state.getModificationCount();
    }
    return reader.loadEntry();
  }

  /** Returns -1 if the key is absent. */
  public int getValueLength() {
    RunEntry entry = reader.getEntry();
    return entry == null ? -1 : entry.value().length();
  }

  /**
   * Returns a copy, for which the caller reserves {@link #getValueLength}; null if it is absent.
   */
  public @Nullable Entry copyEntry() {
    return copyEntry(reader.getEntry());
  }

  @Override
  public void close() {
    reader.close();
  }

  static @Nullable Entry copyEntry(@Nullable RunEntry entry) {
    return entry == null
        ? null
        : new Entry(Keys.decode(entry.key(), 0), entry.value().copyBytes(), entry.position());
  }
}
