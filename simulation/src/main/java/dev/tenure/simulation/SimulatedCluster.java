package dev.tenure.simulation;

import dev.tenure.api.ObjectId;
import dev.tenure.core.CoreConfig;
import dev.tenure.core.cluster.ClusterConfig;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.object.actor.Application;
import dev.tenure.core.object.model.TypeOptions;
import dev.tenure.simulation.check.BucketInvariant;
import dev.tenure.simulation.check.Checker;
import dev.tenure.simulation.check.Command;
import dev.tenure.simulation.check.Observation;
import dev.tenure.simulation.fleet.DataDirectory;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.fleet.SimulationConfigs;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.simulation.port.World;
import dev.tenure.simulation.workload.HttpClient;
import dev.tenure.simulation.workload.Ledger;
import dev.tenure.simulation.workload.ScriptLedger;
import dev.tenure.simulation.workload.SocketClient;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Fleet} that runs the {@link Ledger} under the {@link Checker}, with the steps that
 * scenarios are written in. Every step that waits runs the simulation, and so checks P1 to P6.
 *
 * <p>Set the system property {@code tenure.simulation.trace} to {@code true} to print each event.
 */
public final class SimulatedCluster {
  /** Virtual time, and longer than the default recovery grace period. */
  public static final Duration TIMEOUT = Duration.ofMinutes(15);

  private static final Duration QUIESCENCE_TIMEOUT = Duration.ofSeconds(60);

  private final World world;
  private final Checker checker;
  private final Fleet fleet;
  private final @Nullable TypeOptions scriptOptions;
  private int clientCount;

  SimulatedCluster(World world, CoreConfig config) {
    this(world, config, null);
  }

  /** With {@code scriptOptions}, the objects are scripts. */
  SimulatedCluster(World world, CoreConfig config, @Nullable TypeOptions scriptOptions) {
    this.scriptOptions = scriptOptions;
    var bucket = BucketInvariant.createCheckedStore(world);
    this.world = world;
    checker = new Checker(world, bucket);
    fleet = new Fleet(world, bucket, config, this::createApplication);
    fleet.setJournalObserver(checker.getSyncObserver());
  }

  /** Starts nodes with the default timeouts, and waits until their ensembles are complete. */
  public static SimulatedCluster startNodes(int nodeCount, long seed) {
    return startNodes(nodeCount, seed, SimulationConfigs.createDefaultConfig());
  }

  public static SimulatedCluster startNodes(int nodeCount, long seed, CoreConfig config) {
    return startNodes(nodeCount, seed, config, null);
  }

  static SimulatedCluster startNodes(
      int nodeCount, long seed, CoreConfig config, @Nullable TypeOptions scriptOptions) {
    PrintStream traceOutput = Boolean.getBoolean("tenure.simulation.trace") ? System.out : null;
    var cluster = new SimulatedCluster(new World(seed, traceOutput), config, scriptOptions);
    for (int index = 0; index < nodeCount; index++) {
      cluster.fleet.addNode("zone-" + index % 3);
    }
    cluster.waitUntilSettled();
    return cluster;
  }

  public Fleet getFleet() {
    return fleet;
  }

  public Checker getChecker() {
    return checker;
  }

  public List<SimulatedNode> getNodes() {
    return fleet.getNodes();
  }

  public long getEventCount(String eventName) {
    return world.getEventCounts().getOrDefault(eventName, 0L);
  }

  public void runFor(Duration duration) {
    fleet.runFor(duration);
  }

  public void waitUntil(String description, BooleanSupplier condition) {
    fleet.runUntil(description, condition, TIMEOUT);
  }

  public void waitUntilSettled() {
    fleet.runUntilSettled(TIMEOUT);
  }

  /** Returns the virtual time that {@code steps} take. */
  public Duration measureDuration(Runnable steps) {
    long startNanos = world.getNowNanos();
    steps.run();
    return Duration.ofNanos(world.getNowNanos() - startNanos);
  }

  public SocketClient connectSocket(ObjectId objectId) {
    return new SocketClient(fleet, checker, "socket-" + ++clientCount, objectId);
  }

  /** Creates a client whose requests go to one of {@code gateways}, or to any node if none. */
  public HttpClient createHttpClient(ObjectId objectId, SimulatedNode... gateways) {
    var client = new HttpClient(fleet, checker, "http-" + ++clientCount, objectId);
    client.setNodeFilter(node -> gateways.length == 0 || List.of(gateways).contains(node));
    return client;
  }

