package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.client.protocol.SessionListener;
import dev.tenure.client.transport.HedgeBudget;
import dev.tenure.simulation.fleet.LibraryClient;
import dev.tenure.simulation.fleet.LibraryClient.Entry;
import dev.tenure.simulation.fleet.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The library's sockets follow their routes to an object's owner, heir or successor. */
class RouteTest {
  private static final int OBJECT_COUNT = 90;

  private record User(ObjectId objectId, LibraryClient client) {}

  private final ObjectFleet objects = ObjectFleet.start(ScriptedObject::new);
  private final List<User> users = new ArrayList<>();

  @ParameterizedTest
  @EnumSource(names = {"URL_LIST", "NAMING_BALANCER"})
  void reachesTheHeirWithTheSecondSocketAfterAZoneGoesSilent(Entry entry) {
    addNodes(9);
    connectUsers(entry, HedgeBudget::new);

    checkReturnAfterSilence(listNodesOfZone("zone-0"), Duration.ofSeconds(8));
  }

  @Test
  void hasHeirsAndRoutesInAFleetWithMoreNodesThanALeaseLists() {
    addNodes(72);
    connectUsers(Entry.URL_LIST, HedgeBudget::new);
    List<SimulatedNode> lostNodes = List.of(users.getFirst().client.getNode());
    List<User> writers = listUsersAt(lostNodes);
    writers.forEach(this::scheduleWrite);

    checkReturnAfterSilence(lostNodes, Duration.ofSeconds(8));

    assertThat(objects.getEventCount("object_inherited")).isEqualTo(writers.size());
  }

  @Test
  void updatesTheRoutesWhenNodesJoin() {
    connectUsers(Entry.URL_LIST, HedgeBudget::new);
    addNodes(9);
    objects.runFor(Duration.ofSeconds(30));

    checkReturnAfterSilence(listNodesOfZone("zone-0"), Duration.ofSeconds(8));
  }

  /** On its own, an idle session needs at least the 2 s between its Ping and its suspicion. */
  @Test
  void wakesTheIdleSessionsOfAProcessAfterOneOfThemHasFailedOver() {
    addNodes(6);
    var hedgeBudget = new HedgeBudget();
    connectUsers(Entry.NAMING_BALANCER, () -> hedgeBudget);
    User writer = users.getFirst();
    List<SimulatedNode> lostNodes = List.of(writer.client.getNode());
    scheduleWrite(writer);

    checkReturnAfterSilence(lostNodes, Duration.ofMillis(2900));
  }

  @ParameterizedTest
  @EnumSource(names = {"URL_LIST", "NAMING_BALANCER"})
  void movesTheSocketsOfRunningObjectsToTheirOwners(Entry entry) {
    addNodes(6);
    IntStream.range(0, OBJECT_COUNT).forEach(index -> objects.findOwner(getId(index)));

    connectUsers(entry, HedgeBudget::new);

    assertThat(users).allMatch(this::isAtOwner);
    assertThat(objects.getEventCount("socket_moved")).isBetween(60L, (long) OBJECT_COUNT);
    assertThat(objects.getEventCount("object_handed_over")).isZero();
  }

  @Test
  void stopsAskingForMovesToTheOwnerBehindABalancerThatIgnoresNames() {
    objects.fleet.getNodes().forEach(node -> node.setCrowdedSocketShare(0));
    objects.runFor(Duration.ofSeconds(10));
    ObjectId objectId = getId(0);
    // A plain socket activates the object there, and keeps it from approaching the others.
    new TestSocket(objects, objects.fleet.getNodes().getLast(), objectId, null);
    objects.runFor(Duration.ofSeconds(1));

    for (int index = 0; index < 400; index++) {
      addUser(objectId, Entry.FIRST_NODE, new HedgeBudget());
      objects.runFor(Duration.ofMillis(50));
    }
    objects.runFor(Duration.ofSeconds(10));

    assertThat(users.stream().mapToInt(user -> user.client.links.size() - 1).sum())
        .isBetween(32, users.size() / 2);
  }

