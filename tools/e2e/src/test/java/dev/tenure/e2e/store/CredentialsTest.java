package dev.tenure.e2e.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.CommandResult;
import dev.tenure.harness.cluster.Installation;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Which source of credentials a command uses. One server on loopback stands in for the bucket, STS
 * and the metadata service. It denies every bucket request, and records the key that signed it.
 */
final class CredentialsTest {
  private static final String EXPIRATION = "2099-01-01T00:00:00Z";

  @TempDir Path directory;
  private final Map<String, String> environment = new HashMap<>();
  private final Set<String> contacts = ConcurrentHashMap.newKeySet();
  private HttpServer server;
  private String url;

  @BeforeEach
  void startServer() throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server = HttpServer.create(address, 0, "/", this::handleRequest);
    server.start();
    url = "http://127.0.0.1:" + server.getAddress().getPort();
    environment.put("AWS_EC2_METADATA_SERVICE_ENDPOINT", url);
    environment.put("AWS_ENDPOINT_URL_STS", url);
    // If the SDK ignores an endpoint above, its request still ends at this server.
    environment.put("https_proxy", url);
    environment.put("AWS_CONFIG_FILE", directory.resolve("config").toString());
    environment.put("AWS_SHARED_CREDENTIALS_FILE", directory.resolve("credentials").toString());
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void contactsNothingWithoutCredentials() {
    assertThat(runDoctor().errorOutput()).contains("no S3 credentials");
    assertThat(contacts).isEmpty();
  }

  @Test
  void usesTheMetadataServiceOnlyWhenAllowed() {
    runDoctor("--instance-credentials");
    assertThat(contacts).containsExactlyInAnyOrder("metadata", "bucket as instance-key");
  }

  @Test
  void keepsAProfileFromReachingTheMetadataService() throws IOException {
    Files.writeString(
        directory.resolve("config"),
        """
        [default]
        defaults_mode = auto
        role_arn = arn:aws:iam::123456789012:role/tenure
        credential_source = Ec2InstanceMetadata
        """);
    assertThat(runDoctor("--timeout", "1ms").exitCode()).isOne();
    assertThat(contacts).isEmpty();
  }

  @Test
  void usesAProfile() throws IOException {
    Files.writeString(
        directory.resolve("credentials"),
        "[other]\naws_access_key_id = profile-key\naws_secret_access_key = secret\n");
    assertThat(runDoctor("--aws-profile", "other").output()).contains("HTTP 403 AccessDenied");
    assertThat(contacts).containsExactly("bucket as profile-key");
  }

  @Test
  void assumesTheRolesOfAChainOfProfiles() throws IOException {
    Files.writeString(
        directory.resolve("config"),
        """
        [default]
        defaults_mode = auto
        role_arn = arn:aws:iam::123456789012:role/tenure
        source_profile = web
        [profile web]
        role_arn = arn:aws:iam::123456789012:role/web
        web_identity_token_file = %s
        """
            .formatted(Files.writeString(directory.resolve("token"), "token")));
    runDoctor();
    assertThat(contacts).containsExactlyInAnyOrder("sts", "sts as role-key", "bucket as role-key");
  }

  @Test
  void exchangesAWebIdentityToken() throws IOException {
    Path tokenFile = Files.writeString(directory.resolve("token"), "token");
    environment.put("AWS_WEB_IDENTITY_TOKEN_FILE", tokenFile.toString());
    environment.put("AWS_ROLE_ARN", "arn:aws:iam::123456789012:role/tenure");
    runDoctor();
    assertThat(contacts).containsExactlyInAnyOrder("sts", "bucket as role-key");
  }

  @Test
  void bypassesAProxyForLoopback() {
    environment.put("AWS_ACCESS_KEY_ID", "variable-key");
    environment.put("AWS_SECRET_ACCESS_KEY", "secret");
    environment.put("http_proxy", url);
    runDoctor();
    assertThat(contacts).containsExactly("bucket as variable-key");
  }

  @Test
  void reachesAnHttpsEndpointThroughTheProxy() throws IOException {
    environment.put("AWS_ACCESS_KEY_ID", "variable-key");
    environment.put("AWS_SECRET_ACCESS_KEY", "secret");
    try (var proxy = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      proxy.setSoTimeout(10_000);
      environment.put("https_proxy", "http://127.0.0.1:" + proxy.getLocalPort());

      runDoctor("--endpoint", "https://store.localhost", "--timeout", "1ms");

      try (Socket socket = proxy.accept()) {
        assertThat(new String(socket.getInputStream().readNBytes(27), UTF_8))
            .isEqualTo("CONNECT store.localhost:443");
      }
    }
  }

  private CommandResult runDoctor(String... options) {
    var command = new ArrayList<>(List.of(Installation.locate().getLauncher().toString()));
    command.addAll(List.of("doctor", "--bucket", "s3://bucket", "--endpoint", url));
    command.addAll(List.of(options));
    var builder = new ProcessBuilder(command);
    builder.environment().keySet().retainAll(Set.of("PATH"));
    builder.environment().putAll(environment);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("TENURE_JAVA_OPTS", ClusterOptions.SMALL_JAVA_OPTIONS);
    return CommandResult.run(builder);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    String authorization = exchange.getRequestHeaders().getFirst("Authorization");
    String signer =
        authorization == null ? "" : authorization.replaceAll(".*Credential=([^/]+)/.*", " as $1");
    String path = exchange.getRequestURI().getPath();
    if (exchange.getRequestURI().isAbsolute()) {
      contacts.add("proxy");
    }
    if (path.startsWith("/bucket")) {
      contacts.add("bucket" + signer);
      sendResponse(exchange, 403, "<Error><Code>AccessDenied</Code></Error>");
    } else if (path.startsWith("/latest")) {
      contacts.add("metadata");
      String credentials =
          """
          {"AccessKeyId": "instance-key", "SecretAccessKey": "secret", "Token": "token",
           "Expiration": "%s"}
          """
              .formatted(EXPIRATION);
      sendResponse(exchange, 200, path.endsWith("/role") ? credentials : "role");
    } else {
      contacts.add("sts" + signer);
      sendResponse(
          exchange,
          200,
          """
          <%2$sResponse><%2$sResult><Credentials>
          <AccessKeyId>role-key</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
          <SessionToken>token</SessionToken><Expiration>%1$s</Expiration></Credentials>
          <AssumedRoleUser><Arn>arn:aws:sts::123456789012:assumed-role/tenure/a</Arn></AssumedRoleUser>
          </%2$sResult></%2$sResponse>
          """
              .formatted(EXPIRATION, body.replaceAll(".*Action=(\\w+).*", "$1")));
    }
  }

  private static void sendResponse(HttpExchange exchange, int status, String text)
      throws IOException {
    try (exchange) {
      byte[] body = text.getBytes(UTF_8);
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
