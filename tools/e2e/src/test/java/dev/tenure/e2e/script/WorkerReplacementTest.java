package dev.tenure.e2e.script;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.LoopbackHttp;
import dev.tenure.harness.cluster.Polling;
import dev.tenure.node.disk.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node's only worker, through the faults that the worker cannot handle itself. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WorkerReplacementTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Path ROOT = Path.of(System.getProperty("tenure.root"));

  @TempDir private static Path directory;
  private static LocalCluster cluster;
  private static LocalNode node;

  @BeforeAll
  static void startCluster() {
    Path bundle = directory.resolve("app.zip");
    cluster =
        LocalCluster.start(
            new ClusterOptions(directory)
                .setNodeCount(0)
                .setApplicationJar(bundle)
                .addNodeArguments("--shards=1", "--handler-timeout=3s"));
    String project = ROOT.resolve("typescript/test/failures").toString();
    cluster.runCommand("build", project, "--output=" + bundle).requireSuccess();
    node = cluster.createNode();
    cluster.startStoppedNodes();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void replacesAStoppedWorker() throws IOException, InterruptedException {
    assertThat(sendCommand("stopped", "increment")).isEqualTo("1");
    ProcessHandle worker = getWorker();

    try {
      assertThat(
              new ProcessBuilder("kill", "-STOP", String.valueOf(worker.pid())).start().waitFor())
          .isZero();
      Polling.waitUntil("the worker is killed", TIMEOUT, () -> !worker.isAlive());
    } finally {
      worker.destroyForcibly();
    }

    waitUntilCountIsOne("stopped");
  }

  @Test
  void writesDeletedCodeAgain() throws IOException {
    assertThat(sendCommand("deleted", "increment")).isEqualTo("1");
    ProcessHandle worker = getWorker();

    FileOperations.deleteRecursively(node.getDataDirectory().resolve("script"));
    worker.destroyForcibly();
    worker.onExit().join();

    waitUntilCountIsOne("deleted");
  }

  /** A start that writes no code needs no free disk space for it. */
  @Test
  void keepsItsCodeThroughARestart() throws IOException {
    FileTime oldTime = FileTime.fromMillis(1_000_000);
    node.kill();
    Files.setLastModifiedTime(findWorkerFile(), oldTime);

    cluster.startStoppedNodes();

    assertThat(sendCommand("restarted", "increment")).isEqualTo("1");
    assertThat(Files.getLastModifiedTime(findWorkerFile())).isEqualTo(oldTime);
  }

  @Test
  void systemdUnitLeavesTheWorkersToTheNode() throws IOException {
    assertThat(Files.readAllLines(ROOT.resolve("deploy/systemd/tenure.service")))
        .contains("KillMode=mixed", "OOMPolicy=continue");
  }

  private static Path findWorkerFile() throws IOException {
    try (var files = Files.walk(node.getDataDirectory().resolve("script"))) {
      return files.filter(file -> file.endsWith("worker.mjs")).findFirst().orElseThrow();
    }
  }

  private static ProcessHandle getWorker() {
    return ScriptObjectTest.listWorkers(node).getFirst();
  }

  private static void waitUntilCountIsOne(String name) {
    Polling.waitUntil(name + " answers", TIMEOUT, () -> sendCommand(name, "read").equals("1"));
  }

  private static String sendCommand(String name, String command) {
    return LoopbackHttp.send("POST", node.getUrl().resolve("/objects/counter/" + name), command)
        .body();
  }
}
