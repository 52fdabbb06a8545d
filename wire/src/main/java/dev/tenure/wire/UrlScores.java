package dev.tenure.wire;

import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Locale;

/** The hashes of node URLs that docs/reference/client-protocol.md specifies. */
public final class UrlScores {
  private UrlScores() {}

  /** {@code objectId} is {@code TYPE/NAME}, without percent-encoding. */
  public static long computeScore(URI nodeUrl, String objectId) {
    String path = nodeUrl.getRawPath() + (nodeUrl.getRawPath().endsWith("/") ? "" : "/");
    String host = UrlHosts.getHost(nodeUrl).toLowerCase(Locale.ROOT);
    return computeHash(host + ":" + getPort(nodeUrl) + path + objectId);
  }

  /** Returns the value that identifies {@code nodeUrl} in a {@link ServerFrame.Route}. */
  public static long computeAddressHash(URI nodeUrl) {
    return computeScore(nodeUrl, "");
  }

  /** The same for a URL without a path, whose {@code authority} is {@code HOST:PORT}. */
  public static long computeAddressHash(String authority) {
    return computeHash(authority.toLowerCase(Locale.ROOT) + "/");
  }

  /** Returns the port of {@code url}, or the default of its scheme. */
  public static int getPort(URI url) {
    boolean usesTls = url.getScheme().equals("https") || url.getScheme().equals("wss");
    return UrlHosts.getPort(url) >= 0 ? UrlHosts.getPort(url) : usesTls ? 443 : 80;
  }

  /** FNV-1a with the finalizer of MurmurHash3. */
  private static long computeHash(String text) {
    int hash = 0x811c9dc5;
    for (byte value : text.getBytes(StandardCharsets.UTF_8)) {
      hash = (hash ^ (value & 0xff)) * 0x01000193;
    }
    hash = (hash ^ (hash >>> 16)) * 0x85ebca6b;
    hash = (hash ^ (hash >>> 13)) * 0xc2b2ae35;
    return Integer.toUnsignedLong(hash ^ (hash >>> 16));
  }
}
