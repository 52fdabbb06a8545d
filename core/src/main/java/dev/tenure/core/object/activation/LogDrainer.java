package dev.tenure.core.object.activation;

import dev.tenure.core.cluster.Cluster;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.StoredHead;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the tails of a closed log into their heads, without activating the objects: one CAS adds a
 * tail and clears the owner. An object that cannot be drained blocks its log's drain, so its
 * segments are kept.
 *
 * <p>Thread: the event loop.
 */
final class LogDrainer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogDrainer.class);

  /** For the node. */
  private static final int MAX_CONCURRENT_OBJECTS = 64;

  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final HostContext<?> host;
  private final HistoryStore store;

  LogDrainer(HostContext<?> host) {
    this.host = host;
    this.store = host.backgroundStore();
  }

  void drainObjects(IncarnationId incarnation, List<ObjectKey> objectKeys, Runnable onDone) {
    long delayNanos = objectKeys.isEmpty() ? 0 : host.config().drainDelay().toNanos();
    host.scheduler()
        .schedule(
            delayNanos,
            () ->
                Countdown.runAll(
                    objectKeys,
                    host.node().getShardShare(MAX_CONCURRENT_OBJECTS),
                    (key, onDrained) -> new ObjectDrain(incarnation, key, onDrained).readHead(),
                    onDone));
  }

  private final class ObjectDrain {
    private final IncarnationId incarnation;
    private final ObjectKey objectKey;
    private final Runnable onDone;

    ObjectDrain(IncarnationId incarnation, ObjectKey objectKey, Runnable onDone) {
      this.incarnation = incarnation;
      this.objectKey = objectKey;
      this.onDone = onDone;
    }

    void readHead() {
      store.readHead(objectKey, this::handleHead);
    }

    private void handleHead(HistoryResult<StoredHead> result) {
      switch (result) {
        case Failure<StoredHead> failure -> retryLater(failure.message());
        case Success<StoredHead>(StoredHead stored) when stored.etag() == null ->
            new LossReporter(host, objectKey)
                .reportLostHead("records without a head in log " + incarnation, onDone);
        case Success<StoredHead>(StoredHead stored)
            when !incarnation.equals(stored.head().owner()) ->
            onDone.run();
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
                onDone.run();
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

    private void handleWrite(HistoryStore.WriteResult result) {
      switch (result) {
        case HistoryStore.Written _ -> {
          host.recordEvent("object_drained");
          onDone.run();
        }
        case HistoryStore.Replaced(HistoryResult<StoredHead> current) -> handleHead(current);
      }
    }

    private void retryLater(String reason) {
      LOGGER.warn(
          "cannot drain an object yet: incarnation={}, objectKey={}, reason={}",
          incarnation,
          objectKey,
          reason);
      host.scheduler().schedule(RETRY_NANOS, this::readHead);
    }
  }
}
