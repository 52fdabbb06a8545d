package dev.tenure.harness.cluster;

import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One node of a {@link LocalCluster}. Its name, ports and disk may change while it is stopped. */
public final class LocalNode extends ServerProcess {
  private static final int FIRST_GROUP_ID = 40_000;

  private record Ports(int client, int peer, int admin) {}

  private final ClusterOptions options;
  private final PortBlock portBlock;
  private final List<String> bucketArguments;
  private final int index;
  private volatile Ports ports;
  private volatile String name;
  private Path dataDirectory;
  private List<String> extraArguments = List.of();
  private Map<String, String> extraEnvironment = Map.of();
  private int renameCount;

  LocalNode(ClusterOptions options, PortBlock portBlock, List<String> bucketArguments, int index) {
    super(options.getDirectory().resolve("node-" + index + ".log"));
    this.options = options;
    this.portBlock = portBlock;
    this.bucketArguments = bucketArguments;
    this.index = index;
    this.name = "node-" + index;
    this.dataDirectory = options.getDirectory().resolve(name);
    this.ports = allocatePorts(portBlock);
  }

  public String getName() {
    return name;
  }

  public int getZoneIndex() {
    return index % options.getZoneCount();
  }

  public URI getUrl() {
    return URI.create(
        (options.usesClientTls() ? "https" : "http") + "://127.0.0.1:" + ports.client());
  }

  public URI getAdminUrl() {
    return URI.create("http://127.0.0.1:" + ports.admin());
  }

  public int getPeerPort() {
    return ports.peer();
  }

  /** Returns the process's group id, if {@link ClusterOptions#setSeparateGroupIds} is set. */
  public int getGroupId() {
    return FIRST_GROUP_ID + index;
  }

  public Path getDataDirectory() {
    return dataDirectory;
  }

  /** Gives the next start another disk, such as that of another node. */
  public void setDataDirectory(Path directory) {
    requireStopped();
    dataDirectory = directory;
  }

  /** Sets options for the next start, which override the cluster's. */
  public void setExtraArguments(String... arguments) {
    extraArguments = List.of(arguments);
  }

  /** Sets environment variables for the next start. */
  public void setExtraEnvironment(Map<String, String> variables) {
    extraEnvironment = variables;
  }

  public void wipeDisk() {
    requireStopped();
    Directories.deleteRecursively(dataDirectory);
  }

  /** Gives the next start a new name and new ports, on the same disk. */
  public void assignNewNameAndPorts() {
    requireStopped();
    Ports oldPorts = ports;
    ports = allocatePorts(portBlock);
    List.of(oldPorts.client(), oldPorts.peer(), oldPorts.admin()).forEach(portBlock::releasePort);
    name = "node-" + index + "-r" + ++renameCount;
  }

  public JsonNode fetchAdminJson(String path) {
    return JsonMapper.shared()
        .readTree(LoopbackHttp.sendExpectingSuccess("GET", getAdminUrl().resolve(path), ""));
  }

  public String fetchMetrics() {
    return LoopbackHttp.sendExpectingSuccess("GET", getAdminUrl().resolve("/metrics"), "");
  }

  /** Returns the sum of the Prometheus samples whose line starts with {@code prefix}. */
  public double sumMetric(String prefix) {
    return fetchMetrics()
        .lines()
        .filter(line -> line.startsWith(prefix))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }

  @Override
  ProcessBuilder createProcessBuilder() {
    var arguments = new ArrayList<>(List.of("node", "--name", name));
    arguments.addAll(bucketArguments);
    arguments.addAll(List.of("--data-dir", dataDirectory.toString()));
    arguments.addAll(List.of("--app", options.getApplicationJar().toString()));
    arguments.addAll(List.of("--listen", "127.0.0.1:" + ports.client()));
    arguments.addAll(List.of("--public-url", getUrl().toString()));
    arguments.addAll(List.of("--peer-listen", "127.0.0.1:" + ports.peer()));
    arguments.addAll(List.of("--admin-listen", "127.0.0.1:" + ports.admin()));
    if (options.getZoneCount() > 1) {
      arguments.addAll(List.of("--zone", "zone-" + getZoneIndex()));
    }
    arguments.addAll(options.getNodeArguments());
    arguments.addAll(extraArguments);
    ProcessBuilder builder = options.createProcessBuilder(arguments);
    builder.environment().put("TENURE_JAVA_OPTS", options.getNodeJavaOptions());
    builder.environment().put("TENURE_ALLOW_ANONYMOUS", "true");
    builder.environment().put("TENURE_ALLOW_TMPFS", "true");
    builder.environment().putAll(extraEnvironment);
    if (options.hasSeparateGroupIds()) {
      builder.command().addAll(0, List.of("setpriv", "--clear-groups", "--regid=" + getGroupId()));
    }
    builder.command().addAll(0, options.getNodeCommandPrefix());
    return builder;
  }

  @Override
  URI getReadinessUrl() {
    return (options.usesClientTls() ? getAdminUrl() : getUrl()).resolve("/ready");
  }

  @Override
  public String toString() {
    return name;
  }

  private void requireStopped() {
    if (isRunning()) {
      throw new IllegalStateException(name + " must be stopped first");
    }
  }

  private static Ports allocatePorts(PortBlock block) {
    return new Ports(block.allocatePort(), block.allocatePort(), block.allocatePort());
  }
}
