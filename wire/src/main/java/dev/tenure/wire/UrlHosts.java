package dev.tenure.wire;

import java.net.URI;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads the host and the port of a URL. {@link URI} reports neither if the host has an underscore,
 * as the names of containers often do.
 */
public final class UrlHosts {
  private static final Pattern NAMED_AUTHORITY =
      Pattern.compile("(?:[^@]*@)?([\\w.-]*_[\\w.-]*)(?::([0-9]{1,5}))?");

  private UrlHosts() {}

  public static boolean hasHost(URI url) {
    return url.getHost() != null || matchAuthority(url).isPresent();
  }

  /** {@code url} must pass {@link #hasHost}. An IPv6 address keeps its brackets. */
  public static String getHost(URI url) {
    return url.getHost() != null ? url.getHost() : matchAuthority(url).orElseThrow().group(1);
  }

  /** Returns -1 if {@code url} names no port. */
  public static int getPort(URI url) {
    return url.getHost() != null
        ? url.getPort()
        : matchAuthority(url).map(match -> match.group(2)).map(Integer::parseInt).orElse(-1);
  }

  /** Returns the value of a Host header. */
  public static String formatAuthority(URI url) {
    return getHost(url) + (getPort(url) < 0 ? "" : ":" + getPort(url));
  }

  private static Optional<Matcher> matchAuthority(URI url) {
    return Optional.ofNullable(url.getRawAuthority())
        .map(NAMED_AUTHORITY::matcher)
        .filter(Matcher::matches);
  }
}
