package dev.tenure.core.session.routing;

import dev.tenure.core.cluster.Cluster;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Peer;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Judges the owner at the other end of a link, and acts when it is silent or paused: it looks for
 * another path, and has the lease checked in case the notice of its revocation was lost. It never
 * decides that an owner is gone; only the lease does (R5).
 *
 * <p>Silence is counted in ticks, so a stall of this node does not count against the owner.
 *
 * <p>Thread: the shard.
 */
final class OwnerMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(OwnerMonitor.class);
  private static final int KEEPALIVE_TICKS = 5;
  private static final int OVERDUE_TICKS = 3;
  private static final int SUSPICION_TICKS = 8;
  private static final int CHECK_INTERVAL_TICKS = 4;
  private static final int UNREACHABLE_TICKS = 20;

  /** Each shard of each gateway checks, and only a lost notice makes a check useful. */
  private static final int MAX_LEASE_CHECK_INTERVAL_TICKS = 32;

  private final RoutingContext context;
  private final Member owner;
  private final LinkStream stream;
  private final Runnable onRevoked;
  private long tickCount;
  private int silentTicks;

  /** For how long the owner has been paused while this node's bucket requests succeed. */
  private int pausedTicks;

  /** Doubles with each check while the owner stays silent or paused. */
  private int leaseCheckIntervalTicks = CHECK_INTERVAL_TICKS;

  private long nextLeaseCheckTick;
  private long lastHeardNanos;
  private long lastAcknowledged;
  private boolean isConnected;
  private boolean isOwnerPaused;
  private boolean isCheckingLease;

  OwnerMonitor(RoutingContext context, Member owner, LinkStream stream, Runnable onRevoked) {
    this.context = context;
    this.owner = owner;
    this.stream = stream;
    this.onRevoked = onRevoked;
  }

  /**
   * Whether new work is likely to be answered. Work that is held back otherwise has certainly not
   * run, so it can move to the next owner without an unknown outcome.
   */
  boolean isResponding() {
    long silenceNanos = context.scheduler.getMonotonicNanos() - lastHeardNanos;
    return isConnected
        && !isOwnerPaused
        && !(silentTicks >= OVERDUE_TICKS && stream.isAwaitingAcknowledgement())
        && silenceNanos < SUSPICION_TICKS * context.config.tickInterval().toNanos();
  }

  /** A member that never starts to serve keeps its lease, and answers only that it is paused. */
  boolean isUnreachable() {
    return getUnavailableTicks() >= UNREACHABLE_TICKS;
  }

  /** Whether the owner has just been unavailable for 1, 2, 4 ... times the unreachable timeout. */
  boolean isAtUnreachableStep() {
    return getUnavailableTicks() % UNREACHABLE_TICKS == 0
        && Integer.bitCount(getUnavailableTicks() / UNREACHABLE_TICKS) == 1;
  }

  private int getUnavailableTicks() {
    return Math.max(silentTicks, pausedTicks);
  }

  /** Whether the owner is silent and this node has withdrawn, so that waiting is pointless. */
  boolean isLostToWithdrawal() {
    return isSuspected() && context.cluster.isWithdrawn();
  }

  int getSilentTicks() {
    return silentTicks;
  }

  /** Only a reply ends the silence: an owner that cannot hear this node may still be sending. */
  void handlePacket(LinkHeader header) {
    isOwnerPaused = header.isPaused();
    if (header.acknowledged() > lastAcknowledged
        || header.kind() == LinkHeader.Kind.ACKNOWLEDGEMENT
        || header.kind() == LinkHeader.Kind.GAP) {
      lastAcknowledged = Math.max(lastAcknowledged, header.acknowledged());
      silentTicks = 0;
      lastHeardNanos = context.scheduler.getMonotonicNanos();
      isConnected = true;
    }
  }

  void handleConnectionLost(Peer peer) {
    LinkPath path = stream.getPath();
    if (peer.equals(Objects.requireNonNullElse(path.intermediary(), path.peer()))) {
      isConnected = false;
    }
  }

  void handlePathReply(LinkPath path) {
    if (!path.equals(stream.getPath()) && (path.intermediary() == null || isSuspected())) {
      LOG.info(
          "Reaching {} {}",
          owner.peer(),
          path.intermediary() == null ? "directly" : "through " + path.intermediary());
      context.events.recordEvent(path.intermediary() == null ? "link_direct" : "link_relayed");
      stream.setPath(path);
      stream.sendControl(LinkHeader.Kind.PROBE);
    }
  }

  void handleTick() {
    tickCount++;
    silentTicks++;
    pausedTicks = isOwnerPaused && context.isBucketWorking() ? pausedTicks + 1 : 0;
    stream.handleTick(!isConnected || silentTicks >= KEEPALIVE_TICKS);
    if (tickCount % CHECK_INTERVAL_TICKS != 0) {
      return;
    }
    if (stream.getPath().intermediary() != null) {
      stream.probePath(stream.getPath().withIntermediary(null));
    }
    if (isSuspected()) {
      probeIntermediary();
    }
    if (!isSuspected() && !isOwnerPaused) {
      leaseCheckIntervalTicks = CHECK_INTERVAL_TICKS;
      nextLeaseCheckTick = 0;
    } else if (tickCount >= nextLeaseCheckTick && !context.isPaused()) {
      // While this node is paused too, the bucket is down, and checks would only pile up.
      nextLeaseCheckTick = tickCount + leaseCheckIntervalTicks;
      leaseCheckIntervalTicks =
          Math.min(2 * leaseCheckIntervalTicks, MAX_LEASE_CHECK_INTERVAL_TICKS);
      checkLease();
    }
  }

  private boolean isSuspected() {
    return silentTicks >= (isConnected ? SUSPICION_TICKS : OVERDUE_TICKS);
  }

  private void probeIntermediary() {
    List<Member> candidates =
        context.cluster.getMembers().stream()
            .filter(member -> !context.isLocal(member) && !member.peer().equals(owner.peer()))
            .toList();
    if (!candidates.isEmpty()) {
      Peer intermediary = candidates.get(context.random.nextInt(candidates.size())).peer();
      stream.probePath(stream.getPath().withIntermediary(intermediary));
    }
  }

  private void checkLease() {
    context.cluster.reportUnreachable(owner);
    if (!isCheckingLease) {
      isCheckingLease = true;
      context.cluster.resolveIncarnation(
          owner.incarnation(),
          resolution -> {
            isCheckingLease = false;
            if (resolution instanceof Cluster.Closed) {
              onRevoked.run();
            }
          });
    }
  }
}
