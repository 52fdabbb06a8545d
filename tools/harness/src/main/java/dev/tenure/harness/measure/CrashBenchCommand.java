package dev.tenure.harness.measure;

import dev.tenure.harness.bench.GeneratorProcesses;
import dev.tenure.harness.bench.LoadOptions;
import dev.tenure.harness.bench.LoadReport;
import dev.tenure.harness.cluster.BenchClusterOptions;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.Directories;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** {@code tenure bench-crash}: kills one node under load, and breaks its failover down. */
@Command(
    name = "bench-crash",
    description = "Kills a node of a local cluster under load, and reports where the time goes.")
public final class CrashBenchCommand implements Callable<Integer> {
  /** The reference for the latencies after the crash. */
  private static final Duration LOAD_BEFORE_CRASH = Duration.ofSeconds(20);

  @Option(names = "--duration", description = "Load after the crash. Default: 20s.")
  private Duration duration = Duration.ofSeconds(20);

  @Option(
      names = "--partition-cpus",
      description = "Give each server and each generator thread CPUs of its own. Linux only.")
  private boolean partitionsCpus;

  @Option(names = "--json", description = "Print one line of JSON, with the load's full report.")
  private boolean json;

  @Mixin private final BenchClusterOptions clusterOptions = new BenchClusterOptions();
  @Mixin private final LoadOptions load = LoadOptions.createForWhiteboard();
  @Spec private CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() throws IOException, InterruptedException {
    load.setFaultOffset(LOAD_BEFORE_CRASH);
    load.validate();
    if (clusterOptions.getNodeCount() < 2 || !duration.isPositive() || load.usesRelays()) {
      throw new IllegalArgumentException(
          "bench-crash needs at least 2 --nodes and a positive --duration, and excludes --relay");
    }
    Path directory = clusterOptions.createRunDirectory();
    var options = new ClusterOptions(directory);
    if (partitionsCpus) {
      options.addNodeJavaOptions(divideCpus().createJavaOption());
    }
    try (LocalCluster cluster = clusterOptions.startCluster(options);
        var generators = new GeneratorProcesses(load)) {
      clusterOptions.prepareCluster(cluster);
      generators.start(
          Objects.requireNonNull(spec.mixins().get("load")),
          cluster.getNodeUrls(),
          LOAD_BEFORE_CRASH.plus(duration),
          directory);
      if (!measureCrash(cluster, generators)) {
        System.err.println("the load had violations or unconfirmed writes; logs: " + directory);
        return 1;
      }
    }
    Directories.deleteRecursively(directory);
    return 0;
  }

  private boolean measureCrash(LocalCluster cluster, GeneratorProcesses generators)
      throws IOException, InterruptedException {
    long setUpStartNanos = System.nanoTime();
    long crashNanos = generators.startLoad() + LOAD_BEFORE_CRASH.toNanos();
    System.err.printf(
        "the set-up took %d s; the crash follows in %d s%n",
        TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - setUpStartNanos),
        TimeUnit.NANOSECONDS.toSeconds(crashNanos - System.nanoTime()));
    if (partitionsCpus) {
      divideCpus().confineProcesses(new Deployment.Cluster(cluster).listPids());
    }
    LocalNode victim = cluster.getNodes().getFirst();
    List<LocalNode> survivors = cluster.getNodes().stream().skip(1).toList();
    TimeUnit.NANOSECONDS.sleep(crashNanos - TimeUnit.SECONDS.toNanos(1) - System.nanoTime());
    var activity = new SurvivorActivity(survivors);
    cluster.getEmulator().startTrace();
    TimeUnit.NANOSECONDS.sleep(crashNanos - System.nanoTime());
    victim.sendKill();
    Instant crashTime = Instant.now().minusNanos(System.nanoTime() - crashNanos);
    activity.takeSamples(crashNanos, duration);
    JsonNode trace = cluster.getEmulator().stopTrace();
    LoadReport report = generators.waitForReport();

    var breakdown =
        new FailoverBreakdown(report.statistics(), victim.getName(), trace, crashTime, duration);
    ObjectNode result = JsonNodeFactory.instance.objectNode().put("clean", report.isClean());
    breakdown.addResults(result);
    activity.addResults(breakdown.getTimeUntilMostAreAttached(), result);
    ObjectNode loadJson = report.toJson();
    if (json) {
      System.out.println(result.set("load", loadJson));
    } else {
      result
          .putArray("p99BySecond")
          .addAll(loadJson.get("confirmMillisBySecond").findValues("p99"));
      result.forEachEntry((name, value) -> System.out.println(name + ": " + value));
      System.out.print(report.toText());
    }
    return report.isClean();
  }

  private CpuPartition divideCpus() throws IOException {
    return CpuPartition.divideCpus(
        CpuPartition.readAllowedCpus(), clusterOptions.getNodeCount(), load.getTotalThreadCount());
  }
}
