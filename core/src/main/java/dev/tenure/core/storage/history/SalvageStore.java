package dev.tenure.core.storage.history;

import static dev.tenure.core.storage.history.HistoryResult.chain;

import dev.tenure.api.Position;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.core.storage.state.WriteRecord.Stamp;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The salvaged writes of each object, as create-only {@link SalvageBlob}s (R11).
 *
 * <p>Invariant: a writer stores and then reads the erasure limit, and an eraser raises the limit
 * and then lists, so one of them removes an erased write. A discard marker takes the limit's part
 * in the same way. A key is deleted only after its other writes are stored under new keys, so
 * whoever finds a listed key missing lists again. Thread: the event loop.
 */
public final class SalvageStore {
  /** The result for a key that was deleted, so that its listing is stale. */
  private static final HistoryResult<Boolean> CHANGED = new Success<>(true);

  private static final HistoryResult<Boolean> UNCHANGED = new Success<>(false);

  /** What erases an object's writes. Any thread may use it. */
  private record Filter(List<SalvageBlob> markers, ErasureLimit limit) {
    boolean isErased(Stamp write, long recoveryEpoch) {
      return isBelowLimit(write, recoveryEpoch)
          || markers.stream().anyMatch(marker -> marker.containsPosition(write.position()));
    }

    boolean isBelowLimit(Stamp write, long recoveryEpoch) {
      return recoveryEpoch > limit.deletedEpoch() ? limit.isPurged(write) : limit.covers(write);
    }

    List<byte[]> selectUnerased(List<byte[]> records, long recoveryEpoch) {
      return records.stream()
          .filter(record -> !isErased(WriteRecord.peekStamp(record), recoveryEpoch))
          .toList();
    }
  }

  private interface BlobOperation {
    void run(Filter filter, SalvageBlob blob, Consumer<HistoryResult<Boolean>> onDone);
  }

  private final HistoryStore store;
  private final BucketClient bucket;
  private final LegacySalvage segments;

  /** The operations of this store together hold one blob at a time. */
  private final TaskLimiter blobLimiter = new TaskLimiter(1);

  public SalvageStore(HistoryStore store) {
    this(store, new LegacySalvage(store, false));
  }

  public SalvageStore(HistoryStore store, LegacySalvage segments) {
    this.segments = segments;
    this.store = store;
    this.bucket = store.getBucket();
  }

  /**
   * Stores the encoded {@code records} that are not erased. It needs format 5, and can be repeated.
   */
  public void storeRecords(ObjectKey objectKey, List<byte[]> records, Runnable onStored) {
    storeRecovered(objectKey, records, 0, onStored);
  }

  /**
   * Like {@link #storeRecords}, for records from a backup.
   *
   * @param recoveryEpoch the epoch of the recovered head; earlier deletions do not erase the
   *     records
   */
  public void storeRecovered(
      ObjectKey objectKey, List<byte[]> records, long recoveryEpoch, Runnable onStored) {
    // The first read only spares the bucket, and its old versions, the erased values.
    readFilter(
        objectKey,
        before -> {
          List<byte[]> stored = before.selectUnerased(records, recoveryEpoch);
          Consumer<Filter> eraseIfNeeded =
              after -> {
                if (after.selectUnerased(records, recoveryEpoch).size() == records.size()) {
                  onStored.run();
                } else {
                  eraseBlobs(objectKey, _ -> false, _ -> onStored.run());
                }
              };
          createBlobs(objectKey, stored, recoveryEpoch, () -> readFilter(objectKey, eraseIfNeeded));
        });
  }

  /**
   * Removes the writes that the erasure limit covers. It follows the write that raised the limit,
   * and then fails if a damaged key is known to hold writes of the object.
   */
  public void eraseWrites(ObjectKey objectKey, Consumer<HistoryResult<List<Boolean>>> callback) {
    segments.migrateSegments(
        this::storeRecords,
        objectKey,
        migrated ->
            eraseBlobs(objectKey, _ -> false, chain(callback, _ -> callback.accept(migrated))));
  }

  /**
   * Also removes the writes that are {@code isObsolete}, which any thread may test. A damaged
   * segment of format 4 is no failure, so it blocks no repair or recovery.
   */
  public void eraseWrites(
      ObjectKey objectKey,
      Predicate<Stamp> isObsolete,
      Consumer<HistoryResult<List<Boolean>>> callback) {
    segments.migrateSegments(
        this::storeRecords, objectKey, _ -> eraseBlobs(objectKey, isObsolete, callback));
  }

  /** Removes the writes at {@code positions} for good, also if a disk returns with them later. */
  public void discardWrites(
      ObjectKey objectKey,
      List<Position> positions,
      Consumer<HistoryResult<List<Boolean>>> callback) {
    Countdown.runAll(
        SalvageBlob.createMarkers(objectKey, positions),
        (marker, onStored) -> createBlob(marker, List.of(), onStored),
        () -> eraseWrites(objectKey, callback));
  }

