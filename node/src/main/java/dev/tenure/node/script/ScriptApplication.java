package dev.tenure.node.script;

import dev.tenure.api.AccessRule;
import dev.tenure.api.Environment;
import dev.tenure.api.ObjectId;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.object.script.ScriptEvent;
import dev.tenure.core.object.script.ScriptHost;
import dev.tenure.core.object.turn.ScriptObject;
import dev.tenure.core.port.EventRecorder;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.session.endpoint.BodyStream;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.session.routing.Router;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.node.app.ApplicationJar;
import dev.tenure.node.app.StaticPage;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.loop.ThreadClass;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.MalformedDataException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A TypeScript application: the bundle that is deployed, and the workers of its versions.
 *
 * <p>Invariant: a deploy changes nothing until all its workers have loaded their code. Thread: any.
 */
public final class ScriptApplication {
  private static final Duration ENTRY_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration MEMORY_SAMPLE_INTERVAL = Duration.ofMillis(250);

  private final Path path;
  private final Environment environment;
  private final WorkerConfig config;
  private final List<? extends Scheduler> shards;
  private final EventRecorder events;

  /** Includes the versions that are finishing their work. */
  private final Set<CodeVersion> runningVersions = ConcurrentHashMap.newKeySet();

  private volatile List<Router> routers = List.of();
  private volatile @Nullable Deployment deployment;
  private volatile Map<String, IdScheme> idSchemes = Map.of();
  private volatile boolean isEntryClosed;
  private int startedVersionCount;

  private record Deployment(
      ApplicationJar archive, Bundle bundle, Map<String, CodeVersion> versionsByDigest) {
    CodeVersion getVersion(Bundle.Code code) {
      return Objects.requireNonNull(versionsByDigest.get(code.digest()));
    }

    CodeVersion getVersion(ObjectId objectId) {
      return getVersion(bundle.selectCode(objectId));
    }
  }

  /** {@code path} is the bundle, which each deploy reads again. */
  public ScriptApplication(
      Path path,
      Environment environment,
      WorkerConfig config,
      List<? extends Scheduler> shards,
      EventRecorder events) {
    this.path = path;
    this.environment = environment;
    this.config = config;
    this.shards = shards;
    this.events = events;
  }

  /** Reads the bundle. Its code runs only from {@link #start} on. */
  public void load() throws IOException {
    deployment = readBundle(null);
  }

  /**
   * Checks the bundle against the cluster's stored types, starts its workers, and counts them in
   * {@code memory} from then on. {@code onUnusable} gets the cause if a worker does not start
   * again.
   */
  public void start(TypeRegistry registry, MemoryBudget memory, Consumer<String> onUnusable) {
    Deployment loaded = getDeployment();
    try {
      idSchemes = registry.assignIdSchemes(loaded.bundle());
      CodeFiles.adoptDirectories(config.directory(), loaded.bundle().listVersions());
      startVersions(loaded);
      registry.recordApplication(loaded.bundle().base());
    } catch (IllegalArgumentException | MalformedDataException | IOException e) {
      throw new OperatorException("cannot start application " + path + ": " + e.getMessage(), e);
    }
    ThreadClass.BACKGROUND.createThread("worker-memory", () -> countMemory(memory)).start();
    ThreadClass.BACKGROUND
        .createThread("worker-supervisor", () -> superviseWorkers(onUnusable))
        .start();
  }

  /** Reads the bundle, starts workers for its new code, and moves the objects to them. */
  public synchronized void deploy() throws IOException {
    if (!isStarted()) {
      throw new OperatorException("the node is waiting for the bucket");
    }
    Bundle.checkFitsHeap(path);
    startVersions(readBundle(getDeployment().bundle()));
  }

  /** Makes the gateway refuse further requests to the entry. */
  public void closeEntry() {
    isEntryClosed = true;
  }

  public boolean isEntryClosed() {
    return isEntryClosed;
  }

  /** Whether the entry and the assets can answer. */
  public boolean isStarted() {
    return !getDeployment().versionsByDigest().isEmpty();
  }

  /** Returns a deployment without versions, which may replace {@code running}. */
  private Deployment readBundle(@Nullable Bundle running) throws IOException {
    var bundles = new Bundle[1];
    ApplicationJar archive =
        ApplicationJar.load(
            path,
            environment,
            Bundle::isKeptInMemory,
            entries -> {
              bundles[0] = Bundle.read(entries);
              if (running != null) {
                Bundle.checkSameTypes(running.base(), bundles[0].base());
                bundles[0].checkIdSchemes(idSchemes);
              }
              return createDefinitions(bundles[0].base());
            });
    return new Deployment(archive, bundles[0], Map.of());
  }

