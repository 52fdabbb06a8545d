package dev.tenure.core.object.turn;

import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.Deduplication;
import dev.tenure.wire.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * Checks the {@code Idempotency-Time} of a request whose key the object does not know (R16).
 *
 * <p>Invariant: one value is accepted for at most a deduplication lifetime, whatever the client's
 * clock shows, so the key of an applied request is stored for as long as its repeat could run.
 */
final class IdempotencyTime {
  private static final long MAX_DIFFERENCE_MILLIS = Deduplication.LIFETIME_MILLIS / 2;

  private static final Refusal POSSIBLY_APPLIED =
      Refusal.of(
          ErrorCode.DEDUPLICATION_EXPIRED,
          "a damaged object of this name was deleted, and may have applied this Idempotency-Key; send a new request with Idempotency-Time");

  private IdempotencyTime() {}

  /** Returns why {@code request} must not run at {@code nowMillis}, or null if it may. */
  static @Nullable Refusal findRefusal(
      Invocation.Http request, AppliedWork beforeDeletion, long nowMillis) {
    String header = request.findHeader("idempotency-time");
    if (header == null) {
      return beforeDeletion.mayOmitWork(0, nowMillis) ? POSSIBLY_APPLIED : null;
    }
    long firstMillis;
    try {
      firstMillis = Long.parseLong(header);
    } catch (NumberFormatException _) {
      return Refusal.of(
          ErrorCode.BAD_REQUEST, "Idempotency-Time must be a number of milliseconds since 1970");
    }
    String times = "Idempotency-Time %d is over 12 hours %s the object's time %d";
    if (firstMillis > nowMillis + MAX_DIFFERENCE_MILLIS) {
      return Refusal.of(ErrorCode.BAD_REQUEST, times.formatted(firstMillis, "after", nowMillis));
    }
    if (beforeDeletion.mayOmitWork(firstMillis, nowMillis)) {
      return POSSIBLY_APPLIED;
    }
    return firstMillis < nowMillis - MAX_DIFFERENCE_MILLIS
        ? Refusal.of(
            ErrorCode.DEDUPLICATION_EXPIRED, times.formatted(firstMillis, "before", nowMillis))
        : null;
  }
}
