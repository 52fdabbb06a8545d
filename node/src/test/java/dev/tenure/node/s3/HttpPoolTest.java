package dev.tenure.node.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.tenure.node.s3.HttpConnection.Request;
import dev.tenure.node.s3.HttpConnection.Response;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;

/** Each route to a store, against servers on loopback that return a request's body in chunks. */
@Timeout(120)
class HttpPoolTest {
  private static final String PASSWORD = "temporary";
  private static final String PROXY_AUTHORIZATION = "Basic dXNlcjpwQHNz";
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final List<String> REQUESTS = new CopyOnWriteArrayList<>();
  private static final ExecutorService THREADS = Executors.newCachedThreadPool();
  private static final byte[] BODY = new byte[300_000];
  private static Path keyStoreFile;
  private static HttpServer plainServer;
  private static HttpsServer tlsServer;
  private final List<HttpPool> pools = new ArrayList<>();

  @BeforeAll
  static void startServers(@TempDir Path directory) throws Exception {
    new Random(1).nextBytes(BODY);
    keyStoreFile = directory.resolve("keys.p12");
    var command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/keytool"));
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-dname", "CN=localhost"));
    command.addAll(List.of("-keystore", keyStoreFile.toString(), "-storepass", PASSWORD));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    char[] password = PASSWORD.toCharArray();
    keys.init(KeyStore.getInstance(keyStoreFile.toFile(), password), password);
    var context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), null, null);
    plainServer = HttpServer.create(new InetSocketAddress(LOOPBACK, 0), 0);
    tlsServer = HttpsServer.create(new InetSocketAddress(LOOPBACK, 0), 0);
    tlsServer.setHttpsConfigurator(new HttpsConfigurator(context));
    for (HttpServer server : List.of(plainServer, tlsServer)) {
      server.createContext("/", HttpPoolTest::echoBody);
      server.setExecutor(THREADS);
      server.start();
    }
  }

  @AfterEach
  void closePools() {
    pools.forEach(HttpPool::close);
    REQUESTS.clear();
  }

  @AfterAll
  static void stopServers() {
    plainServer.stop(0);
    tlsServer.stop(0);
    THREADS.shutdownNow();
  }

  @Test
  void reusesATlsConnection() {
    HttpRoute route = createTrustingRoute("localhost", buildProxy());
    HttpPool pool = openPool(route);

    Response first = sendBody(pool, route);
    Response second = sendBody(pool, route);

    assertThat(second.body()).isEqualTo(BODY);
    assertThat(second.headers().get("Client-Port")).isEqualTo(first.headers().get("Client-Port"));
  }

  @Test
  void refusesACertificateForAnotherHostOrFromAnUnknownIssuer() {
    URI url = URI.create("https://localhost:" + tlsServer.getAddress().getPort());
    for (HttpRoute route :
        List.of(
            createTrustingRoute("127.0.0.1", buildProxy()),
            new HttpRoute(url, buildProxy().build()))) {
      assertThatThrownBy(() -> sendBody(openPool(route), route))
          .rootCause()
          .isInstanceOfAny(SSLException.class, GeneralSecurityException.class);
    }
    assertThat(REQUESTS).isEmpty();
  }

  @Test
  void tunnelsTlsThroughAProxyThatAloneGetsItsCredentials() throws IOException {
    try (var proxy = new ServerSocket(0, 1, LOOPBACK)) {
      var _ = THREADS.submit(() -> serveTunnel(proxy.accept()));
      HttpRoute route = createTrustingRoute("localhost", buildProxy(proxy.getLocalPort()));

      assertThat(sendBody(openPool(route), route).body()).isEqualTo(BODY);
    }
    assertThat(REQUESTS.getFirst())
        .startsWith("CONNECT localhost:" + tlsServer.getAddress().getPort() + " HTTP/1.1")
        .contains(PROXY_AUTHORIZATION);
    assertThat(REQUESTS.getLast()).isEqualTo("/key null");
  }

  @Test
  void sendsAPlainRequestToTheProxy() {
    var route =
        new HttpRoute(
            URI.create("http://store.localhost:9000"),
            buildProxy(plainServer.getAddress().getPort()).build());

    assertThat(sendBody(openPool(route), route).body()).isEqualTo(BODY);
    assertThat(REQUESTS).containsExactly("http://store.localhost:9000/key " + PROXY_AUTHORIZATION);
  }

  @Test
  void keepsTheConnectionOfAThrottledUpload() {
    var route = createPlainRoute(plainServer.getAddress().getPort());
    HttpPool pool = openPool(route);

    Response throttled = startUpload(pool, route, "/throttled", new byte[10], () -> {}).join();

    assertThat(throttled.status()).isEqualTo(503);
    assertThat(sendBody(pool, route).headers().get("Client-Port"))
        .isEqualTo(throttled.headers().get("Client-Port"));
  }

  /** Bytes that wait in the kernel count as sent, so their transfer would show no progress. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void reportsTheProgressOfAnUploadAsTheStoreReadsIt() throws IOException {
    int chunkBytes = 64 << 10;
    int chunkCount = 256;
    try (var server = new ServerSocket(0, 1, LOOPBACK)) {
      server.setReceiveBufferSize(chunkBytes);
      var route = createPlainRoute(server.getLocalPort());
      var sentChunkCount = new AtomicInteger();
      var _ =
          startUpload(
              openPool(route),
              route,
              "/key",
              new byte[chunkCount * chunkBytes],
              sentChunkCount::incrementAndGet);

      try (Socket client = server.accept()) {
        for (int readChunkCount = 0; readChunkCount < chunkCount; readChunkCount++) {
          client.getInputStream().skipNBytes(chunkBytes);
          LockSupport.parkNanos(1_000_000);
          assertThat(sentChunkCount.get() - readChunkCount)
              .as("the chunks in buffers")
              .isLessThan(16);
        }
      }
    }
  }

  private static HttpRoute createPlainRoute(int port) {
    return new HttpRoute(URI.create("http://127.0.0.1:" + port), buildProxy().build());
  }

  private static ProxyConfiguration.Builder buildProxy() {
    return ProxyConfiguration.builder()
        .useEnvironmentVariableValues(false)
        .useSystemPropertyValues(false);
  }

  private static ProxyConfiguration.Builder buildProxy(int port) {
    return buildProxy()
        .endpoint(URI.create("http://127.0.0.1:" + port))
        .username("user")
        .password("p@ss");
  }

  private static HttpRoute createTrustingRoute(String host, ProxyConfiguration.Builder proxy) {
    System.setProperty("javax.net.ssl.trustStore", keyStoreFile.toString());
    System.setProperty("javax.net.ssl.trustStorePassword", PASSWORD);
    try {
      return new HttpRoute(
          URI.create("https://" + host + ":" + tlsServer.getAddress().getPort()), proxy.build());
    } finally {
      System.clearProperty("javax.net.ssl.trustStore");
      System.clearProperty("javax.net.ssl.trustStorePassword");
    }
  }

  private HttpPool openPool(HttpRoute route) {
    pools.add(new HttpPool("test", route, Duration.ofMinutes(1), THREADS));
    return pools.getLast();
  }

  private static Response sendBody(HttpPool pool, HttpRoute route) {
    return startUpload(pool, route, "/key", BODY, () -> {}).join();
  }

  private static CompletableFuture<Response> startUpload(
      HttpPool pool, HttpRoute route, String path, byte[] body, Runnable onProgress) {
    var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.PUT, path);
    head.headers().set("Host", "store").set("Content-Length", body.length);
    var result = new CompletableFuture<Response>();
    pool.send(new Request(route.adaptRequest(head), body, body.length, onProgress), result);
    return result;
  }

  private static void echoBody(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      String authorization = exchange.getRequestHeaders().getFirst("Proxy-Authorization");
      REQUESTS.add(exchange.getRequestURI() + " " + authorization);
      int clientPort = exchange.getRemoteAddress().getPort();
      exchange.getResponseHeaders().set("Client-Port", Integer.toString(clientPort));
      exchange.sendResponseHeaders(
          exchange.getRequestURI().getPath().equals("/throttled") ? 503 : 200, 0);
      exchange.getResponseBody().write(body);
    }
  }

  private static long serveTunnel(Socket client) throws IOException {
    try (client;
        var server = new Socket(LOOPBACK, tlsServer.getAddress().getPort())) {
      var head = new StringBuilder();
      while (head.indexOf("\r\n\r\n") < 0) {
        head.append(Character.toString(client.getInputStream().read()));
      }
      REQUESTS.add(head.toString());
      client.getOutputStream().write("HTTP/1.0 200 Established\r\n\r\n".getBytes(UTF_8));
      var _ = THREADS.submit(() -> server.getInputStream().transferTo(client.getOutputStream()));
      return client.getInputStream().transferTo(server.getOutputStream());
    }
  }
}
