package dev.tenure.core.object.claim;

import dev.tenure.api.Position;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.object.residency.LoadMemory;
import dev.tenure.core.storage.history.BlobUploader;
import dev.tenure.core.storage.history.HeldHeads;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryRewriter;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.Pins;
import dev.tenure.core.storage.history.SnapshotRef;
import dev.tenure.core.storage.maintenance.ExpiredSnapshotSearch;
import dev.tenure.core.storage.state.StateSnapshot;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Prepares the shorter manifest of an owner's next head: for the retention, or for a purge.
 *
 * <p>Invariant: the pins are read between turns after the cut is chosen, and from then on no read
 * returns a state that the cut removes. A pinned state that was readable therefore stays readable.
 *
 * <p>Thread: the event loop.
 */
final class Retention {
  /** A cut whose head is not confirmed yet. */
  private record PendingCut(long startSequence, Set<Position> pins) {}

  private final HostContext<?> host;
  private final ClaimedObject<?> object;
  private @Nullable PendingCut pendingCut;
  private MemoryPurpose historyPurpose = MemoryPurpose.HISTORY;

  Retention(HostContext<?> host, ClaimedObject<?> object) {
    this.host = host;
    this.object = object;
  }

  /**
   * Reports {@code manifest}, cut at an existing snapshot unless anything fails or there is a hold
   * (R20).
   *
   * @param snapshot the state at the end of {@code manifest}
   */
  void cutHistory(
      BlobUploader uploader,
      Manifest manifest,
      StateSnapshot snapshot,
      Consumer<Manifest> callback) {
    Duration duration = host.config().retention();
    if (duration == null) {
      callback.accept(manifest);
      return;
    }
    Runnable skipCut =
        () -> {
          pendingCut = null;
          callback.accept(manifest);
        };
    Consumer<HistoryResult<Manifest>> onPinsKept =
        result -> {
          if (result instanceof Success<Manifest>(Manifest withPins)) {
            callback.accept(withPins);
          } else {
            skipCut.run();
          }
        };
    Consumer<Manifest> keepPins =
        shortened ->
            readPins(
                snapshot,
                skipCut,
                pins -> {
                  pendingCut = new PendingCut(shortened.getStart().sequence(), pins);
                  rewriteHistory(
                      uploader,
                      manifest,
                      (rewriter, next) -> rewriter.keepPins(shortened, pins, next),
                      onPinsKept);
                });
    Consumer<HistoryResult<Optional<SnapshotRef>>> onCut =
        result -> {
          if (result instanceof Success<Optional<SnapshotRef>>(var cut) && cut.isPresent()) {
            new HeldHeads(uploader.store())
                .listHolds(
                    ids -> keepPins.accept(ids.isEmpty() ? manifest.cutAt(cut.get()) : manifest));
          } else {
            keepPins.accept(manifest);
          }
        };
    var history = new History(object.getKey(), manifest);
    new ExpiredSnapshotSearch(uploader.store(), history, duration).findSnapshot(onCut);
  }

  /** Runs {@code operation} with states that count toward the memory budget. */
  void rewriteHistory(
      BlobUploader uploader,
      Manifest manifest,
      BiConsumer<HistoryRewriter, Consumer<HistoryResult<Manifest>>> operation,
      Consumer<HistoryResult<Manifest>> callback) {
    LoadMemory memory = host.createLoadMemory(object.getId(), historyPurpose);
    var history = new History(object.getKey(), manifest);
    var rewriter = new HistoryRewriter(uploader, manifest);
    rewriter.setStateReader((point, next) -> memory.buildStateAt(history, point, next));
    operation.accept(
        rewriter,
        result -> {
          memory.getReservation().release();
          callback.accept(result);
        });
  }

  /** Returns what the earlier states of this object are charged to. */
  MemoryPurpose getHistoryPurpose() {
    return historyPurpose;
  }

  void setHistoryPurpose(MemoryPurpose purpose) {
    historyPurpose = purpose;
  }

  void handleHeadWritten() {
    pendingCut = null;
  }

  /** Whether the checkpoint in progress removes the state at {@code position}. */
  boolean isRemoving(Position position) {
    return pendingCut != null
        && position.sequence() > 0
        && position.sequence() < pendingCut.startSequence()
        && !pendingCut.pins().contains(position);
  }

  /** An {@code unpin} after {@code snapshot} may not be committed, so its pin is still reported. */
  private void readPins(
      StateSnapshot snapshot, Runnable onUnknown, Consumer<Set<Position>> callback) {
    var pins = new LinkedHashSet<>(Pins.loadPins(snapshot).values());
    if (object.isLastState(snapshot)) {
      callback.accept(pins);
      return;
    }
    object.captureSnapshot(
        current ->
            current.ifPresentOrElse(
                state -> {
                  pins.addAll(Pins.loadPins(state).values());
                  callback.accept(pins);
                },
                onUnknown));
  }
}
