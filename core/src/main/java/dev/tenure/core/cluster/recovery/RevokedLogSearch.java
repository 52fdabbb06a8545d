package dev.tenure.core.cluster.recovery;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.Cluster;
import dev.tenure.core.cluster.ClusterServices;
import dev.tenure.core.cluster.ClusterServices.LogEvidence;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.lease.LeaseDirectory;
import dev.tenure.core.cluster.membership.Membership;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Scheduler;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Asks the logs between revocation and drain whether they have a record of an object whose head
 * does not name them (R18).
 *
 * <p>Thread: the log's loop.
 */
public final class RevokedLogSearch {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Scheduler scheduler;
  private final Membership membership;
  private final LeaseDirectory leases;
  private final ClusterServices cluster;

  /** These have missed a timeout, and are not asked again until they answer (R10). */
  private final Set<IncarnationId> blockedLogs = new HashSet<>();

  public RevokedLogSearch(
      Scheduler scheduler, Membership membership, LeaseDirectory leases, ClusterServices cluster) {
    this.scheduler = scheduler;
    this.membership = membership;
    this.leases = leases;
    this.cluster = cluster;
  }

  public void searchLogs(ObjectKey key, Consumer<LogEvidence> callback) {
    Set<Member> activeMembers = new HashSet<>(membership.getActiveMembers());
    List<IncarnationId> logs =
        membership.getListedMembers().stream()
            .filter(member -> !activeMembers.contains(member))
            .map(Member::incarnation)
            .filter(log -> !isDrained(log))
            .toList();
    Set<LogEvidence> answers = EnumSet.of(LogEvidence.NO_RECORD);
    Countdown.runAll(
        logs,
        (log, onAnswered) ->
            searchLog(
                log,
                key,
                answer -> {
                  answers.add(answer);
                  onAnswered.run();
                }),
        () -> callback.accept(Collections.max(answers)));
  }

  private boolean isDrained(IncarnationId log) {
    LeaseDirectory.Observation known = leases.find(log);
    return known != null && known.getLease().state() == Lease.State.DRAINED;
  }

  private void searchLog(IncarnationId log, ObjectKey key, Consumer<LogEvidence> callback) {
    if (blockedLogs.contains(log)) {
      callback.accept(LogEvidence.UNKNOWN);
      return;
    }
    var answer = new Pending<LogEvidence>();
    answer.await(callback);
    Cancellable timer =
        scheduler.schedule(
            TIMEOUT_NANOS,
            () -> {
              blockedLogs.add(log);
              answer.complete(LogEvidence.UNKNOWN);
            });
    Consumer<LogEvidence> onAnswer =
        evidence -> {
          timer.cancel();
          blockedLogs.remove(log);
          answer.complete(evidence);
        };
    cluster.resolveIncarnation(
        log,
        resolution -> {
          if (resolution instanceof Cluster.Closed) {
            cluster.fetchTail(
                log,
                key,
                Position.START,
                0,
                page ->
                    onAnswer.accept(
                        page.isLast() ? LogEvidence.NO_RECORD : LogEvidence.HAS_RECORD));
          } else {
            onAnswer.accept(LogEvidence.UNKNOWN);
          }
        });
  }
}
