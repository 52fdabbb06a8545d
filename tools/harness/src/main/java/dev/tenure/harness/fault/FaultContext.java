package dev.tenure.harness.fault;

import dev.tenure.harness.check.Violation;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * What a scenario acts on: a cluster under a recorded load. Every step is logged with its time.
 *
 * <p>Thread: the scenario's.
 */
final class FaultContext implements AutoCloseable {
  /** The lease duration of the nodes, short so that a scenario can outlast it. */
  static final int LEASE_SECONDS = 8;

  final LocalCluster cluster;
  final PeerFirewall firewall = new PeerFirewall();
  final SplittableRandom random;
  final Path directory;
  final PromiseChecks checks;

  private final Consumer<String> log;
  private final int callsPerSecond;
  private final WorkloadCounters counters = new WorkloadCounters();

  /** Nodes that a step has stopped. Any other node that is not running has exited by itself. */
  private final Set<LocalNode> stoppedNodes = new HashSet<>();

  private RecordedWorkload workload;
  private int roundNumber = 1;

  FaultContext(
      LocalCluster cluster, Path directory, long seed, int callsPerSecond, Consumer<String> log) {
    this.cluster = cluster;
    this.directory = directory;
    this.random = new SplittableRandom(seed);
    this.callsPerSecond = callsPerSecond;
    this.log = log;
    this.checks = new PromiseChecks(cluster, directory);
    this.workload = createWorkload();
  }

  void log(String message) {
    log.accept(message);
  }

  RecordedWorkload getWorkload() {
    return workload;
  }

  WorkloadCounters getCounters() {
    return counters;
  }

  /** Lets the load run under the current faults. */
  void runLoad(double seconds) {
    Polling.sleep(Duration.ofMillis((long) (seconds * 1000)));
  }

  void waitForProgress() {
    workload.waitForProgress();
    log("all boards confirm writes");
  }

  /** Waits until the cluster can take the next fault without exceeding the budget. */
  void waitUntilHealthy() {
    checkNoNodeExited();
    waitForProgress();
    cluster.waitUntilHealthy();
    log("all logs have their full ensemble");
  }

  /**
   * Waits until the moves that follow the nodes' start have ended. A board whose move meets a
   * bucket outage stalls until the outage ends, and scenarios wait for progress within one.
   */
  void waitUntilPlacementSettles() {
    Polling.waitUntil(
        "no node is filling",
        Duration.ofSeconds(60),
        () ->
            getRunningNodes().stream()
                .allMatch(node -> node.sumMetric("tenure_placement_filling") == 0));
    log("no node is filling");
  }

  /** Replaces the bucket's faults. It always has the latency of S3. */
  void setBucketFaults(String... rules) {
    log("bucket faults: " + List.of(rules));
    cluster.getEmulator().setFaults(BucketFaults.combineRules("s3", rules));
  }

  void clearBucketFaults() {
    setBucketFaults();
  }

  /** Returns the owner of a random board under load, or any running node if no owner is. */
  LocalNode pickOwner() {
    List<LocalNode> nodes = getRunningNodes();
    List<LocalNode> owners =
        workload.getBoards().stream()
            .flatMap(
                board -> nodes.stream().filter(node -> node.getName().equals(board.getOwnerName())))
            .toList();
    return pickAny(owners.isEmpty() ? nodes : owners);
  }

  LocalNode pickNodeOtherThan(LocalNode... excluded) {
    var nodes = new ArrayList<>(getRunningNodes());
    nodes.removeAll(List.of(excluded));
    return pickAny(nodes);
  }

