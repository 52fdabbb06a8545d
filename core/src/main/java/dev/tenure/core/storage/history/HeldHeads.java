package dev.tenure.core.storage.history;

import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.HistoryResult.Success;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Stores and reads the heads that erasures have replaced under a {@link CutHold} (R20).
 *
 * <p>Invariant: a held head has every write of its object that was confirmed before the hold was
 * created. It never changes.
 *
 * <p>Thread: the event loop.
 */
public final class HeldHeads {
  private static final int MAX_CONCURRENT_READS = 4;

  private final HistoryStore store;

  public HeldHeads(HistoryStore store) {
    this.store = store;
  }

  /** If there is no hold, every later cut includes the writes committed before this call. */
  public void listHolds(Consumer<List<UUID>> callback) {
    store
        .getBucket()
        .listAll(
            HoldKeys.HOLD_PREFIX,
            entries ->
                callback.accept(
                    entries.stream()
                        .flatMap(entry -> HoldKeys.parseHoldKey(entry.key()).stream())
                        .toList()));
  }

  /** Precedes the erasure of an object that has no write after {@code head}. */
  public void preserveFinalHead(ObjectKey objectKey, Head head, Runnable onDone) {
    listHolds(holdIds -> preserveHead(holdIds, objectKey, head, onDone));
  }

  /** {@code head} has every write that its owner confirmed before it listed {@code holdIds}. */
  public void preserveHead(List<UUID> holdIds, ObjectKey objectKey, Head head, Runnable onDone) {
    if (holdIds.isEmpty()) {
      onDone.run();
      return;
    }
    checkCurrent(
        objectKey,
        head,
        isCurrent -> {
          if (!isCurrent) {
            onDone.run();
            return;
          }
          // A checkpoint deletes a superseded snapshot without listing the holds.
          Head held = head.createBackupCopy(head.manifest().withoutTemporarySnapshot());
          Countdown.runAll(
              holdIds,
              (holdId, onStored) ->
                  store
                      .getScheduler()
                      .runInBackground(
                          () -> held.encode(objectKey, holdId),
                          body ->
                              new ConditionalWriter(store.getBucket())
                                  .createOrRepair(
                                      new HoldKeys.HeadKey(holdId, objectKey).toString(),
                                      body,
                                      _ -> onStored.run())),
              onDone);
        });
  }

  /**
   * A successor may have confirmed later writes, and the caller's CAS then fails. Or the caller
   * replaces a rolled-back head, which lacks writes and may have erased ones (R18).
   */
  private void checkCurrent(ObjectKey objectKey, Head head, Consumer<Boolean> callback) {
    new HeadCheck(store, objectKey)
        .classifyHead(
            result ->
                callback.accept(
                    !(result instanceof Success<HeadStatus>(HeadStatus status))
                        || (status.getHead().revision() <= head.revision()
                            && !status.witness().isAheadOf(head))));
  }

  /** Reads the object's held head of each hold that has not ended. */
  public void readHeads(ObjectKey objectKey, Consumer<HistoryResult<List<Head>>> callback) {
    listHolds(
        holdIds ->
            Parallel.<UUID, Optional<Head>>map(
                holdIds,
                MAX_CONCURRENT_READS,
                (holdId, next) -> readHead(holdId, objectKey, next),
                HistoryResult.map(
                    callback, heads -> heads.stream().flatMap(Optional::stream).toList())));
  }

  void readHead(
      UUID holdId, ObjectKey objectKey, Consumer<HistoryResult<Optional<Head>>> callback) {
    store
        .getBucket()
        .get(
            new HoldKeys.HeadKey(holdId, objectKey).toString(),
            found ->
                store.compute(
                    () -> found.map(stored -> Head.decode(objectKey, stored.body())), callback));
  }
}
