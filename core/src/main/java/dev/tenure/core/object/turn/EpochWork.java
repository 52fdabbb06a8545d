package dev.tenure.core.object.turn;

import dev.tenure.core.object.activation.OwnedObject;
import dev.tenure.core.storage.history.LossEntry;
import java.util.List;

/**
 * Gives the current epoch a record after a loss, so that every later answer has a position in that
 * epoch (P4). The record changes no key, so salvage still finds the object unchanged.
 */
public record EpochWork() implements Work.WithoutHandler {
  /** Whether the history ends in an epoch that a declared loss has ended. */
  public static boolean isNeeded(OwnedObject owned) {
    return getLastLostEpoch(owned) >= Math.max(1, owned.getLastPosition().epoch());
  }

  /** Returns the last epoch that a declared loss has ended, or 0. */
  static long getLastLostEpoch(OwnedObject owned) {
    List<LossEntry> losses = owned.getClaim().losses();
    return losses.isEmpty() ? 0 : losses.getLast().epoch();
  }

  @Override
  public void run(ObjectRuntime runtime) {
    if (runtime.getPosition().epoch() < runtime.getEpoch()) {
      runtime.commitEmptyRecord();
    }
  }
}
