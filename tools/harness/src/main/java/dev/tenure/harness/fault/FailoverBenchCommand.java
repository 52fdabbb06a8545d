package dev.tenure.harness.fault;

import dev.tenure.harness.bench.GeneratorProcesses;
import dev.tenure.harness.bench.LoadOptions;
import dev.tenure.harness.bench.LoadReport;
import dev.tenure.harness.bench.LoadRun;
import dev.tenure.harness.cluster.BenchClusterOptions;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.Directories;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.Polling;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** {@code tenure fault-run bench}: times one kind of fault repeatedly under a checked load. */
@Command(
    name = "bench",
    description = {
      "Starts a local cluster, and reports the slowest write in each of several fault trials.",
      "Each trial has new boards and a new victim. A trial without a fault runs first."
    })
final class FailoverBenchCommand implements Callable<Integer> {
  private static final Duration LOAD_BEFORE_FAULT = Duration.ofSeconds(1);

  @Option(names = "--fault", description = "One of ${COMPLETION-CANDIDATES}. Default: KILL.")
  private TrialFault fault = TrialFault.KILL;

  @Option(names = "--fault-duration", description = "Default: that of the fault's target.")
  private @Nullable Duration faultDuration;

  @Option(names = "--trials", description = "Default: 20.")
  private int trialCount = 20;

  @Option(
      names = "--skip-reference",
      description = "Run no trial without a fault. Use it with a --warm-up that fills the logs.")
  private boolean skipReference;

  @Option(
      names = "--scale-bucket",
      description = {
        "Limit the bucket to these nodes' share of one that serves 60 nodes,",
        "and print its traffic beside the latencies."
      })
  private boolean scalesBucket;

  @Mixin private final BenchClusterOptions clusterOptions = new BenchClusterOptions();

  @Option(names = "--json", description = "Print JSON, with each trial's full report.")
  private boolean json;

  @Mixin private final LoadOptions load = new LoadOptions();

  @Spec private CommandSpec spec = CommandSpec.create();

  private boolean allTrialsClean = true;

  @Override
  public Integer call() throws IOException, InterruptedException {
    load.validate();
    if (trialCount < 1 || clusterOptions.getNodeCount() < 2) {
      throw new IllegalArgumentException("--trials must be at least 1, and --nodes at least 2");
    }
    Path directory = clusterOptions.createRunDirectory();
    ClusterOptions options =
        new ClusterOptions(directory)
            .setZoneCount(fault.getZoneCount())
            .setSeparateGroupIds(PrivateNamespaces.isAvailable())
            .addNodeArguments("--idle-timeout", "1s");
    ObjectNode result = JsonNodeFactory.instance.objectNode().put("fault", fault.name());
    try (LocalCluster cluster = clusterOptions.startCluster(options)) {
      if (!skipReference) {
        // The first run only warms the nodes' compilers.
        runTrial(cluster, directory, TrialFault.NONE, 0);
        result.set("reference", runTrial(cluster, directory, TrialFault.NONE, 0));
      }
      ArrayNode trials = result.putArray("trials");
      for (int index = 0; index < trialCount; index++) {
        trials.add(runTrial(cluster, directory, fault, index));
      }
      List<Double> sorted =
          trials
              .valueStream()
              .map(trial -> trial.at("/slowestWrite/millis").asDouble())
              .sorted()
              .toList();
      result
          .putObject("slowestWriteMillis")
          .put("median", sorted.get((trialCount - 1) / 2))
          .put("p95", sorted.get(Math.ceilDiv(trialCount * 95, 100) - 1))
          .put("max", sorted.getLast());
    }
    System.out.println(json ? result : "slowest write, ms: " + result.get("slowestWriteMillis"));
    if (!allTrialsClean) {
      System.err.println("a trial had violations or unconfirmed writes; logs: " + directory);
      return 1;
    }
    Directories.deleteRecursively(directory);
    return 0;
  }

