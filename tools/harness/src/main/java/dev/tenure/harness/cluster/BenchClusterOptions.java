package dev.tenure.harness.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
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

  @Option(
      names = "--app",
      description = "Another board's jar, bundle or TypeScript project. Default: the whiteboard.")
  private @Nullable Path application;

  @Option(names = "--node-cpus", description = "Confines the nodes to these CPUs, such as 0-3.")
  private String nodeCpus = "";

  @Option(
      names = "--installation",
      paramLabel = "DIR",
      description = "Start the cluster from this distribution, such as an earlier release.")
  private @Nullable Path installationHome;

  @Option(names = "--directory", description = "Where to create the journals and logs.")
  private Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--bucket-directory",
      description = "Where to keep the emulator's data, off the journals' disk. Default: /dev/shm.")
  private Path bucketParentDirectory = Path.of("/dev/shm");

  public int getNodeCount() {
    return nodeCount;
  }

  public String getLatencyProfile() {
    return latencyProfile;
  }

  public Path createRunDirectory() throws IOException {
    return Files.createTempDirectory(Files.createDirectories(parentDirectory), "tenure-bench-");
  }

  /** Starts the processes. {@link #prepareCluster} follows. */
  public LocalCluster startCluster(ClusterOptions options) {
    if (!nodeCpus.isEmpty()) {
      options.addNodeCommandPrefix("taskset", "-c", nodeCpus);
    }
    if (installationHome != null) {
      options.setInstallation(new Installation(installationHome));
    }
    if (application != null) {
      Path path = application.toAbsolutePath();
      options.setApplicationJar(Files.isDirectory(path) ? buildBundle(path, options) : path);
    }
    Path bucketDirectory =
        bucketParentDirectory.resolve(options.getDirectory().getFileName() + "-bucket");
    return LocalCluster.start(
        options
            .setTemporaryBucketDirectory(bucketDirectory)
            .setNodeCount(nodeCount)
            .setNodeJavaOptions(nodeJavaOptions)
            .setToolJavaOptions("-Xmx4g")
            .addNodeArguments(nodeArguments.toArray(String[]::new)));
  }

  /** Uses the cluster's installation, because a bundle contains that release's worker. */
  private static Path buildBundle(Path project, ClusterOptions options) {
    Path bundle = options.getDirectory().resolve("app.zip");
    List<String> arguments = List.of("build", project.toString(), "--output=" + bundle);
    CommandResult.run(options.createProcessBuilder(arguments)).requireSuccess();
    return bundle;
  }

  /** Sets the bucket's latency, and waits until every node has its followers. */
  public void prepareCluster(LocalCluster cluster) {
    cluster.getEmulator().setFaults("{\"latencyProfile\": \"%s\"}".formatted(latencyProfile));
    cluster.waitUntilHealthy();
  }
}
