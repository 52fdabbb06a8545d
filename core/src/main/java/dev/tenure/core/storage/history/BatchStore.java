package dev.tenure.core.storage.history;

import static dev.tenure.core.storage.history.HistoryResult.chain;

import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.history.BatchRecord.State;
import dev.tenure.core.storage.history.HistoryResult.Cause;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.wire.FormatVersion;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Reads and writes the keys under {@code batches/}, which are never deleted (R21).
 *
 * <p>Invariant: a batch that starts as STAGING has a key under {@code open-batches/} until its
 * state is final, so that a status reads no ended batch.
 *
 * <p>Thread: the event loop.
 */
public final class BatchStore {
  public static final String PREFIX = "batches/";
  public static final String OPEN_PREFIX = "open-batches/";

  private final HistoryStore store;
  private final ConditionalWriter writer;
  private final Set<UUID> committedIds = new HashSet<>();

  public BatchStore(HistoryStore store) {
    this.store = store;
    this.writer = new ConditionalWriter(store.getBucket());
  }

  /**
   * Finds the batch that has installed {@code head} and is not committed. Nobody may claim such a
   * head. One of a later epoch was claimed or replaced, and costs no request.
   */
  public void findUncommittedBatch(
      Head head, Consumer<HistoryResult<Optional<BatchRecord>>> callback) {
    CreationMark mark = head.creation();
    if (mark != null && mark.isUnclaimedIn(head)) {
      findUncommittedBatch(mark.batchId(), callback);
    } else {
      callback.accept(new Success<>(Optional.empty()));
    }
  }

  public void findUncommittedBatch(
      UUID id, Consumer<HistoryResult<Optional<BatchRecord>>> callback) {
    if (committedIds.contains(id)) {
      callback.accept(new Success<>(Optional.empty()));
      return;
    }
    readBatch(
        id,
        chain(
            callback,
            found -> {
              var uncommitted = found.filter(batch -> !batch.state().isCommitted());
              if (found.isPresent() && uncommitted.isEmpty()) {
                committedIds.add(id);
              }
              callback.accept(new Success<>(uncommitted));
            }));
  }

  public void readBatch(UUID id, Consumer<HistoryResult<Optional<BatchRecord>>> callback) {
    store
        .getBucket()
        .get(
            PREFIX + id,
            found -> store.compute(() -> found.map(stored -> decode(id, stored)), callback));
  }

  /** Stores {@code batch}, unless another run of its command has. */
  public void createBatch(BatchRecord batch, Runnable onStored) {
    byte[] body = Json.encode(batch, FormatVersion.ERASURE_LIMIT);
    Runnable create = () -> writer.write(PREFIX + batch.id(), null, body, _ -> onStored.run());
    if (batch.state() == State.STAGING) {
      writer.write(OPEN_PREFIX + batch.id(), null, body, _ -> create.run());
    } else {
      create.run();
    }
  }

  /** Reports the batch afterwards, which is ABORTED unless it was committed first. */
  public void abortBatch(UUID id, Consumer<HistoryResult<BatchRecord>> callback) {
    changeState(id, State.STAGING, State.ABORTED, callback);
  }

  /** Sets {@code next} if the state is {@code expected}, and reports the batch afterwards. */
  public void changeState(
      UUID id, State expected, State next, Consumer<HistoryResult<BatchRecord>> callback) {
    String key = PREFIX + id;
    BiConsumer<String, BatchRecord> onBatch =
        (etag, batch) -> {
          Runnable report = () -> callback.accept(new Success<>(batch));
          if (batch.state() == expected) {
            byte[] body = Json.encode(batch.withState(next), FormatVersion.ERASURE_LIMIT);
            writer.write(key, etag, body, _ -> changeState(id, expected, next, callback));
          } else if (batch.state().isFinal()) {
            store.getBucket().delete(OPEN_PREFIX + id, report);
          } else {
            report.run();
          }
        };
    Consumer<Bucket.Found> onFound =
        found ->
            store.compute(
                () -> decode(id, found),
                chain(callback, batch -> onBatch.accept(found.etag(), batch)));
    Runnable onMissing =
        () -> callback.accept(new Failure<>(Cause.DAMAGED, "bucket object " + key + " is missing"));
    store.getBucket().get(key, found -> found.ifPresentOrElse(onFound, onMissing));
  }

  private static BatchRecord decode(UUID id, Bucket.Found found) {
    return Json.decode(PREFIX + id, found.body(), BatchRecord.class);
  }
}
