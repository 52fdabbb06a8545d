package dev.tenure.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Filter;
import com.sun.net.httpserver.HttpContext;
import com.sun.net.httpserver.HttpServer;
import dev.tenure.node.admin.ZoneSpread;
import dev.tenure.node.config.NodeAdminPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class WaitCommandTest {
  @ParameterizedTest
  @CsvSource({"200,true,[],0", "200,true,[\"a1\"],1", "200,false,[],1", "404,true,[],1"})
  void succeedsOnlyOnceEveryLogIsSpread(
      int status, boolean isKnown, String owners, int expectedExitCode) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    addRoute(server, "/api/node", 200, "{\"name\":\"a1\",\"zone\":\"a\",\"ready\":true}");
    addRoute(
        server,
        ZoneSpread.PATH,
        status,
        "{\"isKnown\":%s,\"unspreadLogOwners\":%s}".formatted(isKnown, owners));
    server.start();
    try {
      String url = "http://localhost:" + server.getAddress().getPort();

      int exitCode =
          new CommandLine(new WaitCommand()).execute("--admin-url", url, "--timeout", "PT0S");

      assertThat(exitCode).isEqualTo(expectedExitCode);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void usesThePortAndTokenOfTheNodesFile(@TempDir Path directory) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    var authorization = new AtomicReference<String>();
    addRoute(server, "/api/node", 200, "{\"ready\":true}")
        .getFilters()
        .add(
            Filter.beforeHandler(
                "records the token",
                exchange ->
                    authorization.set(exchange.getRequestHeaders().getFirst("Authorization"))));
    Path file =
        Files.writeString(
            directory.resolve("tenure.toml"),
            "admin-listen = '0.0.0.0:%d'\nadmin-token = 'token-of-$the-node-file'\nzone = 'a'\n"
                .formatted(server.getAddress().getPort()));
    server.start();
    try {
      int exitCode =
          new CommandLine(new WaitCommand())
              .execute("--node-config", file.toString(), "--timeout", "PT0S");

      assertThat(exitCode).isZero();
      assertThat(authorization).hasValue("Bearer token-of-$the-node-file");
    } finally {
      server.stop(0);
    }
  }

  @Test
  void refusesANodeFileWithAnUnknownKey(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("tenure.toml"), "admin-tokn = 'x'\n");

    assertThatThrownBy(() -> NodeAdminPort.read(file, Map.of()))
        .hasMessageContaining("did you mean 'admin-token'?");
  }

  @Test
  @Timeout(120)
  void endsWithTheNodesProcess() throws IOException, InterruptedException {
    Process node = new ProcessBuilder("true").start();
    node.waitFor();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    addRoute(server, "/api/node", 200, "{\"ready\":false}");
    server.start();
    try {
      String url = "http://localhost:" + server.getAddress().getPort();

      int exitCode =
          new CommandLine(new WaitCommand())
              .execute("--admin-url", url, "--node-pid", "" + node.pid(), "--timeout", "PT1H");

      assertThat(exitCode).isOne();
    } finally {
      server.stop(0);
    }
  }

  private static HttpContext addRoute(HttpServer server, String path, int status, String json) {
    byte[] body = json.getBytes(StandardCharsets.UTF_8);
    return server.createContext(
        path,
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
          }
        });
  }
}
