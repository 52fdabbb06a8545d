package dev.tenure.node;

import dev.tenure.api.ObjectId;
import dev.tenure.core.CoreConfig;
import dev.tenure.core.CoreNode;
import dev.tenure.core.Readiness;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.cluster.ClusterConfig;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.startup.DiskIdentity;
import dev.tenure.core.cluster.startup.StartPhase;
import dev.tenure.core.cluster.startup.TakeoverCheck;
import dev.tenure.core.log.journal.JournalLoader;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.model.Peer;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.peer.PeerProfiles;
import dev.tenure.core.port.Ports;
import dev.tenure.core.shard.Shard;
import dev.tenure.node.admin.AdminBackend;
import dev.tenure.node.admin.AdminServer;
import dev.tenure.node.admin.BucketStatus;
import dev.tenure.node.admin.FleetCollector;
import dev.tenure.node.admin.FleetStatus;
import dev.tenure.node.admin.NodeRegistry;
import dev.tenure.node.admin.NodeStatus;
import dev.tenure.node.admin.ObjectCommandRequest;
import dev.tenure.node.admin.ObjectView;
import dev.tenure.node.admin.ObjectViewCollector;
import dev.tenure.node.app.ApplicationJar;
import dev.tenure.node.app.HeapGuard;
import dev.tenure.node.clock.ClockLagRecorder;
import dev.tenure.node.clock.ClockSurvey;
import dev.tenure.node.common.BlockingTasks;
import dev.tenure.node.common.HostPort;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.config.NodeConfig;
import dev.tenure.node.gateway.Gateway;
import dev.tenure.node.gateway.SocketHints;
import dev.tenure.node.heap.MemoryMonitor;
import dev.tenure.node.loop.CompilerThrottle;
import dev.tenure.node.probe.BucketOrigin;
import dev.tenure.node.script.Bundle;
import dev.tenure.node.script.ScriptApplication;
import dev.tenure.node.script.TypeRegistry;
import dev.tenure.node.tracing.NodeTracer;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.SupportedVersions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * One node process: it connects the adapters, the core, the gateway and the admin port, and orders
 * their start and stop. What it opens is released by the end of the process.
 *
 * <p>Thread: the public methods are called off the loop. {@code running} is set on the loop.
 */
public final class Node implements AdminBackend {
  private static final int TICKET_KEY_BYTES = 32;
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final long REPAIR_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long TAKEOVER_CHECK_TIMEOUT_MILLIS = 2000;
  private static final long TAKEOVER_POLL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long UNREGISTER_TIMEOUT_SECONDS = 5;
  private static final long MEMBER_CHECK_TIMEOUT_SECONDS = 5;

  private final NodeConfig config;
  private final Adapters adapters;

  /** Returns the current one, so that nothing retains a bundle that a deploy has replaced. */
  private final Supplier<ApplicationJar> archive;

  private final @Nullable ScriptApplication script;
  private final MemoryBudget memory;
  private final Gateway gateway;
  private final CompletableFuture<JournalLoader> journal;
  private final StartTimeline timeline = new StartTimeline();

  private final CompletableFuture<TakeoverCheck.Result> takeover;
  private final @Nullable SocketHints hints;

  private final HostPort peerAddress;
  private final CompletableFuture<String> shutdownRequest = new CompletableFuture<>();
  private volatile boolean hasFailed;
  private final CompletableFuture<DrainResult> drainResult = new CompletableFuture<>();
  private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();
  private volatile @Nullable Running running;

  private record Running(
      CoreNode core,
      Peer peer,
      NodeRegistry registry,
      FleetCollector fleet,
      ObjectViewCollector objectViews) {}

