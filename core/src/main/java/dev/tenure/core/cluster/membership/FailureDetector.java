package dev.tenure.core.cluster.membership;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Peer;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.PeerNetwork;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Judges heartbeats (R5). Silence counts only while this process itself was running, and each peer
 * has a timeout that follows the gaps between its replies.
 *
 * <p>Thread: the log's loop.
 */
public final class FailureDetector {

  /**
   * A first heartbeat needs a connection and a TLS handshake, perhaps in a JVM that just started.
   */
  private static final int FIRST_REPLY_TIMEOUT_FACTOR = 3;

  /** The heartbeats of one peer, and the timeout that they have led to. */
  public final class Watch implements Cancellable {
    private final Peer peer;
    private final PeerNetwork.Watch heartbeats;
    private final SilenceTimeout timeout;

    private Watch(Peer peer, SilenceTimeout timeout) {
      this.peer = peer;
      this.heartbeats = network.watch(peer);
      this.timeout = timeout;
    }

    public boolean hasReplied() {
      return heartbeats.hasReplied();
    }

    public boolean isRefused() {
      return heartbeats.isRefused();
    }

    public boolean isAuthorizationPending() {
      return heartbeats.isAuthorizationPending();
    }

    /** Returns the current timeout as a multiple of the initial one. */
    public double getTimeoutCount() {
      return timeout.getNanos() / context.config().suspicionTimeout().toNanos();
    }

    @Override
    public void cancel() {
      watches.remove(this);
      heartbeats.cancel();
    }
  }

  private final ClusterContext context;
  private final PeerNetwork network;
  private final Set<Watch> watches = new LinkedHashSet<>();
  private @Nullable Member lastRevoked;
  private long lastTickNanos;
  private long runningSinceNanos;

  public FailureDetector(ClusterContext context, PeerNetwork network) {
    this.context = context;
    this.network = network;
    this.lastTickNanos = context.getNowNanos();
    this.runningSinceNanos = lastTickNanos;
  }

  public Watch watch(Peer peer) {
    SilenceTimeout timeout =
        watches.stream()
            .filter(other -> other.peer.equals(peer))
            .map(other -> other.timeout)
            .findFirst()
            .orElseGet(
                () ->
                    new SilenceTimeout(
                        context.config().suspicionTimeout().toNanos(), context.getNowNanos()));
    var watch = new Watch(peer, timeout);
    watches.add(watch);
    return watch;
  }

  public void tick() {
    long nowNanos = context.getNowNanos();
    if (getRunningNanos() == 0) {
      runningSinceNanos = nowNanos;
    }
    lastTickNanos = nowNanos;
    watches.forEach(
        watch ->
            watch.timeout.addSample(
                watch.heartbeats.getSilenceNanos(),
                watch.heartbeats.getRoundTripNanos(),
                nowNanos));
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
    }
  }

  /** Whether the peer refuses connections, or has been silent for {@code timeoutCount} timeouts. */
  public boolean isLost(Watch watch, double timeoutCount) {
    long silenceNanos = watch.heartbeats.getSilenceNanos();
    return watch.isRefused()
        || (watch.hasReplied()
            ? Math.min(silenceNanos, getRunningNanos()) > watch.timeout.getNanos() * timeoutCount
            : hasTimedOut(silenceNanos, FIRST_REPLY_TIMEOUT_FACTOR));
  }

  /** Whether this process watches {@code peer}, and has lost it for one timeout. */
  public boolean isLost(Peer peer) {
    return watches.stream().anyMatch(watch -> watch.peer.equals(peer) && isLost(watch, 1));
  }

  /**
   * Whether {@code elapsedNanos}, less any stall of this process, is over that many initial
   * timeouts.
   */
  public boolean hasTimedOut(long elapsedNanos, double timeoutCount) {
    return Math.min(elapsedNanos, getRunningNanos())
        > context.config().suspicionTimeout().toNanos() * timeoutCount;
  }

  private long getRunningNanos() {
    long nowNanos = context.getNowNanos();
    long maxGapNanos =
        ClusterContext.TICK_NANOS + context.config().suspicionTimeout().toNanos() / 2;
    return nowNanos - lastTickNanos > maxGapNanos ? 0 : nowNanos - runningSinceNanos;
  }
}
