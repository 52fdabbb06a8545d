package dev.tenure.cli.scan;

import dev.tenure.api.Position;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.Manifest;

/**
 * A position of one object, with what shows later whether the records after it were erased.
 *
 * @param deletedEpoch that of the head, or that of a new one if the head was not read
 */
record Selection(Position position, long deletedEpoch) {
  /** Every new head treats the epochs below the cluster's {@code firstEpoch} as deleted. */
  static Selection createAbsent(long firstEpoch) {
    return new Selection(Position.START, firstEpoch - 1);
  }

  static Selection create(Head head, Position position) {
    return new Selection(position, head.claim().baseEpoch());
  }

  /** Selects the {@code last} position of an object without an owner, whose head was not read. */
  static Selection createUnchanged(Position last, long firstEpoch) {
    return last.sequence() == 0 ? createAbsent(firstEpoch) : new Selection(last, 0);
  }

  /** Whether {@code object} was deleted since. An import or a recovery may have followed. */
  boolean isDeletedIn(StoredObject object) {
    long currentEpoch = object.head().claim().baseEpoch();
    return position.sequence() == 0
        ? currentEpoch > deletedEpoch
        : currentEpoch >= position.epoch()
            || object.history().getLast().sequence() < position.sequence();
  }

  /** Whether a purge or a deletion may have removed records after the position. */
  boolean isErasedIn(StoredObject object) {
    return isDeletedIn(object) || getFirstPosition(object).sequence() > position.sequence();
  }

  /** Whether {@code object} is a held head that ends before this selection. */
  boolean isCappedBy(StoredObject object) {
    Position last = object.history().getLast().position();
    return object.isHeld()
        && (deletedEpoch >= object.head().epoch()
            || position.epoch() > last.epoch()
            || position.sequence() > last.sequence());
  }

  /** Returns the position, or the earliest one that an erasure has left after it. */
  Position findRetainedSuccessor(StoredObject object) {
    return isErasedIn(object) ? getFirstPosition(object) : position;
  }

  static Position getFirstPosition(StoredObject object) {
    Manifest manifest = object.head().manifest();
    return manifest.startsAtImport() ? Position.START : manifest.getStart().position();
  }
}
