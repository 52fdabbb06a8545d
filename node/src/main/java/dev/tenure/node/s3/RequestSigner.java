package dev.tenure.node.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tenure.core.model.Sha256;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;

/**
 * Signature Version 4 for S3. The SDK's signer gives the same result, and is so much more code that
 * compiling it delays a process's first failover; see journal/decisions/s3-client.md.
 *
 * <p>Thread: any.
 */
final class RequestSigner {
  private static final String ALGORITHM = "AWS4-HMAC-SHA256";
  private static final String MAC_ALGORITHM = "HmacSHA256";
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

  /** What all requests of one second share. */
  private record Scope(long epochSecond, String secret, String time, String name, byte[] key) {}

  private final String region;
  private final boolean signsBody;
  private volatile @Nullable Scope lastScope;

  /** Without {@code signsBody}, TLS has to protect the body. */
  RequestSigner(String region, boolean signsBody) {
    this.region = region;
    this.signsBody = signsBody;
  }

  /**
   * Signs all {@code headers}, whose names are in lower case, and adds those of the signature.
   *
   * @param path is encoded
   * @param query is encoded, and sorted by name
   */
  void addSignature(
      String method,
      String path,
      String query,
      SortedMap<String, String> headers,
      byte[] body,
      AwsCredentials credentials,
      long nowMillis) {
    Scope scope = getScope(credentials.secretAccessKey(), nowMillis);
    String bodyHash = signsBody ? computeHash(body) : "UNSIGNED-PAYLOAD";
    headers.put("x-amz-content-sha256", bodyHash);
    headers.put("x-amz-date", scope.time());
    if (credentials instanceof AwsSessionCredentials session) {
      headers.put("x-amz-security-token", session.sessionToken());
    }
    var lines = new StringBuilder();
    headers.forEach((name, value) -> lines.append(name).append(':').append(value).append('\n'));
    String names = String.join(";", headers.keySet());
    String request = String.join("\n", method, path, query, lines, names, bodyHash);
    String signedText =
        String.join(
            "\n", ALGORITHM, scope.time(), scope.name(), computeHash(request.getBytes(UTF_8)));
    String signature = HexFormat.of().formatHex(computeMac(scope.key(), signedText));
    headers.put(
        "authorization",
        ALGORITHM
            + " Credential="
            + credentials.accessKeyId()
            + "/"
            + scope.name()
            + ", SignedHeaders="
            + names
            + ", Signature="
            + signature);
  }

  private Scope getScope(String secret, long nowMillis) {
    long epochSecond = TimeUnit.MILLISECONDS.toSeconds(nowMillis);
    Scope scope = lastScope;
    if (scope == null || scope.epochSecond() != epochSecond || !scope.secret().equals(secret)) {
      String time = TIME_FORMAT.format(Instant.ofEpochSecond(epochSecond));
      String[] parts = {time.substring(0, time.indexOf('T')), region, "s3", "aws4_request"};
      byte[] key = ("AWS4" + secret).getBytes(UTF_8);
      for (String part : parts) {
        key = computeMac(key, part);
      }
      scope = new Scope(epochSecond, secret, time, String.join("/", parts), key);
      lastScope = scope;
    }
    return scope;
  }

  private static String computeHash(byte[] bytes) {
    return HexFormat.of().formatHex(Sha256.computeDigest(bytes));
  }

  private static byte[] computeMac(byte[] key, String text) {
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(new SecretKeySpec(key, MAC_ALGORITHM));
      return mac.doFinal(text.getBytes(UTF_8));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
