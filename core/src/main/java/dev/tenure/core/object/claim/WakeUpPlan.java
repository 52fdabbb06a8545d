package dev.tenure.core.object.claim;

/**
 * What a checkpoint does to the wake-up index.
 *
 * <p>Invariant: the head names the time of one entry that exists, and that is not later than any
 * pending work that the head covers. Only that entry is replaced when it fires, so an alarm that is
 * postponed with every write still has one entry. The entry may be gone while the owner's log has a
 * record for which a takeover writes another.
 *
 * @param indexedMillis the time that the next head names
 * @param writesEntry whether an entry with that time is written first
 */
record WakeUpPlan(long indexedMillis, boolean writesEntry) {
  /** {@code firedMillis} is the time of the entry that is about to be deleted, if there is one. */
  static WakeUpPlan create(long indexedMillis, long firedMillis, long pendingMillis) {
    long remainingMillis = indexedMillis == firedMillis ? ResidentObject.NO_WAKE_UP : indexedMillis;
    return new WakeUpPlan(
        Math.min(remainingMillis, pendingMillis), pendingMillis < remainingMillis);
  }
}
