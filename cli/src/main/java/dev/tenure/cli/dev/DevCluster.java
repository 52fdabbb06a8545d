package dev.tenure.cli.dev;

import static dev.tenure.cli.dev.DevLayout.formatAddress;
import static dev.tenure.cli.dev.DevLayout.formatUrl;

import dev.tenure.harness.cluster.LoopbackHttp;
import dev.tenure.node.admin.AdminBackend.DeployResult;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.config.NodeAdminPort;
import dev.tenure.node.disk.DataDirectory;
import dev.tenure.node.disk.FileOperations;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The processes of {@code tenure dev}, and the cluster.json that describes them.
 *
 * <p>Thread: the command's thread, and the shutdown hook for {@link #stop}.
 */
final class DevCluster {
  private static final String JAVA_OPTIONS_VARIABLE = "TENURE_JAVA_OPTS";

  /** The share of the machine's memory that the heaps of all nodes may take together. */
  private static final double HEAP_PERCENTAGE = 50;

  private final DevLayout layout;
  private final List<String> nodeOptions;
  private final Map<String, String> environment = new TreeMap<>();
  private final ChildProcess emulator;
  private final Map<DevLayout.Node, ChildProcess> nodes = new LinkedHashMap<>();
  private @Nullable ChildProcess failedNode;
  private boolean stopped;

  DevCluster(DevLayout layout, Path launcher, Path applicationJar, List<String> nodeOptions)
      throws IOException {
    this.layout = layout;
    this.nodeOptions = List.copyOf(nodeOptions);
    environment.put("AWS_ACCESS_KEY_ID", "tenure-dev");
    environment.put("AWS_SECRET_ACCESS_KEY", "tenure-dev-secret");
    environment.put("AWS_REGION", "us-east-1");
    environment.put("JAVA_HOME", System.getProperty("java.home"));
    String heapOption = "-XX:MaxRAMPercentage=" + HEAP_PERCENTAGE / Math.max(2, layout.nodeCount());
    String userOptions = System.getenv().getOrDefault(JAVA_OPTIONS_VARIABLE, "");
    environment.put(JAVA_OPTIONS_VARIABLE, (heapOption + " " + userOptions).strip());

    List<String> emulatorCommand = new ArrayList<>(List.of(launcher.toString(), "emulator"));
    addOption(emulatorCommand, "--listen", formatAddress(layout.basePort()));
    addOption(emulatorCommand, "--data-dir", layout.directory().resolve("bucket"));
    emulator = createChild("emulator", emulatorCommand, layout.basePort(), "/_stats");
    for (DevLayout.Node node : layout.getNodes()) {
      List<String> command = buildNodeCommand(node, launcher, applicationJar);
      command.addAll(nodeOptions);
      nodes.put(node, createChild(node.name(), command, node.clientPort(), "/ready"));
    }
  }

  private List<String> buildNodeCommand(DevLayout.Node node, Path launcher, Path applicationJar)
      throws IOException {
    String nodeUrls =
        layout.getNodes().stream()
            .map(other -> formatUrl(other.clientPort()).toString())
            .collect(Collectors.joining(","));
    List<String> command = new ArrayList<>(List.of(launcher.toString(), "node"));
    addOption(command, "--bucket", DevLayout.BUCKET_URL);
    addOption(command, "--endpoint", formatUrl(layout.basePort()));
    addOption(command, "--name", node.name());
    addOption(command, "--data-dir", node.dataDirectory());
    addOption(command, "--app", applicationJar);
    addOption(command, "--listen", formatAddress(node.clientPort()));
    addOption(command, "--peer-listen", formatAddress(node.peerPort()));
    addOption(command, "--admin-listen", formatAddress(node.adminPort()));
    addOption(
        command, "--allow-origin", nodeUrls + "," + nodeUrls.replace("127.0.0.1", "localhost"));
    addOption(command, "--setting", "tenure.node-urls=" + nodeUrls);
    addOption(command, "--trusted-proxy", "127.0.0.1");
    command.add("--allow-anonymous");
    // The bucket is in the same directory, so a power loss leaves no cluster with missing writes.
    if (DataDirectory.isInMemory(layout.directory())) {
      command.add("--allow-tmpfs");
    }
    return command;
  }

