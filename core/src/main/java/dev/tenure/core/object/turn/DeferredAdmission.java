package dev.tenure.core.object.turn;

import dev.tenure.api.DurableObject;
import dev.tenure.core.memory.ChargedQueue;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.session.Session;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.Limits;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A socket whose admission waits for a continuation, and the input that it has sent meanwhile. See
 * journal/decisions/deferred-admission.md.
 *
 * <p>Invariant: only a turn admits or refuses, also for the timeout and the limits, so the held
 * input runs completely or not at all. The session is neither accepted nor saved before that, so it
 * cannot resume.
 *
 * <p>Thread: a turn. The shard owns {@code heldInput} and {@code timer}, through effects.
 */
final class DeferredAdmission implements HostedConnection.Admission {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_HELD_COUNT = 2 * Limits.MAX_UNCONFIRMED_SENDS;
  private static final long MAX_HELD_BYTES = Limits.MAX_MESSAGE_BYTES;
  private static final int ITEM_OVERHEAD_BYTES = 128;

  private final OpenWork open;
  private int heldCount;
  private long heldBytes;
  private @Nullable ChargedQueue<Work> heldInput;
  private @Nullable Cancellable timer;

  private DeferredAdmission(OpenWork open) {
    this.open = open;
  }

  static DeferredAdmission start(ObjectRuntime runtime, OpenWork open) {
    var admission = new DeferredAdmission(open);
    runtime.emit(new Ungated(admission::startHolding));
    return admission;
  }

  /** Holds {@code input} if {@code session} waits for its admission, and otherwise drops it. */
  static void holdIfPending(ObjectRuntime runtime, Session session, Work input) {
    HostedConnection.Admission admission = runtime.getConnections().findAdmission(session);
    if (admission != null) {
      admission.holdInput(runtime, input);
    }
  }

  @Override
  public boolean hasHeldInput() {
    return heldCount > 0;
  }

  @Override
  public void holdInput(ObjectRuntime runtime, Work input) {
    heldCount++;
    heldBytes += input.getByteCount();
    if (heldCount > MAX_HELD_COUNT || heldBytes > MAX_HELD_BYTES) {
      String message =
          "a socket may send at most %d messages and %d bytes before its admission"
              .formatted(MAX_HELD_COUNT, MAX_HELD_BYTES);
      refuse(runtime, Refusal.of(ErrorCode.OVERLOADED, message));
    } else {
      runtime.emit(new Ungated(_ -> Objects.requireNonNull(heldInput).addLast(input)));
    }
  }

  @Override
  public void runDecision(
      ObjectRuntime runtime, String handlerName, Consumer<DurableObject> decision) {
    HostedConnection connection = runtime.getConnections().find(open.session());
    if (connection != null) {
      HandlerTransaction transaction = runtime.begin(connection.getPrincipal(), false);
      open.runDecision(runtime, transaction, connection, handlerName, decision);
    }
  }

  /** Ends the turn, so that the held input precedes the socket's input in the mailbox. */
  @Override
  public void releaseInput(ObjectRuntime runtime) {
    runtime.getOutput().endTurn();
    runtime.emit(
        new Ungated(
            actor -> {
              actor.enqueueFirst(Objects.requireNonNull(heldInput).toList());
              stopHolding();
            }));
  }

  @Override
  public void refuse(ObjectRuntime runtime, Refusal refusal) {
    HostedConnection connection = runtime.getConnections().find(open.session());
    if (connection == null || connection.isPending()) {
      discardConnection(runtime);
      open.refuse(runtime, refusal);
    }
  }

  @Override
  public void discardConnection(ObjectRuntime runtime) {
    HostedConnection connection = runtime.getConnections().remove(open.session());
    if (connection != null) {
      connection.markRemoved();
    }
    runtime.emit(new Ungated(_ -> stopHolding()));
  }

  private void startHolding(ActorHandle actor) {
    heldInput =
        new ChargedQueue<>(
            actor.getMemory(),
            MemoryPurpose.MAILBOX,
            input -> MemoryBudget.getArrayBytes(input.getByteCount()) + ITEM_OVERHEAD_BYTES);
    timer = actor.getScheduler().schedule(TIMEOUT.toNanos(), () -> actor.enqueue(new Timeout()));
  }

  private void stopHolding() {
    // Both are null if the turn that deferred the admission was abandoned.
    if (heldInput != null && timer != null) {
      heldInput.close();
      timer.cancel();
    }
  }

  private final class Timeout implements Work.WithoutHandler {
    @Override
    public void run(ObjectRuntime runtime) {
      String message =
          "%s did not admit the socket within %d s"
              .formatted(runtime.getObjectId(), TIMEOUT.toSeconds());
      DeferredAdmission.this.refuse(runtime, Refusal.of(ErrorCode.UNAVAILABLE, message));
    }

    @Override
    public void cancel() {
      stopHolding();
    }
  }

  /** Runs {@code action} when the turn completes, before the next one starts. */
  private record Ungated(Consumer<ActorHandle> action) implements Effect {
    @Override
    public void prepare(ActorHandle actor) {
      action.accept(actor);
    }

    @Override
    public void release(ActorHandle actor) {}
  }
}
