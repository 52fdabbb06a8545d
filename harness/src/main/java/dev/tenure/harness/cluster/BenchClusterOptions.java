package dev.tenure.harness.cluster;

import java.util.List;
import picocli.CommandLine.Option;

/** The options of the benchmark commands that start a cluster of their own. */
public final class BenchClusterOptions {
  @Option(names = "--nodes", description = "Default: 3.")
  private int nodeCount = 3;

  @Option(names = "--latency-profile", description = "The bucket's: s3 (default) or none.")
  private String latencyProfile = "s3";

  @Option(names = "--node-java-options", description = "Default: -Xmx16g.")
  private String nodeJavaOptions = "-Xmx16g";

  @Option(names = "--node-argument", description = "Passed to each node. Repeatable.")
  private List<String> nodeArguments = List.of();

  @Option(names = "--node-cpus", description = "Confines the nodes to these CPUs, such as 0-3.")
  private String nodeCpus = "";

  /** Starts the processes. {@link #prepareCluster} follows. */
  public LocalCluster startCluster(ClusterOptions options) {
    if (!nodeCpus.isEmpty()) {
      options.addNodeCommandPrefix("taskset", "-c", nodeCpus);
    }
    return LocalCluster.start(
        options
            .setNodeCount(nodeCount)
            .setNodeJavaOptions(nodeJavaOptions)
            .setToolJavaOptions("-Xmx4g")
            .addNodeArguments(nodeArguments.toArray(String[]::new)));
  }

  /** Sets the bucket's latency, and waits until every node has its followers. */
  public void prepareCluster(LocalCluster cluster) {
    cluster.getEmulator().setFaults("{\"latencyProfile\": \"%s\"}".formatted(latencyProfile));
    cluster.waitUntilHealthy();
  }
}
