package dev.tenure.testkit;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Principal;
import dev.tenure.core.CoreNode;
import dev.tenure.core.object.actor.Application;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.fleet.SimulationConfigs;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.simulation.port.World;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The simulated nodes behind a {@link TestHost}. Invariant: between calls, all are ready. */
final class TestCluster {
  record Answer(InvocationResult.Final outcome, String ownerName) {}

  private static final int NODE_COUNT = 3;
  private static final long SEED = 1;
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Duration DELIVERY_TIME = Duration.ofMillis(100);
  private static final Duration REATTACHMENT_TIME = Duration.ofSeconds(2);
  private static final Duration CONNECTION_LOSS_TIME = Duration.ofSeconds(11);
  private static final Duration CLOCK_JUMP_DETECTION_TIME = Duration.ofMinutes(1);

  private final Fleet fleet;
  private Application application;
  private long skippedMillis;

  TestCluster(Application initialApplication) {
    application = initialApplication;
    var world = new World(SEED, null);
    fleet =
        new Fleet(
            world,
            new BucketStore(world),
            SimulationConfigs.createDefaultConfig(),
            _ -> application);
    for (int index = 0; index < NODE_COUNT; index++) {
      fleet.addNode("");
    }
    fleet.runUntilSettled(TIMEOUT);
  }

  Fleet getFleet() {
    return fleet;
  }

  Application getApplication() {
    return application;
  }

  Instant getTime() {
    return Instant.ofEpochMilli(fleet.getWorld().getWallMillis() + skippedMillis);
  }

  void skipTime(Duration duration) {
    skippedMillis += duration.toMillis();
    fleet.getNodes().forEach(node -> node.getLoop().setWallOffsetMillis(skippedMillis));
    fleet.runFor(CLOCK_JUMP_DETECTION_TIME);
  }

  /** Starts {@code operation}, and runs the simulation until it reports its result. */
  <T> T waitForResult(String description, Consumer<Consumer<T>> operation) {
    var results = new ArrayList<T>();
    operation.accept(results::add);
    waitUntil(description, () -> !results.isEmpty());
    return results.getFirst();
  }

  void waitUntil(String description, BooleanSupplier condition) {
    fleet.runUntil(description, condition, TIMEOUT);
  }

  /** Runs long enough for output that is on its way to reach the clients. */
  void deliverOutput() {
    fleet.runFor(DELIVERY_TIME);
  }

  /** Runs long enough for a closed socket's node and owner to learn of it. */
  void deliverSocketClose() {
    fleet.runFor(REATTACHMENT_TIME);
  }

  /** Returns whether the process that now takes the requests is still running. */
  BooleanSupplier watchGateway() {
    SimulatedNode gateway = fleet.getNodes().getFirst();
    CoreNode core = gateway.getCore();
    return () -> gateway.isRunning() && core.equals(gateway.getCore());
  }

  Answer submitRequest(ObjectId objectId, Invocation.Http request) {
    SimulatedNode gateway = fleet.getNodes().getFirst();
    return waitForResult(
        objectId + " answers",
        callback ->
            gateway
                .getLoop(objectId)
                .runTask(
                    () ->
                        gateway
                            .getCore()
                            .getShard(objectId)
                            .getRouter()
                            .submitRequest(
                                objectId,
                                null,
                                request,
                                (outcome, owner) -> callback.accept(new Answer(outcome, owner)))));
  }

  ObjectCommand.Result executeCommand(ObjectId objectId, ObjectCommand command) {
    SimulatedNode node = fleet.getNodes().getFirst();
    ObjectCommand.Result result =
        waitForResult(
            "the command for " + objectId + " has ended",
            callback ->
                node.getLoop(objectId)
                    .runTask(
                        () ->
                            node.getCore()
                                .getShard(objectId)
                                .getObjectHost()
                                .execute(objectId, command, callback)));
    fleet.runFor(REATTACHMENT_TIME);
    return result;
  }

  /** Returns the owner, and activates the object with a HEAD request if necessary. */
  SimulatedNode findOwner(ObjectId objectId) {
    var request =
        new Invocation.Http(Principal.SYSTEM, "HEAD", "/", "", List.of(), new byte[0], null, null);
    Answer answer = submitRequest(objectId, request);
    return fleet.getNodes().stream()
        .filter(node -> node.toString().equals(answer.ownerName()))
        .findFirst()
        .orElseThrow(
            () -> new IllegalStateException(objectId + " has no owner: " + answer.outcome()));
  }

  /** Kills {@code node}, and starts it again with an empty disk. */
  void replaceNode(SimulatedNode node) {
    // Until the record that ends the last request is committed, a kill counts as its crash.
    fleet.runFor(DELIVERY_TIME);
    node.kill();
    fleet.runFor(REATTACHMENT_TIME);
    node.setDirectory(fleet.createDataDirectory());
    startNode(node);
  }

  /** Crashes and restarts all nodes, and lets the object give up its earlier connections. */
  void loseConnections(ObjectId objectId) {
    fleet.runFor(DELIVERY_TIME);
    fleet.getNodes().forEach(SimulatedNode::kill);
    for (SimulatedNode node : fleet.getNodes()) {
      node.start();
      node.getLoop().setWallOffsetMillis(skippedMillis);
    }
    fleet.runUntilSettled(TIMEOUT);
    var _ = findOwner(objectId);
    fleet.runFor(CONNECTION_LOSS_TIME);
  }

  void deploy(Application newApplication) {
    application = newApplication;
    for (SimulatedNode node : fleet.getNodes()) {
      node.shutDown(() -> {});
      waitUntil(node + " has shut down", () -> !node.isRunning());
      startNode(node);
    }
  }

  private void startNode(SimulatedNode node) {
    node.start();
    node.getLoop().setWallOffsetMillis(skippedMillis);
    fleet.runUntilSettled(TIMEOUT);
    fleet.runFor(REATTACHMENT_TIME);
  }
}
