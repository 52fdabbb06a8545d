package dev.tenure.simulation.objects;

import static dev.tenure.testing.ExpectedFailure.KNOWN_BOUND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.client.protocol.SessionListener;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.simulation.fleet.SimulatedClient;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.simulation.port.FrameFaults;
import dev.tenure.testing.ExpectedFailure;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The bucket requests that it takes to find or activate an object. */
class LookupCostTest {
  private static final int OBJECT_COUNT = 200;
  private static final String FAILING_PREFIX = HistoryKeys.HEAD_PREFIX + "0";

  @Test
  void readsNoLeaseToJoinARunningObject() {
    var notes = new NoteFleet(3);
    SimulatedNode owner = notes.fleet.getNodes().getFirst();
    openSockets(notes, OBJECT_COUNT, owner::equals);
    resetCounts(notes);

    for (int index = 0; index < 40; index++) {
      connect(notes, NoteFleet.getId(index), node -> !node.equals(owner));
      notes.fleet.runFor(Duration.ofMillis(110));
    }

    assertThat(countRequests(notes, "GET leases")).isLessThan(10);
  }

  @Test
  void readsEachHeadOnlyOnTheHeirForClientsOfALostNode() {
    var notes = new NoteFleet(5);
    SimulatedNode lost = notes.fleet.getNodes().getFirst();
    List<SimulatedClient> clients = openSockets(notes, OBJECT_COUNT, lost::equals);
    lost.kill();
    notes.waitUntil("the log is closed", () -> notes.getEventCount("log_closed") > 0);
    notes.fleet.runFor(Duration.ofMillis(50));
    resetCounts(notes);

    clients.forEach(client -> client.setNodeFilter(_ -> true));
    waitUntilAttached(notes, clients);

    assertThat(notes.getEventCount("object_inherited")).isEqualTo(OBJECT_COUNT);
    assertThat(countRequests(notes, "GET heads")).isEqualTo(OBJECT_COUNT);
  }

  @Test
  void reservesMemoryInProportionToATail() {
    var notes = new NoteFleet(3);
    SimulatedNode lost = notes.fleet.getNodes().getFirst();
    int objectCount = 8;
    List<SimulatedClient> clients = openSockets(notes, objectCount, lost::equals);
    String value = "x".repeat(200_000);
    IntStream.range(0, objectCount).forEach(index -> notes.put(NoteFleet.getId(index), "b", value));
    lost.kill();
    clients.forEach(client -> client.setNodeFilter(_ -> true));
    MemoryBudget budget =
        notes
            .fleet
            .getNodes()
            .getLast()
            .getCore()
            .getShard(NoteFleet.getId(0))
            .getContext()
            .memory()
            .getBudget();
    var reservedBytes = new LongSummaryStatistics();

    notes.waitUntil(
        "the objects are inherited",
        () -> {
          reservedBytes.accept(budget.getUsedBytes(MemoryPurpose.TAIL));
          return notes.getEventCount("object_inherited") == objectCount;
        });

    assertThat(reservedBytes.getMax()).isBetween(1L, objectCount * (3L << 20));
  }

  @Test
  void fetchesATailAgainIfItsWindowCannotGrow() {
    var notes = new NoteFleet(3);
    ObjectId id = NoteFleet.getId(0);
    List<String> keys = List.of("a", "b", "c", "d", "e");
    keys.forEach(key -> notes.put(id, key, key.repeat(400_000)));
    notes.findOwner(id).kill();
    notes.submit(id, "GET", "a", "", null, _ -> {});
    List<MemoryBudget> budgets =
        notes.fleet.getReadyNodes().stream()
            .map(node -> node.getCore().getShard(id).getContext().memory().getBudget())
            .toList();
    notes.waitUntil(
        "the first window is reserved",
        () -> budgets.stream().anyMatch(budget -> budget.getUsedBytes(MemoryPurpose.TAIL) > 0));

    budgets.forEach(budget -> budget.addBytes(MemoryPurpose.TAIL, budget.getLimitBytes()));
    notes.waitUntil("the fetch restarts", () -> notes.getEventCount("tail_fetch_restarted") > 0);
    budgets.forEach(budget -> budget.addBytes(MemoryPurpose.TAIL, -budget.getLimitBytes()));

    keys.forEach(key -> assertThat(notes.get(id, key)).isEqualTo(key.repeat(400_000)));
    assertThat(notes.getEventCount("tail_window_uploaded")).isZero();
  }

