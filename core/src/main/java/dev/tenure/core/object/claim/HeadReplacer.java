package dev.tenure.core.object.claim;

import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.StoredHead;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the head of an object that no node runs with one that continues its history. Claims,
 * drains, an heir's release and a schema rollback all write through it.
 *
 * <p>Invariant (R18): the witness confirms the epoch of the replaced head before the CAS, and the
 * new head after it. No CAS is sent for a head that this node's image is ahead of.
 *
 * <p>Thread: the event loop.
 */
public record HeadReplacer(HostContext<?> host, HistoryStore store, ObjectKey objectKey) {
  public sealed interface Result {}

  public record Confirmed(StoredHead stored) implements Result {}

  /** Another version has the key. The CAS may have been applied before it (R4). */
  public record Replaced(HistoryResult<StoredHead> current) implements Result {}

  /** The witness is ahead, so the caller must classify the head again. */
  public record Unconfirmed() implements Result {}

  /**
   * Replaces {@code stored} once its epoch is confirmed.
   *
   * @param witness read before {@code stored}; null if its running owner has supplied that head
   * @param prepareHead uploads the blobs of the next head, and passes that head on
   */
  public void replaceHead(
      StoredHead stored,
      @Nullable HeadWitness witness,
      Consumer<Consumer<Head>> prepareHead,
      Consumer<Result> callback) {
    Runnable write =
        () -> {
          Pending<Optional<Bucket.Found>> prefetched = prefetchWitness(witness);
          prepareHead.accept(head -> checkImage(stored, head, prefetched, callback));
        };
    if (witness != null && witness.lacksEpochOf(stored.head())) {
      // The next head could otherwise pass as the successor of one that the witness would refuse.
      confirmEpoch(stored, witness, write, callback);
    } else {
      write.run();
    }
  }

  /** Stores the witness of {@code stored}, whose epoch the earlier read {@code witness} lacks. */
  public void confirmEpoch(
      StoredHead stored, HeadWitness witness, Runnable onConfirmed, Consumer<Result> onRefused) {
    Pending<Optional<Bucket.Found>> prefetched = prefetchWitness(witness);
    // Only a head that is current after that read is known to follow the witness's epoch.
    runIfUnchanged(
        stored,
        () -> confirmHead(stored.head(), witness.epoch(), prefetched, onConfirmed, onRefused),
        onRefused);
  }

  /**
   * Stores the witness of a head that has replaced one of {@code previousEpoch}.
   *
   * @param prefetched an earlier read of the witness, which may be stale
   * @param onUnconfirmed runs instead of {@code onConfirmed} if the witness is ahead
   */
  public void confirmHead(
      Head head,
      long previousEpoch,
      Pending<Optional<Bucket.Found>> prefetched,
      Runnable onConfirmed,
      Consumer<Result> onUnconfirmed) {
    Consumer<Boolean> onResult =
        isConfirmed -> {
          if (isConfirmed) {
            onConfirmed.run();
          } else {
            host.recordEvent("claim_unconfirmed");
            onUnconfirmed.accept(new Unconfirmed());
          }
        };
    prefetched.await(
        found ->
            HeadWitness.confirmHead(
                store.getBucket(), objectKey, found, head, previousEpoch, onResult));
  }

  /**
   * Reads the witness beside a CAS of the head, so that its confirmation adds one round trip.
   *
   * @param known the result of an earlier read, if any
   */
  public Pending<Optional<Bucket.Found>> prefetchWitness(@Nullable HeadWitness known) {
    var found = new Pending<Optional<Bucket.Found>>();
    if (HeadWitness.ABSENT.equals(known)) {
      found.complete(Optional.empty());
    } else {
      store.getBucket().get(HeadWitness.PREFIX + objectKey, found::complete);
    }
    return found;
  }

  /** An image has only committed writes, so it is evidence against a current head (R18). */
  public @Nullable Position findImageAheadOf(Head head) {
    Position imaged = host.images().findImagePosition(objectKey);
    return imaged == null || head.findUnexplainedLoss(imaged) == null ? null : imaged;
  }

  private void checkImage(
      StoredHead stored,
      Head head,
      Pending<Optional<Bucket.Found>> prefetched,
      Consumer<Result> callback) {
    Position imaged = findImageAheadOf(head);
    if (imaged == null) {
      writeHead(stored, head, prefetched, callback);
      return;
    }
    Runnable onReported =
        () -> {
          host.images().removeImage(objectKey);
          callback.accept(new Unconfirmed());
        };
    runIfUnchanged(
        stored,
        () ->
            new LossReporter(host, objectKey)
                .reportMissingWrite(stored.head(), imaged, null, onReported),
        callback);
  }

  private void runIfUnchanged(StoredHead stored, Runnable action, Consumer<Result> onReplaced) {
    store.readHead(
        objectKey,
        result -> {
          if (result instanceof Success<StoredHead>(StoredHead current)
              && Objects.equals(current.etag(), stored.etag())) {
            action.run();
          } else {
            onReplaced.accept(new Replaced(result));
          }
        });
  }

  private void writeHead(
      StoredHead stored,
      Head head,
      Pending<Optional<Bucket.Found>> prefetched,
      Consumer<Result> callback) {
    Consumer<HistoryStore.WriteResult> onResult =
        result -> {
          switch (result) {
            case HistoryStore.Written(StoredHead written) ->
                confirmHead(
                    head,
                    stored.head().epoch(),
                    prefetched,
                    () -> callback.accept(new Confirmed(written)),
                    callback);
            case HistoryStore.Replaced(HistoryResult<StoredHead> current) ->
                callback.accept(new Replaced(current));
          }
        };
    // Only a new epoch could hide a later head that the bucket has lost.
    if (head.epoch() > stored.head().epoch()) {
      store.writeNewEpoch(objectKey, stored, head, onResult);
    } else {
      store.writeHead(objectKey, stored, head, onResult);
    }
  }
}
