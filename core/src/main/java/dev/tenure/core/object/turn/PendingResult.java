package dev.tenure.core.object.turn;

import dev.tenure.api.DurableObject;
import dev.tenure.api.Pending;
import dev.tenure.api.Principal;
import dev.tenure.api.RefusedException;
import dev.tenure.api.Response;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An operation that a handler started, and the continuation that takes its result.
 *
 * <p>Invariant: a continuation runs only on the instance that attached it. Thread: turns own the
 * fields. The shard calls {@link #succeed} or {@link #fail}, once, which only queue work.
 */
final class PendingResult<T> implements Pending<T> {
  private static final String HANDLER_NAME = "a continuation";
  private static final Refusal DISCARDED =
      Refusal.of(ErrorCode.OUTCOME_UNKNOWN, "the instance was discarded while the request waited");

  private final ObjectRuntime runtime;

  /**
   * Identifies the transaction without retaining it, since it holds the payloads of all its calls.
   */
  private final Object originToken;

  private final Principal principal;
  private final boolean isReadOnly;
  private final InstanceHolder.Generation generation;
  private @Nullable Function<T, Response> onSuccess;
  private @Nullable Function<Failure, Response> onFailure;
  private @Nullable HttpWork request;
  private HostedConnection.@Nullable Admission admission;
  private int chainFingerprint;
  private int senderFingerprint;

  /** Whether the application's code has run, and so may have changed its captured variables. */
  private boolean hasStarted;

  /** Whether {@link #generation} counts the continuation. */
  private boolean isWaiting;

  private PendingResult(ObjectRuntime runtime) {
    this.runtime = runtime;
    HandlerTransaction origin = runtime.getTransaction();
    this.originToken = origin.getToken();
    this.principal = origin.getPrincipal();
    this.isReadOnly = origin.isReadOnly();
    this.generation = runtime.getInstanceHolder().getGeneration();
  }

  /** Runs {@code operation} on the shard once the current transaction has passed the gate. */
  static <T> PendingResult<T> start(
      ObjectRuntime runtime, int byteCount, BiConsumer<ActorHandle, PendingResult<T>> operation) {
    var result = new PendingResult<T>(runtime);
    runtime
        .getTransaction()
        .addOutput(
            actor -> {
              if (actor.startOperation()) {
                operation.accept(actor, result);
              } else {
                String message = actor.getOwned().getId() + " has too many operations in progress";
                result.fail(actor, HostError.of(ErrorCode.OVERLOADED, message));
              }
            },
            byteCount);
    return result;
  }

  @Override
  public void whenDone(Consumer<T> successHandler, Consumer<Failure> failureHandler) {
    attach(withoutResponse(successHandler), withoutResponse(failureHandler));
  }

  @Override
  public Response respondWith(Function<T, Response> responder) {
    attach(responder, null);
    runtime.getTransaction().deferResponse(this);
    return HttpWork.DEFERRED;
  }

  @Override
  public Response respondWith(
      Function<T, Response> responder, Function<Failure, Response> failureResponder) {
    Response deferred = respondWith(responder);
    onFailure = failureResponder;
    return deferred;
  }

  @Override
  public void admitWith(Consumer<T> decision) {
    runtime.getTransaction().checkAdmissionDeferrable();
    attach(withoutResponse(decision), null);
    runtime.getTransaction().deferAdmission(this);
  }

  @Override
  public void admitWith(Consumer<T> decision, Function<Failure, RefusedException> refusalFactory) {
    admitWith(decision);
    onFailure =
        failure -> {
          throw refusalFactory.apply(failure);
        };
  }

  void bindAdmission(HostedConnection.Admission deferredAdmission) {
    admission = deferredAdmission;
  }

  void bindRequest(HttpWork deferredRequest) {
    request = deferredRequest;
    // A read that loses its responder starts again.
    setWaiting(!isReadOnly);
  }

  void setWaiting(boolean waiting) {
    generation.continuationCount += Boolean.compare(waiting, isWaiting);
    isWaiting = waiting;
  }

  /**
   * {@code value} runs inside the continuation, and gives each run a result of its own. {@code
   * reservation} covers its source, and is released after the continuation.
   */
  void succeed(ActorHandle actor, Supplier<T> value, Reservation reservation) {
    actor.finishOperation(new Continuation<>(this, value, null, reservation::release));
  }

  void fail(ActorHandle actor, HostError error) {
    actor.finishOperation(createFailure(error));
  }

  /** Whether a continuation is attached that can no longer run. */
  boolean isOrphaned(ObjectRuntime current) {
    return onSuccess != null && !current.getInstanceHolder().getGeneration().equals(generation);
  }

  /**
   * Runs the continuation in a transaction that starts with {@code operations}. They are not
   * applied if it fails or does not run.
   */
  void resumeWithOperations(ObjectRuntime current, T value, List<Operation> operations) {
    Function<T, Response> successHandler = onSuccess;
    if (successHandler == null) {
      HandlerTransaction transaction = current.begin(principal, false);
      operations.forEach(transaction::applyUnchecked);
      transaction.commit();
      return;
    }
    Function<DurableObject, Response> handler =
        _ -> {
          operations.forEach(current.getTransaction()::applyUnchecked);
          return successHandler.apply(value);
        };
    resume(current, handler, null);
  }

  Work createFailure(HostError error) {
    return new Continuation<>(this, null, error, () -> {});
  }

  /**
   * Refuses the deferred request. Without one, a refusal for memory runs the failure continuation
   * with {@code failure}, which is null if that continuation itself was refused.
   */
  void refuse(ObjectRuntime current, Refusal refusal, @Nullable HostError failure) {
    setWaiting(false);
    if (request != null) {
      request.refuse(current, refusal.withUnknownOutcome());
    } else if (admission != null) {
      admission.refuse(current, createAdmissionRefusal(refusal.error()));
    } else if (onSuccess != null && !hasStarted && !isOrphaned(current)) {
      if (failure != null && refusal.error().hasCode(ErrorCode.OVERLOADED)) {
        setWaiting(onFailure != null);
        current.getOutput().setFollowUp(createFailure(failure));
      } else {
        current.reportDroppedContinuations(1, refusal.error().message());
      }
    }
  }

  private void attach(
      Function<T, Response> successHandler, @Nullable Function<Failure, Response> failureHandler) {
    if (!runtime.getTransaction().getToken().equals(originToken) || onSuccess != null) {
      throw new IllegalStateException(
          "a pending result takes one continuation, in the handler that obtained it");
    }
    onSuccess = Objects.requireNonNull(successHandler);
    onFailure = failureHandler;
    chainFingerprint = runtime.getTransaction().recordContinuation(() -> setWaiting(true));
    senderFingerprint = runtime.getTransaction().getSenderFingerprint();
  }

  private void resume(
      ObjectRuntime current,
      @Nullable Function<DurableObject, Response> handler,
      @Nullable HostError error) {
    try {
      runContinuation(current, handler, error);
    } catch (MemoryShortage shortage) {
      if (!hasStarted) {
        throw shortage;
      } else if (request != null && isReadOnly && shortage.isWorthWaiting()) {
        request.restart(current, null, shortage);
      } else if (request != null || admission != null) {
        refuse(current, current.getMemory().createRefusal(shortage), null);
      }
    }
    setWaiting(false);
  }

  private void runContinuation(
      ObjectRuntime current,
      @Nullable Function<DurableObject, Response> handler,
      @Nullable HostError error) {
    boolean isLive = !hasStarted && current.getInstanceHolder().getGeneration().equals(generation);
    // An abandoned turn has discarded the instance, so its repetition cannot make the call.
    Refusal abandonment = isLive ? null : current.getCalls().findForcedRefusal(HANDLER_NAME);
    // With onFailure, only the application decides what a client learns of the error.
    HostError visibleError = onFailure == null ? error : null;
    if (admission != null) {
      if (isLive && handler != null) {
        admission.runDecision(current, HANDLER_NAME, ignoreResponse(handler));
      } else {
        admission.refuse(
            current, abandonment == null ? createAdmissionRefusal(error) : abandonment);
      }
    } else if (request == null) {
      if (isLive && handler != null) {
        current.invokeAndCommit(HANDLER_NAME, principal, isReadOnly, ignoreResponse(handler));
      }
    } else if (abandonment != null) {
      request.refuse(current, abandonment, true);
    } else if (!isLive && request.http().isReadOnly()) {
      request.restart(current, visibleError, request.shortage());
    } else if (!isLive || handler == null) {
      boolean isFinal = visibleError != null && !visibleError.isRetryable();
      request.refuse(current, visibleError == null ? DISCARDED : Refusal.of(visibleError), isFinal);
    } else if (request.shortage() != null && !current.getMemory().hasReservation()) {
      throw request.shortage();
    } else if (!request.repeatStoredAnswer(current)) {
      request.respond(current, HANDLER_NAME, handler);
    }
  }

  private @Nullable Function<DurableObject, Response> selectHandler(
      @Nullable Supplier<T> value, @Nullable HostError error) {
    Function<T, Response> successHandler = onSuccess;
    Function<Failure, Response> failureHandler = onFailure;
    if (error == null) {
      return successHandler == null
          ? null
          : _ -> startHandler(successHandler, Objects.requireNonNull(value).get());
    }
    boolean isUnknown = error.outcome() == dev.tenure.wire.Outcome.UNKNOWN;
    var failure = new Failure(error.code(), error.message(), isUnknown);
    return failureHandler == null ? null : _ -> startHandler(failureHandler, failure);
  }

  private <V> Response startHandler(Function<V, Response> handler, V input) {
    hasStarted = true;
    return handler.apply(input);
  }

  /**
   * A client would take the code of {@code cause}, such as object_deleted, for its own object's.
   */
  private static Refusal createAdmissionRefusal(@Nullable HostError cause) {
    return Refusal.of(
        ErrorCode.UNAVAILABLE,
        cause == null
            ? "the instance was discarded while the socket waited for its admission"
            : "the socket's admission failed with " + cause.code());
  }

  private static Consumer<DurableObject> ignoreResponse(Function<DurableObject, Response> handler) {
    return object -> {
      var _ = handler.apply(object);
    };
  }

  private static <V> Function<V, Response> withoutResponse(Consumer<V> handler) {
    return value -> {
      handler.accept(value);
      return HttpWork.DEFERRED;
    };
  }

  private record Continuation<T>(
      PendingResult<T> result,
      @Nullable Supplier<T> value,
      @Nullable HostError error,
      Runnable onEnded)
      implements Work {
    @Override
    public ShortagePolicy getShortagePolicy() {
      return ShortagePolicy.WAIT_UNORDERED;
    }

    @Override
    public boolean isRequest() {
      return result.request != null;
    }

    @Override
    public int getChainFingerprint() {
      return result.chainFingerprint;
    }

    @Override
    public int getSenderFingerprint() {
      return result.senderFingerprint == 0
          ? 0
          : 31 * result.senderFingerprint + result.chainFingerprint;
    }

    @Override
    public void cancel() {
      onEnded.run();
    }

    @Override
    public void run(ObjectRuntime runtime) {
      result.resume(runtime, result.selectHandler(value, error), error);
      onEnded.run();
    }

    @Override
    public void refuse(ObjectRuntime runtime, Refusal refusal) {
      onEnded.run();
      result.refuse(runtime, refusal, error == null ? refusal.withUnknownOutcome().error() : null);
    }
  }
}
