package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.model.Peer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The other follower's answers during one period in which this follower has lost the owner (R5).
 *
 * <p>A slow first answer shows that the silence may be the network's. TCP backs off exponentially,
 * so after a stall the owner's connection can take about as long again to resume, and a
 * confirmation of silence counts only after that.
 *
 * <p>Thread: the log's loop.
 */
final class Suspicion {
  /** The timeout of a request, and the lifetime of a confirmation. */
  static final long CONFIRMATION_NANOS = 5 * ClusterContext.TICK_NANOS;

  /** Below TCP's shortest retransmission timeout of 200 ms. */
  private static final long SLOW_ANSWER_NANOS = 3 * ClusterContext.TICK_NANOS / 2;

  private final ClusterContext cluster;
  private final long startNanos;
  private @Nullable Peer answeringFollower;
  private long confirmedUntilNanos;
  private long postponedUntilNanos;

  Suspicion(ClusterContext cluster) {
    this.cluster = cluster;
    this.startNanos = cluster.getNowNanos();
  }

  void recordAnswer(Peer follower, boolean isConfirmed) {
    long nowNanos = cluster.getNowNanos();
    if (answeringFollower == null) {
      long answerNanos = nowNanos - startNanos;
      long delayNanos =
          Math.min(2 * answerNanos, 2 * cluster.config().suspicionTimeout().toNanos());
      postponedUntilNanos = nowNanos + (answerNanos > SLOW_ANSWER_NANOS ? delayNanos : 0);
      if (answerNanos > SLOW_ANSWER_NANOS) {
        cluster.events().recordEvent("suspicion_answered_slowly");
      }
    }
    answeringFollower = follower;
    confirmedUntilNanos = nowNanos + (isConfirmed ? CONFIRMATION_NANOS : 0);
  }

  /** Whether one of {@code followers} has confirmed recently. A refusal is never postponed. */
  boolean isConfirmed(List<Peer> followers, boolean isOwnerRefusing) {
    long nowNanos = cluster.getNowNanos();
    return answeringFollower != null
        && followers.contains(answeringFollower)
        && confirmedUntilNanos - nowNanos > 0
        && (isOwnerRefusing || nowNanos - postponedUntilNanos >= 0);
  }
}
