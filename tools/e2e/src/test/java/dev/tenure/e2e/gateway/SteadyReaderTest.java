package dev.tenure.e2e.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.Polling;
import dev.tenure.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.SocketFactory;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A client reads steadily, but too little to make the node's socket writable within a timeout. */
@Tag("long")
@EnabledOnOs(OS.LINUX)
final class SteadyReaderTest {
  private static final int BODY_BYTES = 500_000;
  private static final int STEP_BYTES = 200;
  private static final int STEP_COUNT = 200;

  @Test
  void dropsOnlyTheClientThatReadsNothing(@TempDir Path directory) throws IOException {
    try (var cluster = startCluster(directory);
        RawConnection _ = startDownload(cluster, 4096);
        RawConnection steady = startDownload(cluster, 4096)) {
      LocalNode node = cluster.getNodes().getFirst();

      readSlowly(steady);
      steady.skipBytes(BODY_BYTES - STEP_COUNT * STEP_BYTES);

      Polling.waitUntil(
          "only the stalled client is dropped",
          Duration.ofSeconds(60),
          () -> node.sumMetric("tenure_client_slow_readers") == 1);
    }
  }

  @Test
  @ExpectedFailure(message = "the steady download")
  void keepsAReaderWithALargeReceiveBuffer(@TempDir Path directory) throws IOException {
    try (var cluster = startCluster(directory);
        RawConnection steady = startDownload(cluster, 64 << 10)) {
      assertThatCode(
              () -> {
                readSlowly(steady);
                steady.skipBytes(BODY_BYTES - STEP_COUNT * STEP_BYTES);
              })
          .as("the steady download")
          .doesNotThrowAnyException();
    }
  }

  @Test
  void dropsReadersBelowTheMinimumRateWhileResponsesWait(@TempDir Path directory)
      throws IOException {
    var options =
        new ClusterOptions(directory)
            .setNodeCount(1)
            .setApplicationJar(EchoApplication.writeJar(directory))
            .setNodeJavaOptions("-Xmx256m -XX:ActiveProcessorCount=2");
    try (var clients = Executors.newVirtualThreadPerTaskExecutor();
        var cluster = LocalCluster.start(options)) {
      LocalNode node = cluster.getNodes().getFirst();
      var servedCount = new AtomicInteger();
      var refusalCount = new AtomicInteger();
      int clientCount = 18;
      for (int index = 0; index < clientCount; index++) {
        var _ =
            clients.submit(
                () -> {
                  while (!tryDownloadSlowly(node, servedCount)) {
                    refusalCount.incrementAndGet();
                  }
                  return null;
                });
      }

      Polling.waitUntil(
          "every download has started",
          Duration.ofMinutes(2),
          () -> servedCount.get() == clientCount);
      assertThat(refusalCount).as("responses that waited for the slow ones").hasPositiveValue();
    }
  }

  /** Reads a response of 4 MB at 2 KB/s. Returns false if it is refused. */
  private static boolean tryDownloadSlowly(LocalNode node, AtomicInteger servedCount)
      throws IOException {
    try (var connection = RawConnection.connect(node, SocketFactory.getDefault(), 4096)) {
      connection.writeRequest("POST /objects/echo/steady", "x".repeat(4_000_000));
      if (connection.readReplyHead().status() != 200) {
        return false;
      }
      servedCount.incrementAndGet();
      while (node.isRunning()) {
        connection.skipBytes(STEP_BYTES);
        Polling.sleep(Duration.ofMillis(100));
      }
      return true;
    }
  }

  private static LocalCluster startCluster(Path directory) throws IOException {
    return LocalCluster.start(
        new ClusterOptions(directory)
            .setNodeCount(1)
            .setApplicationJar(EchoApplication.writeJar(directory))
            .addNodeArguments("--slow-reader-timeout", "10s"));
  }

  private static void readSlowly(RawConnection connection) throws IOException {
    for (int step = 0; step < STEP_COUNT; step++) {
      connection.skipBytes(STEP_BYTES);
      Polling.sleep(Duration.ofMillis(100));
    }
  }

  private static RawConnection startDownload(LocalCluster cluster, int receiveBufferBytes)
      throws IOException {
    RawConnection connection =
        RawConnection.connect(
            cluster.getNodes().getFirst(), SocketFactory.getDefault(), receiveBufferBytes);
    connection.writeRequest("POST /objects/echo/steady", "x".repeat(BODY_BYTES));
    assertThat(connection.readReplyHead().status()).isEqualTo(200);
    return connection;
  }
}
