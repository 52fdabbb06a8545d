package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.lease.LeaseDirectory.Observation;
import dev.tenure.core.cluster.lease.LeaseReport;
import dev.tenure.core.cluster.lease.StoredLease;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Peer;
import dev.tenure.core.model.Succession;
import dev.tenure.core.port.Cancellable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes to a closed lease which heirs have finished (R22). They report to the node that has closed
 * it, which stores a batch with one CAS. An heir writes for itself only if that node does not.
 *
 * <p>Invariant: a finish is final before it is reported, so any node may write it at any later
 * time. Thread: the log's loop.
 */
final class FinishRecorder {
  private static final long BATCH_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long REPORT_TIMEOUT_NANOS = 3 * BATCH_NANOS;
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final RecoveryContext context;
  private final ClusterContext cluster;
  private final Map<IncarnationId, Batch> batches = new HashMap<>();

  FinishRecorder(RecoveryContext context) {
    this.context = context;
    this.cluster = context.cluster();
    context
        .leases()
        .addReportListener(
            (_, lease, report) -> {
              if (report instanceof LeaseReport.HeirFinished(IncarnationId heir)) {
                addFinish(lease.incarnation(), heir, BATCH_NANOS);
              }
            });
  }

  /** Records the finish of {@code heir}, which is an incarnation of this process. */
  void recordFinish(Lease closed, IncarnationId heir) {
    long spreadNanos = closed.getSuccession().heirs().size() * ClusterContext.TICK_NANOS;
    reportFinish(
        closed.incarnation(),
        heir,
        cluster.getNowNanos() + REPORT_TIMEOUT_NANOS + cluster.random().nextLong(spreadNanos));
  }

  private void reportFinish(IncarnationId log, IncarnationId heir, long deadlineNanos) {
    Observation known = context.leases().find(log);
    List<IncarnationId> unfinished = listUnfinishedHeirs(known);
    if (known == null || !unfinished.contains(heir)) {
      return;
    }
    Optional<Peer> closer =
        context.membership().getActiveMembers().stream()
            .map(Member::peer)
            .filter(peer -> peer.processId().equals(known.getLease().writerId()))
            .findAny();
    long remainingNanos = deadlineNanos - cluster.getNowNanos();
    if (closer.isEmpty()
        || remainingNanos <= 0
        || known.getLease().getSuccession().heirs().size() == 1) {
      addFinish(log, heir, 0);
    } else {
      context
          .leases()
          .sendReport(known.stored(), new LeaseReport.HeirFinished(heir), List.of(closer.get()));
      cluster
          .scheduler()
          .schedule(
              Math.min(BATCH_NANOS, remainingNanos), () -> reportFinish(log, heir, deadlineNanos));
    }
  }

  private void addFinish(IncarnationId log, IncarnationId heir, long delayNanos) {
    batches.computeIfAbsent(log, _ -> new Batch(log, delayNanos)).addHeir(heir);
  }

  private static List<IncarnationId> listUnfinishedHeirs(@Nullable Observation known) {
    return known == null || known.getLease().state() != Lease.State.CLOSED
        ? List.of()
        : known.getLease().getSuccession().listUnfinishedHeirs();
  }

  /** The finishes that one lease may lack. It has one write in flight at most. */
  private final class Batch {
    private final IncarnationId log;
    private final Set<IncarnationId> heirs = new HashSet<>();
    private Cancellable timer;
    private long backoffNanos = ClusterContext.TICK_NANOS;
    private boolean isWriting;

    Batch(IncarnationId log, long delayNanos) {
      this.log = log;
      this.timer = cluster.scheduler().schedule(delayNanos, this::writeLease);
    }

    void addHeir(IncarnationId heir) {
      if (heirs.add(heir) && !isWriting && coversAllHeirs()) {
        writeLease();
      }
    }

    private boolean coversAllHeirs() {
      return heirs.containsAll(listUnfinishedHeirs(context.leases().find(log)));
    }

    private void writeLease() {
      timer.cancel();
      Observation known = context.leases().find(log);
      heirs.retainAll(listUnfinishedHeirs(known));
      if (known == null || heirs.isEmpty()) {
        batches.remove(log);
        return;
      }
      Lease lease = known.getLease();
      Succession finished = lease.getSuccession().finishHeirs(heirs);
      // The writer id stays, because it selects the node that gets the reports.
      Lease next = lease.transitionTo(lease.state(), lease.writerId(), lease.closure(), finished);
      isWriting = true;
      context.leases().write(known.stored(), next, current -> handleWrite(next, current));
    }

    private void handleWrite(Lease next, StoredLease current) {
      isWriting = false;
      long delayNanos;
      if (current.lease().equals(next)) {
        cluster.events().recordEvent("heir_finished");
        context.announceLease(current);
        delayNanos = coversAllHeirs() ? 0 : BATCH_NANOS;
      } else {
        delayNanos = cluster.random().nextLong(backoffNanos);
        backoffNanos = Math.min(MAX_BACKOFF_NANOS, 2 * backoffNanos);
      }
      timer = cluster.scheduler().schedule(delayNanos, this::writeLease);
    }
  }
}
