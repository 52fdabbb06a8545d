package dev.tenure.e2e.stress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.e2e.gateway.RawConnection;
import dev.tenure.e2e.stress.Crowd.Behaviour;
import dev.tenure.e2e.stress.StoreUser.Operation;
import dev.tenure.harness.cluster.ApplicationJars;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.LoopbackCertificate;
import dev.tenure.harness.cluster.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs random mixes of all operations, at sizes up to their limits, on nodes with small heaps, and
 * kills an owner in every other round. From the third round on, crowds of clients join, and a node
 * may restart with a larger heap. {@code bin/memory-stress} sets the properties for a long run. An
 * even seed uses TLS.
 */
class MemoryStressTest {
  private static final long SEED = Long.getLong("tenure.stress.seed", 1);
  private static final long DURATION_SECONDS = Long.getLong("tenure.stress.seconds", 20);
  private static final long HEAP_MIB = Long.getLong("tenure.stress.heapMib", 512);

  private static final boolean USES_TLS = SEED % 2 == 0;

  private static final int LARGE_HEAP_FACTOR = 4;

  /** A short run has every behaviour at once, so it draws fewer clients of each. */
  private static final double FIRST_CROWD_SCALE = 0.1;

  private static final Duration ROUND_DURATION =
      Duration.ofSeconds(Math.min(30, DURATION_SECONDS / 2));
  private static final int LARGE_OBJECT_COUNT = 9;
  private static final int SMALL_OBJECT_COUNT = 6;

  private final SplittableRandom random = new SplittableRandom(SEED);
  private final List<StoreUser> users = new ArrayList<>();
  private final AtomicLong slowestStrokeMillis = new AtomicLong();
  private final Map<LocalNode, Long> heapMibByNode = new ConcurrentHashMap<>();

  /** The crowds and the kill of the current round that have not ended. */
  private final AtomicInteger activeFaultCount = new AtomicInteger();

  private volatile LocalNode lastLargeNode;
  private LocalCluster cluster;
  private NodeLimits limits;
  private SocketFactory sockets = SocketFactory.getDefault();

  /**
   * A session ticket takes the monitors of a session cache and of the default random generator,
   * where a steady reader would wait behind the other clients' virtual threads for seconds.
   */
  private SocketFactory steadyReaderSockets = SocketFactory.getDefault();

  @Test
  void survivesEveryLoadWithinTheLimits(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException, NoSuchAlgorithmException {
    Path jar = directory.resolve("store.jar");
    ApplicationJars.writeJar(
        jar,
        Stream.of(Store.class, Lobby.class)
            .flatMap(type -> Stream.of(type.getNestMembers()))
            .toList());
    var options =
        new ClusterOptions(directory)
            .setApplicationJar(jar)
            .addNodeArguments("--idle-timeout", "5s", "--image-capacity", "256MiB")
            // On two cores, a handler that writes 12 MiB can exceed the default.
            .addNodeArguments("--handler-timeout", "3m");
    LoopbackCertificate certificate = LoopbackCertificate.generateFiles(directory);
    SSLContext tls = RawConnection.createTrustingContext(certificate);
    if (USES_TLS) {
      options.setCertificate(certificate);
      sockets = tls.getSocketFactory();
      steadyReaderSockets =
          RawConnection.createTrustingContext(certificate, SecureRandom.getInstance("DRBG"))
              .getSocketFactory();
    }
    limits = new NodeLimits(options);
    limits.setHeapMib(HEAP_MIB);
    try (var _ = limits;
        var started = LocalCluster.start(options);
        var client = new StoreClient(started, tls, sockets)) {
      cluster = started;
      for (int index = 0; index < LARGE_OBJECT_COUNT + SMALL_OBJECT_COUNT; index++) {
        users.add(
            new StoreUser(
                client, "user" + index, random.split(), HEAP_MIB << 20, this::restoreLargeHeap));
      }
      long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(DURATION_SECONDS);
      for (int round = 0; round < 3 || System.nanoTime() - endNanos < 0; round++) {
        List<Crowd> crowds = drawCrowds(round);
        runRound(round, crowds);
        System.out.printf(
            "seed %d, round %d: slowest stroke %d ms; %s%n",
            SEED, round, slowestStrokeMillis.getAndSet(0), client.getOutcomeCounts());
        checkMemory();
        limits.checkPeakUsage();
        crowds.forEach(Crowd::close);
        if (round % 2 == 0) {
          assertThat(crowds).allMatch(crowd -> crowd.getTruncatedCount() == 0);
        }
      }
      StoreUser.runConcurrently(users.size(), index -> users.get(index).checkAndClear());
      checkNoLeak();
      assertThat(client.getOutcomeCounts()).containsKey("put ok");
    }
  }

  private void runRound(int round, List<Crowd> crowds) {
    List<Operation> mix = drawMix(round);
    long endNanos = System.nanoTime() + ROUND_DURATION.toNanos();
    LocalNode killedNode = cluster.getNodes().get(random.nextInt(cluster.getNodes().size()));
    long restartHeapMib = HEAP_MIB * (round > 1 && random.nextInt(3) == 0 ? LARGE_HEAP_FACTOR : 1);
    activeFaultCount.set(crowds.size() + round % 2);
    try {
      StoreUser.runConcurrently(
          users.size() + crowds.size() + round % 2,
          index -> {
            if (index == users.size() + crowds.size()) {
              Polling.sleep(ROUND_DURATION.dividedBy(2));
              restartNode(killedNode, restartHeapMib);
              activeFaultCount.decrementAndGet();
            } else if (index >= users.size()) {
              crowds.get(index - users.size()).runUntil(endNanos);
              activeFaultCount.decrementAndGet();
            } else {
              runUser(index, mix, new SplittableRandom(Objects.hash(SEED, round, index)), endNanos);
            }
          });
    } finally {
      System.out.printf("round %d: %s%n", round, mix);
      crowds.forEach(crowd -> System.out.println("  " + crowd));
      checkNodesRun();
    }
  }

  private void restartNode(LocalNode node, long heapMib) {
    checkNodesRun();
    node.kill();
    limits.setHeapMib(heapMib);
    heapMibByNode.put(node, heapMib);
    if (heapMib > HEAP_MIB) {
      lastLargeNode = node;
    }
    node.start();
    node.waitUntilReady();
  }

  /**
   * An object that has grown on a large heap needs one to load, and must then serve within the
   * usual timeout. The restart follows the round's crowds, whose downloads it would truncate.
   */
  private synchronized void restoreLargeHeap() {
    assertThat(lastLargeNode).as("the node on which an object outgrew the others").isNotNull();
    if (activeFaultCount.get() == 0 && Collections.max(heapMibByNode.values()) == HEAP_MIB) {
      System.out.println("an object needs a large heap: restarting " + lastLargeNode);
      restartNode(lastLargeNode, HEAP_MIB * LARGE_HEAP_FACTOR);
    }
  }

  private void runUser(int index, List<Operation> mix, SplittableRandom choices, long endNanos) {
    for (long startNanos = System.nanoTime();
        startNanos - endNanos < 0;
        startNanos = System.nanoTime()) {
      if (index < LARGE_OBJECT_COUNT) {
        users.get(index).runOperation(mix.get(choices.nextInt(mix.size())));
      } else {
        users.get(index).drawStroke();
        slowestStrokeMillis.accumulateAndGet(
            TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos), Math::max);
      }
      Polling.sleep(Duration.ofMillis(20));
    }
  }

