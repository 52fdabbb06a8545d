package dev.tenure.core.object.actor;

import dev.tenure.core.memory.ChargedQueue;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.model.InvariantViolationException;
import dev.tenure.core.monitoring.Stage;
import dev.tenure.core.object.turn.Effect;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds an object's output until it may leave (R2).
 *
 * <p>Invariant: batches are released in the order of their turns, so each also waits for every
 * earlier write. A batch with a record waits for its commit, which proves, as a barrier would, that
 * the log was not sealed when its requests arrived. Any other batch waits for a barrier.
 *
 * <p>Thread: the shard.
 */
final class OutputGate {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutputGate.class);
  private static final long NO_OFFSET = -1;
  private static final long NO_TURN = Long.MIN_VALUE;
  private static final int EFFECT_OVERHEAD_BYTES = 64;

  private final Actor actor;
  private final ActorHost host;
  private final long maxHeldBytes;

  private final ChargedQueue<Batch> batches;
  private long requiredOffset = NO_OFFSET;
  private @Nullable Runnable onEmpty;

  /** The effects of one turn. {@code threshold} is a log offset or a barrier id. */
  final class Batch {
    private final List<Effect> effects;
    private final boolean waitsForBarrier;
    private final long threshold;
    private long byteCount;
    private @Nullable Runnable releaseTask;
    private boolean isOpen;
    private long turnEndNanos = NO_TURN;

    private Batch(List<Effect> effects, boolean waitsForBarrier, long threshold) {
      this.effects = effects;
      this.waitsForBarrier = waitsForBarrier;
      this.threshold = threshold;
    }

    boolean waitsForBarrier() {
      return waitsForBarrier;
    }

    long getThreshold() {
      return threshold;
    }

    Actor getActor() {
      return actor;
    }

    void open(long nowNanos) {
      if (turnEndNanos != NO_TURN) {
        actor.getMeter().recordStage(Stage.COMMIT, nowNanos - turnEndNanos, nowNanos);
        host.getSessionContext()
            .stage()
            .getPacer()
            .recordCommitDelay(nowNanos - turnEndNanos, nowNanos);
      }
      isOpen = true;
      releaseOpenBatches();
    }

    private void releaseReservations() {
      if (releaseTask != null) {
        releaseTask.run();
      }
    }
  }

  OutputGate(Actor actor, ActorHost host) {
    this.actor = actor;
    this.host = host;
    this.batches =
        new ChargedQueue<>(
            host.getContext().memory(),
            _ -> MemoryPurpose.OUTPUT,
            batch -> batch.byteCount,
            difference -> host.countGatedOutput(Math.abs(difference), Long.signum(difference)));
    this.maxHeldBytes = host.getConfig().maxMailboxBytes();
  }

  /** Appends the records among {@code effects}, and queues all of them. */
  void submit(List<Effect> effects, long payloadBytes) {
    submit(effects, payloadBytes, NO_TURN);
  }

  /** Also times the wait of a turn that ended at {@code turnEndNanos}. */
  void submit(List<Effect> effects, long payloadBytes, long turnEndNanos) {
    if (effects.isEmpty()) {
      return;
    }
    requiredOffset = NO_OFFSET;
    for (int index = 0; index < effects.size(); index++) {
      effects.get(index).prepare(actor);
    }
    Batch batch =
        requiredOffset == NO_OFFSET
            ? new Batch(effects, true, actor.getOwned().getLog().startBarrier())
            : new Batch(effects, false, requiredOffset);
    batch.byteCount = payloadBytes + (long) effects.size() * EFFECT_OVERHEAD_BYTES;
    batch.turnEndNanos = turnEndNanos;
    batches.addLast(batch);
    host.addToGateQueue(batch);
  }

  /** Runs {@code releaseTask} when the latest batch has left or is discarded. */
  void runAfterLastBatch(Runnable releaseTask) {
    if (batches.isEmpty() || batches.getLast().releaseTask != null) {
      releaseTask.run();
    } else {
      batches.getLast().releaseTask = releaseTask;
    }
  }

  /** Makes the batch that is being submitted wait for {@code offset}. */
  void requireCommit(long offset) {
    requiredOffset = offset;
    host.getCounters().writeTotal++;
  }

  /** Reads take no log capacity, so this is what stops them while no barrier completes. */
  boolean isFull() {
    return batches.getByteCount() > maxHeldBytes;
  }

  int getBatchCount() {
    return batches.size();
  }

  boolean isEmpty() {
    return batches.isEmpty();
  }

  void runWhenEmpty(Runnable task) {
    onEmpty = task;
    releaseOpenBatches();
  }

  void discard() {
    batches.drain(Batch::releaseReservations);
    onEmpty = null;
  }

  /** An effect may stop the object, so its batch stays queued until all of them have run. */
  private void releaseOpenBatches() {
    while (!batches.isEmpty() && batches.getFirst().isOpen) {
      Batch batch = batches.getFirst();
      batch.isOpen = false;
      for (int index = 0; index < batch.effects.size(); index++) {
        releaseEffect(batch.effects.get(index));
      }
      boolean wasFull = isFull();
      if (!batches.isEmpty()) {
        batches.removeFirst().releaseReservations();
      }
      if (wasFull) {
        actor.getRunner().requestTurn();
      }
    }

    Runnable task = onEmpty;
    if (task != null && batches.isEmpty()) {
      onEmpty = null;
      task.run();
    }
  }

  /**
   * After an exception, a socket may lack a frame and the actor a step. The sockets therefore
   * connect again, to a new activation. The node still halts for a violated invariant, an error of
   * the JVM, and an effect that was stopping the object, since that cannot be done again.
   */
  private void releaseEffect(Effect effect) {
    boolean wasStopping = actor.isStopping();
    try {
      effect.release(actor);
    } catch (RuntimeException e) {
      if (e instanceof InvariantViolationException || actor.isStopping() != wasStopping) {
        throw e;
      }
      String message = "host code failed in the output of " + actor.getOwned().getId();
      LOGGER.error(message, e);
      actor.recordEvent("host_code_failed");
      actor.getSessions().failAll(HostError.of(ErrorCode.INTERNAL_ERROR, message));
      actor.getOwned().release();
    }
  }
}
