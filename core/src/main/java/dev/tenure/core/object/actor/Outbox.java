package dev.tenure.core.object.actor;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.monitoring.TypeStatistics;
import dev.tenure.core.object.model.DeliveryReceipt;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.object.turn.ActorHandle;
import dev.tenure.core.object.turn.DeliveryWork;
import dev.tenure.core.object.turn.HostWork;
import dev.tenure.core.object.turn.Work;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers an object's committed outbox entries, and starts its tasks.
 *
 * <p>Invariant: a target has one batch in flight, which starts at its oldest unacknowledged
 * message. With the receiver's record of the last message that it applied, that gives once and in
 * order, also when two epochs of the sender overlap.
 *
 * <p>Thread: the shard.
 */
final class Outbox {
  private static final Logger LOGGER = LoggerFactory.getLogger(Outbox.class);
  private static final int MAX_CALL_COUNT = 32;

  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  /** Charged at once, in addition to {@link #getByteCount}, which its object counts later. */
  private static final int ENTRY_OBJECT_BYTES = 192;

  private static final int TARGET_BYTES = 512;

  /** An outbox may always hold this many small reservations' worth of entries. */
  private static final int ASSURED_SMALL_COUNT = 8;

  /** Beyond that, each target may hold one message, or several of about this total size. */
  private static final int ASSURED_TARGET_BYTES = 16 << 10;

  private static final long REFILL_NANOS = 100_000_000;

  /** Each target has its own phase, which spreads the deliveries at the end of an outage. */
  private static final long OUTAGE_POLL_NANOS = 8_000_000_000L;

  private static final int FAILURES_BEFORE_WARNING = 5;

  private final ActorHandle actor;
  private final TypeStatistics statistics;
  private final WakeUpTimer wakeUpTimer;
  private final ObjectDefinition definition;
  private final TaskQueue.Pool taskPool;
  private final Consumer<Runnable> betweenTurns;
  private final Map<ObjectId, ArrayDeque<OutboxEntry.Delivery>> queues = new LinkedHashMap<>(2);
  private final TaskLimiter callLimiter = new TaskLimiter(MAX_CALL_COUNT);
  private final DeferredMessages deferred = new DeferredMessages();

  private @Nullable TaskQueue tasks;

  private int callCount;
  private int taskCount;
  private int messageCount;
  private boolean isStopped;
  private long byteCount;
  private long chargedBytes;
  private @Nullable Cancellable refillTimer;

  /** Covers the queued messages while the object hibernates, and is null otherwise. */
  private @Nullable Reservation hibernationMemory;

  Outbox(
      ActorHandle actor,
      TypeStatistics statistics,
      WakeUpTimer wakeUpTimer,
      ObjectDefinition definition,
      TaskQueue.Pool taskPool,
      Consumer<Runnable> betweenTurns) {
    this.betweenTurns = betweenTurns;
    this.actor = actor;
    this.statistics = statistics;
    this.wakeUpTimer = wakeUpTimer;
    this.definition = definition;
    this.taskPool = taskPool;
  }

  /**
   * Takes the entries of a newly activated state, which holds committed writes only. Decoded
   * entries take several times their stored size, which is all that a load reserves. While memory
   * is short, a target's later messages therefore stay in the state until its queue is empty. Later
   * tasks stay there between their attempts.
   */
  void load(StateView state) {
    state.scanOutbox(0).forEachRemaining(entry -> admitEntry(entry, true));
  }

  private void admitEntry(Operation.AddOutboxEntry entry, boolean isLoading) {
    ObjectId target = isLoading || deferred.getCount() > 0 ? OutboxEntry.decodeTarget(entry) : null;
    if (target != null
        && (deferred.containsTarget(target) || (isLoading && !hasCapacity(target, entry)))) {
      deferred.addMessage(target, entry.id());
      addBacklog(1, 0);
    } else if (isLoading
        && target == null
        && (getDeferredTaskCount() > 0 || !hasSharedCapacity())) {
      getOrCreateTasks().getDeferred().addTask(entry.id());
      addBacklog(0, 1);
    } else if (add(entry) instanceof OutboxEntry.Delivery) {
      addBacklog(1, 0);
    } else {
      addBacklog(0, 1);
    }
  }

