package dev.tenure.e2e.stress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.e2e.gateway.RawConnection;
import dev.tenure.e2e.stress.Store.Command;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.Polling;
import dev.tenure.wire.ClientFrame;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sends commands through random nodes, and counts their outcomes. Thread: any. */
final class StoreClient implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  private static final String DISCONNECTED = "disconnected";
  private static final int MAX_TEXT_BYTES = 1024;

  /** The errors that a lack of memory or a failover explains. */
  private static final Set<String> EXPECTED_ERROR_CODES =
      Set.of(
          DISCONNECTED,
          "overloaded",
          "limit_exceeded",
          "unavailable",
          "outcome_unknown",
          "deadline_exceeded",
          "slow_reader",
          "shutting_down",
          "object_deleted");

  private final LocalCluster cluster;
  private final HttpClient http;
  private final SocketFactory sockets;
  private final Map<String, Integer> outcomeCounts = new ConcurrentSkipListMap<>();

  /**
   * The outcome of one attempt.
   *
   * @param code "ok", or the code of an error
   * @param text the start of the body
   * @param checksum of the whole body
   */
  record Answer(String code, boolean isRefused, String text, long checksum, String position) {
    static Answer createFailure(String code, String text) {
      return new Answer(code, false, text, 0, "");
    }

    static Answer createDisconnection(Object cause) {
      return createFailure(DISCONNECTED, cause.toString());
    }

    boolean isSuccess() {
      return code.equals("ok");
    }
  }

  StoreClient(LocalCluster cluster, SSLContext tls, SocketFactory sockets) {
    this.cluster = cluster;
    this.sockets = sockets;
    http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .sslContext(tls)
            .build();
  }

  Answer sendRead(String name, Command command, Duration readDelay) {
    return recordOutcome(
        command.operation(), send(HttpRequest.newBuilder(createUri(name, command)), readDelay));
  }

  Answer sendWrite(String name, Command command, byte[] body) {
    var request =
        HttpRequest.newBuilder(createUri(name, command))
            .POST(HttpRequest.BodyPublishers.ofByteArray(body));
    return recordOutcome(command.operation(), send(request, Duration.ZERO));
  }

  Answer sendRestore(String name, String position) {
    URI uri =
        drawNode()
            .getAdminUrl()
            .resolve("/api/object?command=restore&object=store/" + name + "&at=" + position);
    return recordOutcome(
        "restore",
        send(HttpRequest.newBuilder(uri).POST(HttpRequest.BodyPublishers.noBody()), Duration.ZERO));
  }

  /**
   * Sends {@code frames} after a Hello, and waits for a Confirm or for the end of a subscription's
   * state.
   */
  Answer useSocket(String name, Command command, List<ClientFrame> frames, Duration readDelay) {
    LocalNode node = drawNode();
    String target = createPath(name, command);
    Answer answer;
    try (RawConnection connection = RawConnection.connect(node, sockets)) {
      connection.disableReadTimeout();
      var socket = new StoreSocket(connection);
      answer =
          socket
              .startExchange(target, frames, readDelay)
              .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
              .exceptionally(_ -> describeTimeout(node.getUrl().resolve(target), socket))
              .join();
    } catch (IOException e) {
      answer = Answer.createDisconnection(e);
    }
    return recordOutcome("socket-" + command.operation(), answer);
  }

  private Answer describeTimeout(URI uri, StoreSocket socket) {
    cluster.getNodes().forEach(node -> System.out.println(node.fetchAdminJson("/api/node")));
    return Answer.createFailure("no_answer", uri + ": " + socket.describeProgress());
  }

  static Answer repeatUntilSuccess(String description, Supplier<Answer> attempt) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      Answer answer = attempt.get();
      if (answer.isSuccess()) {
        return answer;
      }
      assertThat(deadlineNanos - System.nanoTime())
          .as("%s keeps failing: %s", description, answer)
          .isPositive();
      Polling.sleep(Duration.ofMillis(200));
    }
  }

  Map<String, Integer> getOutcomeCounts() {
    return outcomeCounts;
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private Answer recordOutcome(String operation, Answer answer) {
    outcomeCounts.merge(operation + " " + answer.code(), 1, Integer::sum);
    if (!answer.isSuccess()) {
      assertThat(answer.code()).as("%s: %s", operation, answer.text()).isIn(EXPECTED_ERROR_CODES);
    }
    return answer;
  }

  private Answer send(HttpRequest.Builder request, Duration readDelay) {
    try {
      var response =
          http.send(request.timeout(TIMEOUT).build(), HttpResponse.BodyHandlers.ofInputStream());
      Polling.sleep(readDelay);
      try (var body = new CheckedInputStream(response.body(), new CRC32C())) {
        String text = new String(body.readNBytes(MAX_TEXT_BYTES), StandardCharsets.ISO_8859_1);
        body.transferTo(OutputStream.nullOutputStream());
        if (response.statusCode() < 300) {
          return new Answer(
              "ok",
              false,
              text,
              body.getChecksum().getValue(),
              response.headers().firstValue("Tenure-Position").orElse(""));
        }
        if (!text.startsWith("{")) {
          // The admin port answers with "CODE: MESSAGE".
          return Answer.createFailure(text.split(":", 2)[0], text);
        }
        JsonNode problem = JsonMapper.shared().readTree(text);
        return new Answer(
            problem.path("code").asString(),
            problem.path("outcome").asString().equals("refused"),
            text,
            0,
            "");
      }
    } catch (IOException e) {
      return Answer.createDisconnection(e);
    } catch (InterruptedException e) {
      throw Polling.wrapInterruption(e);
    }
  }

  private URI createUri(String name, Command command) {
    return drawNode().getUrl().resolve(createPath(name, command));
  }

  private static String createPath(String name, Command command) {
    return "/objects/store/" + name + "/" + command;
  }

  private LocalNode drawNode() {
    List<LocalNode> nodes = cluster.getNodes();
    return nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
  }
}
