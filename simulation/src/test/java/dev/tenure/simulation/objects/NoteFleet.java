package dev.tenure.simulation.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.AccessRule;
import dev.tenure.api.Connection;
import dev.tenure.api.DurableObject;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.client.protocol.SessionListener;
import dev.tenure.core.CoreConfig;
import dev.tenure.core.cluster.ClusterConfig;
import dev.tenure.core.object.actor.Application;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.host.ObjectHost;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.session.routing.SessionRequest;
import dev.tenure.simulation.check.BucketInvariant;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.fleet.SimulatedClient;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.fleet.SimulationConfigs;
import dev.tenure.simulation.port.World;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A simulated fleet that serves a plain key-value object, with the steps of the scenarios. */
final class NoteFleet {
  static final Duration TIMEOUT = Duration.ofMinutes(20);

  final World world = new World(1, null);
  final Fleet fleet;
  final BucketAccess access;

  private record Note(ObjectContext context) implements DurableObject {
    @Override
    public void onOpen(Connection connection) {
      connection.subscribe("");
    }

    @Override
    public Response onRequest(Request request) {
      String key = request.path().substring(1);
      if (request.method().equals("PUT")) {
        context.getStorage().put(key, request.body());
      }
      return Response.bytes(200, context.getStorage().get(key).orElse(new byte[0]));
    }
  }

  NoteFleet(int nodeCount) {
    this(nodeCount, ActivationConfig.createDefault());
  }

  NoteFleet(int nodeCount, ActivationConfig activation) {
    this(nodeCount, SimulationConfigs.createDefaultConfig().cluster(), activation);
  }

  NoteFleet(int nodeCount, ClusterConfig cluster, ActivationConfig activation) {
    CoreConfig defaults = SimulationConfigs.createDefaultConfig();
    var config = new CoreConfig(cluster, activation, defaults.actor(), defaults.routing());
    fleet =
        new Fleet(
            world, BucketInvariant.createCheckedStore(world), config, _ -> createApplication(1));
    access = new BucketAccess(fleet.getBucket());
    IntStream.range(0, nodeCount).forEach(index -> fleet.addNode("zone-" + index % 3));
    fleet.runUntilSettled(TIMEOUT);
  }

  static Application createApplication(int schemaVersion) {
    return Application.of(
        new ObjectDefinition("note", schemaVersion, Note::new, new AccessRule.Public(), null));
  }

  static ObjectId getId(int index) {
    return new ObjectId("note", "n" + index);
  }

  Position put(ObjectId id, String key, String value) {
    return expectAnswer(request(id, "PUT", key, value, null)).position();
  }

  String get(ObjectId id, String key) {
    return new String(
        expectAnswer(request(id, "GET", key, "", null)).body(), StandardCharsets.UTF_8);
  }

  InvocationResult.Final request(
      ObjectId id, String method, String key, String value, @Nullable Position lastPosition) {
    return await(callback -> submit(id, method, key, value, lastPosition, callback));
  }

  void submit(
      ObjectId id,
      String method,
      String key,
      String value,
      @Nullable Position lastPosition,
      Consumer<InvocationResult.Final> callback) {
    var request =
        new Invocation.Http(
            Principal.ANONYMOUS,
            method,
            "/" + key,
            "",
            List.of(),
            value.getBytes(StandardCharsets.UTF_8),
            null,
            lastPosition);
    world.drawElement(fleet.getReadyNodes()).submitRequest(id, request, callback);
  }

  /** Runs a command through a node that does not own the object, if there is one. */
  ObjectCommand.Result execute(ObjectId id, ObjectCommand command) {
    SimulatedNode node =
        fleet.getReadyNodes().stream()
            .min(Comparator.comparing(each -> isResident(each, id)))
            .orElseThrow();
    return await(
        callback ->
            node.getLoop(id)
                .post(
                    0,
                    () ->
                        node.getCore()
                            .getShard(id)
                            .getObjectHost()
                            .execute(id, command, callback)));
  }

  SimulatedClient connect(ObjectId id, SessionListener listener) {
    return new SimulatedClient(
        fleet, id, hello -> new SessionRequest(id, Principal.ANONYMOUS, "", "", hello), listener);
  }

  /** Opens a socket that mirrors all keys. */
  SimulatedClient subscribe(ObjectId id, SessionListener listener) {
    SimulatedClient client = connect(id, listener);
    waitUntil("the mirror is complete", () -> client.getSession().findMirror("") != null);
    return client;
  }

  static Map<String, String> readMirror(SimulatedClient client) {
    var entries = new TreeMap<String, String>();
    client
        .getSession()
        .findMirror("")
        .getEntries()
        .forEach((key, value) -> entries.put(key, new String(value, StandardCharsets.UTF_8)));
    return entries;
  }

  SimulatedNode findOwner(ObjectId id) {
    return fleet.getReadyNodes().stream()
        .filter(node -> isResident(node, id))
        .findFirst()
        .orElseThrow();
  }

  static ObjectHost.Status getStatus(SimulatedNode node) {
    return node.getShardStatus().objects();
  }

  void waitUntilReleased() {
    waitUntil(
        "no object is resident",
        () ->
            fleet.getReadyNodes().stream()
                .allMatch(node -> node.getShardStatus().objects().residentCount() == 0));
  }

  void shutDown(SimulatedNode node) {
    this.<Boolean>await(callback -> node.shutDown(() -> callback.accept(true)));
  }

  long getEventCount(String eventName) {
    return world.getEventCounts().getOrDefault(eventName, 0L);
  }

  /** Returns the fleet's requests for heads and history blobs during {@code steps}. */
  Map<String, Long> countRequests(Runnable steps) {
    fleet.getNodes().forEach(node -> node.getTraffic().resetCounts());
    steps.run();
    var counts = new TreeMap<String, Long>();
    fleet
        .getNodes()
        .forEach(
            node ->
                node.getTraffic()
                    .getBucketRequestCounts()
                    .forEach((kind, count) -> counts.merge(kind, count, Long::sum)));
    counts.keySet().removeIf(kind -> !kind.endsWith("heads") && !kind.endsWith("history"));
    return counts;
  }

  void waitUntil(String description, BooleanSupplier condition) {
    fleet.runUntil(description, condition, TIMEOUT);
  }

  private <T> T await(Consumer<Consumer<T>> operation) {
    var results = new ArrayList<T>();
    operation.accept(results::add);
    waitUntil("the operation completes", () -> !results.isEmpty());
    return results.getFirst();
  }

  private static boolean isResident(SimulatedNode node, ObjectId id) {
    return node.getCore().getShard(id).getObjectHost().findResident(id) != null;
  }

  static InvocationResult.Answered expectAnswer(InvocationResult.Final outcome) {
    assertThat(outcome).isInstanceOf(InvocationResult.Answered.class);
    return (InvocationResult.Answered) outcome;
  }
}
