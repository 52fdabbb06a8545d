package dev.tenure.wire;

/** The versions of the protocol between nodes that this release speaks. */
public final class PeerProtocol {
  /** That of the previous release. */
  public static final int V4 = 4;

  /** A message of this version is sent only to a peer that speaks it. */
  public static final int V5 = 5;

  private PeerProtocol() {}
}