  <T> T pickAny(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  List<LocalNode> getRunningNodes() {
    return cluster.getNodes().stream().filter(LocalNode::isRunning).toList();
  }

  void kill(LocalNode node) {
    checkNoNodeExited();
    log("kill -9 " + node);
    stoppedNodes.add(node);
    node.kill();
  }

  void killAndWipe(LocalNode node) {
    kill(node);
    wipe(node);
  }

  void wipe(LocalNode node) {
    log("wipe the disk of " + node);
    node.wipeDisk();
  }

  /** Kills all running nodes at once, and returns them in random order. */
  List<LocalNode> killAll() {
    checkNoNodeExited();
    var nodes = new ArrayList<>(getRunningNodes());
    Collections.shuffle(nodes, random);
    log("kill -9 " + nodes);
    stoppedNodes.addAll(nodes);
    cluster.killAllNodes();
    return nodes;
  }

  /** Sends SIGTERM, and expects a clean shutdown. */
  void terminate(LocalNode node) {
    log("terminate " + node);
    stoppedNodes.add(node);
    int exitCode = node.terminate();
    expect(exitCode == 0, node + " exited with " + exitCode + " after SIGTERM");
    expect(node.readLog().contains("signal SIGTERM"), node + " did not log why it shut down");
  }

  void pause(LocalNode node) {
    log("pause " + node);
    node.pause();
  }

  void resume(LocalNode node) {
    log("resume " + node);
    node.resume();
  }

  /** Starts a node without waiting until it is ready. */
  void start(LocalNode node) {
    log("start " + node + " on " + node.getDataDirectory().getFileName());
    stoppedNodes.remove(node);
    node.start();
  }

  /** Expects {@code node} to refuse to start, with {@code reason} in its output. */
  void expectStartRefused(LocalNode node, String reason) {
    log("start " + node + ", which must refuse");
    stoppedNodes.add(node);
    node.start();
    expect(node.waitForExit() != 0, node + " did not fail");
    expect(node.readLogExcerpt().contains(reason), node + " did not mention: " + reason);
  }

  /**
   * Runs {@code steps}, and expects that no node or board is fenced meanwhile, and that an epoch
   * changes only once for each board that placement hands over.
   */
  void expectNoEpochChange(Runnable steps) {
    String[] fences = {"lease_revoked", "incarnation_fenced", "checkpoint_fenced"};
    double fenceCountBefore = countEvents(fences);
    double handoverCountBefore = countEvents("object_handed_over");
    waitForProgress();
    long countBefore = counters.epochChanges().sum();
    steps.run();
    waitForProgress();
    long count = counters.epochChanges().sum() - countBefore;
    long handoverCount = (long) (countEvents("object_handed_over") - handoverCountBefore);
    expect(
        count <= handoverCount,
        "%d epochs changed in %d handovers".formatted(count, handoverCount));
    expect(countEvents(fences) == fenceCountBefore, "a node or a board was fenced");
  }

  private double countEvents(String... eventNames) {
    double count = 0;
    for (LocalNode node : cluster.getNodes()) {
      for (String name : eventNames) {
        count += node.sumMetric("tenure_events_total{event=\"" + name + "\"");
      }
    }
    return count;
  }

  /** Runs {@code steps}, and expects that no socket closes meanwhile. */
  void expectNoDisconnect(Runnable steps) {
    long countBefore = counters.disconnects().sum();
    steps.run();
    long count = counters.disconnects().sum() - countBefore;
    expect(count == 0, count + " sockets were closed");
  }

  void expect(boolean condition, String failure) {
    if (!condition) {
      log("unexpected: " + failure);
      checks.add(new Violation(Violation.Promise.SCENARIO, failure));
    }
  }

  /** Ends the bucket faults, partitions and pauses. Stopped nodes stay stopped. */
  void healFaults() {
    clearBucketFaults();
    firewall.heal();
    cluster.getNodes().stream().filter(LocalNode::isPaused).forEach(this::resume);
  }

  /** Checks the record so far, and continues on new boards, so that memory stays bounded. */
  void startNextRound() {
    finishRound();
    roundNumber++;
    workload = createWorkload();
    waitForProgress();
  }

  void finishRound() {
    checkNoNodeExited();
    workload.finish();
    checks.checkRound(workload);
    workload.close();
    log(
        "round %d checked; %d writes so far"
            .formatted(roundNumber, counters.confirmedWrites().sum()));
  }

  void checkNoNodeExited() {
    for (LocalNode node : cluster.getNodes()) {
      if (!node.isRunning() && stoppedNodes.add(node)) {
        checks.add(
            new Violation(
                Violation.Promise.LIVENESS, node + " exited by itself:\n" + node.readLogExcerpt()));
      }
    }
  }

  @Override
  public void close() {
    workload.close();
    firewall.heal();
  }

  private RecordedWorkload createWorkload() {
    return new RecordedWorkload(
        "round-" + roundNumber, cluster::getNodeUrls, callsPerSecond, counters);
  }
}
