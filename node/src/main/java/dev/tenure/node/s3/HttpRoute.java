package dev.tenure.node.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tenure.node.s3.HttpConnection.Request;
import dev.tenure.wire.UrlHosts;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.Base64;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;

/**
 * The way to a store: directly or through an HTTP proxy, with or without TLS.
 *
 * <p>Thread: any.
 */
final class HttpRoute {
  private final URI target;
  private final @Nullable URI proxy;
  private final @Nullable String proxyAuthorization;
  private final @Nullable SslContext tlsContext;

  /** With TLS, it trusts the JVM's trust store, and verifies the host name. */
  HttpRoute(URI target, ProxyConfiguration settings) {
    this.target = target;
    boolean isDirect =
        settings.host() == null
            || settings.nonProxyHosts().stream().anyMatch(UrlHosts.getHost(target)::matches);
    proxy =
        isDirect
            ? null
            : URI.create(
                Objects.requireNonNullElse(settings.scheme(), "http")
                    + "://"
                    + settings.host()
                    + (settings.port() > 0 ? ":" + settings.port() : ""));
    String login = settings.username() + ":" + settings.password();
    proxyAuthorization =
        settings.username() == null
            ? null
            : "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8));
    tlsContext = usesTls(target) || usesTls(getFirstHop()) ? createTlsContext() : null;
  }

  private static SslContext createTlsContext() {
    try {
      return SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS").build();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }

  static boolean usesTls(URI url) {
    return url.getScheme().equals("https");
  }

  static int getPort(URI url) {
    return UrlHosts.getPort(url) > 0 ? UrlHosts.getPort(url) : usesTls(url) ? 443 : 80;
  }

  URI getFirstHop() {
    return proxy == null ? target : proxy;
  }

  /** Addresses {@code request} to the proxy, if that forwards requests instead of bytes. */
  HttpRequest adaptRequest(HttpRequest request) {
    return proxy == null || usesTls(target)
        ? request
        : authorize(request.setUri("http://" + target.getRawAuthority() + request.uri()));
  }

  private HttpRequest authorize(HttpRequest request) {
    if (proxyAuthorization != null) {
      request.headers().set(HttpHeaderNames.PROXY_AUTHORIZATION, proxyAuthorization);
    }
    return request;
  }

  /** Runs on the loop of {@code channel}, which has just connected to the first hop. */
  CompletableFuture<HttpConnection> prepareConnection(Channel channel) {
    HttpConnection first = openConnection(channel, getFirstHop());
    if (proxy == null || !usesTls(target)) {
      return CompletableFuture.completedFuture(first);
    }
    String authority = UrlHosts.getHost(target) + ":" + getPort(target);
    var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.CONNECT, authority);
    head.headers().set(HttpHeaderNames.HOST, authority);
    return first
        .send(new Request(authorize(head), new byte[0], 0, () -> {}))
        .thenCompose(
            response -> {
              if (!response.isSuccessful()) {
                return CompletableFuture.failedFuture(
                    new IOException(
                        "the proxy %s has answered CONNECT %s with status %d"
                            .formatted(proxy, authority, response.status())));
              }
              first.removeHandlers();
              return CompletableFuture.completedFuture(openConnection(channel, target));
            });
  }

  private HttpConnection openConnection(Channel channel, URI peer) {
    if (tlsContext != null && usesTls(peer)) {
      String host = UrlHosts.getHost(peer);
      SslHandler handler =
          tlsContext.newHandler(
              channel.alloc(),
              NetUtil.isValidIpV6Address(host) ? host.substring(1, host.length() - 1) : host,
              getPort(peer));
      // The request's own timeout applies.
      handler.setHandshakeTimeoutMillis(0);
      channel.pipeline().addLast(handler);
    }
    return new HttpConnection(channel);
  }
}
