package dev.tenure.core.storage.state;

import dev.tenure.core.storage.run.Layer;
import dev.tenure.core.storage.run.MergingScanner;
import dev.tenure.core.storage.run.RunEntry;
import dev.tenure.core.storage.run.RunSession;
import dev.tenure.core.storage.run.ScanRange;
import dev.tenure.core.storage.run.Step;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Visits a range of a {@link LayeredState}. The state may change between calls: the scanner then
 * continues after the key that it returned last. A change during each miss can keep it from
 * advancing, so a caller that lets writes pass while it waits scans a fork.
 *
 * <p>Thread: the state's.
 */
public final class LayeredScanner implements AutoCloseable {
  /**
   * A join restarts the scan, which then passes both ends of that range. It must exceed those 2.
   */
  private static final int MIN_JOINED_DELETION_COUNT = 16;

  private final LayeredState state;
  private final RunSession session;
  private final ScanRange range;
  private List<Layer> layers;
  private MergingScanner scanner;
  private long modificationCount;
  private byte @Nullable [] lastKey;

  /** Visits {@code startKey} up to, not including, {@code endKey}; null is unbounded. */
  public LayeredScanner(
      LayeredState state,
      RunSession session,
      String startKey,
      @Nullable String endKey,
      boolean isDescending) {
    this.state = state;
    this.session = session;
    this.range = LayeredState.createRange(startKey, endKey, isDescending);
    this.layers = state.getLayers();
    this.scanner = new MergingScanner(session, layers, range, true);
    this.modificationCount = state.getModificationCount();
  }

  /** After DONE, the getters describe the next entry. */
  public Step advance() {
    if (modificationCount != state.getModificationCount()) {
      followChange();
    }
    Step step = scanner.advance();
    RunEntry entry = scanner.getEntry();
    lastKey = entry == null ? lastKey : entry.key();
    ScanRange skipped = scanner.findSkippedRange(MIN_JOINED_DELETION_COUNT);
    if (skipped != null) {
      state.joinDeletions(skipped);
    }
    return step;
  }

  /** Returns -1 at the end of the range. */
  public int getValueLength() {
    RunEntry entry = scanner.getEntry();
    return entry == null ? -1 : entry.value().length();
  }

  /** Returns a copy, for which the caller reserves {@link #getValueLength}; null at the end. */
  public @Nullable Entry copyEntry() {
    return LayeredReader.copyEntry(scanner.getEntry());
  }

  @Override
  public void close() {
    scanner.close();
  }

  @SuppressWarnings(
      "ReferenceEquality") // The state makes a new list for each change of its layers.
  private void followChange() {
    modificationCount = state.getModificationCount();
    if (layers != state.getLayers()) {
      scanner.close();
      layers = state.getLayers();
      scanner = new MergingScanner(session, layers, range, true);
    }
    if (lastKey == null) {
      scanner.rewind();
    } else {
      scanner.seek(lastKey, false);
    }
  }
}
