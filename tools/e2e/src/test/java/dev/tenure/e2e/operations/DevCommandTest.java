package dev.tenure.e2e.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.client.ObjectConnection;
import dev.tenure.client.TenureClient;
import dev.tenure.harness.BoardMessages;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.Installation;
import dev.tenure.harness.cluster.LoopbackHttp;
import dev.tenure.harness.cluster.Polling;
import dev.tenure.harness.cluster.PortBlock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@code tenure dev}, driven through cluster.json, and the rolling deploys that it performs. */
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DevCommandTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final String SHAPE_PATH = "/objects/board/a/shapes/1";

  @TempDir private Path directory;

  private final Installation installation = Installation.locate();
  private final PortBlock ports = PortBlock.reserve();
  private final int basePort = ports.allocatePort();
  private final List<Process> processes = new ArrayList<>();
  private Path applicationJar;
  private int counterValue;

  @BeforeEach
  void writeFirstVersion() throws IOException {
    applicationJar = directory.resolve("app.jar");
    writeApplicationJar("1");
  }

  @AfterEach
  void stopProcesses() throws IOException {
    for (Process process : processes) {
      List<ProcessHandle> children = process.children().toList();
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      // They hold ports of the block, which the next test may reserve.
      children.forEach(child -> child.onExit().join());
      process.destroyForcibly().onExit().join();
    }
    ports.close();
  }

  @Test
  void describesItsProcessesStopsThemAndKeepsTheData() throws IOException {
    Process dev = startDev(1);
    JsonNode node = readClusterFile().at("/nodes/0");
    URI url = URI.create(node.get("url").asString());
    LoopbackHttp.sendExpectingSuccess("PUT", url.resolve(SHAPE_PATH), "kept");

    ProcessHandle jvm = ProcessHandle.of(node.get("pid").asLong()).orElseThrow();
    assertThat(jvm.info().command().orElseThrow()).endsWith("/java");
    jvm.destroyForcibly();
    jvm.onExit().join();
    var restart =
        new ProcessBuilder(
            new ArrayList<>(node.get("command").valueStream().map(JsonNode::asString).toList()));
    restart.command().addAll(List.of("--name", "renamed"));
    readClusterFile()
        .get("environment")
        .forEachEntry((name, value) -> restart.environment().put(name, value.asString()));
    Process restarted = startProcess(restart);
    Polling.waitUntil(
        "the node is ready", TIMEOUT, () -> LoopbackHttp.probe(url.resolve("/ready")));
    assertThat(
            LoopbackHttp.send("GET", url.resolve(SHAPE_PATH), "")
                .headers()
                .firstValue("Tenure-Owner"))
        .contains("renamed");
    restarted.destroy();
    assertThat(restarted.onExit().join().exitValue()).isZero();

    List<ProcessHandle> children = dev.children().toList();
    dev.destroy();
    dev.onExit().join();
    assertThat(children).isNotEmpty().noneMatch(ProcessHandle::isAlive);

    startDev(1);
    assertThat(LoopbackHttp.send("GET", url.resolve(SHAPE_PATH), "").body()).isEqualTo("kept");
  }

  @Test
  void deploysAndRollsBackUnderWritesWithOldAndNewCodeSideBySide() throws IOException {
    startDev(3);
    List<URI> urls =
        readClusterFile().get("nodes").findValuesAsString("url").stream().map(URI::create).toList();
    try (TenureClient client = TenureClient.builder(urls).build()) {
      ObjectConnection board = client.connect(new ObjectId("board", "votes"));
      for (String version : List.of("2", "1")) {
        writeApplicationJar(version);
        Set<Set<String>> seenVersions = new HashSet<>();
        Polling.waitUntil(
            "all nodes serve version " + version,
            TIMEOUT,
            () -> {
              incrementCounter(board);
              List<String> versions = urls.stream().map(DevCommandTest::fetchVersion).toList();
              seenVersions.add(new HashSet<>(versions));
              return versions.stream().allMatch(version::equals);
            });
        assertThat(seenVersions).anyMatch(versions -> versions.containsAll(List.of("1", "2")));
      }
      incrementCounter(board);
    }
  }

  @Test
  void deploysAChangedProjectToNodesWithAnAdminToken() throws IOException {
    applicationJar = Files.createDirectory(directory.resolve("project"));
    Files.writeString(
        applicationJar.resolve("wrangler.jsonc"),
        """
        {"main": "index.js", "durable_objects": {"bindings": [{"name": "A", "class_name": "A"}]}}
        """);
    String source = "export class A {}; export default { fetch: () => new Response('%s') };";
    Files.writeString(applicationJar.resolve("index.js"), source.formatted("first"));
    startDev(1, "--", "--admin-token", "0123456789abcdef");
    URI url = URI.create(readClusterFile().at("/nodes/0/url").asString());

    Files.writeString(applicationJar.resolve("index.js"), source.formatted("second"));

    Polling.waitUntil("the change is deployed", TIMEOUT, () -> fetchVersion(url).equals("second"));
  }

  private void incrementCounter(ObjectConnection board) {
    byte[] message = BoardMessages.encode(BoardMessages.INCREMENT_COUNTER, "votes", new byte[0]);
    assertThat(board.send(message).join().payload())
        .asString(StandardCharsets.UTF_8)
        .isEqualTo(String.valueOf(++counterValue));
  }

  private static String fetchVersion(URI url) {
    try {
      return LoopbackHttp.send("GET", url.resolve("/version.txt"), "").body();
    } catch (UncheckedIOException e) {
      return "stopped";
    }
  }

  private void writeApplicationJar(String version) throws IOException {
    Path newJar = Files.copy(installation.getWhiteboardJar(), directory.resolve("new.jar"));
    try (var archive = FileSystems.newFileSystem(newJar)) {
      Files.writeString(archive.getPath("public/version.txt"), version);
    }
    Files.move(newJar, applicationJar, StandardCopyOption.ATOMIC_MOVE);
  }

  private Process startDev(int nodeCount, String... arguments) throws IOException {
    var builder =
        new ProcessBuilder(
            installation.getLauncher().toString(),
            "dev",
            "--nodes=" + nodeCount,
            "--data-dir=" + directory,
            "--base-port=" + basePort,
            "--app=" + applicationJar);
    builder.command().addAll(List.of(arguments));
    builder.environment().put("TENURE_JAVA_OPTS", ClusterOptions.SMALL_JAVA_OPTIONS);
    Process dev = startProcess(builder);
    Polling.waitUntil(
        "cluster.json exists",
        TIMEOUT,
        () -> !dev.isAlive() || Files.exists(directory.resolve("cluster.json")));
    assertThat(dev.isAlive()).as(Files.readString(directory.resolve("output.log"))).isTrue();
    return dev;
  }

  private Process startProcess(ProcessBuilder builder) throws IOException {
    var log = ProcessBuilder.Redirect.appendTo(directory.resolve("output.log").toFile());
    processes.add(builder.redirectErrorStream(true).redirectOutput(log).start());
    return processes.getLast();
  }

  private JsonNode readClusterFile() {
    return JsonMapper.shared().readTree(directory.resolve("cluster.json"));
  }
}
