package dev.tenure.e2e.gateway;

import static dev.tenure.e2e.gateway.RawConnection.fetch;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.e2e.gateway.RawConnection.Reply;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.wire.Limits;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** The documented HTTP interface, on the whiteboard. Of the two nodes, one always forwards. */
final class HttpInterfaceTest {
  private static LocalCluster cluster;
  private static LocalNode first;
  private static LocalNode second;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster =
        LocalCluster.start(
            new ClusterOptions(directory)
                .setNodeCount(2)
                .addNodeArguments("--allow-origin", "https://app.example"));
    first = cluster.getNodes().getFirst();
    second = cluster.getNodes().getLast();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void answersForAnObjectAtEveryNodeWithItsPositionAndOwner() throws IOException {
    Reply before = fetch(first, "GET /objects/board/basic/shapes/a", "");
    Reply written = fetch(first, "PUT /objects/board/basic/shapes/a", "\0\u00ffbytes");
    Reply read = fetch(second, "GET /objects/board/basic/shapes/a", "");

    assertThat(before.status()).isEqualTo(404);
    assertThat(before.headers().get("tenure-position")).endsWith(".0");
    assertThat(written.status()).isEqualTo(204);
    assertThat(written.headers().get("tenure-position")).matches("[1-9][0-9]*[.]1");
    assertThat(read.body()).isEqualTo("\0\u00ffbytes");
    assertThat(read.headers())
        .containsEntry("tenure-position", written.headers().get("tenure-position"))
        .containsEntry("tenure-owner", written.headers().get("tenure-owner"))
        .containsEntry("x-content-type-options", "nosniff");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a%2Fb", "a+b", "a%20b", "%F0%9F%8E%A8", "%2E%2E", "%00%0D%0A", "%25"})
  void keepsEachEncodedNameApart(String name) throws IOException {
    assertThat(fetch(first, "POST /objects/board/" + name + "/counters/c", "").body())
        .isEqualTo("1");
    assertThat(fetch(second, "GET /objects/board/" + name + "/counters/c", "").body())
        .isEqualTo("1");
  }

  @Test
  void appliesAnIdempotentRequestOnceAcrossNodes() throws IOException {
    String request = "POST /objects/board/votes/counters/c";
    Reply original = fetch(first, request, "", "Idempotency-Key: k");
    Reply other = fetch(first, request, "");
    Reply repeated = fetch(second, request, "", "Idempotency-Key: k");

    assertThat(List.of(original.body(), other.body(), repeated.body()))
        .containsExactly("1", "2", "1");
    assertThat(repeated.headers().get("tenure-position"))
        .isEqualTo(original.headers().get("tenure-position"));
    assertThat(
            fetch(second, "PUT /objects/board/votes/shapes/s", "x", "Idempotency-Key: k")
                .describeProblem())
        .isEqualTo("422 idempotency_key_reused refused");
  }

  @Test
  void refusesARequestWhoseLastPositionIsNotInTheHistory() throws IOException {
    String request = "POST /objects/board/diverged/counters/c";
    String position = fetch(first, request, "").headers().get("tenure-position");
    var unknown = new Position(Position.parse(position).epoch(), 7);

    for (LocalNode node : cluster.getNodes()) {
      Reply refused = fetch(node, request, "", "Tenure-Last-Position: " + unknown);
      assertThat(refused.describeProblem()).isEqualTo("409 history_diverged refused");
      assertThat(JsonMapper.shared().readTree(refused.body()).get("survivingPosition").asString())
          .isEqualTo(position);
    }
    assertThat(fetch(second, request, "", "Tenure-Last-Position: " + position).body())
        .isEqualTo("2");
  }

  @Test
  void carriesTheLargestBodiesAndAResponseAboveAPeerFrame() throws IOException {
    String body = "x".repeat(Limits.MAX_MESSAGE_BYTES);
    for (int index = 0; index < 7; index++) {
      LocalNode node = cluster.getNodes().get(index % 2);
      assertThat(fetch(node, "PUT /objects/board/large/shapes/" + index, body).status())
          .isEqualTo(204);
    }

    String encoded = Base64.getEncoder().encodeToString(body.getBytes(StandardCharsets.UTF_8));
    for (LocalNode node : cluster.getNodes()) {
      var shapes =
          JsonMapper.shared().readTree(fetch(node, "GET /objects/board/large/shapes", "").body());
      assertThat(shapes.valueStream().map(shape -> shape.asString().equals(encoded)))
          .hasSize(7)
          .containsOnly(true);
    }
  }

  @Test
  void answersPipelinedChunkedAndHeadRequestsInOrder() throws IOException {
    try (RawConnection connection = RawConnection.connect(first)) {
      connection.writeText(
          "PUT /objects/board/pipeline/shapes/a HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
              + "2\r\nab\r\n1\r\nc\r\n0\r\n\r\n"
              + "HEAD /objects/board/pipeline/shapes/a HTTP/1.1\r\n\r\n"
              + "POST /objects/board/pipeline/counters/c HTTP/1.1\r\n\r\n".repeat(300)
              + "GET /objects/board/pipeline/shapes/a HTTP/1.1\r\n\r\n");

      assertThat(connection.readReply().status()).isEqualTo(204);
      assertThat(connection.readReplyHead().headers()).containsEntry("content-length", "3");
      for (int count = 1; count <= 300; count++) {
        assertThat(connection.readReply().body()).isEqualTo(String.valueOf(count));
      }
      assertThat(connection.readReply().body()).isEqualTo("abc");
    }
  }

  @Test
  void continuesAnExpectedBody() throws IOException {
    try (RawConnection connection = RawConnection.connect(first)) {
      connection.writeText("PUT /objects/board/b/shapes/a HTTP/1.1\r\nContent-Length: 1\r\n");
      connection.writeText("Expect: 100-continue\r\n\r\n");
      assertThat(connection.readReply().status()).isEqualTo(100);
      connection.writeText("x");
      assertThat(connection.readReply().status()).isEqualTo(204);
    }
  }

  @Test
  void servesHealthChecksAndThePage() throws IOException {
    assertThat(fetch(first, "GET /ready", "").status()).isEqualTo(200);
    assertThat(fetch(first, "GET /live", "").status()).isEqualTo(200);
    assertThat(fetch(first, "GET /?board=a", "").headers().get("content-type"))
        .startsWith("text/html");
    assertThat(fetch(first, "POST /", "").describeProblem())
        .isEqualTo("405 method_not_allowed refused");
    assertThat(fetch(first, "GET /../dev/tenure/whiteboard/Board.class", "").status())
        .isEqualTo(404);
  }

  @Test
  void admitsOnlyAllowedOrigins() throws IOException {
    String target = "/objects/board/origins/counters/c";
    Reply preflight =
        fetch(
            first,
            "OPTIONS " + target,
            "",
            "Origin: https://app.example",
            "Access-Control-Request-Method: POST",
            "Access-Control-Request-Headers: idempotency-key");
    assertThat(preflight.headers())
        .containsEntry("access-control-allow-origin", "https://app.example")
        .containsEntry("access-control-allow-headers", "idempotency-key");

    assertThat(
            fetch(first, "POST " + target, "", "Origin: https://other.example").describeProblem())
        .isEqualTo("403 forbidden refused");
    try (RawConnection connection = RawConnection.connect(first)) {
      assertThat(connection.requestUpgrade(target, "Origin: null", RawConnection.FRAMED).status())
          .isEqualTo(403);
    }
    assertThat(fetch(first, "POST " + target, "", "Origin: " + second.getUrl()).body())
        .isEqualTo("1");
  }
}
