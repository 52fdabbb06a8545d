package dev.tenure.core.storage.history;

import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.Limits;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Uploads the blobs of one attempt to replace a head. Its caller then commits that head.
 *
 * <p>Thread: the event loop.
 *
 * @param baseRevision the revision of the head that is to be replaced; see {@link BlobId}
 */
public record BlobUploader(
    HistoryStore store, HistoryConfig config, ObjectKey objectKey, long baseRevision) {
  private static final int CHUNKS_PER_BATCH = 4;

  /** The last value of a batch, its encoding, and what the iterator has read ahead. */
  private static final int VALUE_COPY_COUNT = 4;

  private record Batch(RecordBuffer buffer, boolean isLast) {}

  /**
   * Appends {@code runs}, which are of one epoch and continue {@code base}.
   *
   * @param state if not null, the state after the last record, to be stored as a snapshot
   * @param inlineBytes how many bytes of records may stay in the head, if the node has memory
   */
  public void appendRuns(
      Manifest base,
      List<? extends RunSource> runs,
      @Nullable StateSnapshot state,
      int inlineBytes,
      Consumer<Manifest> callback) {
    new ManifestWriter(this, base).append(runs, state, inlineBytes, callback);
  }

  /** Appends {@code runs} without a snapshot, and keeps the usual bytes in the head. */
  public void appendRuns(
      Manifest base, List<? extends RunSource> runs, Consumer<Manifest> callback) {
    appendRuns(base, runs, null, config.inlineBytes(), callback);
  }

  /** Stores the {@code state} at {@code mark} as a snapshot that shares no part with another. */
  public void storeSnapshot(
      Mark mark, StateSnapshot state, Consumer<HistoryResult<SnapshotRef>> callback) {
    Manifest fragment = Manifest.createFragment(RecordRun.createEmpty(mark));
    appendRuns(
        fragment,
        List.of(),
        state,
        0,
        stored -> callback.accept(new Success<>(Objects.requireNonNull(stored.snapshot()))));
  }

  /**
   * Appends one or more {@code records} of one epoch and schema version, which it also reports. It
   * computes a few chunks of them at a time, off the loop, in memory that it reserves first.
   */
  public void appendRecords(
      Manifest base, Iterator<WriteRecord> records, ObjIntConsumer<Manifest> callback) {
    MemoryAccount memory = store.getMemory();
    long byteCount =
        (long) CHUNKS_PER_BATCH * config.chunkBytes()
            + (long) VALUE_COPY_COUNT * Limits.MAX_VALUE_BYTES;
    memory.reserveEventually(
        MemoryPurpose.TAIL,
        Math.min(byteCount, memory.getBudget().getLimitBytes() / 4),
        reservation -> uploadBatch(base, records, reservation, callback));
  }

  private void uploadBatch(
      Manifest base,
      Iterator<WriteRecord> records,
      Reservation reservation,
      ObjIntConsumer<Manifest> callback) {
    Consumer<Batch> upload =
        batch ->
            appendRuns(
                base,
                batch.buffer.getRuns(),
                manifest -> {
                  if (batch.isLast) {
                    reservation.release();
                    callback.accept(manifest, batch.buffer.getSchemaVersion());
                  } else {
                    uploadBatch(manifest, records, reservation, callback);
                  }
                });
    store.getScheduler().runInBackground(() -> encodeBatch(base, records, reservation), upload);
  }

  private Batch encodeBatch(Manifest base, Iterator<WriteRecord> records, Reservation reservation) {
    var buffer = new RecordBuffer(base.getLast(), config.chunkBytes());
    while (buffer.getByteCount() < (long) CHUNKS_PER_BATCH * config.chunkBytes()
        && records.hasNext()) {
      WriteRecord record = records.next();
      buffer.add(record, record.encode());
    }
    boolean isLast = !records.hasNext();
    if (isLast) {
      reservation.resizeTo(Math.min(reservation.getByteCount(), buffer.getByteCount()));
    }
    return new Batch(buffer, isLast);
  }
}
