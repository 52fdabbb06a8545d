package dev.tenure.core.storage.history;

import dev.tenure.api.ObjectId;

/** What a head says about its name. */
public sealed interface HeadState {
  /** The bucket has no head. */
  record Absent() implements HeadState {}

  /** An object has the name. It may have no write yet. */
  record Live(ObjectId id) implements HeadState {}

  /** The last object of the name is deleted. */
  record Tombstone() implements HeadState {}
}
