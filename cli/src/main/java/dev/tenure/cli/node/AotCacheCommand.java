package dev.tenure.cli.node;

import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.Directories;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.node.common.OperatorException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/**
 * Trains the JVM's ahead-of-time cache on a short run of a local cluster. The launcher names the
 * cache file, and uses it whenever it exists. It is not part of the build, which it would make
 * several times slower; journal/startup-time.md has the gain.
 */
@Command(
    name = "aot-cache",
    description = "Creates a JVM cache in the installation, with which nodes start faster.")
public final class AotCacheCommand implements Callable<Integer> {
  @Override
  public Integer call() throws IOException {
    Path cacheFile = Path.of(System.getProperty("tenure.aotCache"));
    Path newCacheFile = Path.of(cacheFile + ".new");
    Path directory = Files.createTempDirectory("tenure-aot");
    String javaOptions = System.getenv().getOrDefault("TENURE_JAVA_OPTS", "");
    var options = new ClusterOptions(directory).setNodeCount(1).setNodeJavaOptions(javaOptions);
    Files.deleteIfExists(cacheFile);
    System.err.println("Training on a local cluster");
    try (LocalCluster cluster = LocalCluster.start(options)) {
      options.setNodeJavaOptions(javaOptions + " -XX:AOTCacheOutput=" + newCacheFile);
      LocalNode trainedNode = cluster.createNode();
      cluster.startStoppedNodes();
      String urls = trainedNode.getUrl() + "," + cluster.getNodeUrls().getFirst();
      String load = "--profile whiteboard --rate 500 --boards 60 --warm-up 1s --duration 2s";
      cluster.runCommand(("bench --url " + urls + " " + load).split(" ", -1)).requireSuccess();
      trainedNode.fetchMetrics();
      if (trainedNode.terminate() != 0 || !Files.exists(newCacheFile)) {
        throw new OperatorException("training failed:\n" + trainedNode.readLogExcerpt());
      }
    } finally {
      Directories.deleteRecursively(directory);
    }
    Files.move(newCacheFile, cacheFile, StandardCopyOption.ATOMIC_MOVE);
    System.out.println("Wrote " + cacheFile);
    return ExitCode.OK;
  }
}
