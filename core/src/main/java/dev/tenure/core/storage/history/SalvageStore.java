package dev.tenure.core.storage.history;

import static dev.tenure.core.storage.history.HistoryResult.chain;

import dev.tenure.api.Position;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.cluster.recovery.LossRecord;
import dev.tenure.core.cluster.recovery.SalvageIndex;
import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.LogEntry;
import dev.tenure.core.log.RecordIndex;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Bucket.Found;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Reads the loss records and the salvaged writes under {@code losses/}, and erases a deleted
 * object's writes from them.
 *
 * <p>Invariant: the operations on single objects together hold one segment at a time. Thread: the
 * event loop.
 */
public final class SalvageStore {
  /** Orders an object's writes, lost ones included, by when they were made. */
  public static final Comparator<Position> WRITE_ORDER =
      Comparator.comparingLong(Position::epoch).thenComparingLong(Position::sequence);

  private static final int MAX_CONCURRENT_READS = 4;

  private record StoredBlob(String key, Found found) {}

  private final HistoryStore store;
  private final TaskLimiter segmentLimiter = new TaskLimiter(1);

  /** The sorted {@link ObjectKey#high} of each segment's objects. A rewrite only removes some. */
  private final Map<String, long[]> objectHashesByKey = new HashMap<>();

  /** The damaged segments whose hashes are those of their {@link SalvageIndex}. */
  private final Set<String> damagedKeys = new HashSet<>();

  /** The segments for which this store has written or found a {@link SalvageIndex}. */
  private final Set<String> indexedKeys = new HashSet<>();

  public SalvageStore(HistoryStore store) {
    this.store = store;
  }

  /** Returns the start of the keys of a log's salvage segments that hold only one object. */
  public static String getKeyPrefix(IncarnationId incarnation, ObjectKey objectKey) {
    return LossRecord.PREFIX + incarnation + "/salvage-" + objectKey + "-";
  }

  /** Reads all loss records, oldest first. */
  public void readLossRecords(Consumer<HistoryResult<List<LossRecord>>> callback) {
    readBlobs(
        key -> key.endsWith(LossRecord.KEY_SUFFIX),
        blobs ->
            store.compute(
                () ->
                    blobs.stream()
                        .map(blob -> LossRecord.decode(blob.key(), blob.found().body()))
                        .sorted(Comparator.comparingLong(LossRecord::timeMillis))
                        .toList(),
                callback));
  }

  /** Reads the losses that clients have reported, by bucket key. */
  public void readLossReports(Consumer<HistoryResult<Map<String, LossReport>>> callback) {
    readBlobs(
        key -> key.startsWith(LossReport.PREFIX),
        blobs ->
            store.compute(
                () ->
                    blobs.stream()
                        .collect(
                            Collectors.toMap(
                                StoredBlob::key,
                                blob -> LossReport.decode(blob.key(), blob.found().body()))),
                callback));
  }

  /** Reads the salvaged writes of each object, in position order and without repeats. */
  public void readSalvagedWrites(
      Consumer<HistoryResult<Map<ObjectKey, List<WriteRecord>>>> callback) {
    readBlobs(
        SalvageStore::isSegmentKey, blobs -> store.compute(() -> groupByObject(blobs), callback));
  }

  /** Reads every salvage segment, and fails with the first that is damaged. */
  public void verifySegments(Consumer<HistoryResult<List<Boolean>>> callback) {
    listSegmentKeys(keys -> Parallel.<String, Boolean>map(keys, 1, this::indexSegment, callback));
  }

  /** Reads the salvaged writes of one object, in position order and without repeats. */
  public void readObjectWrites(
      ObjectKey objectKey, Consumer<HistoryResult<List<WriteRecord>>> callback) {
    var writes = new TreeSet<>(Comparator.comparing(WriteRecord::position, WRITE_ORDER));
    visitObjectRecords(
        objectKey,
        records -> records.stream().map(WriteRecord::decode).toList(),
        writes::addAll,
        chain(callback, _ -> callback.accept(new Success<>(List.copyOf(writes)))));
  }

