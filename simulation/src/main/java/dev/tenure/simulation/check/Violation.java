package dev.tenure.simulation.check;

import org.jspecify.annotations.Nullable;

/** A promise, or a bound on time or space, does not hold. */
public final class Violation extends AssertionError {
  private static final long serialVersionUID = 1L;

  /** {@code checkName} is a promise such as {@code P1}, or the name of another check. */
  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  public Violation(String checkName, String format, @Nullable Object... arguments) {
    super(checkName + ": " + format.formatted(arguments));
  }
}
