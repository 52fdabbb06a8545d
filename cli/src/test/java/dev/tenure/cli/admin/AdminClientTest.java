package dev.tenure.cli.admin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.config.AdminTokenOption;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AdminClientTest {
  @Test
  void timeoutCoversResponseBody() throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
            0,
            "/",
            exchange -> {
              exchange.sendResponseHeaders(200, 2);
              exchange.getResponseBody().write('{');
              exchange.getResponseBody().flush();
            });
    server.start();
    try {
      URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      var client = new AdminClient(url, new AdminTokenOption());

      assertThatThrownBy(() -> client.sendRequest("GET", "/", Duration.ofSeconds(1), Object.class))
          .isInstanceOf(OperatorException.class)
          .hasMessage("no answer from the admin port at " + url + " within 1000 ms");
    } finally {
      server.stop(0);
    }
  }
}
