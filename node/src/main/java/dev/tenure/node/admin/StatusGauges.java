package dev.tenure.node.admin;

import dev.tenure.core.ClusterStatus;
import dev.tenure.core.cluster.placement.PlacementStatus;
import dev.tenure.core.cluster.recovery.RecoveryStatus;
import dev.tenure.core.cluster.replication.LogStatus;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.object.actor.ActorHost;
import dev.tenure.core.object.host.ObjectHost;
import dev.tenure.core.session.routing.Router;
import dev.tenure.node.gateway.Gateway;
import dev.tenure.node.loop.CoreLoop;
import dev.tenure.node.transport.LoopTransport;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * The metrics that are read from a {@link NodeStatus}. Those of a layer that is not running are 0.
 *
 * <p>Thread: the scraping thread, under the lock of {@link NodeMetrics}.
 */
final class StatusGauges {
  private static final double MILLIS_PER_SECOND = 1000;

  private final MeterRegistry registry;
  private final MultiGauge versions;
  private Optional<NodeStatus> status = Optional.empty();

  StatusGauges(MeterRegistry registry) {
    this.registry = registry;
    versions =
        MultiGauge.builder("versions")
            .description("Always 1; the labels name the running code")
            .register(registry);
    var node = new Section<NodeStatus>(Function.identity());
    node.addFlag("ready", "The node takes traffic", NodeStatus::ready);
    node.addGauge(
        "nodes.down", "Nodes that are gone without a clean shutdown", NodeStatus::downNodeCount);
    node.addGauge("disk.usable.bytes", "Free space on the disk", NodeStatus::diskUsableBytes);
    node.addGauge("disk.size.bytes", "Size of the disk", NodeStatus::diskTotalBytes);
    addLoopMetrics(node.select(NodeStatus::loop));
    addPeerMetrics(node.select(NodeStatus::peers));
    addGatewayMetrics(node.select(NodeStatus::gateway));
    addMemoryMetrics(node.select(NodeStatus::memory));
    Section<NodeStatus.Core> core = new Section<>(all -> all.map(NodeStatus::core));
    addClusterMetrics(core.select(NodeStatus.Core::cluster));
    addLogMetrics(
        new Section<>(all -> all.map(NodeStatus::core).map(layers -> layers.cluster().log())));
    addObjectMetrics(core.select(NodeStatus.Core::objects));
    addActorMetrics(core.select(NodeStatus.Core::actors));
    addRoutingMetrics(core.select(NodeStatus.Core::routing));
    addPlacementMetrics(core.select(NodeStatus.Core::placement));
  }

  void setStatus(NodeStatus newStatus) {
    status = Optional.of(newStatus);
    Tags tags =
        Tags.of(
            "version", newStatus.version(), "application_version", newStatus.applicationVersion());
    versions.register(List.of(MultiGauge.Row.of(tags, () -> 1)));
  }

  private static void addLoopMetrics(Section<CoreLoop.Status> loop) {
    loop.addCounter("loop.iterations", "Core loop iterations", CoreLoop.Status::iterationTotal);
    loop.addCounter(
        "loop.busy.seconds",
        "Time that all loops have worked",
        state -> state.busyNanosTotal() / 1e9);
    loop.addCounter(
        "handlers.detached", "Handlers that overran the loop", CoreLoop.Status::detachedTurnTotal);
    loop.addGauge(
        "handlers.off.loop",
        "Handlers running on other threads",
        CoreLoop.Status::offLoopTurnCount);
  }

  private static void addPeerMetrics(Section<LoopTransport.Status> peers) {
    peers.addGauge("peer.connections", "Peer connections", LoopTransport.Status::connectionCount);
    peers.addGauge("peer.queued.bytes", "Waiting to be sent", LoopTransport.Status::queuedBytes);
    peers.addCounter("peer.sent.bytes", "Sent to peers", LoopTransport.Status::sentByteTotal);
    peers.addCounter(
        "peer.received.bytes", "Received from peers", LoopTransport.Status::receivedByteTotal);
    peers.addCounter(
        "peer.dropped.frames", "Dropped at a full queue", LoopTransport.Status::droppedFrameTotal);
  }

