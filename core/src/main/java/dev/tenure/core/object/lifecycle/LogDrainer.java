package dev.tenure.core.object.lifecycle;

import dev.tenure.api.Position;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.cluster.Cluster;
import dev.tenure.core.cluster.LogConsumer.LoggedObject;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.object.ownership.HostContext;
import dev.tenure.core.object.ownership.LossReporter;
import dev.tenure.core.object.ownership.Takeover;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.core.storage.state.WriteRecord.Stamp;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the tails of a closed log into their heads, without activating the objects: one CAS adds a
 * tail and clears the owner. An object that cannot be drained blocks its log's drain, so its
 * segments are kept.
 *
 * <p>Thread: the event loop.
 */
public final class LogDrainer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogDrainer.class);

  /** For the node. */
  private static final int MAX_CONCURRENT_OBJECTS = 64;

  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int SALVAGE_PAGE_BYTES = 256 << 10;

  /** Fewer consecutive reads of a damaged head may be errors in transit. */
  private static final int MIN_DAMAGED_READ_COUNT = 3;

  private final HostContext<?> host;
  private final HistoryStore store;

  public LogDrainer(HostContext<?> host) {
    this.host = host;
    this.store = host.backgroundStore();
  }

  public void drainObjects(IncarnationId incarnation, List<LoggedObject> objects, Runnable onDone) {
    long delayNanos = objects.isEmpty() ? 0 : host.config().drainDelay().toNanos();
    host.scheduler()
        .schedule(
            delayNanos,
            objects.isEmpty() ? onDone : () -> listSalvageAndDrain(incarnation, objects, onDone));
  }

  /** An earlier attempt, on any node, may have salvaged records whose head is back now. */
  private void listSalvageAndDrain(
      IncarnationId incarnation, List<LoggedObject> objects, Runnable onDone) {
    host.salvageStore()
        .listObjectKeys(
            keys ->
                Countdown.runAll(
                    objects,
                    host.node().getShardShare(MAX_CONCURRENT_OBJECTS),
                    (object, onDrained) ->
                        new ObjectDrain(incarnation, object, keys.contains(object.key()), onDrained)
                            .readHead(),
                    onDone));
  }

  private final class ObjectDrain {
    private final IncarnationId incarnation;
    private final ObjectKey objectKey;
    private final List<Position> epochEnds;
    private final Position lastPosition;
    private final Runnable onDone;
    private final boolean hasEarlierSalvage;
    private int damagedReadCount;
    private boolean isSalvaged;

    ObjectDrain(
        IncarnationId incarnation,
        LoggedObject object,
        boolean hasEarlierSalvage,
        Runnable onDone) {
      this.hasEarlierSalvage = hasEarlierSalvage;
      this.incarnation = incarnation;
      this.objectKey = object.key();
      this.epochEnds = object.epochEnds();
      this.lastPosition = epochEnds.getLast();
      this.onDone = () -> eraseObsoleteSalvage(onDone);
    }

    void readHead() {
      store.readHead(objectKey, this::handleHead);
    }

    private void handleHead(HistoryResult<StoredHead> result) {
      switch (result) {
        case Failure<StoredHead> failure when isSalvaged -> retryLater(failure.message());
        case Failure<StoredHead> failure -> salvageIfDamaged(() -> retryLater(failure.message()));
        case Success<StoredHead>(StoredHead stored) when stored.etag() == null ->
            salvageAfter(Position.START, onDone);
        case Success<StoredHead>(StoredHead stored)
            when !incarnation.equals(stored.head().owner()) ->
            finish(stored.head());
        case Success<StoredHead>(StoredHead stored) ->
            host.cluster()
                .resolveIncarnation(
                    incarnation,
                    resolution -> {
                      switch (resolution) {
                        case Cluster.Closed(Verdict verdict) -> moveTail(stored, verdict);
                        case Cluster.Active _ -> retryLater("the lease still reads as active");
                      }
                    });
      }
    }

    private void moveTail(StoredHead stored, Verdict verdict) {
      var takeover = new Takeover(host, store, objectKey, stored.head());
      takeover.fetchTail(
          result -> {
            switch (result) {
              case Failure<History> failure -> {
                takeover.close();
                retryLater(failure.message());
              }
              case Success<History>(History history)
                  when history.getLast().position().equals(stored.head().getLastPosition()) -> {
                takeover.close();
                finishWithoutTail(stored);
              }
              case Success<History> _ ->
                  takeover.prepareHead(
                      verdict,
                      host.config().history().inlineBytes(),
                      head -> {
                        takeover.close();
                        store.writeHead(objectKey, stored, head, this::handleWrite);
                      });
            }
          });
    }

    /**
     * A log that another node has drained has no tails either, and {@code stored} is then stale.
     */
    private void finishWithoutTail(StoredHead stored) {
      if (stored.head().findUnexplainedLoss(lastPosition) == null) {
        onDone.run();
        return;
      }
      store.readHead(
          objectKey,
          result -> {
            if (result instanceof Success<StoredHead>(StoredHead current)
                && Objects.equals(current.etag(), stored.etag())) {
              finish(stored.head());
            } else {
              handleHead(result);
            }
          });
    }

    private void handleWrite(HistoryStore.WriteResult result) {
      switch (result) {
        case HistoryStore.Written(StoredHead written) -> {
          host.recordEvent("object_drained");
          host.witnesses().recordHead(objectKey, written.head());
          finish(written.head());
        }
        case HistoryStore.Replaced(HistoryResult<StoredHead> current) -> handleHead(current);
      }
    }

    /** Only a head that the bucket has lost or rolled back can lack a record here (R18). */
    private void finish(Head head) {
      Position surviving = head.findUnexplainedLoss(lastPosition);
      if (surviving == null) {
        onDone.run();
      } else {
        salvageAfter(surviving, onDone);
      }
    }

    /**
     * The drain stays blocked afterwards, because a head that the operator puts back needs its
     * tail. A head of a newer format is not damaged.
     */
    private void salvageIfDamaged(Runnable next) {
      host.node()
          .backgroundBucket()
          .get(
              HistoryKeys.getHeadKey(objectKey),
              found -> {
                boolean isDamaged =
                    found.isPresent() && !ConditionalWriter.isIntact(found.get().body());
                damagedReadCount = isDamaged ? damagedReadCount + 1 : 0;
                if (damagedReadCount < MIN_DAMAGED_READ_COUNT) {
                  next.run();
                } else {
                  salvageAfter(Position.START, next);
                }
              });
    }

    /**
     * A deletion or a purge may have finished before the salvage was stored. A head that was put
     * back has the writes itself, or has purged them.
     */
    private void eraseObsoleteSalvage(Runnable next) {
      if (!isSalvaged && !hasEarlierSalvage) {
        next.run();
        return;
      }
      store.readHead(
          objectKey,
          result -> {
            switch (result) {
              case Failure<StoredHead> failure -> retryLater(failure.message());
              case Success<StoredHead>(StoredHead stored) ->
                  eraseSalvage(stored.head(), stored.head().erasureLimit()::isPurged, next);
            }
          });
    }

    private void eraseSalvage(Head head, Predicate<Stamp> isPurged, Runnable next) {
      var history = new History(objectKey, head.manifest());
      host.salvageStore()
          .eraseWrites(
              objectKey,
              isPurged.or(write -> history.isKnownToContain(write.position())),
              _ -> next.run());
    }

    private void salvageAfter(Position surviving, Runnable onSalvaged) {
      isSalvaged = true;
      var reporter = new LossReporter(host, objectKey);
      List<Position> lostEnds =
          epochEnds.stream()
              .filter(end -> SalvageStore.WRITE_ORDER.compare(end, surviving) > 0)
              .toList();
      // A later epoch has no write in the history, but may repeat the sequences of earlier ones.
      Consumer<List<Position>> salvageEpochs =
          ends ->
              Countdown.runAll(
                  ends,
                  1,
                  (end, onEpochSalvaged) ->
                      salvagePage(
                          reporter,
                          end.epoch() == surviving.epoch()
                              ? surviving
                              : new Position(end.epoch(), 0),
                          SALVAGE_PAGE_BYTES,
                          onEpochSalvaged),
                  onSalvaged);
      reporter.reportLostWrites(
          lastPosition,
          surviving,
          "log " + incarnation,
          () ->
              new LoggedEpochs(host, incarnation, objectKey, lostEnds)
                  .selectUndeleted(surviving, salvageEpochs));
    }

    private void salvagePage(
        LossReporter reporter, Position after, long maxBytes, Runnable onSalvaged) {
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
                                reporter,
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
      retryLater(reason, this::readHead);
    }

    private void retryLater(String reason, Runnable step) {
      LOGGER.warn(
          "cannot drain an object yet: incarnation={}, objectKey={}, reason={}",
          incarnation,
          objectKey,
          reason);
      host.scheduler().schedule(RETRY_NANOS, step);
    }
  }
}
