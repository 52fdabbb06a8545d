package dev.tenure.node.gateway;

import dev.tenure.api.ObjectId;
import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.port.SlicedVisit;
import dev.tenure.core.session.routing.Router;
import dev.tenure.node.loop.CoreLoop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The client port's part of one shard: the WebSockets of its objects, and their output.
 *
 * <p>Thread: the fields are read on any, and their objects are used on the shard.
 */
final class GatewayShard {
  record SocketKey(ObjectId objectId, String principalName, String clientId, long socketId) {}

  /** The {@code tenure.v1} sockets that have a {@code socketId} and are not standbys. */
  final Map<SocketKey, WebSocketHandler> activeSockets = new HashMap<>();

  /** The sockets whose Hello waits for the node's first incarnation. */
  final Set<WebSocketHandler> heldSockets = new LinkedHashSet<>();

  final CoreLoop loop;
  final IoWorker worker;
  final ChunkSender sender;
  final ChunkReceiver receiver = new ChunkReceiver();
  final MemoryAccount outputMemory;
  private volatile @Nullable Router router;

  GatewayShard(GatewayContext context, CoreLoop loop) {
    this.loop = loop;
    worker = new IoWorker(context, loop.getEventLoop());
    outputMemory = new MemoryAccount(context.memory, loop);
    sender = new ChunkSender(outputMemory);
  }

  void setRouter(Router router) {
    this.router = router;
  }

  /** Any thread may call it, after {@link #setRouter}. */
  void reportCpuUtilization(double utilization) {
    loop.setCpuUtilization(utilization);
    loop.execute(() -> getRouter().setCpuUtilization(utilization));
  }

  /** Opens the sessions of the held sockets, first those whose clients have calls waiting. */
  void releaseHeldSockets() {
    Map<Boolean, List<WebSocketHandler>> socketsByUrgency =
        heldSockets.stream().collect(Collectors.partitioningBy(WebSocketHandler::hasWaitingCalls));
    heldSockets.clear();
    // No object runs yet. Once they do, each slice waits for a long iteration.
    SlicedVisit.start(
        loop,
        SlicedVisit.Pace.SCAN,
        Stream.of(true, false).map(socketsByUrgency::get).flatMap(List::stream).iterator(),
        WebSocketHandler::releaseHello,
        () -> {});
  }

  /** Returns those of {@code objectIds} that run on this shard. Any thread may call it. */
  CompletableFuture<List<ObjectId>> selectResident(List<ObjectId> objectIds) {
    return loop.startOperation(
        onResult ->
            onResult.accept(
                objectIds.stream()
                    .filter(id -> hasRouter() && getRouter().isResident(id))
                    .toList()));
  }

  boolean hasRouter() {
    return router != null;
  }

  Router getRouter() {
    return Objects.requireNonNull(router);
  }
}
