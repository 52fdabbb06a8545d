package dev.tenure.core.storage.run;

import dev.tenure.core.storage.run.RunEntry.Kind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads single keys through layers. After a miss it also starts the fetches of the older layers, so
 * a cold read takes three round trips, however many runs there are.
 */
public final class PointReader implements AutoCloseable {
  private static final int NANOS_PER_LAYER = 300;

  private final RunSession session;
  private final LayerCursor[] cursors;
  private final EntryFolder folder;
  private byte[] key = {};
  private int layerIndex;

  /** {@code layers} starts with the newest, and ends with the oldest that the state has. */
  public PointReader(RunSession session, List<? extends Layer> layers) {
    this.session = session;
    this.cursors = MergingScanner.openCursors(session, layers, ScanRange.ALL_ENTRIES);
    this.folder = new EntryFolder(session);
  }

  /** Starts a read, and abandons an unfinished one. A change of a layer requires it. */
  public void seek(byte[] newKey) {
    key = newKey;
    layerIndex = 0;
    folder.clear();
  }

  /** After DONE, {@link #getEntry} has the result for the key of {@link #seek}. */
  public Step loadEntry() {
    for (; layerIndex < cursors.length && !folder.isComplete(); layerIndex++) {
      Step step = cursors[layerIndex].findEntry(key);
      if (step != Step.DONE) {
        return step == Step.MISS ? prefetchOlderLayers() : step;
      }
      session.addWork(NANOS_PER_LAYER);
      RunEntry entry = cursors[layerIndex].getEntry();
      if (entry != null && !folder.addOlder(entry)) {
        return Step.FAILED;
      }
    }
    return folder.addAbsence() ? Step.DONE : Step.FAILED;
  }

  /** Returns a PUT, whose memory is reserved until the next seek; or null if the key is absent. */
  public @Nullable RunEntry getEntry() {
    RunEntry entry = folder.getResult();
    return entry != null && entry.kind() == Kind.PUT ? entry : null;
  }

  @Override
  public void close() {
    folder.clear();
    for (LayerCursor cursor : cursors) {
      cursor.close();
    }
  }

  /** A failure here does not count, because the layer that has missed may have the whole value. */
  private Step prefetchOlderLayers() {
    for (int index = layerIndex + 1; index < cursors.length; index++) {
      Step step = cursors[index].findEntry(key);
      if (step == Step.YIELD) {
        return step;
      }
      RunEntry entry = step == Step.DONE ? cursors[index].getEntry() : null;
      if (step == Step.FAILED
          || (entry != null && (entry.kind() == Kind.PUT || entry.kind() == Kind.DELETE))) {
        break;
      }
    }
    return Step.MISS;
  }
}
