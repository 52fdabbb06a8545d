package dev.tenure.core.model;

import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The order in which the nodes host an object: by highest-random-weight hashing on disk ids, so
 * that an object returns to its node's images. When its owner fails or stops, it goes to the first
 * of that node's successors. Placement, heirs, drains and the routes of clients all use this order.
 *
 * <p>The order is a hint, since heads and leases decide who owns an object. Only {@link
 * #computeScore} is part of the stored format, because it selects one of a lease's heirs (R22).
 */
public final class ObjectOrder {
  /** A lease lists each heir, and each lookup hashes its object with all of them. */
  public static final int MAX_SUCCESSOR_COUNT = 64;

  private ObjectOrder() {}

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

  /**
   * Returns the {@code members} that take over the objects of {@code owner}. They are in other
   * zones, and so the same whether it fails alone or with its zone, unless those zones have at most
   * half of the other nodes.
   */
  public static List<Member> listSuccessors(Peer owner, List<Member> members) {
    List<Member> others = members.stream().filter(member -> !member.isOnDiskOf(owner)).toList();
    List<Member> inOtherZones =
        others.stream().filter(member -> !member.peer().zone().equals(owner.zone())).toList();
    UUID diskId = owner.diskId();
    var ownerKey = new ObjectKey(diskId.getMostSignificantBits(), diskId.getLeastSignificantBits());
    return (2 * inOtherZones.size() > others.size() ? inOtherZones : others)
        .stream()
            .sorted(
                Comparator.comparingLong(member -> computeScore(ownerKey, member.peer().diskId())))
            .limit(MAX_SUCCESSOR_COUNT)
            .toList();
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
