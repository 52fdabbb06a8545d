package dev.tenure.core.object.turn;

import dev.tenure.api.Restore;
import dev.tenure.core.storage.history.RestoreNotices;

/**
 * Runs a script's {@code onRestore}, and then {@code next}. An activation cannot do that, because
 * only work can be suspended.
 */
record ScriptRestoreWork(Work next) implements Work {
  /** Returns what runs in place of {@code work} while a restore has not been reported. */
  static Work wrap(Work work) {
    // Salvage has no handler in a script, and must not meet the instance that this would start.
    return work instanceof ScriptRestoreWork
            || work instanceof ScriptCommitWork
            || work instanceof SalvageWork
        ? work
        : new ScriptRestoreWork(work);
  }

  @Override
  public void run(ObjectRuntime runtime) {
    Restore restore = RestoreNotices.findOldest(runtime.getState());
    Refusal refusal = restore == null ? null : runtime.getInstanceHolder().reportRestore(restore);
    runtime.continueAfterActivation(next, refusal);
  }

  @Override
  public void refuse(ObjectRuntime runtime, Refusal refusal) {
    next.refuse(runtime, refusal);
  }

  @Override
  public void cancel() {
    next.cancel();
  }

  @Override
  public long getByteCount() {
    return next.getByteCount();
  }
}
