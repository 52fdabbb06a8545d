package dev.tenure.node.gateway;

import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;

/** The gateway refuses a request before it reaches routing. */
final class RequestRejectedException extends Exception {
  private static final long serialVersionUID = 1L;

  private final transient HostError error;

  RequestRejectedException(ErrorCode code, String message) {
    this(HostError.of(code, message));
  }

  RequestRejectedException(HostError error) {
    super(error.message(), null, false, false);
    this.error = error;
  }

  HostError getError() {
    return error;
  }
}
