package dev.tenure.simulation.check;

import dev.tenure.api.ObjectId;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** P6 for restores and deletions: each one that reaches a head was requested, and applies once. */
public final class RequestedEdits {
  private final List<Execution> restoreSources = new ArrayList<>();
  private final List<ObjectId> deletions = new ArrayList<>();
  private final Set<ObjectId> everDeletedIds = new HashSet<>();
  private final Map<ObjectId, Long> purgeMillisById = new HashMap<>();

  RequestedEdits() {}

  /** Allows one restore to the state after {@code execution}. */
  public void addRestore(Execution execution) {
    restoreSources.add(execution.getSource());
  }

  public void addDeletion(ObjectId objectId) {
    deletions.add(objectId);
    everDeletedIds.add(objectId);
  }

  /** Whether {@code error} reports a deletion, and one of {@code objectId} was requested. */
  public boolean explainsError(ObjectId objectId, HostError error) {
    return error.hasCode(ErrorCode.OBJECT_DELETED) && everDeletedIds.contains(objectId);
  }

  public void addPurge(ObjectId objectId, long timeMillis) {
    purgeMillisById.merge(objectId, timeMillis, Math::max);
  }

  public boolean wasPurged(ObjectId objectId) {
    return purgeMillisById.containsKey(objectId);
  }

  /** Returns the latest time through which a purge was requested, or the minimum long. */
  long getPurgeMillis(ObjectId objectId) {
    return purgeMillisById.getOrDefault(objectId, Long.MIN_VALUE);
  }

  void consumeRestore(Execution source) {
    if (!restoreSources.remove(source)) {
      throw new Violation("P6", "no request is left for a restore to %s", source);
    }
  }

  void consumeDeletion(ObjectId objectId) {
    if (!deletions.remove(objectId)) {
      throw new Violation("P6", "no request is left for a deletion of %s", objectId);
    }
  }
}
