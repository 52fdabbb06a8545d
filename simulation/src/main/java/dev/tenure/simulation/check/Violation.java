package dev.tenure.simulation.check;


/** A promise, or a bound on time or space, does not hold. */
public final class Violation extends AssertionError {
  private static final long serialVersionUID = 1L;

  /** {@code checkName} is a promise such as {@code P1}, or the name of another check. */
  public Violation(String checkName, String format, @Nullable Object... arguments) {
    super(checkName + ": " + format.formatted(arguments));
  }
}
