package dev.tenure.core.cluster.placement;

import dev.tenure.api.ObjectId;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Peer;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.ExpiringMap;
import dev.tenure.core.port.LoopBound;
import dev.tenure.core.port.PeerNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Sums the load of a node's shards, exchanges it with peers, and decides which objects leave or may
 * arrive for balance or locality.
 *
 * <p>A node sends its load to a bounded number of peers per interval, in rotation, and to all of
 * them when it joins, and when it stops or starts accepting objects.
 *
 * <p>Thread: the log's loop, except where a method says otherwise.
 */
public final class LoadBalancer {
  static final int REPORT_FAN_OUT = 16;

  /** Moves for balance fill an empty node in this time, however many nodes offer objects. */
  private static final double FILL_SECONDS = 45;

  private static final double MIN_LOAD_PER_SECOND = 4;

  private final ClusterContext context;
  private final Supplier<List<Member>> members;
  private final PlacementConfig config;
  private final Map<String, Integer> schemaVersions;
  private final List<LoopBound<LoadSource>> shards = new ArrayList<>();
  private final List<LoopBound<SocketCensus>> censuses = new ArrayList<>();
  private final ImbalanceDetector overloadDetector;

  /** Accepted load that the moving averages of the objects do not show yet. */
  private final ExpiringMap<ObjectId, Long> recentLoads;

  private final ExpiringMap<ObjectId, Long> lastSecondLoads;

  /** Replaced and never modified, because the shards read it. */
  private volatile Map<IncarnationId, LoadReport> reports = Map.of();

  private @Nullable IncarnationId incarnation;
  private @Nullable LoadReport localReport;
  private double localLoad;
  private boolean isLeaving;
  private int nextPeerIndex;

  public LoadBalancer(
      ClusterContext context,
      Supplier<List<Member>> members,
      PlacementConfig config,
      Map<String, Integer> schemaVersions) {
    this.context = context;
    this.members = members;
    this.config = config;
    this.schemaVersions = schemaVersions;
    overloadDetector = new ImbalanceDetector(config);
    recentLoads = new ExpiringMap<>(context.scheduler(), Duration.ofSeconds(10));
    lastSecondLoads = new ExpiringMap<>(context.scheduler(), Duration.ofSeconds(1));
    context
        .messenger()
        .register(Service.PLACEMENT, (_, message) -> storeReport(LoadReport.decode(message)));
  }

  /** Adds the shard with the next index. */
  public void addShard(LoopBound<LoadSource> shard, LoopBound<SocketCensus> census) {
    censuses.add(census);
    shards.add(shard);
  }

  /** Starts to balance for {@code started}, which the shards have been told of. */
  public void startIncarnation(IncarnationId started) {
    incarnation = started;
    localLoad = 0;
    if (localReport == null) {
      reportLoad(!isLeaving);
    }
    scheduleRound(started, new Rebalancer(config, context.localPeer().zone()));
  }

  public void endIncarnation() {
    incarnation = null;
  }

  /** Tells all peers that this node accepts no further object. */
  public void beginLeaving() {
    isLeaving = true;
    reportLoad(false);
  }

  /** Any thread may call it. */
  @Nullable LoadReport findReport(Member member) {
    return reports.get(member.incarnation());
  }

  /**
   * Whether another member's application has {@code type}, or is not known yet. Any thread may call
   * it.
   */
  public boolean mayPeerHaveType(String type) {
    return members.get().stream()
        .filter(member -> !isOnLocalDisk(member))
        .map(member -> Optional.ofNullable(findReport(member)))
        .anyMatch(report -> report.isEmpty() || report.get().schemaVersions().containsKey(type));
  }

  /** Any thread may call it. */
  LoopBound<LoadBalancer> bindToLoop() {
    return new LoopBound<>(context.scheduler(), this);
  }

  boolean admitMove(ObjectId objectId, long load, boolean isForBalance) {
    double meanLoad = getMeanLoad();
    boolean hasRoom =
        sumLoads(lastSecondLoads) < Math.max(MIN_LOAD_PER_SECOND, meanLoad / FILL_SECONDS)
            && localLoad + sumLoads(recentLoads) + load
                <= meanLoad + Math.max(1, config.getTolerance(meanLoad) / 2);
    if (isForBalance && !hasRoom) {
      return false;
    }
    recentLoads.put(objectId, load);
    lastSecondLoads.put(objectId, load);
    return true;
  }

  private static long sumLoads(ExpiringMap<ObjectId, Long> loads) {
    return loads.streamValues().mapToLong(Long::longValue).sum();
  }

