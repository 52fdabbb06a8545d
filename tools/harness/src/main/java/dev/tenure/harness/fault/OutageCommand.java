package dev.tenure.harness.fault;

import dev.tenure.harness.BoardMessages;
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
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@code tenure fault-run outage}: one bucket outage of any length under a checked load. */
@Command(
    name = "outage",
    description = {
      "Fails the bucket under whiteboard load, and loses a node with its disk meanwhile.",
      "In the end it wipes all disks, and expects every confirmed write in the bucket."
    })
final class OutageCommand implements Callable<Integer> {
  private static final Duration LOAD_BEFORE_OUTAGE = Duration.ofSeconds(20);
  private static final Duration DEFAULT_LEASE_OUTAGE = Duration.ofMinutes(5);

  /** The generators hold the writes to the lost node's boards until the outage ends. */
  private static final Duration MAX_TIME_AFTER_LOSS = Duration.ofMinutes(2);

  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(30);
  private static final Duration SHIPPING_TIMEOUT = Duration.ofHours(1);

  @Option(names = "--outage", description = "Its length. Default: 3m.")
  private Duration outage = Duration.ofMinutes(3);

  @Option(names = "--kind", description = "One of ${COMPLETION-CANDIDATES}. Default: ERROR.")
  private BucketFaults.Outage kind = BucketFaults.Outage.ERROR;

  @Option(names = "--load-after", description = "Load after the outage. Default: 1m.")
  private Duration loadAfterOutage = Duration.ofMinutes(1);

  @Option(names = "--keep-nodes", description = "Lose no node, and expect no fence.")
  private boolean keepsNodes;

  @Mixin private final BenchClusterOptions clusterOptions = new BenchClusterOptions();
  @Mixin private final LoadOptions load = LoadOptions.createForWhiteboard();

  private final List<String> failures = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    load.validate();
    if (!outage.isPositive() || clusterOptions.getNodeCount() < 3) {
      throw new IllegalArgumentException("--outage must be positive, and --nodes at least 3");
    }
    Path directory = clusterOptions.createRunDirectory();
    var options = new ClusterOptions(directory);
    if (outage.compareTo(DEFAULT_LEASE_OUTAGE) > 0) {
      options.addNodeArguments("--lease-duration", outage.plusMinutes(1).toSeconds() + "s");
    }

    try (LocalCluster cluster = clusterOptions.startCluster(options)) {
      clusterOptions.prepareCluster(cluster);
      checkBucket(cluster, runLoad(cluster), directory.resolve("export.jsonl"));
    }