  /** Finds the least stamp by {@code order} of an object's salvaged writes, and keeps no value. */
  public void findFirstStamp(
      ObjectKey objectKey,
      Comparator<WriteRecord.Stamp> order,
      Consumer<HistoryResult<Optional<WriteRecord.Stamp>>> callback) {
    var stamps = new ArrayList<WriteRecord.Stamp>();
    visitObjectRecords(
        objectKey,
        records -> records.stream().map(WriteRecord::peekStamp).min(order),
        first -> first.ifPresent(stamps::add),
        chain(callback, _ -> callback.accept(new Success<>(stamps.stream().min(order)))));
  }

  /** Applies {@code mapper} to the object's records of each segment, off the loop. */
  public <T> void visitObjectRecords(
      ObjectKey objectKey,
      Function<List<byte[]>, T> mapper,
      Consumer<T> visitor,
      Consumer<HistoryResult<List<Boolean>>> callback) {
    visitSegments(
        objectKey,
        (blob, onDone) ->
            store.compute(
                () -> mapper.apply(indexRecords(blob).getRecords(objectKey)),
                chain(
                    onDone,
                    (T mapped) -> {
                      visitor.accept(mapped);
                      onDone.accept(new Success<>(true));
                    })),
        callback);
  }

  /**
   * Rewrites every salvage segment that holds writes of the object whose stamp {@code isErased}.
   */
  public void eraseWrites(
      ObjectKey objectKey,
      Predicate<WriteRecord.Stamp> isErased,
      Consumer<HistoryResult<List<Boolean>>> callback) {
    findSegmentKeys(
        objectKey, chain(callback, keys -> eraseFromSegments(keys, objectKey, isErased, callback)));
  }

  /**
   * Erases the writes of the epochs that {@code head} has deleted, and those that are {@code
   * isObsolete}. A recovery lowers the deleted epoch and then copies writes back under new keys, so
   * the head is read again after the listing.
   */
  public void eraseDeletedWrites(
      ObjectKey objectKey,
      Head head,
      Predicate<WriteRecord.Stamp> isObsolete,
      Consumer<HistoryResult<List<Boolean>>> callback) {
    long deletedEpoch = head.claim().baseEpoch();
    findSegmentKeys(
        objectKey,
        chain(
            callback,
            keys -> {
              LongConsumer eraseThrough =
                  epoch ->
                      eraseFromSegments(
                          keys,
                          objectKey,
                          isObsolete.or(write -> write.position().epoch() <= epoch),
                          callback);
              if (keys.isEmpty()) {
                eraseThrough.accept(deletedEpoch);
              } else {
                readDeletedEpoch(objectKey, deletedEpoch, eraseThrough);
              }
            }));
  }

  /** Reports {@code maxEpoch} for a missing or damaged head, which does not undo a deletion. */
  private void readDeletedEpoch(ObjectKey objectKey, long maxEpoch, LongConsumer callback) {
    store.readHead(
        objectKey,
        result ->
            callback.accept(
                result instanceof Success<StoredHead>(StoredHead stored) && stored.etag() != null
                    ? Math.min(maxEpoch, stored.head().claim().baseEpoch())
                    : maxEpoch));
  }

  private void eraseFromSegments(
      List<String> keys,
      ObjectKey objectKey,
      Predicate<WriteRecord.Stamp> isErased,
      Consumer<HistoryResult<List<Boolean>>> callback) {
    visitListedSegments(
        keys,
        (blob, onDone) -> eraseFrom(blob, objectKey, isErased, onDone),
        result -> storeIndexes(() -> callback.accept(result)));
  }

  /** The previous release and a restore of a backup store segments without an index. */
  private void storeIndexes(Runnable onStored) {
    Map<String, long[]> hashesByKey = new TreeMap<>(objectHashesByKey);
    hashesByKey.keySet().removeIf(key -> damagedKeys.contains(key) || !indexedKeys.add(key));
    Countdown.runAll(
        List.copyOf(hashesByKey.entrySet()),
        MAX_CONCURRENT_READS,
        (entry, onDone) ->
            SalvageIndex.storeHashes(store.getBucket(), entry.getKey(), entry.getValue(), onDone),
        onStored);
  }

  /**
   * Reports the keys of the salvage segments that may hold writes of the object, the damaged ones
   * last.
   */
  public void findSegmentKeys(ObjectKey objectKey, Consumer<HistoryResult<List<String>>> callback) {
    indexSegments(keys -> callback.accept(new Success<>(selectKeys(keys, objectKey))));
  }

