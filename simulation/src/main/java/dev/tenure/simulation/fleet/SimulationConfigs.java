package dev.tenure.simulation.fleet;

import dev.tenure.core.CoreConfig;
import dev.tenure.core.cluster.ClusterConfig;
import dev.tenure.core.cluster.placement.PlacementConfig;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.session.routing.RoutingConfig;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.simulation.port.World;
import dev.tenure.wire.SupportedVersions;
import java.time.Duration;

/** Configurations with timeouts and sizes so small that a short run reaches every threshold. */
public final class SimulationConfigs {
  private SimulationConfigs() {}

  /**
   * Draws each threshold from {@code world}.
   *
   * @param recoveryGrace how long a recovery waits for missing disks (R10)
   */
  public static CoreConfig drawConfig(World world, Duration recoveryGrace) {
    return new CoreConfig(
        drawClusterConfig(world, recoveryGrace),
        drawActivationConfig(world),
        drawActorConfig(world),
        new RoutingConfig(
            "",
            Duration.ofSeconds(drawOneOf(world, 3, 30)),
            Duration.ofMillis(100),
            drawOneOf(world, 4 << 10, 16 << 20),
            drawOneOf(world, 1 << 10, 4 << 20),
            RoutingConfig.createDefault().queueDelayTarget()));
  }

  /**
   * Like {@link #drawConfig}, with a node's lease duration and request timeout, kept claims, and
   * limits in a node's proportions to {@code budgetBytes}.
   */
  public static CoreConfig drawOutageConfig(World world, Duration recoveryGrace, int budgetBytes) {
    ClusterConfig defaults = ClusterConfig.createDefault();
    var cluster =
        new ClusterConfig(
            defaults.applicationVersion(),
            Duration.ofSeconds(ClusterConfig.NODE_LEASE_SECONDS),
            Duration.ofSeconds(10),
            recoveryGrace,
            defaults.suspicionTimeout(),
            defaults.segmentInterval(),
            16 << 10,
            budgetBytes / 32,
            defaults.targetLogAge(),
            budgetBytes / 8,
            budgetBytes / 8,
            256 << 10,
            defaults.maxFormat());
    ActivationConfig drawn = drawActivationConfig(world);
    var activation =
        new ActivationConfig(
            drawn.idleTimeout(),
            Duration.ofSeconds(30),
            drawn.locateTimeout(),
            drawn.maintenanceInterval(),
            drawn.drainDelay(),
            drawn.retention(),
            drawn.checkpointBytes(),
            drawOneOf(world, 64 << 10, 128 << 10, 512 << 10),
            16 << 20,
            drawn.history(),
            drawn.placement());
    return new CoreConfig(
        cluster, activation, drawActorConfig(world), RoutingConfig.createDefault());
  }

  /** Returns the default configuration with small journal files, which are held in memory. */
  public static CoreConfig createDefaultConfig() {
    return createDefaultConfig(ClusterConfig.createDefault().recoveryGrace());
  }

  public static CoreConfig createDefaultConfig(Duration recoveryGrace) {
    ClusterConfig cluster = ClusterConfig.createDefault();
    return createDefaultConfig(recoveryGrace, cluster.targetLogBytes(), cluster.maxLogBytes());
  }

  public static CoreConfig createDefaultConfig(
      Duration recoveryGrace, long targetLogBytes, long maxLogBytes) {
    return createDefaultConfig(recoveryGrace, targetLogBytes, maxLogBytes, maxLogBytes);
  }

  public static CoreConfig createDefaultConfig(
      Duration recoveryGrace, long targetLogBytes, long maxLogBytes, long heapLogBytes) {
    ClusterConfig cluster = ClusterConfig.createDefault();
    return new CoreConfig(
        new ClusterConfig(
            cluster.applicationVersion(),
            cluster.leaseDuration(),
            cluster.maxRevocationTimeout(),
            recoveryGrace,
            cluster.suspicionTimeout(),
            cluster.segmentInterval(),
            cluster.maxSegmentBytes(),
            targetLogBytes,
            cluster.targetLogAge(),
            maxLogBytes,
            heapLogBytes,
            256 << 10,
            cluster.maxFormat()),
        ActivationConfig.createDefault(),
        ActorConfig.createDefault(),
        RoutingConfig.createDefault());
  }

