package dev.tenure.core.storage.state;

import dev.tenure.core.storage.run.Layer;
import dev.tenure.core.storage.run.LayerCursor;
import dev.tenure.core.storage.run.RunEntry;
import dev.tenure.core.storage.run.RunFailure;
import dev.tenure.core.storage.run.RunSession;
import dev.tenure.core.storage.run.ScanRange;
import dev.tenure.core.storage.run.Step;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A layer that cannot be read in part and is still being loaded: a snapshot of an earlier format,
 * or chunks of records. A read that reaches it misses until the load ends.
 *
 * <p>Thread: any.
 */
public final class PendingLayer implements Layer {
  private final long estimatedBytes;
  private final Runnable onMiss;
  private final Set<RunSession> waitingSessions = new LinkedHashSet<>();
  private volatile @Nullable Memtable loaded;
  private @Nullable RunFailure failure;

  /** {@code onMiss} runs on a reader's thread when it starts to wait, so the load is urgent now. */
  public PendingLayer(long estimatedBytes, Runnable onMiss) {
    this.estimatedBytes = estimatedBytes;
    this.onMiss = onMiss;
  }

  /** Ends the load with all keys of {@code snapshot}. No older layer may follow this one. */
  public void complete(StateSnapshot snapshot) {
    endLoad(Memtable.wrapValues(snapshot.values), null);
  }

  /**
   * Ends the load with what was applied to {@code replayed}, a state on the layers below this one.
   */
  public void complete(LayeredState replayed) {
    endLoad(replayed.forkMemtable(), null);
  }

  /** Fails the reads that reach this layer. With null, they wait again, for another attempt. */
  public void setFailure(@Nullable RunFailure cause) {
    endLoad(null, cause);
  }

  @Override
  public long contentBytes() {
    Memtable memtable = loaded;
    return memtable == null ? estimatedBytes : memtable.contentBytes();
  }

  @Override
  public List<LayerCursor> openCursors(RunSession session, ScanRange range) {
    Memtable memtable = loaded;
    return memtable != null
        ? memtable.openCursors(session, range)
        : IntStream.range(0, Memtable.TREE_COUNT)
            .<LayerCursor>mapToObj(treeIndex -> new WaitingCursor(session, range, treeIndex))
            .toList();
  }

  long getHeapBytes() {
    Memtable memtable = loaded;
    return memtable == null ? 0 : memtable.getHeapBytes();
  }

  private void endLoad(@Nullable Memtable result, @Nullable RunFailure cause) {
    List<RunSession> sessions;
    synchronized (this) {
      loaded = result == null ? loaded : result;
      failure = cause;
      sessions = List.copyOf(waitingSessions);
      waitingSessions.clear();
    }
    sessions.forEach(RunSession::recordEndedFetch);
  }

  /** Returns DONE if the layer is loaded. */
  private Step waitForLoad(RunSession session) {
    synchronized (this) {
      if (loaded != null) {
        return Step.DONE;
      } else if (failure != null) {
        return session.fail(failure);
      } else if (!waitingSessions.add(session)) {
        return Step.MISS;
      }
    }
    onMiss.run();
    return Step.MISS;
  }

  /** Becomes the cursor of one of the loaded memtable's trees. */
  private final class WaitingCursor implements LayerCursor {
    private final RunSession session;
    private final ScanRange range;
    private final int treeIndex;
    private byte[] bound = HostTable.NO_BYTES;
    private boolean isBoundInclusive;
    private @Nullable LayerCursor target;

    WaitingCursor(RunSession session, ScanRange range, int treeIndex) {
      this.session = session;
      this.range = range;
      this.treeIndex = treeIndex;
    }

    @Override
    public void seek(byte[] key, boolean isInclusive) {
      bound = key;
      isBoundInclusive = isInclusive;
      if (target != null) {
        target.seek(key, isInclusive);
      }
    }

    @Override
    public void skipEntry() {
      Objects.requireNonNull(target).skipEntry();
    }

    @Override
    public byte[] getReachedKey() {
      return target == null ? bound : target.getReachedKey();
    }

    @Override
    public Step loadEntry() {
      return callTarget(LayerCursor::loadEntry);
    }

    @Override
    public Step findEntry(byte[] key) {
      return callTarget(cursor -> cursor.findEntry(key));
    }

    @Override
    public @Nullable RunEntry getEntry() {
      return target == null ? null : target.getEntry();
    }

    @Override
    public void close() {
      if (target != null) {
        target.close();
      }
    }

    private Step callTarget(Function<LayerCursor, Step> call) {
      if (target == null) {
        Step step = waitForLoad(session);
        if (step != Step.DONE) {
          return step;
        }
        target = Objects.requireNonNull(loaded).openCursors(session, range).get(treeIndex);
        target.seek(bound, isBoundInclusive);
      }
      return call.apply(target);
    }
  }
}
