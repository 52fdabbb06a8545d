package dev.tenure.harness.bench;

import dev.tenure.harness.cluster.BenchClusterOptions;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.Directories;
import dev.tenure.harness.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code tenure bench-local}: measures loads on a fresh local cluster, with what they cost. */
@Command(
    name = "bench-local",
    description =
        "Starts a local cluster, runs loads on it, and reports CPU and bucket requests too.")
public final class LocalBenchCommand implements Callable<Integer> {
  @Option(
      names = "--rates",
      split = ",",
      converter = LoadOptions.RateConverter.class,
      description = "Loads to run one after another on the same cluster, instead of --rate.")
  private @Nullable List<Integer> rates;

  @Option(names = "--duration", description = "Length of each measurement. Default: 10s.")
  private Duration duration = Duration.ofSeconds(10);

  @Mixin private final BenchClusterOptions clusterOptions = new BenchClusterOptions();

  @Option(names = "--json", description = "Print each load's full report as a line of JSON.")
  private boolean json;

  @Option(names = "--sample-memory", description = "Add heap and RSS by second to the JSON.")
  private boolean samplesMemory;

  @Mixin private final LoadOptions load = new LoadOptions();

  private record Usage(double nodeCpuSeconds, double emulatorCpuSeconds, long putAndListCount) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    load.validate();
    Path directory = Files.createTempDirectory("tenure-bench-");
    try (LocalCluster cluster = clusterOptions.startCluster(new ClusterOptions(directory))) {
      clusterOptions.prepareCluster(cluster);
      for (int rate : rates == null ? List.of(load.rate) : rates) {
        load.rate = rate;
        if (!measureLoad(cluster)) {
          System.err.println("a load had violations or unconfirmed writes; logs: " + directory);
          return 1;
        }
      }
    }
    Directories.deleteRecursively(directory);
    return 0;
  }

  private boolean measureLoad(LocalCluster cluster) throws InterruptedException {
    List<String> incarnations = cluster.listIncarnations();
    LoadRun run = LoadRun.start(load, cluster::getNodeUrls, duration, Instant.EPOCH);
    long startNanos = run.waitForMeasurementStartNanos();
    Usage before = measureUsageAt(cluster, startNanos);
    ArrayNode memory =
        samplesMemory
            ? MemorySampler.sampleUntil(cluster.getNodes(), startNanos + duration.toNanos())
            : null;
    Usage after = measureUsageAt(cluster, startNanos + duration.toNanos());
    LoadReport report = run.waitForReport();
    ObjectNode result = report.toJson();
    double writeCount = Math.max(1, result.get("measuredWrites").asLong());
    double cpuSeconds = after.nodeCpuSeconds() - before.nodeCpuSeconds();
    result.put("rate", load.isClosedLoop() ? "max" : Integer.toString(load.rate));
    result.put("cpuMicrosPerWrite", 1e6 * cpuSeconds / writeCount);
    result.put(
        "emulatorCores",
        1000 * (after.emulatorCpuSeconds() - before.emulatorCpuSeconds()) / duration.toMillis());
    result.put(
        "putsAndListsPer1000Writes",
        1000 * (after.putAndListCount() - before.putAndListCount()) / writeCount);
    result.put(
        "revokedNodes",
        cluster.listIncarnations().stream().filter(id -> !incarnations.contains(id)).count());
    if (memory != null) {
      result.set("memoryMebibytesBySecond", memory);
    }
    System.out.println(json ? result : formatLine(result));
    return report.isClean();
  }

  private static Usage measureUsageAt(LocalCluster cluster, long timeNanos)
      throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(timeNanos - System.nanoTime());
    double nodeCpuSeconds = toSeconds(cluster.sumNodeCpuTime());
    JsonNode methods = cluster.getEmulator().fetchStats().required("byMethod");
    return new Usage(
        nodeCpuSeconds,
        toSeconds(cluster.getEmulator().getCpuTime()),
        methods.at("/PUT/requests").asLong(0) + methods.at("/LIST/requests").asLong(0));
  }

  private static double toSeconds(Duration time) {
    return time.toMillis() / 1000.0;
  }

  private static String formatLine(ObjectNode result) {
    return String.format(
        Locale.ROOT,
        "%s: %.0f/s, p50/p99/p99.9/max %.2f/%.2f/%.1f/%.0f ms, seen p99 %.1f, CPU %.1f us, PUT"
            + " %.2f/1000, refused %d",
        result.get("rate").asString(),
        result.get("writesPerSecond").asDouble(),
        result.at("/confirmMillis/p50").asDouble(),
        result.at("/confirmMillis/p99").asDouble(),
        result.at("/confirmMillis/p999").asDouble(),
        result.at("/confirmMillis/max").asDouble(),
        result.at("/seenMillis/p99").asDouble(),
        result.get("cpuMicrosPerWrite").asDouble(),
        result.get("putsAndListsPer1000Writes").asDouble(),
        result.get("refusedWrites").asLong());
  }
}
