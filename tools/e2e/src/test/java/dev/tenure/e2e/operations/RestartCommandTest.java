package dev.tenure.e2e.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.CommandResult;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code tenure restart} on two zones of two nodes. The test is their service manager. */
@Tag("long")
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RestartCommandTest {
  private LocalCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path directory) {
    cluster = LocalCluster.start(new ClusterOptions(directory).setNodeCount(0));
    for (String zone : List.of("a", "a", "b", "b")) {
      cluster.createNode().setExtraArguments("--zone", zone);
    }
    cluster.startStoppedNodes();
    cluster.waitUntilHealthy();
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void stopsAZoneOnlyAfterThePreviousOneIsReady(@TempDir Path directory) throws IOException {
    List<LocalNode> nodes = cluster.getNodes();
    for (LocalNode node : nodes) {
      Files.writeString(directory.resolve(node.getName()), Long.toString(node.getPid()));
    }
    CompletableFuture<CommandResult> result =
        CompletableFuture.supplyAsync(
            () -> runRestart("--", "sh", "-c", "kill $(cat \"$0\")", directory + "/{name}"),
            Thread::startVirtualThread);

    for (List<LocalNode> zone : List.of(nodes.subList(0, 2), nodes.subList(2, 4))) {
      Polling.waitUntil(
          zone + " have stopped",
          Duration.ofMinutes(3),
          () -> result.isDone() || zone.stream().noneMatch(LocalNode::isRunning));
      assertThat(result).isNotDone();
      assertThat(zone).allMatch(node -> node.waitForExit() == 0);
      assertThat(nodes).filteredOn(node -> !zone.contains(node)).allMatch(LocalNode::isReady);
      cluster.startStoppedNodes();
    }

    assertThat(result.join().requireSuccess().output())
        .contains("Restarted %s, %s".formatted(nodes.get(2).getName(), nodes.get(3).getName()));
  }

  @Test
  void startsNoFurtherBatchAfterAFailedCommand(@TempDir Path directory) {
    CommandResult result =
        runRestart("--", "sh", "-c", "touch \"$0\"; exit 7", directory + "/{name}");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("exited with 7");
    assertThat(directory.toFile().list()).hasSize(2);
  }

  @Test
  void dryRunPrintsOneLineForEachBatch() {
    CommandResult result = runRestart("--dry-run", "--", "false", "{name}").requireSuccess();

    assertThat(result.output().lines())
        .hasSize(2)
        .allMatch(line -> line.startsWith("Would restart"));
  }

  @Test
  void failsIfTheCommandRestartsNothing() {
    cluster
        .runCommand("wait", "--admin-url", cluster.getNodes().getFirst().getAdminUrl().toString())
        .requireSuccess();

    CommandResult result = runRestart("--timeout=5s", "--", "true", "{name}");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("has not started again");
  }

  private CommandResult runRestart(String... arguments) {
    String adminUrl = cluster.getNodes().getFirst().getAdminUrl().toString();
    var command = new ArrayList<>(List.of("restart", "--admin-url", adminUrl, "--batch-size=2"));
    command.addAll(List.of(arguments));
    return cluster.runCommand(command.toArray(String[]::new));
  }
}
