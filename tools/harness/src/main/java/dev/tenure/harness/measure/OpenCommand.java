package dev.tenure.harness.measure;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.client.ObjectConnection;
import dev.tenure.client.ObjectListener;
import dev.tenure.client.TenureClient;
import dev.tenure.harness.BoardMessages;
import dev.tenure.harness.cluster.BenchClusterOptions;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.Directories;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.Polling;
import dev.tenure.wire.ServerFrame;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tenure bench-open}. */
@Command(
    name = "bench-open",
    description = "Starts a local cluster, and times the opening of boards that are not in memory.")
public final class OpenCommand implements Callable<Integer> {
  private static final int SHAPE_BYTES = 1000;
  private static final int MAX_PENDING_WRITES = 2000;

  /** Nanoseconds until the object has answered, and until its whole state has arrived. */
  private record Timings(Histogram opened, Histogram synced) {}

  @Option(names = "--shapes", description = "Shapes of 1 kB on each board. Default: 1000.")
  private int shapeCount = 1000;

  @Option(
      names = "--boards",
      description = "Timed openings, after a quarter as many untimed ones. Default: 200.")
  private int boardCount = 200;

  @Option(
      names = "--warm",
      description = "Reopen boards that have left memory. Default: only the bucket has them.")
  private boolean isWarm;

  @Mixin private final BenchClusterOptions clusterOptions = new BenchClusterOptions();

  @Override
  public Integer call() throws IOException {
    if (shapeCount < 1 || boardCount < 1) {
      throw new IllegalArgumentException("--shapes and --boards must be at least 1");
    }
    int firstIndex = -Math.ceilDiv(boardCount, 4);
    Path directory = clusterOptions.createRunDirectory();
    var options = new ClusterOptions(directory);
    if (isWarm) {
      options.addNodeArguments("--idle-timeout", "2s", "--claim-timeout", "1h");
    }
    var timings = new Timings(new Histogram(3), new Histogram(3));
    try (LocalCluster cluster = clusterOptions.startCluster(options);
        TenureClient client = TenureClient.builder(cluster.getNodeUrls()).build()) {
      IntStream.range(firstIndex, boardCount).forEach(index -> fillBoard(client, index));
      if (isWarm) {
        waitForImages(cluster, boardCount - firstIndex);
      } else {
        cluster.getNodes().forEach(LocalNode::terminate);
        cluster.getNodes().forEach(LocalNode::wipeDisk);
        cluster.startStoppedNodes();
        clusterOptions.prepareCluster(cluster);
      }
      IntStream.range(firstIndex, 0).forEach(index -> openBoard(client, index, timings));
      timings.opened.reset();
      timings.synced.reset();
      IntStream.range(0, boardCount).forEach(index -> openBoard(client, index, timings));
    }
    System.out.printf(
        "%d %s openings of %d kB, p50/p99/max: open after %s, whole state after %s%n",
        boardCount,
        isWarm ? "warm" : "cold",
        shapeCount,
        formatMillis(timings.opened),
        formatMillis(timings.synced));
    Directories.deleteRecursively(directory);
    return 0;
  }

  private static String formatMillis(Histogram nanos) {
    return "%.1f/%.1f/%.1f ms"
        .formatted(
            nanos.getValueAtPercentile(50) / 1e6,
            nanos.getValueAtPercentile(99) / 1e6,
            nanos.getMaxValue() / 1e6);
  }

  private static void waitForImages(LocalCluster cluster, int count) {
    Polling.waitUntil(
        count + " boards have left memory",
        Duration.ofMinutes(5),
        () ->
            sumMetric(cluster, "tenure_events_total{event=\"object_hibernated\"") >= count
                && sumMetric(cluster, "tenure_memory_reserved_bytes{purpose=\"image\"") == 0);
  }

  private static double sumMetric(LocalCluster cluster, String prefix) {
    return cluster.getNodes().stream().mapToDouble(node -> node.sumMetric(prefix)).sum();
  }

  private void fillBoard(TenureClient client, int boardIndex) {
    try (ObjectConnection connection =
        client.connect(
            createBoardId(boardIndex),
            BoardMessages.WITHOUT_SUBSCRIPTION,
            new ObjectListener() {})) {
      var random = new SplittableRandom(boardIndex);
      var pending = new ArrayDeque<CompletableFuture<?>>();
      for (int index = 0; index < shapeCount; index++) {
        pending.add(
            connection.send(
                BoardMessages.encode(
                    BoardMessages.PUT_SHAPE, Integer.toString(index), drawShape(random))));
        if (pending.size() == MAX_PENDING_WRITES) {
          pending.remove().join();
        }
      }
      pending.forEach(CompletableFuture::join);
    }
  }

  /** Times one opening, and then checks the state. */
  private void openBoard(TenureClient client, int boardIndex, Timings timings) {
    var openedNanos = new AtomicLong();
    var syncedNanos = new AtomicLong();
    var listener =
        new ObjectListener() {
          @Override
          public void onAttached(ServerFrame.Welcome welcome) {
            openedNanos.compareAndSet(0, System.nanoTime());
          }

          @Override
          public void onSynced(String prefix, Position position) {
            if (prefix.equals(BoardMessages.SHAPE_PREFIX)) {
              syncedNanos.compareAndSet(0, System.nanoTime());
            }
          }
        };
    long startNanos = System.nanoTime();
    try (ObjectConnection connection = client.connect(createBoardId(boardIndex), "", listener)) {
      Polling.waitUntil(
          "board " + boardIndex + " is synced",
          Duration.ofMinutes(1),
          () -> syncedNanos.get() != 0);
      Map<String, byte[]> shapes =
          connection.readMirror(BoardMessages.SHAPE_PREFIX).join().entries();
      var random = new SplittableRandom(boardIndex);
      for (int index = 0; index < Math.max(shapeCount, shapes.size()); index++) {
        if (!Arrays.equals(shapes.get(BoardMessages.SHAPE_PREFIX + index), drawShape(random))) {
          throw new IllegalStateException(
              "shape %d of board %d differs from the confirmed write".formatted(index, boardIndex));
        }
      }
    }
    timings.opened.recordValue(openedNanos.get() - startNanos);
    timings.synced.recordValue(syncedNanos.get() - startNanos);
  }

  private static ObjectId createBoardId(int boardIndex) {
    return new ObjectId(BoardMessages.TYPE, "cold" + boardIndex);
  }

  /** Half of a shape is incompressible, as in the other benchmarks. */
  private static byte[] drawShape(SplittableRandom random) {
    byte[] randomHalf = new byte[SHAPE_BYTES / 2];
    random.nextBytes(randomHalf);
    return Arrays.copyOf(randomHalf, SHAPE_BYTES);
  }
}
