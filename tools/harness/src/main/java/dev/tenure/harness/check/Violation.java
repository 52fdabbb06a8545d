package dev.tenure.harness.check;

/** A broken promise, with the evidence. */
public record Violation(Promise promise, String description) {
  /** P1 to P6 of docs/reference/promises.md, and the other guarantees that a fault run checks. */
  public enum Promise {
    P1_DURABLE,
    P2_ONE_OWNER,
    P3_UNIQUE_POSITIONS,
    P4_NO_SILENT_LOSS,
    P5_RESTORABLE,
    P6_ONCE,
    /** A subscription delivers every change in order. */
    SUBSCRIPTION,
    PROTOCOL,
    /** Writes resume when the faults end, and no node exits by itself. */
    LIVENESS,
    /** What one scenario expects in addition. */
    SCENARIO
  }

  @Override
  public String toString() {
    return promise + ": " + description;
  }
}
