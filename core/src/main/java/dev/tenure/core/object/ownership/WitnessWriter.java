package dev.tenure.core.object.ownership;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.cluster.EnabledFormat;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Stores the witnesses of confirmed heads in the background (R18). Of those that wait for one
 * object, only the latest is stored.
 *
 * <p>Thread: the event loop.
 */
public final class WitnessWriter {
  /** For the node. */
  private static final int MAX_CONCURRENT_WRITES = 64;

  private final BucketClient bucket;
  private final EnabledFormat enabledFormat;
  private final TaskLimiter limiter;
  private final Map<ObjectKey, HeadWitness> queuedWitnesses = new HashMap<>();
  private int pendingCount;

  WitnessWriter(NodeContext node) {
    bucket = node.backgroundBucket();
    enabledFormat = node.enabledFormat();
    limiter = new TaskLimiter(node.getShardShare(MAX_CONCURRENT_WRITES));
  }

  public void recordHead(ObjectKey objectKey, Head head) {
    if (queuedWitnesses.put(objectKey, HeadWitness.of(head)) != null) {
      return;
    }
    pendingCount++;
    limiter.submit(
        onEnded ->
            Objects.requireNonNull(queuedWitnesses.remove(objectKey))
                .store(
                    bucket,
                    objectKey,
                    enabledFormat.getVersion(),
                    () -> {
                      pendingCount--;
                      onEnded.run();
                    }));
  }

  public boolean isBusy() {
    return pendingCount > 0;
  }
}
