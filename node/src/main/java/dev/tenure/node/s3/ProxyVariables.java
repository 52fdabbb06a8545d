package dev.tenure.node.s3;

import dev.tenure.node.common.HostPort;
import dev.tenure.wire.UrlHosts;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;

/**
 * Reads {@code https_proxy}, {@code http_proxy} and {@code no_proxy}. The SDK selects the variable
 * by the proxy's scheme instead of the target's, and matches no suffixes.
 */
record ProxyVariables(Map<String, String> environment) {
  /** Checks the variables, and selects no proxy if {@code no_proxy} has either of the two hosts. */
  Function<URI, ProxyConfiguration> createSelector(URI serviceUrl) {
    ProxyConfiguration serviceProxy = createConfiguration(serviceUrl);
    return bucketUrl -> isExcluded(bucketUrl) ? createConfiguration(bucketUrl) : serviceProxy;
  }

  ProxyConfiguration createConfiguration(URI target) {
    ProxyConfiguration.Builder builder =
        ProxyConfiguration.builder()
            .useEnvironmentVariableValues(false)
            .useSystemPropertyValues(false);
    if (isExcluded(target)) {
      return builder.build();
    }
    String name = target.getScheme() + "_proxy";
    Optional<URI> proxy = getVariable(name).map(value -> parseProxy(name, value));
    if (proxy.isEmpty()) {
      return builder.useSystemPropertyValues(true).build();
    }
    if (proxy.get().getUserInfo() != null) {
      String[] userAndPassword = proxy.get().getUserInfo().split(":", 2);
      builder
          .username(userAndPassword[0])
          .password(userAndPassword.length == 2 ? userAndPassword[1] : "");
    }
    String authority = proxy.get().getRawAuthority().replaceFirst(".*@", "");
    return builder.endpoint(URI.create(proxy.get().getScheme() + "://" + authority)).build();
  }

  private static URI parseProxy(String name, String value) {
    try {
      return new URI(value.contains("://") ? value : "http://" + value).parseServerAuthority();
    } catch (URISyntaxException _) {
      // The cause would show a password.
      throw new IllegalArgumentException(
          name + " must be http://[USER:PASSWORD@]HOST:PORT, with no underscore in HOST");
    }
  }

  private boolean isExcluded(URI target) {
    String host = UrlHosts.getHost(target).toLowerCase(Locale.ROOT);
    return HostPort.isLoopbackAuthority(host)
        || Arrays.stream(getVariable("no_proxy").orElse("").split("[,\\s]+", -1))
            .map(entry -> entry.toLowerCase(Locale.ROOT).replaceFirst("^\\*?\\.", ""))
            .anyMatch(
                entry ->
                    entry.equals("*") || (!entry.isEmpty() && ("." + host).endsWith("." + entry)));
  }

  private Optional<String> getVariable(String name) {
    return Optional.ofNullable(
            environment.getOrDefault(name, environment.get(name.toUpperCase(Locale.ROOT))))
        .filter(value -> !value.isBlank());
  }
}
