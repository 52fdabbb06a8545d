package dev.tenure.simulation.actor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Codec;
import dev.tenure.api.DurableObject;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.core.CoreConfig;
import dev.tenure.core.cluster.ClusterConfig;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.recovery.SegmentReader;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.actor.Actor;
import dev.tenure.core.object.actor.Application;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.session.routing.RoutingConfig;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadCheck;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.LossReport;
import dev.tenure.core.storage.maintenance.CreationBatch;
import dev.tenure.core.storage.maintenance.HeadInstaller;
import dev.tenure.core.storage.maintenance.ObjectImporter;
import dev.tenure.core.storage.maintenance.OwnerResolver;
import dev.tenure.simulation.check.BucketInvariant;
import dev.tenure.simulation.fleet.DataDirectory;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.fleet.SimulationConfigs;
import dev.tenure.simulation.objects.BucketAccess;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.simulation.port.World;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.HostError;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/** A simulated fleet that hosts one type, {@code test}, with the steps of the API's scenarios. */
final class ObjectFleet {
  static final ObjectId FIRST = new ObjectId("test", "first");
  static final ObjectId SECOND = new ObjectId("test", "second");

  private static final Duration TIMEOUT = Duration.ofMinutes(15);

  final World world;
  final Fleet fleet;
  private int keyCount;

  /** An HTTP answer or a host error. The body of an error is its code and its message. */
  record Answer(int status, String body, Position position) {}

  ObjectFleet(long seed, ActorConfig config, ObjectDefinition definition) {
    this(seed, ActivationConfig.createDefault(), config, definition);
  }

  ObjectFleet(
      long seed, ActivationConfig activation, ActorConfig config, ObjectDefinition definition) {
    this(seed, SimulationConfigs.createDefaultConfig().cluster(), activation, config, definition);
  }

  ObjectFleet(
      long seed,
      ClusterConfig cluster,
      ActivationConfig activation,
      ActorConfig config,
      ObjectDefinition definition) {
    this(
        seed,
        new CoreConfig(cluster, activation, config, RoutingConfig.createDefault()),
        definition);
  }

  ObjectFleet(long seed, CoreConfig config, ObjectDefinition definition) {
    world = new World(seed, Boolean.getBoolean("tenure.simulation.trace") ? System.out : null);
    fleet =
        new Fleet(
            world,
            BucketInvariant.createCheckedStore(world),
            config,
            _ -> Application.of(definition));
    for (int index = 0; index < 3; index++) {
      fleet.addNode("zone-" + index);
    }
    fleet.runUntilSettled(TIMEOUT);
  }

  static ObjectFleet start(Function<ObjectContext, DurableObject> factory) {
    return new ObjectFleet(1, ActorConfig.createDefault(), ObjectDefinition.of("test", factory));
  }

  static byte[] toBytes(String text) {
    return Codec.STRING.encode(text);
  }

  static String toText(byte[] bytes) {
    return Codec.STRING.decode(bytes);
  }

  Answer get(ObjectId objectId, String path) {
    return request(objectId, "GET", path, null, null);
  }

  /** Runs a command once, under a new idempotency key. */
  Answer post(ObjectId objectId, String command) {
    return request(objectId, "POST", command, "key-" + keyCount++, null);
  }

  /** Sends a request whose body is {@code command}, again as long as the node is at fault. */
  Answer request(
      ObjectId objectId, String method, String command, String key, Position lastPosition) {
    for (int attempt = 0; ; attempt++) {
      List<Answer> answers = submit(objectId, method, command, key, lastPosition);
      waitUntil("the request is answered", () -> !answers.isEmpty());
      Answer answer = answers.getFirst();
      if (answer.status() < 503 || answer.body().startsWith("quarantined") || attempt == 20) {
        return answer;
      }
      runFor(Duration.ofMillis(200));
    }
  }

