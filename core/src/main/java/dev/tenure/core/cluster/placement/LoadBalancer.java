package dev.tenure.core.cluster.placement;

import dev.tenure.api.ObjectId;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.membership.Membership;
import dev.tenure.core.cluster.placement.LoadSource.Measurement;
import dev.tenure.core.cluster.placement.MovePlanner.Candidate;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.peer.PeerProfiles;
import dev.tenure.core.port.ExpiringMap;
import dev.tenure.core.port.LoopBound;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a node's placement, one round per interval: it measures the shards, reports to the peers,
 * probes sockets for the nodes that are filling, and starts the moves of the {@link MovePlanner}.
 *
 * <p>Invariant: no object moves to a congested node, and congestion at either end halves the pace.
 * A cluster that is overloaded as a whole therefore stays still. No move starts while the bucket is
 * congested or a failed node's log is not drained, because clients need the bucket's capacity then.
 *
 * <p>Thread: the log's loop, except where a method says otherwise.
 */
public final class LoadBalancer {
  /** Moves for balance fill an empty node in this time, however many nodes offer objects. */
  private static final double FILL_SECONDS = 45;

  private static final double MIN_LOAD_PER_SECOND = 4;
  private static final double PACE_STEP = 0.25;
  private static final double CONGESTION_INTERVAL_COUNT = 10;
  private static final double MIN_SATURATED_SHARE = 0.5;

  /** A recovery can wait for a disk indefinitely. */
  private static final Duration MAX_RECOVERY_PAUSE = Duration.ofMinutes(2);

  /** An object that follows its sockets ends their forwarding, so more of those moves may start. */
  private static final int FOLLOWING_MOVE_FACTOR = 8;

  private final ClusterContext context;
  private final Membership membership;
  private final PlacementConfig config;
  private final Map<String, Integer> schemaVersions;
  private final LoadReport.Deployment deployment;
  private final LoadExchange exchange;
  private final List<LoopBound<LoadSource>> shards = new ArrayList<>();
  private final List<LoopBound<SocketMover>> socketMovers = new ArrayList<>();
  private final ImbalanceDetector overloadDetector;
  private final ImbalanceDetector idlePeerDetector;
  private final SweepSchedule sweeps = new SweepSchedule();
  private final ReturnSchedule returns;
  private final StarvationDetector starvation;

  /** Accepted load that the moving averages of the objects do not show yet. */
  private final ExpiringMap<ObjectId, Long> recentLoads;

  private final ExpiringMap<ObjectId, Long> lastSecondLoads;

  private @Nullable IncarnationId incarnation;
  private FillState fillState;
  private PlacementStatus status = PlacementStatus.INITIAL;
  private long reportSequence;
  private double localLoad;
  private double cappedLoad;

  /** The share of the recent intervals in which this node was congested. */
  private double congestedShare;

  private double pace = 1;

  /** Keeps the moves that a pause has held back from congesting the bucket again. */
  private double bucketPace = 1;

  private boolean isLeaving;
  private volatile boolean isStarved;

  public LoadBalancer(
      ClusterContext context,
      Membership membership,
      PlacementConfig config,
      Map<String, Integer> schemaVersions) {
    this.context = context;
    this.membership = membership;
    this.config = config;
    this.schemaVersions = schemaVersions;
    deployment =
        new LoadReport.Deployment(
            context.config().applicationVersion(), context.scheduler().getWallMillis());
    exchange = new LoadExchange(context, membership);
    starvation = new StarvationDetector(context.getNowNanos());
    returns = new ReturnSchedule(config);
    overloadDetector = new ImbalanceDetector(config);
    idlePeerDetector = new ImbalanceDetector(config);
    fillState = new FillState(config);
    recentLoads = new ExpiringMap<>(context.scheduler(), Duration.ofSeconds(10));
    lastSecondLoads = new ExpiringMap<>(context.scheduler(), Duration.ofSeconds(1));
  }

  /** Precedes the first incarnation. */
  public void setProfile(PeerProfiles.Profile profile) {
    exchange.setProfile(profile);
  }

  /** Any thread may call it. */
  public PeerProfiles getProfiles() {
    return membership.getProfiles();
  }

  /** Adds the shard with the next index. */
  public void addShard(LoopBound<LoadSource> shard, LoopBound<SocketMover> socketMover) {
    shards.add(shard);
    socketMovers.add(socketMover);
  }

  /** Starts to balance for {@code started}, which the shards have been told of. */
  public void startIncarnation(IncarnationId started) {
    incarnation = started;
    localLoad = 0;
    fillState = new FillState(config);
    status = PlacementStatus.INITIAL;
    if (reportSequence == 0) {
      publishReport(started, true, false, false, 0);
    }
    scheduleRound(started);
  }

  public void endIncarnation() {
    incarnation = null;
  }

  /** Tells all peers that this node accepts no further object. */
  public void beginLeaving() {
    isLeaving = true;
    if (incarnation != null) {
      publishReport(incarnation, false, false, false, 0);
    }
  }