  private Node(NodeConfig config) throws IOException {
    this.config = config;
    timeline.recordPhaseEnd("jvm");
    memory = config.createMemoryBudget(HeapGuard::hasRoomFor);
    adapters = Adapters.open(config);
    timeline.recordPhaseEnd("adapters");
    ClusterConfig logConfig = createCoreConfig("").cluster();
    journal =
        callOnLoop(() -> JournalLoader.start(logConfig.createJournalConfig(), adapters.ports()));
    hints = SocketHints.load(adapters.dataDirectory().getSocketHintPath()).orElse(null);
    takeover =
        hints == null || !hints.hasLocalObjects()
            ? CompletableFuture.completedFuture(TakeoverCheck.Result.TAKEN_OVER)
            : detectTakeover(hints);
    try {
      Path path = config.getApplicationJar();
      if (ApplicationJar.hasEntry(path, Bundle.MANIFEST_NAME)) {
        script =
            new ScriptApplication(
                path,
                config.getApplicationEnvironment(),
                config.createWorkerConfig(memory),
                adapters.loops().shards(),
                adapters.metrics());
        script.load();
        archive = script::getArchive;
      } else {
        script = null;
        ApplicationJar jar = ApplicationJar.load(path, config.getApplicationEnvironment());
        archive = () -> jar;
      }
      gateway =
          new Gateway(
              config.createGatewayConfig(),
              archive,
              script,
              adapters.loops(),
              memory,
              adapters.metrics().getTracer(),
              adapters.metrics(),
              hints);
    } catch (IOException e) {
      throw new OperatorException(String.valueOf(e.getMessage()), e);
    }
    updateTracedVersion();
    peerAddress =
        config.getAdvertisedAddress(adapters.network().listen(config.getPeerListen().resolve()));
  }

  /** Opens the ports and starts the core. It blocks for as long as the bucket is unavailable. */
  public static Node start(NodeConfig config) throws IOException {
    var node = new Node(config);
    MemoryMonitor.start(node.memory);
    var admin =
        new AdminServer(
            config.getAdminListen(), config.getAdminAccess(), node, node.adapters.metrics());
    admin.start();
    if (config.allowsAnonymous()) {
      LOG.info("--allow-anonymous is set: types without an access rule admit everyone");
    }
    var origin =
        new BucketOrigin(node.adapters.createAdminBucketClient(), config.getBucket().url());
    // Only a new disk can create a cluster, which needs a store that has passed the probe.
    CompletableFuture<DiskIdentity.Result> earlyIdentity =
        Files.exists(node.adapters.dataDirectory().getJournalPath().resolve(DiskIdentity.FILE_NAME))
            ? node.loadDiskIdentity(origin)
            : null;
    CompletableFuture<Void> holdDecision = node.openClientPort();
    node.timeline.recordPhaseEnd("ports");
    node.adapters.probe().waitUntilPassed();
    node.timeline.recordPhaseEnd("storeProbe");
    // Not before the probe: during a write outage the log stays open, but this node cannot serve.
    var _ =
        holdDecision.thenRunAsync(
            () -> node.renewHold(node.adapters.createAdminBucketClient()),
            node.adapters.loops().log());
    DiskIdentity.Loaded loaded =
        switch ((earlyIdentity != null ? earlyIdentity : node.loadDiskIdentity(origin)).join()) {
          case DiskIdentity.Loaded result -> result;
          case DiskIdentity.Refused(String reason) -> throw new OperatorException(reason);
        };
    DiskIdentity identity = loaded.identity();
    node.timeline.recordPhaseEnd("identity");
    node.startScript();
    Running started = node.callOnLoop(() -> node.startCore(identity, loaded.cluster())).join();
    node.adapters.loops().log().execute(() -> node.watchForRepair(origin, started.core()));
    LOG.atInfo()
        .addKeyValue("name", config.getName())
        .addKeyValue("clientPort", node.gateway.getPort())
        .addKeyValue("peerAddress", node.peerAddress)
        .addKeyValue("adminPort", admin.getPort())
        .addKeyValue("applicationVersion", node.getApplicationVersion())
        .addKeyValue("diskId", identity.diskId())
        .addKeyValue("clusterId", identity.clusterId())
        .log("Node started");
    var _ =
        node.shutdownRequest
            .thenAcceptAsync(
                cause -> node.shutDown(started, admin, cause),
                task -> Thread.ofPlatform().name("tenure-drain").start(task))
            .exceptionally(
                error -> {
                  node.adapters.loops().log().fail(error);
                  return null;
                });
    return node;
  }

