package dev.tenure.harness.measure;

import dev.tenure.harness.bench.LoadOptions;
import dev.tenure.harness.bench.LoadReport;
import dev.tenure.harness.bench.LoadRun;
import dev.tenure.harness.cluster.BenchClusterOptions;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.CommandResult;
import dev.tenure.harness.cluster.Directories;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code tenure bench-deploy}: measures locality and latency around a rolling restart. */
@Command(
    name = "bench-deploy",
    description = "Restarts each node under load, and compares the placement before and after.")
public final class DeployBenchCommand implements Callable<Integer> {
  private static final Duration SAMPLE_DURATION = Duration.ofSeconds(10);

  @Option(names = "--duration", description = "Must outlast the restarts. Default: 2m.")
  private Duration duration = Duration.ofMinutes(2);

  @Option(names = "--add-nodes", description = "Add this many nodes instead of restarting any.")
  private int addedNodeCount;

  @Mixin private final BenchClusterOptions clusterOptions = new BenchClusterOptions();
  @Mixin private final LoadOptions load = new LoadOptions();

  @Override
  public Integer call() throws IOException {
    Path directory = clusterOptions.createRunDirectory();
    try (LocalCluster cluster = clusterOptions.startCluster(new ClusterOptions(directory))) {
      clusterOptions.prepareCluster(cluster);
      if (!measureDeploy(cluster)) {
        System.err.println("the load had errors, or ended too early; logs: " + directory);
        return 1;
      }
    }
    Directories.deleteRecursively(directory);
    return 0;
  }

  private boolean measureDeploy(LocalCluster cluster) {
    LoadRun run = LoadRun.start(load, cluster::getNodeUrls, duration, Instant.EPOCH);
    long startNanos = run.waitForMeasurementStartNanos();
    Polling.sleep(Duration.ofNanos(startNanos - System.nanoTime()));
    printPlacement("before", cluster);
    if (addedNodeCount > 0) {
      for (int count = 0; count < addedNodeCount; count++) {
        cluster.createNode();
      }
      startAndWait(cluster, cluster.getNodes().getLast(), startNanos);
    } else {
      for (LocalNode node : cluster.getNodes()) {
        node.terminate();
        startAndWait(cluster, node, startNanos);
      }
    }
    printPlacement("after", cluster);
    boolean hasOutlasted = System.nanoTime() - startNanos < duration.toNanos();
    LoadReport report = run.waitForReport();
    JsonNode json = report.toJson();
    System.out.printf(
        "disconnects %s; confirm %s; across a change of owner %s; p99 by second %s%n",
        json.get("disconnects"),
        json.get("confirmMillis"),
        json.get("epochChangeMillis"),
        json.get("confirmMillisBySecond").findValues("p99"));
    return report.isClean() && hasOutlasted;
  }

  private static void startAndWait(LocalCluster cluster, LocalNode node, long startNanos) {
    long stoppedSecond = Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
    cluster.startStoppedNodes();
    CommandResult result = cluster.runCommand("wait", "--admin-url", node.getAdminUrl().toString());
    System.out.printf(
        "%s: started at second %d; wait exited with %d at second %d%n",
        node,
        stoppedSecond,
        result.exitCode(),
        Duration.ofNanos(System.nanoTime() - startNanos).toSeconds());
  }

  private static void printPlacement(String label, LocalCluster cluster) {
    double sentBytes = -sumMetric(cluster, "tenure_peer_sent_bytes_total");
    double writeCount = -sumMetric(cluster, "tenure_writes_total");
    Polling.sleep(SAMPLE_DURATION);
    sentBytes += sumMetric(cluster, "tenure_peer_sent_bytes_total");
    writeCount += sumMetric(cluster, "tenure_writes_total");
    double forwardedShare =
        sumMetric(cluster, "tenure_placement_forwarded_sockets")
            / sumMetric(cluster, "tenure_placement_sockets");
    List<Long> socketCounts =
        cluster.getNodes().stream()
            .map(node -> Math.round(node.sumMetric("tenure_client_sessions")))
            .toList();
    System.out.printf(
        "%s: %.0f peer bytes a write; %.1f%% of sockets at their owner; sockets by node %s%n",
        label, sentBytes / writeCount, 100 * (1 - forwardedShare), socketCounts);
  }

  private static double sumMetric(LocalCluster cluster, String name) {
    return cluster.getNodes().stream().mapToDouble(node -> node.sumMetric(name)).sum();
  }
}
