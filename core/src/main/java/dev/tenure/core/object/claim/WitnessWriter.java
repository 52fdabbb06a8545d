package dev.tenure.core.object.claim;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.model.IncarnationId;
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
import org.jspecify.annotations.Nullable;

/**
 * Stores witnesses in the background (R18), and of those that wait for one object, only their
 * merge. {@link HeadReplacer} stores those that an epoch waits for.
 *
 * <p>Thread: the event loop.
 */
public final class WitnessWriter {
  /** For the node. */
  private static final int MAX_CONCURRENT_WRITES = 64;

  private static final long TRANSFER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private final NodeContext node;
  private final TaskLimiter limiter;
  private final Map<ObjectKey, QueuedWitness> queuedWitnesses = new HashMap<>();

  /** The latest write of each object, while it is queued or running. */
  private final Map<ObjectKey, Pending<Boolean>> pendingWrites = new HashMap<>();

  private record QueuedWitness(HeadWitness witness, Pending<Boolean> isStored) {}

  WitnessWriter(NodeContext node) {
    this.node = node;
    limiter = new TaskLimiter(node.getShardShare(MAX_CONCURRENT_WRITES));
  }

  /** A log may give up the records of {@code head} only after {@code onStored} (R18). */
  public void recordHead(ObjectKey objectKey, Head head, Runnable onStored) {
    recordWitness(objectKey, HeadWitness.of(head), _ -> onStored.run());
  }

  /** {@code callback} gets false if the bucket's witness has a later epoch. */
  void recordWitness(ObjectKey objectKey, HeadWitness witness, Consumer<Boolean> callback) {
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
            storeWitness(
                objectKey,
                Objects.requireNonNull(queuedWitnesses.remove(objectKey)).witness(),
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
  void recordTransfer(ObjectKey objectKey, Head head, long senderEpoch, Runnable onResolved) {
    var isStored = new Pending<Boolean>();
    pendingWrites.put(objectKey, isStored);
    isStored.await(_ -> pendingWrites.remove(objectKey, isStored));
    isStored.await(_ -> onResolved.run());
    BucketClient bucket = node.backgroundBucket();
    Consumer<Runnable> confirm =
        onEnded -> {
          isStored.await(_ -> onEnded.run());
          bucket.get(
              HeadWitness.PREFIX + objectKey,
              found ->
                  HeadWitness.confirmHead(
                      bucket, objectKey, found, head, senderEpoch, isStored::complete));
        };
    node.scheduler().schedule(TRANSFER_DELAY_NANOS, () -> limiter.submit(confirm));
  }

  /** Runs {@code onStored} once the bucket has the latest witness that was recorded here. */
  public void waitForWitness(ObjectKey objectKey, Runnable onStored) {
    Pending<Boolean> isStored = pendingWrites.get(objectKey);
    if (isStored == null) {
      onStored.run();
    } else {
      isStored.await(_ -> onStored.run());
    }
  }

  /** Tells the commands that no member runs the damaged object of {@code witness}. */
  public void recordOwnerless(
      ObjectKey objectKey, ObjectId id, HeadWitness witness, Runnable onStored) {
    storeWitness(objectKey, witness.markOwnerless(id), _ -> onStored.run());
  }

  /** Makes a head count as damaged if it lacks the committed write at {@code position}. */
  void recordMissingWrite(
      ObjectKey objectKey, Position position, @Nullable IncarnationId writer, Runnable onStored) {
    HeadWitness.read(
        node.backgroundBucket(),
        objectKey,
        witness ->
            storeWitness(objectKey, witness.extendTo(position, writer), _ -> onStored.run()));
  }

  private void storeWitness(ObjectKey objectKey, HeadWitness witness, Consumer<Boolean> callback) {
    witness.store(node.backgroundBucket(), objectKey, callback);
  }

  public boolean isBusy() {
    return !pendingWrites.isEmpty();
  }
}
