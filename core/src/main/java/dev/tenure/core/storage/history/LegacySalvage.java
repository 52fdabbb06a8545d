package dev.tenure.core.storage.history;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.cluster.recovery.LossRecord;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.port.Bucket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
    var errors = new ArrayList<String>();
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

  /** Any number of migrations may run at once. */
  void migrateSegments(Target target, Runnable onDone) {
    visitSegments(
        (segment, onMigrated) ->
            Countdown.runAll(
                segment.recordsByObject.entrySet(),
                MAX_CONCURRENT_OBJECTS,
                (part, onStored) -> target.storeRecords(part.getKey(), part.getValue(), onStored),
                () ->
                    bucket.delete(
                        segment.key.replaceFirst(LossRecord.PREFIX, INDEX_PREFIX),
                        () -> bucket.delete(segment.key, onMigrated))),
        errors -> {
          errors.forEach(error -> LOGGER.error("a damaged salvage segment is kept: {}", error));
          onDone.run();
        });
  }

  private void visitSegment(
      String key, BiConsumer<Content, Runnable> visitor, List<String> errors, Runnable onDone) {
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
              errors.add(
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