  /** Reports the encoded {@code records} that are neither erased nor discarded. */
  public void selectUnerased(
      ObjectKey objectKey, List<byte[]> records, Consumer<List<byte[]>> callback) {
    readFilter(objectKey, filter -> callback.accept(filter.selectUnerased(records, 0)));
  }

  /** Reads the salvaged writes of one object, in position order and without repeats. */
  public void readObjectWrites(
      ObjectKey objectKey, Consumer<HistoryResult<List<WriteRecord>>> callback) {
    var writes = new TreeSet<>(Comparator.comparing(WriteRecord::position, Positions.WRITE_ORDER));
    visitObjectRecords(
        objectKey,
        records -> records.stream().map(WriteRecord::decode).toList(),
        writes::addAll,
        HistoryResult.map(callback, _ -> List.copyOf(writes)));
  }

  /**
   * Applies {@code mapper} to the object's records of each key, off the loop. Keys come in any
   * order, and may repeat records.
   */
  public <T> void visitObjectRecords(
      ObjectKey objectKey,
      Function<List<byte[]>, T> mapper,
      Consumer<T> visitor,
      Consumer<HistoryResult<List<Boolean>>> callback) {
    BiConsumer<Supplier<List<byte[]>>, Consumer<HistoryResult<Boolean>>> visitRecords =
        (records, onDone) ->
            store.compute(
                () -> mapper.apply(records.get()),
                chain(
                    onDone,
                    (T mapped) -> {
                      visitor.accept(mapped);
                      onDone.accept(UNCHANGED);
                    }));
    var visitedBlobs = new HashSet<SalvageBlob>();
    BlobOperation visitBlob =
        (filter, blob, onDone) -> {
          if (visitedBlobs.add(blob)) {
            readBlob(
                blob,
                (records, next) ->
                    visitRecords.accept(
                        () -> filter.selectUnerased(records, blob.recoveryEpoch()), next),
                onDone);
          } else {
            onDone.accept(UNCHANGED);
          }
        };
    // A migration moves records from the segments to the blobs, so this order misses none.
    segments.visitSegments(
        (segment, onDone) -> {
          List<byte[]> records = segment.recordsByObject().getOrDefault(objectKey, List.of());
          readFilter(
              objectKey,
              filter ->
                  visitRecords.accept(() -> filter.selectUnerased(records, 0), _ -> onDone.run()));
        },
        _ -> runOnBlobs(objectKey, visitBlob, callback));
  }

  /** Lists the objects that may have salvaged writes. */
  public void listObjectKeys(Consumer<Set<ObjectKey>> callback) {
    var objectKeys = new LinkedHashSet<ObjectKey>();
    segments.visitSegments(
        (segment, onDone) -> {
          objectKeys.addAll(segment.recordsByObject().keySet());
          onDone.run();
        },
        _ ->
            listBlobs(
                SalvageBlob.PREFIX,
                blobs -> {
                  blobs.forEach(blob -> objectKeys.add(blob.objectKey()));
                  callback.accept(objectKeys);
                }));
  }

  /** Reads every key, and reports the errors of those that are damaged. */
  public void findDamage(Consumer<List<String>> callback) {
    segments.visitSegments(
        (_, onDone) -> onDone.run(),
        segmentErrors -> {
          var errors = new ArrayList<>(segmentErrors);
          BiConsumer<SalvageBlob, Runnable> checkBlob =
              (blob, onChecked) ->
                  readBlob(
                      blob,
                      (_, onDone) -> onDone.accept(UNCHANGED),
                      result -> {
                        if (result instanceof HistoryResult.Failure<Boolean> failure) {
                          errors.add(failure.message());
                        }
                        onChecked.run();
                      });
          listBlobs(
              SalvageBlob.PREFIX,
              blobs -> Countdown.runAll(blobs, 1, checkBlob, () -> callback.accept(errors)));
        });
  }

  private void listBlobs(String prefix, Consumer<List<SalvageBlob>> callback) {
    bucket.listAll(prefix, entries -> callback.accept(parseBlobs(entries)));
  }

  /**
   * Several pages are no snapshot: an erasure may store the rest of a blob on a page that was read,
   * and delete the blob from a later one. So they are read until two listings are equal.
   */
  private void listObjectBlobs(ObjectKey objectKey, Consumer<List<SalvageBlob>> callback) {
    String prefix = SalvageBlob.getPrefix(objectKey);
    bucket.listPage(
        prefix,
        "",
        page -> {
          if (page.truncated()) {
            listUntilUnchanged(prefix, List.of(), callback);
          } else {
            callback.accept(parseBlobs(page.entries()));
          }
        });
  }

  private void listUntilUnchanged(
      String prefix, List<SalvageBlob> previous, Consumer<List<SalvageBlob>> callback) {
    listBlobs(
        prefix,
        blobs -> {
          if (blobs.equals(previous)) {
            callback.accept(blobs);
          } else {
            listUntilUnchanged(prefix, blobs, callback);
          }
        });
  }

  private static List<SalvageBlob> parseBlobs(List<Bucket.Entry> entries) {
    return entries.stream().flatMap(entry -> SalvageBlob.parseKey(entry.key()).stream()).toList();
  }

