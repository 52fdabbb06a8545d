package dev.tenure.harness.measure;

import dev.tenure.harness.bench.GeneratorProcesses;
import dev.tenure.harness.bench.LoadFailedException;
import dev.tenure.harness.bench.LoadOptions;
import dev.tenure.harness.bench.LoadReport;
import dev.tenure.harness.cluster.BenchClusterOptions;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.Directories;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LoopbackCertificate;
import dev.tenure.harness.cluster.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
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

  @Option(
      names = "--find-rate-for-p99",
      paramLabel = "DURATION",
      description =
          "From --rate on, find the highest rate with confirm p99 in this bound, on a new cluster each time.")
  private @Nullable Duration p99Bound;

  @Option(names = "--duration", description = "Length of each measurement. Default: 10s.")
  private Duration duration = Duration.ofSeconds(10);

  @Mixin private final BenchClusterOptions clusterOptions = new BenchClusterOptions();

  @Option(names = "--relay-threads", description = "Event loops of each --relay. Default: 6.")
  private int relayThreadCount = 6;

  @Option(
      names = "--tls",
      description = "Serve the generators over TLS, with a self-signed certificate.")
  private boolean usesTls;

  @Option(
      names = "--server-command",
      paramLabel = "WORD",
      description =
          "Measure the server that this command starts, not a cluster. Repeat it for each argument.")
  private List<String> serverCommand = List.of();

  @Option(names = "--json", description = "Print each load's full report as a line of JSON.")
  private boolean json;

  @Option(
      names = "--measure-heap",
      description = "Report the live heap that each board adds, with its sockets.")
  private boolean measuresHeap;

  @Option(
      names = "--partition-cpus",
      description = "Give each server and each generator thread CPUs of its own. Linux only.")
  private boolean partitionsCpus;

  @Mixin private final Timeline timeline = new Timeline();

  @Mixin private final LoadOptions load = new LoadOptions();

  @Spec private CommandSpec spec = CommandSpec.create();

  private boolean hasViolations;

  @Override
  public Integer call() {
    load.validate();
    if (usesTls) {
      load.requireTlsSupport();
      if (!serverCommand.isEmpty()) {
        throw new IllegalArgumentException("--tls excludes --server-command");
      }
    }
    if (partitionsCpus && (rates != null || !serverCommand.isEmpty())) {
      throw new IllegalArgumentException("--partition-cpus excludes --rates and --server-command");
    }
    if (p99Bound == null) {
      return measureLoads(rates == null ? List.of(load.getRate()) : rates) ? 0 : 1;
    }
    if (rates != null || load.getRate() == LoadOptions.CLOSED_LOOP) {
      throw new IllegalArgumentException("--find-rate-for-p99 starts from one numeric --rate");
    }
    int rate =
        RateSearch.findHighestRate(load.getRate(), candidate -> measureLoads(List.of(candidate)));
    System.out.println(
        json
            ? "{\"highestRate\":" + rate + "}"
            : "highest rate with confirm p99 within %d ms: %d writes/s"
                .formatted(p99Bound.toMillis(), rate));
    return hasViolations ? 1 : 0;
  }

  /**
   * Returns whether every load was clean and within the bound. Logs are kept unless it was clean.
   */
  private boolean measureLoads(List<Integer> loadRates) {
    try {
      load.setRate(loadRates.getFirst());
      Path directory = clusterOptions.createRunDirectory();
      boolean withinBound = true;
      try (Deployment deployment = startDeployment(directory)) {
        if (deployment instanceof Deployment.Cluster(LocalCluster cluster)) {
          clusterOptions.prepareCluster(cluster);
        }
        for (int rate : loadRates) {
          load.setRate(rate);
          ObjectNode result = measureLoad(deployment, directory);
          timeline.explainSlowSeconds(result).forEach(System.err::println);
          System.out.println(json ? result : ResultLine.format(result));
          result
              .findValues("violationDescriptions")
              .forEach(
                  descriptions ->
                      descriptions.forEach(
                          text -> System.err.println("violation: " + text.asString())));
          hasViolations |= result.required("violations").asLong() > 0;
          if (!result.required("clean").asBoolean()) {
            System.err.println("a load had violations or unconfirmed writes; logs: " + directory);
            return false;
          }
          withinBound &=
              p99Bound == null
                  || result.at("/confirmMillis/p99").asDouble() <= (double) p99Bound.toMillis();
        }
      } catch (LoadFailedException | IllegalStateException e) {
        System.err.println(e.getMessage() + "; logs: " + directory);
        return false;
      }
      Directories.deleteRecursively(directory);
      return withinBound;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw Polling.wrapInterruption(e);
    }
  }

  private Deployment startDeployment(Path directory) throws IOException {
    if (!serverCommand.isEmpty()) {
      return Deployment.Servers.start(new ProcessBuilder(serverCommand), 1);
    }
    if (load.usesRelays()) {
      return Deployment.Servers.startRelays(clusterOptions.getNodeCount(), relayThreadCount);
    }
    var options = new ClusterOptions(directory);
    timeline.configureNodes(options);
    if (partitionsCpus) {
      options.addNodeJavaOptions(divideCpus().createJavaOption());
    }
    if (usesTls) {
      LoopbackCertificate certificate = LoopbackCertificate.generateFiles(directory);
      options.setCertificate(certificate);
      load.setTrustedCertificate(certificate.certificateFile());
    }
    return new Deployment.Cluster(clusterOptions.startCluster(options));
  }

  private CpuPartition divideCpus() throws IOException {
    return CpuPartition.divideCpus(
        CpuPartition.readAllowedCpus(), clusterOptions.getNodeCount(), load.getTotalThreadCount());
  }

  private ObjectNode measureLoad(Deployment deployment, Path directory)
      throws IOException, InterruptedException {
    LocalCluster cluster = deployment instanceof Deployment.Cluster nodes ? nodes.cluster() : null;
    List<String> incarnations = cluster == null ? List.of() : cluster.listIncarnations();
    long initialHeapBytes = measuresHeap ? LiveHeap.sumBytes(deployment.listPids()) : 0;
    try (var generators = new GeneratorProcesses(load)) {
      generators.start(
          Objects.requireNonNull(spec.mixins().get("load")),
          deployment.listUrls(),
          duration,
          directory);
      long startNanos = generators.startLoad();
      if (partitionsCpus) {
        divideCpus().confineProcesses(deployment.listPids());
      }
      long endNanos = startNanos + duration.toNanos();
      TimeUnit.NANOSECONDS.sleep(startNanos - System.nanoTime());
      long loadedHeapBytes = measuresHeap ? LiveHeap.sumBytes(deployment.listPids()) : 0;
      Usage before = Usage.measure(deployment, generators);
      System.err.printf(
          "measuring: server pids %s, generator pids %s%n",
          deployment.listPids(), generators.listPids());
      ObjectNode samples =
          timeline.sampleNodes(
              cluster == null ? List.of() : cluster.getNodes(), directory, startNanos, endNanos);
      TimeUnit.NANOSECONDS.sleep(endNanos - System.nanoTime());
      Usage after = Usage.measure(deployment, generators);
      LoadReport report = generators.waitForReport();

      ObjectNode result = report.toJson().put("clean", report.isClean());
      result.put("rate", load.formatRate());
      load.getSurge().addResults(report, result);
      after.addCosts(before, result);
      if (measuresHeap) {
        result.put(
            "heapBytesPerBoard", (loadedHeapBytes - initialHeapBytes) / load.getBoardCount());
      }
      if (cluster != null) {
        result.put(
            "revokedNodes",
            cluster.listIncarnations().stream().filter(id -> !incarnations.contains(id)).count());
      }
      return result.setAll(samples);
    }
  }
}
