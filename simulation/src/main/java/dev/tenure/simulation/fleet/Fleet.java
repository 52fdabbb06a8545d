package dev.tenure.simulation.fleet;

import dev.tenure.core.CoreConfig;
import dev.tenure.core.object.actor.Application;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.simulation.port.SimulatedNetwork;
import dev.tenure.simulation.port.Volume;
import dev.tenure.simulation.port.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Nodes that run the real {@link CoreNode} with any application, on one network and one bucket. */
public final class Fleet {
  private final World world;
  private final BucketStore bucket;
  private final SimulatedNetwork network;
  private CoreConfig config;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private Function<UUID, Application> applicationFactory;
  private Volume.SyncObserver journalObserver = (_, _) -> {};
  private List<Integer> shardCounts = List.of(2);
  private double cpuUtilization;
  private long memoryBudgetBytes = 16L << 30;
  private int volumeCount;

  /** {@code applicationFactory} gives the application of each new process, by its process id. */
  public Fleet(
      World world,
      BucketStore bucket,
      CoreConfig config,
      Function<UUID, Application> applicationFactory) {
    this.world = world;
    this.bucket = bucket;
    this.network = new SimulatedNetwork(world);
    this.config = config;
    this.applicationFactory = applicationFactory;
  }

  /** Sets the application of the processes that start from now on. */
  public void setApplicationFactory(Function<UUID, Application> factory) {
    applicationFactory = factory;
  }

  double getCpuUtilization() {
    return cpuUtilization;
  }

  /** Applies to the processes that start later. Simulated work takes no time whatever the value. */
  public void setCpuUtilization(double utilization) {
    cpuUtilization = utilization;
  }

  /** Sets the memory budget of the processes that start from now on. */
  public void setMemoryBudgetBytes(long byteCount) {
    memoryBudgetBytes = byteCount;
  }

  long getMemoryBudgetBytes() {
    return memoryBudgetBytes;
  }

  /** Sets the observer of the journal volumes that are created from now on. */
  public void setJournalObserver(Volume.SyncObserver observer) {
    journalObserver = observer;
  }

  /** Sets the numbers of shards that each process draws from when it starts. */
  public void setShardCounts(List<Integer> counts) {
    shardCounts = counts;
  }

  /** Adds a machine with an empty disk, and starts a process on it. */
  public SimulatedNode addNode(String zone) {
    var node = new SimulatedNode(this, nodes.size(), zone);
    nodes.add(node);
    node.start();
    return node;
  }

  public World getWorld() {
    return world;
  }

  public BucketStore getBucket() {
    return bucket;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  /** Sets the configuration of the processes that start from now on. */
  public void setConfig(CoreConfig newConfig) {
    config = newConfig;
  }

  public CoreConfig getConfig() {
    return config;
  }

  public List<SimulatedNode> getNodes() {
    return Collections.unmodifiableList(nodes);
  }

  public List<SimulatedNode> getRunningNodes() {
    return nodes.stream().filter(SimulatedNode::isRunning).toList();
  }

  public List<SimulatedNode> getReadyNodes() {
    return nodes.stream().filter(SimulatedNode::isReady).toList();
  }

  /** Returns the running nodes, other than {@code owner}, that store its log. */
  public List<SimulatedNode> getFollowers(SimulatedNode owner) {
    List<String> names = owner.getLogStatus().ensemble();
    return nodes.stream()
        .filter(node -> !node.equals(owner) && names.contains(node.toString()))
        .toList();
  }

  /** Runs until {@code condition} holds, or throws an error that names {@code description}. */
  public void runUntil(String description, BooleanSupplier condition, Duration timeout) {
    if (!world.getQueue().runUntil(condition, timeout.toNanos())) {
      throw new AssertionError(
          "progress: timeout after " + timeout + " waiting until " + description);
    }
  }

  public void runFor(Duration duration) {
    world.getQueue().runUntil(() -> false, duration.toNanos());
  }

  /** Runs until every running node is ready and has as many followers as the fleet allows. */
  public void runUntilSettled(Duration timeout) {
    int expectedSize = Math.min(3, getRunningNodes().size());
    long deadlineNanos = world.getNowNanos() + timeout.toNanos();
    for (SimulatedNode node : getRunningNodes()) {
      runUntil(
          node + " is ready with an ensemble of " + expectedSize,
          () -> node.isReady() && node.getLogStatus().ensemble().size() == expectedSize,
          Duration.ofNanos(deadlineNanos - world.getNowNanos()));
    }
  }

  /** Fails every node's bucket probes, so that none withdraws for a bucket fault of its own. */
  public void failBucketProbes() {
    nodes.forEach(node -> node.getBucketFaults().unavailablePrefix = "probe/");
  }

  public DataDirectory createDataDirectory() {
    String name = "disk-" + volumeCount++;
    return new DataDirectory(
        new Volume(world, name, journalObserver),
        new Volume(world, name + "-images", (_, _) -> {}));
  }

  int drawShardCount() {
    return world.drawElement(shardCounts);
  }

  Application createApplication(UUID processId) {
    return applicationFactory.apply(processId);
  }
}