  /** Reports a test, for any thread, of whether a salvage segment is known to hold an object. */
  public void readObjectFilter(Consumer<Predicate<ObjectKey>> callback) {
    indexSegments(
        _ -> {
          long[] hashes =
              objectHashesByKey.values().stream().flatMapToLong(Arrays::stream).sorted().toArray();
          callback.accept(objectKey -> Arrays.binarySearch(hashes, objectKey.high()) >= 0);
        });
  }

  private void indexSegments(Consumer<List<String>> callback) {
    listSegmentKeys(
        keys ->
            Parallel.<String, Boolean>map(
                keys,
                1,
                (key, onDone) ->
                    indexSegment(
                        key,
                        result ->
                            readIndexIfDamaged(
                                key, result, () -> onDone.accept(new Success<>(true)))),
                _ -> callback.accept(keys)));
  }

  private void readIndexIfDamaged(String key, HistoryResult<Boolean> result, Runnable onDone) {
    if (result instanceof Success<Boolean>) {
      onDone.run();
      return;
    }
    SalvageIndex.readHashes(
        store.getBucket(),
        key,
        hashes -> {
          if (hashes.isPresent()) {
            damagedKeys.add(key);
            objectHashesByKey.put(key, hashes.get());
          }
          onDone.run();
        });
  }

  private boolean isUnread(String key) {
    return !objectHashesByKey.containsKey(key) || damagedKeys.contains(key);
  }

  private void listSegmentKeys(Consumer<List<String>> callback) {
    store
        .getBucket()
        .listAll(
            LossRecord.PREFIX,
            entries ->
                callback.accept(
                    entries.stream()
                        .map(Bucket.Entry::key)
                        .filter(SalvageStore::isSegmentKey)
                        .toList()));
  }

  private List<String> selectKeys(List<String> keys, ObjectKey objectKey) {
    return keys.stream()
        .filter(key -> mayHoldObject(key, objectKey))
        .sorted(Comparator.comparing(this::isUnread))
        .toList();
  }

  private boolean mayHoldObject(String key, ObjectKey objectKey) {
    long[] hashes = objectHashesByKey.get(key);
    return hashes == null || Arrays.binarySearch(hashes, objectKey.high()) >= 0;
  }

  private void indexSegment(String key, Consumer<HistoryResult<Boolean>> callback) {
    visitSegment(
        key,
        () -> isUnread(key),
        (blob, onDone) ->
            store.compute(
                () -> SalvageIndex.listHashes(decodeSegment(blob)),
                chain(
                    onDone,
                    (long[] hashes) -> {
                      objectHashesByKey.put(key, hashes);
                      damagedKeys.remove(key);
                      onDone.accept(new Success<>(true));
                    })),
        callback);
  }

  private void visitSegments(
      ObjectKey objectKey,
      BiConsumer<StoredBlob, Consumer<HistoryResult<Boolean>>> visitor,
      Consumer<HistoryResult<List<Boolean>>> callback) {
    findSegmentKeys(
        objectKey, chain(callback, keys -> visitListedSegments(keys, visitor, callback)));
  }

  private void visitListedSegments(
      List<String> keys,
      BiConsumer<StoredBlob, Consumer<HistoryResult<Boolean>>> visitor,
      Consumer<HistoryResult<List<Boolean>>> callback) {
    Parallel.<String, Boolean>map(
        keys, 1, (key, onDone) -> visitSegment(key, () -> true, visitor, onDone), callback);
  }

  /** Reads the segment in its turn, if it still {@code isNeeded}. */
  private void visitSegment(
      String key,
      BooleanSupplier isNeeded,
      BiConsumer<StoredBlob, Consumer<HistoryResult<Boolean>>> visitor,
      Consumer<HistoryResult<Boolean>> callback) {
    segmentLimiter.submit(
        onEnded -> {
          Consumer<HistoryResult<Boolean>> finish =
              result -> {
                onEnded.run();
                callback.accept(result);
              };
          Runnable skip = () -> finish.accept(new Success<>(false));
          if (isNeeded.getAsBoolean()) {
            store
                .getBucket()
                .get(
                    key,
                    found ->
                        found.ifPresentOrElse(
                            value -> visitor.accept(new StoredBlob(key, value), finish), skip));
          } else {
            skip.run();
          }
        });
  }

