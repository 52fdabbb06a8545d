package dev.tenure.harness.measure;

import dev.tenure.api.ObjectId;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.CommandResult;
import dev.tenure.harness.cluster.Directories;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.Polling;
import java.io.IOException;
import java.net.URI;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

/**
 * Records the classes and lambdas of a start, writes, a failover, a restart, a drain and the
 * commands.
 */
@Command(
    name = "record-classes",
    hidden = true,
    description = "Runs a local cluster, and writes the list for the class archive.")
public final class RecordClassesCommand implements Callable<Integer> {
  private static final ObjectId BOARD = new ObjectId("board", "training");
  private static final String LOAD =
      "bench --profile whiteboard --rate 300 --boards 30 --random-entry --room-events --warm-up 0s --duration 4s --url ";

  @Parameters(paramLabel = "FILE")
  private Path outputFile = Path.of("");

  @Override
  public Integer call() throws IOException {
    Path directory = Files.createTempDirectory("tenure-classes-");
    String javaOptions =
        ClusterOptions.SMALL_JAVA_OPTIONS
            + " -XX:DumpLoadedClassList="
            + directory.resolve("%p.classes");
    var options =
        new ClusterOptions(directory)
            .setToolJavaOptions(javaOptions)
            // Nodes of this size warm up.
            .setNodeJavaOptions(javaOptions + " -Xmx2g -XX:ActiveProcessorCount=4")
            .addNodeArguments("--shards", "2");
    try {
      try (LocalCluster cluster = LocalCluster.start(options)) {
        exerciseCluster(cluster);
      }
      mergeLists(directory);
    } finally {
      Directories.deleteRecursively(directory);
    }
    return ExitCode.OK;
  }

  private static void exerciseCluster(LocalCluster cluster) {
    String urls =
        cluster.getNodeUrls().stream().map(URI::toString).collect(Collectors.joining(","));
    var load = startCommand(() -> cluster.runCommand((LOAD + urls).split(" ", -1)));
    cluster.sendRequest("PUT", BOARD, "/shapes/large", "x".repeat(2 << 20), "Idempotency-Key", "a");
    LocalNode owner = cluster.findOwner(BOARD);
    Polling.waitUntil(
        "the load has started",
        Duration.ofMinutes(2),
        () -> load.isDone() || owner.sumMetric("tenure_writes_total") > 10);
    owner.kill();
    cluster.sendRequest("GET", BOARD, "/shapes?at=1", "");
    LocalNode successor = cluster.findOwner(BOARD);
    var commands =
        List.of(
            load,
            startCommand(
                () -> cluster.runCommand("status", "--admin-url=" + successor.getAdminUrl())),
            startCommand(() -> cluster.runBucketCommand("verify")),
            startCommand(() -> cluster.runBucketCommand("export", "--allow-incomplete")));
    cluster.startStoppedNodes();
    commands.get(1).join();
    successor.terminate();
    commands.forEach(CompletableFuture::join);
  }

  private static CompletableFuture<CommandResult> startCommand(Supplier<CommandResult> command) {
    return CompletableFuture.supplyAsync(command, Thread::startVirtualThread);
  }

  /**
   * Omits what is valid for one process or one build only: ids, other loaders and constant pools.
   */
  private void mergeLists(Path directory) throws IOException {
    var entries = new LinkedHashSet<String>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.classes")) {
      for (Path file : files) {
        String text = Files.readString(file);
        // A killed process may leave an incomplete last line.
        text.substring(0, text.lastIndexOf('\n') + 1)
            .lines()
            .filter(line -> !line.startsWith("@cp") && !line.contains(" source: "))
            .forEach(line -> entries.add(line.replaceFirst(" id: .*", "")));
      }
    }
    Files.write(outputFile, entries);
  }
}