  private synchronized void startVersions(Deployment next) throws IOException {
    var versions = new HashMap<>(getDeployment().versionsByDigest());
    try {
      var used = new HashMap<String, CodeVersion>();
      for (Bundle.Code code : next.bundle().listVersions()) {
        CodeVersion version = versions.get(code.digest());
        version = version == null ? startVersion(code) : version;
        versions.put(code.digest(), version);
        used.put(code.digest(), version);
      }
      deployment = new Deployment(next.archive(), next.bundle(), used);
    } finally {
      versions.values().forEach(this::retireUnusedWork);
    }
  }

  /** Returns the deployed archive, which has the static pages and the version. */
  public ApplicationJar getArchive() {
    return getDeployment().archive();
  }

  /** Returns the answer to a plain GET of {@code encodedPath}, if that needs no worker. */
  public Optional<StaticPage> findAsset(String encodedPath) {
    Deployment current = getDeployment();
    return Optional.ofNullable(current.versionsByDigest().get(current.bundle().base().digest()))
        .map(version -> version.pages().get(encodedPath));
  }

  public boolean hasEntry() {
    return getDeployment().bundle().base().hasEntry();
  }

  /** Returns whether the entry takes a streamed body. */
  public boolean hasStreams() {
    return getDeployment().bundle().base().hasStreams();
  }

  /** Returns whether the {@code fetch} of {@code type} may rely on the checks of the entry. */
  public boolean isFetchStubOnly(String type) {
    return getDeployment().bundle().listVersions().stream()
        .anyMatch(code -> code.stubOnlyTypes().contains(type));
  }

  /** Lets stubs reach objects. There is one router for each shard. */
  public void setRouters(List<Router> shardRouters) {
    routers = shardRouters;
  }

