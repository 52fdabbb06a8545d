package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.model.Address;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.PeerNetwork.Lane;
import dev.tenure.simulation.actor.ObjectFleet.Answer;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An object that keeps its claim without its state does not need the bucket. */
class HibernationInOutageTest {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration AFTER_IDLE_TIMEOUT = Duration.ofSeconds(8);

  /** Its record does not fit in a head. */
  private static final String LARGE_WRITE = "fill ballast 300000";

  private ObjectFleet objects = startFleet(1 << 30);

  @Test
  void keepsItsImageThroughTheErasureOfItsPredecessor() {
    objects.post(FIRST, "put a 1");
    objects.post(FIRST, "delete-object");
    objects.runFor(Duration.ofSeconds(1));
    objects.post(FIRST, LARGE_WRITE);
    objects.runFor(Duration.ofSeconds(60));

    assertWriteIsConfirmedInOutage(FIRST);
  }

  @Test
  void storesItsImageWhileTheMemoryForWorkIsExhausted() {
    objects.post(FIRST, LARGE_WRITE);
    MemoryBudget budget = getBudget(objects.findOwner(FIRST));
    var work = new Reservation(budget, MemoryPurpose.HISTORY);
    work.resizeTo(budget.getAvailableBytes(MemoryPurpose.HISTORY));
    objects.runFor(AFTER_IDLE_TIMEOUT);
    work.release();

    assertWriteIsConfirmedInOutage(FIRST);
  }

  @Test
  void loadsWhileItsImageIsBeingWritten() {
    objects.post(FIRST, LARGE_WRITE);
    objects.findOwner(FIRST).getDirectory().getImages().maxLatencyMillis = 1000;
    objects.waitUntil(
        "the object hibernates", () -> objects.getEventCount("object_hibernated") > 0);

    assertWriteIsConfirmedInOutage(FIRST);
  }

  @Test
  void keepsOnlyTheClaimsWhoseImagesFitTheCapacity() {
    objects = startFleet(1 << 20);
    var incompressible = new byte[225_000];
    new Random(1).nextBytes(incompressible);
    List<ObjectId> ids =
        writeObjects(30, "put ballast " + Base64.getEncoder().encodeToString(incompressible));
    objects.runFor(Duration.ofSeconds(30));

    List<ObjectId> claimed =
        ids.stream().filter(id -> objects.readHead(id).owner() != null).toList();
    assertThat(claimed).hasSizeBetween(3, 12);
    claimed.forEach(this::assertWriteIsConfirmedInOutage);
  }

  @Test
  void countsEachImageAsWholeBlocks() {
    objects = startFleet(20 * 4096);
    writeObjects(200, "put a 1");
    objects.runFor(Duration.ofSeconds(30));

    assertThat(objects.fleet.getNodes())
        .allSatisfy(
            node -> assertThat(node.getDirectory().getImages().listFiles()).hasSizeBetween(1, 20));
  }

  @Test
  void releasesTheClaimOfAnImageThatAFullDiskHasDeleted() {
    objects.post(FIRST, LARGE_WRITE);
    SimulatedNode owner = objects.findOwner(FIRST);
    objects.runFor(AFTER_IDLE_TIMEOUT);
    assertThat(objects.readHead(FIRST).owner()).isNotNull();

    reportFullDisk(owner);
    objects.runFor(Duration.ofSeconds(2));

    assertThat(objects.readHead(FIRST).owner()).isNull();
  }

