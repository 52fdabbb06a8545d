package dev.tenure.wire;

/** The key prefixes of subscriptions and mirrors. */
public final class Prefixes {
  private Prefixes() {}

  /** Returns whether a key can start with both prefixes. */
  public static boolean overlap(String first, String second) {
    return first.startsWith(second) || second.startsWith(first);
  }
}