  /** Runs the entry's {@code fetch}. The result does not fail. */
  public CompletableFuture<ScriptResponse> fetch(ScriptRequest request) {
    ShardWorker worker = selectEntryWorker();
    BodyStream body = request.bodyStream();
    if (body != null && !worker.hasStreams()) {
      var error = HostError.of(ErrorCode.UNAVAILABLE, "the new bundle takes no streamed bodies");
      return CompletableFuture.completedFuture(ScriptResponse.fromError(error));
    }
    CompletableFuture<ShardWorker.Answer> call = worker.call("fetch", request::writeTo);
    Runnable startTimeout =
        () -> {
          var _ = call.orTimeout(ENTRY_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        };
    if (body == null) {
      startTimeout.run();
    } else {
      body.whenFinished(startTimeout);
    }
    return call.thenApply(answer -> ScriptResponse.read(answer.message(), answer.frame()))
        .exceptionally(
            _ ->
                ScriptResponse.fromError(
                    HostError.of(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "the entry's worker has ended, or did not answer within %d s"
                            .formatted(ENTRY_TIMEOUT.toSeconds()))));
  }

  /**
   * Blocks until the entry's requests and their {@code waitUntil} work have ended, for at most
   * {@code timeout} or 30 s.
   *
   * @param isFinal whether no further request arrives; otherwise later requests are not awaited
   */
  public void drainEntry(boolean isFinal, Duration timeout) {
    Duration limit = Collections.min(List.of(timeout, ShardWorker.ENTRY_WORK_TIMEOUT));
    runningVersions.stream()
        .flatMap(version -> version.listWorkers().stream())
        .map(worker -> worker.drainEntry(isFinal, limit))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** Runs {@code purge}, and erases the traces of deleted rows from the current state. */
  public CompletableFuture<ObjectCommand.Result> purgeObject(
      ObjectId objectId,
      boolean isWholeHistory,
      Supplier<CompletableFuture<ObjectCommand.Result>> purge) {
    return getDeployment().bundle().base().types().accessByType().containsKey(objectId.type())
        ? new ScriptPurge(objectId, isWholeHistory, this::invokeObject, purge).run()
        : purge.get();
  }

  private Deployment getDeployment() {
    return Objects.requireNonNull(deployment);
  }

  private CodeVersion startVersion(Bundle.Code code) throws IOException {
    var files = new CodeFiles(config.directory(), ++startedVersionCount, path, code, idSchemes);
    CodeVersion version =
        CodeVersion.start(
            code.digest(),
            files,
            config.withDirectory(files.getDirectory()),
            shards,
            events,
            this::invokeObject);
    runningVersions.add(version);
    return version;
  }

  /** Takes from {@code version} the objects that now run another, and ends it if it is unused. */
  private void retireUnusedWork(CodeVersion version) {
    for (ShardWorker worker : version.listWorkers()) {
      worker.retireInstances(objectId -> !version.equals(getDeployment().getVersion(objectId)));
    }
    if (!getDeployment().versionsByDigest().containsValue(version)) {
      version.stop(() -> runningVersions.remove(version));
    }
  }

  private List<ObjectDefinition> createDefinitions(Bundle.Code code) {
    var factory = new ScriptObject.Factory(ShardHost::new);
    return code.types().accessByType().entrySet().stream()
        .map(
            type ->
                new ObjectDefinition(
                    type.getKey(),
                    1,
                    factory,
                    createAccessRule(type.getValue()),
                    null,
                    code.types().options()))
        .toList();
  }

  private AccessRule createAccessRule(String access) {
    return switch (access) {
      case "public" -> new AccessRule.Public();
      case "rule" -> new ScriptAccessRule(this::selectEntryWorker);
      default -> new AccessRule.Internal();
    };
  }

  private ShardWorker selectEntryWorker() {
    Deployment current = getDeployment();
    return current.getVersion(current.bundle().base()).selectEntryWorker();
  }

  private void invokeObject(
      ObjectId objectId, Invocation.Http request, Consumer<InvocationResult.Final> callback) {
    List<Router> current = routers;
    if (current.isEmpty()) {
      var error = HostError.of(ErrorCode.UNAVAILABLE, "the node is waiting for the bucket");
      callback.accept(new InvocationResult.Failed(error, null));
      return;
    }
    ObjectKey objectKey = ObjectKey.of(objectId);
    int shardIndex = objectKey.getShardIndex(current.size());
    Router router = current.get(shardIndex);
    shards
        .get(shardIndex)
        .execute(
            () ->
                router.submitRequest(
                    objectId, objectKey, request, (outcome, _) -> callback.accept(outcome)));
  }

  private void superviseWorkers(Consumer<String> onUnusable) {
    var supervisor = new WorkerSupervisor(config.timeout(), onUnusable);
    while (true) {
      supervisor.tick(
          getDeployment().versionsByDigest().values().stream()
              .flatMap(version -> version.listWorkers().stream())
              .toList());
      runningVersions.forEach(version -> version.listWorkers().forEach(ShardWorker::checkStreams));
      LockSupport.parkNanos(WorkerSupervisor.TICK.toNanos());
    }
  }

  private void countMemory(MemoryBudget memory) {
    var reservation = new Reservation(memory, MemoryPurpose.SCRIPT);
    // What the limit allows beyond half of the budget is memory that the heap does not use.
    double budgetShare = Math.min(1, memory.getLimitBytes() / 2.0 / config.maxMemoryBytes());
    while (true) {
      long totalBytes = runningVersions.stream().mapToLong(CodeVersion::shareMemoryLimit).sum();
      reservation.resizeTo((long) (totalBytes * budgetShare));
      LockSupport.parkNanos(MEMORY_SAMPLE_INTERVAL.toNanos());
    }
  }

  /** Gives each new instance to the shard's workers of the version that is deployed for it. */
  private final class ShardHost implements ScriptHost {
    private final int shardIndex;

    ShardHost(int shardIndex) {
      this.shardIndex = shardIndex;
    }

    @Override
    public Instance activate(
        ObjectId objectId,
        StateSnapshot state,
        List<ScriptEvent.Socket> sockets,
        Listener listener) {
      return selectPool(objectId).activate(objectId, state, sockets, listener);
    }

    @Override
    public long getQuarantineEndMillis(ObjectId objectId) {
      return selectPool(objectId).getQuarantineEndMillis(objectId);
    }

    @Override
    public boolean hasStreams(ObjectId objectId) {
      return getDeployment().bundle().selectCode(objectId).hasStreams();
    }

    private WorkerPool selectPool(ObjectId objectId) {
      return getDeployment().getVersion(objectId).pools().get(shardIndex);
    }
  }
}
