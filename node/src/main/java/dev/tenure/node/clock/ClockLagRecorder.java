package dev.tenure.node.clock;

import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterContext;
import java.util.concurrent.TimeUnit;

/**
 * Stores a {@link ClockLag} while the node's stamps are behind the store's clock. Those stamps
 * outlive the error, and nothing else then shows that their writes are recent.
 *
 * <p>Thread: the log's loop.
 */
public final class ClockLagRecorder {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ClusterContext context;
  private final NodeClock clock;
  private ClockLag recordedLag = new ClockLag(0, 0);

  public ClockLagRecorder(ClusterContext context, NodeClock clock) {
    this.context = context;
    this.clock = clock;
  }

  public void start() {
    clock.findLag().filter(lag -> !recordedLag.includes(lag)).ifPresent(this::storeLag);
    context.scheduler().schedule(INTERVAL_NANOS, this::start);
  }

  private void storeLag(ClockLag lag) {
    recordedLag = lag;
    new ConditionalWriter(context.cleanupBucket())
        .createOrRepair(lag.getKey(), Json.encode(lag), _ -> {});
  }
}