  private void readFilter(ObjectKey objectKey, Consumer<Filter> callback) {
    listBlobs(SalvageBlob.getPrefix(objectKey), blobs -> createFilter(objectKey, blobs, callback));
  }

  private void createFilter(
      ObjectKey objectKey, List<SalvageBlob> blobs, Consumer<Filter> callback) {
    List<SalvageBlob> markers = blobs.stream().filter(SalvageBlob::isDiscarded).toList();
    HeadWitness.readErasureLimit(
        store, objectKey, limit -> callback.accept(new Filter(markers, limit)));
  }

  /**
   * Repeats {@code operation} on every blob until none has {@link #CHANGED}. A failure does not
   * stop it for the other blobs.
   */
  private void runOnBlobs(
      ObjectKey objectKey,
      BlobOperation operation,
      Consumer<HistoryResult<List<Boolean>>> callback) {
    var results = new ArrayList<HistoryResult<Boolean>>();
    Runnable finishPass =
        () -> {
          if (results.contains(CHANGED)) {
            runOnBlobs(objectKey, operation, callback);
          } else {
            Parallel.<HistoryResult<Boolean>, Boolean>map(
                results, 1, (result, onDone) -> onDone.accept(result), callback);
          }
        };
    listObjectBlobs(
        objectKey,
        listed -> {
          List<SalvageBlob> blobs = listed.stream().filter(blob -> !blob.isDiscarded()).toList();
          if (blobs.isEmpty()) {
            finishPass.run();
            return;
          }
          Consumer<HistoryResult<Boolean>> addResult = results::add;
          createFilter(
              objectKey,
              listed,
              filter ->
                  Countdown.runAll(
                      blobs,
                      1,
                      (blob, onDone) ->
                          operation.run(filter, blob, addResult.andThen(_ -> onDone.run())),
                      finishPass));
        });
  }

  private void eraseBlobs(
      ObjectKey objectKey,
      Predicate<Stamp> isObsolete,
      Consumer<HistoryResult<List<Boolean>>> callback) {
    runOnBlobs(
        objectKey,
        (filter, blob, onDone) -> eraseFromBlob(filter, blob, isObsolete, onDone),
        callback);
  }

  /**
   * The key alone can show that a blob is erased whole or not at all, so damage is no failure then.
   */
  private void eraseFromBlob(
      Filter filter,
      SalvageBlob blob,
      Predicate<Stamp> isObsolete,
      Consumer<HistoryResult<Boolean>> callback) {
    Consumer<Consumer<HistoryResult<Boolean>>> deleteBlob =
        onDone -> bucket.delete(blob.getKey(), () -> onDone.accept(CHANGED));
    if (filter.isBelowLimit(blob.getUpperBound(), blob.recoveryEpoch())) {
      deleteBlob.accept(callback);
      return;
    }
    boolean mayBeErased = filter.isBelowLimit(blob.getLowerBound(), blob.recoveryEpoch());
    readBlob(
        blob,
        (records, onDone) -> {
          List<byte[]> remaining =
              filter.selectUnerased(records, blob.recoveryEpoch()).stream()
                  .filter(record -> !isObsolete.test(WriteRecord.peekStamp(record)))
                  .toList();
          if (remaining.size() == records.size()) {
            onDone.accept(UNCHANGED);
          } else {
            createBlobs(
                blob.objectKey(), remaining, blob.recoveryEpoch(), () -> deleteBlob.accept(onDone));
          }
        },
        result -> callback.accept(mayBeErased || result.equals(CHANGED) ? result : UNCHANGED));
  }

  private void readBlob(
      SalvageBlob blob,
      BiConsumer<List<byte[]>, Consumer<HistoryResult<Boolean>>> visitor,
      Consumer<HistoryResult<Boolean>> callback) {
    blobLimiter.submit(
        onEnded -> {
          Consumer<HistoryResult<Boolean>> finish = callback.andThen(_ -> onEnded.run());
          bucket.get(
              blob.getKey(),
              found -> {
                if (found.isEmpty()) {
                  finish.accept(CHANGED);
                } else {
                  store.compute(
                      () -> blob.decodeBody(found.get().body()),
                      chain(finish, (List<byte[]> records) -> visitor.accept(records, finish)));
                }
              });
        });
  }

  private void createBlobs(
      ObjectKey objectKey, List<byte[]> records, long recoveryEpoch, Runnable onCreated) {
    Countdown.runAll(
        SalvageBlob.splitIntoRuns(records),
        1,
        (run, onDone) -> createBlob(SalvageBlob.create(objectKey, run, recoveryEpoch), run, onDone),
        onCreated);
  }

  private void createBlob(SalvageBlob blob, List<byte[]> records, Runnable onCreated) {
    store
        .getScheduler()
        .runInBackground(
            () -> SalvageBlob.encodeRecords(records),
            body ->
                new ConditionalWriter(bucket)
                    .createOrRepair(blob.getKey(), body, _ -> onCreated.run()));
  }
}
