package dev.tenure.e2e.objectapi;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.e2e.objectapi.application.Probe;
import dev.tenure.e2e.objectapi.application.ProbeAccess;
import dev.tenure.e2e.objectapi.application.ProbeTasks;
import dev.tenure.e2e.objectapi.application.Seats;
import dev.tenure.harness.cluster.ApplicationJars;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.Polling;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/** Node processes that host {@code Probe}, with shorthands for its commands. */
final class ProbeCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  final LocalCluster nodes;

  private final Path applicationJar;

  ProbeCluster(Path directory, Class<? extends Probe> version) throws IOException {
    this(directory, version, 3);
  }

  ProbeCluster(
      Path directory, Class<? extends Probe> version, int nodeCount, String... nodeArguments)
      throws IOException {
    this(directory, version, new ClusterOptions(directory).setNodeCount(nodeCount), nodeArguments);
  }

  ProbeCluster(
      Path directory,
      Class<? extends Probe> version,
      ClusterOptions options,
      String... nodeArguments)
      throws IOException {
    applicationJar = directory.resolve("probe.jar");
    writeApplicationJar(version);
    Path secretFile = Files.writeString(directory.resolve("secret"), "hidden-value");
    nodes =
        LocalCluster.start(
            options
                .setApplicationJar(applicationJar)
                .addNodeArguments("--setting", "greeting=hello", "--idle-timeout", "1s")
                .addNodeArguments(
                    "--handler-timeout", "3s", "--secret-file", "API_KEY=" + secretFile)
                .addNodeArguments(nodeArguments));
  }

  /** Packages {@code version} as the jar that nodes load when they next start. */
  void writeApplicationJar(Class<? extends Probe> version) throws IOException {
    var classes = new ArrayList<>(List.of(Probe.class.getNestMembers()));
    classes.addAll(List.of(ProbeAccess.class, ProbeTasks.class, Seats.class, version));
    ApplicationJars.writeJar(applicationJar, classes);
  }

  static ObjectId toProbeId(String name) {
    return new ObjectId("probe", name);
  }

  HttpResponse<String> postCommand(String name, String command, String... headers) {
    return nodes.sendRequest("POST", toProbeId(name), "/", command, headers);
  }

  /** Runs a command that must succeed, and returns its answer. */
  String runCommand(String name, String command) {
    return requireSuccess(postCommand(name, command));
  }

  /** Runs a command that must succeed, and returns the position of its answer. */
  String runCommandForPosition(String name, String command) {
    HttpResponse<String> response = postCommand(name, command);
    requireSuccess(response);
    return response.headers().firstValue("Tenure-Position").orElseThrow();
  }

  /** Runs {@code tenure restore}, which also ends the object's epoch. */
  void restoreObject(String name, String position) {
    String adminUrl = "--admin-url=" + nodes.findOwner(toProbeId(name)).getAdminUrl();
    nodes.runCommand("restore", "probe/" + name, "--at=" + position, adminUrl).requireSuccess();
  }

  String readKey(String name, String key) {
    return requireSuccess(nodes.sendRequest("GET", toProbeId(name), "/" + key, ""));
  }

  void waitUntilKeyEquals(String name, String key, String expected) {
    Polling.waitUntil(
        "key %s of %s has %d characters".formatted(key, name, expected.length()),
        TIMEOUT,
        () -> readKey(name, key).length() >= expected.length());
    assertThat(readKey(name, key)).isEqualTo(expected);
  }

  String readClusterId() throws IOException {
    Path identity = nodes.getNodes().getFirst().getDataDirectory().resolve("journal/disk.json");
    return JsonMapper.shared()
        .readTree(Files.readString(identity))
        .findValue("clusterId")
        .asString();
  }

  /** Kills the object's owner, and starts that node again. */
  void crashOwner(String name) {
    LocalNode owner = nodes.findOwner(toProbeId(name));
    owner.kill();
    nodes.startStoppedNodes();
  }

  @Override
  public void close() {
    nodes.close();
  }

  private static String requireSuccess(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return response.body();
  }
}
