package dev.tenure.core.object.turn;

import dev.tenure.core.object.model.SystemKeys;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.Pins;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.core.storage.state.StoredReplies;
import java.util.ArrayList;
import java.util.List;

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

  /** Precedes the purge of the history, so that no later snapshot holds the replies. */
  public record ReplyErasure(long sequence, Effect effect) implements Work.WithoutHandler {
    @Override
    public void run(ObjectRuntime runtime) {
      if (StoredReplies.hasContent(runtime.getState(), sequence)) {
        runtime.commitOperations(new Operation.EraseReplies(sequence));
      }
      runtime.emit(effect);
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
