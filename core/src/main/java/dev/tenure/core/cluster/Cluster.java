package dev.tenure.core.cluster;

import dev.tenure.core.model.FormerMember;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Peer;
import dev.tenure.core.model.Succession;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.peer.PeerProfiles;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Membership, leases, logs and their recovery, as objects and gateways use them. */
public interface Cluster extends ClusterServices {
  Peer getLocalPeer();

  void addListener(ClusterListener listener);

  /**
   * Returns the members that are not known to be revoked, this node included, in disk id order. The
   * list is immutable, and is the same instance until the members change. A member may be dead.
   */
  List<Member> getMembers();

  /** Returns the incarnations that {@code members/} lists apart from {@link #getMembers}. */
  List<FormerMember> getFormerMembers();

  PeerProfiles getProfiles();

  default @Nullable Member findMember(IncarnationId incarnation) {
    return getMembers().stream()
        .filter(member -> member.incarnation().equals(incarnation))
        .findAny()
        .orElse(null);
  }

  /** Whether this node cannot serve, and so sends its clients away and claims no object. */
  boolean isWithdrawn();

  /** Whether the bucket shows other nodes that this incarnation may own objects (R18). */
  boolean mayOwnObjects();

  sealed interface Resolution {}

  record Active(Member owner) implements Resolution {}

  /**
   * A closed or drained log.
   *
   * @param revocationSeenNanos its floor has not changed since this monotonic time
   */
  record Closed(Verdict verdict, Succession succession, long revocationSeenNanos)
      implements Resolution {}
}
