package dev.tenure.core.object.ownership;

import dev.tenure.api.ObjectId;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * The processes to which this node has denied an object since it has last asked them (R18). One of
 * them may have created it, and the bucket may have lost that head already.
 *
 * <p>Invariant: an activation creates a head only while this is empty, so of two that ask each
 * other at most one does. Thread: the event loop.
 */
final class RivalCreators {
  private final Ownership<?> ownership;
  private final ObjectId objectId;
  private final Set<UUID> processIds = new HashSet<>(0);
  private boolean isAsking;

  RivalCreators(Ownership<?> ownership, ObjectId objectId) {
    this.ownership = ownership;
    this.objectId = objectId;
  }

  /**
   * Whether this node answers {@code processId} as the owner. Two that ask each other again at the
   * same time would otherwise repeat that without end.
   */
  boolean precedes(UUID processId) {
    return isAsking
        && ownership.getHost().cluster().getLocalPeer().processId().compareTo(processId) > 0;
  }

  void addRival(UUID processId) {
    if (!precedes(processId)) {
      processIds.add(processId);
    }
  }

  boolean isEmpty() {
    return processIds.isEmpty();
  }

  /** {@code callback} does not run after the end of the incarnation. */
  void askRivals(Consumer<OwnerSearch.Finding> callback) {
    ownership.getHost().recordEvent("rival_creators_asked");
    Set<UUID> askedIds = Set.copyOf(processIds);
    processIds.clear();
    isAsking = true;
    ownership
        .getOwnerSearch()
        .findOwnerAmong(
            objectId,
            askedIds::contains,
            found -> {
              isAsking = false;
              if (!ownership.isEnded()) {
                callback.accept(found);
              }
            });
  }
}
