package dev.tenure.core.object.claim;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.cluster.ReplicatedLog;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.model.InvariantViolationException;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.object.model.PurgeRequest;
import dev.tenure.core.object.residency.RecordSpill;
import dev.tenure.core.storage.history.EditUploader;
import dev.tenure.core.storage.history.ErasureLimit;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.ManifestWriter;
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
import java.util.Objects;
import java.util.concurrent.TimeUnit;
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
 * <p>Invariant (R13): a head is written only after every logged record in it is committed.
 *
 * <p>Thread: the event loop.
 */
final class Checkpointer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Checkpointer.class);
  private static final long NO_OFFSET = Long.MAX_VALUE;
  private static final long UPLOAD_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int MAX_UPLOAD_POLL_COUNT = 40;

  /**
   * What one checkpoint does beyond adding the records.
   *
   * @param snapshot if not null, the state after the last record, to be stored
   * @param changeOwner amends the next head for a release or a transfer
   * @param edits if not null, records that are not logged. Readers do not see them until the head
   *     holds them.
   * @param onUploadWait if not null, the head waits until its last record is in a segment, so that
   *     its witness can be deferred. This runs when the wait starts.
   * @param precedesRelease whether a release or transfer is about to store a witness
   */
  record Request(
      HistoryStore store,
      @Nullable StateSnapshot snapshot,
      int inlineBytes,
      WakeUpPlan wakeUp,
      UnaryOperator<Head> changeOwner,
      @Nullable Iterator<WriteRecord> edits,
      @Nullable Runnable onUploadWait,
      boolean precedesRelease) {
    Request(
        HistoryStore store,
        @Nullable StateSnapshot snapshot,
        int inlineBytes,
        WakeUpPlan wakeUp,
        UnaryOperator<Head> changeOwner,
        @Nullable Iterator<WriteRecord> edits) {
      this(store, snapshot, inlineBytes, wakeUp, changeOwner, edits, null, false);
    }
  }

  private final Ownership<?> ownership;
  private final ObjectId objectId;
  private final ObjectKey objectKey;
  private final HistoryConfig config;
  private final Retention retention;
  private StoredHead stored;

  /** The records between {@link #uploadingRuns} and {@link #buffer}, and their size. */
  private List<RunSource> spilledRuns = List.of();

  private long spilledBytes;
  private RecordBuffer buffer;
  private long firstBufferedOffset = NO_OFFSET;

  /** The offset of the first buffered record for which a takeover writes a wake-up entry. */
  private long firstWakeUpOffset = NO_OFFSET;

  private List<RunSource> uploadingRuns = List.of();
  private long uploadingHeapBytes;
  private long firstUploadingOffset = NO_OFFSET;
  private long lastUploadingOffset;
  private long lastOffset = -1;

  /** The offset of the head's last record while its witness is deferred (R18). */
  private long unwitnessedOffset = NO_OFFSET;

  private int schemaVersion;
  private ErasureLimit purgeLimit = ErasureLimit.NONE;
  private MemoryPurpose historyPurpose = MemoryPurpose.HISTORY;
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
    this.stored = stored;
    this.buffer = new RecordBuffer(stored.head().manifest().getLast(), config.chunkBytes());
    this.schemaVersion = stored.head().schemaVersion();
  }

  /** Logs and retains a record, and returns its offset. */
  long append(WriteRecord record, long newStateBytes) {
    stateBytes = newStateBytes;
    ByteWriter encoded = ownership.encodeRecord(record);
    if (record.position().epoch() != stored.head().epoch()) {
      throw new InvariantViolationException(
          "record is not of the claimed epoch: id=%s, epoch=%d, position=%s"
              .formatted(objectId, stored.head().epoch(), record.position()));
    }
    buffer.add(record, encoded);
    schemaVersion = Math.max(schemaVersion, record.schemaVersion());
    lastOffset = ownership.getLog().append(objectKey, encoded);
    encoded.truncateAndShrink(0);
    firstBufferedOffset = Math.min(firstBufferedOffset, lastOffset);
    if (firstWakeUpOffset == NO_OFFSET && Tail.needsWakeUp(record)) {
      firstWakeUpOffset = lastOffset;
    }
    return lastOffset;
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
    return stored.head().erasureLimit().mergeWith(purgeLimit);
  }

  /** Whether a checkpoint would add records to the head, or raise its erasure limit. */
  boolean hasUnstoredChanges() {
    return getBufferedBytes() > 0 || !stored.head().erasureLimit().includes(purgeLimit);
  }

  StoredHead getStoredHead() {
    return stored;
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
    return new History(objectKey, stored.head().manifest(), runs);
  }

  /** Returns what the earlier states of this object are charged to. */
  MemoryPurpose getHistoryPurpose() {
    return historyPurpose;
  }

  void setHistoryPurpose(MemoryPurpose purpose) {
    historyPurpose = purpose;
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

  /**
   * Returns the lowest offset that the log must keep, or the maximum long: that of the first record
   * that no confirmed head holds. Until such a record is in a segment, a head whose witness is
   * deferred also needs its last record, which shows a rollback in place of the witness (R18).
   */
  long getFirstRequiredOffset() {
    long uncheckpointedOffset = Math.min(firstUploadingOffset, firstBufferedOffset);
    return uncheckpointedOffset < ownership.getLog().getUploadedEnd()
        ? uncheckpointedOffset
        : Math.min(uncheckpointedOffset, unwitnessedOffset);
  }

  /** Lets the floor pass the head's last record. */
  void storeDeferredWitness() {
    if (unwitnessedOffset != NO_OFFSET) {
      storeWitness(HeadWitness.of(stored.head()), () -> {});
    }
  }

  /** Skips {@code onLatest} if a successor's witness was first: it may have claimed a rollback. */
  private void storeWitness(HeadWitness witness, Runnable onLatest) {
    Runnable releaseFloor = ownership.holdFloor(getFirstRequiredOffset());
    unwitnessedOffset = NO_OFFSET;
    ownership
        .getHost()
        .witnesses()
        .recordWitness(
            objectKey,
            witness,
            isLatestEpoch -> {
              if (isLatestEpoch) {
                onLatest.run();
              }
              releaseFloor.run();
            });
  }

  private boolean mayDeferWitness(Head previous, Head head) {
    return isUploading()
        && !mayDropBlobs(previous.manifest(), head)
        && HeadWitness.of(head).differsOnlyInWrites(HeadWitness.of(previous));
  }

  /** A record that is only on disks cannot stand in for a witness, because those may be lost. */
  private boolean isInSegment(long offset) {
    return offset < ownership.getLog().getUploadedEnd();
  }

  private void waitForSegment(long offset, int remainingPollCount, Runnable onEnded) {
    ReplicatedLog log = ownership.getLog();
    if (remainingPollCount == 0
        || isInSegment(offset)
        || log.isBucketFailing()
        || !log.hasCapacity()) {
      onEnded.run();
    } else {
      ownership
          .getHost()
          .scheduler()
          .schedule(
              UPLOAD_POLL_NANOS, () -> waitForSegment(offset, remainingPollCount - 1, onEnded));
    }
  }

  boolean isUploading() {
    return firstUploadingOffset != NO_OFFSET;
  }

  boolean isCommitted() {
    return lastOffset < ownership.getLog().getCommittedEnd();
  }

  /** Runs {@code onCommitted} once every record so far is committed. */
  void waitForCommit(Runnable onCommitted) {
    ownership.waitForCommit(lastOffset, onCommitted);
  }

  boolean isSnapshotDue() {
    // After a large deletion, a load would otherwise need the memory of the earlier state.
    Manifest manifest = stored.head().manifest();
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
    firstUploadingOffset = firstBufferedOffset;
    lastUploadingOffset = lastOffset;
    spilledRuns = List.of();
    spilledBytes = 0;
    firstBufferedOffset = NO_OFFSET;
    firstWakeUpOffset = NO_OFFSET;
    int loggedSchemaVersion = schemaVersion;
    ErasureLimit loggedLimit = purgeLimit;
    ObjIntConsumer<Manifest> writeHead =
        (manifest, editSchemaVersion) -> {
          Head head =
              stored
                  .head()
                  .advance(manifest, Math.max(loggedSchemaVersion, editSchemaVersion))
                  .raiseErasureLimit(loggedLimit)
                  .withIndexedWakeUp(request.wakeUp().indexedMillis());
          Runnable write =
              () ->
                  replaceHead(
                      request.store(),
                      changeOwner(request, head),
                      request.precedesRelease(),
                      callback);
          if (request.onUploadWait() != null && mayDeferWitness(stored.head(), head)) {
            request.onUploadWait().run();
            waitForSegment(lastUploadingOffset, MAX_UPLOAD_POLL_COUNT, write);
          } else {
            write.run();
          }
        };
    Consumer<Manifest> addEdits =
        manifest -> {
          if (request.edits() == null) {
            writeHead.accept(manifest, 0);
          } else {
            new EditUploader(
                    request.store(), config, objectKey, stored.head().revision(), request.edits())
                .uploadRecords(manifest, writeHead);
          }
        };
    List<RunSource> runs = uploadingRuns;
    ownership.waitForCommit(lastOffset, () -> upload(request, runs, addEdits));
  }

  /**
   * Removes the checkpointed records of {@code request}, and raises the erasure limit. The value is
   * false if another writer has the head.
   */
  void writePurge(PurgeRequest request, Consumer<HistoryResult<Boolean>> callback) {
    HistoryStore store = ownership.getHost().backgroundStore();
    Head head = stored.head();
    createTrimmer(store, head.manifest())
        .purgeThrough(
            Math.min(request.sequence(), head.getLastPosition().sequence()),
            HistoryResult.chain(
                callback,
                manifest ->
                    replaceHead(
                        store,
                        head.advance(manifest, 0).raiseErasureLimit(request.limit()),
                        false,
                        isWritten -> callback.accept(new Success<>(isWritten)))));
  }

  /** Replaces the head with a tombstone. The result is false if another writer has the head. */
  void writeTombstone(Head tombstone, Consumer<Boolean> callback) {
    HistoryStore store = ownership.getHost().urgentStore();
    ownership.waitForCommit(lastOffset, () -> replaceHead(store, tombstone, false, callback));
  }

  /**
   * Writes the head and the witness of an inherited epoch (R22). The result is false if another
   * writer has the head.
   */
  void writeClaim(TrailingClaim claim, Consumer<Boolean> callback) {
    // Until its claims are written, a failure of this node needs two logs for each object.
    if (!ownership.getLog().defersCheckpoints()) {
      ownership.getHost().node().backgroundBucket().expediteBackground();
    }
    // A long tail in the head would burden each of its readers, and be uploaded again as a chunk.
    new ManifestWriter(
            ownership.getHost().backgroundStore(),
            config,
            objectKey,
            claim.base().head().revision(),
            claim.manifest())
        .append(
            List.of(),
            null,
            config.inlineBytes(),
            manifest -> writeClaimHead(claim, manifest, callback));
  }

  private void writeClaimHead(TrailingClaim claim, Manifest manifest, Consumer<Boolean> callback) {
    HostContext<?> host = ownership.getHost();
    var writer = new OwnerHeadWriter(ownership, host.backgroundStore(), objectKey);
    writer.writeHead(
        claim.base(),
        claim.createHead(manifest),
        written -> {
          stored = written;
          host.witnesses().recordHead(objectKey, written.head(), () -> callback.accept(true));
        },
        current -> {
          TrailingClaim rebased = claim.rebase(current, config.maxEpochCount());
          if (rebased != null) {
            host.recordEvent("trailing_claim_rebased");
            writeClaim(rebased, callback);
            return;
          }
          writer.salvageMissingWrites(
              getHistory(),
              current.head(),
              false,
              lastOffset,
              ownership.holdFloor(getFirstRequiredOffset()));
          callback.accept(false);
        });
  }

  private Head changeOwner(Request request, Head head) {
    Head changed = request.changeOwner().apply(head);
    return Objects.equals(changed.owner(), head.owner())
        ? changed
        : changed.resetTakeoversIfAhead(ownership.getHost().scheduler().getWallMillis());
  }

  private void upload(Request request, List<RunSource> runs, Consumer<Manifest> callback) {
    HostContext<?> host = ownership.getHost();
    var uploaded = new Pending<Manifest>();
    new ManifestWriter(request.store(), config, objectKey, stored.head())
        .append(runs, request.snapshot(), request.inlineBytes(), uploaded::complete);
    Runnable next = () -> uploaded.await(manifest -> applyRetention(request, manifest, callback));
    if (!request.wakeUp().writesEntry()) {
      next.run();
    } else {
      host.factory().writeWakeUp(objectId, request.wakeUp().indexedMillis(), next);
    }
  }

  /** Cuts the history when a snapshot is stored, which bounds the lookups by the bytes written. */
  private void applyRetention(Request request, Manifest manifest, Consumer<Manifest> callback) {
    if (request.snapshot() == null) {
      callback.accept(manifest);
    } else {
      retention.cutHistory(createTrimmer(request.store(), manifest), request.snapshot(), callback);
    }
  }

  private HistoryTrimmer createTrimmer(HistoryStore store, Manifest manifest) {
    return new HistoryTrimmer(
        ownership.getHost(),
        store,
        objectId,
        stored.head().revision(),
        new History(objectKey, manifest),
        historyPurpose);
  }

  private void replaceHead(
      HistoryStore store, Head head, boolean precedesRelease, Consumer<Boolean> callback) {
    if (ownership.isEnded()) {
      return;
    }
    var outcome = new Pending<Boolean>();
    headWrite = outcome;
    outcome.await(callback);
    var writer = new OwnerHeadWriter(ownership, store, objectKey);
    writer.writeHead(
        stored,
        head,
        written -> {
          headWrite = null;
          Head previous = stored.head();
          stored = written;
          storeOrDeferWitness(previous, head, precedesRelease);
          retention.handleHeadWritten();
          uploadingRuns = List.of();
          uploadingHeapBytes = 0;
          firstUploadingOffset = NO_OFFSET;
          outcome.complete(true);
        },
        current -> {
          headWrite = null;
          writer.salvageMissingWrites(
              getHistory(),
              current.head(),
              !ownership.getLog().getIncarnation().equals(head.owner()),
              lastOffset,
              ownership.holdFloor(getFirstRequiredOffset()));
          outcome.complete(false);
        });
  }

  /**
   * A rollback to {@code previous} must show before the blobs that it reaches are deleted (R18).
   */
  private void storeOrDeferWitness(Head previous, Head head, boolean precedesRelease) {
    Manifest before = previous.manifest();
    if (mayDropBlobs(before, head)) {
      storeWitness(HeadWitness.createForCollection(head), () -> deleteDroppedBlobs(before, head));
    } else if (head.epoch() > previous.epoch()) {
      Runnable releaseFloor = ownership.holdFloor(getFirstRequiredOffset());
      ownership
          .getHost()
          .witnesses()
          .recordTransfer(objectKey, head, previous.epoch(), releaseFloor);
    } else if (mayDeferWitness(previous, head) && isInSegment(lastUploadingOffset)) {
      unwitnessedOffset = lastUploadingOffset;
    } else if (mayDeferWitness(previous, head) && precedesRelease) {
      deferWitnessIfUploaded(head);
    } else {
      storeWitness(HeadWitness.of(head), () -> {});
    }
  }

  /** A witness that is stored now would fail the CAS that the target of a transfer has prepared. */
  private void deferWitnessIfUploaded(Head head) {
    Runnable releaseFloor = ownership.holdFloor(getFirstRequiredOffset());
    long offset = lastUploadingOffset;
    unwitnessedOffset = offset;
    waitForSegment(
        offset,
        MAX_UPLOAD_POLL_COUNT,
        () -> {
          if (isInSegment(offset)) {
            releaseFloor.run();
          } else {
            ownership.getHost().witnesses().recordHead(objectKey, head, releaseFloor);
          }
        });
  }

  private static boolean mayDropBlobs(Manifest before, Head head) {
    return !head.isTombstone()
        && (isCut(before, head.manifest())
            || (before.snapshot() != null
                && !before.snapshot().equals(head.manifest().snapshot())));
  }

  private static boolean isCut(Manifest before, Manifest after) {
    return !Objects.equals(before.cut(), after.cut()) || !before.pinned().equals(after.pinned());
  }

  private void deleteDroppedBlobs(Manifest before, Head head) {
    var collector = new HistoryCollector(ownership.getHost().backgroundStore());
    if (!isCut(before, head.manifest())) {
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
