package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static dev.tenure.simulation.actor.ObjectFleet.toText;
import static dev.tenure.testing.ExpectedFailure.KNOWN_BOUND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Connection;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.client.protocol.CallResult;
import dev.tenure.client.protocol.SessionListener;
import dev.tenure.simulation.fleet.LibraryClient;
import dev.tenure.simulation.fleet.LibraryClient.Entry;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.testing.ExpectedFailure;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.HostError;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Objects and the library's sockets move together, while every client writes. */
class SocketMoveTest {
  private static final int OBJECT_COUNT = 120;
  private static final int USERS_PER_OBJECT = 2;

  private final List<String> disruptions = new ArrayList<>();
  private final List<User> users = new ArrayList<>();
  private final ObjectFleet objects = ObjectFleet.start(Room::new);
  private int openCount;
  private boolean isWriting = true;

  private final class Room extends ScriptedObject {
    Room(ObjectContext context) {
      super(context);
    }

    @Override
    public void onOpen(Connection connection) {
      openCount++;
      connection.subscribe("log/");
      connection.setPresence(new byte[1]);
    }
  }

  private final class User implements SessionListener {
    final ObjectId objectId;
    final LibraryClient client;
    final StringBuilder confirmedLog = new StringBuilder();
    int writeCount;

    User(ObjectId objectId, Entry entry) {
      this.objectId = objectId;
      client = new LibraryClient(objects.fleet, "user-" + users.size(), objectId, entry, this);
      scheduleWrite();
    }

    void scheduleWrite() {
      objects.world.schedule(
          objects.world.drawNanos(1, 4000),
          () -> {
            if (isWriting) {
              String text = writeCount++ + ",";
              client
                  .getSession()
                  .send(
                      toBytes("append log/%s %s".formatted(client.name, text)),
                      result ->
                          confirmedLog.append(
                              result instanceof CallResult.Success ? text : result));
              scheduleWrite();
            }
          });
    }

    @Override
    public void onFrame(ServerFrame frame) {
      if (frame instanceof ServerFrame.Presence presence && !presence.joined()) {
        disruptions.add(client.name + " saw a participant leave");
      }
    }

    @Override
    public void onDisconnected(String reason) {
      disruptions.add(client.name + " was disconnected: " + reason);
    }

    @Override
    public void onProtocolViolation(String description) {
      disruptions.add(description);
    }

    @Override
    public void onFailed(HostError error) {
      disruptions.add(error.toString());
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"URL_LIST", "HASHING_BALANCER"})
  void keepsEveryObjectAtItsSocketsThroughARollingRestart(Entry entry) {
    objects.fleet.getNodes().forEach(node -> node.setCrowdedSocketShare(0));
    connectUsers(entry);
    List<SimulatedNode> firstOwners = listOwners();

    for (SimulatedNode node : objects.fleet.getNodes()) {
      shutDown(node);
      assertThat(users).allMatch(this::isAtOwner);
      node.start();
      waitForShares();
    }

    assertThat(listOwners()).isEqualTo(firstOwners);
    assertThat(objects.getEventCount("object_handed_over")).isEqualTo(2 * OBJECT_COUNT);
    checkUndisrupted();
  }

  /** {@code -Dtenure.simulation.nodeCount=60} runs it with a large fleet. */
  @Test
  void restartsAZoneAtATimeWithoutAMoveBetweenItsNodes() {
    int nodeCount = Integer.getInteger("tenure.simulation.nodeCount", 15);
    int objectCount = 30 * nodeCount;
    for (int index = 3; index < nodeCount; index++) {
      objects.fleet.addNode("zone-" + index % 3);
    }
    waitForShares();
    objects.fleet.getNodes().forEach(node -> node.setCrowdedSocketShare(0));
    objects.fleet.getNodes().forEach(node -> node.getBucketFaults().hasS3Latency = true);
    IntStream.range(0, objectCount)
        .forEach(
            index ->
                users.add(
                    new User(
                        getId(index), index % 3 == 0 ? Entry.HASHING_BALANCER : Entry.URL_LIST)));
    objects.runFor(Duration.ofSeconds(5));

    for (int zoneIndex = 0; zoneIndex < 3; zoneIndex++) {
      restartZone(zoneIndex);
    }
    // In a large fleet, a few objects are still following their sockets.
    objects.runFor(Duration.ofSeconds(nodeCount > 15 ? 5 : 0));

    checkUndisrupted();
  }

