package dev.tenure.core.object.claim;

import dev.tenure.api.Position;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.Pins;
import dev.tenure.core.storage.state.StateSnapshot;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies the retention to the manifest of one object's checkpoint.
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

  Retention(HostContext<?> host, ClaimedObject<?> object) {
    this.host = host;
    this.object = object;
  }

  /**
   * Reports the shortened manifest, or the trimmer's own if anything fails.
   *
   * @param snapshot the state at the end of the trimmer's history
   */
  void cutHistory(HistoryTrimmer trimmer, StateSnapshot snapshot, Consumer<Manifest> callback) {
    Manifest manifest = trimmer.history().manifest();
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
    trimmer.findRetentionCut(
        duration,
        shortened ->
            readPins(
                snapshot,
                skipCut,
                pins -> {
                  pendingCut = new PendingCut(shortened.getStart().sequence(), pins);
                  trimmer.keepPins(
                      shortened,
                      pins,
                      result -> {
                        if (result instanceof Success<Manifest>(Manifest withPins)) {
                          callback.accept(withPins);
                        } else {
                          skipCut.run();
                        }
                      });
                }));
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