  private void startScript() {
    if (script != null) {
      var registry =
          new TypeRegistry(
              adapters.createAdminBucketClient(),
              adapters.loops().log(),
              config.getDataDirectory());
      script.start(registry, memory, this::shutDownAsFailed);
      timeline.recordPhaseEnd("workers");
    }
  }

  private CompletableFuture<TakeoverCheck.Result> detectTakeover(SocketHints hints) {
    return adapters
        .loops()
        .log()
        .startOperation(
            onResult ->
                TakeoverCheck.detectTakeover(
                    adapters.createAdminBucketClient(), hints.getDiskId(), onResult));
  }

  /**
   * A closed port refuses clients at no cost, so it stays closed until they can be told to wait.
   * The result completes once the hold has begun or is ruled out.
   */
  private CompletableFuture<Void> openClientPort() {
    CompletableFuture<Void> holdDecision =
        takeover.thenAccept(
            result -> {
              if (result != TakeoverCheck.Result.TAKEN_OVER) {
                gateway.beginHolding();
              }
              if (result == TakeoverCheck.Result.LOG_OPEN) {
                CompilerThrottle.start();
              }
            });
    holdDecision
        .copy()
        .completeOnTimeout(null, TAKEOVER_CHECK_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .join();
    gateway.openPort();
    return holdDecision;
  }

  /** Runs on the log's loop, until a takeover or until the bucket stops answering. */
  private void renewHold(BucketClient bucket) {
    if (hints == null || !gateway.renewHold()) {
      return;
    }
    UUID diskId = hints.getDiskId();
    Consumer<TakeoverCheck.Result> onResult =
        result -> {
          if (result == TakeoverCheck.Result.TAKEN_OVER) {
            gateway.recordTakeover();
          } else {
            renewHold(bucket);
          }
        };
    adapters
        .loops()
        .log()
        .schedule(
            TAKEOVER_POLL_NANOS, () -> TakeoverCheck.detectTakeover(bucket, diskId, onResult));
  }

  private void handlePhaseEnd(StartPhase phase, CoreNode core, DiskIdentity identity) {
    timeline.recordPhaseEnd(phase.getLogName());
    if (phase == StartPhase.MEMBERSHIP) {
      gateway.beginServing(
          core::getFleetSize, adapters.dataDirectory().getSocketHintPath(), identity.diskId());
    } else if (phase == StartPhase.PEER_CHECK) {
      timeline.logDurations();
    }
  }

  private void watchForRepair(BucketOrigin origin, CoreNode core) {
    origin.adoptAfterRepair(
        core.getContext().bucketGuard().isLost(),
        () ->
            adapters.loops().log().schedule(REPAIR_POLL_NANOS, () -> watchForRepair(origin, core)));
  }

  /** Adopts the bucket's prefix first. */
  private CompletableFuture<DiskIdentity.Result> loadDiskIdentity(BucketOrigin origin) {
    Ports ports = adapters.ports();
    return adapters
        .loops()
        .log()
        .startOperation(
            onResult ->
                origin.adoptPrefix(
                    refusal ->
                        refusal
                            .map(DiskIdentity.Refused::new)
                            .ifPresentOrElse(
                                onResult,
                                () ->
                                    DiskIdentity.load(
                                        ports.journalDisk(),
                                        ports.leaseBucket(),
                                        ports.scheduler(),
                                        ports.random(),
                                        config.getMaxFormat(),
                                        onResult))));
  }

  private CoreConfig createCoreConfig(String applicationVersion) {
    return config.createCoreConfig(applicationVersion, adapters.dataDirectory().getTotalBytes());
  }

  private Running startCore(DiskIdentity identity, ClusterIdentity cluster) {
    var peer =
        new Peer(
            Peer.createProcessId(adapters.ports().random(), config.getShardCount()),
            identity.diskId(),
            config.getName(),
            config.getZone(),
            peerAddress.toString(),
            adapters.fingerprint());
    adapters.network().setLocalPeer(peer);
    CoreConfig coreConfig = createCoreConfig(getApplicationVersion());
    var ticketKey = new byte[TICKET_KEY_BYTES];
    new SecureRandom().nextBytes(ticketKey);
    var profile = new PeerProfiles.Profile(config.computeAddressHash(), ticketKey);
    var core =
        new CoreNode(
            adapters.ports(),
            cluster,
            peer,
            profile,
            coreConfig,
            archive.get().getApplication(),
            memory);
    BucketClient adminBucket = adapters.createAdminBucketClient();
    var registry =
        new NodeRegistry(
            adminBucket,
            adapters.loops().log(),
            identity.clusterId(),
            peer,
            () -> core.getContext().bucketGuard().isLost() ? List.of() : core.getLiveMembers());
    var fleet = new FleetCollector(core, adminBucket, registry, this::collectStatus);
    var started =
        new Running(core, peer, registry, fleet, new ObjectViewCollector(core, adminBucket));
    running = started;
    core.setStartListener(phase -> handlePhaseEnd(phase, core, identity));
    core.start(journal.join(), this::stopAsRefused);
    gateway.start(
        core.getShards().stream().map(Shard::getRouter).toList(),
        core::getReadiness,
        core::mayPeerHaveType);
    registry.registerLocalNode();
    new ClockSurvey(core.getContext(), core::getMembers, adapters.clock()).start();
    if (config.checksClock()) {
      new ClockLagRecorder(core.getContext(), adapters.clock()).start();
    }
    gateway.beginSlowStart(
        () -> core.isReady() ? Optional.of(core.getFleetSize()) : Optional.empty());
    timeline.recordPhaseEnd("core");
    return started;
  }

  /** Ends the process without a handover, because it must not act in the cluster. */
  private void stopAsRefused(String message) {
    LOG.error("Stopping: {}", message);
    stopped.complete(false);
  }

  /** Hands the objects over, and exits with a code that makes a supervisor start the node again. */
  private void shutDownAsFailed(String cause) {
    if (!hasFailed) {
      LOG.error("Stopping: {}", cause);
      hasFailed = true;
      requestShutdown(cause);
    }
  }

  /** Whether the node recovers its previous process's log while that process's clients wait. */
  public boolean isRecoveringUnderLoad() {
    return takeover.getNow(TakeoverCheck.Result.TAKEN_OVER) == TakeoverCheck.Result.LOG_OPEN;
  }

  /** Starts the clean shutdown, unless it has started already. {@code cause} is logged. */
  public void requestShutdown(String cause) {
    if (!stopped.isDone()) {
      shutdownRequest.complete(cause);
    }
  }

  /** Returns whether the shutdown was requested and clean, so that the disk may be discarded. */
  public boolean waitUntilStopped() {
    return stopped.join() && !hasFailed;
  }

  private void shutDown(Running started, AdminServer admin, String cause) {
    CoreNode core = started.core();
    LOG.atInfo()
        .addKeyValue("cause", cause)
        .log("Shutting down: handing over objects and closing the log");
    gateway.markNotReady().join();
    long deadlineNanos = System.nanoTime() + config.getShutdownTimeout().toNanos();
    if (script != null) {
      drainEntryBeforeHandover(script, core);
    }
    Duration timeout = Duration.ofNanos(deadlineNanos - System.nanoTime());
    boolean isClean =
        adapters
            .loops()
            .log()
            .<Boolean>startOperation(
                onDone ->
                    core.shutDown(
                        timeout, () -> onDone.accept(core.getClusterStatus().diskDiscardable())))
            .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
            .join();
    gateway.close();
    if (script != null) {
      script.drainEntry(true, Duration.ofNanos(deadlineNanos - System.nanoTime()));
    }
    NodeTracer tracer = adapters.metrics().getTracer();
    if (tracer != null) {
      tracer.close();
    }
    if (isClean) {
      unregisterNode(started.registry());
      LOG.info("Shutdown complete; the data directory may be discarded");
    } else {
      LOG.error("Shutdown incomplete; keep the data directory, because a log may still need it");
    }
    drainResult.complete(new DrainResult(config.getName(), isClean));
    admin.close();
    stopped.complete(isClean);
  }

  /** After the handover only other nodes run objects, so the last node takes no further work. */
  private void drainEntryBeforeHandover(ScriptApplication application, CoreNode core) {
    boolean isLastNode =
        callOnLoop(() -> core.getLiveMembers().size() <= 1)
            .completeOnTimeout(false, MEMBER_CHECK_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .join();
    if (isLastNode) {
      application.closeEntry();
    }
    application.drainEntry(isLastNode, config.getShutdownTimeout().dividedBy(4));
  }

  private void unregisterNode(NodeRegistry registry) {
    boolean isUnregistered =
        adapters
            .loops()
            .log()
            .<Boolean>startOperation(
                onDone -> registry.unregisterLocalNode(() -> onDone.accept(true)))
            .completeOnTimeout(false, UNREGISTER_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .join();
    if (!isUnregistered) {
      LOG.warn("The bucket did not answer, so this node may be reported as down; see forget-node");
    }
  }

  @Override
  public CompletableFuture<DrainResult> drain() {
    requestShutdown("a drain request on the admin port");
    return drainResult;
  }

  @Override
  public DeployResult deploy() throws IOException {
    if (script == null) {
      throw new OperatorException("a Java application is deployed by a restart");
    }
    script.deploy();
    updateTracedVersion();
    LOG.info("Deployed: applicationVersion={}", getApplicationVersion());
    return new DeployResult(config.getName(), getApplicationVersion());
  }

  private void updateTracedVersion() {
    NodeTracer tracer = adapters.metrics().getTracer();
    if (tracer != null) {
      tracer.setApplicationVersion(getApplicationVersion());
    }
  }

  private String getApplicationVersion() {
    return archive.get().getApplication().getVersion();
  }

  @Override
  public CompletableFuture<NodeStatus> fetchNodeStatus() {
    return adapters.loops().log().startOperation(this::collectStatus);
  }

  @Override
  public CompletableFuture<FleetStatus> fetchFleetStatus() {
    Running current = running;
    if (current == null) {
      var unknown =
          new BucketStatus(
              List.of(), List.of(), List.of(), List.of("the node is waiting for the bucket"));
      return fetchNodeStatus()
          .thenApplyAsync(
              status ->
                  FleetStatus.create(
                      unknown,
                      List.<JsonNode>of(JsonMapper.shared().<JsonNode>valueToTree(status)),
                      List.of(),
                      List.of()),
              BlockingTasks.EXECUTOR);
    }
    return CompletableFuture.completedFuture(current.fleet())
        .thenComposeAsync(FleetCollector::collectStatus, adapters.loops().log());
  }

  @Override
  public CompletableFuture<ObjectView> fetchObjectView(ObjectId objectId) {
    Running current = running;
    if (current == null) {
      return CompletableFuture.completedFuture(
          new ObjectView(
              objectId.toString(), List.of(), List.of(config.getName()), ObjectView.UNKNOWN_STATE));
    }
    return CompletableFuture.completedFuture(objectId)
        .thenComposeAsync(current.objectViews()::collectView, adapters.loops().log());
  }

  @Override
  public CompletableFuture<ObjectCommand.Result> executeCommand(ObjectCommandRequest request) {
    Running current = running;
    if (current == null) {
      HostError error = HostError.of(ErrorCode.UNAVAILABLE, "the node is waiting for the bucket");
      return CompletableFuture.completedFuture(new ObjectCommand.Failed(error));
    }
    Shard shard = current.core().getShard(request.objectId());
    var conflict =
        request.findClockConflict(
            shard.getContext().scheduler().getWallMillis(), System.currentTimeMillis());
    if (conflict.isPresent()) {
      return CompletableFuture.completedFuture(new ObjectCommand.Failed(conflict.get()));
    }
    CompletableFuture<ObjectCommand.Result> result =
        script != null && request.command() instanceof ObjectCommand.Purge
            ? script.purgeObject(
                request.objectId(),
                request.purgesWholeHistory(),
                () -> submitCommand(shard, request))
            : submitCommand(shard, request);
    return result.thenCompose(outcome -> request.confirmErasure(outcome, adapters.probe()));
  }

  private static CompletableFuture<ObjectCommand.Result> submitCommand(
      Shard shard, ObjectCommandRequest request) {
    var result = new CompletableFuture<ObjectCommand.Result>();
    shard
        .getContext()
        .scheduler()
        .execute(
            () ->
                shard
                    .getObjectHost()
                    .execute(request.objectId(), request.command(), result::complete));
    return result;
  }

  @Override
  public CompletableFuture<Boolean> checkHeld(ObjectId objectId) {
    Shard shard = Objects.requireNonNull(running).core().getShard(objectId);
    var result = new CompletableFuture<Boolean>();
    shard
        .getContext()
        .scheduler()
        .execute(() -> shard.getObjectHost().checkHeld(objectId, result::complete));
    return result.completeOnTimeout(true, 10, TimeUnit.SECONDS);
  }

  private <T> CompletableFuture<T> callOnLoop(Supplier<T> task) {
    return adapters.loops().log().startOperation(onResult -> onResult.accept(task.get()));
  }

  private void collectStatus(Consumer<NodeStatus> callback) {
    Running current = running;
    adapters.collectStatus(
        counters -> {
          if (current == null) {
            callback.accept(createStatus(counters, null));
          } else {
            current
                .core()
                .collectShardStatus(
                    shards ->
                        callback.accept(
                            createStatus(
                                counters,
                                new NodeStatus.Core(
                                    current.peer().diskId(),
                                    current.core().getClusterStatus(),
                                    shards.objects(),
                                    shards.actors(),
                                    shards.routing(),
                                    current.core().getPlacementStatus()))));
          }
        });
  }

  private NodeStatus createStatus(Adapters.Status counters, NodeStatus.@Nullable Core core) {
    Running current = running;
    Readiness readiness =
        current == null ? Readiness.WAITING_FOR_BUCKET : current.core().getReadiness();
    if (shutdownRequest.isDone()) {
      readiness = Readiness.LEAVING;
    }
    return new NodeStatus(
        config.getName(),
        config.getZone(),
        Objects.requireNonNullElse(Node.class.getPackage().getImplementationVersion(), ""),
        current == null
            ? SupportedVersions.LOCAL
            : current.core().getContext().config().getSupportedVersions(),
        current == null ? null : current.core().getContext().enabledFormat().getVersion(),
        getApplicationVersion(),
        readiness == Readiness.READY,
        readiness.getDescription(),
        current == null ? 0 : current.registry().findDownNodes().size(),
        adapters.metrics().getBucketHealth().getStatus(config.getBucket().url().toString()),
        adapters.dataDirectory().getUsableBytes(),
        adapters.dataDirectory().getTotalBytes(),
        counters.loop(),
        counters.peers(),
        gateway.getStatus(),
        memory.getStatus(),
        core);
  }
}