  private static void addGatewayMetrics(Section<Gateway.Status> gateway) {
    gateway.addGauge("client.connections", "Client connections", Gateway.Status::connectionCount);
    gateway.addGauge(
        "client.connection.limit",
        "The limit of client connections",
        Gateway.Status::connectionLimit);
    gateway.addCounter(
        "client.refused.connections",
        "Connections beyond the limit or the memory",
        Gateway.Status::refusedConnectionTotal);
    gateway.addGauge(
        "client.unwritten.bytes", "Output not yet written", Gateway.Status::unwrittenOutputBytes);
    gateway.addCounter(
        "client.socket.writes",
        "Writes to WebSockets, each about one packet",
        Gateway.Status::socketWriteTotal);
    gateway.addCounter("client.requests", "HTTP requests", Gateway.Status::requestTotal);
    gateway.addCounter("client.errors", "Host errors sent to clients", Gateway.Status::errorTotal);
    gateway.addCounter(
        "client.slow.readers", "Clients dropped for not reading", Gateway.Status::slowReaderTotal);
  }

  private void addMemoryMetrics(Section<MemoryBudget.Status> memory) {
    memory.addGauge("memory.budget.bytes", "The memory budget", MemoryBudget.Status::limitBytes);
    memory.addGauge(
        "memory.waiters", "Work that waits for memory", MemoryBudget.Status::waiterCount);
    memory.addCounter("memory.waits", "Waits for memory", MemoryBudget.Status::waitTotal);
    memory.addCounter(
        "memory.refusals", "Refusals for lack of memory", MemoryBudget.Status::refusalTotal);
    for (MemoryPurpose purpose : MemoryPurpose.values()) {
      String label = purpose.getLabel();
      Gauge.builder(
              "memory.reserved.bytes",
              () -> memory.readValue(budget -> budget.usedBytes().getOrDefault(label, 0L)))
          .description("The use of the memory budget")
          .tag("purpose", label)
          .register(registry);
    }
  }

  private static void addClusterMetrics(Section<ClusterStatus> cluster) {
    cluster.addGauge("members", "Members that this node knows", ClusterStatus::memberCount);
    cluster.addGauge("log.copies", "Copies of logs on this disk", ClusterStatus::copyCount);
    cluster.addFlag(
        "isolated", "The node has withdrawn, because it cannot serve", ClusterStatus::isolated);
    cluster.addFlag(
        "bucket.lost", "The bucket no longer holds this cluster", ClusterStatus::bucketLost);
    cluster.addFlag("disk.failing", "The journal cannot be written", ClusterStatus::diskFailing);
    cluster.addGauge("recoveries", "Running recoveries", state -> state.recoveries().size());
    cluster.addGauge(
        "recovery.waiting.seconds",
        "The longest wait of a recovery for missing disks or a damaged segment",
        state ->
            state.recoveries().stream()
                .filter(RecoveryStatus::waitsForRepair)
                .mapToDouble(recovery -> recovery.waitedMillis() / MILLIS_PER_SECOND)
                .max()
                .orElse(0));
  }

  private static void addLogMetrics(Section<LogStatus> log) {
    log.addFlag("paused", "The lease has expired, and handlers wait", LogStatus::paused);
    log.addGauge(
        "lease.remaining.seconds",
        "Time until the lease expires",
        state -> state.leaseRemainingMillis() / MILLIS_PER_SECOND);
    log.addGauge("ensemble.size", "Disks that store the log", state -> state.ensemble().size());

    log.addGauge(
        "writes.uncommitted",
        "Writes that wait for their commit",
        state -> (double) (state.appendedEnd() - state.committedEnd()));
    log.addGauge("log.unuploaded.bytes", "Not yet in the bucket", LogStatus::unuploadedBytes);
    log.addGauge("log.retained.bytes", "The log above its floor", LogStatus::retainedBytes);
    log.addGauge(
        "log.disk.spare.bytes",
        "Disk space that a backlog may take",
        state -> state.disk().spareBytes());
  }

