package dev.tenure.testkit;

import dev.tenure.wire.HostError;

/** The error that a real client would receive: a refusal, a failed handler or a host error. */
public final class CallFailedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final String code;

  CallFailedException(HostError error) {
    super(error.code() + ": " + error.message());
    this.code = error.code();
  }

  /** Returns the code of a {@code RefusedException}, or the host's, such as "handler_failed". */
  public String getCode() {
    return code;
  }
}