  private static void addOption(List<String> command, String name, Object value) {
    command.addAll(List.of(name, value.toString()));
  }

  private ChildProcess createChild(String name, List<String> command, int port, String path) {
    return new ChildProcess(
        name, command, environment, layout.getLogFile(name), formatUrl(port).resolve(path));
  }

  void start() throws IOException {
    Files.deleteIfExists(layout.getClusterFile());
    emulator.start();
    emulator.waitUntilReady();
    for (ChildProcess node : nodes.values()) {
      node.start();
    }
    for (ChildProcess node : nodes.values()) {
      node.waitUntilReady();
    }
    writeClusterFile();
  }

  /** Restarts the running nodes one at a time, and gives up at the first that does not start. */
  boolean restartNodes(PrintWriter output) throws IOException {
    for (ChildProcess node : nodes.values()) {
      if (!node.isRunning() && !node.equals(failedNode)) {
        continue;
      }
      ChildProcess.stopAll(List.of(node));
      try {
        node.start();
        node.waitUntilReady();
      } catch (OperatorException e) {
        failedNode = node;
        output.println(e.getMessage() + "\nWaiting for the next build.");
        return false;
      }
      writeClusterFile();
      output.println("Restarted " + node.getName());
    }
    failedNode = null;
    output.println("The new build is deployed.");
    return true;
  }

  /** Makes the running nodes load their bundle again, and gives up at the first that refuses. */
  void deployBundle(PrintWriter output) {
    String[] headers =
        NodeAdminPort.parse(nodeOptions, System.getenv())
            .token()
            .readToken()
            .map(token -> new String[] {"Authorization", "Bearer " + token})
            .orElseGet(() -> new String[0]);
    for (var node : nodes.entrySet()) {
      if (node.getValue().isRunning()) {
        URI url = formatUrl(node.getKey().adminPort()).resolve(DeployResult.PATH);
        try {
          LoopbackHttp.sendExpectingSuccess("POST", url, "", headers);
        } catch (IllegalStateException | UncheckedIOException e) {
          output.println(e.getMessage() + "\nThe previous version is still running.");
          return;
        }
      }
    }
    output.println("The new build is deployed.");
  }

  synchronized void stop() {
    stopped = true;
    layout.getClusterFile().toFile().delete();
    emulator.retire();
    nodes.values().forEach(ChildProcess::retire);
    ChildProcess.stopAll(List.copyOf(nodes.values()));
    ChildProcess.stopAll(List.of(emulator));
  }

  private synchronized void writeClusterFile() throws IOException {
    if (stopped) {
      return;
    }
    JsonMapper mapper = JsonMapper.shared();
    ObjectNode document = mapper.createObjectNode();
    document
        .putObject("bucket")
        .put("url", DevLayout.BUCKET_URL)
        .put("endpoint", formatUrl(layout.basePort()).toString())
        .put("pid", emulator.getPid());
    document.putPOJO("environment", environment);
    ArrayNode entries = document.putArray("nodes");
    nodes.forEach(
        (node, process) ->
            entries
                .addObject()
                .put("name", node.name())
                .put("pid", process.getPid())
                .put("url", formatUrl(node.clientPort()).toString())
                .put("adminUrl", formatUrl(node.adminPort()).toString())
                .put("dataDir", node.dataDirectory().toString())
                .putPOJO("command", process.getCommand()));
    FileOperations.replaceFile(
        layout.getClusterFile(),
        mapper.writerWithDefaultPrettyPrinter().writeValueAsBytes(document));
  }
}
