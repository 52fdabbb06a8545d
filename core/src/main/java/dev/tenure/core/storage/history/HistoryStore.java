package dev.tenure.core.storage.history;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.bucket.ConditionalWriter.Superseded;
import dev.tenure.core.bucket.Priority;
import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.model.InvariantViolationException;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Bucket.Found;
import dev.tenure.core.port.EventRecorder;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.storage.history.HistoryResult.Cause;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.state.SnapshotDecoder;
import dev.tenure.wire.MalformedDataException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Reads single heads, and reads and writes single blobs. Encoding and decoding run off the loop.
 *
 * <p>Thread: the event loop.
 */
public final class HistoryStore {

  /** The budget of a command that runs outside a node. */
  private static final long STANDALONE_BUDGET_BYTES = 2L << 30;

  /** A blob is in this many arrays while it is encoded. */
  private static final int ENCODING_COPY_COUNT = 3;

  /**
   * For each shard. Few, so that a backlog leaves the network and the processors to live writes.
   */
  private static final int MAX_BACKLOG_UPLOADS = 2;

  /** Separates two reads if a blob's size can be read but its body cannot. */
  private static final long REREAD_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final TaskLimiter backlogLimiter = new TaskLimiter(MAX_BACKLOG_UPLOADS);
  private final MemoryAccount memory;
  private final LoadLimit loadLimit;
  private final HeadMemory headMemory;
  private final BucketClient bucket;

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final EventRecorder events;

  public HistoryStore(BucketClient bucket, Scheduler scheduler, RandomGenerator random) {
    this(
        bucket,
        scheduler,
        random,
        _ -> {},
        new MemoryAccount(new MemoryBudget(STANDALONE_BUDGET_BYTES), scheduler),
        LoadLimit.DEFAULT);
  }

  public HistoryStore(
      BucketClient bucket,
      Scheduler scheduler,
      RandomGenerator random,
      EventRecorder events,
      MemoryAccount memory,
      LoadLimit loadLimit) {
    this(bucket, scheduler, random, events, memory, loadLimit, HeadMemory.createForReads(memory));
  }

  private HistoryStore(
      BucketClient bucket,
      Scheduler scheduler,
      RandomGenerator random,
      EventRecorder events,
      MemoryAccount memory,
      LoadLimit loadLimit,
      HeadMemory headMemory) {
    this.headMemory = headMemory;
    this.memory = memory;
    this.loadLimit = loadLimit;
    this.bucket = bucket;

    this.scheduler = scheduler;
    this.random = random;
    this.events = events;
  }

  public HistoryStore withLoadLimit(LoadLimit limit) {
    return new HistoryStore(bucket, scheduler, random, events, memory, limit, headMemory);
  }

  public HistoryStore withPriority(Priority priority) {
    return withBucket(bucket.withPriority(priority));
  }

  public HistoryStore withBucket(BucketClient other) {
    return new HistoryStore(other, scheduler, random, events, memory, loadLimit, headMemory);
  }

  public HistoryStore withHeadMemory(HeadMemory other) {
    return new HistoryStore(bucket, scheduler, random, events, memory, loadLimit, other);
  }

  /** Reads a head; a missing key gives {@link StoredHead#ABSENT}. */
  public void readHead(ObjectKey objectKey, Consumer<HistoryResult<StoredHead>> callback) {
    readHead(
        objectKey,
        found -> new StoredHead(Head.decode(objectKey, found.body()), found.etag()),
        StoredHead.ABSENT,
        callback);
  }

  /** Reads a head with {@code decoder}. A large one waits for the {@link HeadMemory} first. */
  <T> void readHead(
      ObjectKey objectKey,
      Function<Found, T> decoder,
      T ifAbsent,
      Consumer<HistoryResult<T>> callback) {
    String key = HistoryKeys.getHeadKey(objectKey);
    BiConsumer<Optional<Found>, Consumer<HistoryResult<T>>> decode =
        (found, onDecoded) ->
            found.ifPresentOrElse(
                stored -> compute(() -> decoder.apply(stored), onDecoded),
                () -> onDecoded.accept(new Success<>(ifAbsent)));
    bucket.getBounded(
        key,
        0,
        HeadMemory.getUnreservedBytes(memory.getBudget()),
        found -> decode.accept(found, callback),
        size ->
            headMemory.reserveHead(
                HeadMemory.STORED_SIZE_FACTOR * size,
                release ->
                    bucket.getWithoutHedge(
                        key,
                        size,
                        found -> decode.accept(found, callback.andThen(_ -> release.run())))));
  }

  /** Finds the highest head revision that the object's blobs were uploaded for; 0 if none. */
  public void findLastBlobRevision(ObjectKey objectKey, Consumer<Long> callback) {
    bucket.listAll(
        HistoryKeys.getBlobPrefix(objectKey),
        entries ->
            callback.accept(
                entries.stream()
                    .flatMap(entry -> HistoryKeys.parseBlobKey(entry.key()).stream())
                    .mapToLong(BlobId::baseRevision)
                    .max()
                    .orElse(Head.ABSENT.revision())));
  }

  /** Waits until the bucket answers for {@code key}. It reads no body, so it needs no memory. */
  public void waitForBlob(String key, Runnable onReadable) {
    Runnable onAnswer = () -> scheduler.schedule(REREAD_DELAY_NANOS, onReadable);
    bucket.getBounded(key, 0, 0, _ -> onAnswer.run(), _ -> onAnswer.run());
  }

