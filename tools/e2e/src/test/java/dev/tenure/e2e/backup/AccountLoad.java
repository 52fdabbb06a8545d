package dev.tenure.e2e.backup;

import dev.tenure.api.Position;
import dev.tenure.harness.cluster.ApplicationJars;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.LoopbackHttp;
import dev.tenure.harness.cluster.Polling;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BinaryOperator;

/**
 * Makes {@link Account}s pass coins in the background, and records the confirmed positions.
 *
 * <p>Thread: any.
 */
final class AccountLoad implements AutoCloseable {
  static final int ACCOUNT_COUNT = 60;
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static final int WRITER_COUNT = 4;

  private final Map<Integer, Position> confirmedPositions = new ConcurrentHashMap<>();
  private final AtomicLong confirmedCount = new AtomicLong();
  private final ExecutorService background = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Future<?>> loops = new CopyOnWriteArrayList<>();
  private volatile boolean isRunning = true;

  AccountLoad(LocalNode gateway, long seed) {
    for (int index = 0; index < WRITER_COUNT; index++) {
      var random = new Random(seed + index);
      repeatInBackground(() -> transferCoin(gateway, random));
    }
  }

  /** Returns options under which most accounts are released and claimed again and again. */
  static ClusterOptions createClusterOptions(Path directory) throws IOException {
    Path jar = directory.resolve("account.jar");
    ApplicationJars.writeJar(jar, List.of(Account.class));
    return new ClusterOptions(directory)
        .setApplicationJar(jar)
        .addNodeArguments("--idle-timeout", "1s", "--lease-duration", "5s");
  }

  static URI getAccountUri(LocalNode node, int index) {
    return node.getUrl().resolve("/objects/account/" + index);
  }

  static Position getPosition(HttpResponse<String> response) {
    return Position.parse(response.headers().firstValue("Tenure-Position").orElseThrow());
  }

  /** Returns the last confirmed write of each account. */
  Map<Integer, Position> getConfirmedPositions() {
    return Map.copyOf(confirmedPositions);
  }

  void repeatInBackground(Runnable task) {
    loops.add(
        background.submit(
            () -> {
              while (isRunning) {
                task.run();
              }
            }));
  }

  void waitForWrites(int count) {
    long expectedCount = confirmedCount.get() + count;
    Polling.waitUntil(
        count + " more writes are confirmed", TIMEOUT, () -> confirmedCount.get() >= expectedCount);
  }

  /** Ends the tasks, and throws if one has failed. */
  void stop() {
    isRunning = false;
    background.close();
    for (Future<?> loop : loops) {
      if (loop.state() == Future.State.FAILED) {
        throw new AssertionError("a background task failed", loop.exceptionNow());
      }
    }
  }

  @Override
  public void close() {
    stop();
  }

  private void transferCoin(LocalNode gateway, Random random) {
    int sender = (int) (Math.pow(random.nextDouble(), 4) * ACCOUNT_COUNT);
    int receiver = (int) (Math.pow(random.nextDouble(), 4) * ACCOUNT_COUNT);
    HttpResponse<String> response =
        LoopbackHttp.send("POST", getAccountUri(gateway, sender), String.valueOf(receiver));
    if (response.statusCode() == 200) {
      confirmedPositions.merge(
          sender,
          getPosition(response),
          BinaryOperator.maxBy(Comparator.comparingLong(Position::sequence)));
      confirmedCount.incrementAndGet();
    }
    LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
  }
}
