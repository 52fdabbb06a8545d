package dev.tenure.core.object.turn;

import dev.tenure.core.object.model.SystemKeys;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.Pins;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.core.storage.state.StoredReplies;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The records of a purge of the history. Thread: a turn. */
public final class PurgeWork {
  private PurgeWork() {}

  /** Returns the sequence through which {@code state} requests a purge, or 0. */
  public static long getRequestedSequence(StateView state) {
    return SystemKeys.getNumber(state, LifecycleMarks.PURGE, 0);
  }

  /**
   * Returns the operations that request a purge through {@code sequence}, and remove the earlier
   * pins.
   */
  static List<Operation.SystemPut> createRequest(StateView state, long sequence) {
    var operations = new ArrayList<Operation.SystemPut>();
    var pins = Pins.loadPins(state);
    if (pins.values().removeIf(position -> position.sequence() < sequence)) {
      operations.add(Pins.createOperation(pins));
    }
    if (sequence > getRequestedSequence(state)) {
      operations.add(SystemKeys.putNumber(LifecycleMarks.PURGE, sequence));
    }
    return operations;
  }

  public record Request(long sequence) implements Work.WithoutHandler {
    @Override
    public void run(ObjectRuntime runtime) {
      runtime.commitOperations(
          createRequest(runtime.getState(), sequence).toArray(Operation[]::new));
    }
  }

  /**
   * Precedes the purge of the history, so that no later snapshot holds the replies.
   *
   * @param onDone is told whether the state keeps replies, because their erasure is not enabled
   */
  public record ReplyErasure(long sequence, boolean isEnabled, Consumer<Boolean> onDone)
      implements Work.WithoutHandler {
    @Override
    public void run(ObjectRuntime runtime) {
      boolean hasReplies = StoredReplies.hasContent(runtime.getState(), sequence);
      if (hasReplies && isEnabled) {
        runtime.commitOperations(new Operation.EraseReplies(sequence));
      }
      runtime.emit(_ -> onDone.accept(hasReplies && !isEnabled));
    }
  }

  public record Completion(long sequence, Effect effect) implements Work.WithoutHandler {
    @Override
    public void run(ObjectRuntime runtime) {
      if (getRequestedSequence(runtime.getState()) == sequence) {
        runtime.commitOperations(new Operation.SystemDelete(LifecycleMarks.PURGE));
      }
      runtime.emit(effect);
    }
  }
}
