package dev.tenure.simulation.fault;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.RandomIds;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.simulation.check.Checker;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.fleet.SimulatedNode;
import org.jspecify.annotations.Nullable;

/**
 * Claims that reach the bucket when their sender no longer waits for them (R14).
 *
 * <p>An incarnation resolves each of its claims, so delayed requests alone produce only claims of
 * incarnations that have ended, which this class counts. It writes those of live ones itself.
 */
final class LateClaims {
  private static final int ATTEMPT_COUNT = 10;
  private static final long ATTEMPT_INTERVAL_NANOS = 200_000_000;

  private final Fleet fleet;
  private final Checker checker;
  private boolean hasEnded;

  LateClaims(Fleet fleet, Checker checker) {
    this.fleet = fleet;
    this.checker = checker;
    fleet.getBucket().addObserver(this::countClaimOfEndedIncarnation);
  }

  /**
   * Claims every released object for the incarnation of {@code node}, without its knowledge. Busy
   * objects are released only briefly, so it looks several times.
   */
  void landClaims(SimulatedNode node) {
    for (int index = 0; index < ATTEMPT_COUNT; index++) {
      fleet.getWorld().schedule(index * ATTEMPT_INTERVAL_NANOS, () -> claimReleasedObjects(node));
    }
  }

  /** Cancels the remaining attempts. Claims that have landed stay. */
  void end() {
    hasEnded = true;
  }

  private void claimReleasedObjects(SimulatedNode node) {
    if (hasEnded) {
      return;
    }
    for (ObjectId objectId : checker.getObjectIds()) {
      Head head = checker.readHead(objectId);
      if (node.isReady() && head.id() != null && head.owner() == null) {
        Head claim =
            head.advance(head.manifest(), 0)
                .withNewEpoch(
                    objectId, node.getLogStatus().incarnation(), fleet.getWorld().getWallMillis());
        ObjectKey objectKey = ObjectKey.of(objectId);
        byte[] body = claim.encode(objectKey, RandomIds.createId(fleet.getWorld().getRandom()));
        String key = HistoryKeys.getHeadKey(objectKey);
        fleet.getBucket().put(key, fleet.getBucket().getEtag(key), body);
      }
    }
  }

  private void countClaimOfEndedIncarnation(
      String key, byte @Nullable [] previousBody, byte @Nullable [] body) {
    if (body == null || !key.startsWith(HistoryKeys.HEAD_PREFIX)) {
      return;
    }
    ObjectKey objectKey = HistoryKeys.parseHeadKey(key).orElseThrow();
    Head head = Head.decode(objectKey, body);
    Head previous = previousBody == null ? Head.ABSENT : Head.decode(objectKey, previousBody);
    if (head.epoch() > previous.epoch()
        && checker.getBudget().getLeases().stream()
            .anyMatch(lease -> lease.isClosed() && lease.incarnation().equals(head.owner()))) {
      fleet.getWorld().countEvent("bucket", "simulated_claim_after_close");
    }
  }
}