  private static RecordIndex indexRecords(StoredBlob blob) {
    return new RecordIndex(decodeSegment(blob).run().entries());
  }

  private static Segment decodeSegment(StoredBlob blob) {
    try {
      return Segment.decode(blob.key(), blob.found().body());
    } catch (MalformedDataException e) {
      throw new MalformedDataException(
          e.getMessage()
              + "; it may hold salvaged writes of any object, so put the key back or delete it",
          e);
    }
  }

  /** Each rewrite only removes records, so no body repeats an earlier one (R4). */
  private void eraseFrom(
      StoredBlob blob,
      ObjectKey objectKey,
      Predicate<WriteRecord.Stamp> isErased,
      Consumer<HistoryResult<Boolean>> callback) {
    Consumer<ConditionalWriter.Outcome> onOutcome =
        outcome -> {
          if (outcome instanceof ConditionalWriter.Superseded(Found current)) {
            eraseFrom(new StoredBlob(blob.key(), current), objectKey, isErased, callback);
          } else {
            callback.accept(new Success<>(true));
          }
        };
    store.compute(
        () -> removeRecords(decodeSegment(blob), objectKey, isErased),
        chain(
            callback,
            (Optional<byte[]> body) -> {
              if (body.isPresent()) {
                new ConditionalWriter(store.getBucket())
                    .write(blob.key(), blob.found().etag(), body.get(), onOutcome);
              } else {
                callback.accept(new Success<>(false));
              }
            }));
  }

  private static boolean isSegmentKey(String key) {
    return !key.endsWith(LossRecord.KEY_SUFFIX) && !key.startsWith(LossReport.PREFIX);
  }

  private void readBlobs(Predicate<String> keyFilter, Consumer<List<StoredBlob>> callback) {
    BucketClient bucket = store.getBucket();
    var blobs = new ArrayList<StoredBlob>();
    bucket.listAll(
        LossRecord.PREFIX,
        entries ->
            Countdown.runAll(
                entries.stream().map(Bucket.Entry::key).filter(keyFilter).toList(),
                MAX_CONCURRENT_READS,
                (key, onRead) ->
                    bucket.get(
                        key,
                        found -> {
                          found.ifPresent(value -> blobs.add(new StoredBlob(key, value)));
                          onRead.run();
                        }),
                () -> callback.accept(blobs)));
  }

  private static Map<ObjectKey, List<WriteRecord>> groupByObject(List<StoredBlob> blobs) {
    Comparator<WriteRecord> byPosition = Comparator.comparing(WriteRecord::position, WRITE_ORDER);
    var writes = new LinkedHashMap<ObjectKey, TreeSet<WriteRecord>>();
    for (StoredBlob blob : blobs) {
      RecordIndex index = indexRecords(blob);
      for (ObjectKey key : index.getObjectKeys()) {
        TreeSet<WriteRecord> records = writes.computeIfAbsent(key, _ -> new TreeSet<>(byPosition));
        index.getRecords(key).forEach(encoded -> records.add(WriteRecord.decode(encoded)));
      }
    }
    var result = new LinkedHashMap<ObjectKey, List<WriteRecord>>();
    writes.forEach((key, records) -> result.put(key, List.copyOf(records)));
    return result;
  }

  /** Returns the encoded segment without the records; empty if it has none of them. */
  private static Optional<byte[]> removeRecords(
      Segment segment, ObjectKey objectKey, Predicate<WriteRecord.Stamp> isErased) {
    var entries = new ArrayList<LogEntry>();
    boolean isChanged = false;
    for (LogEntry entry : segment.run().entries()) {
      var batch = new ByteWriter(entry.length());
      for (ByteReader reader = entry.createReader(); reader.hasRemaining(); ) {
        ObjectKey key = ObjectKey.read(reader);
        byte[] record = reader.readBytes();
        if (key.equals(objectKey) && isErased.test(WriteRecord.peekStamp(record))) {
          isChanged = true;
        } else {
          LogEntry.writeRecord(batch, key, record);
        }
      }
      entries.add(new LogEntry(batch.getBuffer(), 0, batch.size()));
    }
    var run = new EntryRun(segment.run().startOffset(), entries);
    return isChanged
        ? Optional.of(
            new Segment(segment.incarnation(), segment.slot(), segment.kind(), run).encode())
        : Optional.empty();
  }
}
