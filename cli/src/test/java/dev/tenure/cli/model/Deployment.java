package dev.tenure.cli.model;

import dev.tenure.core.CoreConfig;
import dev.tenure.core.object.actor.Application;
import dev.tenure.node.s3.BucketUrl;
import dev.tenure.simulation.check.BucketInvariant;
import dev.tenure.simulation.check.Violation;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.fleet.SimulationConfigs;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.simulation.port.World;
import dev.tenure.wire.FormatVersion;
import dev.tenure.wire.SupportedVersions;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The simulated system of one seed: a fleet, its stores, and the operator's command line. */
final class Deployment {
  static final String CLUSTER_URL = "s3://cluster/production";
  static final String BACKUP_URL = "s3://backup/production";
  static final Duration RECOVERY_GRACE = Duration.ofSeconds(20);

  /** How long a fleet without faults may need for anything. */
  static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(5);

  final World world;
  final Fleet fleet;
  final Coroutines coroutines;
  final BucketFaults commandFaults = new BucketFaults();

  /** The delay before the next parallel task of a command, such as the write of a head. */
  Duration nextTaskDelay = Duration.ZERO;

  private final Map<BucketUrl, BucketStore> stores = new HashMap<>();
  private final EventLog log;

  private final int latestSchemaVersion;
  private int schemaVersion = 1;

  Deployment(World world, EventLog log, ReferenceModel model, Set<Operation> operations) {

    latestSchemaVersion = operations.contains(Operation.DEPLOY) ? 2 : 1;
    this.world = world;
    this.log = log;
    coroutines = new Coroutines(world);
    fleet =
        new Fleet(
            world,
            getStore(BucketUrl.parse(CLUSTER_URL)),
            drawConfig(world),
            _ -> Application.of(RecordingObject.createDefinition(model, schemaVersion)));
    if (operations.contains(Operation.UPGRADE)) {
      setMaxFormat(FormatVersion.MIN_ENABLED);
    }
    if (operations.contains(Operation.KEEP_CLAIMS)) {
      CoreConfig config = fleet.getConfig();
      fleet.setConfig(
          new CoreConfig(
              config.cluster(),
              config.activation().withClaimTimeout(Duration.ofHours(1)),
              config.actor(),
              config.routing()));
    }
    fleet.setShardCounts(List.of(1, 1, 2));
    commandFaults.hasS3Latency = world.drawChance(0.5);
    for (int index = 0; index < 3; index++) {
      fleet.addNode("zone-" + index).getBucketFaults().hasS3Latency = commandFaults.hasS3Latency;
    }
    log.print("%s", fleet.getConfig());
  }

  /** Gives each node the latest format and schema version from its next start on. */
  void startRollout() {
    log.print("the rollout starts");
    schemaVersion = latestSchemaVersion;
    setMaxFormat(SupportedVersions.LOCAL.maxFormat());
  }

  private void setMaxFormat(int maxFormat) {
    CoreConfig config = fleet.getConfig();
    fleet.setConfig(
        new CoreConfig(
            config.cluster().withMaxFormat(maxFormat),
            config.activation(),
            config.actor(),
            config.routing()));
  }

  /** The objects outgrow the smallest memory limit, under which nodes rightly refuse them. */
  private static CoreConfig drawConfig(World world) {
    CoreConfig config = SimulationConfigs.drawConfig(world, RECOVERY_GRACE);
    return config.activation().memoryLimitBytes() < 1 << 20 ? drawConfig(world) : config;
  }

  BucketStore getStore(BucketUrl url) {
    return stores.computeIfAbsent(url, _ -> BucketInvariant.createCheckedStore(world));
  }

  /** Runs {@code tenure} with the space-separated arguments of {@code commandLine}. */
  CommandProcess.Result runCommand(String commandLine) {
    return runCommand(commandLine, CommandProcess.NEVER_KILLED);
  }

  CommandProcess.Result runCommand(String commandLine, int waitCount) {
    log.print("tenure %s", commandLine);
    String[] arguments = commandLine.strip().split(" +", -1);
    CommandProcess.Result result = new CommandProcess(this, waitCount).run(arguments);
    log.print(
        "tenure %s: exit %d %s %.300s",
        commandLine, result.exitCode(), result.errorOutput().strip(), result.output().strip());
    log.countPath(arguments[0] + "_exit_" + result.exitCode());
    return result;
  }

  /** Runs a command that must succeed. */
  CommandProcess.Result requireSuccess(String commandLine) {
    CommandProcess.Result result = runCommand(commandLine);
    if (!result.isSuccess()) {
      throw new Violation(
          "exit code", "'%s' has failed without a fault: %s", commandLine, result.errorOutput());
    }
    return result;
  }
}
