package dev.tenure.harness.fault;

import dev.tenure.harness.check.Violation;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.ExternalStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenure fault-run}, which bin/fault-run starts in namespaces of its own. */
@Command(
    name = "fault-run",
    description = {
      "Runs fault scenarios on local processes under load, and checks the promises.",
      "Exits with 1 if one is violated."
    },
    subcommands = {FailoverBenchCommand.class, OutageCommand.class})
public final class FaultRunCommand implements Callable<Integer> {
  private static final int MAX_PRINTED_VIOLATIONS = 8;
  private static final List<Scenario> SCENARIOS =
      Stream.of(
              BucketScenarios.list(),
              RestartScenarios.list(),
              PeerScenarios.list(),
              PartialScenarios.list(),
              VolumeScenarios.list())
          .flatMap(List::stream)
          .toList();
  private static final List<String> SHORT_SET =
      List.of(
          "wipe-in-outage",
          "conflict-runs",
          "swapped-disks",
          "corrupt-journal",
          "rolling-replacement",
          "declared-loss",
          "paused-owner",
          "isolated-owner",
          "unaware-owner");

  @Parameters(
      paramLabel = "SCENARIO",
      description = "Names from --list, or the sets short (default), all and random-mix.")
  private List<String> names = List.of("short");

  @Option(names = "--list", description = "Print the scenarios.")
  private boolean list;

  @Option(names = "--duration", description = "Length of random-mix. Default: 5m.")
  private Duration duration = Duration.ofMinutes(5);

  @Option(names = "--seed", description = "Selects the faults. Timing still varies.")
  private long seed = ThreadLocalRandom.current().nextLong(1L << 40);

  @Option(names = "--rate", description = "Calls per second over sockets. Default: 400.")
  private int callsPerSecond = 400;

  @Option(names = "--parallel", description = "Scenarios at a time. Default: one for 8 cores.")
  private int parallelism = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 8);

  @Option(names = "--directory", description = "Where to create the run's directory.")
  private Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--store",
      description = "minio or seaweedfs: start that server, from PATH, behind the fault injection.")
  private ExternalStore.@Nullable Kind storeKind;

  @Option(names = "--node-java-options", description = "Default: ${DEFAULT-VALUE}.")
  private String nodeJavaOptions = ClusterOptions.SMALL_JAVA_OPTIONS;

  @Option(names = "--app", description = "Another board's jar or bundle. Default: the whiteboard.")
  private @Nullable Path application;

  @Option(names = "--verbose", description = "Print each step.")
  private boolean verbose;

  @Override
  public Integer call() throws IOException {
    if (list) {
      SCENARIOS.forEach(
          scenario -> System.out.printf("%-27s %s%n", scenario.name(), scenario.description()));
      return 0;
    }
    if (parallelism < 1 || callsPerSecond < 1) {
      throw new IllegalArgumentException("--parallel and --rate must be at least 1");
    }
    List<Scenario> scenarios = names.stream().flatMap(this::resolveName).distinct().toList();
    Path directory =
        Files.createTempDirectory(Files.createDirectories(parentDirectory), "tenure-faults-");
    var runner =
        new ScenarioRunner(
            directory, seed, callsPerSecond, storeKind, nodeJavaOptions, application, verbose);
    System.out.printf("%d scenarios, --seed %d%n", scenarios.size(), seed);
    var outcomes = new ArrayList<CompletableFuture<Boolean>>();
    try (ExecutorService executor = Executors.newFixedThreadPool(parallelism)) {
      for (Scenario scenario : scenarios) {
        if (scenario.needsNamespaces() && !PrivateNamespaces.isAvailable()) {
          System.out.printf("SKIP %-27s needs bin/fault-run as root, with nft%n", scenario.name());
        } else {
          outcomes.add(
              CompletableFuture.supplyAsync(() -> printResult(runner.run(scenario)), executor));
        }
      }
    }
    long failureCount = outcomes.stream().filter(outcome -> !outcome.join()).count();
    System.out.printf("%d passed, %d failed%n", outcomes.size() - failureCount, failureCount);
    if (failureCount == 0) {
      Files.delete(directory);
    }
    return failureCount == 0 ? 0 : 1;
  }

  private Stream<Scenario> resolveName(String name) {
    return switch (name) {
      case "short" -> SHORT_SET.stream().flatMap(this::resolveName);
      case "all" -> SCENARIOS.stream();
      case "random-mix" -> Stream.of(RandomMix.createScenario(duration));
      default ->
          Stream.of(
              SCENARIOS.stream()
                  .filter(scenario -> scenario.name().equals(name))
                  .findFirst()
                  .orElseThrow(
                      () ->
                          new IllegalArgumentException("no scenario '" + name + "'; see --list")));
    };
  }

  /** Returns whether the scenario passed. */
  private static synchronized boolean printResult(ScenarioRunner.Result result) {
    List<Violation> violations = result.violations();
    WorkloadCounters counters = result.counters();
    System.out.printf(
        "%s %-27s %4d s, %d writes, slowest %d ms, %d epoch changes, %d disconnects%n",
        violations.isEmpty() ? "PASS" : "FAIL",
        result.scenario(),
        result.duration().toSeconds(),
        counters.confirmedWrites().sum(),
        counters.slowestWriteNanos().get() / 1_000_000,
        counters.epochChanges().sum(),
        counters.disconnects().sum());
    if (!violations.isEmpty()) {
      violations.stream()
          .limit(MAX_PRINTED_VIOLATIONS)
          .forEach(each -> System.out.println("  " + each));
      System.out.printf(
          "  %d violations; logs and records: %s%n", violations.size(), result.directory());
    }
    return violations.isEmpty();
  }
}
