package dev.tenure.node.s3;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.node.clock.StoreClock;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.net.URI;
import java.security.cert.CertificateException;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Map;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.regions.Region;

/** Builds requests without sending them. The SDK's signer is the reference. */
class S3EndpointTest {
  private static final byte[] BODY = {1, 2, 3};
  private static final Map<String, String> HEADERS =
      Map.of("if-match", "\"a\"", "content-length", "3");
  private static final Map<String, String> QUERY =
      Map.of("versions", "", "versionId", "a+b/c=", "prefix", "größe ~*");

  private AwsCredentials credentials = AwsBasicCredentials.create("id", "secret");

  @ParameterizedTest
  @CsvSource({
    "bucket, eu-west-1,  ,                       a=b/c d, https://bucket.s3.eu-west-1.amazonaws.com/a%3Db/c%20d",
    "bucket, eu-west-1,  ,                       '',      https://bucket.s3.eu-west-1.amazonaws.com/",
    "a.b.c,  eu-west-1,  ,                       key,     https://s3.eu-west-1.amazonaws.com/a.b.c/key",
    "bucket, cn-north-1, ,                       key,     https://bucket.s3.cn-north-1.amazonaws.com.cn/key",
    "bucket, auto,       https://store.test:443, key,     https://store.test/bucket/key",
    "bucket, us-east-1,  http://[::1]:9000/s3/,  '',      http://[::1]:9000/s3/bucket",
  })
  void addressesAndSignsLikeTheSdk(
      String bucket, String region, @Nullable URI endpointUrl, String key, URI expectedUrl) {
    var endpoint =
        new S3Endpoint(
            S3Config.createWithKey("s3://" + bucket, endpointUrl, "id", "secret"),
            new AwsIdentity(() -> credentials, Region.of(region)),
            _ -> ProxyConfiguration.builder().useEnvironmentVariableValues(false).build(),
            new StoreClock(),
            "test");

    HttpRequest first = endpoint.createRequest(HttpMethod.PUT, key, Map.of(), HEADERS, BODY);
    assertThat(first.headers().get("host")).isEqualTo(expectedUrl.getRawAuthority());
    assertThat(first.uri()).isEqualTo(expectedUrl.getRawPath());
    assertSignature(first, expectedUrl, region);

    credentials = AwsSessionCredentials.create("next-id", "next-secret", "token");
    HttpRequest second = endpoint.createRequest(HttpMethod.PUT, key, QUERY, HEADERS, BODY);
    assertThat(second.uri())
        .endsWith("?prefix=gr%C3%B6%C3%9Fe%20~%2A&versionId=a%2Bb%2Fc%3D&versions=");
    assertSignature(second, expectedUrl.resolve(second.uri()), region);
  }

  @Test
  void followsTheDualStackSetting() {
    System.setProperty("aws.useDualstackEndpoint", "true");
    try {
      var endpoint =
          new S3Endpoint(
              S3Config.createWithKey("s3://bucket", null, "id", "secret"),
              new AwsIdentity(() -> credentials, Region.EU_WEST_1),
              _ -> ProxyConfiguration.builder().useEnvironmentVariableValues(false).build(),
              new StoreClock(),
              "test");

      assertThat(
              endpoint
                  .createRequest(HttpMethod.PUT, "key", Map.of(), HEADERS, BODY)
                  .headers()
                  .get("host"))
          .isEqualTo("bucket.s3.dualstack.eu-west-1.amazonaws.com");
    } finally {
      System.clearProperty("aws.useDualstackEndpoint");
    }
  }

  @Test
  void namesTheCauseOfAFailedHandshake() {
    var error =
        new SSLHandshakeException(
            "General OpenSslEngine problem",
            new CertificateException("No name matching store.test found"));

    assertThat(S3Requests.toFailure(new DecoderException(error)).reason())
        .contains("No name matching store.test found");
  }

  private void assertSignature(HttpRequest actual, URI url, String region) {
    Instant time =
        DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmssX")
            .parse(actual.headers().get("x-amz-date"), Instant::from);
    SdkHttpRequest.Builder unsigned = SdkHttpRequest.builder().method(SdkHttpMethod.PUT).uri(url);
    HEADERS.forEach(unsigned::putHeader);
    SdkHttpRequest expected =
        AwsV4HttpSigner.create()
            .sign(
                request ->
                    request
                        .identity(credentials)
                        .request(unsigned.build())
                        .payload(ContentStreamProvider.fromByteArray(BODY))
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, region)
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                        .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false)
                        .putProperty(
                            AwsV4HttpSigner.SIGNING_CLOCK, Clock.fixed(time, ZoneOffset.UTC)))
            .request();
    assertThat(expected.headers()).containsKey("Authorization");
    expected.forEachHeader(
        (name, values) -> assertThat(actual.headers().getAll(name)).as(name).isEqualTo(values));
  }
}
