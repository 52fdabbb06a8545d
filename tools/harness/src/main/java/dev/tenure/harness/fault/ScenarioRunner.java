package dev.tenure.harness.fault;

import dev.tenure.harness.check.Violation;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.Directories;
import dev.tenure.harness.cluster.ExternalStore;
import dev.tenure.harness.cluster.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs scenarios, each on a cluster of its own. Thread: any number at once. */
record ScenarioRunner(
    Path parentDirectory,
    long seed,
    int callsPerSecond,
    ExternalStore.@Nullable Kind storeKind,
    String nodeJavaOptions,
    @Nullable Path application,
    boolean verbose) {

  /** {@code directory} holds the logs and the record, and exists only if there are violations. */
  record Result(
      String scenario,
      Duration duration,
      WorkloadCounters counters,
      List<Violation> violations,
      Path directory) {}

  Result run(Scenario scenario) {
    Instant start = Instant.now();
    Path directory = parentDirectory.resolve(scenario.name());
    ClusterOptions options =
        new ClusterOptions(directory)
            .setNodeCount(scenario.nodeCount())
            .setApplicationJar(application)
            .setNodeJavaOptions(nodeJavaOptions)
            .addNodeJavaOptions(scenario.nodeJavaOptions())
            .setSeparateGroupIds(PrivateNamespaces.isAvailable())
            .addNodeArguments("--lease-duration", FaultContext.LEASE_SECONDS + "s")
            // The small JVM options would give each node one shard.
            .addNodeArguments("--shards", "2")
            .addNodeArguments(scenario.nodeArguments().toArray(String[]::new));
    WorkloadCounters counters = new WorkloadCounters();
    List<Violation> violations;
    try (ExternalStore store =
            storeKind == null ? null : ExternalStore.start(storeKind, directory.resolve("store"));
        LocalCluster cluster =
            LocalCluster.start(options.setUpstream(store == null ? null : store.getEndpoint()));
        var context =
            new FaultContext(
                cluster, directory, seed, callsPerSecond, text -> log(scenario, directory, text))) {
      counters = context.getCounters();
      runSteps(scenario, context);
      violations = context.checks.getViolations();
    } catch (IllegalStateException | UncheckedIOException e) {
      violations = List.of(new Violation(Violation.Promise.LIVENESS, e.toString()));
    }
    if (violations.isEmpty()) {
      Directories.deleteRecursively(directory);
    }
    Duration duration = Duration.between(start, Instant.now());
    return new Result(scenario.name(), duration, counters, violations, directory);
  }

  private static void runSteps(Scenario scenario, FaultContext context) {
    try {
      context.clearBucketFaults();
      context.waitUntilHealthy();
      context.waitUntilPlacementSettles();
      context.runLoad(1);
      scenario.steps().accept(context);
      context.healFaults();
      context.waitUntilHealthy();
      context.runLoad(1);
      context.finishRound();
      context.checks.checkRestore();
    } catch (IllegalStateException | UncheckedIOException e) {
      context.log("aborted: " + e);
      context.checks.add(new Violation(Violation.Promise.LIVENESS, e.toString()));
      context.checkNoNodeExited();
      context.cluster.describeNodes().forEach(context::log);
      context.getWorkload().getBoards().forEach(context.checks::saveRecord);
    }
    context.checks.checkLogs();
  }

  private void log(Scenario scenario, Path directory, String message) {
    String line = Instant.now() + " " + message + "\n";
    if (verbose) {
      System.err.print(scenario.name() + " " + line);
    }
    try {
      Files.writeString(
          directory.resolve("steps.log"),
          line,
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
