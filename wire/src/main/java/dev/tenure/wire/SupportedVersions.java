package dev.tenure.wire;

/**
 * The versions of the peer protocol and of the stored formats that one release supports. A release
 * keeps the highest protocol version of the release before it, so that the two run together.
 *
 * @param maxFormat the release reads every stored format from 1 up to this one
 */
public record SupportedVersions(int minPeerProtocol, int maxPeerProtocol, int maxFormat) {
  /** Those of this release. */
  public static final SupportedVersions LOCAL =
      new SupportedVersions(PeerProtocol.V4, PeerProtocol.V5, FormatVersion.V6);

  public boolean supportsPeerProtocol(int version) {
    return minPeerProtocol <= version && version <= maxPeerProtocol;
  }

  public boolean sharesPeerProtocol(SupportedVersions other) {
    return supportsPeerProtocol(other.maxPeerProtocol)
        || other.supportsPeerProtocol(maxPeerProtocol);
  }

  /** Returns the range as text, such as "3" or "3-4". */
  public String formatPeerProtocols() {
    return minPeerProtocol + (minPeerProtocol == maxPeerProtocol ? "" : "-" + maxPeerProtocol);
  }
}
