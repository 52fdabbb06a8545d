package dev.tenure.core.cluster;

import dev.tenure.core.bucket.Json;
import java.util.Map;
import java.util.UUID;

/**
 * The content of {@code cluster.json}.
 *
 * @param firstEpoch the lowest epoch that a claim gets: the time in milliseconds at which the
 *     cluster was created or restored, or 1 for one that an earlier release created. A position
 *     below it that is not in a history comes from another cluster, and shows no loss of this one.
 */
public record ClusterIdentity(UUID clusterId, long firstEpoch) {
  public static final String KEY = "cluster.json";

  public static ClusterIdentity decode(byte[] stored) {
    return Json.decode(
        ClusterIdentity.KEY, stored, ClusterIdentity.class, Map.of("firstEpoch", 1L));
  }
}
