package dev.tenure.core.storage.history;

import static dev.tenure.core.storage.history.HistoryResult.chain;

import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.history.HeadStatus.Damaged;
import dev.tenure.core.storage.history.HeadStatus.Intact;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.wire.MalformedDataException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the bucket has lost, rolled back or corrupted an object's head (R18).
 *
 * <p>Invariant: a head is damaged only by a read that started after the evidence was read. Evidence
 * is stored after its head, so no concurrent writer causes that result. A blob's base revision is
 * that of a head which was stored before it, or 0.
 *
 * <p>Thread: the event loop.
 */
public record HeadCheck(HistoryStore store, ObjectKey objectKey) {
  private record HeadRead(StoredHead stored, @Nullable String decodingError) {}

  /**
   * Fails only for a head with a valid checksum that it cannot decode, as one of a newer format.
   */
  public void classifyHead(Consumer<HistoryResult<HeadStatus>> callback) {
    classifyHead(() -> {}, callback);
  }

  /**
   * Like {@link #classifyHead(Consumer)}.
   *
   * @param onListing runs when the check starts to list the blobs, because no witness confirms the
   *     head
   */
  public void classifyHead(Runnable onListing, Consumer<HistoryResult<HeadStatus>> callback) {
    var firstRead = new Pending<HistoryResult<HeadRead>>();
    readHead(firstRead::complete);
    HeadWitness.read(
        store,
        objectKey,
        witness ->
            firstRead.await(
                chain(
                    callback,
                    read -> {
                      if (!witness.isFromHead() && getStatus(read, witness, 0) instanceof Intact) {
                        onListing.run();
                        store.findLastBlobRevision(
                            objectKey,
                            revision ->
                                confirmStatus(read, witness, revision, onListing, callback));
                      } else {
                        confirmStatus(read, witness, 0, onListing, callback);
                      }
                    })));
  }

  /** Fails with {@link HistoryResult.Cause#DAMAGED} unless the head is {@link Intact}. */
  public void readIntactHead(Consumer<HistoryResult<StoredHead>> callback) {
    classifyHead(
        chain(
            callback,
            status ->
                callback.accept(
                    status instanceof Damaged damaged
                        ? new HistoryResult.Failure<>(
                            HistoryResult.Cause.DAMAGED, damaged.describe(damaged.findId()))
                        : new Success<>(status.stored()))));
  }

  private void confirmStatus(
      HeadRead firstRead,
      HeadWitness witness,
      long blobRevision,
      Runnable onListing,
      Consumer<HistoryResult<HeadStatus>> callback) {
    HeadStatus status = getStatus(firstRead, witness, blobRevision);
    if (status instanceof Intact) {
      callback.accept(new Success<>(status));
    } else {
      readHead(
          chain(
              callback,
              read -> {
                if (getStatus(read, witness, blobRevision) instanceof Damaged damaged) {
                  callback.accept(new Success<>(damaged));
                } else {
                  // The witness may have changed too.
                  classifyHead(onListing, callback);
                }
              }));
    }
  }

  private HeadStatus getStatus(HeadRead read, HeadWitness witness, long blobRevision) {
    StoredHead stored = read.stored();
    if (read.decodingError() != null) {
      return new Damaged(stored, witness, read.decodingError());
    }
    boolean isAbsent = stored.etag() == null;
    boolean isBehindWitness = witness.isAheadOf(stored.head());
    if (!isBehindWitness && blobRevision <= stored.head().revision()) {
      return new Intact(stored, witness);
    }
    return new Damaged(
        stored,
        witness,
        (isAbsent ? "%s is missing, but %s exists" : "%s is older than %s")
            .formatted(
                HistoryKeys.getHeadKey(objectKey),
                isBehindWitness
                    ? HistoryKeys.getWitnessKey(objectKey)
                    : HistoryKeys.getBlobPrefix(objectKey)));
  }

  private void readHead(Consumer<HistoryResult<HeadRead>> callback) {
    store.readHead(objectKey, this::decodeHead, new HeadRead(StoredHead.ABSENT, null), callback);
  }

  private HeadRead decodeHead(Bucket.Found found) {
    try {
      return new HeadRead(new StoredHead(Head.decode(objectKey, found.body()), found.etag()), null);
    } catch (MalformedDataException e) {
      if (ConditionalWriter.isIntact(found.body())) {
        throw e;
      }
      return new HeadRead(new StoredHead(Head.ABSENT, found.etag()), e.getMessage());
    }
  }
}
