package dev.tenure.simulation.actor;

import dev.tenure.core.CoreConfig;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.simulation.check.BucketInvariant;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketStore;

/** Puts a fleet into the states of an upgrade. */
final class StoredFormats {
  private StoredFormats() {}

  /** Restarts a fleet that has no objects yet, as if {@code enabledFormat} had been its format. */
  static void restartWithFormat(ObjectFleet objects, int enabledFormat, int maxFormat) {
    objects.fleet.getNodes().forEach(SimulatedNode::kill);
    storeEnabledFormat(objects, enabledFormat);
    setMaxFormat(objects, maxFormat);
    objects.fleet.getNodes().forEach(SimulatedNode::start);
    objects.waitUntilSettled();
  }

  static void restartOneByOne(ObjectFleet objects, int maxFormat) {
    objects.fleet.getNodes().forEach(node -> restartNode(objects, node, maxFormat));
  }

  static void restartNode(ObjectFleet objects, SimulatedNode node, int maxFormat) {
    setMaxFormat(objects, maxFormat);
    node.shutDown(() -> {});
    objects.waitUntil("the node has shut down", () -> !node.isRunning());
    node.start();
    objects.waitUntilSettled();
  }

  static void storeEnabledFormat(ObjectFleet objects, int format) {
    BucketStore bucket = objects.fleet.getBucket();
    var identity = ClusterIdentity.decode(bucket.getBody(ClusterIdentity.KEY));
    bucket.put(
        ClusterIdentity.KEY, bucket.getEtag(ClusterIdentity.KEY), Json.encode(identity, format));
  }

  /** Returns the highest version that an envelope or a JSON document in the bucket states. */
  static int findHighestStoredFormat(ObjectFleet objects) {
    return objects.fleet.getBucket().copyKeys("").values().stream()
        .mapToInt(BucketInvariant::readFormatVersion)
        .max()
        .orElseThrow();
  }

  private static void setMaxFormat(ObjectFleet objects, int maxFormat) {
    CoreConfig config = objects.fleet.getConfig();
    objects.fleet.setConfig(
        new CoreConfig(
            config.cluster().withMaxFormat(maxFormat),
            config.activation(),
            config.actor(),
            config.routing()));
  }
}
