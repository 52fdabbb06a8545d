package dev.tenure.harness.cluster;

import dev.tenure.api.ObjectId;
import dev.tenure.client.transport.ObjectUris;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * An emulator and nodes as real processes on loopback, for tests and fault runs.
 *
 * <p>Invariant: no process outlives {@link #close} or an orderly exit of this JVM.
 *
 * <p>Thread: one controlling thread. The node list and the URLs may be read from any.
 */
public final class LocalCluster implements AutoCloseable {
  public static final String KEY_PREFIX = "test/";
  public static final String BUCKET_URL = "s3://tenure/test";
  private static final Duration SETTLE_TIMEOUT = Duration.ofMinutes(2);

  private final ClusterOptions options;
  private final PortBlock portBlock = PortBlock.reserve();
  private final LocalEmulator emulator;
  private final List<LocalNode> nodes = new CopyOnWriteArrayList<>();
  private final Thread shutdownHook = new Thread(this::killProcesses);

  private LocalCluster(ClusterOptions options) {
    this.options = options;
    this.emulator = new LocalEmulator(options, portBlock.allocatePort());
  }

  /** Starts the emulator and the nodes, and waits until all are ready. */
  public static LocalCluster start(ClusterOptions options) {
    try {
      Files.createDirectories(options.getDirectory());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    var cluster = new LocalCluster(options);
    Runtime.getRuntime().addShutdownHook(cluster.shutdownHook);
    try {
      cluster.emulator.start();
      cluster.emulator.waitUntilReady();
      for (int count = 0; count < options.getNodeCount(); count++) {
        cluster.createNode();
      }
      cluster.startStoppedNodes();
      return cluster;
    } catch (RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  /** Selects the distribution for later starts and commands. Running processes keep theirs. */
  public void setInstallation(Installation installation) {
    options.setInstallation(installation);
  }

  /** Adds a node with an empty disk, without starting it. */
  public LocalNode createNode() {
    var node = new LocalNode(options, portBlock, getBucketArguments(), nodes.size() + 1);
    nodes.add(node);
    return node;
  }

  /** Starts every node that is not running, and waits until those are ready. */
  public void startStoppedNodes() {
    List<LocalNode> stopped = nodes.stream().filter(node -> !node.isRunning()).toList();
    stopped.forEach(LocalNode::start);
    stopped.forEach(LocalNode::waitUntilReady);
  }

  /** Sends SIGKILL to all nodes at once, and waits until they are gone. */
  public void killAllNodes() {
    nodes.forEach(LocalNode::sendKill);
    nodes.forEach(LocalNode::kill);
  }

  public Duration sumNodeCpuTime() {
    return getNodes().stream().map(LocalNode::getCpuTime).reduce(Duration.ZERO, Duration::plus);
  }

  public LocalEmulator getEmulator() {
    return emulator;
  }

  /** Returns all nodes in the order of their creation, also the stopped ones. */
  public List<LocalNode> getNodes() {
    return List.copyOf(nodes);
  }

  public LocalNode getNode(String name) {
    return nodes.stream()
        .filter(node -> node.getName().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no node " + name + " in " + nodes));
  }

  public List<URI> getNodeUrls() {
    return nodes.stream().map(LocalNode::getUrl).toList();
  }

  /**
   * Sends an HTTP request to an object through the first node that is running and not paused.
   *
   * @param path the encoded rest of the URL, such as {@code /shapes/a}
   * @param headers alternating names and values
   */
  public HttpResponse<String> sendRequest(
      String method, ObjectId objectId, String path, String body, String... headers) {
    LocalNode gateway = getFirstResponsiveNode();
    URI uri = URI.create(gateway.getUrl() + ObjectUris.buildPath(objectId) + path);
    return LoopbackHttp.send(method, uri, body, headers);
  }

  /** Returns the owner of an object, which this call activates if necessary. */
  public LocalNode findOwner(ObjectId objectId) {
    HttpResponse<String> response = sendRequest("GET", objectId, "/", "");
    return getNode(
        response
            .headers()
            .firstValue("Tenure-Owner")
            .orElseThrow(
                () -> new IllegalStateException(objectId + " did not answer: " + response.body())));
  }

  /**
   * Waits until the nodes that are running and not paused are ready, hold the only leases, and have
   * full ensembles. The cluster then survives the loss of any one disk in a bucket outage.
   */
  public void waitUntilHealthy() {
    Polling.waitUntil(
        "all logs are drained or have their full ensemble",
        SETTLE_TIMEOUT,
        () -> {
          List<LocalNode> responsive = getResponsiveNodes();
          return responsive.stream().allMatch(LocalNode::isReady)
              && FleetView.fetch(getFirstResponsiveNode()).isHealthy(responsive);
        });
  }

  /** Waits until each node has, at some moment, no write that is missing from the bucket. */
  public void waitUntilUploaded() {
    for (LocalNode node : getResponsiveNodes()) {
      Polling.waitUntil(
          node + " has uploaded its log",
          SETTLE_TIMEOUT,
          () -> node.fetchAdminJson("/api/node").findPath("unuploadedBytes").asLong(-1) == 0);
    }
  }

  /** Returns the ids of the listed incarnations, which change when a node is fenced. */
  public List<String> listIncarnations() {
    return FleetView.fetch(getFirstResponsiveNode()).listIncarnations();
  }

  /** Returns each responsive node's view of the fleet, for a failure report. */
  public List<String> describeNodes() {
    return getResponsiveNodes().stream()
        .map(node -> node + ": " + FleetView.fetch(node).json())
        .toList();
  }

  /** Runs {@code tenure ARGUMENTS} with the test credentials. */
  public CommandResult runCommand(String... arguments) {
    return CommandResult.run(options.createProcessBuilder(List.of(arguments)));
  }

  /** Runs {@code tenure ARGUMENTS --bucket URL --endpoint URL}. */
  public CommandResult runBucketCommand(String... arguments) {
    return CommandResult.run(prepareBucketCommand(List.of(arguments)));
  }

  /** Prepares the process of {@link #runBucketCommand}, for a caller that starts or kills it. */
  public ProcessBuilder prepareBucketCommand(List<String> arguments) {
    var command = new ArrayList<>(arguments);
    command.addAll(getBucketArguments());
    return options.createProcessBuilder(command);
  }

  public List<String> getBucketArguments() {
    return List.of("--bucket", BUCKET_URL, "--endpoint", emulator.getEndpoint().toString());
  }

  /** Kills all processes. The directory stays. */
  @Override
  public void close() {
    killProcesses();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    try {
      portBlock.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<LocalNode> getResponsiveNodes() {
    return nodes.stream().filter(node -> node.isRunning() && !node.isPaused()).toList();
  }

  private LocalNode getFirstResponsiveNode() {
    return getResponsiveNodes().stream()
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("no node is running"));
  }

  private void killProcesses() {
    emulator.sendKill();
    killAllNodes();
    emulator.kill();
    options.deleteTemporaryBucketDirectory();
  }
}
