package dev.tenure.core.object.claim;

import dev.tenure.api.Position;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.RecordRun;
import dev.tenure.core.storage.history.RunSource;
import dev.tenure.core.storage.history.StoredHead;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes an owner's head, also over what a faulty bucket has put in its place (R18).
 *
 * <p>Invariant: the floor passes a committed record only if a valid head has it, or explains its
 * absence, or if it is reported and salvaged.
 *
 * <p>Thread: the event loop.
 */
record OwnerHeadWriter(Ownership<?> ownership, HistoryStore store, ObjectKey objectKey) {
  private static final Logger LOGGER = LoggerFactory.getLogger(OwnerHeadWriter.class);
  private static final long REREAD_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * {@code onReplaced} gets a valid head that is not an earlier revision of {@code expected}, or,
   * for a successor's damaged head, the last one that is known.
   */
  void writeHead(
      StoredHead expected,
      Head head,
      Consumer<StoredHead> onWritten,
      Consumer<StoredHead> onReplaced) {
    if (ownership.isEnded()) {
      return;
    }
    Consumer<@Nullable String> repeat =
        etag -> replaceHead(etag, expected, head, onWritten, onReplaced);
    // Nothing shows which records a successor's damaged head has, so the last ones are salvaged.
    Runnable onDamaged =
        () ->
            checkSuccessor(
                head,
                () ->
                    onReplaced.accept(
                        new StoredHead(head.isTombstone() ? head : expected.head(), null)),
                () -> findEtagToReplace(expected, repeat));
    store.writeHead(
        objectKey,
        expected,
        head,
        result -> {
          switch (result) {
            case HistoryStore.Written(StoredHead written) -> onWritten.accept(written);
            // A repeat has other bytes than the attempt before it, which may have been applied.
            case HistoryStore.Replaced(Success<StoredHead>(StoredHead current))
                when hasSameContent(current.head(), head) ->
                onWritten.accept(new StoredHead(head, current.etag()));
            case HistoryStore.Replaced(Success<StoredHead>(StoredHead current))
                when isCoveredBy(current.head(), expected.head()) ->
                repeat.accept(current.etag());
            case HistoryStore.Replaced(Success<StoredHead>(StoredHead current))
                when isOfPredecessor(current.head(), expected.head()) ->
                replaceHead(
                    current.etag(),
                    expected,
                    head.advancePast(current.head().revision()),
                    onWritten,
                    onReplaced);
            case HistoryStore.Replaced(Success<StoredHead>(StoredHead current)) ->
                onReplaced.accept(current);
            case HistoryStore.Replaced _ ->
                ownership.getHost().scheduler().schedule(REREAD_DELAY_NANOS, onDamaged);
          }
        });
  }

  /**
   * Reports and salvages the records of {@code history} that {@code current} lacks, unless the log
   * ends first. Its drain then does so.
   *
   * @param mayHaveSuccessor whether the owner's write gave up the claim, so that {@code current}
   *     may follow from it
   * @param lastOffset the log offset of the last record
   */
  void salvageMissingWrites(
      History history, Head current, boolean mayHaveSuccessor, long lastOffset, Runnable onDone) {
    Position last = history.getLast().position();
    // While the log is open, only an import or a recovery can have declared this epoch as lost.
    Position tableResult =
        mayHaveSuccessor || current.isTombstone()
            ? null
            : new History(objectKey, current.manifest()).findSurvivingPosition(last);
    Position surviving = tableResult != null ? tableResult : current.findUnexplainedLoss(last);
    if (surviving == null || surviving.equals(last)) {
      onDone.run();
      return;
    }
    var reporter = new LossReporter(ownership.getHost(), objectKey);
    List<RunSource> runs = history.getLocalRuns().stream().filter(run -> run.length() > 0).toList();
    BiConsumer<RunSource, Runnable> salvageRun =
        (source, onStored) ->
            source.readRun(
                result -> {
                  // A run is unreadable only if the log ends.
                  if (result instanceof Success<RecordRun>(RecordRun run)) {
                    ownership
                        .getHost()
                        .scheduler()
                        .runInBackground(
                            run::listEncodedRecords,
                            records -> reporter.salvageRecords(records, onStored));
                  }
                });
    Runnable salvage = () -> Countdown.runAll(runs, 1, salvageRun, onDone);

    ownership.waitForCommit(
        lastOffset,
        () ->
            ownership.waitForBarrier(
                () -> reporter.reportLostWrites(last, surviving, "its previous owner", salvage)));
  }

  /**
   * Writes {@code head} over the version with {@code etag}, which has taken the place of {@code
   * expected}.
   */
  private void replaceHead(
      @Nullable String etag,
      StoredHead expected,
      Head head,
      Consumer<StoredHead> onWritten,
      Consumer<StoredHead> onReplaced) {
    if (!Objects.equals(etag, expected.etag())) {
      LOGGER.error(
          "the bucket has a damaged or earlier head, which is written again: objectKey={}",
          objectKey);
      ownership.getHost().recordEvent("head_recreated");
    }
    writeHead(new StoredHead(expected.head(), etag), head, onWritten, onReplaced);
  }

  /** If {@code head} gives up the claim, the bucket may have applied it without an answer. */
  private void checkSuccessor(Head head, Runnable onFound, Runnable onAbsent) {
    if (ownership.getLog().getIncarnation().equals(head.owner())) {
      onAbsent.run();
    } else {
      HeadWitness.read(
          store, objectKey, witness -> (witness.isAheadOf(head) ? onFound : onAbsent).run());
    }
  }

  /**
   * While the log is open, no other node has taken the object over and written the damaged head.
   */
  private void findEtagToReplace(StoredHead expected, Consumer<@Nullable String> callback) {
    ownership
        .getHost()
        .node()
        .objectBucket()
        .get(
            HistoryKeys.getHeadKey(objectKey),
            found -> {
              if (found.isPresent() && !ConditionalWriter.isIntact(found.get().body())) {
                ownership.waitForBarrier(() -> callback.accept(found.get().etag()));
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
        && own.findUnexplainedLoss(current.getLastPosition()) == null;
  }

  /** Whether {@code current} has no claim and no write that {@code own} does not follow. */
  private static boolean isCoveredBy(Head current, Head own) {
    return current.revision() <= own.revision()
        && current.epoch() <= own.epoch()
        && own.findUnexplainedLoss(current.getLastPosition()) == null;
  }
}
