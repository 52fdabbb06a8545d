package dev.tenure.node.gateway;

import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.Objects;

/** The gateway refuses a request before it reaches routing. */
final class RequestRejectedException extends Exception {
  private static final long serialVersionUID = 1L;

  private final ErrorCode code;

  RequestRejectedException(ErrorCode code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  RequestRejectedException(HostError overload) {
    this(ErrorCode.OVERLOADED, overload.message());
  }

  HostError getError() {
    return HostError.of(code, Objects.requireNonNull(getMessage()));
  }
}
