package dev.tenure.client.transport;

import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;

/**
 * Decides whether a Close that one node calls final ends the session. Another node, a new token or
 * a later attempt may still succeed, and ending the session stops its queued writes.
 *
 * <p>Thread: the session's event loop.
 */
final class RefusalPolicy {
  /** A session that has never been attached is probably misconfigured, and should fail soon. */
  private static final long FIRST_ATTACHMENT_GRACE_MILLIS = 10_000;

  private static final long TOKEN_GRACE_MILLIS = 60_000;
  private static final int MIN_REFUSAL_COUNT = 4;

  private boolean hasBeenAttached;
  private int refusalCount;
  private long firstRefusalMillis;

  void recordWelcome() {
    hasBeenAttached = true;
    refusalCount = 0;
  }

  boolean hasBeenAttached() {
    return hasBeenAttached;
  }

  /** Records {@code error}, which is not retryable, and returns whether to connect again. */
  boolean recordRefusal(
      HostError error, boolean hasToken, boolean hasPendingWrites, int nodeCount, long nowMillis) {
    boolean isTokenRefused = hasToken && error.hasCode(ErrorCode.UNAUTHORIZED);
    if (!isTokenRefused
        && !error.hasCode(ErrorCode.UNKNOWN_TYPE)
        && !error.hasCode(ErrorCode.CORRUPT_DATA)
        && !error.hasCode(ErrorCode.HANDLER_FAILED)
        && !error.hasCode(ErrorCode.HANDLER_TIMEOUT)) {
      return false;
    }
    if ((hasBeenAttached || hasPendingWrites) && !isTokenRefused) {
      return true;
    }
    if (refusalCount++ == 0) {
      firstRefusalMillis = nowMillis;
    }
    long graceMillis = hasBeenAttached ? TOKEN_GRACE_MILLIS : FIRST_ATTACHMENT_GRACE_MILLIS;
    // Twice as many attempts as nodes reach every node.
    int minCount = error.hasCode(ErrorCode.UNKNOWN_TYPE) ? 2 * nodeCount : 0;
    return nowMillis - firstRefusalMillis < graceMillis
        || refusalCount < Math.max(MIN_REFUSAL_COUNT, minCount);
  }
}