  /** Runs {@code work} off the loop, and reports malformed data as a failure. */
  public <T> void compute(Supplier<T> work, Consumer<HistoryResult<T>> callback) {
    this.<HistoryResult<T>>runOffLoop(
        () -> {
          try {
            return new Success<>(work.get());
          } catch (MalformedDataException e) {
            return new Failure<>(Cause.DAMAGED, String.valueOf(e.getMessage()));
          }
        },
        callback);
  }

  public void recordEvent(String eventName) {
    events.recordEvent(eventName);
  }

  public RandomGenerator getRandom() {
    return random;
  }

  LoadLimit getLoadLimit() {
    return loadLimit;
  }

  public BucketClient getBucket() {
    return bucket;
  }

  /** Whether a new request would wait in the limiter. */
  public boolean isBacklogged() {
    return bucket.getWaitingCount() > 0;
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  BlobId createBlobId(long baseRevision) {
    return new BlobId(baseRevision, random.nextLong());
  }

  void readChunk(
      ObjectKey objectKey, IndexEntry entry, Consumer<HistoryResult<RecordRun>> callback) {
    readBlob(
        HistoryKeys.getEntryKey(objectKey, entry),
        entry.byteCount(),
        stored -> BlobCodec.decodeChunk(objectKey, entry, stored),
        callback);
  }

  void readPage(
      ObjectKey objectKey, IndexEntry entry, Consumer<HistoryResult<List<IndexEntry>>> callback) {
    readBlob(
        HistoryKeys.getEntryKey(objectKey, entry),
        stored -> BlobCodec.decodePage(objectKey, entry, stored),
        callback);
  }

  /** Reports the task that adds the part to {@code decoder}. */
  void readPart(
      ObjectKey objectKey,
      SnapshotRef snapshot,
      int partIndex,
      Supplier<SnapshotDecoder> decoder,
      Consumer<HistoryResult<Runnable>> callback) {
    readBlob(
        HistoryKeys.getPartKey(objectKey, snapshot.id(), partIndex),
        snapshot.layerBytes() / Math.max(1, snapshot.partCount()),
        stored -> BlobCodec.decodePart(objectKey, snapshot, partIndex, stored, decoder),
        callback);
  }

  /** Limits the uploads of records from the local disk. */
  TaskLimiter getBacklogLimiter() {
    return backlogLimiter;
  }

  MemoryAccount getMemory() {
    return memory;
  }

  /** Encodes and uploads a blob of about {@code byteCount}, once earlier uploads leave room. */
  void createBlob(String key, int byteCount, Supplier<byte[]> encoder, Runnable onCreated) {
    memory.reserveEventually(
        MemoryPurpose.CHECKPOINT,
        ENCODING_COPY_COUNT * MemoryBudget.getArrayBytes(byteCount),
        reservation ->
            uploadBlob(
                key,
                () -> {
                  byte[] body = encoder.get();
                  reservation.resizeTo(MemoryBudget.getArrayBytes(body.length));
                  return body;
                },
                () -> {
                  reservation.release();
                  onCreated.run();
                }));
  }

  private void uploadBlob(String key, Supplier<byte[]> encoder, Runnable onCreated) {
    Consumer<ConditionalWriter.Outcome> onOutcome =
        outcome -> {
          if (outcome instanceof Superseded) {
            throw new InvariantViolationException("history key has other content: key=" + key);
          }
          onCreated.run();
        };
    runOffLoop(encoder, body -> new ConditionalWriter(bucket).createOrRepair(key, body, onOutcome));
  }

  /** Work for a hedged client, which clients wait for, does not queue behind checkpoints. */
  public <T> void runOffLoop(Supplier<T> work, Consumer<T> onResult) {
    if (bucket.getUrgency() == BucketClient.Urgency.HEDGED) {
      scheduler.runUrgently(work, onResult);
    } else {
      scheduler.runInBackground(work, onResult);
    }
  }

  public <T> void readBlob(
      String key, Function<byte[], T> decoder, Consumer<HistoryResult<T>> callback) {
    readBlob(key, 0, decoder, callback);
  }

  private <T> void readBlob(
      String key,
      long expectedBytes,
      Function<byte[], T> decoder,
      Consumer<HistoryResult<T>> callback) {
    Consumer<Optional<Found>> onAnswer =
        found -> {
          if (found.isPresent()) {
            compute(() -> decoder.apply(found.get().body()), callback);
          } else {
            callback.accept(new Failure<>(Cause.DAMAGED, "bucket object " + key + " is missing"));
          }
        };
    Consumer<Runnable> probe = loadLimit.bucketProbe();
    if (probe == null) {
      bucket.get(key, expectedBytes, onAnswer);
      return;
    }
    Consumer<Bucket.Failure> onUnreadable =
        failure -> {
          loadLimit.onUnreadableKey().accept(key);
          callback.accept(
              new Failure<>(
                  Cause.UNREADABLE,
                  "cannot read bucket object %s: status=%d, reason=%s"
                      .formatted(key, failure.status(), failure.reason())));
        };
    // The probe waits out an outage of the whole bucket.
    boolean failsInOutage = loadLimit.failsInOutage();
    bucket.tryGet(
        key,
        expectedBytes,
        failsInOutage,
        onAnswer,
        _ ->
            probe.accept(
                () -> bucket.tryGet(key, expectedBytes, failsInOutage, onAnswer, onUnreadable)));
  }
}
