package dev.tenure.node.script;

import dev.tenure.api.AccessRequest;
import dev.tenure.api.AccessRule;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Principal;
import dev.tenure.api.RefusedException;
import dev.tenure.api.Request;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.object.turn.ScriptObject;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.session.routing.Router;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.disk.FileOperations;
import dev.tenure.node.loop.ThreadClass;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A TypeScript application: the bundle that {@code tenure build} has made, and its workers.
 *
 * <p>Thread: any, once it has started.
 */
public final class ScriptApplication {
  public static final String MANIFEST_NAME = "tenure-script.json";

  private static final int PROTOCOL_VERSION = 1;
  private static final Duration ENTRY_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration MEMORY_SAMPLE_INTERVAL = Duration.ofMillis(250);

  private Map<String, byte[]> files = Map.of();
  private JsonNode manifest = JsonMapper.shared().missingNode();
  private volatile List<ShardWorker> workers = List.of();
  private volatile List<? extends Scheduler> shards = List.of();
  private volatile List<Router> routers = List.of();

  /** Returns the types of the archive with {@code entries}, unless it is no bundle. */
  public Optional<List<ObjectDefinition>> readBundle(Map<String, byte[]> entries) {
    if (!entries.containsKey(MANIFEST_NAME)) {
      return Optional.empty();
    }
    files = entries;
    manifest = JsonMapper.shared().readTree(files.get(MANIFEST_NAME));
    int version = manifest.path("protocol").intValue(0);
    if (version != PROTOCOL_VERSION) {
      throw new IllegalArgumentException(
          "the bundle has protocol %d, and this node needs %d; run tenure build again"
              .formatted(version, PROTOCOL_VERSION));
    }
    return Optional.of(createDefinitions());
  }

  public boolean hasBundle() {
    return !files.isEmpty();
  }

  private List<ObjectDefinition> createDefinitions() {
    var factory = new ScriptObject.Factory(shardIndex -> workers.get(shardIndex));
    return manifest
        .path("types")
        .valueStream()
        .map(
            type ->
                new ObjectDefinition(
                    type.path("type").asString(""), 1, factory, createAccessRule(type), null))
        .toList();
  }

  public boolean hasEntry() {
    return manifest.path("hasEntry").booleanValue(false);
  }

  /** Starts a worker for each of {@code schedulers}, and waits until all have loaded the code. */
  public void start(WorkerConfig config, List<? extends Scheduler> schedulers, MemoryBudget memory)
      throws IOException {
    writeFiles(config.directory());
    var created = new ArrayList<ShardWorker>();
    for (Scheduler scheduler : schedulers) {
      created.add(new ShardWorker(config, created.size(), scheduler, this::invokeObject));
    }
    shards = schedulers;
    workers = List.copyOf(created);
    try {
      created.stream().map(ShardWorker::start).toList().forEach(CompletableFuture::join);
    } catch (CompletionException e) {
      throw new OperatorException("cannot start the application: " + describeFailure(e), e);
    }
    var reservation = new Reservation(memory, MemoryPurpose.SCRIPT);
    ThreadClass.BACKGROUND.createThread("worker-memory", () -> countMemory(reservation)).start();
  }

  /** Lets stubs reach objects. There is one router for each shard. */
  public void setRouters(List<Router> shardRouters) {
    routers = shardRouters;
  }

  /** Runs the entry's {@code fetch}. The result does not fail. */
  public CompletableFuture<ScriptResponse> fetch(ScriptRequest request) {
    return selectWorker()
        .call("fetch", request::writeTo)
        .thenApply(answer -> ScriptResponse.read(answer.message(), answer.frame()))
        .exceptionally(
            e ->
                ScriptResponse.fromError(
                    HostError.of(
                        ErrorCode.OUTCOME_UNKNOWN, "the entry failed: " + describeFailure(e))))
        .completeOnTimeout(
            ScriptResponse.fromError(
                HostError.of(ErrorCode.DEADLINE_EXCEEDED, "the entry did not answer in 5 minutes")),
            ENTRY_TIMEOUT.toSeconds(),
            TimeUnit.SECONDS);
  }

  private ShardWorker selectWorker() {
    return workers.get(ThreadLocalRandom.current().nextInt(workers.size()));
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
    shards
        .get(shardIndex)
        .execute(
            () ->
                current
                    .get(shardIndex)
                    .submitRequest(
                        objectId, objectKey, request, (outcome, _) -> callback.accept(outcome)));
  }

  private @Nullable AccessRule createAccessRule(JsonNode type) {
    return switch (type.path("access").asString("")) {
      case "public" -> new AccessRule.Public();
      case "rule" -> this::authorize;
      default -> null;
    };
  }

  /** Blocks one of the authorizer's threads, which interrupts it after its timeout. */
  private AccessRule.Decision authorize(AccessRequest access) {
    JsonNode answer;
    try {
      answer =
          selectWorker()
              .call("authorize", frame -> writeAccessRequest(frame, access))
              .get()
              .message();
    } catch (InterruptedException | ExecutionException e) {
      throw new RefusedException(
          503, "unavailable", "the access rule did not decide: " + describeFailure(e));
    }
    if (answer.has("principal")) {
      return AccessRule.allow(readPrincipal(answer.get("principal")));
    }
    String message = answer.path("failure").path("message").asString("");
    return switch (answer.path("failure").path("code").asString("")) {
      case "unauthorized" -> AccessRule.denyUnauthenticated(message);
      case "forbidden" -> AccessRule.denyForbidden(message);
      default -> throw new IllegalStateException(message);
    };
  }

  private static void writeAccessRequest(FrameWriter frame, AccessRequest access) {
    Request request = access.request();
    EventEncoder.writeObjectId(frame.getJson(), access.objectId());
    frame.getJson().writeStringProperty("token", access.token());
    frame.getJson().writeBooleanProperty("isWebSocket", access.isWebSocket());
    new ScriptRequest(
            request.method(),
            ScriptRequest.formatOrigin(false, request.headers().get("host")),
            ScriptRequest.formatTarget(request.path(), request.query()),
            List.copyOf(request.headers().entrySet()),
            request.body())
        .writeTo(frame);
  }

  private static Principal readPrincipal(JsonNode principal) {
    var claims = new HashMap<String, String>();
    principal.path("claims").forEachEntry((name, value) -> claims.put(name, value.stringValue()));
    JsonNode expiresAt = principal.path("expiresAt");
    return new Principal(
        principal.required("name").stringValue(),
        claims,
        expiresAt.isNumber() ? Instant.ofEpochMilli((long) expiresAt.doubleValue()) : null);
  }

  private static String describeFailure(Throwable failure) {
    return String.valueOf((failure.getCause() == null ? failure : failure.getCause()).getMessage());
  }

  private void countMemory(Reservation reservation) {
    while (true) {
      reservation.resizeTo(workers.stream().mapToLong(ShardWorker::readMemoryBytes).sum());
      LockSupport.parkNanos(MEMORY_SAMPLE_INTERVAL.toNanos());
    }
  }

  private void writeFiles(Path directory) throws IOException {
    FileOperations.deleteRecursively(directory);
    FileOperations.createDirectories(directory);
    for (Map.Entry<String, byte[]> entry : files.entrySet()) {
      Path file = directory.resolve(entry.getKey()).normalize();
      if (!file.startsWith(directory)) {
        throw new IOException("the bundle has a file outside its root: " + entry.getKey());
      } else if (!entry.getKey().startsWith("public/")) {
        Files.createDirectories(file.getParent());
        Files.write(file, entry.getValue());
      }
    }
  }
}
