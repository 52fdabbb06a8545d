package dev.tenure.core.session.routing;

import dev.tenure.api.ObjectId;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.cluster.Cluster;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.cluster.ReplicatedLog;
import dev.tenure.core.cluster.placement.SocketMover;
import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.model.Member;
import dev.tenure.core.peer.Messenger;
import dev.tenure.core.port.EventRecorder;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.session.admission.AdmissionController;
import dev.tenure.core.session.admission.InputBudget;
import dev.tenure.core.session.output.DelaySampler;
import dev.tenure.core.session.output.FeedTable;
import dev.tenure.core.session.output.OutputContext;
import dev.tenure.core.session.output.OutputStage;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What the classes of this package share on one shard.
 *
 * <p>Thread: the shard.
 */
final class RoutingContext {
  final Scheduler scheduler;
  final RandomGenerator random;
  final EventRecorder events;
  final Cluster cluster;
  final Messenger messenger;
  final BucketClient bucket;
  final RoutingConfig config;
  final EndpointDirectory directory;
  final OutputContext output;
  final SocketMover socketMover;

  /** The feeds of the objects of this node, on any of its shards. */
  final FeedTable localFeeds;

  final MemoryAccount memory;
  final InputBudget inputBudget;
  final AdmissionController admission;
  final OwnerCache owners;

  final Set<ClientSession> sessions = new LinkedHashSet<>();
  final Map<ObjectId, AnnouncementTable> announcementTables = new HashMap<>();

  /** By the index of the shard. */
  private List<EndpointDirectory> shardDirectories;

  private @Nullable ReplicatedLog log;

  RoutingContext(
      NodeContext node,
      RoutingConfig config,
      EndpointDirectory directory,
      OutputStage stage,
      AdmissionController admission,
      SocketMover socketMover) {
    this.socketMover = socketMover;
    this.scheduler = node.scheduler();
    this.random = node.random();
    this.events = node.events();
    this.cluster = node.cluster();
    this.messenger = node.messenger();
    this.bucket = node.objectBucket();
    this.config = config;
    owners = new OwnerCache(node);
    shardDirectories = List.of(directory);
    this.directory = directory;

    memory = node.memory();
    this.admission = admission;
    inputBudget = admission.getInputBudget();
    socketMover.setOverloadSignal(() -> admission.getIntervalMillis() > 0);
    output =
        new OutputContext(
            stage, memory, new DelaySampler(scheduler, events), config.maxBacklogBytes());
    localFeeds = createFeedTable();
  }

  void setLog(ReplicatedLog log) {
    this.log = log;
  }

  /** Whether this node's lease has expired or ended, so that its objects run nothing (R3). */
  boolean isPaused() {
    return log == null || log.isPaused();
  }

  boolean isBucketWorking() {
    return log != null && !log.isPaused() && !log.isBucketFailing();
  }

  FeedTable createFeedTable() {
    return new FeedTable(output, cluster.getLocalPeer().processId());
  }

  /** {@code shards} are all of this node's, in order. */
  void connectShards(List<RoutingContext> shards) {
    shardDirectories =
        shards.stream()
            .map(
                shard ->
                    shard.equals(this)
                        ? directory
                        : new ShardLink(toPeer(), shard.toPeer(), localFeeds))
            .toList();
  }

  /** Returns the directories of this node's shards, by their index. */
  List<EndpointDirectory> getShardDirectories() {
    return shardDirectories;
  }

  /** A withdrawn node still answers pings, so a client that waited here would try no other. */
  HostError reportWithdrawal() {
    events.recordEvent("gateway_withdrawn");
    return HostError.of(ErrorCode.UNAVAILABLE, "this node cannot serve; use another");
  }

  HostError reportSlowReader(long backlogBytes) {
    events.recordEvent("slow_reader_dropped");
    return HostError.of(
        ErrorCode.SLOW_READER, "the client is %d bytes behind".formatted(backlogBytes));
  }

  private ShardPeer toPeer() {
    return new ShardPeer(scheduler, directory, memory);
  }

  boolean isLocal(Member member) {
    return member.peer().processId().equals(cluster.getLocalPeer().processId());
  }
}
