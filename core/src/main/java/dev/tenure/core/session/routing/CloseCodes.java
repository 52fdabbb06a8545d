package dev.tenure.core.session.routing;

import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Outcome;

/** The WebSocket status codes with which the host closes a socket. */
public final class CloseCodes {
  public static final int NORMAL = 1000;
  public static final int POLICY_VIOLATION = 1008;
  public static final int MESSAGE_TOO_BIG = 1009;
  public static final int INTERNAL_ERROR = 1011;
  public static final int SERVICE_RESTART = 1012;
  public static final int TRY_AGAIN_LATER = 1013;

  private static final long RECONNECT_DELAY_MILLIS = 100;

  private CloseCodes() {}

  /** Returns an application's close as a tenure.v1 client gets it. */
  static HostError createCloseError(int statusCode, String reason) {
    boolean isRetryable = statusCode == SERVICE_RESTART || statusCode == TRY_AGAIN_LATER;
    return new HostError(
        "closed_" + statusCode, Outcome.UNKNOWN, reason, isRetryable ? RECONNECT_DELAY_MILLIS : 0);
  }

  public static String getReason(HostError error) {
    return error.code() + ": " + error.message();
  }

  public static int getStatusCode(HostError error) {
    if (error.hasCode(ErrorCode.SHUTTING_DOWN)) {
      return SERVICE_RESTART;
    }
    if (error.hasCode(ErrorCode.TOO_LARGE)) {
      return MESSAGE_TOO_BIG;
    }
    if (error.isRetryable()) {
      return TRY_AGAIN_LATER;
    }
    return error.getHttpStatus() >= 500 ? INTERNAL_ERROR : POLICY_VIOLATION;
  }
}