  private JsonNode runTrial(
      LocalCluster cluster, Path directory, TrialFault trialFault, int trialIndex)
      throws IOException, InterruptedException {
    LocalNode victim = cluster.getNodes().get(trialIndex % clusterOptions.getNodeCount());
    var target =
        new TrialFault.Target(
            cluster, victim, new PeerFirewall(), clusterOptions.getLatencyProfile(), scalesBucket);
    target.setBucketFaults();
    cluster.waitUntilHealthy();
    // Placement follows load, so the boards of the last trial would keep new ones off its
    // survivors.
    Polling.waitUntil(
        "the boards of the last trial are released",
        RecordedWorkload.PROGRESS_TIMEOUT,
        () ->
            cluster.getNodes().stream()
                .allMatch(
                    node ->
                        node.fetchAdminJson("/api/node").findPath("residentCount").asInt(-1) == 0));
    List<URI> urls =
        cluster.getNodeUrls().stream()
            .filter(url -> !(fault.excludesVictimAsGateway() && url.equals(victim.getUrl())))
            .toList();
    Duration duration =
        faultDuration != null && trialFault == fault
            ? faultDuration
            : trialFault.getDefaultDuration();
    Duration loadDuration = LOAD_BEFORE_FAULT.plus(duration).plus(trialFault.getLoadAfterFault());
    var timeline = new RecoveryTimeline(cluster);
    var stepsMillis = new AtomicLong();
    LoadReport report =
        runLoad(
            urls,
            loadDuration,
            directory,
            measurementStartNanos -> {
              CompletableFuture<Void> sampling =
                  scalesBucket
                      ? CompletableFuture.runAsync(
                          () -> timeline.takeSamples(measurementStartNanos, loadDuration),
                          Thread::startVirtualThread)
                      : CompletableFuture.completedFuture(null);
              long faultStartNanos = measurementStartNanos + LOAD_BEFORE_FAULT.toNanos();
              TrialFault.sleepUntil(faultStartNanos);
              trialFault.inject(target, faultStartNanos + duration.toNanos());
              stepsMillis.set(Duration.ofNanos(System.nanoTime() - faultStartNanos).toMillis());
              TrialFault.sleepUntil(faultStartNanos + duration.toNanos());
              target.setBucketFaults();
              sampling.join();
            });
    if (scalesBucket) {
      System.err.print(timeline.formatTable(report.toJson()));
    }

    target.firewall().heal();
    cluster.getNodes().stream().filter(LocalNode::isPaused).forEach(LocalNode::resume);
    cluster.startStoppedNodes();
    allTrialsClean &= report.isClean();
    return describeTrial(
            trialFault, report, fault.listVictims(target), LOAD_BEFORE_FAULT.plus(duration))
        .put("faultStepsMillis", stepsMillis.get());
  }

  /**
   * Runs the load in this process, whose code stays compiled between trials, unless its sockets
   * need several. {@code onScheduled} gets the {@link System#nanoTime} at which measuring starts.
   */
  private LoadReport runLoad(
      List<URI> urls, Duration duration, Path directory, LongConsumer onScheduled)
      throws IOException, InterruptedException {
    if (load.getNeededProcessCount() == 1) {
      LoadRun run = LoadRun.start(load, () -> urls, duration, Instant.EPOCH);
      onScheduled.accept(run.waitForMeasurementStartNanos());
      return run.waitForReport();
    }
    try (var generators = new GeneratorProcesses(load)) {
      generators.start(
          Objects.requireNonNull(spec.mixins().get("load")), urls, duration, directory);
      onScheduled.accept(generators.startLoad());
      return generators.waitForReport();
    }
  }

  private static ObjectNode describeTrial(
      TrialFault trialFault, LoadReport report, List<LocalNode> victims, Duration faultEnd) {
    List<String> victimNames = victims.stream().map(LocalNode::getName).toList();
    ObjectNode trial = report.toJson().put("victim", String.join(",", victimNames));
    double otherOwnersMillis =
        (double) report.statistics().getLatenciesWithoutOwners(victimNames).getValueAtPercentile(99)
            / 1000;
    double slowestMillis = trial.at("/slowestWrite/millis").asDouble();
    double slowestEndMillis =
        trial.at("/slowestWrite/scheduledAtMillis").asDouble() + slowestMillis;
    trial.put("otherOwnersP99Millis", otherOwnersMillis);
    trial.put(
        "slowestWriteEndAfterFaultMillis", Math.round(slowestEndMillis) - faultEnd.toMillis());
    System.err.printf(
        "%s: slowest %.0f ms, p99 %s ms, other owners' p99 %s ms, %s epoch changes (p99 %s ms),"
            + " %s disconnects, %s failed, %s skipped, %s violations%n",
        trialFault,
        slowestMillis,
        trial.at("/confirmMillis/p99"),
        otherOwnersMillis,
        trial.get("epochChanges"),
        trial.at("/epochChangeMillis/p99"),
        trial.get("disconnects"),
        trial.get("failedWrites"),
        trial.get("skippedWrites"),
        trial.get("violations"));
    trial.path("violationDescriptions").forEach(text -> System.err.println("  " + text.asString()));
    return trial;
  }
}