  private static void addObjectMetrics(Section<ObjectHost.Status> objects) {
    objects.addGauge("objects.resident", "Objects in memory", ObjectHost.Status::residentCount);
    objects.addGauge(
        "objects.activating", "Objects being activated", ObjectHost.Status::activatingCount);
    objects.addGauge("objects.memory.bytes", "Memory of objects", ObjectHost.Status::memoryBytes);
    objects.addGauge(
        "objects.memory.limit.bytes", "Limit of that memory", ObjectHost.Status::memoryLimitBytes);
    objects.addGauge("objects.load", "Load, as placement counts it", ObjectHost.Status::load);
    objects.addGauge("images.bytes", "Images on the disk", ObjectHost.Status::imageBytes);
  }

  private static void addActorMetrics(Section<ActorHost.Status> actors) {
    actors.addCounter("writes", "Writes of this node's objects", ActorHost.Status::writeTotal);
    actors.addCounter("turns", "Runs of application code", ActorHost.Status::turnTotal);
    actors.addCounter(
        "handler.failures", "Handlers that failed", ActorHost.Status::handlerFailureTotal);
    actors.addGauge(
        "handlers.abandoned",
        "Handlers that ignore their timeout",
        ActorHost.Status::abandonedHandlerCount);
    actors.addGauge(
        "mailbox.bytes", "Input that waits for a handler", ActorHost.Status::mailboxBytes);
  }

  private static void addRoutingMetrics(Section<Router.Status> routing) {
    routing.addGauge("client.sessions", "WebSocket sessions", Router.Status::sessionCount);
    routing.addGauge(
        "client.held.bytes", "Input that waits for an answer", Router.Status::heldInputBytes);
    routing.addGauge(
        "peer.relayed.links", "Owners reached via another node", Router.Status::relayedLinkCount);
  }

  private static void addPlacementMetrics(Section<PlacementStatus> placement) {
    placement.addGauge(
        "placement.sockets", "Sockets of this node's objects", PlacementStatus::socketCount);
    placement.addGauge(
        "placement.forwarded.sockets",
        "Those that other nodes hold",
        PlacementStatus::forwardedSocketCount);
    placement.addGauge(
        "placement.load.ratio", "Load divided by the mean", PlacementStatus::loadRatio);
    placement.addFlag(
        "placement.filling", "The node lacks its share of sockets", PlacementStatus::isFilling);
    placement.addFlag(
        "placement.congested", "The node receives no moves", PlacementStatus::isCongested);
    placement.addCounter(
        "placement.moved.objects", "Objects handed over", PlacementStatus::movedObjectTotal);
    placement.addCounter(
        "placement.moved.sockets", "Connections moved away", PlacementStatus::movedSocketTotal);
  }

  /** A part of the status. */
  private final class Section<T> {
    private final Function<Optional<NodeStatus>, Optional<T>> selector;

    Section(Function<Optional<NodeStatus>, Optional<T>> selector) {
      this.selector = selector;
    }

    <U> Section<U> select(Function<T, U> part) {
      return new Section<>(all -> selector.apply(all).map(part));
    }

    void addGauge(String name, String description, ToDoubleFunction<T> value) {
      Gauge.builder(name, () -> readValue(value)).description(description).register(registry);
    }

    void addFlag(String name, String description, Predicate<T> flag) {
      addGauge(name, description, part -> flag.test(part) ? 1 : 0);
    }

    void addCounter(String name, String description, ToDoubleFunction<T> value) {
      FunctionCounter.builder(name, StatusGauges.this, _ -> readValue(value))
          .description(description)
          .register(registry);
    }

    private double readValue(ToDoubleFunction<T> value) {
      return selector.apply(status).map(value::applyAsDouble).orElse(0.0);
    }
  }
}
