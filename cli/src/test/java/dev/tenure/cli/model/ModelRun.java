package dev.tenure.cli.model;

import dev.tenure.simulation.port.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** One seed: commands, faults and traffic at the same time, and then the {@link FinalCheck}. */
final class ModelRun {
  private static final Duration ACTIVE_DURATION = Duration.ofSeconds(90);

  /** {@code failure} is null if every check has passed. */
  record Report(long seed, Throwable failure, Map<String, Long> eventCounts, long digest) {}

  private final World world;
  private final EventLog log;
  private final Set<Operation> operations = EnumSet.noneOf(Operation.class);
  private final ReferenceModel model;
  private final Deployment deployment;

  private ModelRun(long seed, Set<Operation> allowedOperations, boolean isPrinted) {
    world = new World(seed, Boolean.getBoolean("tenure.simulation.trace") ? System.out : null);
    log = new EventLog(world, isPrinted);
    double share = world.drawElement(List.of(0.3, 0.5, 0.8));
    Stream.of(Operation.values()).filter(_ -> world.drawChance(share)).forEach(operations::add);
    operations.retainAll(allowedOperations);
    log.print("seed %d has %s", seed, operations);
    model = new ReferenceModel(log, world.getRandom().nextInt(2, 5));
    deployment = new Deployment(world, log, model, operations);
    model.observeBucket(deployment.fleet.getBucket());
  }

  /** Runs {@code seed} with its files in a new directory under {@code parentDirectory}. */
  static Report runSeed(
      long seed, Set<Operation> allowedOperations, Path parentDirectory, boolean isPrinted)
      throws IOException {
    Path directory = Files.createTempDirectory(parentDirectory, "seed");
    var run = new ModelRun(seed, allowedOperations, isPrinted);
    Throwable failure = null;
    try (Coroutines coroutines = run.deployment.coroutines) {
      CompletableFuture<Void> completion = coroutines.start(() -> run.runSteps(directory));
      run.deployment.fleet.runUntil("the run has ended", completion::isDone, Duration.ofHours(2));
    } catch (AssertionError | RuntimeException e) {
      failure = e;
    }
    return new Report(seed, failure, run.world.getEventCounts(), run.world.getDigest());
  }

  private void runSteps(Path directory) {
    var clients = new Clients(deployment, model, log, operations);
    var operator = new Operator(deployment, model, clients, log, operations, directory);
    var faults = new Faults(deployment, model, clients, log, operations);
    clients.startTraffic();
    deployment.coroutines.sleep(Duration.ofSeconds(5));
    var loops = new ArrayList<CompletableFuture<Void>>();
    loops.add(startLoop(faults::injectFault, 12_000));
    if (operations.contains(Operation.UPGRADE) || operations.contains(Operation.DEPLOY)) {
      loops.add(deployment.coroutines.start(faults::rollOut));
    }
    loops.add(startLoop(operator::runRandomCommand, 3000));
    if (operations.contains(Operation.SECOND_OPERATOR)) {
      loops.add(startLoop(operator::runRandomCommand, 3000));
    }
    loops.forEach(loop -> deployment.coroutines.waitFor(loop, Duration.ofDays(1)));
    clients.runPaused(new FinalCheck(deployment, model, clients, operator, faults, log)::run);
  }

  private CompletableFuture<Void> startLoop(Runnable step, double maxGapMillis) {
    // A declared loss makes its objects wait for the recovery's grace period.
    int factor = operations.contains(Operation.LOSE_DISKS) ? 2 : 1;
    return deployment.coroutines.start(
        () -> {
          while (world.getNowNanos() < factor * ACTIVE_DURATION.toNanos()) {
            deployment.coroutines.sleepBetween(maxGapMillis / 20, maxGapMillis);
            step.run();
          }
        });
  }
}
