package dev.tenure.node.common;

import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host name or IP address, and a port. Port 0 asks a listener to choose a free one. */
public record HostPort(String host, int port) {
  private static final Pattern LOOPBACK_AUTHORITY =
      Pattern.compile("(localhost|127(\\.[0-9]{1,3}){3}|\\[::1])(:[0-9]{1,5})?");

  private static final Pattern FORMAT =
      Pattern.compile("(?:\\[([0-9a-fA-F:.]+)]|([A-Za-z0-9._-]+)):([0-9]{1,5})");
  private static final int MAX_PORT = 65535;

  public static HostPort parse(String text) {
    Matcher matcher = FORMAT.matcher(text);
    if (!matcher.matches() || Integer.parseInt(matcher.group(3)) > MAX_PORT) {
      throw new IllegalArgumentException(
          "'%s' is not HOST:PORT with a port from 0 to 65535, such as 127.0.0.1:7010"
              .formatted(text));
    }
    return new HostPort(
        matcher.group(matcher.group(1) != null ? 1 : 2), Integer.parseInt(matcher.group(3)));
  }

  /** Resolves the host name, which may block. */
  public InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  public boolean isLoopback() {
    InetSocketAddress address = resolve();
    return !address.isUnresolved() && address.getAddress().isLoopbackAddress();
  }

  public boolean isWildcard() {
    InetSocketAddress address = resolve();
    return !address.isUnresolved() && address.getAddress().isAnyLocalAddress();
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }

  /** Whether {@code HOST[:PORT]} is loopback without DNS, which could rebind any other name. */
  public static boolean isLoopbackAuthority(String authority) {
    return LOOPBACK_AUTHORITY.matcher(authority).matches();
  }
}
