package dev.tenure.core.session.routing;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Peer;
import dev.tenure.core.session.admission.InputBudget;
import dev.tenure.core.session.endpoint.BodyCollector;
import dev.tenure.core.session.endpoint.BodyStream;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.session.endpoint.ObjectEndpoint;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Outcome;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP request or call, from its arrival at the gateway to its single outcome.
 *
 * <p>Invariant: an attempt follows another only if the earlier one is known not to have run, or the
 * invocation is repeatable. An error says "refused" only if no attempt can have written, or can
 * still write. A large response reaches the callback only with its memory reserved, so it is never
 * dropped for memory after its first byte.
 *
 * <p>Thread: the shard.
 */
final class RoutedInvocation extends RoutedWork {
  private static final long WITHDRAWAL_TIMEOUT_NANOS = 2_000_000_000L;

  /** The start of the timeout, which the progress of a streamed body restarts. */
  long startNanos;

  private Invocation invocation;
  private long streamedBytesAtStart;
  private final InvocationTable table;
  private final OutcomeCallback callback;
  private @Nullable Reservation responseMemory;
  private @Nullable ByteWriter responseBody;
  private String ownerName = "";
  private String lookupFailure = "";
  private boolean isAttemptOutstanding;
  private boolean isAttemptForwarded;
  private boolean wasInterrupted;
  private boolean isFinished;
  private long expectedCopyBytes;

  RoutedInvocation(
      RoutingContext context,
      LinkTable links,
      InvocationTable table,
      ObjectId objectId,
      @Nullable ObjectKey objectKey,
      Invocation invocation,
      OutcomeCallback callback) {
    super(context, links, objectId, objectKey);
    this.table = table;
    this.invocation = invocation;
    this.callback = callback;
    startNanos = context.scheduler.getMonotonicNanos();
  }

  /** The socket of a script's upgrade attaches afterwards, and cannot move. */
  @Override
  boolean prefersLocalOwner() {
    return invocation instanceof Invocation.Http http
        && "websocket".equalsIgnoreCase(http.findHeader("upgrade"));
  }

  Invocation getInvocation() {
    return invocation;
  }

  @Nullable BodyStream findBodyStream() {
    return invocation instanceof Invocation.Http http ? http.bodyStream() : null;
  }

  /** Returns whether more of a streamed body has arrived since the last call. */
  boolean takeUploadProgress() {
    BodyStream body = findBodyStream();
    long previousBytes = streamedBytesAtStart;
    streamedBytesAtStart = body == null || !body.isOpened() ? 0 : body.getWrittenBytes();
    return streamedBytesAtStart > previousBytes;
  }

  @Override
  boolean isFinished() {
    return isFinished;
  }

  @Override
  void runLocally(ObjectEndpoint endpoint) {
    if (context.isPaused()) {
      // Waiting here keeps the outcome known if the pause outlasts the deadline or the lease.
      retry();
      return;
    }
    beginAttempt(context.cluster.getLocalPeer(), false);
    endpoint.invoke(invocation, this::handleLocalOutcome);
  }

  private void handleLocalOutcome(InvocationResult outcome) {
    if (!(outcome instanceof InvocationResult.Answered answered)
        || answered.body().length <= context.memory.getBudget().getSmallBytes()) {
      handleOutcome(outcome);
      return;
    }
    long byteCount = MemoryBudget.getArrayBytes(answered.body().length);
    context.memory.addBytes(MemoryPurpose.OUTPUT, byteCount);
    reserveResponse(
        answered.body().length,
        isAccepted -> {
          context.memory.release(MemoryPurpose.OUTPUT, byteCount);
          if (isAccepted) {
            handleOutcome(outcome);
          }
        });
  }

  /**
   * Reserves a response body of {@code length} until the outcome has been passed on. If {@code
   * onDecision} gets false, the caller drops the response, and this invocation goes on by itself: a
   * read waits without its body and runs again, and a write fails.
   */
  void reserveResponse(int length, Consumer<Boolean> onDecision) {
    long byteCount = MemoryBudget.getArrayBytes(length);
    if (responseMemory == null) {
      responseMemory = new Reservation(context.memory.getBudget(), MemoryPurpose.RESPONSE);
    }
    if (isFinished || responseMemory.tryGrowTo(byteCount)) {
      onDecision.accept(!isFinished);
    } else if (isRead()) {
      onDecision.accept(false);
      setAttemptOutstanding(false);
      context.events.recordEvent("response_deferred");
      // The response may have grown when the read runs again.
      waitForResponseMemory(
          MemoryBudget.getArrayBytes(length + length / 32), this::retry, () -> {});
    } else {
      waitForResponseMemory(
          byteCount, () -> onDecision.accept(true), () -> onDecision.accept(false));
    }
  }

  private void waitForResponseMemory(long byteCount, Runnable onGranted, Runnable onAbandoned) {
    releaseResponseMemory();
    context.memory.reserve(
        "a response of " + objectId,
        MemoryPurpose.RESPONSE,
        byteCount,
        granted -> {
          releaseResponseMemory();
          responseMemory = granted;
          if (isFinished) {
            releaseResponseMemory();
            onAbandoned.run();
          } else {
            onGranted.run();
          }
        },
        error -> {
          onAbandoned.run();
          handleOutcome(
              new InvocationResult.Failed(
                  isRead() ? error : error.withOutcome(Outcome.UNKNOWN), null));
        });
  }

  /** Allocates a forwarded response of {@code length}, which {@link #reserveResponse} accepted. */
  void allocateResponseBody(int length) {
    responseBody = new ByteWriter(length);
  }

  /** Returns the body that is being received, or null once its reservation has ended. */
  @Nullable ByteWriter getResponseBody() {
    return responseBody;
  }