  @Test
  void loadsAStateOnlyOnItsOwnDiskAfterARestartOfAllNodes() {
    var notes = new NoteFleet(4);
    List<SimulatedClient> clients = openSockets(notes, OBJECT_COUNT, _ -> true);
    clients.forEach(client -> client.setNodeFilter(_ -> false));
    notes.fleet.getNodes().forEach(SimulatedNode::kill);
    notes.fleet.getNodes().forEach(node -> node.getBucketFaults().hasS3Latency = true);
    notes.fleet.getNodes().forEach(SimulatedNode::start);
    notes.waitUntil("all nodes are ready", () -> notes.fleet.getReadyNodes().size() == 4);
    resetCounts(notes);

    clients.forEach(client -> client.setNodeFilter(_ -> true));
    waitUntilAttached(notes, clients);

    assertThat(notes.getEventCount("state_prefetched")).isLessThanOrEqualTo(OBJECT_COUNT);
    assertThat(countRequests(notes, "GET heads")).isLessThanOrEqualTo(2 * OBJECT_COUNT);
  }

  @Test
  void readsNoHeadForTheClosedSocketsOfAnotherGateway() {
    var notes = new NoteFleet(3);
    SimulatedNode lost = notes.fleet.getNodes().getFirst();
    int socketCount = 3 * OBJECT_COUNT;
    List<SimulatedClient> clients = openSockets(notes, socketCount, lost::equals);
    lost.kill();
    notes.waitUntil("the log is closed", () -> notes.getEventCount("log_closed") > 0);
    for (SimulatedNode node : notes.fleet.getNodes()) {
      node.getBucketFaults().addedOneWayNanos = Duration.ofMillis(200).toNanos();
    }
    clients.forEach(client -> client.setNodeFilter(_ -> true));
    notes.fleet.runFor(Duration.ofMillis(500));

    HostError reason = HostError.of(ErrorCode.UNAVAILABLE, "closed by the test");
    clients.forEach(client -> client.getSession().close(reason));
    notes.fleet.runFor(Duration.ofSeconds(1));

    assertThat(notes.getEventCount("activation_abandoned")).isGreaterThan(socketCount * 2 / 3);
  }

  @Test
  void createsAnObjectWithFiveRequestsBesideASlowPeer() {
    var notes = new NoteFleet(4);
    SimulatedNode creator = notes.fleet.getNodes().getFirst();
    var faults = new FrameFaults();
    faults.delayNanos = Duration.ofMillis(80).toNanos();
    notes.fleet.getNetwork().setFrameFaults(notes.fleet.getNodes().getLast().getIndex(), faults);
    resetCounts(notes);

    waitUntilAttached(
        notes,
        IntStream.range(0, OBJECT_COUNT)
            .mapToObj(index -> connect(notes, NoteFleet.getId(index), creator::equals))
            .toList());

    assertThat(countRequests(notes, "GET permits")).isZero();
    assertThat(List.of("GET heads", "GET witnesses", "LIST history", "PUT heads", "PUT witnesses"))
        .allSatisfy(kind -> assertThat(countRequests(notes, kind)).isEqualTo(OBJECT_COUNT));
  }

  @Test
  void opensAnObjectWhileTheHeadsOfOthersFail() {
    var notes = new NoteFleet(1);
    notes.fleet.getNodes().getFirst().getBucketFaults().unavailablePrefix = FAILING_PREFIX;
    listIds(true, 4).forEach(id -> connect(notes, id, _ -> true));

    for (ObjectId id : listIds(false, 10)) {
      notes.fleet.runFor(Duration.ofMillis(2300));
      assertThat(notes.get(id, "a")).isEmpty();
    }
  }

