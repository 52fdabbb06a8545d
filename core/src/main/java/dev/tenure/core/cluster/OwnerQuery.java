package dev.tenure.core.cluster;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.Member;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * A question to the other members: which of them runs an object?
 *
 * @param isAsked selects the members by process id. Any thread may call it.
 */
public record OwnerQuery(ObjectId objectId, Reason reason, Predicate<UUID> isAsked) {
  public enum Reason {
    /** The answer is only a hint for routing. The question has no effect, and a short timeout. */
    HEAD_UNREADABLE,
    /** The object is probably new. A member whose permit is withheld need not answer (R18). */
    WITNESS_ABSENT,
    /** The head is known to be lost or rolled back. */
    HEAD_DAMAGED
  }

  /**
   * Without an owner and silent members, each asked member has denied the object or is revoked.
   *
   * @param silent the members that have answered on no path for a few seconds
   * @param isDelayed whether an answer took longer than an ordinary round
   */
  public record Result(Optional<Member> owner, List<Member> silent, boolean isDelayed) {}
}
