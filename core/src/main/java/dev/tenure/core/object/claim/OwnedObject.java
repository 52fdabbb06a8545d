package dev.tenure.core.object.claim;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.cluster.ReplicatedLog;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.model.PurgeRequest;
import dev.tenure.core.object.residency.ObjectMemory;
import dev.tenure.core.object.residency.StateResidency;
import dev.tenure.core.storage.history.Claim;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.Lineage;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.HostError;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One epoch of an object that this node has claimed, as its actor uses it.
 *
 * <p>Reads cover every appended record, committed or not, so their results pass the output gate.
 * Callbacks may run inside the call, and may run after the object has stopped.
 *
 * <p>Thread: the event loop.
 */
public interface OwnedObject {
  ObjectId getId();

  ObjectKey getKey();

  long getEpoch();

  /** Whether this claim created the head, so that the object has had no other owner. */
  boolean isFirstClaim();

  ReplicatedLog getLog();

  /** Returns the state. It is not available between a hibernation and {@link #loadState}. */
  ObjectState getState();

  StateResidency getResidency();

  ObjectMemory getMemory();

  /** Whether the node's objects are so far over its memory limit that none may grow. */
  boolean isMemoryExhausted();

  /** Returns how many owners in a row, lately, ended without releasing the object. */
  int getRecentTakeoverCount();

  /** Reloads the state after {@link ResidentObject#tryHibernate}. On failure it is aborted. */
  void loadState(Runnable onLoaded);

  /** Returns the position of the last write, or {@link Position#START} before the first. */
  Position getLastPosition();

  /**
   * Returns the sequence that an import continued, before which the object was empty; otherwise 0.
   */
  long getImportedSequence();

  /** Returns the sequence after which the history has records. */
  long getStartSequence();

  /** Returns the highest schema version of any write, or 0 before the first. */
  int getSchemaVersion();

  Claim getClaim();

  Head getHead();

  /** Returns the history with every appended record. */
  History getHistory();

  OwnedHistory getHistoryReader();

  /** Includes the records that no head holds. */
  Lineage getLineage();

  /**
   * Records that a client holds the lost {@code position}. In a bucket outage, {@code onDone} runs
   * first.
   */
  void reportLoss(Position position, Position survivingPosition, Runnable onDone);

  /**
   * Logs a record, retains it for the next checkpoint, and returns its log offset. Its position is
   * this epoch and the next sequence. The caller has already applied it to the state.
   */
  long append(WriteRecord record);

  /**
   * Checkpoints every appended record, unless the log can replace the entry. When {@code onDone}
   * runs, a wake-up entry with the time {@code firedMillis} that was listed before this call may be
   * deleted. It never runs if the object stops first.
   */
  void checkpoint(long firedMillis, Runnable onDone);

  /**
   * Carries out {@code request}, and reports why not, if it fails. It reports nothing if the object
   * stops first.
   */
  void purgeHistory(PurgeRequest request, Consumer<Optional<HostError>> callback);

  /** Starts a release (R14), which calls {@link ResidentObject#stop}. */
  void release();

  /** Stops the object, replaces its head with a tombstone, and erases its history. */
  void delete();
}
