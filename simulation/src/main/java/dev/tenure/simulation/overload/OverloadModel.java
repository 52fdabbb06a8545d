package dev.tenure.simulation.overload;

import dev.tenure.core.CoreConfig;
import dev.tenure.core.cluster.ClusterConfig;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.session.routing.RoutingConfig;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.simulation.fleet.LibraryClient;
import dev.tenure.simulation.fleet.SimulationConfigs;
import dev.tenure.simulation.port.BucketCapacity;
import dev.tenure.simulation.port.World;
import org.jspecify.annotations.Nullable;

/**
 * A scaled-down fleet of whiteboards. At full size, 40,000 boards share a bucket that carries
 * 16,000 requests, 3,500 writes and 400 MB a second, and a node with 667 boards has a log of 427
 * MiB. The bucket and the logs shrink with the number of boards.
 *
 * <p>One byte of user data stands for {@link #BYTE_SCALE} bytes. The size thresholds of the
 * configuration shrink by that factor, and the bucket charges and reports the unscaled sizes.
 *
 * @param capacityFactor multiplies each limit of the bucket
 * @param entry how the Java library reaches the nodes; null for cheaper clients, which subscribe to
 *     nothing and pick a ready node at random
 * @param sessionsPerProcess how many of the library's sessions learn of each other's failovers
 */
public record OverloadModel(
    int nodeCount,
    int boardsPerNode,
    double capacityFactor,
    LibraryClient.@Nullable Entry entry,
    int sessionsPerProcess) {
  static final int BYTE_SCALE = 32;

  /** The part of a head or a segment that is not user data, and so is not scaled. */
  private static final int METADATA_BYTES = 384;

  /** A larger probe has the size of a request with user data. */
  private static final int MIN_PROBE_BYTES = 16 << 10;

  public OverloadModel(int nodeCount, int boardsPerNode, double capacityFactor) {
    this(nodeCount, boardsPerNode, capacityFactor, null, 1);
  }

  public int getBoardCount() {
    return nodeCount * boardsPerNode;
  }

  BucketCapacity createCapacity(World world) {
    double share = capacityFactor * getBoardCount() / 40_000;
    return new BucketCapacity(world, 16_000 * share, 3_500 * share, 400e6 * share);
  }

  static long weighBody(String key, int bodyBytes) {
    if (key.startsWith(HistoryKeys.HEAD_PREFIX) || key.startsWith(Segment.PREFIX)) {
      return bodyBytes + (BYTE_SCALE - 1L) * Math.max(0, bodyBytes - METADATA_BYTES);
    }
    boolean isScaled =
        key.startsWith(HistoryKeys.BLOB_PREFIX)
            || (key.startsWith("probe/") && bodyBytes > MIN_PROBE_BYTES);
    return isScaled ? (long) BYTE_SCALE * bodyBytes : bodyBytes;
  }

  CoreConfig createConfig() {
    return new CoreConfig(
        createClusterConfig(),
        createActivationConfig(),
        ActorConfig.createDefault(),
        RoutingConfig.createDefault());
  }

  private ClusterConfig createClusterConfig() {
    ClusterConfig cluster = ClusterConfig.createDefault();
    long maxLogBytes = (1L << 30) / BYTE_SCALE * boardsPerNode / 667;
    return SimulationConfigs.createNodeClusterConfig(
        cluster.maxSegmentBytes() / BYTE_SCALE,
        maxLogBytes * 5 / 12,
        maxLogBytes,
        cluster.journalFileBytes() / BYTE_SCALE);
  }

  private static ActivationConfig createActivationConfig() {
    ActivationConfig activation = ActivationConfig.createDefault();
    HistoryConfig history = activation.history();
    return new ActivationConfig(
        activation.idleTimeout(),
        activation.claimTimeout(),
        activation.locateTimeout(),
        activation.maintenanceInterval(),
        activation.drainDelay(),
        activation.retention(),
        activation.checkpointBytes() / BYTE_SCALE,
        activation.memoryLimitBytes(),
        activation.imageCapacityBytes(),
        new HistoryConfig(
            history.inlineBytes() / BYTE_SCALE,
            history.claimInlineBytes() / BYTE_SCALE,
            history.chunkBytes() / BYTE_SCALE,
            history.snapshotPartBytes() / BYTE_SCALE,
            history.minSnapshotIntervalBytes() / BYTE_SCALE,
            history.maxChunkCount(),
            history.pageEntryCount(),
            history.maxEpochCount()),
        activation.placement());
  }
}
