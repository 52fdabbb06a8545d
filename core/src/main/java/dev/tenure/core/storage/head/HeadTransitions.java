package dev.tenure.core.storage.head;

import dev.tenure.core.model.InvariantViolationException;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.Head;
import org.jspecify.annotations.Nullable;

/**
 * Checks each head write.
 *
 * <p>The revision rises. The epoch and the erasure limit do not fall, and a creation mark is only
 * replaced by another. The transitions are:
 *
 * <ul>
 *   <li>absent or tombstone to live: a claim, or a creation without an owner;
 *   <li>live to live: a claim, a checkpoint or a release, which keep the writes, or a creation in a
 *       higher epoch and without an owner, which replaces them;
 *   <li>any state to tombstone: a deletion, which erases every epoch so far.
 * </ul>
 */
final class HeadTransitions {
  private HeadTransitions() {}

  /**
   * Throws an {@link InvariantViolationException} unless {@code after} may replace {@code before}.
   */
  static void checkTransition(ObjectKey objectKey, Head before, Head after) {
    String violation = findViolation(objectKey, before, after);
    if (violation != null) {
      throw new InvariantViolationException(
          "illegal head transition: %s: objectKey=%s, before={%s}, after={%s}"
              .formatted(violation, objectKey, describeHead(before), describeHead(after)));
    }
  }

  private static @Nullable String findViolation(ObjectKey objectKey, Head before, Head after) {
    if (after.revision() <= before.revision()) {
      return "the revision must rise";
    } else if (after.epoch() < before.epoch()) {
      return "the epoch must not fall";
    } else if (!after.erasureLimit().includes(before.erasureLimit())) {
      return "the erasure limit must not fall";
    } else if (before.creation() != null && after.creation() == null) {
      return "the creation mark must not be removed";
    } else if (after.id() == null) {
      return findTombstoneViolation(after);
    }
    return ObjectKey.of(after.id()).equals(objectKey)
        ? findLiveViolation(before, after)
        : "the name must match the key";
  }

  private static @Nullable String findLiveViolation(Head before, Head after) {
    boolean isNewEpoch = after.epoch() > before.epoch();
    if (after.owner() != null && !isNewEpoch && !after.owner().equals(before.owner())) {
      return "a new owner needs a higher epoch";
    } else if (after.owner() != null && after.epoch() <= after.erasureLimit().deletedEpoch()) {
      return "an owner's epoch must not be deleted";
    }
    boolean isCreation = isNewEpoch && after.owner() == null;
    return !isCreation && after.getLastPosition().sequence() < before.getLastPosition().sequence()
        ? "the last sequence must not fall"
        : null;
  }

  private static @Nullable String findTombstoneViolation(Head after) {
    if (after.owner() != null || after.getLastPosition().sequence() > 0) {
      return "a tombstone must have no owner and no write";
    }
    return after.erasureLimit().deletedEpoch() < after.epoch()
        ? "a tombstone must erase its epoch"
        : null;
  }

  private static String describeHead(Head head) {
    return "id=%s, revision=%d, epoch=%d, owner=%s, lastPosition=%s, erasureLimit=%s, batchId=%s"
        .formatted(
            head.id(),
            head.revision(),
            head.epoch(),
            head.owner(),
            head.getLastPosition(),
            head.erasureLimit(),
            head.creation());
  }
}
