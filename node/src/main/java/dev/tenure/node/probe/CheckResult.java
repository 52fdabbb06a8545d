package dev.tenure.node.probe;

/** The outcome of one check of the store or the disk. */
public record CheckResult(String check, Status status, String detail) {
  public enum Status {
    PASS,
    /** Tenure can run, with the risk or cost that the detail names. */
    WARN,
    /** The store gave no conclusive answer in time, as in an outage. */
    UNKNOWN,
    FAIL
  }

  public boolean isAcceptable() {
    return status == Status.PASS || status == Status.WARN;
  }
}
