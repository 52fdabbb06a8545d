package dev.tenure.core.object.ownership;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes all of a node's writes of witnesses (R18). Those of confirmed heads are stored in the
 * background, and of those that wait for one object, only the latest.
 *
 * <p>Thread: the event loop.
 */
public final class WitnessWriter {
  /** For the node. */
  private static final int MAX_CONCURRENT_WRITES = 64;

  private final NodeContext node;
  private final TaskLimiter limiter;
  private final Map<ObjectKey, HeadWitness> queuedWitnesses = new HashMap<>();
  private int pendingCount;

  WitnessWriter(NodeContext node) {
    this.node = node;
    limiter = new TaskLimiter(node.getShardShare(MAX_CONCURRENT_WRITES));
  }

  public void recordHead(ObjectKey objectKey, Head head) {
    if (queuedWitnesses.put(objectKey, HeadWitness.of(head)) != null) {
      return;
    }
    pendingCount++;
    limiter.submit(
        onEnded ->
            storeWitness(
                objectKey,
                Objects.requireNonNull(queuedWitnesses.remove(objectKey)),
                () -> {
                  pendingCount--;
                  onEnded.run();
                }));
  }

  /** Stores the witness of a claim at once, because its clients wait. */
  void recordClaim(ObjectKey objectKey, Head head, HeadWitness previous, Runnable onStored) {
    int format = node.enabledFormat().getVersion();
    if (previous.equals(HeadWitness.ABSENT)) {
      HeadWitness.of(head).create(node.objectBucket(), objectKey, format, onStored);
    } else {
      HeadWitness.of(head).store(node.objectBucket(), objectKey, format, onStored);
    }
  }

  /** Tells the commands that no member runs the damaged object of {@code witness}. */
  void recordOwnerless(ObjectKey objectKey, ObjectId id, HeadWitness witness, Runnable onStored) {
    storeWitness(objectKey, witness.markOwnerless(id), onStored);
  }

  /** Makes a head count as damaged if it lacks the committed write at {@code position}. */
  void recordMissingWrite(
      ObjectKey objectKey, Position position, @Nullable IncarnationId writer, Runnable onStored) {
    HeadWitness.read(
        node.backgroundBucket(),
        objectKey,
        witness -> storeWitness(objectKey, witness.extendTo(position, writer), onStored));
  }

  private void storeWitness(ObjectKey objectKey, HeadWitness witness, Runnable onStored) {
    witness.store(node.backgroundBucket(), objectKey, node.enabledFormat().getVersion(), onStored);
  }

  public boolean isBusy() {
    return pendingCount > 0;
  }
}
