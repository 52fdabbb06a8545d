package dev.tenure.core.shard;

import dev.tenure.api.ObjectId;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.Priority;
import dev.tenure.core.bucket.RequestLimiter;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.cluster.placement.Placement;
import dev.tenure.core.cluster.placement.SocketCensus;
import dev.tenure.core.cluster.placement.SocketMover;
import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.object.actor.Actor;
import dev.tenure.core.object.actor.ActorHost;
import dev.tenure.core.object.host.ObjectHost;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.port.ShardPorts;
import dev.tenure.core.session.SessionContext;
import dev.tenure.core.session.admission.AdmissionController;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.session.output.OutputStage;
import dev.tenure.core.session.routing.Router;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * One loop's part of a node: the objects whose keys hash to it, their sessions, and the links that
 * forward to them or for them. Shards share nothing but the log.
 *
 * <p>Thread: the shard, after the constructor.
 */
public final class Shard {
  /** After its last socket has left, a node empties and closes its log. */
  private static final Duration LOG_END_DURATION = Duration.ofMillis(1500);

  /** Background requests in flight on all shards together. */
  private static final int BACKGROUND_REQUEST_COUNT = 64;

  /** The status of each layer of one shard, or the sum over several. */
  public record Status(ObjectHost.Status objects, ActorHost.Status actors, Router.Status routing) {
    public Status add(Status other) {
      return new Status(
          objects.add(other.objects), actors.add(other.actors), routing.add(other.routing));
    }
  }

  private final ShardCluster cluster;
  private final ShardSet shards;
  private final NodeContext context;
  private final ActorHost actorHost;
  private final ObjectHost<Actor> objectHost;
  private final Router router;
  private final SocketMover socketMover;
  private final Placement placement;

  public Shard(NodeServices node, int shardIndex, ShardPorts ports) {
    Scheduler scheduler = ports.scheduler();
    int shardCount = node.localPeer().getShardCount();
    shards = node.shards();
    cluster =
        new ShardCluster(
            node.localPeer(), scheduler, node.cluster(), node.balancer().getProfiles());
    Bucket bucket = node.bucketGuard().guardBucket(ports.objectBucket(), scheduler);
    var clients = new BucketClient.Factory(node.bucketLimiter(), scheduler, ports.random());
    context =
        new NodeContext(
            node.identity(),
            node.enabledFormat(),
            shardIndex,
            scheduler,
            ports.random(),
            node.events(),
            node.messengers().addMessenger(scheduler, ports.transport()),
            cluster,
            clients.createClient(bucket, Priority.FOREGROUND, RequestLimiter.MAX_IN_FLIGHT_COUNT),
            clients.createClient(
                bucket, Priority.BACKGROUND, Math.ceilDiv(BACKGROUND_REQUEST_COUNT, shardCount)),
            ports.imageDisk(),
            new MemoryAccount(node.memory(), scheduler),
            shards.getInheritanceActivity());
    var stage = new OutputStage(scheduler);
    var admission =
        new AdmissionController(
            context,
            stage,
            node.routingConfig().queueDelayTarget(),
            node.routingConfig().requestTimeout());
    var census = new SocketCensus(scheduler, node.localPeer().processId());
    var sessions =
        new SessionContext(
            context,
            stage,
            admission,
            census,
            node.actorConfig().createSessionLimits(),
            node.routingConfig().publicUrl());
    actorHost = new ActorHost(context, node.actorConfig(), node.application(), sessions);
    socketMover = new SocketMover(context, census);
    placement = new Placement(context, node.balancer(), census, socketMover);
    objectHost = new ObjectHost<>(context, node.activationConfig(), actorHost, placement);
    router = new Router(context, node.routingConfig(), objectHost, stage, admission, socketMover);
  }

  public void start() {
    objectHost.start();
    actorHost.start(this::callObject);
  }

  /**
   * Moves the sockets away, hands over or releases the objects, and accepts no further one. No
   * socket's move is repeated unless the node can still stop within {@code moveRetryTimeout}.
   */
  public void releaseObjects(Duration moveRetryTimeout, Runnable onDone) {
    long retryDeadlineNanos =
        context.scheduler().getMonotonicNanos()
            + moveRetryTimeout.minus(LOG_END_DURATION).toNanos();
    actorHost.stop();
    socketMover.beginLeaving();
    objectHost.releaseAll(
        () -> {
          if (placement.hasAcceptingPeer()) {
            socketMover.evacuateAll(retryDeadlineNanos, onDone);
          } else {
            onDone.run();
          }
        });
  }

  public Status getStatus() {
    return new Status(objectHost.getStatus(), actorHost.getStatus(), router.getStatus());
  }

  public NodeContext getContext() {
    return context;
  }

  public SocketMover getSocketMover() {
    return socketMover;
  }

  public Router getRouter() {
    return router;
  }

  public ObjectHost<Actor> getObjectHost() {
    return objectHost;
  }

  ShardCluster getCluster() {
    return cluster;
  }

  private void callObject(
      ObjectId objectId, Invocation.Call call, Consumer<InvocationResult.Final> callback) {
    shards
        .getShard(objectId)
        .call(
            context.scheduler(),
            (shard, reply) -> shard.router.callObject(objectId, call, reply),
            callback);
  }
}
