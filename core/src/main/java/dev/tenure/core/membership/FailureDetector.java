package dev.tenure.core.membership;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Peer;
import dev.tenure.core.port.PeerNetwork;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Judges heartbeats (R5). Silence counts only while this process itself was running, and the
 * timeout is longer for a while after a false suspicion.
 *
 * <p>Thread: the loop.
 */
public final class FailureDetector {
  private static final double MAX_TIMEOUT_FACTOR = 1.6;

  /**
   * A first heartbeat needs a connection and a TLS handshake, perhaps in a JVM that just started.
   */
  private static final int FIRST_REPLY_TIMEOUT_FACTOR = 3;

  private final ClusterContext context;
  private final PeerNetwork network;
  private @Nullable Member lastRevoked;
  private long lastTickNanos;
  private long runningSinceNanos;
  private long lastFalseSuspicionNanos;
  private double timeoutFactor = 1;

  public FailureDetector(ClusterContext context, PeerNetwork network) {
    this.context = context;
    this.network = network;
    this.lastTickNanos = context.getNowNanos();
    this.runningSinceNanos = lastTickNanos;
  }

  public PeerNetwork.Watch watch(Peer peer) {
    return network.watch(peer);
  }

  public void tick() {
    long nowNanos = context.getNowNanos();
    if (getRunningNanos() == 0) {
      runningSinceNanos = nowNanos;
    }
    lastTickNanos = nowNanos;
    if (nowNanos - lastFalseSuspicionNanos > 4 * context.config().getLeaseNanos()) {
      timeoutFactor = 1;
    }
  }

  public void recordRevocation(Member member) {
    lastRevoked = member;
  }

  /**
   * A revoked process that returns with a new incarnation was alive, so the suspicion was false.
   */
  public void handleMembersChanged(List<Member> members) {
    Member revoked = lastRevoked;
    if (revoked != null
        && !revoked.peer().equals(context.localPeer())
        && members.stream()
            .anyMatch(member -> member.peer().equals(revoked.peer()) && !member.equals(revoked))) {
      lastRevoked = null;
      context.events().recordEvent("false_suspicion");
      lastFalseSuspicionNanos = context.getNowNanos();
      timeoutFactor = Math.min(MAX_TIMEOUT_FACTOR, timeoutFactor * 1.25);
    }
  }

  /** Whether the peer refuses connections, or has been silent for {@code timeoutCount} timeouts. */
  public boolean isLost(PeerNetwork.Watch watch, double timeoutCount) {
    double count = watch.hasReplied() ? timeoutCount : FIRST_REPLY_TIMEOUT_FACTOR;
    return watch.isRefused() || hasTimedOut(watch.getSilenceNanos(), count);
  }

  /** Whether {@code elapsedNanos}, less any stall of this process, is over that many timeouts. */
  public boolean hasTimedOut(long elapsedNanos, double timeoutCount) {
    return Math.min(elapsedNanos, getRunningNanos())
        > context.config().suspicionTimeout().toNanos() * timeoutFactor * timeoutCount;
  }

  private long getRunningNanos() {
    long nowNanos = context.getNowNanos();
    long maxGapNanos =
        ClusterContext.TICK_NANOS + context.config().suspicionTimeout().toNanos() / 2;
    return nowNanos - lastTickNanos > maxGapNanos ? 0 : nowNanos - runningSinceNanos;
  }
}