  /** Sends one request, and returns the list that its answer will be added to. */
  List<Answer> submit(
      ObjectId objectId, String method, String command, String key, Position lastPosition) {
    waitUntil("a node is ready", () -> !fleet.getReadyNodes().isEmpty());
    return submit(
        world.drawElement(fleet.getReadyNodes()), objectId, method, command, key, lastPosition);
  }

  List<Answer> submit(
      SimulatedNode gateway,
      ObjectId objectId,
      String method,
      String command,
      String key,
      Position lastPosition) {
    var answers = new ArrayList<Answer>();
    var http =
        new Invocation.Http(
            Principal.named("user"),
            method,
            "/",
            "",
            List.of(),
            toBytes(command),
            key,
            lastPosition);
    gateway.submitRequest(objectId, http, outcome -> answers.add(toAnswer(outcome)));
    return answers;
  }

  /** Connects through a node that does not own {@code objectId}, and so outlives its owner. */
  TestSocket connect(ObjectId objectId, ClientFrame.Hello hello) {
    SimulatedNode owner = findOwner(objectId);
    SimulatedNode gateway =
        fleet.getReadyNodes().stream()
            .filter(node -> !node.equals(owner))
            .findFirst()
            .orElseThrow();
    return new TestSocket(this, gateway, objectId, hello);
  }

  TestSocket connect(ObjectId objectId, String clientId) {
    return connect(objectId, new ClientFrame.Hello(clientId, "", Position.START, 0, 0, List.of()));
  }

  SimulatedNode findOwner(ObjectId objectId) {
    if (findResidentOwner(objectId).isEmpty()) {
      Answer answer = get(objectId, "get");
      assertThat(findResidentOwner(objectId)).as("the owner after %s", answer).isPresent();
    }
    return findResidentOwner(objectId).orElseThrow();
  }

  Actor findActor(ObjectId objectId) {
    return findOwner(objectId).getCore().getShard(objectId).getObjectHost().findResident(objectId);
  }

  Optional<SimulatedNode> findResidentOwner(ObjectId objectId) {
    return fleet.getReadyNodes().stream()
        .filter(
            node ->
                node.getCore().getShard(objectId).getObjectHost().findResident(objectId) != null)
        .findFirst();
  }

  /** Kills the owner, and waits until a new process on its disk is part of the fleet. */
  void restartOwner(ObjectId objectId) {
    SimulatedNode owner = findOwner(objectId);
    owner.kill();
    runFor(Duration.ofSeconds(2));
    owner.start();
    waitUntilSettled();
  }

  /** Runs an operator's command through any node. */
  ObjectCommand.Result executeCommand(ObjectId objectId, ObjectCommand command) {
    SimulatedNode node = fleet.getReadyNodes().getFirst();
    var results = new ArrayList<ObjectCommand.Result>();
    node.getLoop(objectId)
        .runTask(
            () ->
                node.getCore()
                    .getShard(objectId)
                    .getObjectHost()
                    .execute(objectId, command, results::add));
    waitUntil("the command has ended", () -> !results.isEmpty());
    return results.getFirst();
  }

  /** Creates an object straight in the bucket. */
  void importObject(ObjectImporter.Source source) {
    assertThat(importObjects(false, source)).as("the errors of the import").isEmpty();
  }