  public void tick() {
    starvation.recordTick(context.getNowNanos());
    isStarved = starvation.isStarved() && areMostPeersUncongested();
  }

  private boolean areMostPeersUncongested() {
    long count =
        exchange.listCandidates().stream().filter(each -> !each.report().isCongested()).count();
    return 2 * count > exchange.listPeers().size();
  }

  /** Whether this process lacks the CPU, and most others do not. Any thread may call it. */
  boolean isStarved() {
    return isStarved;
  }

  public PlacementStatus getStatus() {
    return status;
  }

  /** Whether the last report of {@code member} says that it accepts objects. */
  public boolean isAccepting(Member member) {
    LoadReport report = exchange.findReport(member);
    return report != null && report.isAccepting();
  }

  public int countAcceptingPeers() {
    return exchange.listCandidates().size();
  }

  /**
   * Whether another member's application has {@code type}, or is not known yet. Any thread may call
   * it.
   */
  public boolean mayPeerHaveType(String type) {
    return exchange.listPeers().stream()
        .map(member -> Optional.ofNullable(exchange.findReport(member)))
        .anyMatch(report -> report.isEmpty() || report.get().schemaVersions().containsKey(type));
  }

  /** Any thread may call it. */
  LoadExchange getExchange() {
    return exchange;
  }

  /** Any thread may call it. */
  LoopBound<LoadBalancer> bindToLoop() {
    return new LoopBound<>(context.scheduler(), this);
  }

  boolean admitMove(ObjectId objectId, long load, boolean isForBalance) {
    double meanLoad = computeMean(localLoad, exchange.listCandidates(), LoadReport::load);
    boolean hasRoom =
        !isPaused()
            && sumLoads(lastSecondLoads) < Math.max(MIN_LOAD_PER_SECOND, meanLoad / FILL_SECONDS)
            && localLoad + sumLoads(recentLoads) + load
                <= meanLoad + Math.max(1, config.getTolerance(meanLoad) / 2);
    if (isForBalance && hasRoom) {
      recentLoads.put(objectId, load);
      lastSecondLoads.put(objectId, load);
    }
    return hasRoom || !isForBalance;
  }

  private boolean isPaused() {
    return context.leaseBucket().isCongested() || membership.hasUndrainedLog(MAX_RECOVERY_PAUSE);
  }

  private static double adjustPace(double previousPace, boolean isCongested) {
    return isCongested
        ? Math.max(PACE_STEP / 2, previousPace / 2)
        : Math.min(1, previousPace + PACE_STEP);
  }

  private static long sumLoads(ExpiringMap<ObjectId, Long> loads) {
    return loads.streamValues().mapToLong(Long::longValue).sum();
  }

  private void scheduleRound(IncarnationId expected) {
    context
        .scheduler()
        .schedule(
            config.reportInterval().toNanos(),
            () ->
                LoopBound.<LoadSource, Measurement>callAll(
                    shards,
                    context.scheduler(),
                    LoadSource::measureLoad,
                    measurements -> countSockets(expected, measurements)));
  }

  private void countSockets(IncarnationId expected, List<Measurement> measurements) {
    LoopBound.<SocketMover, SocketMover.Status>callAll(
        socketMovers,
        context.scheduler(),
        (mover, reply) -> reply.accept(mover.getStatus()),
        sockets -> {
          if (expected.equals(incarnation)) {
            runRound(expected, measurements, sockets);
          }
        });
  }

