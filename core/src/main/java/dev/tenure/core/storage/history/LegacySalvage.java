package dev.tenure.core.storage.history;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.cluster.recovery.LossRecord;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.port.Bucket;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.MalformedDataException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The salvage segments of format 4 and lower, which hold the writes of any objects of one log. They
 * are read in place until the first erasure, which needs format 5, divides them by object.
 *
 * <p>Invariant: a segment is deleted only after all its parts are stored. A damaged one stays, and
 * is migrated once it is put back. Thread: the event loop.
 */
public final class LegacySalvage {
  private static final Logger LOGGER = LoggerFactory.getLogger(LegacySalvage.class);
  private static final String INDEX_PREFIX = "salvage-indexes/";
  private static final Envelope INDEX_ENVELOPE = new Envelope("salvage index", "TNSI", 64 << 20);
  private static final int MAX_CONCURRENT_OBJECTS = 16;

  /** The encoded records of the segment with {@code key}. */
  public record Content(String key, Map<ObjectKey, List<byte[]>> recordsByObject) {}

  interface Target {
    void storeRecords(ObjectKey objectKey, List<byte[]> records, Runnable onStored);
  }

  private final HistoryStore store;
  private final BucketClient bucket;
  private final boolean cachesSegments;
  private final Map<String, Content> cache = new HashMap<>();
  private final TaskLimiter limiter = new TaskLimiter(1);

  /**
   * {@code cachesSegments} suits a command that reads every object. Without it, one segment is held
   * at a time.
   */
  public LegacySalvage(HistoryStore store, boolean cachesSegments) {
    this.store = store;
    this.bucket = store.getBucket();
    this.cachesSegments = cachesSegments;
  }

  /** Visits the intact segments, and reports the errors of the others. */
  public void visitSegments(
      BiConsumer<Content, Runnable> visitor, Consumer<List<String>> callback) {
    readSegments(visitor, errors -> callback.accept(List.copyOf(errors.values())));
  }

  /** Reports the errors by the key of their segment. */
  private void readSegments(
      BiConsumer<Content, Runnable> visitor, Consumer<Map<String, String>> callback) {
    var errors = new TreeMap<String, String>();
    bucket.listAll(
        LossRecord.PREFIX,
        entries ->
            Countdown.runAll(
                entries.stream()
                    .map(Bucket.Entry::key)
                    .filter(key -> key.contains("/salvage-"))
                    .toList(),
                1,
                (key, onVisited) ->
                    limiter.submit(
                        onEnded ->
                            visitSegment(
                                key,
                                visitor,
                                errors,
                                () -> {
                                  onEnded.run();
                                  onVisited.run();
                                })),
                () -> callback.accept(errors)));
  }

  /**
   * Fails if the index of a damaged segment lists {@code objectKey}. Any number of migrations may
   * run at once.
   */
  void migrateSegments(
      Target target, ObjectKey objectKey, Consumer<HistoryResult<List<Boolean>>> callback) {
    readSegments(
        (segment, onMigrated) ->
            Countdown.runAll(
                segment.recordsByObject.entrySet(),
                MAX_CONCURRENT_OBJECTS,
                (part, onStored) -> target.storeRecords(part.getKey(), part.getValue(), onStored),
                () ->
                    bucket.delete(
                        getIndexKey(segment.key), () -> bucket.delete(segment.key, onMigrated))),
        errors -> {
          errors
              .values()
              .forEach(error -> LOGGER.error("a damaged salvage segment is kept: {}", error));
          Parallel.<Map.Entry<String, String>, Boolean>map(
              List.copyOf(errors.entrySet()),
              1,
              (error, onChecked) ->
                  bucket.get(
                      getIndexKey(error.getKey()),
                      index ->
                          onChecked.accept(
                              index.isPresent() && listsObject(index.get().body(), objectKey)
                                  ? new HistoryResult.Failure<>(
                                      HistoryResult.Cause.DAMAGED, error.getValue())
                                  : new HistoryResult.Success<>(true))),
              callback);
        });
  }

  private static String getIndexKey(String segmentKey) {
    return segmentKey.replaceFirst(LossRecord.PREFIX, INDEX_PREFIX);
  }

  /** An index has the {@link ObjectKey#high} of each object. A damaged one lists none. */
  private static boolean listsObject(byte[] index, ObjectKey objectKey) {
    try {
      for (ByteReader reader = INDEX_ENVELOPE.unwrap(INDEX_PREFIX, index);
          reader.hasRemaining(); ) {
        if (reader.readLong() == objectKey.high()) {
          return true;
        }
      }
      return false;
    } catch (MalformedDataException _) {
      return false;
    }
  }

  private void visitSegment(
      String key,
      BiConsumer<Content, Runnable> visitor,
      Map<String, String> errors,
      Runnable onDone) {
    Content cached = cache.get(key);
    if (cached != null) {
      visitor.accept(cached, onDone);
      return;
    }
    Consumer<HistoryResult<Content>> onDecoded =
        result -> {
          switch (result) {
            case HistoryResult.Success<Content>(Content content) -> {
              if (cachesSegments) {
                cache.put(key, content);
              }
              visitor.accept(content, onDone);
            }
            case HistoryResult.Failure<Content> failure -> {
              errors.put(
                  key,
                  failure.message()
                      + "; it may hold salvaged writes of any object, so put the key back or delete it");
              onDone.run();
            }
          }
        };
    bucket.get(
        key,
        found ->
            found.ifPresentOrElse(
                stored ->
                    store.compute(
                        () -> new Content(key, SalvageBlob.decodeRecords(key, stored.body())),
                        onDecoded),
                onDone));
  }
}
