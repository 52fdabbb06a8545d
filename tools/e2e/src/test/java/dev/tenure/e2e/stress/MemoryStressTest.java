package dev.tenure.e2e.stress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.e2e.stress.StoreUser.Operation;
import dev.tenure.harness.cluster.ApplicationJars;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs random mixes of all operations, at sizes up to their limits, on nodes with small heaps, and
 * kills an owner in every other round. {@code bin/memory-stress} sets the properties for a long
 * run.
 */
class MemoryStressTest {
  private static final long SEED = Long.getLong("tenure.stress.seed", 1);
  private static final long DURATION_SECONDS = Long.getLong("tenure.stress.seconds", 20);
  private static final long HEAP_MIB = Long.getLong("tenure.stress.heapMib", 512);

  /** The launcher gives the heap 60% of a machine, and the JVM needs a fixed part as well. */
  private static final long PROCESS_MIB = HEAP_MIB * 5 / 3 + 192;

  /** The live heap of an idle node, and the buffers of its connections. */
  private static final long UNRESERVED_MIB = 48 + HEAP_MIB / 16;

  private static final Duration ROUND_DURATION =
      Duration.ofSeconds(Math.min(30, DURATION_SECONDS / 2));
  private static final int LARGE_OBJECT_COUNT = 9;
  private static final int SMALL_OBJECT_COUNT = 6;

  private final SplittableRandom random = new SplittableRandom(SEED);
  private final List<StoreUser> users = new ArrayList<>();
  private final AtomicLong slowestStrokeMillis = new AtomicLong();
  private LocalCluster cluster;

  @Test
  void survivesEveryLoadWithinTheLimits(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException {
    Path jar = directory.resolve("store.jar");
    ApplicationJars.writeJar(jar, List.of(Store.class.getNestMembers()));
    var options =
        new ClusterOptions(directory)
            .setApplicationJar(jar)
            .setNodeJavaOptions(
                "-Xmx%dm -Dtenure.processMemoryBytes=%d -XX:ActiveProcessorCount=4"
                        .formatted(HEAP_MIB, (long) PROCESS_MIB << 20)
                    + " -XX:+HeapDumpOnOutOfMemoryError -XX:HeapDumpPath="
                    + directory)
            .addNodeArguments("--idle-timeout", "5s", "--image-capacity", "256MiB")
            // On two cores, a handler that writes 12 MiB can exceed the default.
            .addNodeArguments("--handler-timeout", "3m");
    try (var started = LocalCluster.start(options);
        var client = new StoreClient(started)) {
      cluster = started;
      for (int index = 0; index < LARGE_OBJECT_COUNT + SMALL_OBJECT_COUNT; index++) {
        users.add(new StoreUser(client, "user" + index, random.split(), HEAP_MIB << 20));
      }
      long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(DURATION_SECONDS);
      for (int round = 0; round < 2 || System.nanoTime() - endNanos < 0; round++) {
        runRound(round);
        System.out.printf(
            "seed %d, round %d: slowest stroke %d ms; %s%n",
            SEED, round, slowestStrokeMillis.getAndSet(0), client.getOutcomeCounts());
        checkMemory();
      }
      StoreUser.runConcurrently(users.size(), index -> users.get(index).checkAndClear());
      checkNoLeak();
      assertThat(client.getOutcomeCounts()).containsKey("put ok");
    }
  }

  private void runRound(int round) {
    List<Operation> mix = drawMix(round);
    long endNanos = System.nanoTime() + ROUND_DURATION.toNanos();
    LocalNode killedNode = cluster.getNodes().get(random.nextInt(cluster.getNodes().size()));
    try {
      StoreUser.runConcurrently(
          users.size() + round % 2,
          index -> {
            if (index == users.size()) {
              Polling.sleep(ROUND_DURATION.dividedBy(2));
              checkNodesRun();
              killedNode.kill();
              killedNode.start();
              killedNode.waitUntilReady();
            } else {
              runUser(index, mix, new SplittableRandom(Objects.hash(SEED, round, index)), endNanos);
            }
          });
    } finally {
      checkNodesRun();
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
                  NodeMemory.fetchReserved(node).keySet(), Set.of("handler", "write", "task")));
      NodeMemory memory = NodeMemory.measure(node);
      System.out.println("  reserved " + memory.sumReserved() + " MiB: " + memory);
      assertThat(memory.liveHeap())
          .as(
              () ->
                  memory
                      + " "
                      + NodeMemory.runDiagnosticCommand(
                          node, "GC.heap_dump " + node.getDataDirectory() + ".hprof"))
          .isLessThan(memory.sumReserved() + UNRESERVED_MIB);
      assertThat(memory.peakResident()).as("%s", memory).isLessThan(PROCESS_MIB);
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