  private boolean hasCapacity(ObjectId target, Operation.AddOutboxEntry entry) {
    ArrayDeque<OutboxEntry.Delivery> queue = queues.get(target);
    long entryBytes = (long) entry.payload().length + ENTRY_OVERHEAD_BYTES;
    return queue == null || queue.size() * entryBytes < ASSURED_TARGET_BYTES || hasSharedCapacity();
  }

  private boolean hasSharedCapacity() {
    MemoryBudget budget = actor.getMemory().getBudget();
    return byteCount <= ASSURED_SMALL_COUNT * budget.getSmallBytes()
        || !budget.isHalfFull(MemoryPurpose.STATE);
  }

  private void scheduleRefill() {
    if (refillTimer == null) {
      Runnable refill =
          () -> {
            refillTimer = null;
            betweenTurns.accept(this::refillQueues);
          };
      refillTimer = actor.getScheduler().schedule(REFILL_NANOS, refill);
    }
  }

  private void refillQueues() {
    if (isStopped || !deferred.hasDrainedTargets()) {
      return;
    }
    if (hibernationMemory == null) {
      int missingCount = deferred.offerMessages(actor.getOwned().getState(), this::tryAddMessage);
      addBacklog(-missingCount, 0);
    } else {
      // Its turn loads the state.
      actor.enqueue(new HostWork.Marker(_ -> {}));
    }
  }

  private boolean tryAddMessage(ObjectId target, Operation.AddOutboxEntry entry) {
    if (!hasCapacity(target, entry)) {
      return false;
    }
    add(entry);
    chargeDecodedEntries();
    return true;
  }

  void handleCommitted(WriteRecord record) {
    List<Operation> operations = record.operations();
    for (int index = 0; index < operations.size(); index++) {
      if (operations.get(index) instanceof Operation.AddOutboxEntry entry && !actor.isStopping()) {
        admitEntry(entry, false);
      }
    }
  }

  void stop() {
    if (!isStopped) {
      updateCharge(0);
      statistics.addBacklog(-messageCount, -taskCount);
    }
    isStopped = true;
    if (refillTimer != null) {
      refillTimer.cancel();
    }
    endHibernation();
    callLimiter.clear();
    if (tasks != null) {
      tasks.stop();
    }
  }

  /**
   * Keeps only the first batch of each target, whose delivery goes on without the state. The target
   * may be waiting for the memory that this frees. The state must hold no acknowledged entry.
   */
  void startHibernation() {
    for (ArrayDeque<OutboxEntry.Delivery> queue : queues.values()) {
      for (int count = queue.size() - selectBatch(queue).size(); count > 0; count--) {
        OutboxEntry.Delivery dropped = queue.removeLast();
        deferred.addMessage(dropped.target(), dropped.id());
        byteCount -= measureEntry(dropped);
      }
    }
    chargeDecodedEntries();
    hibernationMemory = new Reservation(actor.getMemory().getBudget(), MemoryPurpose.OUTBOX);
    hibernationMemory.resizeTo(byteCount);
  }

  /** Takes the entries that wait in the state, which has been loaded again. */
  void endHibernation() {
    if (hibernationMemory != null) {
      hibernationMemory.release();
      hibernationMemory = null;
      refillQueues();
    }
  }

  /** Returns the size of the decoded entries, unless they have a reservation of their own. */
  long getByteCount() {
    long deferredTaskBytes = tasks == null ? 0 : tasks.getDeferred().getDecodedBytes();
    return hibernationMemory == null ? byteCount + deferredTaskBytes : 0;
  }

