package dev.tenure.core.storage.head;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.RandomIds;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.head.HeadResult.Committed;
import dev.tenure.core.storage.head.HeadResult.Replaced;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HeldHeads;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.StoredHead;
import java.util.Arrays;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The CAS of a head, for the {@link HeadCommitter}. Thread: the event loop. */
record HeadWriter(HistoryStore store, ObjectKey objectKey) {
  private static final Logger LOGGER = LoggerFactory.getLogger(HeadWriter.class);
  private static final long REREAD_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Replaces {@code expected}, also if the bucket has lost it (R18).
   *
   * @param guardsEpoch whether a head with a new epoch is instead reported as replaced by {@link
   *     StoredHead#ABSENT}. The lost one may have been later than {@code expected}, which that
   *     epoch would hide.
   */
  void writeHead(
      StoredHead expected, Head head, boolean guardsEpoch, Consumer<HeadResult> callback) {
    String key = HistoryKeys.getHeadKey(objectKey);
    var writer = new ConditionalWriter(store.getBucket());
    Consumer<ConditionalWriter.Outcome> report = outcome -> reportOutcome(head, outcome, callback);
    Runnable onLost = () -> callback.accept(new Replaced(new Success<>(StoredHead.ABSENT)));
    Consumer<byte[]> write =
        body -> {
          if (guardsEpoch && head.epoch() > expected.head().epoch()) {
            writer.writeUnlessDeleted(
                key, expected.etag(), body, result -> result.ifPresentOrElse(report, onLost));
          } else {
            writer.writeOrRecreate(
                key, expected.etag(), body, () -> reportRewrite("lost a head"), report);
          }
        };
    encodeHead(expected, head, write);
  }

  /**
   * Writes an owner's head, also over what a faulty bucket has put in its place (R18).
   *
   * @param onReplaced gets a valid head that is not an earlier revision of {@code expected}, or,
   *     for a successor's damaged head, the last one that is known
   */
  void writeAsOwner(
      OwnLog log,
      StoredHead expected,
      Head head,
      Consumer<StoredHead> onWritten,
      Consumer<StoredHead> onReplaced) {
    if (log.isEnded()) {
      return;
    }
    Head own = expected.head();
    BiConsumer<@Nullable String, Head> repeat =
        (etag, next) -> {
          if (!Objects.equals(etag, expected.etag())) {
            reportRewrite("a damaged or earlier head");
          }
          writeAsOwner(log, new StoredHead(own, etag), next, onWritten, onReplaced);
        };
    // Nothing shows which records a successor's damaged head has, so the last ones are salvaged.
    Runnable onDamaged =
        () ->
            checkSuccessor(
                log,
                head,
                () -> onReplaced.accept(new StoredHead(head.isTombstone() ? head : own, null)),
                () -> findEtagToReplace(log, expected, etag -> repeat.accept(etag, head)));
    writeHead(
        expected,
        head,
        false,
        result -> {
          if (result instanceof Committed(StoredHead written)) {
            onWritten.accept(written);
          } else if (!(result instanceof Replaced(Success<StoredHead>(StoredHead current)))) {
            store.getScheduler().schedule(REREAD_DELAY_NANOS, onDamaged);
          } else if (hasSameContent(current.head(), head)) {
            // A repeat has other bytes than the attempt before it, which may have been applied.
            onWritten.accept(new StoredHead(head, current.etag()));
          } else if (isCoveredBy(current.head(), own)) {
            repeat.accept(current.etag(), head);
          } else if (isOfPredecessor(current.head(), own)) {
            repeat.accept(current.etag(), head.advancePast(current.head().revision()));
          } else {
            onReplaced.accept(current);
          }
        });
  }

  /** Checks the transition, and first preserves what a hold needs of a head that it deletes. */
  private void encodeHead(StoredHead expected, Head head, Consumer<byte[]> onEncoded) {
    HeadTransitions.checkTransition(objectKey, expected.head(), head);
    UUID writerId = RandomIds.createId(store.getRandom());
    Runnable write = () -> store.runOffLoop(() -> head.encode(objectKey, writerId), onEncoded);
    if (head.isTombstone() && expected.head().isLive()) {
      new HeldHeads(store).preserveFinalHead(objectKey, expected.head(), write);
    } else {
      write.run();
    }
  }

  private void reportOutcome(
      Head head, ConditionalWriter.Outcome outcome, Consumer<HeadResult> callback) {
    switch (outcome) {
      case ConditionalWriter.Applied(String etag) ->
          callback.accept(new Committed(new StoredHead(head, etag)));
      case ConditionalWriter.Superseded(Bucket.Found found) ->
          store.compute(
              () -> new StoredHead(Head.decode(objectKey, found.body()), found.etag()),
              current -> callback.accept(new Replaced(current)));
    }
  }

  private void reportRewrite(String finding) {
    String key = HistoryKeys.getHeadKey(objectKey);
    LOGGER.error("the bucket has {}, which is written again: key={}", finding, key);
    store.recordEvent("head_recreated");
  }

  /** If {@code head} gives up the claim, the bucket may have applied it without an answer. */
  private void checkSuccessor(OwnLog log, Head head, Runnable onFound, Runnable onAbsent) {
    if (log.isNamedBy(head)) {
      onAbsent.run();
    } else {
      HeadWitness.read(
          store, objectKey, witness -> (witness.isAheadOf(head) ? onFound : onAbsent).run());
    }
  }

  /** While the log is open, no other node has taken the object over and written that damage. */
  private void findEtagToReplace(
      OwnLog log, StoredHead expected, Consumer<@Nullable String> callback) {
    BucketClient bucket = log.getContext().node().objectBucket();
    bucket.get(
        HistoryKeys.getHeadKey(objectKey),
        found -> {
          if (found.isPresent() && !ConditionalWriter.isIntact(found.get().body())) {
            log.waitForBarrier(() -> callback.accept(found.get().etag()));
          } else {
            callback.accept(expected.etag());
          }
        });
  }

  /** {@link Head#equals} would compare the inline records by identity. */
  private boolean hasSameContent(Head first, Head second) {
    var writerId = new UUID(0, 0);
    return first.revision() == second.revision()
        && Arrays.equals(first.encode(objectKey, writerId), second.encode(objectKey, writerId));
  }

  /**
   * Whether {@code current} only continues an epoch that {@code own} follows, as a revoked owner
   * does after a rollback, up to any revision. A deletion or a cut may have erased blobs of {@code
   * own}.
   */
  private static boolean isOfPredecessor(Head current, Head own) {
    return current.epoch() < own.epoch()
        && current.isLive()
        && Objects.equals(current.manifest().cut(), own.manifest().cut())
        && !own.getLineage().hasLost(current.getLastPosition());
  }

  /** Whether {@code current} has no claim and no write that {@code own} does not follow. */
  private static boolean isCoveredBy(Head current, Head own) {
    return current.revision() <= own.revision()
        && current.epoch() <= own.epoch()
        && !own.getLineage().hasLost(current.getLastPosition());
  }
}