    if (!failures.isEmpty()) {
      failures.stream().limit(20).forEach(failure -> System.out.println("  " + failure));
      System.out.printf("FAIL: %d failures; logs: %s%n", failures.size(), directory);
      return 1;
    }
    System.out.println("PASS");
    Directories.deleteRecursively(directory);
    return 0;
  }

  private LoadRun runLoad(LocalCluster cluster) {
    LocalNode victim = cluster.getNodes().getLast();
    List<LocalNode> survivors =
        cluster.getNodes().stream().filter(node -> keepsNodes || !node.equals(victim)).toList();
    Duration outageEnd = LOAD_BEFORE_OUTAGE.plus(outage);
    Duration lossTime =
        keepsNodes
            ? outageEnd
            : outageEnd.minus(Collections.min(List.of(outage.dividedBy(2), MAX_TIME_AFTER_LOSS)));
    var urls = cluster.getNodeUrls();
    LoadRun run = LoadRun.start(load, () -> urls, outageEnd.plus(loadAfterOutage), Instant.EPOCH);
    long startNanos = run.waitForMeasurementStartNanos();

    TrialFault.sleepUntil(startNanos + LOAD_BEFORE_OUTAGE.toNanos());
    setBucketFaults(cluster, kind.toRule());
    printProgressUntil(survivors, startNanos + lossTime.toNanos());
    if (!keepsNodes) {
      System.out.println("losing " + victim + " and its disk");
      victim.kill();
      victim.wipeDisk();
      printProgressUntil(survivors, startNanos + outageEnd.toNanos());
    }

    setBucketFaults(cluster);
    long endNanos = System.nanoTime();
    cluster.startStoppedNodes();
    Polling.waitUntil(
        "the backlog is in segments",
        SHIPPING_TIMEOUT,
        () ->
            survivors.stream()
                .allMatch(node -> readLog(node).path("unuploadedBytes").asLong() < 8 << 20));
    System.out.printf(
        "the backlog is in segments after %d s%n",
        Duration.ofNanos(System.nanoTime() - endNanos).toSeconds());

    LoadReport report = run.waitForReport();
    System.out.print(report.toText());
    printLatency(report, "before the outage", Duration.ZERO, LOAD_BEFORE_OUTAGE);
    printLatency(report, "in the outage, with all nodes", LOAD_BEFORE_OUTAGE, lossTime);
    printLatency(report, "after the outage", outageEnd, outageEnd.plus(loadAfterOutage));
    expect(report.isClean(), "the load had violations or unconfirmed writes");
    survivors.forEach(node -> checkSurvivor(node, report, outageEnd.minus(lossTime)));
    return run;
  }

  private void setBucketFaults(LocalCluster cluster, String... rules) {
    System.out.println("bucket faults: " + List.of(rules));
    cluster
        .getEmulator()
        .setFaults(BucketFaults.combineRules(clusterOptions.getLatencyProfile(), rules));
  }

  private static JsonNode readLog(LocalNode node) {
    return node.fetchAdminJson("/api/node").at("/core/cluster/log");
  }

  private static void printProgressUntil(List<LocalNode> nodes, long endNanos) {
    while (System.nanoTime() < endNanos) {
      TrialFault.sleepUntil(Math.min(endNanos, System.nanoTime() + PROGRESS_INTERVAL.toNanos()));
      System.out.println(
          "MiB not in the bucket: "
              + nodes.stream()
                  .map(node -> readLog(node).path("unuploadedBytes").asLong() >> 20)
                  .toList());
    }
  }

  private static void printLatency(LoadReport report, String phase, Duration start, Duration end) {
    List<Double> sorted =
        report
            .toJson()
            .required("confirmMillisBySecond")
            .valueStream()
            .limit(end.toSeconds())
            .skip(start.toSeconds())
            .map(second -> second.required("p99").asDouble())
            .sorted()
            .toList();
    if (!sorted.isEmpty()) {
      System.out.printf(
          "p99 of a second %s: median %.1f ms, worst %.1f ms%n",
          phase, sorted.get(sorted.size() / 2), sorted.getLast());
    }
  }

  /** A board may have moved to the lost node after its first owner, so a few writes may wait. */
  private void checkSurvivor(LocalNode node, LoadReport report, Duration timeAfterLoss) {
    expect(node.isRunning(), node + " has exited");
    for (String event :
        List.of("lease_expired", "incarnation_fenced", "checkpoint_fenced", "loss_declared")) {
      expect(
          !node.isRunning() || node.sumMetric("tenure_events_total{event=\"" + event + "\"") == 0,
          node + " had the event " + event);
    }
    double p99Millis =
        report
            .toJson()
            .required("confirmMillisByOwner")
            .required(node.getName())
            .required("p99")
            .asDouble();
    System.out.printf("p99 of the boards of %s: %.1f ms%n", node, p99Millis);
    Duration stall = keepsNodes ? outage : timeAfterLoss;
    expect(p99Millis < stall.toMillis() / 4.0, "the boards of " + node + " waited for the bucket");
  }

  /** Removes every node and disk, so that the export can only have read the bucket. */
  private void checkBucket(LocalCluster cluster, LoadRun run, Path exportFile) throws IOException {
    cluster.waitUntilHealthy();
    cluster.waitUntilUploaded();
    cluster.killAllNodes();
    cluster.getNodes().forEach(LocalNode::wipeDisk);
    CommandResult export =
        cluster.runBucketCommand("export", "--allow-incomplete", "--output", exportFile.toString());
    if (export.exitCode() != 0) {
      failures.add("export failed: " + export.errorOutput());
      return;
    }

    Map<String, Predicate<Map<String, byte[]>>> checks = run.createShapeChecks();
    int boardCount = checks.size();
    try (Stream<String> lines = Files.lines(exportFile)) {
      lines
          .map(JsonMapper.shared()::readTree)
          .forEach(
              board -> {
                String name = board.required("name").asString();
                Predicate<Map<String, byte[]>> check = checks.remove(name);
                expect(
                    check == null || check.test(readShapes(board)),
                    name + " differs from its confirmed writes");
              });
    }
    checks.forEach((name, check) -> expect(check.test(Map.of()), name + " is not in the bucket"));
    System.out.printf("compared %d boards in the bucket with their confirmed writes%n", boardCount);
  }

  private static Map<String, byte[]> readShapes(JsonNode board) {
    var shapes = new HashMap<String, byte[]>();
    for (JsonNode entry : board.required("entries")) {
      String key = entry.required("key").asString();
      if (key.startsWith(BoardMessages.SHAPE_PREFIX)) {
        shapes.put(key, entry.required("base64").binaryValue());
      }
    }
    return shapes;
  }

  private void expect(boolean condition, String failure) {
    if (!condition) {
      failures.add(failure);
    }
  }
}