  /** A target that is backing off does not keep the object resident; the index wakes it again. */
  boolean isDelivering() {
    return callCount > 0;
  }

  int getMessageCount() {
    return messageCount;
  }

  int getTaskCount() {
    return taskCount;
  }

  private void handleTaskRemoved(OutboxEntry.OutsideTask task) {
    if (!getOrCreateTasks().getDeferred().tryRemoveTask(task)) {
      byteCount -= measureEntry(task);
    }
    addBacklog(0, -1);
  }

  private int getDeferredTaskCount() {
    return tasks == null ? 0 : tasks.getDeferred().getCount();
  }

  private TaskQueue getOrCreateTasks() {
    if (tasks == null) {
      tasks =
          new TaskQueue(
              actor,
              definition,
              taskPool,
              betweenTurns,
              this::handleTaskRemoved,
              missingCount -> addBacklog(0, -missingCount));
    }
    return tasks;
  }

  static long measureEntry(OutboxEntry entry) {
    return MemoryBudget.getArrayBytes(entry.payload().length) + ENTRY_OVERHEAD_BYTES;
  }

  private void addBacklog(int addedMessageCount, int addedTaskCount) {
    messageCount += addedMessageCount;
    taskCount += addedTaskCount;
    if (!isStopped) {
      statistics.addBacklog(addedMessageCount, addedTaskCount);
    }
    chargeDecodedEntries();
  }

  private void chargeDecodedEntries() {
    if (!isStopped) {
      updateCharge(
          (long) (messageCount - deferred.getCount() + taskCount - getDeferredTaskCount())
                  * ENTRY_OBJECT_BYTES
              + (long) queues.size() * TARGET_BYTES);
    }
  }

  /** It counts whole steps, so a small outbox never reaches the budget's shared state. */
  private void updateCharge(long objectBytes) {
    long roundedBytes = objectBytes - objectBytes % MemoryBudget.MAX_SMALL_BYTES;
    if (roundedBytes != chargedBytes) {
      actor.getMemory().getBudget().addBytes(MemoryPurpose.STATE, roundedBytes - chargedBytes);
      chargedBytes = roundedBytes;
    }
  }

  private OutboxEntry add(Operation.AddOutboxEntry stored) {
    OutboxEntry entry = OutboxEntry.decode(stored);
    byteCount += measureEntry(entry);
    switch (entry) {
      case OutboxEntry.OutsideTask task -> getOrCreateTasks().add(task);
      case OutboxEntry.Delivery delivery -> {
        var queue = queues.computeIfAbsent(delivery.target(), _ -> new ArrayDeque<>(2));
        queue.add(delivery);
        if (queue.size() == 1) {
          actor.getScheduler().defer(() -> deliver(delivery.target(), queue, 0));
        }
      }
    }
    return entry;
  }

  private void deliver(ObjectId target, ArrayDeque<OutboxEntry.Delivery> queue, int failureCount) {
    if (actor.isStopping()) {
      return;
    }
    callCount++;
    callLimiter.submit(
        onDone -> {
          List<OutboxEntry.Delivery> batch = selectBatch(queue);
          long batchBytes = batch.stream().mapToLong(delivery -> delivery.payload().length).sum();
          actor
              .getMemory()
              .reserveEventually(
                  MemoryPurpose.DELIVERY,
                  batchBytes,
                  reservation ->
                      sendBatch(
                          target,
                          queue,
                          batch,
                          failureCount,
                          () -> {
                            reservation.release();
                            callCount--;
                            onDone.run();
                          }));
        });
  }

