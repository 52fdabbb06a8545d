package dev.tenure.node.gateway;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Determines a request's client. Anyone can send {@code X-Forwarded-For} and {@code
 * X-Forwarded-Proto}, so only what a configured proxy has added counts. It is immutable.
 */
public final class TrustedProxies {
  public static final TrustedProxies NONE = new TrustedProxies(List.of());

  /** Some proxies append the client's port. */
  private static final Pattern ADDRESS_WITH_PORT =
      Pattern.compile("(?:\\[(.+)]|([0-9.]+))(?::[0-9]+)?");

  private final List<IpSubnetFilterRule> networks;

  /** {@code isTls} describes the client's own connection. */
  record Client(String address, boolean isTls) {}

  /** Each of {@code networks} must pass {@link #isValidNetwork}. */
  public TrustedProxies(List<String> networks) {
    this.networks = networks.stream().map(TrustedProxies::parseNetwork).toList();
  }

  /** Whether {@code text} is an IP address, with or without a prefix length. */
  public static boolean isValidNetwork(String text) {
    try {
      var _ = parseNetwork(text);
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  private static IpSubnetFilterRule parseNetwork(String text) {
    String[] parts = text.strip().split("/", 2);
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(parts[0]);
    if (address == null) {
      throw new IllegalArgumentException("not an IP address: " + parts[0]);
    }
    int prefixLength =
        parts.length == 2 ? Integer.parseInt(parts[1]) : address.getAddress().length * Byte.SIZE;
    return new IpSubnetFilterRule(address, prefixLength, IpFilterRuleType.ACCEPT);
  }

  /**
   * Returns the last address of the chain that is no trusted proxy, or else the first valid one.
   */
  Client identifyClient(InetAddress peer, boolean isPeerTls, HttpHeaders headers) {
    if (!isTrusted(peer)) {
      return new Client(NetUtil.toAddressString(peer), isPeerTls);
    }
    InetAddress client = peer;
    for (String entry : listEntries(headers, "x-forwarded-for").reversed()) {
      InetAddress previousHop = parseHop(entry);
      if (previousHop == null || !isTrusted(client)) {
        break;
      }
      client = previousHop;
    }
    List<String> schemes = listEntries(headers, "x-forwarded-proto");
    boolean isTls = schemes.isEmpty() ? isPeerTls : schemes.getFirst().matches("(?i)https|wss");
    return new Client(NetUtil.toAddressString(client), isTls);
  }

  private boolean isTrusted(InetAddress address) {
    return !networks.isEmpty()
        && networks.stream().anyMatch(rule -> rule.matches(new InetSocketAddress(address, 0)));
  }

  private static List<String> listEntries(HttpHeaders headers, String name) {
    return headers.getAll(name).stream()
        .flatMap(line -> List.of(line.split(",", -1)).stream())
        .map(String::strip)
        .toList();
  }

  private static @Nullable InetAddress parseHop(String entry) {
    Matcher matcher = ADDRESS_WITH_PORT.matcher(entry);
    return NetUtil.createInetAddressFromIpAddressString(
        matcher.matches() ? matcher.group(matcher.group(1) != null ? 1 : 2) : entry);
  }
}
