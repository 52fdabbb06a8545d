package dev.tenure.core.object.turn;

import dev.tenure.core.object.claim.OwnedObject;
import dev.tenure.core.storage.history.Takeovers;

/**
 * Gives the current epoch a record after a loss, so that every later answer has a position in that
 * epoch (P4). The record changes no key, so salvage still finds the object unchanged.
 */
public record EpochWork() implements Work.WithoutHandler {
  /** An earlier release stored the time of a takeover also if the epoch was ahead of it. */
  private static final long MAX_CLOCK_SKEW_MILLIS = 10_000;

  /** Whether the history ends in an epoch that a declared loss has ended. */
  public static boolean isNeeded(OwnedObject owned) {
    return owned.getClaim().getLastLostEpoch() >= Math.max(1, owned.getLastPosition().epoch());
  }

  /**
   * Returns an upper bound of the earlier epochs whose writes salvage may still bring, or 0. A
   * returning disk can reveal a loss in any takeover, and an epoch is the time of its start (R12).
   */
  static long getLastSalvageableEpoch(OwnedObject owned) {
    Takeovers takeovers = owned.getClaim().takeovers();
    long takenOverEpoch =
        takeovers.count() == 0
            ? 0
            : Math.min(takeovers.lastMillis() + MAX_CLOCK_SKEW_MILLIS, owned.getEpoch() - 1);
    return Math.max(owned.getClaim().getLastLostEpoch(), takenOverEpoch);
  }

  @Override
  public void run(ObjectRuntime runtime) {
    if (runtime.getPosition().epoch() < runtime.getEpoch()) {
      runtime.commitEmptyRecord();
    }
  }
}
