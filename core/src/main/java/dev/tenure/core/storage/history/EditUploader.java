package dev.tenure.core.storage.history;

import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.Limits;
import java.util.Iterator;
import java.util.function.ObjIntConsumer;

/**
 * Adds any number of records to a manifest, with only a few chunks of them in memory, which it
 * reserves before it computes the first.
 *
 * <p>Thread: the event loop. The records are computed off it.
 */
public final class EditUploader {
  private static final int CHUNKS_PER_BATCH = 4;

  /** The last value of a batch, its encoding, and what the iterator has read ahead. */
  private static final int VALUE_COPY_COUNT = 4;

  private record Batch(RecordBuffer buffer, boolean isLast) {}

  private final HistoryStore store;
  private final HistoryConfig config;
  private final ObjectKey objectKey;
  private final long baseRevision;
  private final Iterator<WriteRecord> records;

  /** {@code records} have one epoch and one schema version, and there is at least one. */
  public EditUploader(
      HistoryStore store,
      HistoryConfig config,
      ObjectKey objectKey,
      long baseRevision,
      Iterator<WriteRecord> records) {
    this.store = store;
    this.config = config;
    this.objectKey = objectKey;
    this.baseRevision = baseRevision;
    this.records = records;
  }

  /** Reports {@code base} with the records, and their schema version. */
  public void uploadRecords(Manifest base, ObjIntConsumer<Manifest> callback) {
    MemoryAccount memory = store.getMemory();
    long byteCount =
        (long) CHUNKS_PER_BATCH * config.chunkBytes()
            + (long) VALUE_COPY_COUNT * Limits.MAX_VALUE_BYTES;
    memory.reserveEventually(
        MemoryPurpose.TAIL,
        Math.min(byteCount, memory.getBudget().getLimitBytes() / 4),
        reservation -> uploadBatch(base, reservation, callback));
  }

  private void uploadBatch(
      Manifest base, Reservation reservation, ObjIntConsumer<Manifest> callback) {
    store
        .getScheduler()
        .runInBackground(
            () -> encodeBatch(base.getLast(), reservation),
            batch ->
                new ManifestWriter(store, config, objectKey, baseRevision, base)
                    .append(
                        batch.buffer.getRuns(),
                        null,
                        config.inlineBytes(),
                        manifest -> {
                          if (batch.isLast) {
                            reservation.release();
                            callback.accept(manifest, batch.buffer.getSchemaVersion());
                          } else {
                            uploadBatch(manifest, reservation, callback);
                          }
                        }));
  }

  private Batch encodeBatch(Mark previous, Reservation reservation) {
    var buffer = new RecordBuffer(previous, config.chunkBytes());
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
