package dev.tenure.e2e.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.e2e.diagnosis.TraceCollector.Span;
import dev.tenure.harness.cluster.ApplicationJars;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.LoopbackHttp;
import dev.tenure.harness.cluster.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What an operator sees of a slow object: status, metrics, logs and traces. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DiagnosisTest {
  private static final String PARENT_ID = "00f067aa0ba902b7";

  private Path applicationJar;
  private TraceCollector collector;
  private LocalCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws IOException {
    applicationJar =
        ApplicationJars.writeJar(
            directory.resolve("board.jar"), List.of(SlowBoard.class.getNestMembers()));
    collector = new TraceCollector();
    cluster =
        LocalCluster.start(
            new ClusterOptions(directory)
                .setNodeCount(2)
                .setApplicationJar(applicationJar)
                .addNodeArguments("--log-format", "json", "--handler-timeout", "2m")
                .addNodeArguments("--trace-endpoint", collector.getUrl(), "--trace-ratio", "1"));
    cluster.waitUntilHealthy();
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
    collector.close();
  }

  @Test
  void showsABlockedHandlerWhileItRunsAndAfterwards(@TempDir Path directory) throws IOException {
    LocalNode owner = findOwner("slow");
    LocalNode other = findOtherNode(owner);
    Path signalFile = directory.resolve("signal");
    List<CompletableFuture<String>> requests =
        Stream.generate(
                () ->
                    CompletableFuture.supplyAsync(
                        () -> postRequest(other, "slow/block", signalFile.toString()),
                        Thread::startVirtualThread))
            .limit(3)
            .toList();
    waitUntil(
        "two requests wait",
        () -> fetchStatus(other, "slow").path("queuedItemCount").asInt(0) == 2);
    Polling.sleep(Duration.ofMillis(1500));
    assertThat(runStatus(other, "--object=board/slow"))
        .containsPattern(owner.getName() + " +running onRequest for \\d{4,} ms");

    Files.createFile(signalFile);
    requests.forEach(CompletableFuture::join);
    JsonNode latency = fetchStatus(other, "slow").path("latency");
    assertThat(latency.path("handlerMillis").asDouble()).isGreaterThanOrEqualTo(1500);
    assertThat(runStatus(other, "--json=false"))
        .containsPattern("(?s)Slowest objects.*board/slow +" + owner.getName());
    assertThat(listLogLines(owner, "slow"))
        .anyMatch(line -> line.matches("WARN .* slow turn: .*handler=onRequest.*"));
    for (String stage : List.of("activation", "queue", "handler", "commit")) {
      assertThat(sumStage(owner, stage)).as(stage).isPositive();
    }
    assertThat(sumStage(owner, "handler")).isGreaterThanOrEqualTo(1.5);
  }

  @Test
  void viewsAnObjectWithoutActivatingIt() {
    LocalNode node = cluster.getNodes().getFirst();
    assertThat(fetchStatus(node, "unused").isMissingNode()).isTrue();
    assertThat(runStatus(node, "--object=board/unused")).contains("board/unused is not resident");
    assertThat(
            LoopbackHttp.send("GET", node.getAdminUrl().resolve("/api/object-status?object=x"), "")
                .statusCode())
        .isEqualTo(400);
  }

  @Test
  void countsTasksAndMessagesUntilTheyFinish(@TempDir Path directory) throws IOException {
    LocalNode owner = findOwner("sender");
    Path signalFile = directory.resolve("signal");
    postRequest(owner, "sender/background", signalFile.toString());
    assertThat(owner.sumMetric("tenure_outbox_messages{type=\"board\"")).isEqualTo(2);
    assertThat(owner.sumMetric("tenure_tasks_pending{type=\"board\"")).isEqualTo(1);
    assertThat(fetchStatus(owner, "sender").path("pendingMessageCount").asInt()).isEqualTo(2);

    Files.createFile(signalFile);
    waitUntil(
        "the backlogs are empty",
        () ->
            owner.sumMetric("tenure_outbox_messages") == 0
                && owner.sumMetric("tenure_tasks_pending") == 0);
    assertThat(listLogLines(owner, "sender")).contains("INFO stderr the task runs");
    waitUntil(
        "a delivery starts a trace",
        () ->
            !collector
                .findSpans(
                    span ->
                        span.object().equals("board/target")
                            && span.name().equals("turn board")
                            && span.parentId().isEmpty())
                .isEmpty());
    String version = owner.fetchAdminJson("/api/node").path("applicationVersion").asString();
    assertThat(version).isNotEmpty();
    assertThat(owner.sumMetric("tenure_versions{application_version=\"" + version)).isOne();
    for (String name : List.of("activation board", "task board", "turn board")) {
      waitUntil(
          "the span '%s' arrives with the version".formatted(name),
          () ->
              collector.findSpans(span -> span.object().equals("board/sender")).stream()
                  .anyMatch(
                      span ->
                          span.name().equals(name) && span.applicationVersion().equals(version)));
    }
  }

  @Test
  void logsTheOutputOfAHandlerWithItsObject() {
    LocalNode owner = findOwner("verbose");
    postRequest(owner, "verbose/log", "");
    assertThat(listLogLines(owner, "verbose"))
        .contains("WARN boards logged\nforged", "INFO stdout printed ü {}");
  }

  @Test
  void continuesASampledTraceFromTheGatewayToTheOwner() {
    LocalNode owner = findOwner("traced");
    LocalNode gateway = findOtherNode(owner);
    String unsampledId = "a".repeat(32);
    String traceId = "b".repeat(32);
    postTracedRequest(gateway, "00-%s-%s-00".formatted(unsampledId, PARENT_ID));
    assertThat(postTracedRequest(gateway, "malformed")).matches("00-\\w{32}-\\w{16}-0[13]");
    String applicationParent =
        postTracedRequest(gateway, "00-%s-%s-01".formatted(traceId, PARENT_ID));

    waitUntil("all spans arrive", () -> findTrace(traceId).size() == 5);
    Map<String, Span> spans =
        findTrace(traceId).stream().collect(Collectors.toMap(Span::name, span -> span));
    Span request = Objects.requireNonNull(spans.get("POST /objects/board"));
    Span turn = Objects.requireNonNull(spans.get("turn board"));
    assertThat(request)
        .extracting(Span::node, Span::parentId)
        .containsExactly(gateway.getName(), PARENT_ID);
    assertThat(turn)
        .extracting(Span::node, Span::parentId, Span::object)
        .containsExactly(owner.getName(), request.spanId(), "board/traced");
    assertThat(applicationParent).contains(traceId + "-" + request.spanId());
    assertThat(collector.findSpans(span -> span.parentId().equals(turn.spanId())))
        .allSatisfy(
            span ->
                assertThat(
                        List.of(
                            turn.startNanos(), span.startNanos(), span.endNanos(), turn.endNanos()))
                    .isSorted())
        .extracting(Span::name)
        .containsExactly("queue", "handler", "commit");
    assertThat(Duration.ofNanos(turn.startNanos() - request.startNanos()).abs())
        .isLessThan(Duration.ofMinutes(1));
    assertThat(findTrace(unsampledId)).isEmpty();
  }

  @Test
  void loadsNoTracingClassWithoutAnEndpoint(@TempDir Path directory) throws IOException {
    Path classLog = directory.resolve("classes.txt");
    var options =
        new ClusterOptions(directory)
            .setNodeCount(1)
            .setApplicationJar(applicationJar)
            .addNodeJavaOptions("-Xlog:class+load:file=" + classLog);
    try (var untraced = LocalCluster.start(options)) {
      LocalNode node = untraced.getNodes().getFirst();
      String traceParent = "00-%s-%s-01".formatted("c".repeat(32), PARENT_ID);
      assertThat(postTracedRequest(node, traceParent)).isEqualTo(traceParent);
      node.fetchMetrics();
      assertThat(Files.readAllLines(classLog))
          .anyMatch(line -> line.contains("TurnMeter"))
          .filteredOn(line -> line.contains(" io.opentelemetry."))
          .isEmpty();
    }
  }

  private List<Span> findTrace(String traceId) {
    return collector.findSpans(span -> span.traceId().equals(traceId));
  }

  private LocalNode findOwner(String name) {
    return cluster.findOwner(new ObjectId("board", name));
  }

  private LocalNode findOtherNode(LocalNode excluded) {
    return cluster.getNodes().stream()
        .filter(node -> !node.equals(excluded))
        .findAny()
        .orElseThrow();
  }

  private String runStatus(LocalNode node, String option) {
    return cluster
        .runCommand("status", "--admin-url", node.getAdminUrl().toString(), option)
        .requireSuccess()
        .output();
  }

  private static JsonNode fetchStatus(LocalNode node, String name) {
    return node.fetchAdminJson("/api/object-status?object=board/" + name).at("/owners/0/status");
  }

  private static double sumStage(LocalNode node, String stage) {
    return node.sumMetric("tenure_object_stage_seconds_sum{stage=\"" + stage + "\",type=\"board\"");
  }

  /** Returns the level, component and message of each line about the board {@code name}. */
  private static List<String> listLogLines(LocalNode node, String name) {
    return node.readLog()
        .lines()
        .map(JsonMapper.shared()::readTree)
        .filter(line -> line.path("object").asString("").equals("board/" + name))
        .map(
            line ->
                Stream.of("level", "component", "message")
                    .map(field -> line.path(field).asString())
                    .collect(Collectors.joining(" ")))
        .toList();
  }

  private static String postTracedRequest(LocalNode node, String traceParent) {
    return postRequest(node, "traced/write", "value", "traceparent", traceParent);
  }

  private static String postRequest(LocalNode node, String path, String body, String... headers) {
    var response =
        LoopbackHttp.send("POST", node.getUrl().resolve("/objects/board/" + path), body, headers);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return response.body();
  }

  private static void waitUntil(String description, BooleanSupplier condition) {
    Polling.waitUntil(description, Duration.ofMinutes(1), condition);
  }
}
