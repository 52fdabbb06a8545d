package dev.tenure.node.probe;

import dev.tenure.node.probe.CheckResult.Status;

/** Ends a check with a status other than PASS. */
final class CheckException extends Exception {
  private static final long serialVersionUID = 1L;

  private final Status status;

  CheckException(Status status, String detail) {
    super(detail);
    this.status = status;
  }

  CheckResult toResult(String check) {
    return new CheckResult(check, status, String.valueOf(getMessage()));
  }
}
