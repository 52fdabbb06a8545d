package dev.tenure.api;

import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A result that arrives later. Attach one continuation, in the handler that obtained it. The
 * continuation runs as a new transaction with that handler's principal. It lives in memory: after a
 * failover, or when the instance is discarded, it does not run.
 */
public interface Pending<T> {
  void whenDone(Consumer<T> onSuccess, Consumer<Failure> onFailure);

  /**
   * Defers the current HTTP request until the result arrives. Return the result of this method from
   * {@code onRequest}, or from another responder. A failure is answered as a host error.
   */
  Response respondWith(Function<T, Response> responder);

  /** Defers the current HTTP request, and lets {@code onFailure} answer a failure. */
  Response respondWith(Function<T, Response> responder, Function<Failure, Response> onFailure);

  /**
   * Defers the admission of the current socket until the result arrives. Call it once, in {@code
   * onOpen} or in another {@code decision}. The socket is admitted when {@code decision} returns,
   * and refused if it throws or closes the connection. Until then the socket receives nothing, is
   * invisible to others, and its messages wait. A failure, or 10 s without a decision, closes it
   * with the retryable error {@code unavailable}.
   */
  void admitWith(Consumer<T> decision);

  /** Defers the admission, and lets {@code onFailure} choose the refusal for a failure. */
  void admitWith(Consumer<T> decision, Function<Failure, RefusedException> onFailure);

  /**
   * Why there is no result.
   *
   * @param isOutcomeUnknown whether the operation may have been applied nevertheless
   */
  record Failure(String code, String message, boolean isOutcomeUnknown) {}
}
