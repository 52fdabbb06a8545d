package dev.tenure.core;

import dev.tenure.api.ObjectId;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.Priority;
import dev.tenure.core.bucket.RequestLimiter;
import dev.tenure.core.cluster.BucketGuard;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.EnabledFormat;
import dev.tenure.core.cluster.placement.PlacementStatus;
import dev.tenure.core.cluster.startup.StartPhase;
import dev.tenure.core.log.journal.JournalLoader;
import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Peer;
import dev.tenure.core.monitoring.ObjectStatus;
import dev.tenure.core.object.actor.Actor;
import dev.tenure.core.object.actor.Application;
import dev.tenure.core.peer.LocalMessengers;
import dev.tenure.core.peer.PeerProfiles;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.LoopBound;
import dev.tenure.core.port.Ports;
import dev.tenure.core.port.ShardPorts;
import dev.tenure.core.port.TimedDisk;
import dev.tenure.core.session.routing.Router;
import dev.tenure.core.shard.NodeServices;
import dev.tenure.core.shard.Shard;
import dev.tenure.core.shard.ShardSet;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One node's protocols, wired to its ports. Production and simulation both run this class.
 *
 * <p>Thread: the log's loop, the constructor included, except where a method says otherwise.
 */
public final class CoreNode {
  private final Ports ports;
  private final ClusterNode cluster;
  private final ClusterContext context;
  private final ShardSet shardSet;

  public CoreNode(
      Ports ports,
      ClusterIdentity identity,
      Peer localPeer,
      PeerProfiles.Profile profile,
      CoreConfig config,
      Application application,
      MemoryBudget memory) {
    this.ports = ports;
    var messengers = new LocalMessengers(localPeer);
    var guard =
        new BucketGuard(
            ports.leaseBucket(),
            ports.scheduler(),
            ports.events(),
            identity.clusterId(),
            config.cluster().getRenewalIntervalNanos());
    Bucket leaseBucket = guard.guardBucket(ports.leaseBucket(), ports.scheduler());
    Bucket logBucket = guard.guardBucket(ports.logBucket(), ports.scheduler());
    var limiter = new RequestLimiter(ports.logBucket(), ports.scheduler().getMonotonicNanos());
    var clients = new BucketClient.Factory(limiter, ports.scheduler(), ports.random());
    context =
        new ClusterContext(
            config.cluster(),
            localPeer,
            new EnabledFormat(),
            ports.scheduler(),
            ports.random(),
            ports.events(),
            messengers.addMessenger(ports.scheduler(), ports.transport()),
            clients.createProbingClient(leaseBucket, 3),
            clients.createClient(leaseBucket, Priority.RESERVED, 32),
            clients.createUnhedgedClient(logBucket, 2),
            clients.createClient(logBucket, Priority.URGENT, 28),
            clients.createClient(logBucket, Priority.BACKGROUND, 8),
            leaseBucket,
            guard,
            new TimedDisk(ports.scheduler(), ports.indexDisk()),
            new MemoryAccount(memory, ports.scheduler()));
    shardSet = new ShardSet(ports.scheduler());
    cluster =
        new ClusterNode(
            context,
            ports.network(),
            shardSet,
            config.activation().placement(),
            application.getSchemaVersions());
    cluster.getBalancer().setProfile(profile);
    var services =
        new NodeServices(
            identity,
            context.enabledFormat(),
            localPeer,
            config.activation(),
            config.actor(),
            config.routing(),
            application,
            ports.events(),
            memory,
            guard,
            limiter,
            messengers,
            new LoopBound<>(ports.scheduler(), cluster),
            cluster.getBalancer(),
            shardSet);
    for (int index = 0; index < localPeer.getShardCount(); index++) {
      ShardPorts shardPorts = ports.shards().get(index);
      var shard = new Shard(services, index, shardPorts);

      shardSet.addShard(shard);
      cluster
          .getBalancer()
          .addShard(
              new LoopBound<>(shardPorts.scheduler(), shard.getObjectHost()),
              new LoopBound<>(shardPorts.scheduler(), shard.getSocketMover()));
    }
    Router.connectShards(getShards().stream().map(Shard::getRouter).toList());
  }

