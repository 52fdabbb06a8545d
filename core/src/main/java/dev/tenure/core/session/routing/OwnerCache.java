package dev.tenure.core.session.routing;

import dev.tenure.api.ObjectId;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which member last served an object. An entry is only a hint: a member that does not own
 * the object redirects.
 *
 * <p>Thread: the shard.
 */
final class OwnerCache {
  /** For the node. */
  private static final int MAX_ENTRIES = 400_000;

  private static final int MAX_REVOKED_INCARNATIONS = 4096;

  private final LinkedHashMap<ObjectId, Member> owners = new LinkedHashMap<>(16, 0.75f, true);
  private final LinkedHashSet<IncarnationId> revoked = new LinkedHashSet<>();
  private final int maxEntryCount;

  OwnerCache(NodeContext node) {
    maxEntryCount = node.getShardShare(MAX_ENTRIES);
  }

  @Nullable Member findOwner(ObjectId objectId) {
    Member owner = owners.get(objectId);
    return owner == null || isRevoked(owner) ? null : owner;
  }

  void putOwner(ObjectId objectId, Member owner) {
    owners.put(objectId, owner);
    if (owners.size() > maxEntryCount) {
      owners.pollFirstEntry();
    }
  }

  void removeOwner(ObjectId objectId) {
    owners.remove(objectId);
  }

  void markRevoked(IncarnationId incarnation) {
    revoked.add(incarnation);
    if (revoked.size() > MAX_REVOKED_INCARNATIONS) {
      revoked.removeFirst();
    }
  }

  boolean isRevoked(Member member) {
    return revoked.contains(member.incarnation());
  }

  int size() {
    return owners.size();
  }
}
