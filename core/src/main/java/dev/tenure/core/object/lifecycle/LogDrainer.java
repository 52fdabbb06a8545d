package dev.tenure.core.object.lifecycle;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.Cluster;
import dev.tenure.core.cluster.LogConsumer.LoggedObject;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.object.ownership.HostContext;
import dev.tenure.core.object.ownership.LossReporter;
import dev.tenure.core.object.ownership.Takeover;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadCheck;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the tails of a closed log into their heads, without activating the objects: one CAS adds a
 * tail and clears the owner. The records that a damaged object's head lacks are salvaged instead
 * (R18).
 *
 * <p>Thread: the event loop.
 */
public final class LogDrainer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogDrainer.class);

  /** For the node. */
  private static final int MAX_CONCURRENT_OBJECTS = 64;

  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int SALVAGE_PAGE_BYTES = 256 << 10;

  /** An unreadable head may be an error in transit. */
  private static final int UNREADABLE_RETRY_COUNT = 2;

  private final HostContext<?> host;
  private final HistoryStore store;

  public LogDrainer(HostContext<?> host) {
    this.host = host;
    this.store = host.backgroundStore();
  }

  public void drainObjects(IncarnationId incarnation, List<LoggedObject> objects, Runnable onDone) {
    host.scheduler()
        .schedule(
            objects.isEmpty() ? 0 : host.config().drainDelay().toNanos(),
            () ->
                Countdown.runAll(
                    objects,
                    host.node().getShardShare(MAX_CONCURRENT_OBJECTS),
                    (object, onDrained) ->
                        new ObjectDrain(incarnation, object, onDrained).checkHead(),
                    onDone));
  }

  private final class ObjectDrain {
    private final IncarnationId incarnation;
    private final ObjectKey objectKey;
    private final List<Position> epochEnds;
    private final LossReporter reporter;
    private final Runnable onDone;
    private int retryCount;
    private boolean hasSalvaged;

    ObjectDrain(IncarnationId incarnation, LoggedObject object, Runnable onDone) {
      this.incarnation = incarnation;
      this.objectKey = object.key();
      this.epochEnds = object.epochEnds();
      this.reporter = new LossReporter(host, objectKey);
      this.onDone = onDone;
    }

    void checkHead() {
      new HeadCheck(store, objectKey).classifyHead(this::handleStatus);
    }

    private void handleStatus(HistoryResult<HeadStatus> result) {
      switch (result) {
        case Failure<HeadStatus> failure -> retryLater(failure.message());
        case Success<HeadStatus>(HeadStatus status)
            when epochEnds.getLast().epoch() <= status.witness().erasureLimit().deletedEpoch() ->
            onDone.run();
        case Success<HeadStatus>(HeadStatus.Damaged damaged)
            when damaged.isUnreadable() && retryCount < UNREADABLE_RETRY_COUNT ->
            retryLater(damaged.reason());
        case Success<HeadStatus>(HeadStatus.Intact intact)
            when isWitnessLagging(intact.witness(), intact.stored().head()) ->
            host.witnesses().confirmClaim(objectKey, intact.stored().head(), this::checkHead);
        case Success<HeadStatus>(HeadStatus status) when needsTail(status) ->
            host.cluster()
                .resolveIncarnation(
                    incarnation,
                    resolution -> {
                      switch (resolution) {
                        case Cluster.Closed(Verdict verdict) -> moveTail(status.stored(), verdict);
                        case Cluster.Active _ -> retryLater("the lease still reads as active");
                      }
                    });
        case Success<HeadStatus>(HeadStatus status) -> salvageMissingRecords(status.stored());
      }
    }

    /** The owner may have failed between a head with this log's records and its witness. */
    private boolean isWitnessLagging(HeadWitness witness, Head head) {
      return witness.lacksEpochOf(head)
          || (witness.isFromHead()
              && head.epoch() == epochEnds.getLast().epoch()
              && witness.lastPosition().sequence() < head.getLastPosition().sequence());
    }

    /** This drain's own change of the witness does not count against a head that was put back. */
    private boolean needsTail(HeadStatus status) {
      return incarnation.equals(status.stored().head().owner())
          && (status instanceof HeadStatus.Intact || hasSalvaged);
    }

    private void moveTail(StoredHead stored, Verdict verdict) {
      var takeover = new Takeover(host, store, objectKey, stored.head());
      takeover.fetchTail(
          result -> {
            if (result instanceof Success<History>(History history)
                && !history.getLast().position().equals(stored.head().getLastPosition())) {
              takeover.prepareHead(
                  verdict,
                  host.config().history().inlineBytes(),
                  head -> {
                    takeover.close();
                    store.writeHead(objectKey, stored, head, this::handleWrite);
                  });
            } else {
              takeover.close();
              finishWithoutTail(stored);
            }
          });
    }

    /** A stale head has no tail either: its log is drained, or has a floor above it. */
    private void finishWithoutTail(StoredHead stored) {
      if (selectMissingEnds(stored.head()).isEmpty()) {
        onDone.run();
      } else {
        runIfUnchanged(stored, () -> salvageMissingRecords(stored));
      }
    }

    private void runIfUnchanged(StoredHead stored, Runnable next) {
      host.node()
          .backgroundBucket()
          .get(
              HistoryKeys.getHeadKey(objectKey),
              found -> {
                if (Objects.equals(found.map(Bucket.Found::etag).orElse(null), stored.etag())) {
                  next.run();
                } else {
                  checkHead();
                }
              });
    }

    private void handleWrite(HistoryStore.WriteResult result) {
      if (result instanceof HistoryStore.Written(StoredHead written)) {
        host.recordEvent("object_drained");
        host.witnesses()
            .recordHead(objectKey, written.head(), () -> salvageMissingRecords(written));
      } else {
        checkHead();
      }
    }

    private List<Position> selectMissingEnds(Head head) {
      return epochEnds.stream().filter(end -> head.findUnexplainedLoss(end) != null).toList();
    }

    /** Only a head that the bucket has lost or rolled back can lack a record here (R18). */
    private void salvageMissingRecords(StoredHead stored) {
      Head head = stored.head();
      List<Position> missingEnds = selectMissingEnds(head);
      if (missingEnds.isEmpty()) {
        onDone.run();
        return;
      }
      hasSalvaged = true;
      // A head that is put back meanwhile may be claimed, and then needs its tail.
      Runnable finish = () -> runIfUnchanged(stored, onDone);
      reporter.reportMissingWrite(
          head,
          missingEnds.getLast(),
          incarnation,
          () ->
              Countdown.runAll(
                  missingEnds,
                  1,
                  (end, onSalvaged) -> salvageEpoch(head, end, onSalvaged),
                  finish));
    }

    private void salvageEpoch(Head head, Position end, Runnable onSalvaged) {
      Position surviving = Objects.requireNonNull(head.findUnexplainedLoss(end));
      long sequence = surviving.epoch() == end.epoch() ? surviving.sequence() : 0;
      salvagePage(new Position(end.epoch(), sequence), SALVAGE_PAGE_BYTES, onSalvaged);
    }

    private void salvagePage(Position after, long maxBytes, Runnable onSalvaged) {
      host.cluster()
          .fetchTail(
              incarnation,
              objectKey,
              after,
              maxBytes,
              page -> {
                List<byte[]> records = page.records();
                Position end =
                    records.isEmpty() ? after : WriteRecord.peekPosition(records.getLast());
                Runnable next =
                    page.isLast()
                        ? onSalvaged
                        : () ->
                            salvagePage(
                                end,
                                Math.max(SALVAGE_PAGE_BYTES, page.nextRecordBytes()),
                                onSalvaged);
                if (records.isEmpty()) {
                  next.run();
                } else {
                  reporter.salvageRecords(records, next);
                }
              });
    }

    private void retryLater(String reason) {
      LOGGER.warn(
          "cannot drain an object yet: incarnation={}, objectKey={}, reason={}",
          incarnation,
          objectKey,
          reason);
      retryCount++;
      host.scheduler().schedule(RETRY_NANOS, this::checkHead);
    }
  }
}
