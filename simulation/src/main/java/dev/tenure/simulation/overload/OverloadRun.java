package dev.tenure.simulation.overload;

import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.simulation.check.Violation;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.overload.BoardWorkload.Write;
import dev.tenure.simulation.overload.PhaseResult.Interval;
import dev.tenure.simulation.overload.PhaseResult.Latencies;
import dev.tenure.simulation.port.BucketFaults.Outage;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.simulation.port.BucketUsage.Count;
import dev.tenure.simulation.port.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Runs one fault in an {@link OverloadModel}. Work takes no CPU time, and links have no limit. */
public final class OverloadRun {
  public enum Scenario {
    /** All nodes lose power, and start 2 to 4 s later. */
    RESTART,
    /** A third of the nodes is lost with its disks. */
    ZONE,
    /** The same, but their clients notice it only at their next write or Ping. */
    SILENT_ZONE,
    /** One node is lost with its disk. */
    NODE,
    /** One node's process is killed, which peers and clients notice at once. */
    CRASH,
    /** A third of the nodes stops cleanly, and starts again when the last of them has exited. */
    ZONE_RESTART,
    /** The bucket is down for 60 s, and one node is lost with its disk after 30 s of that. */
    OUTAGE,
    /** The bucket is down for 60 s. */
    BACKLOG,
    /** All boards are created at once. */
    CREATION
  }

  private static final int ZONE_COUNT = 3;
  private static final Duration SETTLING_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration OPENING_DURATION = Duration.ofSeconds(20);
  private static final Duration STEADY_DURATION = Duration.ofSeconds(30);
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(60);
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private final OverloadModel model;
  private final World world;
  private final Fleet fleet;
  private final BoardWorkload workload;
  private final BitSet affectedBoards = new BitSet();
  private final List<Double> exitSeconds = new ArrayList<>();
  private final List<PhaseResult> results = new ArrayList<>();

  public OverloadRun(OverloadModel model, long seed) {
    this.model = model;
    world = new World(seed, null);
    var bucket = new BucketStore(world);
    bucket.getUsage().setWeigher(OverloadModel::weighBody);
    bucket.setByteScale(OverloadModel.BYTE_SCALE);
    fleet =
        new Fleet(
            world,
            bucket,
            model.createConfig(),
            _ -> Board.createApplication(model.entry() != null));
    workload = new BoardWorkload(fleet, model, seed);
  }

  /** Returns the result of each phase. The last one is the {@code duration} of the recovery. */
  public List<PhaseResult> run(Scenario scenario, Duration warmUp, Duration duration) {
    startFleet();
    if (scenario != Scenario.CREATION) {
      runSteadyState(warmUp);
    }
    SimulatedNode first = fleet.getNodes().getFirst();
    List<SimulatedNode> zone =
        fleet.getNodes().stream().filter(node -> node.getZone().equals(first.getZone())).toList();
    switch (scenario) {
      case RESTART -> {
        cutPower(_ -> true);
        fleet.getNodes().forEach(node -> world.schedule(world.drawNanos(2000, 4000), node::start));
      }
      case ZONE, SILENT_ZONE -> {
        cutPower(zone::contains);
        if (scenario == Scenario.SILENT_ZONE) {
          workload.delayReconnects(affectedBoards, zone);
        }
      }
      case NODE -> cutPower(first::equals);
      case CRASH -> stopNodes(first::equals, SimulatedNode::kill);
      case ZONE_RESTART -> restartCleanly(zone);
      case OUTAGE, BACKLOG -> {
        setOutage(Outage.ERROR);
        if (scenario == Scenario.OUTAGE) {
          world.schedule(OUTAGE_DURATION.toNanos() / 2, () -> cutPower(first::equals));
        }
        measurePhase("outage", OUTAGE_DURATION);
        setOutage(Outage.NONE);
      }
      case CREATION -> {
        fleet.getBucket().setCapacity(model.createCapacity(world));
        affectedBoards.set(0, model.getBoardCount());
        affectedBoards.stream().forEach(index -> workload.openBoard(index, false));
      }
    }
    measurePhase("after " + scenario, duration);
    return results;
  }

  private void startFleet() {
    for (int index = 0; index < model.nodeCount(); index++) {
      SimulatedNode node = fleet.addNode("zone-" + index % ZONE_COUNT);
      node.getBucketFaults().hasS3Latency = true;
      node.setCrowdedSocketShare(0);
    }
    fleet.runUntilSettled(SETTLING_TIMEOUT);
    fleet.runFor(Duration.ofSeconds(10));
    // Only an incarnation that starts with the latest format enabled permits heirs.
    fleet.getNodes().forEach(SimulatedNode::kill);
    fleet.getNodes().forEach(SimulatedNode::start);
    fleet.runFor(Duration.ofSeconds(20));
    fleet.runUntilSettled(SETTLING_TIMEOUT);
  }

  private void runSteadyState(Duration warmUp) {
    for (int index = 0; index < model.getBoardCount(); index++) {
      workload.openBoard(index, true);
      fleet.runFor(OPENING_DURATION.dividedBy(model.getBoardCount()));
    }
    fleet.runFor(warmUp.minus(STEADY_DURATION));
    fleet.getBucket().setCapacity(model.createCapacity(world));
    measurePhase("steady state", STEADY_DURATION);
  }

  private void setOutage(Outage outage) {
    fleet.getNodes().forEach(node -> node.getBucketFaults().outage = outage);
  }

