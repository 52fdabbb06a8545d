package dev.tenure.simulation;

import dev.tenure.core.CoreConfig;
import dev.tenure.core.object.model.TypeOptions;
import dev.tenure.simulation.check.Checker;
import dev.tenure.simulation.fault.FaultInjector;
import dev.tenure.simulation.fault.LastingFault;
import dev.tenure.simulation.fault.RestartsBesideBucketLoss;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.fleet.SimulationConfigs;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.simulation.port.World;
import dev.tenure.simulation.workload.Operator;
import dev.tenure.simulation.workload.Workload;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * One random run: the seed draws the fleet, its configuration, the traffic and the faults. After
 * the faults have ended, every client must be answered and the fleet must become quiescent.
 */
public final class SeedRun {
  /** From this seed on, the objects are scripts in a simulated worker. */
  public static final long FIRST_SCRIPT_SEED = 1_000_000_000;

  /** From this seed on, each run is an {@link OutageRun}. */
  public static final long FIRST_OUTAGE_SEED = 2_000_000_000;

  private static final List<Integer> NODE_COUNTS = List.of(1, 2, 2, 3, 3, 3, 3, 3, 4, 4, 5, 0);
  private static final List<Integer> SHARD_COUNTS = List.of(1, 2, 2, 3, 4);
  private static final int MAX_NODE_COUNT = 9;
  private static final double BEYOND_BUDGET_SHARE = 0.2;
  private static final double LASTING_FAULT_SHARE = 0.2;
  private static final double BUCKET_LOSS_SHARE = 0.15;

  /** Longer than all faults together, so that no recovery within the budget gives up. */
  private static final Duration LONG_GRACE = Duration.ofMinutes(3);

  private static final Duration SHORT_GRACE = Duration.ofSeconds(4);

  /** It counts from the end of the faults, in addition to the time for recoveries. */
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(8);

  /**
   * The outcome of a run.
   *
   * @param failure null if every check passed
   * @param digest a hash of every frame and bucket write with its time
   */
  public record Result(
      long seed,
      @Nullable Throwable failure,
      long digest,
      long virtualNanos,
      long stepCount,
      Map<String, Long> eventCounts) {}

  private SeedRun() {}

  public static Result run(long seed, @Nullable PrintStream traceOutput) {
    var world = new World(seed, traceOutput);
    Throwable failure = null;
    try {
      if (seed >= FIRST_OUTAGE_SEED) {
        new OutageRun(world, LONG_GRACE).run(ANSWER_TIMEOUT);
      } else {
        runPhases(world, seed);
      }
    } catch (AssertionError | RuntimeException e) {
      failure = e;
    }
    return new Result(
        seed,
        failure,
        world.getDigest(),
        world.getNowNanos(),
        world.getQueue().getExecutedCount(),
        world.getEventCounts());
  }

  /** Half of the seeds pace their frames as busy nodes do. The world's own draws do not change. */
  private static double drawCpuUtilization(long seed) {
    return Math.max(0, new SplittableRandom(~seed).nextDouble(-0.5, 1));
  }

