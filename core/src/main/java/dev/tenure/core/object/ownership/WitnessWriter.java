package dev.tenure.core.object.ownership;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes all of a node's writes of witnesses (R18). Those of confirmed heads are stored in the
 * background, and of those that wait for one object, only their merge.
 *
 * <p>Thread: the event loop.
 */
public final class WitnessWriter {
  /** For the node. */
  private static final int MAX_CONCURRENT_WRITES = 64;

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

  /** Runs {@code onStored} once the bucket has the latest witness that was recorded here. */
  void waitForWitness(ObjectKey objectKey, Runnable onStored) {
    Pending<Boolean> isStored = pendingWrites.get(objectKey);
    if (isStored == null) {
      onStored.run();
    } else {
      isStored.await(_ -> onStored.run());
    }
  }

  /** Like {@link #confirmHead}, for a head that another node has written. */
  public void confirmClaim(ObjectKey objectKey, Head head, Runnable onDone) {
    confirmHead(objectKey, prefetchWitness(objectKey, null), head, _ -> onDone.run());
  }

  /**
   * Reads the witness beside the CAS of a claim, so that {@link #confirmHead} adds one round trip.
   *
   * @param known the result of an earlier read, if any
   */
  Pending<Optional<Bucket.Found>> prefetchWitness(
      ObjectKey objectKey, @Nullable HeadWitness known) {
    var found = new Pending<Optional<Bucket.Found>>();
    if (HeadWitness.ABSENT.equals(known)) {
      found.complete(Optional.empty());
    } else {
      node.objectBucket().get(HeadWitness.PREFIX + objectKey, found::complete);
    }
    return found;
  }

  /** Runs {@link HeadWitness#confirmHead} at once, because clients wait. */
  void confirmHead(
      ObjectKey objectKey,
      Pending<Optional<Bucket.Found>> prefetched,
      Head head,
      Consumer<Boolean> callback) {
    prefetched.await(
        found ->
            HeadWitness.confirmHead(
                node.objectBucket(),
                objectKey,
                node.enabledFormat().getVersion(),
                found,
                head,
                callback));
  }

  /** Tells the commands that no member runs the damaged object of {@code witness}. */
  void recordOwnerless(ObjectKey objectKey, ObjectId id, HeadWitness witness, Runnable onStored) {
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
    witness.store(node.backgroundBucket(), objectKey, node.enabledFormat().getVersion(), callback);
  }

  public boolean isBusy() {
    return !pendingWrites.isEmpty();
  }
}
