package dev.tenure.core.object.residency;

import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.storage.state.StateSnapshot;
import java.util.Optional;

/**
 * Keeps the budget informed of what one claimed object holds.
 *
 * <p>Thread: the event loop.
 */
public final class ObjectMemory {
  private static final long FIXED_BYTES = 4096;

  /** What a write makes a snapshot retain beside the old values: the pages that it copies. */
  private static final long COPIED_PAGE_BYTES = 4096;

  /** The sums over the objects of one shard. */
  public static final class Totals {
    private long byteCount;
    private int stateCount;

    public long getByteCount() {
      return byteCount;
    }

    /** Returns the number of objects that do not hibernate. */
    public int getStateCount() {
      return stateCount;
    }
  }

  private final MemoryAccount account;
  private final Totals totals;
  private long stateBytes;
  private long loadOverdraftBytes;
  private long writeOverdraftBytes;
  private long otherBytes = FIXED_BYTES;
  private long recordBytes;
  private long countedBytes;
  private long supersededBytes;
  private long snapshotBytes;
  private long supersededBytesAtSnapshot;
  private boolean hasState;
  private boolean isReleased;

  public ObjectMemory(MemoryAccount account, Totals totals) {
    this.totals = totals;
    this.account = account;
  }

  /** Takes over the reservation of a state that has been loaded. */
  public void adoptState(Reservation reservation) {
    loadOverdraftBytes += reservation.takeOverdraftBytes();
    stateBytes = reservation.transferTo(MemoryPurpose.STATE);
    countedBytes += stateBytes;
    totals.byteCount += stateBytes;
    setHasState(!isReleased);
    updateBudget();
  }

  public void handleWrite(long newStateBytes, int operationCount, long writtenBytes) {
    supersededBytes +=
        Math.max(0, stateBytes + writtenBytes - newStateBytes) + operationCount * COPIED_PAGE_BYTES;
    stateBytes = newStateBytes;
    setRecordBytes(recordBytes + writtenBytes);
    // What a state loses may be retained by a snapshot, which the next measurement counts.
    if (getByteCount() > countedBytes) {
      updateBudgetIfFar();
    }
  }

  /** Takes over a turn's grants of the write overdraft, until the state leaves memory. */
  public void addWriteOverdraft(long byteCount) {
    writeOverdraftBytes += byteCount;
  }

  /** Counts what {@code snapshot} does not share with the state, until the result is run. */
  public Runnable retainSnapshot(Optional<StateSnapshot> snapshot) {
    long heapBytes = snapshot.map(StateSnapshot::getHeapBytes).orElse(0L);
    if (snapshotBytes == 0) {
      supersededBytesAtSnapshot = supersededBytes;
    }
    snapshotBytes += heapBytes;
    return () -> snapshotBytes -= heapBytes;
  }

  public void dropState() {
    releaseWriteOverdraft();
    supersededBytes += stateBytes;
    stateBytes = 0;
    setHasState(false);
    updateBudget();
  }

  /** Sets the size of the records that wait for a checkpoint. */
  public void setRecordBytes(long byteCount) {
    if (!isReleased) {
      account.addBytes(MemoryPurpose.LOG, byteCount - recordBytes);
      recordBytes = byteCount;
    }
  }

  public void setOtherBytes(long byteCount) {
    otherBytes =
        FIXED_BYTES
            + byteCount
            + Math.min(snapshotBytes, supersededBytes - supersededBytesAtSnapshot);
    updateBudgetIfFar();
  }

  public long getByteCount() {
    return isReleased ? 0 : stateBytes + otherBytes;
  }

  /** Returns the part of the state that no checkpoint's snapshot may retain. */
  public long getUnsharedStateBytes() {
    return Math.max(0, stateBytes - snapshotBytes);
  }

  /**
   * Returns a counter that rises by what a snapshot would retain of the data that writes replace.
   */
  public long getSupersededBytes() {
    return supersededBytes;
  }

  public void release() {
    releaseWriteOverdraft();
    setRecordBytes(0);
    isReleased = true;
    setHasState(false);
    updateBudget();
  }

  /** The grants may be from an earlier shortage, for values that have been deleted since. */
  private void releaseWriteOverdraft() {
    long freedBytes = Math.min(writeOverdraftBytes, getByteCount());
    account.getBudget().getWriteOverdraft().releaseBytes(freedBytes);
    writeOverdraftBytes = 0;
  }

  private void setHasState(boolean newHasState) {
    if (!newHasState) {
      account.getBudget().getLoadOverdraft().releaseBytes(loadOverdraftBytes);
      loadOverdraftBytes = 0;
    }
    totals.stateCount += Boolean.compare(newHasState, hasState);
    hasState = newHasState;
  }

  /** The budget takes a lock, so it learns only of changes that add up to a 16th, or are large. */
  private void updateBudgetIfFar() {
    if (Math.abs(getByteCount() - countedBytes)
        > Math.min(countedBytes / 16, account.getBudget().getSmallBytes())) {
      updateBudget();
    }
  }

  private void updateBudget() {
    if (getByteCount() != countedBytes) {
      account.getBudget().addBytes(MemoryPurpose.STATE, getByteCount() - countedBytes);
      totals.byteCount += getByteCount() - countedBytes;
      countedBytes = getByteCount();
    }
  }
}