  private static void runPhases(World world, long seed) {
    boolean runsScript = seed >= FIRST_SCRIPT_SEED;
    boolean isBeyondBudget = world.drawChance(BEYOND_BUDGET_SHARE);
    // A source of its own, so that the world's draws are the same in every phase.
    SplittableRandom upgradeRandom = new SplittableRandom(~seed).split();
    UpgradePhase upgrade = UpgradePhase.draw(upgradeRandom);
    CoreConfig config =
        upgrade.limitFormat(
            SimulationConfigs.drawConfig(world, isBeyondBudget ? SHORT_GRACE : LONG_GRACE));
    world.trace("run", () -> upgrade + " " + config);
    TypeOptions scriptOptions =
        runsScript ? new TypeOptions(List.of(), true, world.drawChance(0.1)) : null;
    var cluster = new SimulatedCluster(world, config, scriptOptions);
    Fleet fleet = cluster.getFleet();
    Checker checker = cluster.getChecker();
    if (isBeyondBudget) {
      checker.getBudget().allowLoss();
    }
    fleet.setShardCounts(SHARD_COUNTS);
    fleet.setCpuUtilization(drawCpuUtilization(seed));
    fleet.setMemoryBudgetBytes(world.drawElement(List.of(512L << 10, 2L << 20, 1L << 30)));
    addNodes(fleet);
    upgrade.start(fleet, upgradeRandom);
    var workload = new Workload(fleet, checker);
    if (runsScript) {
      workload.restrictToScriptCommands();
    }
    boolean allowsLastingFault = !isBeyondBudget && fleet.getNodes().size() >= 3;
    if (allowsLastingFault && world.drawChance(LASTING_FAULT_SHARE)) {
      runWithLastingFault(cluster, workload);
      return;
    }
    // Without the split, this draw would equal the world's first, which decided isBeyondBudget.
    if (allowsLastingFault && new SplittableRandom(seed).split().nextDouble() < BUCKET_LOSS_SHARE) {
      runWithBucketLoss(cluster, workload);
      return;
    }
    var injector = new FaultInjector(fleet, checker, isBeyondBudget);
    workload.start();
    injector.start();
    if (world.drawChance(0.3)) {
      new Operator(fleet, checker).start();
    }
    fleet.runFor(Duration.ofSeconds(world.getRandom().nextInt(8, isBeyondBudget ? 45 : 30)));
    injector.endFaults();
    fleet.runFor(Duration.ofSeconds(1));

    workload.finish(() -> ANSWER_TIMEOUT.plus(cluster.getRecoveryTimeout()));
    cluster.checkQuiescence(!injector.hasLargeClockJump());
  }

  /** Every client must be answered while the fault still lasts. */
  private static void runWithLastingFault(SimulatedCluster cluster, Workload workload) {
    Fleet fleet = cluster.getFleet();
    World world = fleet.getWorld();
    workload.start();
    fleet.runFor(Duration.ofNanos(world.drawNanos(10, 10_000)));
    world.countEvent("fault", "fault_lasting");
    Runnable endFault =
        world
            .drawElement(List.of(LastingFault.values()))
            .start(fleet, world.drawElement(fleet.getNodes()));
    fleet.runFor(Duration.ofSeconds(world.getRandom().nextInt(8, 20)));
    workload.finish(() -> ANSWER_TIMEOUT.plus(cluster.getRecoveryTimeout()));
    endFault.run();
    cluster.checkQuiescence(true);
  }

  /**
   * The running disks must suffice for every recovery while a node still lacks the bucket. If that
   * node can admit no recoverer, the log must outwait the grace period without a declared loss.
   */
  private static void runWithBucketLoss(SimulatedCluster cluster, Workload workload) {
    Fleet fleet = cluster.getFleet();
    workload.start();
    cluster.waitUntilSettled();
    fleet.runFor(Duration.ofNanos(fleet.getWorld().drawNanos(10, 5000)));
    var faults = new RestartsBesideBucketLoss(fleet, cluster.getChecker());
    Runnable endBucketLoss = faults.injectFaults();
    fleet.runFor(Duration.ofSeconds(1));
    if (faults.mayBlockRecovery()) {
      workload.stop();
      fleet.runFor(LONG_GRACE.plus(cluster.getRecoveryTimeout()));
      endBucketLoss.run();
    }
    workload.finish(() -> ANSWER_TIMEOUT.plus(cluster.getRecoveryTimeout()));
    endBucketLoss.run();
    cluster.checkQuiescence(true);
  }

  private static void addNodes(Fleet fleet) {
    World world = fleet.getWorld();
    int drawnCount = world.drawElement(NODE_COUNTS);
    int nodeCount = drawnCount > 0 ? drawnCount : world.getRandom().nextInt(6, MAX_NODE_COUNT + 1);
    int zoneCount = world.getRandom().nextInt(1, 4);
    boolean hasS3Latency = world.drawChance(0.6);
    int maxPageSize = world.drawElement(List.of(2, 1000, 1000));
    for (int index = 0; index < nodeCount; index++) {
      BucketFaults faults = fleet.addNode("zone-" + index % zoneCount).getBucketFaults();
      faults.hasS3Latency = hasS3Latency;
      faults.maxPageSize = maxPageSize;
    }
  }
}
