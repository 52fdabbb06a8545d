package dev.tenure.core.object.turn;

import dev.tenure.api.DurableObject;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.core.session.endpoint.BodyStream;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StoredOutcome;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP request, or the rest of one whose response was deferred.
 *
 * <p>Invariant (R16): the answer to an idempotency key is in the record of the transaction that
 * gave it. If an earlier transaction of the request had side effects, that one stored an empty
 * marker under the key, so a repeat never starts again, and the answer goes under a second key. A
 * third key has the request's fingerprint, in the layout of an answer.
 *
 * @param hasApplied whether an earlier transaction of this request had side effects
 * @param restartCount how often this read has lost its continuation
 * @param shortage the last one of a continuation of this read, whose memory the next ones wait for
 */
public record HttpWork(
    Exchange exchange,
    Invocation.Http http,
    boolean hasApplied,
    int restartCount,
    @Nullable MemoryShortage shortage)
    implements Work {
  /** What a handler returns to defer its response. It is recognized by its body's identity. */
  static final Response DEFERRED = new Response(202, Map.of(), new byte[0]);

  private static final int MAX_RESPONSE_BYTES = 256 << 20;
  private static final int MAX_STORED_RESPONSE_BYTES = 1 << 20;
  private static final int MAX_HEADER_BYTES = 32 << 10;
  private static final int MAX_RESTART_COUNT = 16;

  /** A header cannot contain a line feed, so no client's key ends with this. */
  private static final String ANSWER_KEY_SUFFIX = "\n";

  private static final String FINGERPRINT_KEY_SUFFIX = "\n?";

  private static final HostError UNANSWERED =
      HostError.of(
          ErrorCode.OUTCOME_UNKNOWN,
          "the first request with this Idempotency-Key started and has no answer");

  private static final HostError KEY_EXPIRED =
      HostError.of(
          ErrorCode.DEDUPLICATION_EXPIRED,
          "this Idempotency-Key was used before, and its answer has expired");

  private static final HostError KEY_DELETED =
      HostError.of(
          ErrorCode.DEDUPLICATION_EXPIRED,
          "this Idempotency-Key was used before, and a deletion has erased its answer");

  private static final HostError DELETED_WHILE_DEFERRED =
      HostError.of(
          ErrorCode.OUTCOME_UNKNOWN, "the object was deleted while the request was in progress");

  public HttpWork(Exchange exchange, Invocation.Http http, boolean hasApplied) {
    this(exchange, http, hasApplied, 0, null);
  }

  @Override
  public void run(ObjectRuntime runtime) {
    if (repeatStoredAnswer(runtime)) {
      return;
    }
    if (!exchange.tryStart(runtime.getOutput().getTimeMillis())) {
      refuse(runtime, Refusal.of(ErrorCode.OVERLOADED, "the request waited too long to start"));
      return;
    }
    Refusal untimely =
        getKey() == null
            ? null
            : IdempotencyTime.findRefusal(
                http, runtime.getAppliedBeforeDeletion(), runtime.getOutput().getTimeMillis());
    if (untimely != null) {
      refuse(runtime, untimely);
      return;
    }
    if (getKey() != null && runtime.refusesNewClients(http.principal())) {
      refuse(runtime, runtime.createFullStateRefusal());
      return;
    }
    var headers = new LinkedHashMap<String, String>();
    for (var header : http.headers()) {
      headers.merge(header.getKey(), header.getValue(), (first, next) -> first + ", " + next);
    }
    respond(
        runtime,
        "onRequest",
        object -> {
          runtime.getTransaction().getRequestScope().markFirstHandler();
          if (http.bodyStream() != null) {
            return object.onRequest(
                Request.withStreamedBody(http.method(), http.path(), http.query(), headers));
          }
          byte[] body = runtime.getMemory().copyInput(http.body());
          return object.onRequest(
              new Request(http.method(), http.path(), http.query(), headers, body));
        });
  }

  /**
   * Runs a read again after it has lost a continuation, which the read itself may cause each time.
   */
  void restart(ObjectRuntime runtime, @Nullable HostError error, @Nullable MemoryShortage cause) {
    if (restartCount < MAX_RESTART_COUNT) {
      runtime
          .getOutput()
          .setFollowUp(new HttpWork(exchange, http, hasApplied, restartCount + 1, cause));
    } else {
      String message =
          "the instance was discarded, or a continuation lacked memory, in each of %d attempts"
              .formatted(restartCount + 1);
      refuse(
          runtime, error == null ? Refusal.of(ErrorCode.UNAVAILABLE, message) : Refusal.of(error));
    }
  }

  void respond(
      ObjectRuntime runtime, String handlerName, Function<DurableObject, Response> handler) {
    respond(runtime, handlerName, handler, null);
  }

  /**
   * Runs one transaction of the request, which answers it or defers it again.
   *
   * @param failure the error that a script's response stands for. It is stored instead of that
   *     response, because a purge keeps only the kind and the status of an answer.
   */
  void respond(
      ObjectRuntime runtime,
      String handlerName,
      Function<DurableObject, Response> handler,
      @Nullable HostError failure) {
    String key = getKey();
    boolean requiresWrite =
        key != null && !hasApplied && !runtime.getHostTableLimit().admitsEntryWithoutWrite();
    HandlerTransaction transaction = runtime.begin(http.principal(), http.isReadOnly());
    var scope = new RequestScope(http);
    transaction.setRequestScope(scope);
    var responses = new Response[1];
    Refusal refusal =
        runtime.invoke(
            handlerName,
            object -> {
              Response response = handler.apply(object);
              transaction.markHandlerReturned();
              responses[0] = checkResponse(response, transaction);
              scope.checkHead(response, isDeferred(response));
              runtime.getMemory().addOutput(responses[0].body().length);
              if (requiresWrite && !transaction.hasSideEffects() && !isDeferred(response)) {
                throw runtime.createFullStateException();
              }
            });

    if (refusal != null && requiresWrite) {
      transaction.commit();
      runtime.commitEmptyRecord();
      refuse(runtime, runtime.createFullStateRefusal());
      return;
    }
    if (refusal == null
        && transaction.getDeferredResult() instanceof PendingResult<?> deferred
        && isDeferred(responses[0])) {
      boolean hasSideEffects = hasApplied || transaction.hasSideEffects();
      if (hasSideEffects) {
        createMarkers().forEach(transaction::applyUnchecked);
      }
      transaction.commit();
      if (hasSideEffects && !http.isReadOnly()) {
        emitPartialOutcome(runtime);
      }
      deferred.bindRequest(new HttpWork(exchange, http, hasSideEffects, restartCount, shortage));
      return;
    }
    HttpAnswer answer = refusal == null ? createAnswer(responses[0]) : createRefusedAnswer(refusal);
    if (key != null) {
      HttpAnswer stored =
          refusal == null && failure != null ? new HttpAnswer.Refused(Refusal.of(failure)) : answer;
      transaction.applyUnchecked(new Operation.IdempotentRequest(key, stored.encode(http)));
    }
    transaction.commit();
    if (refusal == null) {
      runtime.getOutput().addBytes(responses[0].body().length);
    }
    InvocationResult outcome = answer.toOutcome(runtime.getPosition());
    BodyStream stream = scope.getResponseStream();
    exchange.emitOutcome(
        runtime,
        stream != null && outcome instanceof InvocationResult.Answered head
            ? head.withStream(stream)
            : outcome);
  }

  /** Sets the outcome for the case that the object is deleted before the request has its answer. */
  void emitPartialOutcome(ObjectRuntime runtime) {
    exchange.emitPartialOutcome(runtime, new InvocationResult.Failed(DELETED_WHILE_DEFERRED, null));
  }

  /** Answers with a host error. It is stored only if a repeat cannot start the request again. */
  @Override
  public void refuse(ObjectRuntime runtime, Refusal refusal) {
    refuse(runtime, refusal, false);
  }

  /** With {@code isFinal}, the error is stored even if the request has had no side effects. */
  void refuse(ObjectRuntime runtime, Refusal refusal, boolean isFinal) {
    if (!repeatStoredAnswer(runtime)) {
      HttpAnswer answer = createRefusedAnswer(refusal);
      String key = getKey();
      if (key != null && (hasApplied || isFinal)) {
        HandlerTransaction transaction = runtime.begin(http.principal(), false);
        transaction.applyUnchecked(new Operation.IdempotentRequest(key, answer.encode(http)));
        transaction.commit();
      }
      exchange.emitOutcome(runtime, answer.toOutcome(runtime.getPosition()));
    }
  }

  /** It does not read the deduplication state, which may be what has failed. */
  @Override
  public Work createFailureAnswer(Refusal refusal) {
    return new FailureAnswer(
        this,
        runtime ->
            exchange.emitOutcome(runtime, new InvocationResult.Failed(refusal.error(), null)));
  }

  @Override
  public void cancel() {
    exchange.finish(
        hasApplied ? new InvocationResult.Interrupted() : new InvocationResult.NotRun());
  }

  @Override
  public ShortagePolicy getShortagePolicy() {
    return ShortagePolicy.WAIT_UNORDERED;
  }

  @Override
  public int getSenderFingerprint() {
    return 31 * http.principal().name().hashCode() + getFingerprint();
  }

  @Override
  public boolean isRequest() {
    return true;
  }

  @Override
  public byte[] getPayload() {
    return http.body();
  }

  @Override
  public int getFingerprint() {
    return Objects.hash(http.method(), http.path(), http.query(), Arrays.hashCode(http.body()));
  }

  /** Answers from the deduplication state, and returns false if it has nothing for this request. */
  boolean repeatStoredAnswer(ObjectRuntime runtime) {
    String key = getKey();
    String principal = http.principal().name();
    ObjectState state = runtime.getState();
    if (key == null) {
      return false;
    }
    StoredOutcome stored = state.getIdempotentResponse(principal, key);
    if (stored == null && runtime.getAppliedBeforeDeletion().hasIdempotencyKey(principal, key)) {
      exchange.emitOutcome(
          runtime, new InvocationResult.Failed(KEY_DELETED, runtime.getPosition()));
      return true;
    }
    if (stored == null) {
      boolean isExpired = state.isIdempotencyKeyExpired(principal, key);
      if (isExpired) {
        exchange.emitOutcome(
            runtime, new InvocationResult.Failed(KEY_EXPIRED, runtime.getPosition()));
      }
      return isExpired;
    }
    if (stored.bytes().length == 0) {
      stored = state.getIdempotentResponse(principal, key + ANSWER_KEY_SUFFIX);
    }
    if (stored == null) {
      StoredOutcome fingerprint =
          state.getIdempotentResponse(principal, key + FINGERPRINT_KEY_SUFFIX);
      stored = fingerprint == null || HttpAnswer.isRepeat(fingerprint, http) ? null : fingerprint;
    }
    exchange.emitOutcome(
        runtime,
        stored == null
            ? new InvocationResult.Failed(UNANSWERED, runtime.getPosition())
            : HttpAnswer.answerRepeat(stored, http));
    return true;
  }

  /** Returns what the first transaction with side effects stores if it does not answer. */
  List<Operation> createMarkers() {
    String key = getKey();
    if (key == null || hasApplied) {
      return List.of();
    }
    // Earlier releases take any value under the key itself for the answer.
    var fingerprint =
        new HttpAnswer.Refused(Refusal.of(HostError.of(ErrorCode.OUTCOME_UNKNOWN, "")));
    return List.of(
        new Operation.IdempotentRequest(key, Bytes.EMPTY),
        new Operation.IdempotentRequest(key + FINGERPRINT_KEY_SUFFIX, fingerprint.encode(http)));
  }

  /** Returns the key under which this transaction's answer is stored, if it is. */
  private @Nullable String getKey() {
    String key = http.isReadOnly() ? null : http.idempotencyKey();
    return key != null && hasApplied ? key + ANSWER_KEY_SUFFIX : key;
  }

  /** The body waits for a commit, during which later handlers could change a cached array. */
  private static HttpAnswer createAnswer(Response response) {
    return new HttpAnswer.Responded(
        new Response(response.status(), response.headers(), Bytes.takeResult(response.body())));
  }

  private HttpAnswer createRefusedAnswer(Refusal refusal) {
    return new HttpAnswer.Refused(hasApplied ? refusal.withUnknownOutcome() : refusal);
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isDeferred(Response response) {
    return response.body() == DEFERRED.body();
  }

  private Response checkResponse(Response response, HandlerTransaction transaction) {
    Objects.requireNonNull(response, "the handler returned no response");
    if (isDeferred(response) && transaction.getDeferredResult() == null) {
      throw new IllegalStateException("a deferred response is returned by a different handler");
    }
    long headerBytes = 0;
    for (var header : response.headers().entrySet()) {
      headerBytes += header.getKey().length() + header.getValue().length();
    }
    Bytes.checkSize("the response's header", headerBytes, MAX_HEADER_BYTES);
    if (getKey() == null) {
      Bytes.checkSize("the response", response.body().length, MAX_RESPONSE_BYTES);
    } else {
      Bytes.checkSize(
          "the response to an Idempotency-Key", response.body().length, MAX_STORED_RESPONSE_BYTES);
    }
    return response;
  }
}
