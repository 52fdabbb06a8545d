package dev.tenure.core.storage.head;

import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Stores owners' witnesses in the background (R18), and of those that wait for one object, only
 * their merge.
 *
 * <p>Thread: the event loop.
 */
public final class WitnessQueue {
  /** For the node. */
  private static final int MAX_CONCURRENT_WRITES = 64;

  private static final long TRANSFER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private final NodeContext node;
  private final TaskLimiter limiter;
  private final Map<ObjectKey, QueuedWitness> queuedWitnesses = new HashMap<>();

  /** The latest write of each object, while it is queued or running. */
  private final Map<ObjectKey, Pending<Boolean>> pendingWrites = new HashMap<>();

  private record QueuedWitness(HeadWitness witness, Pending<Boolean> isStored) {}

  public WitnessQueue(NodeContext node) {
    this.node = node;
    limiter = new TaskLimiter(node.getShardShare(MAX_CONCURRENT_WRITES));
  }

  /** {@code callback} gets false if the bucket's witness has a later epoch. */
  void queueWitness(ObjectKey objectKey, HeadWitness witness, Consumer<Boolean> callback) {
    QueuedWitness queued = queuedWitnesses.get(objectKey);
    Pending<Boolean> isStored = queued == null ? new Pending<>() : queued.isStored();
    isStored.await(callback);
    HeadWitness merged = queued == null ? witness : witness.mergeWith(queued.witness());
    queuedWitnesses.put(objectKey, new QueuedWitness(merged, isStored));
    if (queued != null) {
      return;
    }
    pendingWrites.put(objectKey, isStored);
    limiter.submit(
        onEnded ->
            new WitnessWriter(node.backgroundBucket(), objectKey)
                .raiseWitness(
                    Objects.requireNonNull(queuedWitnesses.remove(objectKey)).witness(),
                    _ -> false,
                    isLatestEpoch -> {
                      pendingWrites.remove(objectKey, isStored);
                      isStored.complete(isLatestEpoch);
                      onEnded.run();
                    }));
  }

  /**
   * Stores the witness of a transfer (R19) after a delay, because it would fail the CAS that the
   * target waits for.
   */
  void queueTransfer(ObjectKey objectKey, Head head, long senderEpoch, Runnable onResolved) {
    var isStored = new Pending<Boolean>();
    pendingWrites.put(objectKey, isStored);
    isStored.await(_ -> pendingWrites.remove(objectKey, isStored));
    isStored.await(_ -> onResolved.run());
    var writer = new WitnessWriter(node.backgroundBucket(), objectKey);
    Consumer<Runnable> confirm =
        onEnded -> {
          isStored.await(_ -> onEnded.run());
          writer.confirmHead(head, senderEpoch, writer.readVersion(), isStored::complete);
        };
    node.scheduler().schedule(TRANSFER_DELAY_NANOS, () -> limiter.submit(confirm));
  }

  /** Runs {@code onStored} once the bucket has the latest witness that was queued here. */
  void waitForWitness(ObjectKey objectKey, Runnable onStored) {
    Pending<Boolean> isStored = pendingWrites.get(objectKey);
    if (isStored == null) {
      onStored.run();
    } else {
      isStored.await(_ -> onStored.run());
    }
  }

  public boolean isBusy() {
    return !pendingWrites.isEmpty();
  }
}
