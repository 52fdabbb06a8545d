package dev.tenure.core.cluster.recovery;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.Cluster;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.ClusterServices.LogEvidence;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.lease.LeaseDirectory;
import dev.tenure.core.log.TailPage;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Asks the logs that have no active member and are not drained whether they have a record of an
 * object whose head does not name them (R18).
 *
 * <p>Invariant: a log that is only slow is waited for. It is skipped only on evidence that it lacks
 * disks or has a damaged segment, which can last until an operator acts (R10).
 *
 * <p>Thread: the log's loop.
 */
final class RevokedLogSearch {
  /** For how long that evidence must hold, because disks may be about to answer. */
  private static final long UNREADABLE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final RecoveryContext context;
  private final ClusterContext cluster;
  private final RecoveryCoordinator recoveries;
  private final Map<IncarnationId, Long> unreadableSinceNanos = new HashMap<>();

  RevokedLogSearch(RecoveryContext context, RecoveryCoordinator recoveries) {
    this.context = context;
    this.cluster = context.cluster();
    this.recoveries = recoveries;
  }

  void searchLogs(ObjectKey key, Consumer<LogEvidence> callback) {
    Set<Member> activeMembers = new HashSet<>(context.membership().getActiveMembers());
    List<IncarnationId> logs =
        context.membership().getListedMembers().stream()
            .filter(member -> !activeMembers.contains(member))
            .map(Member::incarnation)
            .filter(log -> !isDrained(log))
            .toList();
    unreadableSinceNanos.keySet().retainAll(logs);
    Set<LogEvidence> answers = EnumSet.of(LogEvidence.NO_RECORD);
    Countdown.runAll(
        logs,
        (log, onAnswered) -> {
          var answer = new Pending<LogEvidence>();
          answer.await(answers::add);
          answer.await(_ -> onAnswered.run());
          skipIfUnreadable(log, answer);
          searchLog(log, key, answer);
        },
        () -> callback.accept(Collections.max(answers)));
  }

  private boolean isDrained(IncarnationId log) {
    LeaseDirectory.Observation known = context.leases().find(log);
    return known != null && known.getLease().state() == Lease.State.DRAINED;
  }

  private void skipIfUnreadable(IncarnationId log, Pending<LogEvidence> answer) {
    long nowNanos = cluster.getNowNanos();
    if (!recoveries.isUnreadable(log)) {
      unreadableSinceNanos.remove(log);
    } else if (nowNanos - unreadableSinceNanos.computeIfAbsent(log, _ -> nowNanos)
            >= UNREADABLE_NANOS
        && !context.startupWindow().isOpen()) {
      cluster.events().recordEvent("revoked_log_skipped");
      answer.complete(LogEvidence.UNREADABLE);
      return;
    }
    retryUntilAnswered(answer, () -> skipIfUnreadable(log, answer));
  }

  private void searchLog(IncarnationId log, ObjectKey key, Pending<LogEvidence> answer) {
    if (answer.isComplete()) {
      return;
    }
    Consumer<TailPage> onPage =
        page -> answer.complete(page.isLast() ? LogEvidence.NO_RECORD : LogEvidence.HAS_RECORD);
    recoveries.resolveIncarnation(
        log,
        resolution -> {
          switch (resolution) {
            case Cluster.Closed _ -> recoveries.fetchTail(log, key, Position.START, 0, onPage);
            case Cluster.Active(Member owner)
                when context.membership().getActiveMembers().contains(owner) ->
                answer.complete(LogEvidence.ACTIVE);
            // The next incarnation on its disk has joined, and is about to revoke it (R5).
            case Cluster.Active _ -> retryUntilAnswered(answer, () -> searchLog(log, key, answer));
          }
        });
  }

  private void retryUntilAnswered(Pending<LogEvidence> answer, Runnable retry) {
    Runnable check =
        () -> {
          if (!answer.isComplete()) {
            retry.run();
          }
        };
    cluster.scheduler().schedule(ClusterContext.TICK_NANOS, check);
  }
}