  private Set<String> listResidents(List<SimulatedNode> nodes) {
    var residents = new HashSet<String>();
    for (SimulatedNode node : nodes.stream().filter(SimulatedNode::isRunning).toList()) {
      users.stream()
          .map(user -> user.objectId)
          .filter(id -> node.getCore().getShard(id).getObjectHost().findResident(id) != null)
          .forEach(id -> residents.add(id + " at " + node));
    }
    return residents;
  }

  private void restartZone(int zoneIndex) {
    List<SimulatedNode> zone =
        objects.fleet.getNodes().stream().filter(node -> node.getIndex() % 3 == zoneIndex).toList();
    Set<String> initialResidents = listResidents(zone);
    long initialMoveCount = objects.getEventCount("object_handed_over");
    long startNanos = objects.world.getNowNanos();

    zone.forEach(node -> node.shutDown(() -> {}));
    while (zone.stream().anyMatch(SimulatedNode::isRunning)) {
      assertThat(objects.world.getNowNanos() - startNanos)
          .isLessThan(Duration.ofMinutes(2).toNanos());
      objects.runFor(Duration.ofMillis(20));
      assertThat(listResidents(zone)).allMatch(initialResidents::contains);
    }
    long drainMoveCount = objects.getEventCount("object_handed_over") - initialMoveCount;
    long stopNanos = objects.world.getNowNanos();
    zone.forEach(SimulatedNode::start);
    waitForShares();

    System.out.printf(
        "zone-%d: objects=%d, drainMoves=%d, allMoves=%d, drainMillis=%d, fillMillis=%d%n",
        zoneIndex,
        initialResidents.size(),
        drainMoveCount,
        objects.getEventCount("object_handed_over") - initialMoveCount,
        (stopNanos - startNanos) / 1_000_000,
        (objects.world.getNowNanos() - stopNanos) / 1_000_000);
    assertThat(disruptions).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"URL_LIST", "HASHING_BALANCER"})
  void movesOnlyItsShareToANewNode(Entry entry) {
    connectUsers(entry);

    SimulatedNode added = objects.fleet.addNode("zone-0");
    waitForShares();
    objects.runFor(Duration.ofSeconds(30));

    long addedCount = listOwners().stream().filter(added::equals).count();
    assertThat(addedCount).isBetween(20L, 40L);
    assertThat(objects.getEventCount("object_handed_over")).isEqualTo(addedCount);
    assertThat(objects.getEventCount("socket_moved")).isEqualTo(USERS_PER_OBJECT * addedCount);
    checkUndisrupted();
  }

  @Test
  void returnsObjectsAndSocketsAfterACrash() {
    connectUsers(Entry.URL_LIST);
    List<SimulatedNode> firstOwners = listOwners();
    SimulatedNode node = firstOwners.getFirst();
    node.kill();
    objects.runFor(Duration.ofSeconds(15));
    disruptions.clear();
    openCount = users.size();

    node.start();
    waitForShares();

    assertThat(listOwners()).isEqualTo(firstOwners);
    checkUndisrupted();
  }

  @Test
  void returnsSocketsToTheirOwnersAfterARestartOfAllNodesThatAreCongested() {
    objects.fleet.getNodes().forEach(node -> node.setCrowdedSocketShare(0));
    connectUsers(Entry.URL_LIST);
    List<SimulatedNode> firstOwners = listOwners();
    users.forEach(user -> user.client.entry = Entry.FIRST_NODE);
    for (SimulatedNode node : objects.fleet.getNodes()) {
      node.kill();
      node.getDirectory().getJournal().maxLatencyMillis = 400;
      node.start();
    }
    objects.waitUntil(
        "all sockets are attached",
        () ->
            users.stream().noneMatch(user -> user.client.listOpenLinks().isEmpty())
                && objects.getEventCount("object_inherited") == OBJECT_COUNT);

    users.forEach(user -> user.client.entry = Entry.URL_LIST);
    objects.runFor(Duration.ofSeconds(25));

    assertThat(users).allMatch(this::isAtOwner);
    assertThat(listOwners()).isEqualTo(firstOwners);
  }

  @Test
  void movesNoObjectUntilTheLogOfAFailedNodeIsDrained() {
    objects.fleet.addNode("zone-0");
    waitForShares();
    connectUsers(Entry.URL_LIST);
    long movedCount = objects.getEventCount("object_handed_over");
    long drainedCount = objects.getEventCount("log_drained");

    objects.fleet.getNodes().getFirst().kill();
    objects.fleet.addNode("zone-1");
    objects.waitUntil(
        "the log is drained", () -> objects.getEventCount("log_drained") > drainedCount);

    assertThat(objects.getEventCount("socket_moved")).isPositive();
    assertThat(objects.getEventCount("object_handed_over")).isEqualTo(movedCount);
  }

  @Test
  void movesSocketsOnlyToAFillingNodeOrTheirOwnerBehindARandomBalancer() {
    connectUsers(Entry.RANDOM_BALANCER);
    SimulatedNode added = objects.fleet.addNode("zone-0");
    waitForShares();
    objects.runFor(Duration.ofSeconds(20));
    long movedCount = objects.getEventCount("socket_moved");

    objects.runFor(Duration.ofSeconds(60));

    assertThat(users.stream().filter(user -> user.client.getNode().equals(added)).count())
        .isBetween(users.size() / 8L, users.size() / 2L);
    // The next test has the bound of one move for each socket, which is a known issue.
    assertThat(objects.getEventCount("socket_moved"))
        .isEqualTo(movedCount)
        .isLessThan(users.size() * 4 / 3);
    assertThat(disruptions).isEmpty();
  }

  @Test
  @ExpectedFailure(message = "the moves in a scale-out")
  void makesFewerMovesThanThereAreSocketsBehindARandomBalancer() {
    // About half of the schedules fail.
    for (int index = 0; index <= 12; index++) {
      new SocketMoveTest().checkMovesBehindARandomBalancer(Duration.ofMillis(37L * index));
    }
  }

  private void checkMovesBehindARandomBalancer(Duration startDelay) {
    objects.runFor(startDelay);
    connectUsers(Entry.RANDOM_BALANCER);
    objects.fleet.addNode("zone-0");
    waitForShares();
    objects.runFor(Duration.ofSeconds(20));

    assertThat(objects.getEventCount("socket_moved"))
        .as(KNOWN_BOUND)
        .isLessThan(2L * users.size())
        .as("the moves in a scale-out")
        .isLessThan(users.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 11, 17})
  void movesForwardedSocketsToTheirOwnersInAScaleOutOfNodesWithOneShard(int delaySeconds) {
    objects.fleet.setShardCounts(List.of(1));
    objects.fleet.getNodes().forEach(SimulatedNode::kill);
    objects.fleet.getNodes().forEach(SimulatedNode::start);
    objects.waitUntilSettled();

    checkScaleOutWithForwardedSockets(Duration.ofSeconds(delaySeconds));
  }

  /** A socket on another shard than its object does not learn that it may join the others. */
  @Test
  @ExpectedFailure(message = "the forwarded sockets after the scale-out")
  void movesForwardedSocketsToTheirOwnersInAScaleOut() {
    // About a third of the schedules fail.
    for (int delaySeconds = 10; delaySeconds < 50; delaySeconds++) {
      new SocketMoveTest().checkScaleOutWithForwardedSockets(Duration.ofSeconds(delaySeconds));
    }
  }

  private void checkScaleOutWithForwardedSockets(Duration startDelay) {
    objects.runFor(startDelay);
    // These objects activate on the first node, whichever node the balancer assigns them to.
    for (int index = 0; index < 12; index++) {
      users.add(new User(getId(index), Entry.FIRST_NODE));
    }
    objects.runFor(Duration.ofSeconds(5));
    connectUsers(Entry.HASHING_BALANCER);

    checkScaleOutEndsForwarding();
  }

  @Test
  @ExpectedFailure(message = "the forwarded sockets after the scale-out")
  void movesSocketsFromAllNodesToTheirOwnersInAScaleOut() {
    objects.runFor(Duration.ofSeconds(10));
    for (int index = 0; index < 60; index++) {
      users.add(new User(getId(index % 6), Entry.RANDOM_BALANCER));
    }
    objects.runFor(Duration.ofSeconds(5));

    checkScaleOutEndsForwarding();
  }

  private void checkScaleOutEndsForwarding() {
    assertThat(users).anyMatch(user -> !isAtOwner(user));
    users.forEach(user -> user.client.entry = Entry.HASHING_BALANCER);

    objects.fleet.addNode("zone-0");
    waitForShares();
    objects.runFor(Duration.ofSeconds(60));

    assertThat(users.stream().filter(user -> !isAtOwner(user)).count())
        .as(KNOWN_BOUND)
        .isLessThanOrEqualTo(users.size() / 6)
        .as("the forwarded sockets after the scale-out")
        .isZero();
  }

  @Test
  void leavesTheSocketsOfAnObjectThatHasAnOlderClient() {
    objects.fleet.getNodes().forEach(node -> node.setCrowdedSocketShare(0));
    connectUsers(Entry.URL_LIST);
    List<TestSocket> olderSockets =
        IntStream.range(0, OBJECT_COUNT)
            .mapToObj(SocketMoveTest::getId)
            .map(
                id ->
                    new TestSocket(
                        objects,
                        objects.findOwner(id),
                        id,
                        new ClientFrame.Hello("old", "", Position.START, 0, 0, List.of())))
            .toList();
    olderSockets.forEach(socket -> socket.waitFor(ServerFrame.Welcome.class));

    objects.fleet.addNode("zone-0");
    objects.runFor(Duration.ofSeconds(40));

    assertThat(objects.getEventCount("socket_moved")).isZero();
    assertThat(users).allMatch(this::isAtOwner);
    assertThat(olderSockets).allMatch(socket -> socket.getFrames(ServerFrame.Move.class).isEmpty());
  }

  @Test
  void movesASocketThatArrivesAtANodeAfterItsObjectsHaveLeft() {
    SimulatedNode owner = objects.findOwner(getId(0));
    SimulatedNode node = objects.fleet.getNodes().get((owner.getIndex() + 1) % 3);
    var hello =
        new ClientFrame.Hello("late", "", Position.START, 0, 0, List.of(), "", false, true, 0);
    node.getBucketFaults().outage = BucketFaults.Outage.HANG;
    node.shutDown(() -> {});
    objects.runFor(Duration.ofMillis(500));

    var socket = new TestSocket(objects, node, getId(0), hello);
    objects.runFor(Duration.ofSeconds(2));

    assertThat(socket.getFrames(ServerFrame.Move.class))
        .singleElement()
        .matches(ServerFrame.Move::isLeaving);
  }

  @Test
  void repeatsTheFailedMovesOfADrain() {
    connectUsers(Entry.URL_LIST);
    LibraryClient client = users.getFirst().client;
    client.failHandshakes(Duration.ofSeconds(7));

    shutDown(client.getNode());

    assertThat(disruptions).isEmpty();
  }

  @Test
  void repeatsNoRoundOfMovesThatWouldExceedHalfOfTheShutdownTimeout() {
    // An object's round asks only the sockets of its own shard.
    objects.fleet.getNodes().forEach(node -> node.setCrowdedSocketShare(0));
    connectUsers(Entry.URL_LIST);
    LibraryClient client = users.getFirst().client;
    client.failHandshakes(Duration.ofHours(1));
    SimulatedNode node = client.getNode();

    // The object's round takes 2 s, and so does each final one.
    node.shutDown(Duration.ofSeconds(12), () -> {});
    objects.runFor(Duration.ofSeconds(6));

    assertThat(node.isRunning()).isFalse();
  }

  @Test
  void movesTheRemainingSocketsOfADrainAfterManyTimeouts() {
    for (int index = 0; index < 600; index++) {
      users.add(new User(getId(index), Entry.URL_LIST));
    }
    objects.runFor(Duration.ofSeconds(5));
    isWriting = false;
    SimulatedNode node = objects.fleet.getNodes().getFirst();
    users.forEach(user -> user.client.failHandshakes(Duration.ofHours(1)));
    long socketCount = users.stream().filter(user -> user.client.getNode().equals(node)).count();

    node.shutDown(() -> {});
    objects.waitUntil(
        "most objects have left without their sockets",
        () -> objects.getEventCount("object_handed_over") > socketCount * 9 / 10);
    users.forEach(user -> user.client.failHandshakes(Duration.ZERO));
    objects.waitUntil("the node has stopped", () -> !node.isRunning());
    objects.runFor(Duration.ofSeconds(1));

    assertThat(disruptions).isEmpty();
  }

  @Test
  @ExpectedFailure(message = "but was: [\"user-0 was disconnected: closed\"]")
  void keepsAConnectionThatReachesNoOtherNodeFor20SecondsOfADrain() {
    connectUsers(Entry.URL_LIST);
    LibraryClient client = users.getFirst().client;
    client.failHandshakes(Duration.ofSeconds(20));

    shutDown(client.getNode());

    assertThat(disruptions).isEmpty();
  }

  @Test
  @ExpectedFailure(message = "was disconnected: the node is silent")
  void keepsAForwardedConnectionWhileItsNodeStallsFor2Seconds() {
    SimulatedNode gateway = objects.fleet.getNodes().getFirst();
    for (int index = 0; index < 10; index++) {
      objects.findOwner(getId(index));
    }
    IntStream.range(0, 10).forEach(index -> users.add(new User(getId(index), Entry.FIRST_NODE)));
    objects.runFor(Duration.ofMillis(500));
    users.forEach(user -> user.client.entry = Entry.URL_LIST);

    Runnable resume = gateway.suspend(false);
    users.forEach(user -> user.client.getSession().send(toBytes("put key value"), _ -> {}));
    objects.runFor(Duration.ofSeconds(2));
    resume.run();

    assertThat(disruptions).as(KNOWN_BOUND).hasSizeLessThanOrEqualTo(users.size());
    assertThat(disruptions).isEmpty();
  }

  @Test
  void shedsTheExcessOfOneNodeAlthoughNoOtherLacksItsShare() {
    objects.fleet.getNodes().forEach(node -> node.setCrowdedSocketShare(0));
    objects.runFor(Duration.ofSeconds(10));
    for (int index = 0; index < OBJECT_COUNT; index++) {
      users.add(new User(getId(index), index < 54 ? Entry.FIRST_NODE : Entry.HASHING_BALANCER));
    }
    objects.runFor(Duration.ofSeconds(5));
    SimulatedNode first = objects.fleet.getNodes().getFirst();
    assertThat(users)
        .filteredOn(user -> user.client.getNode().equals(first))
        .hasSizeGreaterThan(66);

    users.forEach(user -> user.client.entry = Entry.HASHING_BALANCER);
    objects.runFor(Duration.ofSeconds(40));

    assertThat(users).filteredOn(user -> user.client.getNode().equals(first)).hasSizeLessThan(50);
    checkUndisrupted();
  }

  private void connectUsers(Entry entry) {
    objects.fleet.getNodes().forEach(node -> node.getBucketFaults().hasS3Latency = true);
    for (int index = 0; index < USERS_PER_OBJECT * OBJECT_COUNT; index++) {
      users.add(new User(getId(index % OBJECT_COUNT), entry));
    }
    objects.runFor(Duration.ofSeconds(20));
  }

  private void shutDown(SimulatedNode node) {
    node.shutDown(() -> {});
    objects.waitUntil("the node has stopped", () -> !node.isRunning());
    objects.runFor(Duration.ofSeconds(1));
  }

  private void waitForShares() {
    objects.fleet.runUntilSettled(Duration.ofSeconds(30));
    objects.runFor(Duration.ofSeconds(2));
    objects.waitUntil(
        "every node carries its share",
        () ->
            objects.fleet.getReadyNodes().stream()
                .allMatch(node -> node.getCore().getPlacementStatus().fillingNodeCount() == 0));
  }

  private void checkUndisrupted() {
    isWriting = false;
    objects.runFor(Duration.ofSeconds(2));
    assertThat(disruptions).isEmpty();
    assertThat(openCount).isEqualTo(users.size());
    assertThat(users).allMatch(this::isAtOwner);
    for (User writer : users) {
      assertThat(writer.confirmedLog.toString().split(",", -1)).hasSize(writer.writeCount + 1);
      users.stream()
          .filter(reader -> reader.objectId.equals(writer.objectId))
          .map(reader -> reader.client.getSession().findMirror("log/").getEntries())
          .forEach(
              entries ->
                  assertThat(toText(entries.get("log/" + writer.client.name)))
                      .isEqualTo(writer.confirmedLog.toString()));
    }
  }

  private boolean isAtOwner(User user) {
    return objects.findOwner(user.objectId).equals(user.client.getNode());
  }

  private List<SimulatedNode> listOwners() {
    return IntStream.range(0, OBJECT_COUNT)
        .mapToObj(index -> objects.findOwner(getId(index)))
        .toList();
  }

  private static ObjectId getId(int index) {
    return new ObjectId("test", "object-" + index);
  }
}
