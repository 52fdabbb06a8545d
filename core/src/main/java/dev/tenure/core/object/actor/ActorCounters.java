package dev.tenure.core.object.actor;

import dev.tenure.api.ObjectId;
import java.util.HashMap;
import java.util.Map;

/** The sums over all actors of a node. Thread: the shard. */
final class ActorCounters {
  long mailboxBytes;

  int abandonedHandlerCount;
  long turnTotal;
  long writeTotal;
  long handlerFailureTotal;

  /** An abandoned thread outlives the activation that started it. */
  private final Map<ObjectId, Integer> abandonedThreadCounts = new HashMap<>();

  void addAbandonedThreads(ObjectId objectId, int difference) {
    abandonedHandlerCount += difference;
    abandonedThreadCounts.merge(objectId, difference, Integer::sum);
    abandonedThreadCounts.remove(objectId, 0);
  }

  int getAbandonedThreadCount(ObjectId objectId) {
    return abandonedHandlerCount == 0 ? 0 : abandonedThreadCounts.getOrDefault(objectId, 0);
  }
}