  @Test
  void refusesRequestsQuicklyWithoutAnImageAndKeepsItsSockets() {
    objects.post(FIRST, "fill ballast 4000000");
    SimulatedNode owner = objects.findOwner(FIRST);
    objects.runFor(AFTER_IDLE_TIMEOUT);
    TestSocket socket = openSocket(owner, FIRST);
    objects.runFor(Duration.ofSeconds(2));
    var states = new Reservation(getBudget(owner), MemoryPurpose.STATE);
    states.resizeTo(getBudget(owner).getCapacityBytes(MemoryPurpose.STATE));
    objects.runFor(Duration.ofSeconds(1));
    states.release();
    assertThat(objects.getEventCount("object_hibernated")).isEqualTo(2);
    reportFullDisk(owner);
    startOutage();

    long number = socket.startSend("put sent 1");
    List<Answer> answers = objects.submit(FIRST, "POST", "put refused 1", null, null);
    objects.runFor(Duration.ofMillis(1500));

    assertThat(answers).singleElement().matches(answer -> answer.status() == 503);
    assertThat(answers.getFirst().body()).contains("unavailable", "until the bucket works again");
    objects.setUnavailablePrefix(null);
    assertThat(socket.waitForAnswer(number)).isInstanceOf(ServerFrame.Confirm.class);
    assertThat(objects.post(FIRST, "require refused").body()).contains("missing_key");
  }

  /** The erasure of an earlier object with its name can reach the node at any time. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void evictsAnObjectThatIsWrittenDuringEachWriteOfItsImage(boolean isImageRemoved) {
    IntStream.range(0, 10).forEach(index -> objects.post(FIRST, "fill k" + index + " 4000000"));
    objects.post(FIRST, LARGE_WRITE);
    SimulatedNode owner = objects.findOwner(FIRST);
    TestSocket socket = openSocket(owner, FIRST);
    objects.runFor(Duration.ofSeconds(5));
    owner.getDirectory().getImages().maxLatencyMillis = 300;
    socket.send("put a 1");
    var states = new Reservation(getBudget(owner), MemoryPurpose.STATE);
    states.resizeTo(getBudget(owner).getAttainableBytes(MemoryPurpose.STATE) - 12_000_000);

    for (int count = 0; count < 10 && objects.getEventCount("object_hibernated") == 0; count++) {
      socket.send("put a 1");
      objects
          .world
          .getQueue()
          .runUntil(
              () -> objects.getEventCount("object_hibernated") > 0,
              Duration.ofMillis(1500).toNanos());
    }
    if (isImageRemoved) {
      sendImageRemoval(owner);
    }
    objects.runFor(Duration.ofMillis(1500));

    assertThat(objects.getEventCount("object_hibernated")).isOne();
    states.release();
    assertWriteIsConfirmedInOutage(FIRST);
  }

  private static void sendImageRemoval(SimulatedNode node) {
    NodeContext shard = node.getCore().getShard(FIRST).getContext();
    var message = new ByteWriter();
    ObjectKey.of(FIRST).write(message);
    Address target = Address.ofObject(shard.cluster().getLocalPeer(), FIRST);
    node.getLoop(FIRST)
        .runTask(() -> shard.messenger().send(target, Lane.BULK, Service.IMAGE_REMOVAL, message));
  }

  /** The node is filled faster than its disk stores the images of the evicted objects. */
  @Test
  void makesGrowthWaitForTheImagesOfEvictedObjects() {
    SimulatedNode owner = objects.findOwner(FIRST);
    var ids = new ArrayList<ObjectId>();
    for (int index = 0; ids.size() < 70; index++) {
      var id = new ObjectId("test", "other-" + index);
      if (objects.findOwner(id).equals(owner)) {
        openSocket(owner, id);
        ids.add(id);
      }
    }
    ids.subList(0, 15).forEach(id -> objects.post(id, "fill ballast 1500000"));
    objects.runFor(Duration.ofSeconds(2));
    owner.getDirectory().getImages().maxLatencyMillis = 1000;
    var states = new Reservation(getBudget(owner), MemoryPurpose.STATE);
    states.resizeTo(getBudget(owner).getAttainableBytes(MemoryPurpose.STATE) - 5_000_000);
    objects.runFor(Duration.ofMillis(500));

    // Two clients, of which one must not take all the room that the other waits for.
    var running = new ArrayList<List<Answer>>();
    var submitted = new ArrayList<List<Answer>>();
    for (ObjectId id : ids.subList(15, 70)) {
      objects.waitUntil(
          "a client is free",
          () -> running.removeIf(list -> !list.isEmpty()) || running.size() < 2);
      running.add(objects.submit(owner, id, "POST", "fill ballast 1500000", "fill", null));
      submitted.add(running.getLast());
    }
    objects.waitUntil("all are answered", () -> running.stream().noneMatch(List::isEmpty));

    assertThat(submitted.stream().map(List::getFirst))
        .filteredOn(answer -> answer.status() != 200)
        .isEmpty();
  }