  private void runRound(
      IncarnationId local, List<Measurement> measurements, List<SocketMover.Status> sockets) {
    localLoad = measurements.stream().mapToDouble(Measurement::load).sum();
    boolean isCongested =
        measurements.stream().anyMatch(Measurement::isCongested)
            || sockets.stream().anyMatch(SocketMover.Status::isOverloaded);
    cappedLoad = measurements.stream().mapToDouble(Measurement::cappedLoad).sum();
    congestedShare += ((isCongested ? 1 : 0) - congestedShare) / CONGESTION_INTERVAL_COUNT;
    int groupCount = sockets.stream().mapToInt(SocketMover.Status::groupCount).sum();
    long arrivedTotal = sockets.stream().mapToLong(SocketMover.Status::arrivedTotal).sum();
    long departedTotal = sockets.stream().mapToLong(SocketMover.Status::departedTotal).sum();
    List<Candidate> candidates = exchange.listCandidates();
    int nodeCount = candidates.size() + 1;
    double meanLoad = computeMean(localLoad, candidates, LoadReport::load);
    fillState.addSample(
        groupCount,
        computeMean(groupCount, candidates, LoadReport::groupCount),
        arrivedTotal,
        isCongested);
    LoadReport report =
        publishReport(
            local,
            measurements.stream().allMatch(Measurement::isAccepting),
            overloadDetector.addSample(localLoad - meanLoad, meanLoad, nodeCount),
            isCongested,
            groupCount);
    status =
        new PlacementStatus(
            measurements.stream().mapToInt(Measurement::socketCount).sum(),
            measurements.stream().mapToInt(Measurement::forwardedSocketCount).sum(),
            meanLoad > 0 ? localLoad / meanLoad : 1,
            report.isFilling(),
            countFillingPeers() + (report.isFilling() ? 1 : 0),
            isCongested,
            measurements.stream().mapToLong(Measurement::movedTotal).sum(),
            departedTotal);
    probeSockets(report, candidates, departedTotal);
    SweepSchedule.Slice slice =
        returns.advance(
            sockets.stream().mapToInt(SocketMover.Status::forwardedGroupCount).sum(),
            groupCount,
            membership.hasUndrainedLog(MAX_RECOVERY_PAUSE));
    socketMovers.forEach(
        each -> each.send(mover -> mover.probeForwardedGroups(slice, config.reportInterval())));

    double minLoad =
        candidates.stream().mapToDouble(each -> each.report().load()).min().orElse(meanLoad);
    boolean isMoving = measurements.stream().anyMatch(Measurement::isMoving);
    boolean isPaused = isPaused();
    bucketPace = adjustPace(bucketPace, isPaused);
    double allowedCount = isPaused ? 0 : bucketPace * config.maxMovesPerInterval();
    var situation =
        new MovePlanner.Situation(
            report,
            context.localPeer().zone(),
            idlePeerDetector.addSample(meanLoad - minLoad, meanLoad, nodeCount),
            isMoving ? 0 : (int) Math.ceil(pace * allowedCount),
            (int) Math.ceil(FOLLOWING_MOVE_FACTOR * allowedCount));
    startMoves(new MovePlanner(config, situation, candidates), measurements, local);
  }

  private static double computeMean(
      double localValue, List<Candidate> candidates, ToDoubleFunction<LoadReport> getValue) {
    double peerSum = candidates.stream().map(Candidate::report).mapToDouble(getValue).sum();
    return (localValue + peerSum) / (candidates.size() + 1);
  }

  private boolean hasExcessObjects() {
    double mean = computeMean(cappedLoad, exchange.listCandidates(), LoadReport::cappedLoad);
    return cappedLoad > mean + config.getTolerance(mean) / 2;
  }

  private int countFillingPeers() {
    return (int)
        exchange.listPeers().stream()
            .map(member -> Optional.ofNullable(exchange.findReport(member)))
            .filter(report -> report.map(LoadReport::isFilling).orElse(true))
            .count();
  }

  private void probeSockets(LoadReport report, List<Candidate> candidates, long departedTotal) {
    List<LoadReport> filling =
        candidates.stream().map(Candidate::report).filter(LoadReport::isFilling).toList();
    boolean isTargetCongested = filling.stream().anyMatch(LoadReport::isCongested);
    pace = adjustPace(pace, report.isCongested() || isTargetCongested);
    // Any peer admits a shed socket. While one is filling, the excess belongs there.
    boolean hasExcess =
        fillState.hasExcess()
            && !report.isCongested()
            && filling.isEmpty()
            && candidates.stream().noneMatch(candidate -> candidate.report().isCongested());
    Stream<LoadReport> uneven =
        Stream.concat(filling.stream(), Stream.of(report).filter(_ -> fillState.hasExcess()));
    // No object can follow its sockets then, and a pause (R3) would interrupt their moves.
    boolean isOutage = context.getBucketAvailability().writes.hasOutage();
    SweepSchedule.Slice slice =
        sweeps.advance(
            uneven.map(LoadReport::incarnation).collect(Collectors.toSet()),
            report.groupCount(),
            departedTotal,
            isTargetCongested || isOutage ? 0 : pace);
    for (LoopBound<SocketMover> socketMover : socketMovers) {
      socketMover.send(
          mover -> {
            mover.startInterval(report.isFilling());
            mover.probeGroups(slice, config.reportInterval(), hasExcess);
          });
    }
  }

  private void startMoves(
      MovePlanner planner, List<Measurement> measurements, IncarnationId local) {
    context
        .scheduler()
        .runInBackground(
            () ->
                planner.planMoves(
                    measurements.stream().flatMap(shard -> shard.objects().stream()).toList()),
            moves -> {
              if (!moves.isEmpty()) {
                shards.forEach(shard -> shard.send(source -> source.moveObjects(moves)));
              }
              scheduleRound(local);
            });
  }

  private LoadReport publishReport(
      IncarnationId local,
      boolean isAccepting,
      boolean isOverloaded,
      boolean isCongested,
      int groupCount) {
    var report =
        new LoadReport(
            local,
            reportSequence++,
            isAccepting && !isLeaving,
            isStarved || isOverloaded,
            isStarved
                || (isOverloaded && (congestedShare > MIN_SATURATED_SHARE || hasExcessObjects())),
            isStarved || isCongested,
            fillState.isFilling() && !isLeaving,
            Math.round(localLoad),
            Math.round(cappedLoad),
            groupCount,
            schemaVersions,
            deployment);
    exchange.publishReport(report, isLeaving);
    return report;
  }
}