  /** The first round fills the nodes, the second has every operation, and each other a few. */
  private List<Operation> drawMix(int round) {
    var mix = new ArrayList<>(List.of(Operation.PUT, Operation.PUT));
    for (Operation operation : Operation.values()) {
      if (round == 1 || (round > 1 && random.nextInt(4) == 0)) {
        mix.add(operation);
      }
    }
    return mix;
  }

  /** The third round has every behaviour, and each later one a few. */
  private List<Crowd> drawCrowds(int round) {
    return Stream.of(Behaviour.values())
        .filter(_ -> round == 2 || (round > 2 && random.nextInt(6) == 0))
        .map(
            behaviour ->
                new Crowd(
                    behaviour,
                    cluster.getNodes(),
                    behaviour == Behaviour.SLOW_DOWNLOADS ? steadyReaderSockets : sockets,
                    round == 2 ? FIRST_CROWD_SCALE : 1,
                    random))
        .toList();
  }

  private void checkNodesRun() {
    for (LocalNode node : cluster.getNodes()) {
      assertThat(node.isRunning())
          .as(() -> node + " has exited: " + node.readLogExcerpt())
          .isTrue();
    }
  }

  private void checkMemory() throws IOException {
    for (LocalNode node : cluster.getNodes()) {
      // Reservations that come and go cannot be compared with one collection.
      Polling.waitUntil(
          node + " runs no large handler",
          StoreClient.TIMEOUT,
          () ->
              Collections.disjoint(
                  NodeMemory.fetchReserved(node).keySet(),
                  Set.of("handler", "write", "task", "delivery")));
      NodeMemory memory = NodeMemory.measure(node);
      long heapMib = heapMibByNode.getOrDefault(node, HEAP_MIB);
      // The live heap of an idle node, and the buffers of its connections.
      long unreservedMib = 48 + heapMib / 16;
      System.out.println("  reserved " + memory.sumReserved() + " MiB: " + memory);
      assertThat(memory.liveHeap())
          .as(
              () ->
                  memory
                      + " "
                      + NodeMemory.runDiagnosticCommand(
                          node, "GC.heap_dump " + node.getDataDirectory() + ".hprof"))
          .isLessThan(memory.sumReserved() + unreservedMib);
      assertThat(memory.peakResident())
          .as("%s", memory)
          .isLessThan(NodeLimits.getProcessMib(heapMib));
    }
  }

  /** Once every object is released, only the logs hold memory. */
  private void checkNoLeak() throws IOException {
    try {
      for (LocalNode node : cluster.getNodes()) {
        Polling.waitUntil(
            node + " has released its memory",
            StoreClient.TIMEOUT,
            () -> Set.of("log").containsAll(NodeMemory.fetchReserved(node).keySet()));
      }
    } finally {
      checkMemory();
    }
  }
}
