package dev.tenure.core.object.actor;

/** The sums over all actors of a node. Thread: the shard. */
final class ActorCounters {
  long mailboxBytes;

  int abandonedHandlerCount;
  long turnTotal;
  long writeTotal;
  long handlerFailureTotal;
}
