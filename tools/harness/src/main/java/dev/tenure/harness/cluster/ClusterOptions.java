package dev.tenure.harness.cluster;

import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link LocalCluster}. The defaults suit functional tests on a small machine.
 */
public final class ClusterOptions {
  public static final String ACCESS_KEY_ID = "tenure-test";
  public static final String SECRET_ACCESS_KEY = "tenure-test-secret";

  /** A small heap, few threads and only the quick compiler. The collector is the launcher's. */
  public static final String SMALL_JAVA_OPTIONS =
      "-Xmx768m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2";

  private Installation installation = Installation.locate();
  private final Path directory;
  private final List<String> nodeArguments = new ArrayList<>();
  private @Nullable Path temporaryBucketDirectory;
  private int nodeCount = 3;
  private int zoneCount = 1;
  private @Nullable Path applicationJar;
  private String nodeJavaOptions = SMALL_JAVA_OPTIONS;
  private String addedNodeJavaOptions = "";
  private String toolJavaOptions = SMALL_JAVA_OPTIONS;
  private @Nullable URI upstream;
  private boolean separateGroupIds;
  private boolean usesClientTls;
  private final List<String> nodeCommandPrefix = new ArrayList<>();

  /** {@code directory} receives the bucket, the disks and the logs. */
  public ClusterOptions(Path directory) {
    this.directory = directory.toAbsolutePath();
  }

  /** Starts all processes from another distribution, such as an earlier release. */
  public ClusterOptions setInstallation(Installation other) {
    installation = other;
    return this;
  }

  /** Keeps the emulator's data in {@code path}, which is deleted when the cluster stops. */
  public ClusterOptions setTemporaryBucketDirectory(Path path) {
    temporaryBucketDirectory = path;
    return this;
  }

  /** With 0, only the emulator starts. */
  public ClusterOptions setNodeCount(int count) {
    nodeCount = count;
    return this;
  }

  /** With more than 1, the nodes are assigned to zones in turn. */
  public ClusterOptions setZoneCount(int count) {
    zoneCount = count;
    return this;
  }

  public ClusterOptions addNodeArguments(String... arguments) {
    nodeArguments.addAll(List.of(arguments));
    return this;
  }

  /** Serves the nodes' client ports over TLS. */
  public ClusterOptions setCertificate(LoopbackCertificate certificate) {
    usesClientTls = true;
    return addNodeArguments(certificate.toNodeArguments());
  }

  /** Null selects the whiteboard of the installation. */
  public ClusterOptions setApplicationJar(@Nullable Path jar) {
    applicationJar = jar;
    return this;
  }

  public ClusterOptions setNodeJavaOptions(String javaOptions) {
    nodeJavaOptions = javaOptions;
    return this;
  }

  /** Adds to the options of {@link #setNodeJavaOptions}, in any order of the calls. */
  public ClusterOptions addNodeJavaOptions(String javaOptions) {
    addedNodeJavaOptions += " " + javaOptions;
    return this;
  }

  /** Sets the JVM options of the emulator and of one-off commands. */
  public ClusterOptions setToolJavaOptions(String javaOptions) {
    toolJavaOptions = javaOptions;
    return this;
  }

  /** Puts the emulator in front of an S3 server that has a bucket "tenure" and the test keys. */
  public ClusterOptions setUpstream(@Nullable URI url) {
    upstream = url;
    return this;
  }

  /** Runs each node under its own group id, by which a firewall tells them apart. Needs root. */
  public ClusterOptions setSeparateGroupIds(boolean enabled) {
    separateGroupIds = enabled;
    return this;
  }

  /** Starts each node through {@code command}, such as {@code prlimit} or {@code taskset}. */
  public ClusterOptions addNodeCommandPrefix(String... command) {
    nodeCommandPrefix.addAll(List.of(command));
    return this;
  }

  public Path getDirectory() {
    return directory;
  }

  int getNodeCount() {
    return nodeCount;
  }

  int getZoneCount() {
    return zoneCount;
  }

  List<String> getNodeArguments() {
    return nodeArguments;
  }

  Path getApplicationJar() {
    return applicationJar != null ? applicationJar : installation.getWhiteboardJar();
  }

  Path getBucketDirectory() {
    return temporaryBucketDirectory != null
        ? temporaryBucketDirectory
        : directory.resolve("bucket");
  }

  void deleteTemporaryBucketDirectory() {
    if (temporaryBucketDirectory != null) {
      Directories.deleteRecursively(temporaryBucketDirectory);
    }
  }

  String getNodeJavaOptions() {
    return nodeJavaOptions + addedNodeJavaOptions;
  }

  @Nullable URI getUpstream() {
    return upstream;
  }

  List<String> getNodeCommandPrefix() {
    return nodeCommandPrefix;
  }

  boolean usesClientTls() {
    return usesClientTls;
  }

  boolean hasSeparateGroupIds() {
    return separateGroupIds;
  }

  /** Prepares {@code tenure ARGUMENTS} with test credentials and none of the caller's settings. */
  ProcessBuilder createProcessBuilder(List<String> arguments) {
    var command = new ArrayList<>(List.of(installation.getLauncher().toString()));
    command.addAll(arguments);
    var builder = new ProcessBuilder(command);
    Map<String, String> environment = builder.environment();
    environment.keySet().removeIf(name -> name.startsWith("AWS_") || name.startsWith("TENURE_"));
    environment.put("JAVA_HOME", System.getProperty("java.home"));
    environment.put("AWS_ACCESS_KEY_ID", ACCESS_KEY_ID);
    environment.put("AWS_SECRET_ACCESS_KEY", SECRET_ACCESS_KEY);
    environment.put("AWS_REGION", "us-east-1");
    environment.put("AWS_EC2_METADATA_DISABLED", "true");
    environment.put("TENURE_JAVA_OPTS", toolJavaOptions);
    return builder;
  }
}
