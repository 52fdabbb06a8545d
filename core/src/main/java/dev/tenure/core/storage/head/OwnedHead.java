package dev.tenure.core.storage.head;

import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.wire.ByteWriter;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The head of an epoch that this incarnation owns, and the offsets that the log must keep for it.
 * Only the {@link HeadCommitter} replaces that head, one write at a time.
 *
 * <p>Invariant: the floor passes a committed record only if a witnessed head has it, or a later
 * record in a segment would show a rollback, or it is reported and salvaged (R18).
 *
 * <p>Thread: the event loop.
 */
public final class OwnedHead {
  private static final long NO_OFFSET = Long.MAX_VALUE;

  private final OwnLog log;
  private final ObjectKey objectKey;
  private final Supplier<History> history;
  private StoredHead stored;
  private long firstBufferedOffset = NO_OFFSET;
  private long firstUploadingOffset = NO_OFFSET;
  private long lastUploadingOffset = -1;
  private long lastOffset = -1;

  /** The offset of the head's last record while its witness is deferred. */
  private long unwitnessedOffset = NO_OFFSET;

  private @Nullable Pending<Runnable> stopRecord;

  /** {@code history} includes the records that follow {@code stored}. */
  public OwnedHead(OwnLog log, ObjectKey objectKey, StoredHead stored, Supplier<History> history) {
    this.log = log;
    this.objectKey = objectKey;
    this.stored = stored;
    this.history = history;
  }

  public StoredHead getStored() {
    return stored;
  }

  /** Logs a record, and returns its offset. */
  public long appendRecord(ByteWriter encoded) {
    lastOffset = log.getLog().append(objectKey, encoded);
    firstBufferedOffset = Math.min(firstBufferedOffset, lastOffset);
    return lastOffset;
  }

  /** Assigns every record so far to the next head. */
  public void startCheckpoint() {
    firstUploadingOffset = firstBufferedOffset;
    lastUploadingOffset = lastOffset;
    firstBufferedOffset = NO_OFFSET;
  }

  public boolean isUploading() {
    return firstUploadingOffset != NO_OFFSET;
  }

  public boolean isCommitted() {
    return lastOffset < log.getLog().getCommittedEnd();
  }

  /** Runs {@code onCommitted} once every record so far is committed. */
  public void waitForCommit(Runnable onCommitted) {
    log.waitForCommit(lastOffset, onCommitted);
  }

  /**
   * Returns the lowest offset that the log must keep, or the maximum long: that of the first record
   * that no confirmed head holds. Until such a record is in a segment, a head whose witness is
   * deferred also needs its last record, which shows a rollback in place of the witness.
   */
  public long getFirstRequiredOffset() {
    long offset = Math.min(firstUploadingOffset, firstBufferedOffset);
    return log.isInSegment(offset) ? offset : Math.min(offset, unwitnessedOffset);
  }

  /** Commits the epoch's one stop record (R23). An early call overlaps it with other waits. */
  public void commitStopRecord(Runnable onCommitted) {
    if (stopRecord == null) {
      stopRecord = new Pending<>();
      log.commitStopRecord(objectKey, stored.head().epoch(), stopRecord::complete);
    }
    stopRecord.await(_ -> onCommitted.run());
  }

  /** Lets the floor pass the head's last record. */
  public void storeDeferredWitness() {
    if (unwitnessedOffset != NO_OFFSET) {
      storeWitness(HeadWitness.of(stored.head()), () -> {});
    }
  }

  OwnLog getLog() {
    return log;
  }

  History getHistory() {
    return history.get();
  }

  long getLastUploadingOffset() {
    return lastUploadingOffset;
  }

  /** Keeps the records that the log needs now until the result runs. */
  Runnable holdFloor() {
    return log.holdFloor(getFirstRequiredOffset());
  }

  void deferWitness() {
    unwitnessedOffset = lastUploadingOffset;
  }

  /** Skips {@code onLatest} if a successor's witness was first: it may have claimed a rollback. */
  void storeWitness(HeadWitness witness, Runnable onLatest) {
    Runnable releaseFloor = holdFloor();
    unwitnessedOffset = NO_OFFSET;
    Consumer<Boolean> onStored =
        isLatestEpoch -> {
          if (isLatestEpoch) {
            onLatest.run();
          }
          releaseFloor.run();
        };
    log.getContext().witnesses().queueWitness(objectKey, witness, onStored);
  }

  void finishCheckpoint(StoredHead written) {
    stored = written;
    firstUploadingOffset = NO_OFFSET;
  }

  /** Follows the epoch's last CAS. The floor passes the stop record after the witness. */
  void finishEpoch() {
    if (stopRecord != null) {
      stopRecord.await(
          releaseFloor -> log.getContext().witnesses().waitForWitness(objectKey, releaseFloor));
    }
  }
}
