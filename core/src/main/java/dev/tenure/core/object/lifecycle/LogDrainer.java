package dev.tenure.core.object.lifecycle;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.DrainControl;
import dev.tenure.core.cluster.LogConsumer.LoggedObject;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Succession.HeirLog;
import dev.tenure.core.object.activation.Takeover;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.object.directory.TailResolver;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.head.HeadChange.Continuation;
import dev.tenure.core.storage.head.HeadCommitter;
import dev.tenure.core.storage.head.HeadResult;
import dev.tenure.core.storage.head.HeadResult.Committed;
import dev.tenure.core.storage.head.HeadResult.Replaced;
import dev.tenure.core.storage.head.LossReporter;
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
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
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

  /** An unreadable head may be an error in transit. */
  private static final int UNREADABLE_RETRY_COUNT = 2;

  private final HostContext<?> host;
  private final HistoryStore store;

  public LogDrainer(HostContext<?> host) {
    this.host = host;
    this.store = host.backgroundStore();
  }

  public void drainObjects(
      IncarnationId incarnation,
      List<LoggedObject> objects,
      DrainControl control,
      Runnable onDone) {
    host.scheduler()
        .schedule(
            objects.isEmpty() ? 0 : host.config().drainDelay().toNanos(),
            () ->
                Countdown.runAll(
                    objects,
                    host.node().getShardShare(MAX_CONCURRENT_OBJECTS),
                    (object, onDrained) ->
                        new ObjectDrain(
                                incarnation,
                                object,
                                control,
                                () -> {
                                  control.recordStep();
                                  onDrained.run();
                                })
                            .checkHead(),
                    onDone));
  }

  private final class ObjectDrain {
    private final IncarnationId incarnation;
    private final ObjectKey objectKey;
    private final List<Position> epochEnds;
    private final LossReporter reporter;
    private final HeadCommitter committer;
    private final DrainControl control;
    private final Runnable onDone;
    private int retryCount;
    private boolean hasSalvaged;

    ObjectDrain(
        IncarnationId incarnation, LoggedObject object, DrainControl control, Runnable onDone) {
      this.control = control;
      this.incarnation = incarnation;
      this.objectKey = object.key();
      this.epochEnds = object.epochEnds();
      this.reporter = new LossReporter(host.heads(), objectKey);
      this.committer = new HeadCommitter(store, objectKey);
      this.onDone = onDone;
    }

    void checkHead() {
      if (!control.isCancelled()) {
        new HeadCheck(store, objectKey).classifyHead(this::handleStatus);
      }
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
            committer.confirmEpoch(intact.stored(), intact.witness(), _ -> checkHead());
        case Success<HeadStatus>(HeadStatus status) ->
            checkNeedsTail(
                status,
                needsTail -> {
                  if (needsTail) {
                    resolveTail(status);
                  } else {
                    salvageMissingRecords(status.stored());
                  }
                });
      }
    }

    /** The owner may have failed between a head with this log's records and its witness. */
    private boolean isWitnessLagging(HeadWitness witness, Head head) {
      return witness.lacksEpochOf(head)
          || (witness.isFromHead()
              && head.epoch() == epochEnds.getLast().epoch()
              && witness.lastPosition().sequence() < head.getLastPosition().sequence());
    }

    /**
     * Reports whether the head leads to this log: it names the log, or one whose heir the log is
     * (R22). This drain's own change of the witness does not count against a head that was put
     * back.
     */
    private void checkNeedsTail(HeadStatus status, Consumer<Boolean> callback) {
      Head head = status.stored().head();
      IncarnationId owner = head.owner();
      if (owner == null || !(status instanceof HeadStatus.Intact || hasSalvaged)) {
        callback.accept(false);
      } else if (owner.equals(incarnation) || selectMissingEnds(head).isEmpty()) {
        callback.accept(owner.equals(incarnation));
      } else {
        host.cluster()
            .readSuccession(
                owner,
                succession -> {
                  HeirLog heirLog = succession.findHeirLog(objectKey, head.epoch());
                  callback.accept(heirLog != null && heirLog.incarnation().equals(incarnation));
                });
      }
    }

    private void resolveTail(HeadStatus status) {
      new TailResolver(host.cluster(), objectKey, status.stored().head())
          .resolveTail(
              null,
              result -> {
                if (result instanceof TailResolver.Closed closed) {
                  moveTail(status, closed.heirLog());
                } else {
                  retryLater("a lease still reads as active");
                }
              });
    }

    private void moveTail(HeadStatus status, @Nullable HeirLog heirLog) {
      StoredHead stored = status.stored();
      var takeover = new Takeover(host, store, objectKey, stored.head(), heirLog);
      takeover.fetchTail(
          result -> {
            if (result instanceof Success<History>(History history)
                && (!history.getLast().position().equals(stored.head().getLastPosition())
                    || takeover.hasSalvagedTail())) {
              takeover.prepareHead(
                  host.config().history().inlineBytes(),
                  head -> {
                    takeover.close();
                    committer.commit(
                        new Continuation(
                            host.heads(), stored, status.witness(), onHead -> onHead.accept(head)),
                        this::handleWrite);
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

    private void handleWrite(HeadResult result) {
      if (result instanceof Committed(StoredHead written)) {
        host.recordEvent("object_drained");
        salvageMissingRecords(written);
      } else {
        // A witness that refuses the head with its tail is ahead for another reason than this log.
        hasSalvaged &= result instanceof Replaced;
        checkHead();
      }
    }

    private List<Position> selectMissingEnds(Head head) {
      return epochEnds.stream().filter(end -> head.getLineage().hasLost(end)).toList();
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
      reporter.salvageMissingRecords(
          head, incarnation, missingEnds, () -> runIfUnchanged(stored, onDone));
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
