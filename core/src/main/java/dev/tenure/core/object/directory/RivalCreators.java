package dev.tenure.core.object.directory;

import dev.tenure.api.ObjectId;
import dev.tenure.core.object.claim.Ownership;
import dev.tenure.core.object.directory.OwnerSearch.Finding;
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
public final class RivalCreators {
  private final Ownership<?> ownership;
  private final OwnerSearch search;
  private final ObjectId objectId;
  private final Set<UUID> processIds = new HashSet<>(0);
  private boolean isAsking;

  public RivalCreators(Ownership<?> ownership, OwnerSearch search, ObjectId objectId) {
    this.search = search;
    this.ownership = ownership;
    this.objectId = objectId;
  }

  /**
   * Whether this node answers {@code processId} as the owner. Two that ask each other again at the
   * same time would otherwise repeat that without end.
   */
  public boolean precedes(UUID processId) {
    return isAsking
        && ownership.getHost().cluster().getLocalPeer().processId().compareTo(processId) > 0;
  }

  public void addRival(UUID processId) {
    if (!precedes(processId)) {
      processIds.add(processId);
    }
  }

  public boolean isEmpty() {
    return processIds.isEmpty();
  }

  /**
   * Asks the rivals, and then the other peers, since a rival may have moved the object before its
   * answer. {@code callback} does not run after the end of the incarnation.
   */
  public void askRivals(Consumer<Finding> callback) {
    ownership.getHost().recordEvent("rival_creators_asked");
    Set<UUID> rivalIds = Set.copyOf(processIds);
    processIds.clear();
    isAsking = true;
    Consumer<Finding> finish =
        found -> {
          isAsking = false;
          if (!ownership.isEnded()) {
            callback.accept(found);
          }
        };
    search.findOwnerWithoutWitness(
        objectId,
        rivalIds::contains,
        found -> {
          if (found.owner().isPresent() || !found.silent().isEmpty() || found.isDelayed()) {
            finish.accept(found);
          } else {
            search.findOwnerWithoutWitness(
                objectId, processId -> !rivalIds.contains(processId), finish);
          }
        });
  }
}
