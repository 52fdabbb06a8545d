package dev.tenure.core.object.turn;

import dev.tenure.core.object.model.PurgeMarks;
import dev.tenure.core.object.model.PurgeRequest;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StoredReplies;

/** The records of a purge of the history. Thread: a turn. */
public final class PurgeWork {
  private PurgeWork() {}

  public record Request(PurgeRequest request) implements Work.WithoutHandler {
    @Override
    public void run(ObjectRuntime runtime) {
      runtime.commitOperations(
          PurgeMarks.createRequest(runtime.getState(), request).toArray(Operation[]::new));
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

  public record Completion(PurgeRequest finished, Effect effect) implements Work.WithoutHandler {
    @Override
    public void run(ObjectRuntime runtime) {
      if (finished.includes(PurgeMarks.getRequest(runtime.getState()))) {
        runtime.commitOperations(PurgeMarks.createCompletion().toArray(Operation[]::new));
      }
      runtime.emit(effect);
    }
  }
}