  /** The log holds the memory that the states have left, as the backlog of an outage does. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void evictsIdleStatesForALoadWhileABacklogHoldsTheMemory(boolean hasSockets) {
    objects.post(FIRST, "fill ballast 3000000");
    SimulatedNode owner = objects.findOwner(FIRST);
    var others = new ArrayList<ObjectId>();
    for (int index = 0; others.size() < 12; index++) {
      var id = new ObjectId("test", "other-" + index);
      if (objects.findOwner(id).equals(owner)) {
        others.add(id);
      }
    }
    objects.runFor(AFTER_IDLE_TIMEOUT);
    for (ObjectId id : others) {
      objects.post(id, "fill ballast 1000000");
      if (hasSockets) {
        openSocket(owner, id);
      }
    }
    others.forEach(id -> objects.post(id, "put a 1"));
    startOutage();
    assertThat(objects.getEventCount("object_hibernated")).isOne();

    MemoryBudget budget = getBudget(owner);
    budget.addBytes(MemoryPurpose.LOG, budget.getAvailableBytes(MemoryPurpose.LOG));
    budget.addBytes(MemoryPurpose.LOG, budget.getLimitBytes() / 128);

    assertWriteIsConfirmedInOutage(FIRST);
    others.forEach(this::assertWriteIsConfirmedInOutage);
    assertThat(objects.getEventCount("load_exceeded_reservation")).isZero();
  }

  private void assertWriteIsConfirmedInOutage(ObjectId id) {
    objects.setUnavailablePrefix("");
    List<Answer> answers = objects.submit(id, "POST", "require ballast;put c 1", null, null);
    objects.fleet.runUntil(id + " answers", () -> !answers.isEmpty(), Duration.ofSeconds(5));

    assertThat(answers).as("the answers of %s", id).extracting(Answer::status).containsExactly(200);
  }

  /** Returns once the nodes have noticed the outage. */
  private void startOutage() {
    objects.setUnavailablePrefix("");
    objects.waitUntil(
        "the nodes have noticed the outage",
        () -> objects.fleet.getNodes().stream().allMatch(n -> n.getLogStatus().bucketFailing()));
  }

  private List<ObjectId> writeObjects(int count, String script) {
    List<ObjectId> ids =
        IntStream.range(0, count).mapToObj(index -> new ObjectId("test", "idle-" + index)).toList();
    ids.forEach(id -> objects.post(id, script));
    return ids;
  }

  private TestSocket openSocket(SimulatedNode node, ObjectId id) {
    var hello = new ClientFrame.Hello("client", "", Position.START, 0, 0, List.of());
    var socket = new TestSocket(objects, node, id, hello);
    socket.waitFor(ServerFrame.Welcome.class);
    return socket;
  }

  private static void reportFullDisk(SimulatedNode node) {
    node.getLoop(FIRST).runTask(node.getCore().getShard(FIRST).getObjectHost()::handleDiskFull);
  }

  private static MemoryBudget getBudget(SimulatedNode node) {
    return node.getCore().getContext().memory().getBudget();
  }

  private static ObjectFleet startFleet(long imageCapacityBytes) {
    var started =
        new ObjectFleet(
            1,
            ActivationConfig.create(IDLE_TIMEOUT, null, 1L << 40, imageCapacityBytes)
                .withClaimTimeout(Duration.ofHours(1)),
            ActorConfig.createDefault(),
            ObjectDefinition.of("test", ScriptedObject::new));
    started.fleet.setMemoryBudgetBytes(256 << 20);
    started.fleet.getNodes().forEach(SimulatedNode::kill);
    started.fleet.getNodes().forEach(SimulatedNode::start);
    started.waitUntilSettled();
    return started;
  }
}
