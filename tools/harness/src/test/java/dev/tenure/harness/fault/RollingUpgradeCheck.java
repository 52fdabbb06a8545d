package dev.tenure.harness.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.CommandResult;
import dev.tenure.harness.cluster.Installation;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.LoopbackHttp;
import dev.tenure.harness.cluster.Polling;
import dev.tenure.wire.FormatVersion;
import dev.tenure.wire.SupportedVersions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Upgrades real processes to {@link NextRelease} under the checked load of a fault run. It takes
 * over a minute, so it runs only by name: {@code bin/check-upgrade}.
 */
@Timeout(value = 1200, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RollingUpgradeCheck {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int CALLS_PER_SECOND = 500;
  private static final int CURRENT_FORMAT = NextRelease.FORMAT - 1;

  private final Installation currentRelease = Installation.locate();
  private Installation nextRelease;

  @Test
  void upgradesRollsBackAndEnablesTheNextFormat(@TempDir Path directory) throws IOException {
    nextRelease = NextRelease.build(currentRelease, directory.resolve("next-release"));
    runScenario(directory, this::runSteps);
  }

  /** The cluster starts on the release before this checkout, which {@code tenure.home} names. */
  @Test
  void upgradesFromThePreviousRelease(@TempDir Path directory) {
    nextRelease = new Installation(Path.of(System.getProperty("tenure.root"), "target", "tenure"));
    runScenario(directory, this::upgradeToCheckout);
  }

  private void upgradeToCheckout(FaultContext context) {
    LocalCluster cluster = context.cluster;
    int format = SupportedVersions.LOCAL.maxFormat();
    cluster.getNodes().forEach(node -> restartNode(context, node, nextRelease));

    // After crashes, so that each release opens the journals and recovers the logs of the other.
    for (Installation release : List.of(currentRelease, nextRelease)) {
      cluster.setInstallation(release);
      for (LocalNode node : cluster.getNodes()) {
        context.kill(node);
        startNode(context, node);
      }
    }

    var board = new ObjectId("board", "deleted-after-upgrade");
    cluster.sendRequest("PUT", board, "/shapes/a", "value");
    String adminUrl = cluster.getNodes().getFirst().getAdminUrl().toString();
    cluster.runCommand("delete", board.toString(), "--admin-url", adminUrl).requireSuccess();
    assertThat(readDocument(cluster, "cluster.json").required("formatVersion").asInt())
        .isLessThan(format);

    // The rollback is still possible after that deletion.
    cluster.getNodes().forEach(node -> restartNode(context, node, currentRelease));
    assertThat(cluster.sendRequest("GET", board, "/shapes", "").body()).isEqualTo("{}");
    cluster.getNodes().forEach(node -> restartNode(context, node, nextRelease));

    cluster.runBucketCommand("enable-format", String.valueOf(format)).requireSuccess();
    LocalNode first = cluster.getNodes().getFirst();
    context.kill(first);
    cluster.setInstallation(currentRelease);
    context.expectStartRefused(first, "the enabled format version is " + format);
    cluster.setInstallation(nextRelease);
    startNode(context, first);
    cluster.getNodes().forEach(node -> restartNode(context, node, nextRelease));
    checkLogs(cluster);
  }

  private static void runScenario(Path directory, Consumer<FaultContext> steps) {
    var runner =
        new ScenarioRunner(
            directory, 1, CALLS_PER_SECOND, null, ClusterOptions.SMALL_JAVA_OPTIONS, null, true);

    ScenarioRunner.Result result = runner.run(Scenario.create("upgrade", "", steps));

    System.out.println(result);
    assertThat(result.violations()).isEmpty();
    assertThat(result.counters().confirmedWrites().sum()).isGreaterThan(CALLS_PER_SECOND);
  }

  private void runSteps(FaultContext context) {
    LocalCluster cluster = context.cluster;
    LocalNode first = cluster.getNode("node-1");
    LocalNode second = cluster.getNode("node-2");
    LocalNode third = cluster.getNode("node-3");

    restartNode(context, first, nextRelease);
    restartNode(context, second, nextRelease);
    Polling.waitUntil(
        "the new nodes use the next protocol version with each other",
        TIMEOUT,
        () -> first.sumMetric("tenure_events_total{event=\"" + NextRelease.MESSAGE_EVENT) > 0);
    assertThat(cluster.runCommand("status", "--admin-url", third.getAdminUrl().toString()).output())
        .containsPattern(
            "node-1 .* %d-%d +%d \\(supports %d\\)"
                .formatted(
                    NextRelease.PEER_PROTOCOL - 1,
                    NextRelease.PEER_PROTOCOL,
                    CURRENT_FORMAT,
                    NextRelease.FORMAT))
        .containsPattern(
            "node-3 .* %s +%d  "
                .formatted(SupportedVersions.LOCAL.formatPeerProtocols(), CURRENT_FORMAT));
    assertThat(enableNextFormat(cluster).errorOutput()).contains("node-3 does not support it");

    restartNode(context, third, nextRelease);
    // A rollback after a crash, so that the old release opens a journal of the new one.
    context.kill(first);
    context.waitUntilHealthy();
    assertThat(enableNextFormat(cluster).errorOutput()).contains("node-1 is down");
    cluster.setInstallation(currentRelease);
    startNode(context, first);
    assertThat(listLeaseFormats(cluster))
        .isSubsetOf(FormatVersion.BASELINE, FormatVersion.SUCCESSION);

    restartNode(context, first, nextRelease);
    enableNextFormat(cluster).requireSuccess();
    Polling.waitUntil(
        "the running nodes write the next format",
        TIMEOUT,
        () -> listLeaseFormats(cluster).stream().allMatch(format -> format == NextRelease.FORMAT));

    context.kill(second);
    cluster.setInstallation(currentRelease);
    context.expectStartRefused(second, "the enabled format version is " + NextRelease.FORMAT);
    assertThat(cluster.runBucketCommand("collect").errorOutput()).contains("use a newer release");
    cluster.setInstallation(nextRelease);
    startNode(context, second);
    checkLogs(cluster);
  }

  private static void checkLogs(LocalCluster cluster) {
    assertThat(cluster.getNodes())
        .allSatisfy(
            node ->
                assertThat(node.readLog())
                    .doesNotContain(
                        "malformed peer frame", "damaged lease", "peer protocol version"));
  }

  private static void restartNode(FaultContext context, LocalNode node, Installation release) {
    context.terminate(node);
    context.cluster.setInstallation(release);
    startNode(context, node);
  }

  private static void startNode(FaultContext context, LocalNode node) {
    context.start(node);
    node.waitUntilReady();
    context.waitUntilHealthy();
  }

  private CommandResult enableNextFormat(LocalCluster cluster) {
    cluster.setInstallation(nextRelease);
    return cluster.runBucketCommand("enable-format", String.valueOf(NextRelease.FORMAT));
  }

  private static List<Integer> listLeaseFormats(LocalCluster cluster) {
    assertThat(cluster.listIncarnations()).isNotEmpty();
    return cluster.listIncarnations().stream()
        .map(incarnation -> readDocument(cluster, "leases/" + incarnation))
        .map(lease -> lease.required("formatVersion").asInt())
        .toList();
  }

  private static JsonNode readDocument(LocalCluster cluster, String key) {
    var url =
        cluster.getEmulator().getEndpoint().resolve("/tenure/" + LocalCluster.KEY_PREFIX + key);
    return JsonMapper.shared().readTree(LoopbackHttp.send("GET", url, "").body());
  }
}
