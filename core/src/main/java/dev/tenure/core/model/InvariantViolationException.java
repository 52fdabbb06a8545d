package dev.tenure.core.model;

/** A protocol invariant does not hold. It is never caught in the core, and stops the node. */
public final class InvariantViolationException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public InvariantViolationException(String message) {
    super(message);
  }
}