  private void sendBatch(
      ObjectId target,
      ArrayDeque<OutboxEntry.Delivery> queue,
      List<OutboxEntry.Delivery> batch,
      int failureCount,
      Runnable onDone) {

    if (actor.isStopping()) {
      onDone.run();
      return;
    }
    actor.callObject(
        target,
        DeliveryWork.createCall(actor.getOwned(), actor.getFirstEpoch(), batch),
        answer -> {
          onDone.run();
          acknowledge(
              target, queue, DeliveryWork.decodeAppliedCount(answer.body()), answer.position());
        },
        failure -> {
          onDone.run();
          handleFailure(target, queue, failureCount + 1, failure);
        });
  }

  private static List<OutboxEntry.Delivery> selectBatch(ArrayDeque<OutboxEntry.Delivery> queue) {
    var batch = new ArrayList<OutboxEntry.Delivery>();
    long byteCount = 0;
    for (OutboxEntry.Delivery delivery : queue) {
      byteCount += delivery.payload().length;
      if (batch.size() == Work.MAX_COUNT_PER_TURN
          || (byteCount > MAX_BATCH_BYTES && !batch.isEmpty())) {
        break;
      }
      batch.add(delivery);
    }
    return batch;
  }

  private void acknowledge(
      ObjectId target, ArrayDeque<OutboxEntry.Delivery> queue, int count, Position targetPosition) {
    var removals = new Operation[count + 1];
    removals[count] = DeliveryReceipt.createOperation(targetPosition);
    for (int index = 0; index < count; index++) {
      byteCount -= measureEntry(queue.element());
      removals[index] = new Operation.RemoveOutboxEntry(queue.remove().id());
    }
    addBacklog(-count, 0);
    actor.enqueue(new HostWork.OutboxRemoval(removals));
    if (queue.isEmpty()) {
      queues.remove(target);
      if (deferred.containsTarget(target)) {
        deferred.markDrained(target);
        scheduleRefill();
      }
    } else {
      deliver(target, queue, 0);
    }
  }

  /**
   * A self-deleted object is erased, and accepts messages again, only when its outbox is empty. Its
   * messages to another such object, or to itself, are dropped, since the wait could be a cycle.
   */
  private void handleFailure(
      ObjectId target,
      ArrayDeque<OutboxEntry.Delivery> queue,
      int failureCount,
      InvocationResult.Failed failure) {
    if (failure.error().hasCode(ErrorCode.OBJECT_DELETED) && wakeUpTimer.isDeleted()) {
      actor.recordEvent("delivery_dropped");
      acknowledge(
          target,
          queue,
          queue.size(),
          Objects.requireNonNullElse(failure.position(), Position.START));
    } else {
      retry(target, queue, failureCount, failure.error());
    }
  }

  private void retry(
      ObjectId target, ArrayDeque<OutboxEntry.Delivery> queue, int failureCount, HostError error) {

    actor.recordEvent("delivery_retried");
    if (failureCount == FAILURES_BEFORE_WARNING) {
      LOGGER.warn(
          "cannot deliver from {} to {}: {}", actor.getOwned().getId(), target, error.message());
    }
    if (actor.getOwned().getLog().isBucketFailing()) {
      long delayNanos = actor.getConfig().getRetryDelay(failureCount).toNanos();
      retryInOutage(target, queue, failureCount, delayNanos);
    } else {
      actor.scheduleRetry(failureCount, () -> deliver(target, queue, failureCount));
    }
  }

  /** Delivers after {@code delayNanos}, or with a new backoff once the outage has ended. */
  private void retryInOutage(
      ObjectId target, ArrayDeque<OutboxEntry.Delivery> queue, int failureCount, long delayNanos) {
    long stepNanos = Math.min(delayNanos, OUTAGE_POLL_NANOS);
    actor
        .getScheduler()
        .schedule(
            stepNanos,
            () -> {
              if (actor.isStopping() || stepNanos == delayNanos) {
                deliver(target, queue, failureCount);
              } else if (actor.getOwned().getLog().isBucketFailing()) {
                retryInOutage(target, queue, failureCount, delayNanos - stepNanos);
              } else {
                deliver(target, queue, 0);
              }
            });
  }
}
