package dev.tenure.e2e.gateway;

import static dev.tenure.e2e.gateway.RawConnection.BINARY;
import static dev.tenure.e2e.gateway.RawConnection.FRAMED;
import static dev.tenure.e2e.gateway.RawConnection.TEXT;
import static dev.tenure.e2e.gateway.RawConnection.fetch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.Polling;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ClientFrame.Send;
import dev.tenure.wire.Limits;
import dev.tenure.wire.ServerFrame;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Bad input gets a clear error, changes nothing, and does not affect another client's socket. */
final class BadInputTest {
  private static final String TARGET = "/objects/echo/target";
  private static final int MAX_CONNECTIONS = 30;

  private static LocalCluster cluster;
  private static LocalNode node;
  private static RawConnection otherConnection;

  interface ClientAction {
    void perform(RawConnection connection) throws IOException;
  }

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster =
        LocalCluster.start(
            new ClusterOptions(directory)
                .setNodeCount(1)
                .setApplicationJar(EchoApplication.writeJar(directory))
                .addNodeArguments("--request-read-timeout", "2s", "--slow-reader-timeout", "2s")
                .addNodeArguments("--max-connections", String.valueOf(MAX_CONNECTIONS)));
    node = cluster.getNodes().getFirst();
    otherConnection = RawConnection.openSession(node, TARGET, "");
  }

  @AfterEach
  void checkThatNothingChanged() throws IOException {
    otherConnection.writeFrames(new ClientFrame.Query(1, new byte[0]));
    assertThat(otherConnection.readFrame(ServerFrame.Answer.class).position().sequence()).isZero();
    assertThat(node.readLog()).doesNotContain("unexpected error", "LEAK");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    otherConnection.close();
    cluster.close();
  }

  static Stream<Arguments> listBadRequests() {
    String put = "PUT " + TARGET + " HTTP/1.1\r\n";
    return Stream.of(
        arguments("400 bad_request", "not http\r\n\r\n"),
        arguments("400 bad_request", "GET /objects/echo/%zz HTTP/1.1\r\n\r\n"),
        arguments("400 bad_request", "GET /objects/echo/%ff HTTP/1.1\r\n\r\n"),
        arguments("400 bad_request", "GET /objects/echo/\u00e9 HTTP/1.1\r\n\r\n"),
        arguments("400 bad_request", "GET /objects/echo//a HTTP/1.1\r\n\r\n"),
        arguments("400 bad_request", "GET /objects/ECHO/a HTTP/1.1\r\n\r\n"),
        arguments("400 bad_request", "GET /objects/echo/" + "n".repeat(257) + " HTTP/1.1\r\n\r\n"),
        arguments("404 not_found", "GET /objects/echo HTTP/1.1\r\n\r\n"),
        arguments("404 unknown_type", "GET /objects/absent/a HTTP/1.1\r\n\r\n"),
        arguments("400 bad_request", put + "Tenure-Last-Position: 1.x\r\n\r\n"),
        arguments("400 bad_request", put + "Idempotency-Key: " + "k".repeat(257) + "\r\n\r\n"),
        arguments("400 bad_request", put + "Content-Length: -1\r\n\r\n"),
        arguments("400 bad_request", put + "Transfer-Encoding: chunked\r\n\r\nzz\r\n"),
        arguments("400 bad_request", put + "Transfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n"),
        arguments("400 bad_request", put + "Upgrade: websocket\r\n\r\n"),
        arguments("413 too_large", put + "Content-Length: 99999999999\r\n\r\n"),
        arguments(
            "413 too_large",
            put + "Transfer-Encoding: chunked\r\n\r\n500000\r\n" + "x".repeat(5 << 20)),
        arguments("431 headers_too_large", put + "Long: " + "x".repeat(40_000) + "\r\n\r\n"),
        arguments("408 request_timeout", put + "Content-Length: 2\r\n\r\nx"));
  }

  @ParameterizedTest(name = "{index}: {0}")
  @MethodSource("listBadRequests")
  void refusesABadRequest(String expected, String request) throws IOException {
    try (RawConnection connection = RawConnection.connect(node)) {
      connection.writeText(request);
      assertThat(connection.readReply().describeProblem()).isEqualTo(expected + " refused");
    }
  }

  static Stream<Arguments> listBadMessages() {
    var valid = new Send(1, 0, new byte[1]);
    var oversized = new Send(2, 0, new byte[Limits.MAX_MESSAGE_BYTES + 1]);
    return Stream.of(
        createCase(
            "protocol_error 1008", socket -> socket.writeMessage(BINARY, new byte[] {99, 0})),
        createCase("protocol_error 1008", socket -> socket.writeMessage(BINARY, new byte[] {2, 9})),
        createCase("protocol_error 1008", socket -> socket.writeMessage(TEXT, new byte[] {'a'})),
        createCase("protocol_error 1008", socket -> socket.writeBytes(new byte[] {-126, 0})),
        createCase(
            "protocol_error 1008", socket -> socket.writeFrames(RawConnection.createHello(""))),
        createCase(
            "protocol_error 1008", socket -> socket.writeFrames(new Send(9999, 0, new byte[1]))),
        createCase("too_large 1009", socket -> socket.writeFrames(valid, oversized)),
        createCase("too_large 1009", socket -> socket.writeMessageHeader(BINARY, 1 << 30)),
        createCase(
            "too_large 1009",
            socket -> {
              socket.writeMessage(0x02, new byte[3 << 20]);
              socket.writeMessage(0x00, new byte[3 << 20]);
            }),
        createCase("request_timeout 1013", socket -> socket.writeMessageHeader(BINARY, 100)));
  }

  private static Arguments createCase(String expected, ClientAction action) {
    return arguments(expected, action);
  }

  @ParameterizedTest(name = "{index}: {0}")
  @MethodSource("listBadMessages")
  void closesASocketAfterABadMessage(String expected, ClientAction action) throws IOException {
    try (RawConnection socket = RawConnection.openSession(node, TARGET, "")) {
      socket.readFrame(ServerFrame.Synced.class);
      action.perform(socket);
      assertThat(socket.readFailure()).isEqualTo(expected);
    }
  }

  @Test
  void requiresAHelloFirstAndInTime() throws IOException {
    try (RawConnection hasty = RawConnection.openWebSocket(node, TARGET, FRAMED);
        RawConnection silent = RawConnection.openWebSocket(node, TARGET, FRAMED);
        RawConnection withoutRequest = RawConnection.connect(node)) {
      hasty.writeFrames(new Send(1, 0, new byte[1]));
      assertThat(hasty.readFailure()).isEqualTo("protocol_error 1008");
      assertThat(silent.readFailure()).isEqualTo("request_timeout 1013");
      withoutRequest.readUntilClosed();
    }
  }

  @Test
  void namesTheWebSocketVersionAndAcceptsAnAbsoluteTarget() throws IOException {
    try (RawConnection connection = RawConnection.connect(node)) {
      connection.writeRequest("GET http://localhost/live", "");
      assertThat(connection.readReply().status()).isEqualTo(200);

      connection.writeRequest(
          "GET " + TARGET, "", "Upgrade: websocket", "Sec-WebSocket-Version: 8");
      assertThat(connection.readReply().headers())
          .containsEntry("sec-websocket-version", "13")
          .hasEntrySatisfying("date", date -> assertThat(date).endsWith(" GMT"));
    }
  }

  @Test
  void refusesAnUnknownTypeAndProtocolVersion() throws IOException {
    try (RawConnection socket = RawConnection.openSession(node, "/objects/absent/a", "");
        RawConnection newer = RawConnection.connect(node)) {
      assertThat(socket.readFailure()).isEqualTo("unknown_type 1008");
      assertThat(newer.requestUpgrade(TARGET, "Sec-WebSocket-Protocol: tenure.v2").body())
          .contains("speaks tenure.v1");
    }
  }

  @Test
  void refusesAnUpgradeWithALastPosition() throws IOException {
    try (RawConnection connection = RawConnection.connect(node)) {
      assertThat(connection.requestUpgrade(TARGET, "Tenure-Last-Position: 1.7").status())
          .isEqualTo(400);
    }
  }

  @Test
  void closesAPlainSocketAfterInvalidText() throws IOException {
    try (RawConnection socket = RawConnection.openWebSocket(node, TARGET)) {
      socket.writeMessage(TEXT, new byte[] {-1});
      assertThat(socket.readCloseStatusCode()).isEqualTo(1008);
    }
  }

  @Test
  void dropsAReaderThatStallsWhileTheWriterCarriesOn() throws IOException {
    try (RawConnection stalled = RawConnection.openSession(node, "/objects/echo/busy", "");
        RawConnection writer = RawConnection.openSession(node, "/objects/echo/busy", "")) {
      stalled.readFrame(ServerFrame.Synced.class);
      for (long number = 1; number <= 24; number++) {
        writer.writeFrames(new Send(number, number - 1, new byte[1 << 20]));
        assertThat(writer.readFrame(ServerFrame.Confirm.class).number()).isEqualTo(number);
      }
      Polling.waitUntil(
          "the stalled reader is dropped",
          Duration.ofSeconds(60),
          () -> node.sumMetric("tenure_client_slow_readers") == 1);
      stalled.readUntilClosed();
    }
  }

  @Test
  void refusesConnectionsOverTheLimit() throws IOException {
    var held = new ArrayList<RawConnection>();
    RawConnection.Reply reply;
    try {
      do {
        held.add(RawConnection.connect(node));
        held.getLast().writeRequest("GET /live", "");
        reply = held.getLast().readReply();
      } while (reply.status() == 200 && held.size() <= MAX_CONNECTIONS);
    } finally {
      for (RawConnection connection : held) {
        connection.close();
      }
    }

    assertThat(reply.describeProblem()).isEqualTo("503 overloaded refused");
    assertThat(reply.headers()).containsEntry("retry-after", "1");
    node.waitUntilReady();
    assertThat(fetch(node, "POST /objects/echo/other", "abc").body()).isEqualTo("abc");
  }
}
