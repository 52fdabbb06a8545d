package dev.tenure.core.object.claim;

import dev.tenure.core.cluster.placement.PlacementConfig;
import dev.tenure.core.storage.history.HistoryConfig;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Tunes the life cycle of objects.
 *
 * @param idleTimeout an object without connections leaves memory after this long without a request
 * @param claimTimeout the same for its release, if it is longer
 * @param locateTimeout how long a request waits for an activation
 * @param maintenanceInterval how often checkpoints, releases and the floor are considered
 * @param drainDelay the head start that waiting clients get over the drain of a closed log
 * @param retention history older than this may be removed; null keeps all of it
 * @param checkpointBytes an object checkpoints at this many bytes of records, to keep tails short
 * @param memoryLimitBytes the heap that objects may use; idle ones leave at 80% of it, and none may
 *     grow above 125%
 * @param imageCapacityBytes the disk space for images; 0 turns them off
 */
public record ActivationConfig(
    Duration idleTimeout,
    Duration claimTimeout,
    Duration locateTimeout,
    Duration maintenanceInterval,
    Duration drainDelay,
    @Nullable Duration retention,
    long checkpointBytes,
    long memoryLimitBytes,
    long imageCapacityBytes,
    HistoryConfig history,
    PlacementConfig placement) {

  public static ActivationConfig createDefault() {
    return create(Duration.ofSeconds(60), null, 4L << 30, 16L << 30);
  }

  /** Returns the defaults with the settings that an operator chooses, and no kept claims. */
  public static ActivationConfig create(
      Duration idleTimeout,
      @Nullable Duration retention,
      long memoryLimitBytes,
      long imageCapacityBytes) {
    return new ActivationConfig(
        idleTimeout,
        idleTimeout,
        Duration.ofSeconds(10),
        Duration.ofMillis(250),
        Duration.ofSeconds(2),
        retention,
        8 << 20,
        memoryLimitBytes,
        imageCapacityBytes,
        HistoryConfig.createDefault(),
        PlacementConfig.createDefault());
  }

  public ActivationConfig withClaimTimeout(Duration newClaimTimeout) {
    return new ActivationConfig(
        idleTimeout,
        newClaimTimeout,
        locateTimeout,
        maintenanceInterval,
        drainDelay,
        retention,
        checkpointBytes,
        memoryLimitBytes,
        imageCapacityBytes,
        history,
        placement);
  }
}
