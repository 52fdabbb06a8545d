package dev.tenure.core.storage.history;

import dev.tenure.api.ObjectId;
import dev.tenure.wire.FormatVersion;

/** What a head says about its name. */
public sealed interface HeadState {
  /** The bucket has no head. */
  record Absent() implements HeadState {}

  /** An object has the name. It may have no write yet. */
  record Live(ObjectId id) implements HeadState {}

  /**
   * The last object of the name is deleted.
   *
   * @param hadSingleEpoch whether the name is known to have had no epoch before the last one. Only
   *     a release that knows {@link FormatVersion#APPLIED_WORK} stores that reliably.
   */
  record Tombstone(boolean hadSingleEpoch) implements HeadState {}
}
