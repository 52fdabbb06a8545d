package dev.tenure.core.model;

import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Highest-random-weight hashing on disk ids, so that an object returns to its node's images. */
public final class Rendezvous {
  private Rendezvous() {}

  /** Returns the member with the highest score for {@code objectKey} among the eligible ones. */
  public static @Nullable Member chooseMember(
      ObjectKey objectKey, List<Member> members, Predicate<Member> isEligible) {
    Member best = null;
    long bestScore = Long.MIN_VALUE;
    for (Member member : members) {
      long score = computeScore(objectKey, member.peer().diskId());
      if (score >= bestScore && isEligible.test(member)) {
        best = member;
        bestScore = score;
      }
    }
    return best;
  }

  public static long computeScore(ObjectKey objectKey, UUID diskId) {
    long first = mixBits(objectKey.high() ^ diskId.getMostSignificantBits());
    return mixBits(first + (objectKey.low() ^ diskId.getLeastSignificantBits()));
  }

  /** The finalizer of SplitMix64. Nodes of different releases must compute the same scores. */
  private static long mixBits(long value) {
    long bits = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}
