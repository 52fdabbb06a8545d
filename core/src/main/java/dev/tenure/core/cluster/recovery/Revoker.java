package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.lease.LeaseDirectory.Observation;
import dev.tenure.core.cluster.lease.StoredLease;
import dev.tenure.core.cluster.membership.FailureDetector;
import dev.tenure.core.model.Peer;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.PeerNetwork.Lane;
import dev.tenure.wire.ByteWriter;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Watches one ACTIVE lease, and revokes it for as long as a cause of R5 holds.
 *
 * <p>Thread: the log's loop.
 */
final class Revoker {
  private static final Logger LOGGER = LoggerFactory.getLogger(Revoker.class);

  /** The other follower confirms a little early, because its heartbeats are not in phase. */
  private static final double CONFIRMATION_TIMEOUT_COUNT = 0.8;

  /** The writer of a revocation recovers the log, which a node that has resigned does worst. */
  private static final long OWN_RESIGNATION_DELAY_NANOS = 5 * ClusterContext.TICK_NANOS;

  private final RecoveryContext context;
  private final ClusterContext cluster;
  private final Peer owner;
  private final FailureDetector.@Nullable Watch watch;
  private @Nullable Cancellable revocation;

  /** Exists while this follower has lost the owner and asks the other. */
  private @Nullable Suspicion suspicion;

  private boolean hasOwnerResigned;
  private long resignationNanos;
  private boolean asking;
  private boolean closed;

  Revoker(RecoveryContext context, Peer owner) {
    this.context = context;
    this.cluster = context.cluster();
    this.owner = owner;
    this.watch = isLocalDisk(owner) ? null : context.detector().watch(owner);
  }

  Peer getOwner() {
    return owner;
  }

  boolean isOwnerLost() {
    return watch == null || context.detector().isLost(watch, 1);
  }

  void handleResignation() {
    hasOwnerResigned = true;
    resignationNanos = cluster.getNowNanos();
  }

  /** Answers the other follower. */
  boolean confirmsLoss() {
    return watch == null || context.detector().isLost(watch, CONFIRMATION_TIMEOUT_COUNT);
  }

  void update(Observation observation) {
    if (!isOwnerLost()) {
      suspicion = null;
    }
    Optional<String> cause = findCause(observation);
    if (cause.isEmpty()) {
      cancelRevocation();
    } else if (revocation == null) {
      revoke(observation.stored(), cause.get());
    }
  }

  /** A revocation in flight continues, so that its writer still tells the others. */
  void close() {
    closed = true;
    if (watch != null) {
      watch.cancel();
    }
  }

  void cancelRevocation() {
    if (revocation != null) {
      revocation.cancel();
      revocation = null;
    }
  }

  private Optional<String> findCause(Observation observation) {
    Lease lease = observation.getLease();
    long nowNanos = cluster.getNowNanos();
    if (watch == null) {
      return hasOwnerResigned && nowNanos - resignationNanos < OWN_RESIGNATION_DELAY_NANOS
          ? Optional.empty()
          : Optional.of("this process holds the owner's disk");
    } else if (hasOwnerResigned) {
      return Optional.of("the owner has resigned, because it cannot serve");
    }
    if (isOwnerLost() && lease.ensemble().stream().anyMatch(copy -> isLocalDisk(copy.peer()))) {
      List<Peer> otherFollowers =
          lease.ensemble().stream()
              .map(Lease.Copy::peer)
              .filter(peer -> !isLocalDisk(peer) && !peer.equals(owner))
              .toList();
      otherFollowers.forEach(peer -> askFollower(peer, lease));
      boolean isConfirmed =
          suspicion != null && suspicion.isConfirmed(otherFollowers, watch.isRefused());
      if (otherFollowers.isEmpty() || isConfirmed) {
        return Optional.of(
            watch.isRefused()
                ? "the owner refuses its followers' connections"
                : "the owner is silent to its followers");
      }
    }
    long unchangedNanos =
        Math.min(nowNanos - observation.firstSeenNanos(), context.bucketWorkingNanos().getAsLong());
    return unchangedNanos > cluster.config().getRevocationNanos(lease.durationMillis())
        ? Optional.of("the lease was not renewed while the bucket worked")
        : Optional.empty();
  }

  private void askFollower(Peer formerPeer, Lease lease) {
    if (asking) {
      return;
    }
    asking = true;
    Suspicion asked = suspicion != null ? suspicion : new Suspicion(cluster);
    suspicion = asked;
    cluster
        .messenger()
        .call(
            context.membership().findCurrentProcess(formerPeer),
            Lane.INTERACTIVE,
            Service.SUSPICION,
            new ByteWriter().writeUuid(lease.incarnation().value()),
            Suspicion.CONFIRMATION_NANOS,
            reply -> {
              asking = false;
              boolean confirmed = reply.isPresent() && reply.get().readBoolean();
              if (reply.isPresent()) {
                asked.recordAnswer(formerPeer, confirmed);
              }
              if (reply.isEmpty()) {
                context.membership().refreshIfOlderThan(10 * ClusterContext.TICK_NANOS);
              } else if (confirmed && !closed && revocation == null) {
                // The owner may have replaced either follower since the request.
                updateIfActive(lease);
              }
            });
  }

  private void updateIfActive(Lease earlier) {
    Observation current = context.leases().find(earlier.incarnation());
    if (current != null && current.getLease().state() == Lease.State.ACTIVE) {
      update(current);
    }
  }

  private void revoke(StoredLease active, String cause) {
    if (active.lease().state() != Lease.State.ACTIVE) {
      return;
    }
    UUID writerId = cluster.localPeer().processId();
    Lease revoked = active.lease().transitionTo(Lease.State.REVOKED, writerId, null);
    revocation =
        context
            .leases()
            .write(
                active,
                revoked,
                current -> {
                  revocation = null;
                  if (current.lease().equals(revoked)) {
                    // A process revokes its own lease in a clean shutdown.
                    LOGGER
                        .atLevel(owner.equals(cluster.localPeer()) ? Level.INFO : Level.WARN)
                        .log(
                            "lease revoked: incarnation={}, owner={}, cause={}",
                            revoked.incarnation(),
                            owner,
                            cause);
                    cluster.events().recordEvent("lease_revoked");
                    if (!hasOwnerResigned) {
                      context.detector().recordRevocation(revoked.getMember());
                    }
                    context.announceLease(current);
                  } else if (!closed) {
                    // The owner's last renewal may have landed first.
                    updateIfActive(revoked);
                  }
                });
  }

  private boolean isLocalDisk(Peer peer) {
    return peer.diskId().equals(cluster.localPeer().diskId());
  }
}