  private void releaseResponseMemory() {
    responseBody = null;
    if (responseMemory != null) {
      responseMemory.release();
    }
  }

  private boolean isRead() {
    return invocation instanceof Invocation.Http http && http.isReadOnly();
  }

  @Override
  void forward(OutboundLink link) {
    if (!lookupFailure.isEmpty() && isDeadlineNear()) {
      // A lookup that is in flight at the deadline would turn a refusal into an unknown outcome.
      retry();
      return;
    }
    if (invocation instanceof Invocation.Http http
        && http.bodyStream() != null
        && !link.hasStreams()) {
      BodyCollector.collectBody(
          http.bodyStream(),
          context.scheduler,
          context.memory.getBudget(),
          "the earlier release on node " + link.getOwner().peer().name(),
          content -> continueWithBody(http.withCollectedBody(content)),
          error -> handleOutcome(new InvocationResult.Failed(error, null)));
      return;
    }
    beginAttempt(link.getOwner().peer(), true);
    link.sendInvocation(this);
  }

  private void continueWithBody(Invocation.Http collected) {
    if (!isFinished) {
      context.inputBudget.add(-InputBudget.getCost(invocation.body()));
      context.inputBudget.add(InputBudget.getCost(collected.body()));
      invocation = collected;
      findOwner();
    }
  }

  /** Whether the last tenth of the request timeout has begun. */
  private boolean isDeadlineNear() {
    long elapsedNanos = context.scheduler.getMonotonicNanos() - startNanos;
    return elapsedNanos >= context.config.requestTimeout().toNanos() / 10 * 9;
  }

  private void beginAttempt(Peer owner, boolean isForwarded) {
    ownerName = owner.name();
    isAttemptForwarded = isForwarded;
    setAttemptOutstanding(true);
  }

  private void setAttemptOutstanding(boolean isOutstanding) {
    isAttemptOutstanding = isOutstanding;
    updateExpectedCopy();
  }

  /**
   * Announces the copy of a large body while it waits for an owner. All waiting invocations may be
   * copied to links at once, which cannot refuse them.
   */
  void updateExpectedCopy() {
    int length = invocation.body().length;
    if (length > MemoryBudget.MAX_SMALL_BYTES) {
      long byteCount = isFinished || isAttemptOutstanding ? 0 : MemoryBudget.getArrayBytes(length);
      context.memory.getBudget().addExpectedCopyBytes(byteCount - expectedCopyBytes);
      expectedCopyBytes = byteCount;
    }
  }

  /** The member that received the attempt has answered that it does not run the object. */
  void markNotRun() {
    setAttemptOutstanding(false);
  }

  void handleOutcome(InvocationResult outcome) {
    if (isFinished) {
      outcome.discard();
      return;
    }
    BodyStream body = findBodyStream();
    setAttemptOutstanding(false);
    responseBody = null;
    switch (outcome) {
      case InvocationResult.Final result -> finish(result);
      case InvocationResult.NotRun _ when body != null && body.isOpened() ->
          fail(
              HostError.of(
                  ErrorCode.UNAVAILABLE, objectId + " stopped while the body was being sent"));
      case InvocationResult.NotRun _ -> retry();
      case InvocationResult.Interrupted _ -> {
        wasInterrupted = true;
        context.events.recordEvent("invocation_interrupted");
        if (invocation.isRepeatable()) {
          retry();
        } else {
          fail(
              HostError.of(
                  ErrorCode.OUTCOME_UNKNOWN,
                  "the owner of " + objectId + " changed while the request was in progress"));
        }
      }
    }
  }

  void handleDeadline() {
    context.events.recordEvent("invocation_deadline_exceeded");
    String message =
        "%s did not answer within %d ms%s"
            .formatted(objectId, context.config.requestTimeout().toMillis(), lookupFailure);
    fail(
        HostError.of(
            isAttemptOutstanding ? ErrorCode.DEADLINE_EXCEEDED : ErrorCode.UNAVAILABLE, message));
  }

  /** A forwarded attempt gets time for its answer. Its owner may have withdrawn too. */
  void handleWithdrawal() {
    boolean mayBeAnswered =
        isAttemptOutstanding
            && isAttemptForwarded
            && context.scheduler.getMonotonicNanos() - startNanos < WITHDRAWAL_TIMEOUT_NANOS;
    if (!isFinished && !mayBeAnswered) {
      wasInterrupted |= isAttemptOutstanding;
      fail(context.reportWithdrawal());
    }
  }

  @Override
  public void handleLookupFailure(HostError error) {
    lookupFailure = "; the last lookup failure: " + error.message();
    super.handleLookupFailure(error);
  }

  @Override
  boolean isRetriedHere(HostError error) {
    return super.isRetriedHere(error) && !error.hasCode(ErrorCode.OVERLOADED);
  }

  @Override
  void fail(HostError error) {
    ownerName = "";
    finish(new InvocationResult.Failed(error, null));
  }

  private void finish(InvocationResult.Final outcome) {
    isFinished = true;
    updateExpectedCopy();
    table.remove(this);
    cancelLocalLookup();
    boolean mayHaveWritten = wasInterrupted && !isRead();
    callback.handleOutcome(mayHaveWritten ? markAsUnknown(outcome) : outcome, ownerName);
    releaseResponseMemory();
  }

  private static InvocationResult.Final markAsUnknown(InvocationResult.Final outcome) {
    return switch (outcome) {
      case InvocationResult.Failed(HostError error, Position position) ->
          new InvocationResult.Failed(error.withOutcome(Outcome.UNKNOWN), position);
      case InvocationResult.Diverged(Position surviving, _) ->
          new InvocationResult.Diverged(surviving, true);
      case InvocationResult.Answered _ -> outcome;
    };
  }
}