  /** {@code listener} gets each phase once, at its end. */
  public void setStartListener(Consumer<StartPhase> listener) {
    cluster.setStartListener(listener);
  }

  /**
   * Reads the journal, then accepts peers and acquires a lease.
   *
   * @param onRefused gets a message if another process runs on a copy of the data directory, if the
   *     journal exceeds the memory budget, or if the cluster has enabled a format that this release
   *     lacks; it must end this process
   */
  public void start(Consumer<String> onRefused) {
    start(JournalLoader.start(context.config().createJournalConfig(), ports), onRefused);
  }

  /** The same, for a caller that has begun to read the {@code journal}. */
  public void start(JournalLoader journal, Consumer<String> onRefused) {
    shardSet.getShards().forEach(shard -> shard.send(Shard::start));
    context.bucketGuard().scheduleCheck();
    cluster.start(ports.journalDisk(), journal, ports.network(), onRefused);
  }

  /**
   * Hands over the objects, leaves every ensemble, and closes and drains the log. When {@code
   * onDone} runs, the disk may be discarded. It waits for as long as the bucket is unavailable.
   *
   * @param timeout how long the caller waits. Sockets' moves are repeated only in its first half.
   */
  public void shutDown(Duration timeout, Runnable onDone) {
    cluster.beginLeaving();
    cluster.getBalancer().beginLeaving();
    shardSet.runOnAll(
        (shard, onReleased) -> shard.releaseObjects(timeout.dividedBy(2), onReleased),
        () -> cluster.completeLeaving(onDone));
  }

  /** Whether the node should get traffic. A bucket outage alone does not change this. */
  public boolean isReady() {
    return getReadiness() == Readiness.READY;
  }

  public Readiness getReadiness() {
    return cluster.getReadiness();
  }

  /** Any thread may call it. Each shard is used only on its own loop. */
  public List<Shard> getShards() {
    return shardSet.getShards().stream().map(LoopBound::getTarget).toList();
  }

  /** Returns the shard that serves an object and its sockets. Any thread may call it. */
  public Shard getShard(ObjectId objectId) {
    return shardSet.getShard(objectId).getTarget();
  }

  /** Reports the sum over all shards, once each of them has answered. */
  public void collectShardStatus(Consumer<Shard.Status> callback) {
    LoopBound.<Shard, Shard.Status>callAll(
        shardSet.getShards(),
        ports.scheduler(),
        (shard, reply) -> reply.accept(shard.getStatus()),
        statuses -> callback.accept(statuses.stream().reduce(Shard.Status::add).orElseThrow()));
  }

  /** Reports an empty result for an object that is not resident here. */
  public void collectObjectStatus(ObjectId objectId, Consumer<Optional<ObjectStatus>> callback) {
    shardSet
        .getShard(objectId)
        .call(
            ports.scheduler(),
            (shard, reply) ->
                reply.accept(
                    Optional.ofNullable(shard.getObjectHost().findResident(objectId))
                        .map(Actor::getStatus)),
            callback);
  }

  public List<Member> getMembers() {
    return cluster.getMembers();
  }

  /**
   * Returns the members without those whose heartbeats this node has lost. While the bucket refuses
   * writes, a dead node's lease cannot be revoked, so it stays a member.
   */
  public List<Member> getLiveMembers() {
    return cluster.getLiveMembers();
  }

  public FleetSize getFleetSize() {
    return cluster.getFleetSize();
  }

  public ClusterStatus getClusterStatus() {
    return cluster.getStatus();
  }

  public PlacementStatus getPlacementStatus() {
    return cluster.getBalancer().getStatus();
  }

  /** Whether another node may have an object type. Any thread may call it. */
  public boolean mayPeerHaveType(String type) {
    return cluster.getBalancer().mayPeerHaveType(type);
  }

  public ClusterContext getContext() {
    return context;
  }
}
