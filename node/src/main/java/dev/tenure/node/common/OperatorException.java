package dev.tenure.node.common;

/**
 * A failure that the operator can act on. The command prints its message alone and exits with 1.
 */
public class OperatorException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public OperatorException(String message) {
    super(message);
  }

  public OperatorException(String message, Throwable cause) {
    super(message, cause);
  }
}
