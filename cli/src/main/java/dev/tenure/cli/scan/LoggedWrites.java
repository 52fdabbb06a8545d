package dev.tenure.cli.scan;

import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.log.segment.SegmentReader;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.LossReport;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The last record of each object in the logs that are not drained. It shows writes and an owner
 * that the bucket's head does not, if that head is lost or out of date.
 *
 * <p>Invariant: a head is read after the logs, so a running cluster causes no finding.
 *
 * <p>Thread: any.
 */
public final class LoggedWrites {
  private final Map<ObjectKey, Map<IncarnationId, Position>> lastPositions =
      new ConcurrentHashMap<>();
  private final Set<IncarnationId> incompleteLogs = ConcurrentHashMap.newKeySet();
  private final BucketSession session;

  /**
   * See {@link SegmentReader} for the timeout. A damaged log is reported by the objects that need
   * it.
   */
  public LoggedWrites(BucketSession session, long logTimeoutMillis) {
    this.session = session;
    Workers.runAll(
        session.readBucketStatus().leases(),
        lease -> {
          if (lease.state() != Lease.State.DRAINED
              && session.readLog(lease.incarnation(), logTimeoutMillis)
                  instanceof SegmentReader.Records records) {
            if (!records.isComplete()) {
              incompleteLogs.add(lease.incarnation());
            }
            for (ObjectKey key : records.index().getObjectKeys()) {
              lastPositions
                  .computeIfAbsent(key, _ -> new ConcurrentHashMap<>(1))
                  .put(lease.incarnation(), records.index().getLastPosition(key));
            }
          }
        });
  }

  /** Returns the object's last position in each log. */
  public Set<Position> getLastPositions(ObjectKey key) {
    return Set.copyOf(lastPositions.getOrDefault(key, Map.of()).values());
  }

  public Set<ObjectKey> getObjectKeys() {
    return lastPositions.keySet();
  }

  /** Returns the logs whose ends are not in the bucket. */
  public Set<IncarnationId> getIncompleteLogs() {
    return Set.copyOf(incompleteLogs);
  }

  public boolean mayHaveWrites(ObjectKey key) {
    return lastPositions.containsKey(key) || !incompleteLogs.isEmpty();
  }

  /**
   * Finds a log with a write that {@code head} lacks. The claim that wrote it need not hold it yet.
   */
  public Optional<IncarnationId> findLogAheadOf(ObjectKey key, Head head) {
    return lastPositions.getOrDefault(key, Map.of()).entrySet().stream()
        .filter(
            last ->
                !(last.getKey().equals(head.owner()) && head.epoch() == last.getValue().epoch()))
        .filter(last -> head.findUnexplainedLoss(last.getValue()) != null)
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /**
   * Throws a {@link BucketSession.HistoryException} if replacing {@code head} would drop a write.
   */
  public void checkHead(ObjectKey key, Head head) {
    Optional<IncarnationId> log = findLogAheadOf(key, head);
    if (log.isPresent()) {
      throw new BucketSession.HistoryException(
          ("has confirmed writes in log %s, although its head is missing or out of date. A node that runs the object"
                  + " stores the head again when it releases it or is drained; run this again afterwards if that is still necessary")
              .formatted(log.get()));
    }
    // The claim that reports a lost head also replaces the owner in its witness.
    if (!incompleteLogs.isEmpty()
        && head.getLastPosition().sequence() == 0
        && !head.equals(Head.ABSENT)
        && session.<Boolean>await(
            callback ->
                LossReport.findNodeReport(session.getBucketClient(), key, _ -> true, callback))) {
      throw new BucketSession.HistoryException(
          "has a reported loss, and this command cannot exclude confirmed writes of it in the logs %s, whose ends are not in the bucket; run this again when they are drained"
              .formatted(incompleteLogs));
    }
  }
}
