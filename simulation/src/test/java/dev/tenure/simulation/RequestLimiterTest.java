package dev.tenure.simulation;

import static dev.tenure.testing.ExpectedFailure.KNOWN_BOUND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.bucket.Priority;
import dev.tenure.core.bucket.RequestLimiter;
import dev.tenure.core.port.Bucket;
import dev.tenure.simulation.port.BucketCapacity;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.simulation.port.BucketFaults.Outage;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.simulation.port.SimulatedBucket;
import dev.tenure.simulation.port.SimulatedProcess;
import dev.tenure.simulation.port.TrafficCounts;
import dev.tenure.simulation.port.World;
import dev.tenure.testing.ExpectedFailure;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How nodes that have only a limiter and its clients share a simulated store. */
class RequestLimiterTest {
  private static final int NODE_REQUESTS_PER_SECOND = 270;
  private static final int NODE_BYTES_PER_SECOND = 7_000_000;
  private static final int STATE_BYTES = 440_000;
  private static final String STATE_KEY = "history/state";

  private final World world = new World(1, null);
  private final BucketStore store = new BucketStore(world);
  private int writeCount;

  private final class Node {
    final BucketFaults faults = new BucketFaults();
    final TrafficCounts traffic = new TrafficCounts();
    final BucketClient client;

    Node() {
      faults.hasS3Latency = true;
      var process = new SimulatedProcess(world, "node");
      var bucket = new SimulatedBucket(world, store, process, faults, traffic);
      var limiter = new RequestLimiter(bucket, process.getMonotonicNanos());
      client =
          new BucketClient.Factory(limiter, process, world.getRandom())
              .createClient(bucket, Priority.FOREGROUND, RequestLimiter.MAX_IN_FLIGHT_COUNT);
    }

    /** Returns the number of reads that have been answered. */
    AtomicInteger startReads(Priority priority, int count, int byteCount) {
      var answerCount = new AtomicInteger();
      String key = byteCount == 0 ? "absent" : STATE_KEY;
      for (int index = 0; index < count; index++) {
        client.withPriority(priority).get(key, byteCount, _ -> answerCount.incrementAndGet());
      }
      return answerCount;
    }

    AtomicInteger startWrites(Priority priority, int count) {
      var answerCount = new AtomicInteger();
      var writer = new ConditionalWriter(client.withPriority(priority));
      for (int index = 0; index < count; index++) {
        writer.write("keys/" + writeCount++, null, new byte[1], _ -> answerCount.incrementAndGet());
      }
      return answerCount;
    }

    long countRequests() {
      return traffic.getBucketRequestCounts().values().stream().mapToLong(count -> count).sum();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, STATE_BYTES})
  void keepsTheStoreBusyAndItsQueueShort(int byteCount) {
    List<Node> nodes = startNodesOnLimitedStore(20);
    List<AtomicInteger> answerCounts =
        nodes.stream().map(node -> node.startReads(Priority.FOREGROUND, 9000, byteCount)).toList();
    runFor(Duration.ofSeconds(10));
    answerCounts.forEach(count -> count.set(0));

    runFor(Duration.ofSeconds(20));

    int nodeShare =
        20 * (byteCount == 0 ? NODE_REQUESTS_PER_SECOND : NODE_BYTES_PER_SECOND / byteCount);
    assertThat(answerCounts.stream().mapToInt(AtomicInteger::get).average().orElseThrow())
        .isGreaterThan(0.9 * nodeShare);
    assertThat(answerCounts).allMatch(count -> count.get() > nodeShare / 3);
    assertThat(measureTime(new Node().startReads(Priority.URGENT, 1, 0), 1))
        .isLessThan(Duration.ofMillis(500));
  }

  @Test
  void startsUrgentRequestsFirstAndStarvesNoClass() {
    Node node = startNodesOnLimitedStore(1).getFirst();
    AtomicInteger backgroundCount = node.startReads(Priority.BACKGROUND, 5000, 0);
    AtomicInteger foregroundCount = node.startReads(Priority.FOREGROUND, 5000, 0);

    measureTime(node.startReads(Priority.URGENT, 5000, 0), 5000);

    assertThat(foregroundCount.get()).isBetween(300, 1200);
    assertThat(backgroundCount.get()).isBetween(50, 400);
  }

