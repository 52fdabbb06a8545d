package dev.tenure.node.gateway;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of the client port.
 *
 * @param threadCount threads for socket I/O
 * @param allowedOrigins browser origins such as {@code https://app.example}, or {@code *}
 * @param allowsAnonymous whether a type without an access rule admits everyone
 * @param requestReadTimeout for receiving one whole HTTP request or WebSocket message, or a Hello
 * @param slowReaderTimeout for a client that reads none of its pending output
 */
public record GatewayConfig(
    InetSocketAddress listen,
    int threadCount,
    List<String> allowedOrigins,
    TrustedProxies trustedProxies,
    boolean allowsAnonymous,
    @Nullable Tls tls,
    int maxConnections,
    Duration requestReadTimeout,
    Duration slowReaderTimeout) {

  /** Connections over the limit that are kept long enough to be told so. */
  private static final int MAX_EXCESS_CONNECTIONS = 256;

  /** PEM files: the certificate chain, and its PKCS#8 private key. */
  public record Tls(Path certificate, Path key) {}

  public static GatewayConfig createDefault(InetSocketAddress listen) {
    return new GatewayConfig(
        listen,
        Math.clamp((Runtime.getRuntime().availableProcessors() * 3 + 4) / 8, 1, 4),
        List.of(),
        TrustedProxies.NONE,
        false,
        null,
        100_000,
        Duration.ofSeconds(30),
        Duration.ofSeconds(60));
  }

  /** Returns the highest connection limit whose excess connections fit in {@code socketLimit}. */
  public static int fitConnectionLimit(int socketLimit) {
    return Math.max(socketLimit / 2, socketLimit - MAX_EXCESS_CONNECTIONS);
  }

  int getMaxExcessConnections() {
    return Math.min(maxConnections, MAX_EXCESS_CONNECTIONS);
  }

  boolean isLoopback() {
    return !listen.isUnresolved() && listen.getAddress().isLoopbackAddress();
  }
}
