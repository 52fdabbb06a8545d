package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.LogConsumer;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.lease.LeaseDirectory.Observation;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Peer;
import dev.tenure.core.model.Succession;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.PeerNetwork.Lane;
import dev.tenure.wire.ByteWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Selects the heirs of the logs that this node closes, and finishes the successions in which it is
 * an heir (R22).
 *
 * <p>Invariant: only an incarnation that serves, and has just accepted an offer, is named. So an
 * heir's own recovery delays these objects only after a second failure.
 *
 * <p>Thread: the log's loop.
 */
public final class HeirService {
  /** A process that has just started on the owner's disk answers once it has joined the cluster. */
  private static final long RESTART_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** About the time of the final segment's upload, beside which the offers run. */
  private static final long OFFER_TIMEOUT_NANOS = ClusterContext.TICK_NANOS;

  /** Each heir finishes with a CAS of the lease, and these conflict. */
  private static final int MAX_HEIR_COUNT = 64;

  private final RecoveryContext context;
  private final ClusterContext cluster;
  private final LogConsumer consumer;
  private final BooleanSupplier isAvailable;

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
    cluster
        .messenger()
        .registerCall(
            Service.HEIR_OFFER,
            (_, request, reply) -> {
              trackLog.accept(new IncarnationId(request.readUuid()));
              answerOffer(cluster.getNowNanos() + RESTART_TIMEOUT_NANOS, reply);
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

  /**
   * Reports the succession for the version that closes {@code revoked}: a later process on the
   * owner's disk, which has the log and the images, or else all members that accept.
   */
  void selectHeirs(Lease revoked, Consumer<Succession> callback) {
    Peer restarted = context.membership().findCurrentProcess(revoked.owner());
    List<Peer> others =
        context.membership().getActiveMembers().stream()
            .map(Member::peer)
            .filter(
                peer ->
                    !peer.diskId().equals(revoked.owner().diskId())
                        && !context.detector().isLost(peer))
            .toList();
    if (revoked.owner().equals(cluster.localPeer())) {
      // A clean shutdown has no objects left.
      callback.accept(Succession.NONE);
    } else if (!restarted.equals(revoked.owner())) {
      sendOffers(revoked, List.of(restarted), RESTART_TIMEOUT_NANOS, callback);
    } else {
      sendOffers(
          revoked,
          others.size() <= MAX_HEIR_COUNT ? others : List.of(),
          OFFER_TIMEOUT_NANOS,
          callback);
    }
  }

  private void sendOffers(
      Lease revoked, List<Peer> peers, long timeoutNanos, Consumer<Succession> callback) {
    var heirs = new ArrayList<Succession.Heir>();
    Countdown.runAll(
        peers,
        (peer, onAnswered) ->
            cluster
                .messenger()
                .call(
                    peer,
                    Lane.INTERACTIVE,
                    Service.HEIR_OFFER,
                    new ByteWriter().writeUuid(revoked.incarnation().value()),
                    timeoutNanos,
                    reply -> {
                      if (reply.isPresent() && reply.get().hasRemaining()) {
                        heirs.add(
                            new Succession.Heir(
                                new IncarnationId(reply.get().readUuid()), peer.diskId(), false));
                      }
                      onAnswered.run();
                    }),
        // A minority would get more than twice its share of the objects.
        () ->
            callback.accept(
                heirs.isEmpty() || 2 * heirs.size() < peers.size()
                    ? Succession.NONE
                    : new Succession(cluster.scheduler().getWallMillis(), List.copyOf(heirs))));
  }

  private void answerOffer(long deadlineNanos, Consumer<ByteWriter> reply) {
    if (!isAvailable.getAsBoolean() || cluster.getNowNanos() - deadlineNanos >= 0) {
      reply.accept(new ByteWriter(0));
    } else if (servingIncarnation != null) {
      reply.accept(new ByteWriter().writeUuid(servingIncarnation.value()));
    } else {
      cluster
          .scheduler()
          .schedule(ClusterContext.TICK_NANOS / 10, () -> answerOffer(deadlineNanos, reply));
    }
  }

  /**
   * Does this node's part in the succession of {@code closed}.
   *
   * @return the heirs that have not finished, and whose log is not known to be closed
   */
  List<IncarnationId> advanceSuccession(Lease closed) {
    List<IncarnationId> heirs = closed.getSuccession().listUnfinishedHeirs();
    IncarnationId local = servingIncarnation;
    if (local != null && heirs.contains(local)) {
      if (inheritedLogs.add(closed.incarnation())) {
        consumer.finishInheritance(
            closed.incarnation(), local, () -> recordFinish(closed.incarnation(), local));
      }
      return heirs;
    }
    List<IncarnationId> openHeirs = heirs.stream().filter(heir -> !isKnownClosed(heir)).toList();
    // Reading one active lease at a time keeps the requests constant, however many heirs there are.
    openHeirs.stream()
        .filter(heir -> !context.leases().isKnownRevoked(heir))
        .findFirst()
        .ifPresent(this::pollLease);
    openHeirs.stream().filter(context.leases()::isKnownRevoked).forEach(this::pollLease);
    return openHeirs;
  }

  private boolean isKnownClosed(IncarnationId heir) {
    Observation known = context.leases().find(heir);
    return known != null && known.getLease().isClosed();
  }

  private void pollLease(IncarnationId heir) {
    context.leases().readIfOlderThan(heir, cluster.config().getRenewalIntervalNanos());
  }

  private void recordFinish(IncarnationId log, IncarnationId heir) {
    context
        .leases()
        .read(
            log,
            current -> {
              Lease lease = current.lease();
              if (!lease.getSuccession().listUnfinishedHeirs().contains(heir)) {
                return;
              }
              // The writer id stays, because it selects the node that drains first.
              Lease next =
                  lease.transitionTo(
                      lease.state(),
                      lease.writerId(),
                      lease.closure(),
                      lease.getSuccession().finishHeir(heir));
              context
                  .leases()
                  .write(
                      current,
                      next,
                      written -> {
                        if (written.lease().equals(next)) {
                          cluster.events().recordEvent("heir_finished");
                          context.announceLease(written);
                        } else {
                          cluster
                              .scheduler()
                              .schedule(
                                  cluster.random().nextLong(ClusterContext.TICK_NANOS),
                                  () -> recordFinish(log, heir));
                        }
                      });
            });
  }
}
