package dev.tenure.core.object.turn;

import dev.tenure.api.DurableObject;
import dev.tenure.api.Principal;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.wire.HostError;
import java.util.function.Consumer;

/**
 * Runs {@code onDelete} for an operator's deletion, which then proceeds like one by the object
 * itself.
 */
public record DeletionWork(Consumer<HostError> onRefused) implements Work {
  @Override
  public void run(ObjectRuntime runtime) {
    HandlerTransaction transaction = runtime.begin(Principal.SYSTEM, false);
    Refusal refusal = runtime.invoke("onDelete", DurableObject::onDelete);
    if (refusal == null) {
      transaction.deleteObject();
    }
    transaction.commit();
    if (refusal != null) {
      refuse(runtime, refusal);
    }
  }

  /** An object that has deleted itself is erased anyway. */
  @Override
  public void refuse(ObjectRuntime runtime, Refusal refusal) {
    if (runtime.getState().getSystemValue(LifecycleMarks.DELETED) == null) {
      runtime.emit(_ -> onRefused.accept(refusal.error()));
    }
  }
}