  @Test
  void pacesLargeBackgroundRequestsWhileForegroundRequestsWait() {
    Node node = startNodesOnLimitedStore(1).getFirst();
    AtomicInteger foregroundCount = node.startReads(Priority.FOREGROUND, 5000, 0);
    AtomicInteger backgroundCount = node.startReads(Priority.BACKGROUND, 5000, STATE_BYTES);

    Duration duration = measureTime(foregroundCount, 4500);

    assertThat(backgroundCount.get()).isBetween(10, 2 * (int) duration.toSeconds() + 2);
  }

  @ParameterizedTest
  @EnumSource(names = {"FOREGROUND", "BACKGROUND"})
  void letsSmallRequestsPassLargeOnes(Priority priority) {
    Node node = startNodesOnLimitedStore(1).getFirst();
    node.startReads(priority, 1000, STATE_BYTES);
    runFor(Duration.ofSeconds(10));

    assertThat(measureTime(node.startReads(priority, 5, 0), 5)).isLessThan(Duration.ofSeconds(3));
  }

  @Test
  @ExpectedFailure(message = "the time of the small requests")
  void letsSmallRequestsPassABurstOfLargeOnes() {
    Node node = startNodesOnLimitedStore(1).getFirst();
    node.startReads(Priority.FOREGROUND, 1000, STATE_BYTES);
    runFor(Duration.ofMillis(100));

    // The initial window alone is 0.6 s of this store's capacity.
    assertThat(measureTime(node.startReads(Priority.FOREGROUND, 5, 0), 5))
        .as(KNOWN_BOUND)
        .isLessThan(Duration.ofSeconds(3))
        .as("the time of the small requests")
        .isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void doesNotTakeABusyStoreForASlowRoute() {
    List<Node> nodes = startNodesOnLimitedStore(10);
    nodes.forEach(node -> node.startReads(Priority.FOREGROUND, 10_000, 0));
    runFor(Duration.ofSeconds(3));

    for (int step = 0; step < 100; step++) {
      runFor(Duration.ofMillis(100));
      assertThat(nodes).allMatch(node -> node.client.isCongested() && !node.client.isRouteSlow());
    }
  }

  @Test
  void triesAnotherClientsWriteWhileOnlySomeKeysFail() {
    var node = new Node();
    node.faults.unavailablePrefix = "leases/";
    for (String key : List.of("leases/first", "leases/second")) {
      new ConditionalWriter(node.client).write(key, null, new byte[1], _ -> {});
    }
    waitUntil(node.client.getAvailability().writes::hasOutage);

    assertThat(measureTime(node.startWrites(Priority.BACKGROUND, 1), 1))
        .isLessThan(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void letsBackgroundWritesPassFailingDeletions(boolean isThrottled) {
    var node = new Node();
    if (isThrottled) {
      node.faults.unwritablePrefix = "garbage/";
    } else {
      node.faults.failingMethod = "DELETE";
    }
    var deletedCount = new AtomicInteger();
    BucketClient background = node.client.withPriority(Priority.BACKGROUND);
    for (int index = 0; index < 3000; index++) {
      background.delete("garbage/" + index, deletedCount::incrementAndGet);
      runFor(Duration.ofMillis(50));
    }

    assertThat(measureTime(node.startWrites(Priority.BACKGROUND, 100), 100))
        .isLessThan(Duration.ofSeconds(3));
    node.faults.clear();
    assertThat(measureTime(deletedCount, 3000)).isLessThan(Duration.ofSeconds(30));
    assertThat(background.hasFailures()).isFalse();
  }

  @Test
  void raisesThePriorityOfAWaitingRequest() {
    Node node = startNodesOnLimitedStore(1).getFirst();
    node.startReads(Priority.FOREGROUND, 5000, 0);
    var task = new BucketClient.Task(node.client);
    var answerCount = new AtomicInteger();
    task.getClient().get("absent", _ -> answerCount.incrementAndGet());

    task.setPriority(Priority.URGENT);

    assertThat(measureTime(answerCount, 1)).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void backgroundWorkYieldsToAnotherNode() {
    List<Node> nodes = startNodesOnLimitedStore(4);
    List<AtomicInteger> backgroundCounts =
        nodes.subList(1, 4).stream()
            .map(node -> node.startReads(Priority.BACKGROUND, 20_000, 0))
            .toList();
    runFor(Duration.ofSeconds(5));
    assertThat(backgroundCounts.stream().mapToInt(count -> count.getAndSet(0)).sum())
        .as("the background reads in 5 s of an otherwise idle store")
        .isGreaterThan(4 * 4 * NODE_REQUESTS_PER_SECOND);

    measureTime(nodes.getFirst().startReads(Priority.FOREGROUND, 10_000, 0), 10_000);

    assertThat(backgroundCounts).allMatch(count -> count.get() > 30 && count.get() < 700);
  }

  @Test
  void expeditedBackgroundWorkToleratesABusyNetwork() {
    var node = new Node();
    measureTime(node.startReads(Priority.FOREGROUND, 100, 0), 100);
    node.faults.addedOneWayNanos = Duration.ofMillis(50).toNanos();
    AtomicInteger answerCount = node.startReads(Priority.BACKGROUND, 20_000, 0);
    runFor(Duration.ofSeconds(5));
    int yieldingCount = answerCount.getAndSet(0);

    for (int second = 0; second < 5; second++) {
      node.client.expediteBackground();
      runFor(Duration.ofSeconds(1));
    }

    assertThat(answerCount.get()).isGreaterThan(Math.max(1000, 3 * yieldingCount));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 150})
  void doesNotThrottleAnIdleOrDistantStore(int oneWayMillis) {
    var node = new Node();
    node.faults.addedOneWayNanos = Duration.ofMillis(oneWayMillis).toNanos();
    store.put(STATE_KEY, null, new byte[2 << 20]);
    Duration roundTrip = Duration.ofMillis(2 * oneWayMillis + 50);

    // The bound on the count of requests alone takes 10 round trips.
    assertThat(measureTime(node.startReads(Priority.FOREGROUND, 3200, 0), 3100))
        .isLessThan(roundTrip.multipliedBy(13));
    runFor(Duration.ofSeconds(5));
    assertThat(measureTime(node.startReads(Priority.FOREGROUND, 30, 2 << 20), 24))
        .isLessThan(roundTrip);
  }

  @ParameterizedTest
  @ValueSource(ints = {125, 250})
  void regainsItsConcurrencyAfterTheStoreHasBecomeSlower(int oneWayMillis) {
    var node = new Node();
    measureTime(node.startReads(Priority.FOREGROUND, 100, 0), 100);
    node.faults.addedOneWayNanos = Duration.ofMillis(oneWayMillis).toNanos();
    AtomicInteger answerCount = node.startReads(Priority.FOREGROUND, 20_000, 0);
    runFor(Duration.ofSeconds(10));
    answerCount.set(0);

    runFor(Duration.ofSeconds(5));

    assertThat(answerCount.get()).isGreaterThan(7 * RequestLimiter.MAX_IN_FLIGHT_COUNT);

    assertThat(node.client.getAvailability().reads.hasOutage()).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"ERROR", "HANG", "RESET"})
  void sendsFewRequestsInAnOutageAndNoticesItsEnd(Outage outage) {
    var node = new Node();
    node.faults.outage = outage;
    AtomicInteger readCount = node.startReads(Priority.FOREGROUND, 1000, 0);
    AtomicInteger storedCount = node.startWrites(Priority.FOREGROUND, 1000);
    runFor(Duration.ofSeconds(15));
    node.traffic.resetCounts();

    runFor(Duration.ofSeconds(20));

    assertThat(node.countRequests()).isLessThanOrEqualTo(20 * 5);
    assertThat(node.client.getAvailability().writes.hasOutage()).isTrue();
    node.faults.clear();
    assertThat(measureTime(storedCount, 10).plus(measureTime(readCount, 10)))
        .isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void noticesTheEndOfAnOutageWithOnlyLargeWrites() {
    var node = new Node();
    node.faults.outage = Outage.ERROR;
    var storedCount = new AtomicInteger();
    for (String key : List.of("keys/first", "keys/second")) {
      new ConditionalWriter(node.client)
          .write(key, null, new byte[6 << 20], _ -> storedCount.incrementAndGet());
    }
    runFor(Duration.ofSeconds(3));

    node.faults.clear();

    assertThat(measureTime(storedCount, 2)).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void readsInAnOutageOfWritesAndEndsItWithOnlyBackgroundWork() {
    var node = new Node();
    node.faults.outage = Outage.WRITES;
    AtomicInteger storedCount = node.startWrites(Priority.BACKGROUND, 1000);
    waitUntil(node.client.getAvailability().writes::hasOutage);

    assertThat(measureTime(node.startReads(Priority.BACKGROUND, 100, 0), 100))
        .isLessThan(Duration.ofSeconds(2));
    node.faults.clear();
    assertThat(measureTime(storedCount, 1)).isLessThan(Duration.ofSeconds(5));
  }

  @Test
  void takesNeitherThrottlingNorOneFailingKeyForAnOutage() {
    var throttled = new Node();
    throttled.faults.slowDownRate = 0.5;
    AtomicInteger storedCount = throttled.startWrites(Priority.FOREGROUND, 1000);
    var other = new Node();
    other.faults.unavailablePrefix = "absent";
    other.startReads(Priority.FOREGROUND, 1, 0);

    waitUntil(
        () -> {
          assertThat(throttled.client.getAvailability().writes.hasOutage()).isFalse();
          assertThat(other.client.getAvailability().reads.hasOutage()).isFalse();
          return storedCount.get() >= 900;
        });
  }

  @Test
  void keepsItsWindowIfAFixedShareIsThrottled() {
    var node = new Node();
    node.faults.slowDownRate = 0.2;
    AtomicInteger storedCount = node.startWrites(Priority.FOREGROUND, 20_000);
    runFor(Duration.ofSeconds(10));
    storedCount.set(0);

    runFor(Duration.ofSeconds(20));

    assertThat(storedCount.get()).isGreaterThan(4000);
  }

  @Test
  void readsNothingBackAfterAHedgeHasSucceeded() {
    var node = new Node();
    node.faults.hasS3Latency = false;
    node.faults.addedOneWayNanos = Duration.ofMillis(500).toNanos();
    AtomicInteger storedCount = node.startWrites(Priority.FOREGROUND, 1);
    node.faults.addedOneWayNanos = 0;

    runFor(Duration.ofSeconds(5));

    assertThat(storedCount).hasValue(1);
    assertThat(node.traffic.getBucketRequestCounts()).containsOnlyKeys("PUT keys");
  }

  @Test
  void runsALongChainOfRequestsThatAreAnsweredWithinTheCall() {
    var bucket =
        (Bucket)
            Proxy.newProxyInstance(
                Bucket.class.getClassLoader(),
                new Class<?>[] {Bucket.class},
                (_, method, arguments) ->
                    method.isDefault()
                        ? Bucket.REQUEST_EQUIVALENT_BYTES
                        : answerAbsent(arguments[1]));
    var process = new SimulatedProcess(world, "command");
    var client =
        new BucketClient(bucket, process, world.getRandom(), 8, BucketClient.Urgency.BACKGROUND);
    var answerCount = new AtomicInteger();

    readInSequence(client, answerCount, 20_000);

    waitUntil(() -> answerCount.get() == 20_000);
  }

  private static void readInSequence(BucketClient client, AtomicInteger answerCount, int count) {
    client.get(
        "absent",
        _ -> {
          if (answerCount.incrementAndGet() < count) {
            readInSequence(client, answerCount, count);
          }
        });
  }

  @SuppressWarnings("unchecked")
  private static int answerAbsent(Object callback) {
    ((Consumer<Bucket.GetResult>) callback).accept(new Bucket.Absent());
    return 0;
  }

  private List<Node> startNodesOnLimitedStore(int nodeCount) {
    store.put(STATE_KEY, null, new byte[STATE_BYTES]);
    List<Node> nodes = IntStream.range(0, nodeCount).mapToObj(_ -> new Node()).toList();
    var answerCounts = new ArrayList<AtomicInteger>();
    nodes.forEach(node -> answerCounts.add(node.startReads(Priority.FOREGROUND, 10, 0)));
    waitUntil(() -> answerCounts.stream().allMatch(count -> count.get() == 10));
    int requestRate = nodeCount * NODE_REQUESTS_PER_SECOND;
    store.setCapacity(
        new BucketCapacity(
            world, requestRate, requestRate / 4.0, (double) nodeCount * NODE_BYTES_PER_SECOND));
    return nodes;
  }

  private Duration measureTime(AtomicInteger answerCount, int expectedCount) {
    long startNanos = world.getNowNanos();
    waitUntil(() -> answerCount.get() >= expectedCount);
    return Duration.ofNanos(world.getNowNanos() - startNanos);
  }

  private void waitUntil(BooleanSupplier condition) {
    world.getQueue().runUntil(condition, Duration.ofMinutes(5).toNanos());
    assertThat(condition.getAsBoolean()).isTrue();
  }

  private void runFor(Duration duration) {
    world.getQueue().runUntil(() -> false, duration.toNanos());
  }
}
