package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.model.IncarnationId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The closed logs that this node cannot read from their segments, for its status. A failure is kept
 * until the same reader succeeds or the log is drained.
 *
 * <p>Thread: the log's loop.
 */
public final class DamagedLogs {
  private record Failure(Lease lease, long startNanos, String damage) {}

  private final Map<Object, Failure> failuresByReader = new LinkedHashMap<>();

  void recordFailure(Object reader, Lease closed, String damage, long nowNanos) {
    Failure previous = failuresByReader.get(reader);
    long startNanos = previous == null ? nowNanos : previous.startNanos();
    failuresByReader.put(reader, new Failure(closed, startNanos, damage));
  }

  void recordSuccess(Object reader) {
    failuresByReader.remove(reader);
  }

  void handleDrained(IncarnationId incarnation) {
    failuresByReader
        .values()
        .removeIf(failure -> failure.lease().incarnation().equals(incarnation));
  }

  boolean isDamaged(IncarnationId incarnation) {
    return failuresByReader.values().stream()
        .anyMatch(failure -> failure.lease().incarnation().equals(incarnation));
  }

  /** Returns the oldest failure of each log. */
  List<RecoveryStatus> listStatuses(long nowNanos) {
    var statuses = new LinkedHashMap<IncarnationId, RecoveryStatus>();
    for (Failure failure : failuresByReader.values()) {
      Lease lease = failure.lease();
      statuses.putIfAbsent(
          lease.incarnation(),
          new RecoveryStatus(
              lease.incarnation(),
              lease.owner().name(),
              (nowNanos - failure.startNanos()) / 1_000_000,
              List.of(),
              failure.damage()));
    }
    return List.copyOf(statuses.values());
  }
}
