package dev.tenure.e2e.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.CommandResult;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.LoopbackHttp;
import dev.tenure.harness.cluster.Polling;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The operator's commands and metrics, in the procedures of the runbook. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OperationsTest {
  private static final ObjectId BOARD = new ObjectId("board", "line\nbreak");
  private static final Path ROOT = Path.of(System.getProperty("tenure.root"));

  @TempDir private Path directory;

  private LocalCluster cluster;
  private LocalNode owner;
  private List<LocalNode> others;

  @BeforeEach
  void startCluster() {
    cluster =
        LocalCluster.start(
            new ClusterOptions(directory)
                .addNodeArguments("--lease-duration", "5s", "--log-format", "json"));
    cluster.waitUntilHealthy();
    assertThat(cluster.sendRequest("PUT", BOARD, "/shapes/a", "kept").statusCode()).isEqualTo(204);
    owner = cluster.findOwner(BOARD);
    others = cluster.getNodes().stream().filter(node -> !node.equals(owner)).toList();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void showsTheFleetAndDrainsANode() throws IOException {
    runOnNode("wait", owner).requireSuccess();
    String report = runOnNode("status", others.getFirst()).requireSuccess().output();
    assertThat(report).containsPattern(owner.getName() + " +carried");
    assertThat(report).contains("node-1", "node-2", "node-3", "ACTIVE", "No loss is declared");
    assertMonitoringFilesNameExistingMetrics();
    assertThat(cluster.runBucketCommand("give-up-disk", owner.getName()).errorOutput())
        .contains("in use by the running node");

    JsonNode result = runOnNode("drain", owner).requireSuccess().parseJson();

    assertThat(result.get("diskSafeToDiscard").asBoolean()).isTrue();
    assertThat(owner.waitForExit()).isZero();
    assertThat(
            cluster
                .runCommand(
                    "wait", "--timeout", "0s", "--admin-url", owner.getAdminUrl().toString())
                .exitCode())
        .isEqualTo(1);
    JsonNode fleet = cluster.runBucketCommand("status", "--json").requireSuccess().parseJson();
    assertThat(fleet.get("neededDisks").findValuesAsString("nodeName"))
        .containsExactlyInAnyOrder(others.get(0).getName(), others.get(1).getName());
    assertThat(fleet.at("/health/problems")).isEmpty();
    owner.wipeDisk();
    assertThat(cluster.sendRequest("GET", BOARD, "/shapes/a", "").body()).isEqualTo("kept");
    assertThat(owner.readLog().lines().map(JsonMapper.shared()::readTree))
        .isNotEmpty()
        .allSatisfy(line -> assertThat(line.get("node").asString()).isEqualTo(owner.getName()));
  }

  @Test
  void reportsACrashedNodeUntilItIsReplacedOrForgotten() {
    LocalNode survivor = others.getFirst();
    cluster.getEmulator().setFaults("{\"outage\": \"writes\"}");
    owner.kill();
    Polling.waitUntil(
        "the survivor's lease has expired",
        Duration.ofMinutes(2),
        () -> survivor.sumMetric("tenure_paused") == 1);
    waitForDownNodeCount(survivor, 1);
    cluster.getEmulator().clearFaults();
    waitForFleet(
        survivor, fleet -> fleet.at("/health/nodes").findValuesAsString("state").contains("down"));
    waitForDownNodeCount(survivor, 1);
    assertThat(runOnNode("status", survivor).output())
        .containsPattern(owner.getName() + " +down")
        .contains(owner.getName() + ": down without a clean shutdown");
    assertThat(cluster.runBucketCommand("status").output())
        .containsPattern(owner.getName() + " +down");

    owner.wipeDisk();
    cluster.startStoppedNodes();
    waitForDownNodeCount(survivor, 0);
    waitForFleet(survivor, fleet -> fleet.at("/health/problems").isEmpty());
    assertThat(cluster.runBucketCommand("forget-node", owner.getName()).errorOutput())
        .contains("no node named '" + owner.getName() + "' is down");

    cluster.waitUntilHealthy();
    owner.kill();
    waitForDownNodeCount(survivor, 1);
    cluster.runBucketCommand("forget-node", owner.getName()).requireSuccess();
    waitForDownNodeCount(survivor, 0);
    assertThat(fetchFleet(survivor).at("/health/nodes")).hasSize(2);
  }

  @Test
  void explainsWhyAStartingNodeIsNotReady() {
    LocalNode joining = cluster.createNode();
    // The peers cannot connect, as with a loopback address on another machine.
    joining.setExtraArguments("--advertise", "127.0.0.2:" + joining.getPeerPort());
    cluster
        .getEmulator()
        .setFaults(
            "{\"outage\": \"writes\", \"keyPrefix\": \"test/leases/\", \"nodes\": [\"%s\"]}"
                .formatted(joining.getName()));
    joining.start();
    waitForReadiness(joining, "store its lease");
    assertThat(joining.sumMetric("tenure_paused")).isZero();
    cluster.getEmulator().clearFaults();

    waitForReadiness(joining, "--peer-listen");
    Polling.waitUntil(
        "the log names the address",
        Duration.ofMinutes(2),
        () -> joining.readLog().contains("the firewall: address=127.0.0.2:"));
    Polling.waitUntil(
        "the client port gives the reason",
        Duration.ofMinutes(2),
        () ->
            LoopbackHttp.send("GET", joining.getUrl().resolve("/ready"), "")
                .body()
                .contains("--peer-listen"));
    waitForFleet(
        owner,
        fleet -> fleet.at("/health/problems").toString().contains("peer address 127.0.0.2:"));
  }

  @Test
  void showsAStuckRecoveryAndEndsItWhenTheDisksAreGivenUp() {
    LocalNode survivor = others.getFirst();
    cluster.getEmulator().setFaults("{\"outage\": \"error\"}");
    for (LocalNode lost : List.of(owner, others.getLast())) {
      lost.kill();
    }
    JsonNode duringOutage = fetchFleet(survivor);
    assertThat(duringOutage.get("errors").toString()).contains("the bucket did not answer");
    assertThat(duringOutage.get("unreachableNodes")).hasSize(2);
    cluster.getEmulator().clearFaults();

    waitForFleet(
        survivor,
        fleet -> fleet.findValues("missingDisks").stream().anyMatch(disks -> disks.size() == 2));
    assertThat(runOnNode("status", survivor).output())
        .contains("WAITING FOR DISKS", "(" + owner.getName() + ")");
    assertThat(cluster.runBucketCommand("give-up-disk", "node-9").exitCode()).isEqualTo(1);
    for (LocalNode lost : List.of(owner, others.getLast())) {
      cluster.runBucketCommand("give-up-disk", lost.getName()).requireSuccess();
    }

    waitForFleet(survivor, fleet -> fleet.get("losses").size() == 2);
    assertThat(cluster.sendRequest("GET", BOARD, "/shapes", "").statusCode()).isEqualTo(200);
    assertThat(survivor.sumMetric("tenure_events_total{event=\"loss_declared\"")).isEqualTo(2);
    assertThat(survivor.readLog()).containsPattern("lease revoked.*\"cause\":\"the lease was not");

    cluster.startStoppedNodes();
    URI statements =
        cluster
            .getEmulator()
            .getEndpoint()
            .resolve("/tenure?list-type=2&prefix=test/abandoned-disks/");
    Polling.waitUntil(
        "the returned disks are no longer given up",
        Duration.ofMinutes(2),
        () -> !LoopbackHttp.sendExpectingSuccess("GET", statements, "").contains("<Key>"));
  }

  private void assertMonitoringFilesNameExistingMetrics() throws IOException {
    String metrics = owner.fetchMetrics();
    assertThat(metrics.lines()).allMatch(line -> line.matches("(# \\w+ )?tenure_.*"));
    for (String file :
        List.of(
            "deploy/prometheus/alerts.yml",
            "deploy/grafana/tenure.json",
            "docs/operations/monitoring.md")) {
      assertThat(
              Pattern.compile("tenure_[a-z_]+")
                  .matcher(Files.readString(ROOT.resolve(file)))
                  .results()
                  .map(MatchResult::group))
          .isNotEmpty()
          .allSatisfy(name -> assertThat(metrics).as(file).containsPattern("\\b" + name + "\\b"));
    }
    // An alert sees no increase in the first sample of a series, so each must start at 0.
    assertThat(
            Pattern.compile("event=~?\"([^\"]+)\"")
                .matcher(Files.readString(ROOT.resolve("deploy/prometheus/alerts.yml")))
                .results()
                .flatMap(match -> Stream.of(match.group(1).split("\\|", -1))))
        .isNotEmpty()
        .allSatisfy(event -> assertThat(metrics).containsPattern("event=\"" + event + "\""));
  }

  private CommandResult runOnNode(String command, LocalNode node) {
    String json = "--json=" + command.equals("drain");
    return cluster.runCommand(command, "--admin-url", node.getAdminUrl().toString(), json);
  }

  private static JsonNode fetchFleet(LocalNode node) {
    return JsonMapper.shared()
        .readTree(
            LoopbackHttp.sendExpectingSuccess("GET", node.getAdminUrl().resolve("/api/fleet"), ""));
  }

  private static void waitForDownNodeCount(LocalNode node, int expectedCount) {
    Polling.waitUntil(
        expectedCount + " nodes are down",
        Duration.ofMinutes(2),
        () -> node.sumMetric("tenure_nodes_down") == expectedCount);
  }

  private static void waitForReadiness(LocalNode node, String expectedText) {
    URI url = node.getAdminUrl();
    Polling.waitUntil(
        "/ready says: " + expectedText,
        Duration.ofMinutes(2),
        () ->
            LoopbackHttp.probe(url.resolve("/live"))
                && LoopbackHttp.send("GET", url.resolve("/ready"), "")
                    .body()
                    .contains(expectedText));
  }

  private static void waitForFleet(LocalNode node, Predicate<JsonNode> condition) {
    Polling.waitUntil(
        "the fleet status changes", Duration.ofMinutes(2), () -> condition.test(fetchFleet(node)));
  }
}
