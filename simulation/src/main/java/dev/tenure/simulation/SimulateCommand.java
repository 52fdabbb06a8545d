package dev.tenure.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import dev.tenure.simulation.fleet.LibraryClient;
import dev.tenure.simulation.overload.CreationRun;
import dev.tenure.simulation.overload.OverloadModel;
import dev.tenure.simulation.overload.OverloadRun;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The entry point of {@code bin/simulate}. The exit code is 1 if a check fails. */
@Command(
    name = "simulate",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Runs the core on a simulated network, disk, clock and bucket.")
public final class SimulateCommand {
  public static void main(String[] arguments) {
    System.setProperty("logback.configurationFile", "dev/tenure/simulation/logback-replay.xml");
    setLogLevel(Level.OFF);
    System.exit(
        new CommandLine(new SimulateCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Command(name = "seeds", description = "Runs many seeds, and counts the rare paths they reach.")
  int runSeeds(
      @Parameters(paramLabel = "COUNT") long count,
      @Option(names = "--first", defaultValue = "1", description = "The first seed.")
          long firstSeed,
      @Option(names = "--threads", defaultValue = "0", description = "0 uses all cores.")
          int threadCount,
      @Option(
              names = "--max-failures",
              defaultValue = "20",
              description = "Stops at this many failed seeds.")
          int maxFailureCount) {
    int threads = threadCount > 0 ? threadCount : Runtime.getRuntime().availableProcessors();
    SeedBatch batch = SeedBatch.run(firstSeed, count, threads, maxFailureCount);
    System.out.println(batch.formatEventCounts() + batch.formatSummary());
    return batch.getFailures().isEmpty() ? 0 : 1;
  }

  @Command(name = "replay", description = "Runs one seed, and prints every event.")
  int replaySeed(@Parameters(paramLabel = "SEED") long seed) {
    setLogLevel(Level.DEBUG);
    SeedRun.Result result = SeedRun.run(seed, System.out);
    if (result.failure() != null) {
      result.failure().printStackTrace(System.out);
      return 1;
    }
    System.out.printf("seed %d passed, digest %016x%n", seed, result.digest());
    return 0;
  }

  @Command(name = "scale", description = "Counts each node's requests, frames and connections.")
  void measureScale(
      @Parameters(paramLabel = "NODE_COUNT") int nodeCount,
      @Option(
              names = "--idle-objects",
              defaultValue = "0",
              description = "Further objects for each node, whose socket never writes.")
          int idleObjectCount) {
    new ScaleRun(System.out).run(nodeCount, idleObjectCount);
  }

  @Command(name = "creation", description = "Counts what it takes to create objects at once.")
  void measureCreation(
      @Parameters(paramLabel = "NODE_COUNT") int nodeCount,
      @Parameters(paramLabel = "OBJECT_COUNT") int objectCount,
      @Option(names = "--fault", defaultValue = "NONE", description = "${COMPLETION-CANDIDATES}.")
          CreationRun.Fault fault,
      @Option(names = "--seconds", defaultValue = "60", description = "Stops after this time.")
          int maxSeconds,
      @Option(names = "--seed", defaultValue = "1") long seed) {
    new CreationRun(seed)
        .run(nodeCount, objectCount, fault, Duration.ofSeconds(maxSeconds), System.out);
  }

  @Command(name = "overload", description = "Measures a recovery on a bucket with a capacity.")
  void measureOverload(
      @Parameters(paramLabel = "SCENARIO", description = "One of ${COMPLETION-CANDIDATES}.")
          OverloadRun.Scenario scenario,
      @Option(names = "--seed", defaultValue = "1") long seed,
      @Option(names = "--nodes", defaultValue = "6") int nodeCount,
      @Option(names = "--boards", defaultValue = "667", description = "For each node.")
          int boardsPerNode,
      @Option(
              names = "--capacity",
              defaultValue = "1",
              description = "A factor for the bucket's capacity.")
          double capacityFactor,
      @Option(names = "--warm-up", defaultValue = "300", description = "Seconds before the fault.")
          int warmUpSeconds,
      @Option(names = "--seconds", defaultValue = "120", description = "Seconds after the fault.")
          int durationSeconds,
      @Option(
              names = "--entry",
              description =
                  "Runs the Java library through one of ${COMPLETION-CANDIDATES}. Without it,"
                      + " simpler clients pick nodes at random, except in ZONE_RESTART.")
          LibraryClient.@Nullable Entry entry,
      @Option(names = "--sessions", defaultValue = "1", description = "For each client process.")
          int sessionsPerProcess) {
    if (entry == null && scenario == OverloadRun.Scenario.ZONE_RESTART) {
      entry = LibraryClient.Entry.URL_LIST;
    }
    var model =
        new OverloadModel(nodeCount, boardsPerNode, capacityFactor, entry, sessionsPerProcess);
    new OverloadRun(model, seed)
        .run(scenario, Duration.ofSeconds(warmUpSeconds), Duration.ofSeconds(durationSeconds))
        .forEach(phase -> System.out.println(phase.formatReport()));
  }

  private static void setLogLevel(Level level) {
    ((Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME)).setLevel(level);
  }
}
