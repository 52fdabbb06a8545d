package dev.tenure.node.s3;

import dev.tenure.node.clock.StoreClock;
import dev.tenure.wire.UrlHosts;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.net.URI;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Function;
import software.amazon.awssdk.awscore.endpoint.DualstackEnabledProvider;
import software.amazon.awssdk.awscore.endpoint.FipsEnabledProvider;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.services.s3.S3Utilities;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Addresses and signs the requests to one bucket.
 *
 * <p>Thread: any that may block, since credentials may have to be fetched.
 */
final class S3Endpoint {
  private final AwsIdentity identity;
  private final StoreClock clock;
  private final String userAgent;
  private final URI bucketUrl;
  private final HttpRoute route;
  private final String host;
  private final RequestSigner signer;

  S3Endpoint(
      S3Config config,
      AwsIdentity identity,
      Function<URI, ProxyConfiguration> selectProxy,
      StoreClock clock,
      String userAgent) {
    this.identity = identity;
    this.clock = clock;
    this.userAgent = userAgent;
    bucketUrl = resolveBucketUrl(config, identity);
    // A front end may drop a default port before the store checks the signature.
    host =
        UrlHosts.getHost(bucketUrl)
            + (SdkHttpUtils.isUsingStandardPort(bucketUrl.getScheme(), UrlHosts.getPort(bucketUrl))
                ? ""
                : ":" + UrlHosts.getPort(bucketUrl));
    signer = new RequestSigner(identity.region().id(), !HttpRoute.usesTls(bucketUrl));
    route = new HttpRoute(bucketUrl, selectProxy.apply(bucketUrl));
  }

  /** Returns the URL to which a slash and a key are appended. */
  private static URI resolveBucketUrl(S3Config config, AwsIdentity identity) {
    String name = config.url().bucketName();
    if (config.endpoint() != null) {
      return URI.create(config.endpoint().toString().replaceFirst("/*$", "/" + name));
    }
    String keyUrl =
        S3Utilities.builder()
            .region(identity.region())
            .dualstackEnabled(
                DualstackEnabledProvider.builder()
                    .profileName(config.profile())
                    .build()
                    .isDualstackEnabled()
                    .orElse(false))
            .fipsEnabled(
                FipsEnabledProvider.builder()
                    .profileName(config.profile())
                    .build()
                    .isFipsEnabled()
                    .orElse(false))
            .build()
            .getUrl(request -> request.bucket(name).key("key"))
            .toString();
    return URI.create(keyUrl.substring(0, keyUrl.lastIndexOf('/')));
  }

  HttpRoute getRoute() {
    return route;
  }

  /** {@code key} is empty for a request to the bucket itself. */
  HttpRequest createRequest(
      HttpMethod method,
      String key,
      Map<String, String> query,
      Map<String, String> headers,
      byte[] body) {
    String bucketPath = bucketUrl.getRawPath();
    String path =
        key.isEmpty() && !bucketPath.isEmpty()
            ? bucketPath
            : bucketPath + "/" + SdkHttpUtils.urlEncodeIgnoreSlashes(key);
    var parameters = new StringJoiner("&");
    new TreeMap<>(query)
        .forEach((name, value) -> parameters.add(name + "=" + SdkHttpUtils.urlEncode(value)));
    var allHeaders = new TreeMap<>(headers);
    allHeaders.put("host", host);
    signer.addSignature(
        method.name(),
        path,
        parameters.toString(),
        allHeaders,
        body,
        identity.credentials().resolveCredentials(),
        clock.getWallMillis());
    allHeaders.put("user-agent", userAgent);
    var head =
        new DefaultHttpRequest(
            HttpVersion.HTTP_1_1, method, query.isEmpty() ? path : path + "?" + parameters);
    allHeaders.forEach(head.headers()::set);
    return route.adaptRequest(head);
  }
}
