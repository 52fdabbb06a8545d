package dev.tenure.core;

import dev.tenure.core.activation.ObjectHost;
import dev.tenure.core.actor.Actor;
import dev.tenure.core.actor.ActorHost;
import dev.tenure.core.actor.Application;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.BucketClient.Urgency;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.model.Peer;
import dev.tenure.core.peer.Messenger;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Ports;
import dev.tenure.core.routing.Router;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * One node's protocols, wired to its ports. Production and simulation both run this class.
 *
 * <p>Thread: the loop, the constructor included.
 */
public final class CoreNode {
  private final Ports ports;
  private final ClusterNode cluster;
  private final NodeContext context;
  private final ActorHost actorHost;
  private final ObjectHost<Actor> objectHost;
  private final Router router;

  public CoreNode(
      Ports ports, UUID clusterId, Peer localPeer, CoreConfig config, Application application) {
    this.ports = ports;
    var messenger = new Messenger(localPeer, ports.network(), ports.scheduler());
    cluster =
        new ClusterNode(
            new ClusterContext(
                config.cluster(),
                localPeer,
                ports.scheduler(),
                ports.random(),
                ports.events(),
                messenger,
                createClient(ports, ports.leaseBucket(), 3, Urgency.HEDGED),
                createClient(ports, ports.leaseBucket(), 32, Urgency.HEDGED),
                createClient(ports, ports.logBucket(), 2, Urgency.BACKGROUND),
                createClient(ports, ports.logBucket(), 28, Urgency.HEDGED),
                createClient(ports, ports.logBucket(), 8, Urgency.BACKGROUND)),
            ports.network());
    context =
        new NodeContext(
            clusterId,
            ports.scheduler(),
            ports.random(),
            ports.events(),
            messenger,
            cluster,
            createClient(ports, ports.objectBucket(), 256, Urgency.HEDGED),
            createClient(ports, ports.objectBucket(), 64, Urgency.BACKGROUND),
            ports.imageDisk());
    actorHost = new ActorHost(context, config.actor(), application);
    objectHost = new ObjectHost<>(context, config.activation(), actorHost);
    router = new Router(context, config.routing(), objectHost);
  }

  /**
   * Reads the journal, then accepts peers and acquires a lease.
   *
   * @param onDuplicateDisk gets a message if another process runs on a copy of the data directory,
   *     and must end this process
   */
  public void start(Consumer<String> onDuplicateDisk) {
    objectHost.start();
    actorHost.start(router);
    cluster.start(ports.journalDisk(), ports.network(), onDuplicateDisk);
  }

  /**
   * Hands over the objects, leaves every ensemble, and closes and drains the log. When {@code
   * onDone} runs, the disk may be discarded. It waits for as long as the bucket is unavailable.
   */
  public void shutDown(Runnable onDone) {
    actorHost.stop();
    cluster.beginLeaving();
    objectHost.releaseAll(() -> cluster.completeLeaving(onDone));
  }

  /** Whether the node should get traffic. A bucket outage alone does not change this. */
  public boolean isReady() {
    return cluster.isServing();
  }

  public Router getRouter() {
    return router;
  }

  public ObjectHost<Actor> getObjectHost() {
    return objectHost;
  }

  public ActorHost getActorHost() {
    return actorHost;
  }

  public ClusterStatus getClusterStatus() {
    return cluster.getStatus();
  }

  public NodeContext getContext() {
    return context;
  }

  private static BucketClient createClient(
      Ports ports, Bucket bucket, int maxConcurrency, Urgency urgency) {
    return new BucketClient(bucket, ports.scheduler(), ports.random(), maxConcurrency, urgency);
  }
}
