package dev.tenure.core.cluster;

/**
 * When any shard of a node last had a lookup that an heir may serve (R22). One shard has only a few
 * objects of each log, so the gaps between their requests do not show that the clients have
 * returned.
 *
 * <p>Thread: any shard. Of two concurrent updates either may remain.
 */
public final class InheritanceActivity {
  private volatile long lastRequestNanos;
  private volatile long lastBacklogNanos;

  public void recordRequest(long nowNanos) {
    lastRequestNanos = nowNanos;
  }

  /** Records lookups that wait for a busy node or bucket, which count as requests too. */
  public void recordBacklog(long nowNanos) {
    lastRequestNanos = nowNanos;
    lastBacklogNanos = nowNanos;
  }

  public long getLastRequestNanos() {
    return lastRequestNanos;
  }

  public long getLastBacklogNanos() {
    return lastBacklogNanos;
  }
}
