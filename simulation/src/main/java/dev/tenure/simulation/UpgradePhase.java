package dev.tenure.simulation;

import dev.tenure.core.CoreConfig;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.wire.FormatVersion;
import dev.tenure.wire.SupportedVersions;
import java.time.Duration;
import java.util.SplittableRandom;

/** How far the fleet of a random run is with its upgrade from the previous release. */
enum UpgradePhase {
  /** The previous format is enabled, and each start of a node has either peer protocol. */
  MIXED_NODES,
  /** The newest format is enabled during the run. */
  FORMAT_PENDING,
  COMPLETE;

  private static final SupportedVersions VERSIONS = SupportedVersions.LOCAL;
  private static final long REDRAW_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long MAX_ENABLING_DELAY_NANOS = Duration.ofSeconds(20).toNanos();

  static UpgradePhase draw(SplittableRandom random) {
    double value = random.nextDouble();
    if (value < 0.15) {
      return MIXED_NODES;
    }
    return value < 0.25 ? FORMAT_PENDING : COMPLETE;
  }

  CoreConfig limitFormat(CoreConfig config) {
    int format = this == COMPLETE ? VERSIONS.maxFormat() : FormatVersion.MIN_ENABLED;
    return new CoreConfig(
        config.cluster().withMaxFormat(format),
        config.activation(),
        config.actor(),
        config.routing());
  }

  /** Runs after the nodes are added, and before any of them has drawn its process id. */
  void start(Fleet fleet, SplittableRandom random) {
    switch (this) {
      case MIXED_NODES -> {
        fleet.getWorld().countEvent("upgrade", "simulated_mixed_protocols");
        drawProtocols(fleet, random);
      }
      case FORMAT_PENDING -> scheduleEnabling(fleet, random);
      case COMPLETE -> {}
    }
  }

  private static void drawProtocols(Fleet fleet, SplittableRandom random) {
    fleet
        .getNodes()
        .forEach(
            node ->
                node.setPeerProtocol(
                    random.nextInt(VERSIONS.minPeerProtocol(), VERSIONS.maxPeerProtocol() + 1)));
    fleet.getWorld().schedule(REDRAW_NANOS, () -> drawProtocols(fleet, random));
  }

  private static void scheduleEnabling(Fleet fleet, SplittableRandom random) {
    Runnable enableFormat =
        () -> {
          BucketStore bucket = fleet.getBucket();
          byte[] body = bucket.findBody(ClusterIdentity.KEY);
          if (body == null) {
            scheduleEnabling(fleet, random);
            return;
          }
          fleet.getWorld().countEvent("upgrade", "simulated_format_enabling");
          bucket.put(
              ClusterIdentity.KEY,
              bucket.getEtag(ClusterIdentity.KEY),
              Json.encode(ClusterIdentity.decode(body), VERSIONS.maxFormat()));
        };
    fleet.getWorld().schedule(random.nextLong(MAX_ENABLING_DELAY_NANOS), enableFormat);
  }
}
