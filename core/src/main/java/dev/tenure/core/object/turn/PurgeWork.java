package dev.tenure.core.object.turn;

import dev.tenure.core.object.model.PurgeMarks;
import dev.tenure.core.object.model.PurgeRequest;
import dev.tenure.core.object.model.SystemKeys;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StoredReplies;
import java.util.function.Consumer;

/** The records of a purge of the history. Thread: a turn. */
public final class PurgeWork {
  private PurgeWork() {}

  public record Request(PurgeRequest request, Effect effect) implements Work.WithoutHandler {
    @Override
    public void run(ObjectRuntime runtime) {
      runtime.commitOperations(
          PurgeMarks.createRequest(runtime.getState(), request).toArray(Operation[]::new));
      runtime.emit(effect);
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
      } else if (hasReplies && sequence > PurgeMarks.getKeptRepliesSequence(runtime.getState())) {
        runtime.commitOperations(SystemKeys.putNumber(PurgeMarks.KEPT_REPLIES_KEY, sequence));
      }
      runtime.emit(_ -> onDone.accept(hasReplies && !isEnabled));
    }
  }

  /** Requests a purge that kept answers again, and erases them before any repeat is answered. */
  public record Repetition() implements Work.WithoutHandler {
    @Override
    public void run(ObjectRuntime runtime) {
      if (PurgeMarks.needsRepetition(runtime.getState())) {
        long sequence = PurgeMarks.getKeptRepliesSequence(runtime.getState());
        runtime.commitOperations(
            new Operation.SystemDelete(PurgeMarks.KEPT_REPLIES_KEY),
            SystemKeys.putNumber(LifecycleMarks.PURGE, sequence));
        new ReplyErasure(sequence, true, _ -> {}).run(runtime);
      }
    }
  }

  public record Completion(long sequence, Effect effect) implements Work.WithoutHandler {
    @Override
    public void run(ObjectRuntime runtime) {
      if (PurgeMarks.getRequestedSequence(runtime.getState()) == sequence) {
        runtime.commitOperations(new Operation.SystemDelete(LifecycleMarks.PURGE));
      }
      runtime.emit(effect);
    }
  }
}
