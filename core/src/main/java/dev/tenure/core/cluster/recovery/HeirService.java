package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.LogConsumer;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.lease.LeaseDirectory.Observation;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.peer.Service;
import dev.tenure.wire.ByteWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers the offers of {@link HeirSelection}, and finishes the successions in which this node is
 * an heir (R22).
 *
 * <p>Thread: the log's loop.
 */
public final class HeirService {
  private final RecoveryContext context;
  private final ClusterContext cluster;
  private final LogConsumer consumer;
  private final BooleanSupplier isAvailable;
  private final FinishRecorder finishes;

  /** The logs whose succession the current incarnation is finishing. */
  private final Set<IncarnationId> inheritedLogs = new HashSet<>();

  private @Nullable IncarnationId servingIncarnation;

  /** {@code trackLog} gets the log of each offer, because the notice of its close may be lost. */
  HeirService(
      RecoveryContext context,
      LogConsumer consumer,
      BooleanSupplier isAvailable,
      Consumer<IncarnationId> trackLog) {
    this.context = context;
    this.cluster = context.cluster();
    this.consumer = consumer;
    this.isAvailable = isAvailable;
    this.finishes = new FinishRecorder(context);
    cluster
        .messenger()
        .registerCall(
            Service.HEIR_OFFER,
            (_, request, reply) -> {
              trackLog.accept(new IncarnationId(request.readUuid()));
              answerOffer(cluster.getNowNanos() + HeirSelection.OFFER_TIMEOUT_NANOS, reply);
            });
  }

  /** Runs after the shards have been told of {@code incarnation}. */
  public void startIncarnation(IncarnationId incarnation) {
    servingIncarnation = incarnation;
  }

  public void endIncarnation() {
    servingIncarnation = null;
    inheritedLogs.clear();
  }

  /** An offer that expires before this node serves gets no answer, and is repeated. */
  private void answerOffer(long deadlineNanos, Consumer<ByteWriter> reply) {
    if (!isAvailable.getAsBoolean()) {
      reply.accept(new ByteWriter(0));
    } else if (servingIncarnation != null) {
      reply.accept(new ByteWriter().writeUuid(servingIncarnation.value()));
    } else if (cluster.getNowNanos() - deadlineNanos < 0) {
      cluster
          .scheduler()
          .schedule(ClusterContext.TICK_NANOS / 10, () -> answerOffer(deadlineNanos, reply));
    }
  }

  /**
   * Does this node's part in the succession of {@code closed}.
   *
   * @param pollNanos the interval between reads of an heir's lease
   * @return the heirs that have not finished, and whose log is not known to be closed
   */
  List<IncarnationId> advanceSuccession(Lease closed, long pollNanos) {
    List<IncarnationId> heirs = closed.getSuccession().listUnfinishedHeirs();
    IncarnationId local = servingIncarnation;
    if (local != null && heirs.contains(local)) {
      // The clients of a restarted node return only once it is ready, and after their backoff.
      boolean expectsClients =
          closed.owner().diskId().equals(cluster.localPeer().diskId())
              && context.startupWindow().isOpen()
              && isAvailable.getAsBoolean();
      if (!expectsClients && inheritedLogs.add(closed.incarnation())) {
        consumer.finishInheritance(
            closed.incarnation(), local, () -> finishes.recordFinish(closed, local));
      }
      return heirs;
    }
    List<IncarnationId> openHeirs = heirs.stream().filter(heir -> !isKnownClosed(heir)).toList();
    // Reading one active lease at a time keeps the requests constant, however many heirs there are.
    openHeirs.stream()
        .filter(heir -> !context.leases().isKnownRevoked(heir))
        .findFirst()
        .ifPresent(heir -> pollLease(heir, closed, pollNanos));
    openHeirs.stream()
        .filter(context.leases()::isKnownRevoked)
        .forEach(heir -> pollLease(heir, closed, pollNanos));
    return openHeirs;
  }

  private boolean isKnownClosed(IncarnationId heir) {
    Observation known = context.leases().find(heir);
    return known != null && known.getLease().isClosed();
  }

  /** An heir was active at the close, and the close of its own log is announced. */
  private void pollLease(IncarnationId heir, Lease closed, long pollNanos) {
    Observation known = context.leases().find(closed.incarnation());
    if (known == null || cluster.getNowNanos() - known.revocationSeenNanos() >= pollNanos) {
      context.leases().readIfOlderThan(heir, pollNanos);
    }
  }
}
