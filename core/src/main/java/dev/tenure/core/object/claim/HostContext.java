package dev.tenure.core.object.claim;

import dev.tenure.api.ObjectId;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.cluster.Cluster;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.cluster.placement.Placement;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.residency.ImageCache;
import dev.tenure.core.object.residency.LoadMemory;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.storage.head.HeadContext;
import dev.tenure.core.storage.head.WitnessQueue;
import dev.tenure.core.storage.history.BatchStore;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.LoadLimit;
import dev.tenure.core.storage.history.SalvageStore;

/**
 * What the object packages share across incarnations.
 *
 * @param urgentStore for operations that a client waits for
 */
public record HostContext<R extends ResidentObject>(
    NodeContext node,
    ActivationConfig config,
    ResidentFactory<R> factory,
    HistoryStore urgentStore,
    HistoryStore backgroundStore,
    SalvageStore salvageStore,
    BatchStore batches,
    ImageCache images,
    HeadContext heads,
    Placement placement) {

  public static <R extends ResidentObject> HostContext<R> create(
      NodeContext node, ActivationConfig config, ResidentFactory<R> factory, Placement placement) {
    HistoryStore backgroundStore = createStore(node, node.backgroundBucket());
    var salvageStore = new SalvageStore(createStore(node, node.backgroundBucket()));
    var images =
        new ImageCache(
            node,
            config.imageCapacityBytes() / node.getShardCount(),
            config.history().snapshotPartBytes());
    return new HostContext<>(
        node,
        config,
        factory,
        createStore(node, node.objectBucket()),
        backgroundStore,
        salvageStore,
        new BatchStore(createStore(node, node.objectBucket())),
        images,
        new HeadContext(
            node, backgroundStore, config.history(), salvageStore, images, new WitnessQueue(node)),
        placement);
  }

  public Scheduler scheduler() {
    return node.scheduler();
  }

  public Cluster cluster() {
    return node.cluster();
  }

  /** Returns the version that this node runs for the type of {@code id}, or 0. */
  int getSchemaVersion(ObjectId id) {
    return factory.getSchemaVersions().getOrDefault(id.type(), 0);
  }

  /** Whether this node or another member runs {@code version} of the type of {@code id}. */
  public boolean canRunSchemaVersion(ObjectId id, int version) {
    return getSchemaVersion(id) >= version
        || placement.chooseTarget(ObjectKey.of(id), id.type(), version, placement::isOnLocalDisk)
            != null;
  }

  public LoadMemory createLoadMemory(ObjectId id, MemoryPurpose purpose) {
    return new LoadMemory(node, urgentStore, id, purpose);
  }

  public void recordEvent(String eventName) {
    node.events().recordEvent(eventName);
  }

  /** Runs {@code onAnswered} once the bucket has answered a read that starts now. */
  public Cancellable probeBucket(Runnable onAnswered) {
    return node.objectBucket().get(ClusterIdentity.KEY, _ -> onAnswered.run());
  }

  private static HistoryStore createStore(NodeContext node, BucketClient bucket) {
    return new HistoryStore(
        bucket, node.scheduler(), node.random(), node.events(), node.memory(), LoadLimit.DEFAULT);
  }
}
