package dev.tenure.core.storage.history;

import dev.tenure.api.Position;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.log.RecordIndex;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.storage.history.HistoryResult.Success;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Waits until no head names a closed log as its owner, and no head is behind a witness that names
 * the log or behind a record in an intact segment. A drain would salvage such records (R18).
 *
 * <p>Invariant: one pass suffices, because a claim that lands after the closing has no records.
 * Thread: the loop of the store.
 */
public final class LogReferenceScan implements Cancellable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogReferenceScan.class);
  private static final int MAX_CONCURRENT_READS = 4;
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Reports whether a key may show a dependency on the log. */
  private interface KeyCheck extends BiConsumer<String, Consumer<Boolean>> {}

  private final HistoryStore store;
  private final BucketClient bucket;
  private final Scheduler scheduler;
  private final IncarnationId incarnation;
  private final TaskLimiter segmentLimiter = new TaskLimiter(1);
  private boolean isCancelled;

  public LogReferenceScan(HistoryStore store, IncarnationId incarnation) {
    this.store = store;
    this.bucket = store.getBucket();
    this.scheduler = store.getScheduler();
    this.incarnation = incarnation;
  }

  public Cancellable start(Runnable onUnreferenced) {
    Runnable scanSegments =
        () -> scanKeys(Segment.getPrefix(incarnation), "", this::checkSegment, onUnreferenced);
    Runnable scanWitnesses =
        () -> scanKeys(HeadWitness.PREFIX, "", this::checkWitness, scanSegments);
    scanKeys(HistoryKeys.HEAD_PREFIX, "", this::checkHead, scanWitnesses);
    return this;
  }

  @Override
  public void cancel() {
    isCancelled = true;
  }

  private void scanKeys(String prefix, String startAfter, KeyCheck check, Runnable onDone) {
    bucket.listPage(
        prefix,
        startAfter,
        page -> {
          List<String> keys = page.entries().stream().map(Bucket.Entry::key).toList();
          Countdown.runAll(
              keys,
              MAX_CONCURRENT_READS,
              (key, onPassed) -> waitForKey(key, check, onPassed),
              () -> {
                if (isCancelled) {
                  return;
                }
                if (page.truncated()) {
                  scanKeys(prefix, keys.isEmpty() ? startAfter : keys.getLast(), check, onDone);
                } else {
                  onDone.run();
                }
              });
        });
  }

  private void waitForKey(String key, KeyCheck check, Runnable onPassed) {
    if (isCancelled) {
      return;
    }
    check.accept(
        key,
        mayDepend -> {
          if (mayDepend) {
            LOGGER.warn("damaged log {} is kept because of {}", incarnation, key);
            scheduler.schedule(RETRY_NANOS, () -> waitForKey(key, check, onPassed));
          } else {
            onPassed.run();
          }
        });
  }

  private void checkHead(String key, Consumer<Boolean> callback) {
    HistoryKeys.parseHeadKey(key)
        .ifPresentOrElse(
            objectKey -> testHead(objectKey, head -> incarnation.equals(head.owner()), callback),
            () -> callback.accept(false));
  }

  private void checkWitness(String key, Consumer<Boolean> callback) {
    Consumer<ObjectKey> read =
        objectKey ->
            HeadWitness.read(
                bucket,
                objectKey,
                witness -> {
                  if (incarnation.equals(witness.owner())) {
                    testHead(objectKey, witness::isAheadOf, callback);
                  } else {
                    callback.accept(false);
                  }
                });
    HeadWitness.parseKey(key).ifPresentOrElse(read, () -> callback.accept(false));
  }

  private void checkSegment(String key, Consumer<Boolean> callback) {
    segmentLimiter.submit(
        onEnded ->
            bucket.get(
                key,
                found ->
                    store.compute(
                        () ->
                            found.map(each -> readLastPositions(key, each.body())).orElse(Map.of()),
                        result -> {
                          onEnded.run();
                          if (result instanceof Success<Map<ObjectKey, Position>>(var positions)) {
                            checkPositions(positions.entrySet().iterator(), callback);
                          } else {
                            callback.accept(true);
                          }
                        })));
  }

  /** A damaged segment has no positions. It throws for an intact one of a newer format. */
  private static Map<ObjectKey, Position> readLastPositions(String key, byte[] stored) {
    var positions = new LinkedHashMap<ObjectKey, Position>();
    if (ConditionalWriter.isIntact(stored)) {
      var index = new RecordIndex(Segment.decode(key, stored).run().entries());
      index.getObjectKeys().forEach(each -> positions.put(each, index.getLastPosition(each)));
    }
    return positions;
  }

  private void checkPositions(
      Iterator<Map.Entry<ObjectKey, Position>> positions, Consumer<Boolean> callback) {
    if (!positions.hasNext()) {
      callback.accept(false);
      return;
    }
    Map.Entry<ObjectKey, Position> next = positions.next();
    testHead(
        next.getKey(),
        head -> head.equals(Head.ABSENT) || head.findUnexplainedLoss(next.getValue()) != null,
        isMissing -> {
          if (isMissing) {
            callback.accept(true);
          } else {
            checkPositions(positions, callback);
          }
        });
  }

  /** An unreadable head counts as a match. */
  private void testHead(
      ObjectKey objectKey, Predicate<Head> predicate, Consumer<Boolean> callback) {
    store.readHead(
        objectKey,
        result ->
            callback.accept(
                !(result instanceof Success<StoredHead>(StoredHead stored))
                    || predicate.test(stored.head())));
  }
}
