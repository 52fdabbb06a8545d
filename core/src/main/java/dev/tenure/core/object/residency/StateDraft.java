package dev.tenure.core.object.residency;

import dev.tenure.core.model.Pending;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.StateSnapshot;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state that one activation builds before its object starts. Each load waits for the previous
 * one, and rolls its result forward if the history contains that. Thread: the event loop.
 */
public final class StateDraft {
  private final StateLoader loader;
  private final LoadMemory memory;
  private @Nullable Pending<HistoryResult<StateSnapshot>> latest;

  public StateDraft(StateLoader loader, LoadMemory memory) {
    this.loader = loader;
    this.memory = memory;
  }

  public LoadMemory getMemory() {
    return memory;
  }

  /** Whether a state is loaded or loading, so that its memory is no longer in question. */
  public boolean isStarted() {
    return latest != null;
  }

  /** Starts from the copy of a handover, and takes over the reservation of {@code source}. */
  public void adoptState(StateSnapshot state, LoadMemory source) {
    memory.takeReservation(source);
    latest = new Pending<>();
    latest.complete(new Success<>(state));
  }

  /** See {@link StateLoader#prefetchState}. */
  public Pending<HistoryResult<StateSnapshot>> prefetchState(History history) {
    return startLoad(onState -> loader.prefetchState(history, memory, onState));
  }

  public Pending<HistoryResult<StateSnapshot>> loadState(History history) {
    Pending<HistoryResult<StateSnapshot>> previous = latest;
    if (previous == null) {
      return startLoad(onState -> loader.loadState(history, null, memory, onState));
    }
    return startLoad(
        onState ->
            previous.await(
                base ->
                    loader.loadState(
                        history,
                        base instanceof Success<StateSnapshot>(StateSnapshot state) ? state : null,
                        memory,
                        onState)));
  }

  /** Frees the state. No load may be in progress. */
  public void dropState() {
    memory.getReservation().release();
    latest = null;
  }

  private Pending<HistoryResult<StateSnapshot>> startLoad(
      Consumer<Consumer<HistoryResult<ObjectState>>> load) {
    var loaded = new Pending<HistoryResult<StateSnapshot>>();
    load.accept(
        HistoryResult.<ObjectState, StateSnapshot>chain(
            loaded::complete, state -> loaded.complete(new Success<>(state.snapshot()))));
    latest = loaded;
    return loaded;
  }
}