  private void scheduleRound(IncarnationId expected, Rebalancer rebalancer) {
    context
        .scheduler()
        .schedule(
            config.reportInterval().toNanos(),
            () ->
                LoopBound.<LoadSource, LoadSource.Measurement>callAll(
                    shards,
                    context.scheduler(),
                    LoadSource::measureLoad,
                    measurements -> {
                      if (expected.equals(incarnation)) {
                        balanceLoad(
                            measurements, rebalancer, () -> scheduleRound(expected, rebalancer));
                      }
                    }));
  }

  private void balanceLoad(
      List<LoadSource.Measurement> measurements, Rebalancer rebalancer, Runnable onDone) {
    localLoad = measurements.stream().mapToDouble(LoadSource.Measurement::load).sum();
    reportLoad(!isLeaving && measurements.stream().allMatch(LoadSource.Measurement::isAccepting));
    LoopBound.<SocketCensus, List<SocketCensus.Affinity>>callAll(
        censuses,
        context.scheduler(),
        (census, reply) -> reply.accept(census.listAffinities()),
        affinities ->
            startMoves(
                measurements,
                affinities.stream().flatMap(List::stream).toList(),
                rebalancer,
                onDone));
  }

  private void startMoves(
      List<LoadSource.Measurement> measurements,
      List<SocketCensus.Affinity> affinities,
      Rebalancer rebalancer,
      Runnable onDone) {
    List<Rebalancer.Candidate> candidates = listCandidates();
    context
        .scheduler()
        .runInBackground(
            () -> {
              List<ObjectLoad> objects =
                  measurements.stream().flatMap(shard -> shard.objects().stream()).toList();
              List<Rebalancer.Move> forBalance = rebalancer.planMoves(objects, candidates);
              List<Rebalancer.Move> forLocality =
                  LocalityPlanner.planMoves(config, objects, affinities, candidates);
              // Both kinds lower this node's load, and these also end forwarding.
              return forLocality.isEmpty() ? forBalance : forLocality;
            },
            moves -> {
              if (!moves.isEmpty()
                  && measurements.stream().noneMatch(LoadSource.Measurement::isMoving)) {
                shards.forEach(shard -> shard.send(source -> source.moveObjects(moves)));
              }
              onDone.run();
            });
  }

  private void reportLoad(boolean isAccepting) {
    IncarnationId local = incarnation;
    if (local == null) {
      return;
    }
    Set<IncarnationId> current =
        members.get().stream().map(Member::incarnation).collect(Collectors.toSet());
    var retained = new LinkedHashMap<>(reports);
    retained.keySet().retainAll(current);
    reports = retained;
    double meanLoad = getMeanLoad();
    LoadReport previous = localReport;
    var report =
        new LoadReport(
            local,
            previous == null ? 0 : previous.sequence() + 1,
            isAccepting,
            overloadDetector.addSample(localLoad - meanLoad, meanLoad, current.size()),
            Math.round(localLoad),
            schemaVersions);
    localReport = report;
    storeReport(report);
    boolean isUrgent = previous == null || previous.isAccepting() != isAccepting;
    context
        .messenger()
        .multicast(
            selectPeers(isUrgent ? Integer.MAX_VALUE : REPORT_FAN_OUT),
            PeerNetwork.Lane.INTERACTIVE,
            Service.PLACEMENT,
            report.encode());
  }

  /** Returns the mean load of the nodes that accept objects. */
  private double getMeanLoad() {
    return reports.values().stream()
        .filter(LoadReport::isAccepting)
        .mapToLong(LoadReport::load)
        .average()
        .orElse(0);
  }

  /** Returns the other nodes that have reported and accept objects. */
  private List<Rebalancer.Candidate> listCandidates() {
    var candidates = new ArrayList<Rebalancer.Candidate>();
    for (Member member : members.get()) {
      LoadReport report = findReport(member);
      if (report != null && report.isAccepting() && !isOnLocalDisk(member)) {
        candidates.add(new Rebalancer.Candidate(member, report.load(), report.schemaVersions()));
      }
    }
    return candidates;
  }

  private boolean isOnLocalDisk(Member member) {
    return member.peer().diskId().equals(context.localPeer().diskId());
  }

  private List<Peer> selectPeers(int maxCount) {
    List<Member> current = members.get();
    var peers = new ArrayList<Peer>();
    for (int count = 0; count < Math.min(maxCount, current.size()); count++) {
      nextPeerIndex = (nextPeerIndex + 1) % current.size();
      if (!isOnLocalDisk(current.get(nextPeerIndex))) {
        peers.add(current.get(nextPeerIndex).peer());
      }
    }
    return peers;
  }

  private void storeReport(LoadReport report) {
    LoadReport known = reports.get(report.incarnation());
    if (known == null || report.sequence() > known.sequence()) {
      var updated = new LinkedHashMap<>(reports);
      updated.put(report.incarnation(), report);
      reports = updated;
    }
  }
}