  @Test
  void drainsAZoneWithOneMoveOfEachSocketAndRecruitsNoneOfItsNodes() {
    addNodes(12);
    connectUsers(Entry.URL_LIST, HedgeBudget::new);
    List<SimulatedNode> zone = listNodesOfZone("zone-0");
    List<User> movedUsers = listUsersAt(zone);
    users.forEach(user -> user.client.links.retainAll(user.client.listOpenLinks()));
    long abandonedCount = objects.getEventCount("ensemble_change_abandoned");

    zone.forEach(node -> node.shutDown(() -> {}));
    objects.waitUntil(
        "the zone has stopped", () -> zone.stream().noneMatch(SimulatedNode::isRunning));

    assertThat(movedUsers).isNotEmpty().allMatch(user -> user.client.links.size() == 2);
    assertThat(users).allMatch(this::isAtOwner);
    assertThat(objects.getEventCount("ensemble_change_abandoned")).isEqualTo(abandonedCount);
  }

  @Test
  void servesRoutesBesideNodesOfTheEarlierProtocol() {
    addNodes(6);
    for (SimulatedNode node : listNodesOfZone("zone-1")) {
      node.kill();
      node.setPeerProtocol(4);
      node.start();
    }
    objects.waitUntilSettled();
    objects.runFor(Duration.ofSeconds(30));
    connectUsers(Entry.NAMING_BALANCER, HedgeBudget::new);

    checkReturnAfterSilence(listNodesOfZone("zone-0"), Duration.ofSeconds(8));
  }

  private void checkReturnAfterSilence(List<SimulatedNode> lostNodes, Duration timeout) {
    List<User> lostUsers = listUsersAt(lostNodes);
    long movedCount = objects.getEventCount("socket_moved");
    for (User user : users) {
      user.client.links.retainAll(user.client.listOpenLinks());
      user.client.silenceNodes(lostNodes);
    }

    lostNodes.forEach(SimulatedNode::losePower);
    objects.runFor(timeout);

    assertThat(lostUsers)
        .isNotEmpty()
        .allMatch(user -> user.client.links.size() == 2, "has made one further attempt")
        .allMatch(user -> user.client.getSession().isAttached(), "is attached");
    assertThat(users).allMatch(this::isAtOwner, "is at its owner");
    assertThat(objects.getEventCount("socket_moved")).isEqualTo(movedCount);
  }

  private void scheduleWrite(User user) {
    objects.world.schedule(
        1, () -> user.client.getSession().send(toBytes("put key value"), _ -> {}));
  }

  private void addNodes(int totalCount) {
    for (int index = objects.fleet.getNodes().size(); index < totalCount; index++) {
      objects.fleet.addNode("zone-" + index % 3);
    }
    objects.waitUntilSettled();
    objects.runFor(Duration.ofSeconds(10));
  }

  private void connectUsers(Entry entry, Supplier<HedgeBudget> getHedgeBudget) {
    for (int index = 0; index < OBJECT_COUNT; index++) {
      addUser(getId(index), entry, getHedgeBudget.get());
      scheduleWrite(users.getLast());
      objects.runFor(Duration.ofMillis(50));
    }
    objects.runFor(Duration.ofSeconds(4));
  }

  private void addUser(ObjectId objectId, Entry entry, HedgeBudget hedgeBudget) {
    String name = "user-" + users.size();
    var listener = new SessionListener() {};
    users.add(
        new User(
            objectId,
            new LibraryClient(objects.fleet, name, objectId, entry, hedgeBudget, listener)));
  }

  private List<SimulatedNode> listNodesOfZone(String zone) {
    return objects.fleet.getNodes().stream().filter(node -> node.getZone().equals(zone)).toList();
  }

  private List<User> listUsersAt(List<SimulatedNode> nodes) {
    return users.stream().filter(user -> nodes.contains(user.client.getNode())).toList();
  }

  private boolean isAtOwner(User user) {
    return objects
        .findResidentOwner(user.objectId)
        .filter(user.client.getNode()::equals)
        .isPresent();
  }

  private static ObjectId getId(int index) {
    return new ObjectId("test", "object-" + index);
  }
}
