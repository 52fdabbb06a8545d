package dev.tenure.core.object.turn;

import dev.tenure.api.Pending;
import dev.tenure.api.ResponseStream;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.session.endpoint.BodyStream;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Limits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The streamed response of a Java object.
 *
 * <p>Invariant: every change of the stream is an output of a transaction, so it passes the output
 * gate. Thread: a turn calls {@link ResponseStream}, any calls {@link BodyStream.Producer}, and the
 * shard owns {@code waiters}.
 */
final class HostedResponseStream implements ResponseStream, BodyStream.Producer {
  private static final int MAX_BACKLOG_BYTES = 16 << 20;

  /** No client may be behind while responses hold more than this part of the budget. */
  private static final int BUDGET_DIVISOR = 4;

  private final ObjectRuntime runtime;
  private final BodyStream stream;
  private final List<PendingResult<Integer>> waiters = new ArrayList<>(1);

  /** Set by the first wait. */
  private volatile @Nullable ActorHandle waitingActor;

  HostedResponseStream(ObjectRuntime runtime, long length) {
    this.runtime = runtime;
    stream = new BodyStream(runtime.getMemory().getBudget(), MemoryPurpose.RESPONSE, length, this);
  }

  BodyStream getStream() {
    return stream;
  }

  @Override
  public void write(byte[] bytes) {
    Bytes.checkSize("the chunk", bytes.length, Limits.MAX_MESSAGE_BYTES);
    HandlerTransaction transaction = runtime.getTransaction();
    if (stream.isWritable()) {
      transaction.reserveOutput(bytes.length);
      byte[] copy = bytes.clone();
      transaction.addOutput(actor -> writeChunk(actor, copy), copy.length);
    }
  }

  private void writeChunk(ActorHandle actor, byte[] chunk) {
    MemoryBudget budget = actor.getMemory().getBudget();
    long backlogBytes = -stream.getCreditBytes();
    boolean isMemoryShort =
        backlogBytes > BodyStream.MIN_WINDOW_BYTES
            && budget.getUsedBytes(MemoryPurpose.RESPONSE)
                > budget.getLimitBytes() / BUDGET_DIVISOR;
    if (stream.isWritable() && (backlogBytes >= MAX_BACKLOG_BYTES || isMemoryShort)) {
      actor.recordEvent("slow_reader_dropped");
      stream.abort("the client is %d bytes behind".formatted(backlogBytes));
    } else {
      stream.write(chunk);
    }
  }

  @Override
  public Pending<Integer> awaitCapacity() {
    return PendingResult.start(
        runtime,
        0,
        (actor, waiter) -> {
          waitingActor = actor;
          waiters.add(waiter);
          resumeWaiters(actor);
        });
  }

  private void resumeWaiters(ActorHandle actor) {
    int creditBytes = Math.clamp(stream.getCreditBytes(), 0, BodyStream.MAX_WINDOW_BYTES);
    if (!stream.isWritable()) {
      String reason = stream.findFailure();
      String message = reason == null ? "the response is complete" : reason;
      waiters.forEach(waiter -> waiter.fail(actor, HostError.of(ErrorCode.UNAVAILABLE, message)));
      waiters.clear();
    } else if (creditBytes > 0) {
      var empty = new Reservation(actor.getMemory().getBudget(), MemoryPurpose.REPLY);
      waiters.forEach(waiter -> waiter.succeed(actor, () -> creditBytes, empty));
      waiters.clear();
    }
  }

  @Override
  public void end() {
    runtime
        .getTransaction()
        .addOutput(
            actor -> {
              stream.end();
              resumeWaiters(actor);
            },
            0);
  }

  @Override
  public void abort() {
    runtime.getTransaction().addOutput(_ -> stream.fail("the object has aborted the response"), 0);
  }

  @Override
  public boolean isOpen() {
    return stream.isWritable();
  }

  @Override
  public void handleCredit(int byteCount) {
    scheduleWaiters();
  }

  @Override
  public void handleCancel(String reason) {
    scheduleWaiters();
  }

  private void scheduleWaiters() {
    ActorHandle actor = waitingActor;
    if (actor != null) {
      actor.getScheduler().execute(() -> resumeWaiters(actor));
    }
  }
}