  /** Activates the object if necessary, and returns its owner. */
  public SimulatedNode activateObject(ObjectId objectId) {
    read(objectId);
    IncarnationId owner = checker.readHead(objectId).owner();
    return fleet.getReadyNodes().stream()
        .filter(node -> node.getLogStatus().incarnation().equals(owner))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the epoch of the object's latest claim. */
  public long readEpoch(ObjectId objectId) {
    return checker.readHead(objectId).epoch();
  }

  public List<SimulatedNode> getFollowers(SimulatedNode owner) {
    return fleet.getFollowers(owner);
  }

  public List<SimulatedNode> getNodesExcept(SimulatedNode... excluded) {
    return getNodes().stream().filter(node -> !List.of(excluded).contains(node)).toList();
  }

  public Observation writeAndWaitForAck(ObjectId objectId, SimulatedNode... gateways) {
    HttpClient client = createHttpClient(objectId, gateways);
    return waitForAnswer(onAnswer -> client.writeIdempotently(Command.Kind.WRITE, 0, 0, onAnswer));
  }

  public Observation writeAndWaitForAck(SocketClient socket) {
    return waitForAnswer(onAnswer -> socket.write(Command.Kind.WRITE, 0, 0, onAnswer));
  }

  public Observation read(ObjectId objectId, SimulatedNode... gateways) {
    return waitForAnswer(createHttpClient(objectId, gateways)::read);
  }

  public Observation waitForAnswer(Consumer<Consumer<Observation>> request) {
    var answers = new ArrayList<Observation>();
    request.accept(answers::add);
    waitUntil("the request is answered", () -> !answers.isEmpty());
    return answers.getFirst();
  }

  public boolean isInBucket(Observation write) {
    return checker.isInBucket(write.execution());
  }

  public void startBucketOutage() {
    getNodes().forEach(node -> node.getBucketFaults().outage = BucketFaults.Outage.ERROR);
  }

  public void endBucketOutage() {
    getNodes().forEach(node -> node.getBucketFaults().clear());
  }

  /** Blocks the links between {@code side} and all other nodes, in both directions. */
  public void isolateNodes(SimulatedNode... side) {
    List<Integer> inside = Stream.of(side).map(SimulatedNode::getIndex).toList();
    List<Integer> outside = getNodesExcept(side).stream().map(SimulatedNode::getIndex).toList();
    fleet.getNetwork().blockLinks(inside, outside);
    fleet.getNetwork().blockLinks(outside, inside);
  }

  public void healNetwork() {
    fleet.getNetwork().unblockLinks();
  }

  /** Kills the node and gives it an empty disk. Returns the old disk, which may come back. */
  public DataDirectory crashNodeAndWipeDisk(SimulatedNode node) {
    node.kill();
    DataDirectory removed = node.getDirectory();
    checker.getBudget().recordDamage(removed.getProcessIds());
    node.setDirectory(fleet.createDataDirectory());
    return removed;
  }

  /** Waits until nothing is left to recover, deliver or delete, and checks the bucket. */
  public void checkFinalState() {
    new QuiescenceCheck(fleet, checker, true).waitAndCheck(() -> TIMEOUT);
  }

  /** Like {@link #checkFinalState}, within the time that a fleet without faults may need. */
  void checkQuiescence(boolean expectsWakeUps) {
    // The wake-up that looks for lost connections is due after 10 minutes.
    Duration timeout =
        scriptOptions != null && scriptOptions.tracksConnections() ? TIMEOUT : QUIESCENCE_TIMEOUT;
    new QuiescenceCheck(fleet, checker, expectsWakeUps)
        .waitAndCheck(() -> timeout.plus(getRecoveryTimeout()));
  }

  /**
   * Two damaged members of one ensemble make a recovery wait for the whole grace period. A lease
   * write that lands late can bring that about after the faults have ended.
   */
  Duration getRecoveryTimeout() {
    ClusterConfig config = fleet.getConfig().cluster();
    Duration revocationTimeout = Duration.ofNanos(config.getRevocationNanos());
    // A recovery without a quorum also waits for the part of the lease that follows its revocation.
    Duration expiryDelay =
        config.leaseDuration().minus(revocationTimeout).multipliedBy(5).dividedBy(4);
    return revocationTimeout
        .multipliedBy(3)
        .plus(
            checker.getBudget().isLossAllowed()
                ? config.recoveryGrace().plus(expiryDelay)
                : Duration.ZERO);
  }

  private Application createApplication(UUID processId) {
    List<SimulatedNode> owners =
        getNodes().stream()
            .filter(node -> node.getDirectory().getProcessIds().contains(processId))
            .toList();
    owners.forEach(node -> checker.recordProcess(processId, node.getDirectory().getJournal()));
    return scriptOptions != null
        ? ScriptLedger.createApplication(
            world, checker, processId, scriptOptions, owners.getFirst()::getLoop)
        : Ledger.createApplication(checker, processId);
  }
}