  @Test
  void refusesNoLookupWhileAllRequestsAreThrottledForUnderThreeSeconds() {
    var notes = new NoteFleet(1);
    BucketFaults faults = notes.fleet.getNodes().getFirst().getBucketFaults();
    notes.put(NoteFleet.getId(0), "a", "1");
    faults.slowDownRate = 1;
    List<SimulatedClient> clients =
        IntStream.rangeClosed(1, 20)
            .mapToObj(index -> connect(notes, NoteFleet.getId(index), _ -> true))
            .toList();

    notes.fleet.runFor(Duration.ofMillis(2500));
    faults.clear();
    waitUntilAttached(notes, clients);

    assertThat(notes.getEventCount("activation_refused_in_outage")).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"ERROR", "RESET", "WRITES"})
  void refusesALookupEarlyInAnOutageOfErrors(BucketFaults.Outage outage) {
    var notes = new NoteFleet(3);
    notes.fleet.getNodes().forEach(node -> node.getBucketFaults().outage = outage);
    var results = new ArrayList<InvocationResult.Final>();
    IntStream.range(0, 30)
        .forEach(
            index -> notes.submit(NoteFleet.getId(index), "PUT", "a", "1", null, results::add));

    notes.fleet.runFor(Duration.ofSeconds(2));

    assertThat(results).hasSize(30);
    assertThat(notes.getEventCount("activation_refused_in_outage")).isGreaterThanOrEqualTo(30);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void opensObjectsBesideManyWhoseHeadsFail(boolean areSocketsOpen) {
    var notes = new NoteFleet(1);
    notes.fleet.getNodes().getFirst().getBucketFaults().unavailablePrefix = FAILING_PREFIX;
    for (ObjectId id : listIds(true, OBJECT_COUNT)) {
      if (areSocketsOpen) {
        connect(notes, id, _ -> true);
      } else {
        notes.submit(id, "GET", "a", "", null, _ -> {});
      }
      notes.fleet.runFor(Duration.ofMillis(50));
    }
    notes.fleet.runFor(Duration.ofSeconds(40));

    for (ObjectId id : listIds(false, 10)) {
      SimulatedClient client = connect(notes, id, _ -> true);
      notes.fleet.runFor(Duration.ofSeconds(2));
      assertThat(client.getSession().isAttached()).as("whether %s is open", id).isTrue();
    }
    if (!areSocketsOpen) {
      assertThat(notes.getEventCount("activation_abandoned")).isEqualTo(OBJECT_COUNT);
    }
  }

  @Test
  void refusesNoLookupBesideObjectsWhoseClaimsFail() {
    var notes = new NoteFleet(1);
    notes.fleet.getNodes().getFirst().getBucketFaults().unwritablePrefix = FAILING_PREFIX;
    listIds(true, 100).forEach(id -> notes.submit(id, "GET", "a", "", null, _ -> {}));
    notes.fleet.runFor(Duration.ofSeconds(10));

    for (ObjectId id : listIds(false, 20)) {
      notes.fleet.runFor(Duration.ofMillis(1700));
      assertThat(notes.get(id, "a")).isEmpty();
    }
  }

  @Test
  @ExpectedFailure(message = "the objects that have opened")
  void opensObjectsBesideManyWhoseHeadsHang() {
    var notes = new NoteFleet(1);
    notes.fleet.getNodes().getFirst().getBucketFaults().hangingPrefix = FAILING_PREFIX;
    for (ObjectId id : listIds(true, 400)) {
      notes.submit(id, "GET", "a", "", null, _ -> {});
      notes.fleet.runFor(Duration.ofMillis(50));
    }
    var results = new ArrayList<InvocationResult.Final>();

    listIds(false, 20).forEach(id -> notes.submit(id, "GET", "a", "", null, results::add));
    notes.fleet.runFor(Duration.ofSeconds(2));

    List<InvocationResult.Final> earlyResults = List.copyOf(results);
    notes.fleet.getNodes().getFirst().getBucketFaults().clear();
    notes.fleet.runFor(Duration.ofSeconds(10));
    assertThat(results)
        .as(KNOWN_BOUND)
        .hasSize(20)
        .hasOnlyElementsOfType(InvocationResult.Answered.class);
    assertThat(earlyResults)
        .as("the objects that have opened")
        .hasSize(20)
        .hasOnlyElementsOfType(InvocationResult.Answered.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @ExpectedFailure(message = "the refusals")
  void refusesALookupEarlyIfTheBucketHangsOrThrottles(boolean isThrottled) {
    var notes = new NoteFleet(1);
    notes.put(NoteFleet.getId(0), "a", "1");
    BucketFaults faults = notes.fleet.getNodes().getFirst().getBucketFaults();
    faults.outage = isThrottled ? BucketFaults.Outage.NONE : BucketFaults.Outage.HANG;
    faults.slowDownRate = isThrottled ? 1 : 0;
    var results = new ArrayList<InvocationResult.Final>();

    notes.submit(NoteFleet.getId(1), "PUT", "a", "1", null, results::add);
    notes.fleet.runFor(Duration.ofSeconds(2));

    int refusalCount = results.size();
    notes.fleet.runFor(Duration.ofSeconds(8));
    assertThat(results).as(KNOWN_BOUND).hasSize(1);
    assertThat(refusalCount).as("the refusals").isOne();
  }

  /** Returns objects whose heads have, or lack, {@link #FAILING_PREFIX}. */
  private static List<ObjectId> listIds(boolean hasPrefix, int count) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(NoteFleet::getId)
        .filter(
            id -> HistoryKeys.getHeadKey(ObjectKey.of(id)).startsWith(FAILING_PREFIX) == hasPrefix)
        .limit(count)
        .toList();
  }

  @Test
  void shutsDownQuicklyWhileAFifthOfTheRequestsIsThrottled() {
    var notes = new NoteFleet(3);
    IntStream.range(0, 3000).forEach(index -> notes.put(NoteFleet.getId(index), "a", "1"));
    for (SimulatedNode node : notes.fleet.getNodes()) {
      node.getBucketFaults().hasS3Latency = true;
      node.getBucketFaults().slowDownRate = 0.2;
    }
    var isStopped = new AtomicBoolean();

    notes.fleet.getNodes().getFirst().shutDown(() -> isStopped.set(true));
    notes.fleet.runFor(Duration.ofSeconds(20));

    assertThat(isStopped).isTrue();
  }

  @Test
  void takesUnreadableHistoriesForNoOutage() {
    var notes = new NoteFleet(1);
    List<ObjectId> ids = IntStream.range(0, OBJECT_COUNT).mapToObj(NoteFleet::getId).toList();
    var value = new byte[100_000];
    new Random(1).nextBytes(value);
    ids.forEach(id -> notes.put(id, "a", HexFormat.of().formatHex(value)));
    notes.waitUntilReleased();
    SimulatedNode node = notes.fleet.getNodes().getFirst();
    node.kill();
    node.getDirectory().getImages().replaceFiles(Map.of());
    node.start();
    notes.fleet.runUntilSettled(NoteFleet.TIMEOUT);
    node.getBucketFaults().unavailablePrefix = HistoryKeys.BLOB_PREFIX;
    var results = new ArrayList<InvocationResult.Final>();

    ids.forEach(id -> notes.submit(id, "GET", "a", "", null, results::add));
    notes.fleet.runFor(Duration.ofSeconds(40));

    assertThat(results).hasSize(OBJECT_COUNT).hasOnlyElementsOfType(InvocationResult.Failed.class);
    assertThat(notes.getEventCount("activation_refused_in_outage")).isZero();
    resetCounts(notes);
    notes.fleet.runFor(Duration.ofSeconds(10));
    assertThat(countRequests(notes, "GET history")).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40})
  void createsAnObjectOnceForSocketsOnAllNodes(int frameDelayMillis) {
    var notes = new NoteFleet(12);
    var faults = new FrameFaults();
    faults.delayNanos = Duration.ofMillis(frameDelayMillis).toNanos();
    for (SimulatedNode node : notes.fleet.getNodes()) {
      node.getBucketFaults().hasS3Latency = true;
      notes.fleet.getNetwork().setFrameFaults(node.getIndex(), faults);
    }
    resetCounts(notes);

    for (int index = 0; index < 20; index++) {
      ObjectId id = NoteFleet.getId(index);
      long startNanos = notes.world.getNowNanos();
      waitUntilAttached(
          notes,
          notes.fleet.getNodes().stream().map(node -> connect(notes, id, node::equals)).toList());
      assertThat(Duration.ofNanos(notes.world.getNowNanos() - startNanos))
          .isLessThan(Duration.ofSeconds(4));
    }

    assertThat(notes.getEventCount("claim_replaced")).isZero();
  }

  /** Each object runs on the node of its socket, which has seen its write. */
  private static List<SimulatedClient> openSockets(
      NoteFleet notes, int count, Predicate<SimulatedNode> nodeFilter) {
    List<ObjectId> ids = IntStream.range(0, count).mapToObj(NoteFleet::getId).toList();
    List<SimulatedClient> clients = ids.stream().map(id -> connect(notes, id, nodeFilter)).toList();
    waitUntilAttached(notes, clients);
    ids.forEach(id -> notes.put(id, "a", "1"));
    notes.fleet.runFor(Duration.ofSeconds(1));
    return clients;
  }

  private static SimulatedClient connect(
      NoteFleet notes, ObjectId id, Predicate<SimulatedNode> nodeFilter) {
    SimulatedClient client = notes.connect(id, new SessionListener() {});
    client.setNodeFilter(nodeFilter);
    return client;
  }

  private static void waitUntilAttached(NoteFleet notes, List<SimulatedClient> clients) {
    clients.forEach(
        client -> notes.waitUntil("the socket is attached", client.getSession()::isAttached));
  }

  private static void resetCounts(NoteFleet notes) {
    notes.fleet.getNodes().forEach(node -> node.getTraffic().resetCounts());
  }

  private static long countRequests(NoteFleet notes, String kind) {
    return notes.fleet.getNodes().stream()
        .mapToLong(node -> node.getTraffic().getBucketRequestCounts().getOrDefault(kind, 0L))
        .sum();
  }
}