  private void restartCleanly(List<SimulatedNode> nodes) {
    long startNanos = world.getNowNanos();
    Runnable recordExit = () -> exitSeconds.add((world.getNowNanos() - startNanos) / 1e9);
    stopNodes(nodes::contains, node -> node.shutDown(recordExit));
    measurePhase(
        "drain",
        () -> {
          if (world.getNowNanos() - startNanos > DRAIN_TIMEOUT.toNanos()) {
            throw new Violation("progress", "a node has not exited after %s", DRAIN_TIMEOUT);
          }
          return exitSeconds.size() == nodes.size();
        });
    exitSeconds.clear();
    nodes.forEach(SimulatedNode::start);
  }

  private void cutPower(Predicate<SimulatedNode> filter) {
    stopNodes(filter, SimulatedNode::losePower);
  }

  private void stopNodes(Predicate<SimulatedNode> filter, Consumer<SimulatedNode> stop) {
    var lostOwners = new HashSet<IncarnationId>();
    for (SimulatedNode node : fleet.getNodes().stream().filter(filter).toList()) {
      lostOwners.add(node.getLogStatus().incarnation());
      stop.accept(node);
    }
    for (int index = 0; index < model.getBoardCount(); index++) {
      ObjectKey key = ObjectKey.of(Board.getObjectId(index));
      Head head = Head.decode(key, fleet.getBucket().getBody(HistoryKeys.getHeadKey(key)));
      affectedBoards.set(index, lostOwners.contains(head.owner()));
    }
  }

  private void measurePhase(String name, Duration duration) {
    long endNanos = world.getNowNanos() + duration.toNanos();
    measurePhase(name, () -> world.getNowNanos() >= endNanos);
  }

  private void measurePhase(String name, BooleanSupplier isComplete) {
    long startNanos = world.getNowNanos();
    workload.takeSocketCounts();
    Map<String, Long> initialCounts = countEvents();
    fleet.getBucket().getUsage().takeCounts();
    var usage = new TreeMap<String, Count>();
    var intervalUsages = new ArrayList<Count>();
    var backlogs = new ArrayList<Long>();
    while (!isComplete.getAsBoolean()) {
      fleet.runFor(INTERVAL);
      Map<String, Count> counts = fleet.getBucket().getUsage().takeCounts();
      counts.forEach((kind, count) -> usage.merge(kind, count, Count::add));
      intervalUsages.add(counts.values().stream().reduce(Count.ZERO, Count::add));
      backlogs.add(sumBacklogBytes());
    }
    List<Write> writes =
        workload.getWrites().stream().filter(write -> write.confirmedNanos > startNanos).toList();
    var intervals = new ArrayList<Interval>();
    for (int index = 0; index < backlogs.size(); index++) {
      long intervalIndex = index;
      Predicate<Write> isInInterval =
          write -> Math.max(0, write.sentNanos - startNanos) / INTERVAL.toNanos() == intervalIndex;
      intervals.add(
          new Interval(
              (index + 1) * INTERVAL.toSeconds(),
              collectLatencies(writes, isInInterval, startNanos),
              intervalUsages.get(index),
              backlogs.get(index)));
    }
    Map<String, Long> eventCounts = countEvents();
    initialCounts.forEach((event, count) -> eventCounts.merge(event, -count, Long::sum));
    eventCounts.values().removeIf(count -> count == 0);
    Predicate<Write> isAffected = write -> affectedBoards.get(write.boardIndex);
    var seenBoards = new HashSet<Integer>();
    long overdueNanos = world.getNowNanos() - INTERVAL.toNanos();
    results.add(
        new PhaseResult(
            name,
            collectLatencies(writes, isAffected, startNanos),
            collectLatencies(
                writes, isAffected.and(write -> seenBoards.add(write.boardIndex)), startNanos),
            collectLatencies(writes, isAffected.negate(), startNanos),
            writes.stream()
                .filter(
                    write ->
                        write.confirmedNanos == Long.MAX_VALUE && write.sentNanos < overdueNanos)
                .count(),
            intervals,
            usage,
            eventCounts,
            workload.takeSocketCounts(),
            new Latencies(exitSeconds.stream().mapToDouble(Double::doubleValue).toArray()),
            computeRequestsPerMove(intervalUsages, eventCounts)));
  }

  private double computeRequestsPerMove(List<Count> intervalUsages, Map<String, Long> eventCounts) {
    long moveCount = eventCounts.getOrDefault("object_handed_over", 0L);
    if (moveCount == 0 || results.isEmpty()) {
      return 0;
    }
    PhaseResult steady = results.getFirst();
    double steadyCount = (double) steady.sumUsage("").requestCount() / steady.intervals().size();
    return intervalUsages.stream().mapToDouble(each -> each.requestCount() - steadyCount).sum()
        / moveCount;
  }

  private Latencies collectLatencies(List<Write> writes, Predicate<Write> filter, long startNanos) {
    return new Latencies(
        writes.stream()
            .filter(filter)
            .mapToDouble(
                write ->
                    (Math.min(write.confirmedNanos, world.getNowNanos())
                            - Math.max(write.sentNanos, startNanos))
                        / 1e9)
            .toArray());
  }

  private long sumBacklogBytes() {
    return OverloadModel.BYTE_SCALE
        * fleet.getReadyNodes().stream()
            .mapToLong(node -> node.getLogStatus().unuploadedBytes())
            .sum();
  }

  private Map<String, Long> countEvents() {
    var counts = new TreeMap<>(world.getEventCounts());
    fleet.getNodes().stream()
        .flatMap(node -> node.getTraffic().getCounts().entrySet().stream())
        .filter(entry -> entry.getKey().startsWith("frames"))
        .forEach(entry -> counts.merge(entry.getKey(), entry.getValue(), Long::sum));
    return counts;
  }
}
