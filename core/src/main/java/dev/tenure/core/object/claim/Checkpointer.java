package dev.tenure.core.object.claim;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.model.InvariantViolationException;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.object.model.PurgeRequest;
import dev.tenure.core.object.residency.RecordSpill;
import dev.tenure.core.storage.head.HeadChange.OwnerUpdate;
import dev.tenure.core.storage.head.HeadCommitter;
import dev.tenure.core.storage.head.HeadResult;
import dev.tenure.core.storage.head.HeadResult.Committed;
import dev.tenure.core.storage.head.OwnedHead;
import dev.tenure.core.storage.history.BlobUploader;
import dev.tenure.core.storage.history.ErasureLimit;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.RecordBuffer;
import dev.tenure.core.storage.history.RecordRun;
import dev.tenure.core.storage.history.RunSource;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.history.Tail;
import dev.tenure.core.storage.maintenance.HistoryCollector;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds an owned object's head and the records that follow it, and moves those records into the
 * head. The caller runs one checkpoint at a time.
 *
 * <p>Invariant (R13): a blob is uploaded only after every logged record in it is committed.
 *
 * <p>Thread: the event loop.
 */
final class Checkpointer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Checkpointer.class);
  private static final long NO_OFFSET = Long.MAX_VALUE;

  /**
   * What one checkpoint does beyond adding the records.
   *
   * @param snapshot if not null, the state after the last record, to be stored
   * @param changeOwner amends the next head for a release or a transfer
   * @param edits if not null, records that are not logged. Readers do not see them until the head
   *     holds them.
   * @param onUploadWait see {@link OwnerUpdate}, as for {@code precedesRelease}
   */
  record Request(
      HistoryStore store,
      @Nullable StateSnapshot snapshot,
      int inlineBytes,
      WakeUpPlan wakeUp,
      UnaryOperator<Head> changeOwner,
      @Nullable Iterator<WriteRecord> edits,
      @Nullable Runnable onUploadWait,
      boolean precedesRelease) {}

  private final Ownership<?> ownership;
  private final ObjectId objectId;
  private final ObjectKey objectKey;
  private final HistoryConfig config;
  private final Retention retention;
  private final OwnedHead owned;

  /** The records between {@link #uploadingRuns} and {@link #buffer}, and their size. */
  private List<RunSource> spilledRuns = List.of();

  private long spilledBytes;
  private RecordBuffer buffer;

  /** The offset of the first buffered record for which a takeover writes a wake-up entry. */
  private long firstWakeUpOffset = NO_OFFSET;

  private List<RunSource> uploadingRuns = List.of();
  private long uploadingHeapBytes;

  private int schemaVersion;
  private ErasureLimit purgeLimit = ErasureLimit.NONE;
  private long stateBytes;
  private @Nullable Pending<Boolean> headWrite;

  Checkpointer(
      Ownership<?> ownership,
      ObjectId objectId,
      ObjectKey objectKey,
      StoredHead stored,
      long stateBytes,
      Retention retention) {
    this.retention = retention;
    this.stateBytes = stateBytes;
    this.ownership = ownership;
    this.objectId = objectId;
    this.objectKey = objectKey;
    this.config = ownership.getHost().config().history();
    this.owned = new OwnedHead(ownership.getOwnLog(), objectKey, stored, this::getHistory);
    this.buffer = new RecordBuffer(stored.head().manifest().getLast(), config.chunkBytes());
    this.schemaVersion = stored.head().schemaVersion();
  }

  /** Logs and retains a record, and returns its offset. */
  long append(WriteRecord record, long newStateBytes) {
    stateBytes = newStateBytes;
    ByteWriter encoded = ownership.encodeRecord(record);
    if (record.position().epoch() != getHead().epoch()) {
      throw new InvariantViolationException(
          "record is not of the claimed epoch: id=%s, epoch=%d, position=%s"
              .formatted(objectId, getHead().epoch(), record.position()));
    }
    buffer.add(record, encoded);
    schemaVersion = Math.max(schemaVersion, record.schemaVersion());
    long offset = owned.appendRecord(encoded);
    encoded.truncateAndShrink(0);
    if (firstWakeUpOffset == NO_OFFSET && Tail.needsWakeUp(record)) {
      firstWakeUpOffset = offset;
    }
    return offset;
  }

  /**
   * Whether any takeover before the next checkpoint writes a wake-up entry, also after a declared
   * loss.
   */
  boolean isWakeUpInTail() {
    return firstWakeUpOffset < ownership.getLog().getUploadedEnd();
  }

  /** The next checkpoint stores the limit. */
  void raisePurgeLimit(ErasureLimit limit) {
    purgeLimit = purgeLimit.mergeWith(limit);
  }

  ErasureLimit getErasureLimit() {
    return getHead().erasureLimit().mergeWith(purgeLimit);
  }

  /** Whether a checkpoint would add records to the head, or raise its erasure limit. */
  boolean hasUnstoredChanges() {
    return getBufferedBytes() > 0 || !getHead().erasureLimit().includes(purgeLimit);
  }

  OwnedHead getOwnedHead() {
    return owned;
  }

  Head getHead() {
    return owned.getStored().head();
  }

  /** Runs {@code onSettled} once the head write in progress, if any, has a known outcome. */
  void awaitHeadWrite(Runnable onSettled) {
    if (headWrite == null) {
      onSettled.run();
    } else {
      headWrite.await(_ -> onSettled.run());
    }
  }

  History getHistory() {
    var runs = new ArrayList<>(uploadingRuns);
    runs.addAll(spilledRuns);
    runs.addAll(buffer.getRuns());
    return new History(objectKey, getHead().manifest(), runs);
  }

  void setHistoryPurpose(MemoryPurpose purpose) {
    retention.setHistoryPurpose(purpose);
  }

  Position getLastPosition() {
    return buffer.getLastPosition();
  }

  int getSchemaVersion() {
    return schemaVersion;
  }

  /** Returns the bytes of the records that no checkpoint has started on. */
  long getBufferedBytes() {
    return spilledBytes + buffer.getByteCount();
  }

  /** Returns the memory of the records that no confirmed head holds, and that are not spilled. */
  long getUncheckpointedBytes() {
    return uploadingHeapBytes + buffer.getHeapBytes();
  }

  /** Passes the buffered records to {@code spill} if they take more than {@code maxHeapBytes}. */
  void spillRecords(RecordSpill spill, long maxHeapBytes) {
    if (buffer.getByteCount() > maxHeapBytes) {
      if (spilledRuns.isEmpty()) {
        spilledRuns = new ArrayList<>();
      }
      spilledBytes += buffer.getByteCount();
      takeBufferedRuns().forEach(run -> spilledRuns.add(spill.addRun(run)));
    }
  }

  private List<RecordRun> takeBufferedRuns() {
    List<RecordRun> runs = buffer.getRuns();
    buffer = new RecordBuffer(buffer.getLast(), config.chunkBytes());
    return runs;
  }

  boolean isSnapshotDue() {
    // After a large deletion, a load would otherwise need the memory of the earlier state.
    Manifest manifest = getHead().manifest();
    long storedBytes = manifest.snapshot() == null ? 0 : manifest.snapshot().byteCount();
    return manifest.isSnapshotDue(getBufferedBytes(), config)
        || storedBytes > 2 * stateBytes + config.minSnapshotIntervalBytes();
  }

  /** Checkpoints every record so far. The result is false if another writer has the head. */
  void writeCheckpoint(Request request, Consumer<Boolean> callback) {
    List<RecordRun> heapRuns = takeBufferedRuns();
    uploadingRuns = Stream.<RunSource>concat(spilledRuns.stream(), heapRuns.stream()).toList();
    uploadingHeapBytes =
        heapRuns.stream().mapToLong(run -> MemoryBudget.getArrayBytes(run.length())).sum();
    owned.startCheckpoint();
    spilledRuns = List.of();
    spilledBytes = 0;
    firstWakeUpOffset = NO_OFFSET;
    Head base =
        getHead()
            .advance(getHead().manifest(), schemaVersion)
            .raiseErasureLimit(purgeLimit)
            .withIndexedWakeUp(request.wakeUp().indexedMillis());
    BlobUploader uploader = createUploader(request.store());
    ObjIntConsumer<Manifest> writeHead =
        (manifest, editSchemaVersion) -> {
          Head head = request.changeOwner().apply(base.withManifest(manifest, editSchemaVersion));
          replaceHead(
              request.store(), head, request.onUploadWait(), request.precedesRelease(), callback);
        };
    Consumer<Manifest> addEdits =
        manifest -> {
          if (request.edits() == null) {
            writeHead.accept(manifest, 0);
          } else {
            uploader.appendRecords(manifest, request.edits(), writeHead);
          }
        };
    owned.waitForCommit(() -> uploadRuns(request, uploader, addEdits));
  }

  /**
   * It cuts the history when a snapshot is stored, which bounds the lookups by the bytes written.
   */
  private void uploadRuns(Request request, BlobUploader uploader, Consumer<Manifest> callback) {
    StateSnapshot snapshot = request.snapshot();
    var uploaded = new Pending<Manifest>();
    uploader.appendRuns(
        getHead().manifest(), uploadingRuns, snapshot, request.inlineBytes(), uploaded::complete);
    Consumer<Manifest> next =
        snapshot == null
            ? callback
            : manifest -> retention.cutHistory(uploader, manifest, snapshot, callback);
    if (request.wakeUp().writesEntry()) {
      ResidentFactory<?> factory = ownership.getHost().factory();
      factory.writeWakeUp(objectId, request.wakeUp().indexedMillis(), () -> uploaded.await(next));
    } else {
      uploaded.await(next);
    }
  }

  /**
   * Removes the checkpointed records of {@code request}, and raises the erasure limit. The value is
   * false if another writer has the head.
   */
  void writePurge(PurgeRequest request, Consumer<HistoryResult<Boolean>> callback) {
    HistoryStore store = ownership.getHost().backgroundStore();
    Head head = getHead();
    long sequence = Math.min(request.sequence(), head.getLastPosition().sequence());
    Consumer<Manifest> write =
        manifest -> {
          Head purged = head.advance(manifest, 0).raiseErasureLimit(request.limit());
          replaceHead(
              store, purged, null, false, isWritten -> callback.accept(new Success<>(isWritten)));
        };
    retention.rewriteHistory(
        createUploader(store),
        head.manifest(),
        (rewriter, next) -> rewriter.purgeThrough(sequence, true, next),
        HistoryResult.chain(callback, write));
  }

  /** Replaces the head with a tombstone. The result is false if another writer has the head. */
  void writeTombstone(Head tombstone, Consumer<Boolean> callback) {
    replaceHead(ownership.getHost().urgentStore(), tombstone, null, false, callback);
  }

  private BlobUploader createUploader(HistoryStore store) {
    return new BlobUploader(store, config, objectKey, getHead().revision());
  }

  private void replaceHead(
      HistoryStore store,
      Head head,
      @Nullable Runnable onUploadWait,
      boolean precedesRelease,
      Consumer<Boolean> callback) {
    var outcome = new Pending<Boolean>();
    headWrite = outcome;
    outcome.await(callback);
    Manifest before = getHead().manifest();
    var update =
        new OwnerUpdate(
            owned, head, onUploadWait, precedesRelease, () -> deleteDroppedBlobs(before, head));
    Consumer<HeadResult> onResult =
        result -> {
          headWrite = null;
          if (result instanceof Committed) {
            retention.handleHeadWritten();
            uploadingRuns = List.of();
            uploadingHeapBytes = 0;
          }
          outcome.complete(result instanceof Committed);
        };
    new HeadCommitter(store, objectKey).commit(update, onResult);
  }

  private void deleteDroppedBlobs(Manifest before, Head head) {
    var collector = new HistoryCollector(ownership.getHost().backgroundStore());
    if (!head.manifest().isCutFrom(before)) {
      collector.deleteSupersededSnapshot(objectKey, before, head.manifest());
      return;
    }
    ownership.getHost().recordEvent("history_cut");
    collector.collectGarbage(
        objectKey,
        head,
        result -> {
          if (result instanceof HistoryResult.Failure<?> failure) {
            LOGGER.warn(
                "cannot delete the expired history of {}: {}", objectKey, failure.message());
          }
        });
  }
}