  /** Runs one batch, without wake-up entries, and returns the errors. A rerun resumes it. */
  List<String> importObjects(boolean isStaged, ObjectImporter.Source... sources) {
    var access = new BucketAccess(fleet.getBucket());
    for (ObjectImporter.Source source : sources) {
      // No node runs while the command does, so a request has to start the search for an owner.
      if (access.<HeadStatus>read(
                  new HeadCheck(access.store, ObjectKey.of(source.id()))::classifyHead)
              instanceof HeadStatus.Damaged damaged
          && !damaged.witness().excludesOwner()) {
        runFor(Duration.ofSeconds(1));
        get(source.id(), "get");
      }
    }
    var owners = new OwnerResolver(access.store, SegmentReader.NO_WAIT);
    var installer = new HeadInstaller(access.store, new ClusterIdentity(new UUID(0, 0), 1), owners);
    byte[] digest = toBytes(Stream.of(sources).map(ObjectImporter.Source::id).toList().toString());
    CreationBatch batch =
        access.read(
            callback -> CreationBatch.openBatch(installer, "import", digest, isStaged, callback));
    var importer = new ObjectImporter(batch, HistoryConfig.createDefault());
    var errors = new ArrayList<String>();
    for (ObjectImporter.Source source : sources) {
      HistoryResult<ObjectImporter.Outcome> result =
          access.await(callback -> importer.importObject(source, callback));
      if (result instanceof HistoryResult.Failure<?> failure) {
        errors.add(source.id() + " " + failure.message());
      }
    }
    if (errors.isEmpty()) {
      access.read(batch::commit);
      access.read(batch::finish);
    }
    return errors;
  }

  List<LossReport> readLossReports() {
    BucketStore bucket = fleet.getBucket();
    return bucket.listKeys(LossReport.PREFIX).stream()
        .map(key -> LossReport.decode(key, bucket.getBody(key)))
        .toList();
  }

  Head readHead(ObjectId objectId) {
    ObjectKey key = ObjectKey.of(objectId);
    return Head.decode(key, fleet.getBucket().getBody(HistoryKeys.getHeadKey(key)));
  }

  /** Makes every request for a key with {@code prefix} fail; null ends that. */
  void setUnavailablePrefix(String prefix) {
    fleet.getNodes().forEach(node -> node.getBucketFaults().unavailablePrefix = prefix);
  }

  /**
   * Runs {@code writes} in a bucket outage, and replaces every disk. It returns the disk of a
   * follower once the loss is declared.
   */
  DataDirectory loseWrites(ObjectId objectId, Runnable writes) {
    SimulatedNode follower = fleet.getFollowers(findOwner(objectId)).getFirst();
    DataDirectory disk = follower.getDirectory();
    runFor(Duration.ofSeconds(3));
    setUnavailablePrefix("");
    writes.run();
    runFor(Duration.ofSeconds(1));
    for (SimulatedNode node : fleet.getNodes()) {
      if (node.isRunning()) {
        node.kill();
      }
      node.setDirectory(fleet.createDataDirectory());
    }
    // An upload that is still in flight must also fail, or its writes would not be lost.
    runFor(Duration.ofSeconds(1));
    setUnavailablePrefix(null);
    fleet.getNodes().forEach(SimulatedNode::start);
    runFor(Duration.ofMinutes(12));
    return disk;
  }

  /** Starts a further node on {@code disk}, and lets it deliver its salvage. */
  void returnDisk(DataDirectory disk) {
    SimulatedNode node = fleet.addNode("zone-0");
    node.kill();
    node.setDirectory(disk);
    node.start();
    runFor(Duration.ofSeconds(30));
  }

  long getEventCount(String eventName) {
    return world.getEventCounts().getOrDefault(eventName, 0L);
  }

  void waitUntilSettled() {
    fleet.runUntilSettled(TIMEOUT);
  }

  void waitUntil(String description, BooleanSupplier condition) {
    fleet.runUntil(description, condition, TIMEOUT);
  }

  void runFor(Duration duration) {
    fleet.runFor(duration);
  }

  private static Answer toAnswer(InvocationResult.Final outcome) {
    return switch (outcome) {
      case InvocationResult.Answered answered ->
          new Answer(answered.status(), toText(answered.body()), answered.position());
      case InvocationResult.Failed(HostError error, Position position) ->
          new Answer(error.getHttpStatus(), error.code() + ": " + error.message(), position);
      case InvocationResult.Diverged(Position surviving, boolean mayHaveApplied) ->
          new Answer(
              409, mayHaveApplied ? "history_diverged: unknown" : "history_diverged", surviving);
    };
  }
}
