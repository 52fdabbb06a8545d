package dev.tenure.simulation.check;

import dev.tenure.api.ObjectId;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Succession.HeirLog;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryKeys;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The log that holds the records of each epoch of an object: its claimant's, or its heir's. */
final class EpochLogs implements Invariant {
  private final Map<ObjectId, Head> heads = new HashMap<>();
  private final Map<ObjectId, Map<Long, IncarnationId>> logsByEpoch = new HashMap<>();

  @Nullable IncarnationId findLog(ObjectId objectId, long epoch) {
    return getLogs(objectId).get(epoch);
  }

  @Override
  public void checkBucketChange(
      String key, byte @Nullable [] previousBody, byte @Nullable [] body) {
    if (body == null || !key.startsWith(HistoryKeys.HEAD_PREFIX)) {
      return;
    }
    Head head = Head.decode(HistoryKeys.parseHeadKey(key).orElseThrow(), body);
    if (head.id() != null && head.owner() != null) {
      heads.put(head.id(), head);
      getLogs(head.id()).put(head.epoch(), head.owner());
    }
  }

  @Override
  public void checkLease(Lease lease) {
    heads.forEach(
        (objectId, head) -> {
          HeirLog heirLog = lease.getSuccession().findHeirLog(ObjectKey.of(objectId), head.epoch());
          if (heirLog != null && lease.incarnation().equals(head.owner())) {
            getLogs(objectId).put(heirLog.epoch(), heirLog.incarnation());
          }
        });
  }

  private Map<Long, IncarnationId> getLogs(ObjectId objectId) {
    return logsByEpoch.computeIfAbsent(objectId, _ -> new HashMap<>());
  }
}
