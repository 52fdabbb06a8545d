package dev.tenure.node.gateway;

import dev.tenure.api.ObjectId;
import dev.tenure.core.FleetSize;
import dev.tenure.core.Readiness;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.port.EventRecorder;
import dev.tenure.core.session.routing.Router;
import dev.tenure.node.app.ApplicationJar;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.heap.SocketMemory;
import dev.tenure.node.loop.ClosingOrder;
import dev.tenure.node.loop.NodeLoops;
import dev.tenure.node.loop.SocketTransport;
import dev.tenure.node.script.ScriptApplication;
import dev.tenure.node.tracing.NodeTracer;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The client port: HTTP and WebSockets for objects, the application's pages, and health checks.
 *
 * <p>Thread: the constructor, {@link #openPort} and {@link #close} block, and the other methods run
 * on any. Its own threads accept connections, make TLS handshakes and speak HTTP. A WebSocket moves
 * to its object's shard.
 */
public final class Gateway implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Gateway.class);

  private static final int ACCEPT_BACKLOG = 4096;
  private static final long FLEET_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MISSING_PEER_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long CLOSE_TIMEOUT_SECONDS = 10;

  /**
   * The gauges and counters of the client port.
   *
   * @param refusalReason why a connection was refused in the last 30 s, if one was
   * @param errorTotal host errors that were sent as a problem document, or that closed a socket
   * @param slowReaderTotal connections that were dropped because they did not read their output
   */
  public record Status(
      int connectionCount,
      int connectionLimit,
      long refusedConnectionTotal,
      @Nullable String refusalReason,
      long unwrittenOutputBytes,
      long requestTotal,
      long errorTotal,
      long slowReaderTotal,
      long socketWriteTotal) {}

  private final GatewayContext context;
  private final @Nullable ServerCertificate certificate;
  private final EventLoopGroup group;
  private final Map<EventExecutor, IoWorker> workers = new HashMap<>();
  private final SocketBufferGuard bufferGuard;
  private final ConnectionRefusals refusals = new ConnectionRefusals(System::nanoTime);
  private final CpuMonitor cpuMonitor = new CpuMonitor();
  private final SocketHintWriter hintWriter = new SocketHintWriter();
  private final Channel listener;

  /** {@code hints} are those of the previous process. */
  public Gateway(
      GatewayConfig config,
      Supplier<ApplicationJar> archive,
      @Nullable ScriptApplication script,
      NodeLoops loops,
      MemoryBudget memory,
      @Nullable NodeTracer tracer,
      EventRecorder events,
      @Nullable SocketHints hints)
      throws IOException {
    certificate = config.tls() == null ? null : ServerCertificate.load(config.tls());
    context = new GatewayContext(config, archive, script, loops, memory, tracer, events, hints);
    group = SocketTransport.createEventLoopGroup("gateway", config.threadCount());
    group.forEach(executor -> workers.put(executor, new IoWorker(context, (EventLoop) executor)));
    var socketMemory = new SocketMemory();
    bufferGuard =
        new SocketBufferGuard(
            socketMemory::readMachineBytes, socketMemory::readLimitBytes, this::dropConnection);
    ChannelFuture registered =
        new ServerBootstrap()
            .group(group)
            .channel(SocketTransport.getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .handler(new SocketLimiter(config, memory, refusals))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptConnection(channel);
                  }
                })
            .register();
    listener = registered.syncUninterruptibly().channel();
    ClosingOrder.prioritizeChannel(listener);
  }

  /** Opens the port. Until {@link #start}, it refuses requests to objects as unavailable. */
  public void openPort() {
    ChannelFuture bound = listener.bind(context.config.listen()).awaitUninterruptibly();
    if (!bound.isSuccess()) {
      stopThreads();
      throw new OperatorException(
          "cannot listen for clients on %s: %s"
              .formatted(context.config.listen(), bound.cause().getMessage()),
          bound.cause());
    }
    bufferGuard.start();
  }

  /**
   * Lets the sockets in the hints wait here, because no other node has taken over their objects.
   */
  public void beginHolding() {
    context.admission.beginHolding();
  }

  /** Still no other node has taken over. Returns whether the hold needs a further renewal. */
  public boolean renewHold() {
    return context.admission.renewHold();
  }

  /** Another node has taken over, which ends the hold unless this node serves. */
  public void recordTakeover() {
    context.admission.recordTakeover();
  }

  /**
   * Opens the sessions of {@code tenure.v1} sockets from now on, and stores the next hints. It is
   * called on the log's loop.
   */
  public void beginServing(Supplier<FleetSize> fleetSize, Path hintPath, UUID diskId) {
    context.admission.beginServing();
    pollFleetSize(fleetSize);
    context.shards.forEach(shard -> shard.loop.execute(shard::releaseHeldSockets));
    hintWriter.start(hintPath, () -> encodeHints(diskId));
  }

  /** Only an object's own shard can tell whether it runs on this node. */
  private byte[] encodeHints(UUID diskId) {
    List<ObjectId> objectIds = context.placement.listObjects();
    var localIds = new ArrayList<ObjectId>();
    objectIds.stream()
        .collect(Collectors.groupingBy(id -> ObjectKey.of(id).getShardIndex(context.shards.size())))
        .forEach(
            (index, ids) -> localIds.addAll(context.shards.get(index).selectResident(ids).join()));
    return SocketHints.encode(diskId, objectIds, localIds);
  }

  private void pollFleetSize(Supplier<FleetSize> fleetSize) {
    if (context.admission.updateFleetSize(fleetSize.get())) {
      context.loop.schedule(FLEET_POLL_NANOS, () -> pollFleetSize(fleetSize));
    } else if (context.admission.isHolding()) {
      context.loop.schedule(MISSING_PEER_POLL_NANOS, () -> pollFleetSize(fleetSize));
    }
  }

  private void acceptConnection(Channel channel) {
    bufferGuard.addSocket(channel);
    if (certificate != null) {
      channel
          .pipeline()
          .addLast(new AbandonedHandshakeFilter(), certificate.createHandler(channel.alloc()));
    }
    IoWorker worker = Objects.requireNonNull(workers.get(channel.eventLoop()));
    HttpHandler.install(new ClientConnection(context, worker, channel));
  }

  private void dropConnection(Channel channel) {
    context.slowReaderTotal.increment();
    ClientConnection.resetChannel(channel);
  }

  /**
   * Starts serving objects. {@code readiness} answers {@code /ready}, and runs on the log's loop.
   * {@code mayPeerHaveType} runs on any thread.
   */
  public void start(
      List<Router> routers, Supplier<Readiness> readiness, Predicate<String> mayPeerHaveType) {
    context.authorizer.setPeerTypes(mayPeerHaveType);
    if (context.script != null) {
      context.script.setRouters(routers);
    }
    for (int index = 0; index < routers.size(); index++) {
      context.shards.get(index).setRouter(routers.get(index));
    }
    cpuMonitor.start(
        utilization -> context.shards.forEach(shard -> shard.reportCpuUtilization(utilization)));
    context.setReadiness(readiness);
  }

  /** Begins the {@link SlowStart}. It is called on the log's loop. */
  public void beginSlowStart(Supplier<Optional<FleetSize>> fleetSize) {
    context.slowStart.start(context.loop, fleetSize);
  }

  /**
   * Makes {@code /ready} answer 503 from now on, while clients are still served. The result
   * completes after the {@link ShutdownDelay}.
   */
  public CompletableFuture<?> markNotReady() {
    context.setReadiness(() -> Readiness.LEAVING);
    // The sockets that a drain sends away still prefer this node.
    hintWriter.close();
    long delayNanos = context.shutdownDelay.computeDelay(System.nanoTime()).toNanos();
    return new CompletableFuture<Boolean>()
        .completeOnTimeout(true, delayNanos, TimeUnit.NANOSECONDS);
  }

  public int getPort() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  public Status getStatus() {
    return new Status(
        context.connectionCount.get(),
        context.config.maxConnections(),
        refusals.getRefusalTotal(),
        refusals.findRecentReason(),
        context.unwrittenOutputBytes.get(),
        context.requestTotal.sum(),
        context.errorTotal.sum(),
        context.slowReaderTotal.sum(),
        context.socketWriteTotal.sum());
  }

  /**
   * Stops accepting, tells WebSocket clients to reconnect elsewhere, and waits for the HTTP
   * requests in progress. The loops must still be running.
   */
  @Override
  public void close() {
    var _ = markNotReady();
    listener.close().awaitUninterruptibly(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    CompletableFuture.allOf(
            Stream.concat(
                    workers.values().stream(), context.shards.stream().map(shard -> shard.worker))
                .map(IoWorker::shutDown)
                .toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
    if (context.connectionCount.get() > 0) {
      LOG.warn("Closing {} client connections that did not finish", context.connectionCount);
    }
    stopThreads();
  }

  private void stopThreads() {
    cpuMonitor.close();
    bufferGuard.close();
    context.authorizer.close();
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