  /** Returns the default timeouts, with a real node's lease duration, and the given sizes. */
  public static ClusterConfig createNodeClusterConfig(
      int maxSegmentBytes, long targetLogBytes, long maxLogBytes, int journalFileBytes) {
    ClusterConfig cluster = ClusterConfig.createDefault();
    return new ClusterConfig(
        cluster.applicationVersion(),
        Duration.ofSeconds(ClusterConfig.NODE_LEASE_SECONDS),
        cluster.maxRevocationTimeout(),
        cluster.recoveryGrace(),
        cluster.suspicionTimeout(),
        cluster.segmentInterval(),
        maxSegmentBytes,
        targetLogBytes,
        cluster.targetLogAge(),
        maxLogBytes,
        maxLogBytes,
        journalFileBytes,
        cluster.maxFormat());
  }

  private static ClusterConfig drawClusterConfig(World world, Duration recoveryGrace) {
    int targetLogBytes = drawOneOf(world, 2 << 10, 16 << 10, 1 << 20);
    int revocationSeconds = drawOneOf(world, 3, 5, 10);
    return new ClusterConfig(
        "simulation",
        // The short leases expire during faults, and the long one outlasts its revocation.
        Duration.ofSeconds(revocationSeconds == 10 ? 40 : revocationSeconds),
        Duration.ofSeconds(revocationSeconds),
        recoveryGrace,
        Duration.ofMillis(drawOneOf(world, 400, 1000)),
        Duration.ofMillis(drawOneOf(world, 200, 1000, 3000)),
        drawOneOf(world, 600, 4 << 10, 16 << 20),
        targetLogBytes,
        Duration.ofSeconds(drawOneOf(world, 2, 10, 600)),
        4L * targetLogBytes,
        // With the smaller heaps, most of a log is only in the journal and in index files.
        Math.min(4L * targetLogBytes, drawOneOf(world, 8 << 10, 4 << 20)),
        drawOneOf(world, 8 << 10, 32 << 10),
        SupportedVersions.LOCAL.maxFormat());
  }

  private static ActivationConfig drawActivationConfig(World world) {
    // Inline records stay in memory when an object hibernates, so they are small with that limit.
    boolean isMemoryShort = world.drawChance(0.15);
    int idleMillis = drawOneOf(world, 300, 1500, 4000);
    return new ActivationConfig(
        Duration.ofMillis(idleMillis),
        // The shorter timeouts keep the claim of an idle object until the longest one.
        Duration.ofMillis(drawOneOf(world, idleMillis, 4000)),
        Duration.ofSeconds(drawOneOf(world, 2, 10)),
        Duration.ofMillis(250),
        Duration.ofMillis(drawOneOf(world, 0, 300, 2000)),
        world.drawChance(0.2) ? Duration.ofSeconds(2) : null,
        drawOneOf(world, 500, 4 << 10, 1 << 20),
        isMemoryShort ? 32 << 10 : 1 << 30,
        drawOneOf(world, 0, 4 << 10, 1 << 20, 1 << 20),
        new HistoryConfig(
            isMemoryShort ? 0 : drawOneOf(world, 0, 600, 32 << 10),
            isMemoryShort ? 0 : drawOneOf(world, 0, 2 << 10, 1 << 20),
            drawOneOf(world, 1 << 10, 1 << 20),
            drawOneOf(world, 1 << 10, 1 << 20),
            drawOneOf(world, 1 << 10, 8 << 10),
            drawOneOf(world, 2, 8),
            drawOneOf(world, 2, 4, 64),
            drawOneOf(world, 2, 128)),
        world.drawChance(0.5)
            ? PlacementConfig.createDefault()
            : new PlacementConfig(Duration.ofSeconds(1), 0.25, 1, 0, Duration.ofSeconds(1), 2));
  }

  private static ActorConfig drawActorConfig(World world) {
    ActorConfig actor = ActorConfig.createDefault();
    return new ActorConfig(
        actor.maxObjectStateBytes(),
        drawOneOf(world, 4, actor.maxMailboxCount()),
        actor.maxMailboxBytes(),
        drawOneOf(world, 200, 128 << 10),
        Duration.ofMinutes(1),
        actor.taskTimeout(),
        Duration.ofMillis(100),
        Duration.ofSeconds(drawOneOf(world, 1, 3)),
        Duration.ofSeconds(2),
        drawOneOf(world, 1, 1, 2, actor.crowdSize()));
  }

  private static int drawOneOf(World world, int... values) {
    return values[world.getRandom().nextInt(values.length)];
  }
}
