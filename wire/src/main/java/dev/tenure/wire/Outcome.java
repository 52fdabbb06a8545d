package dev.tenure.wire;

/** What an error says about the request that it answers. */
public enum Outcome {
  /** The request was not applied, and this attempt never will be. */
  REFUSED("refused"),
  /** The request may have been applied. Only a resend under the same id is safe. */
  UNKNOWN("unknown");

  private final String wireName;

  Outcome(String wireName) {
    this.wireName = wireName;
  }

  /** Returns the value of the {@code outcome} field in a problem document. */
  public String getWireName() {
    return wireName;
  }
}
