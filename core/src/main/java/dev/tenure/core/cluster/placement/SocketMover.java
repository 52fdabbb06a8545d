package dev.tenure.core.cluster.placement;

import dev.tenure.api.ObjectId;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Peer;
import dev.tenure.core.port.SlicedVisit;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Asks the clients of one shard to move their sockets, and admits the sockets that move here.
 *
 * <p>Only a client or its load balancer knows which node an object's name hashes to. One socket of
 * an object therefore goes first, as a probe, and the others are asked only once it has moved. A
 * client with a route needs no probe to reach the owner, or the successor of a node that leaves.
 *
 * <p>Invariant: the sockets of an object are probed only if all of them on this shard can move.
 *
 * <p>Thread: the shard.
 */
public final class SocketMover {
  /** A client's socket on this shard. */
  public interface Socket {
    /** Does nothing if the socket has closed. */
    void requestMove(ServerFrame.Move request);

    /** Sends the client its route, if it follows routes and that has changed. */
    void refreshRoute();
  }

  /**
   * This shard's sockets.
   *
   * @param groupCount the objects that have movable sockets here
   * @param forwardedGroupCount those of them that run elsewhere
   * @param arrivedTotal the moving sockets that were admitted
   * @param departedTotal the connections that have moved away
   * @param isOverloaded whether the shard paces its clients
   */
  record Status(
      int groupCount,
      int forwardedGroupCount,
      long arrivedTotal,
      long departedTotal,
      boolean isOverloaded) {}

  private static final long TICK_NANOS = Duration.ofMillis(20).toNanos();
  private static final int REQUESTS_PER_TICK = 16;

  /** A move takes a client about six round trips. */
  private static final long MOVE_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long RETURN_INTERVAL_NANOS = Duration.ofMillis(1500).toNanos();
  private static final int RETURN_REQUEST_COUNT = 3;

  /** After this many more timeouts than moves, the clients evidently know no other node. */
  private static final int MAX_EXCESS_TIMEOUT_COUNT = 32;

  /** How often the end of a drain asks a socket to move. A client tries once for each request. */
  private static final int MAX_FINAL_ROUND_COUNT = 5;

  /** A ticket is twice the tag of the process that issued it, plus this for a probe. */
  private static final long PROBE_BIT = 1;

  /** Added to a probe that may join the object's other sockets. Earlier nodes ignore it. */
  private static final long JOIN_BIT = 1L << 52;

  /** Added to the tag of the only process that may admit the socket, in place of the issuer's. */
  private static final long TARGET_BIT = 1L << 51;

  /** At this many more failed moves to an owner than others, the balancer ignores names. */
  private static final int MAX_EXCESS_RETURN_FAILURE_COUNT = 32;

  private record Request(Socket socket, ServerFrame.Move frame) {}

  /** The movable sockets of one object. */
  private static final class Group {
    final ObjectId objectId;
    final LinkedHashSet<Socket> movableSockets = new LinkedHashSet<>(4);
    final List<Runnable> evacuationCallbacks = new ArrayList<>(0);

    /** From 0 to 1, and the same on all shards, which thus probe a crowded object together. */
    final double sweepKey;

    boolean isProbed;

    /** Whether an evacuation has ended without all sockets, so that a further one is a repeat. */
    boolean hasTimedOut;

    Group(ObjectId objectId) {
      this.objectId = objectId;
      sweepKey = (ObjectKey.of(objectId).low() >>> 11) * 0x1.0p-53;
    }
  }

  private final NodeContext context;
  private final SocketCensus census;
  private final Map<ObjectId, Integer> fixedCounts = new HashMap<>();
  private final long ticket;
  private final RouteTable routes;
  private final Map<ObjectId, Group> groups = new HashMap<>();

  /** The groups in the order of a hash, so that a sweep fills a node at an even rate. */
  private final TreeMap<Double, Group> sweepOrder = new TreeMap<>();

  private final ArrayDeque<Request> requests = new ArrayDeque<>();
  private BooleanSupplier overloadSignal = () -> false;
  private long arrivedTotal;
  private long departedTotal;
  private long timeoutTotal;
  private long routeVersion;
  private int excessReturnFailureCount;
  private boolean isFilling = true;
  private boolean isLeaving;

  public SocketMover(NodeContext context, SocketCensus census) {
    this.context = context;
    this.census = census;
    routes = new RouteTable(context.cluster());
    ticket = computeTicket(context.cluster().getLocalPeer());
  }

  private static long computeTicket(Peer peer) {
    UUID processId = peer.processId();
    long bits = processId.getMostSignificantBits() ^ processId.getLeastSignificantBits();
    return 2 * (1 + Math.floorMod(bits, (1L << 50) - 1));
  }

  public RouteTable getRoutes() {
    return routes;
  }

  public void setOverloadSignal(BooleanSupplier overloadSignal) {
    this.overloadSignal = overloadSignal;
  }

  /** Counts a socket that cannot move, such as a plain one, until the result is run. */
  public Runnable addFixedSocket(ObjectId objectId) {
    fixedCounts.merge(objectId, 1, Integer::sum);
    return () -> fixedCounts.compute(objectId, (_, count) -> count == 1 ? null : count - 1);
  }

  public void addSocket(ObjectId objectId, Socket socket) {
    Group group = groups.computeIfAbsent(objectId, Group::new);
    sweepOrder.put(group.sweepKey, group);
    group.movableSockets.add(socket);
    // The drain has passed this object, or is waiting for its sockets.
    if (isLeaving && (group.movableSockets.size() == 1 || !group.evacuationCallbacks.isEmpty())) {
      requestMoves(group);
    }
  }

  /** {@code hasMoved} is true if the socket was asked to move, and another has replaced it. */
  public void removeSocket(ObjectId objectId, Socket socket, boolean hasMoved) {
    Group group = Objects.requireNonNull(groups.get(objectId));
    group.movableSockets.remove(socket);
    if (hasMoved) {
      departedTotal++;
      context.events().recordEvent("socket_moved");
      if (group.isProbed) {
        group.isProbed = false;
        requestMoves(group);
      }
    }
    if (group.movableSockets.isEmpty()) {
      groups.remove(objectId);
      sweepOrder.remove(group.sweepKey);
      group.evacuationCallbacks.forEach(context.scheduler()::defer);
      group.evacuationCallbacks.clear();
    }
  }

  /**
   * Decides on a standby socket with {@code moveTicket}. A probe is a gain only at a node that
   * lacks its share, owns the object or has all its other sockets; behind a random balancer it
   * lands anywhere.
   */
  public boolean admitSocket(ObjectId objectId, long moveTicket, boolean isOwner) {
    if ((moveTicket & TARGET_BIT) != 0) {
      return !isLeaving && (moveTicket & ~(TARGET_BIT | PROBE_BIT)) == ticket;
    }
    boolean isJoining = (moveTicket & JOIN_BIT) != 0 && groups.containsKey(objectId);
    boolean isAdmitted =
        !isLeaving
            && (moveTicket & ~(PROBE_BIT | JOIN_BIT)) != ticket
            && ((moveTicket & PROBE_BIT) == 0 || isFilling || isOwner || isJoining);
    arrivedTotal += isAdmitted ? 1 : 0;
    return isAdmitted;
  }

  /**
   * Asks a client without routes that has left a silent node to return, before the object would
   * follow it.
   */
  public void scheduleReturn(Socket socket) {
    for (int count = 1; count <= RETURN_REQUEST_COUNT; count++) {
      context
          .scheduler()
          .schedule(
              count * RETURN_INTERVAL_NANOS,
              () -> {
                if (!overloadSignal.getAsBoolean()) {
                  socket.requestMove(createProbe());
                }
              });
    }
  }

  /** Whether a move to the owner would add to an overload, or oppose the moves toward this node. */
  public boolean shouldDelayReturn() {
    return isFilling || isLeaving || overloadSignal.getAsBoolean();
  }

  /** Asks a forwarded socket to move to {@code owner}, unless most such requests have failed. */
  public boolean tryRequestReturn(ObjectId objectId, Socket socket, Peer owner) {
    if (excessReturnFailureCount >= MAX_EXCESS_RETURN_FAILURE_COUNT) {
      return false;
    } else if (excessReturnFailureCount == MAX_EXCESS_RETURN_FAILURE_COUNT - 1) {
      // Further requests wait for this one's result.
      excessReturnFailureCount++;
    }
    Objects.requireNonNull(groups.get(objectId)).isProbed = false;
    // An owner of an earlier release takes the ticket for a probe, which it admits.
    var frame = new ServerFrame.Move(computeTicket(owner) | TARGET_BIT | PROBE_BIT, false, true);
    queueRequest(new Request(socket, frame));
    return true;
  }

  public void recordReturnResult(boolean hasMoved) {
    excessReturnFailureCount =
        Math.clamp(
            excessReturnFailureCount + (hasMoved ? -1 : 1),
            -MAX_EXCESS_RETURN_FAILURE_COUNT,
            MAX_EXCESS_RETURN_FAILURE_COUNT);
  }

  /** Admits no further socket. */
  public void beginLeaving() {
    isLeaving = true;
  }

  /** Moves an object's sockets off this node, and runs {@code onDone} after that or a timeout. */
  public void evacuateSockets(ObjectId objectId, Runnable onDone) {
    Group group = groups.get(objectId);
    if (group == null || timeoutTotal - departedTotal > MAX_EXCESS_TIMEOUT_COUNT) {
      onDone.run();
    } else {
      evacuateGroup(group, onDone);
    }
  }

  private void evacuateGroup(Group group, Runnable onDone) {
    group.isProbed = false;
    group.evacuationCallbacks.add(onDone);
    requestMoves(group);
    context
        .scheduler()
        .schedule(
            computeTimeoutNanos(requests.size()),
            () -> {
              if (group.evacuationCallbacks.remove(onDone)) {
                timeoutTotal++;
                group.hasTimedOut = true;
                onDone.run();
              }
            });
  }

  /**
   * Moves all sockets that a drain has left: those of other nodes' objects, and those whose moves
   * have failed or are slow. It asks them again in rounds that end before {@code
   * retryDeadlineNanos}, provided that some move has shown that the clients know another node.
   */
  public void evacuateAll(long retryDeadlineNanos, Runnable onDone) {
    runFinalRound(1, retryDeadlineNanos, onDone);
  }

  private void runFinalRound(int roundNumber, long retryDeadlineNanos, Runnable onDone) {
    boolean mayRepeat = computeRoundEndNanos() - retryDeadlineNanos < 0;
    evacuateGroups(
        sweepOrder.values().stream().filter(group -> mayRepeat || !group.hasTimedOut).toList(),
        () -> {
          if (!groups.isEmpty()
              && departedTotal > 0
              && roundNumber < MAX_FINAL_ROUND_COUNT
              && computeRoundEndNanos() - retryDeadlineNanos < 0) {
            runFinalRound(roundNumber + 1, retryDeadlineNanos, onDone);
          } else {
            onDone.run();
          }
        });
  }

  /** The monotonic time at which a round that starts now times out. */
  private long computeRoundEndNanos() {
    int socketCount = groups.values().stream().mapToInt(group -> group.movableSockets.size()).sum();
    return context.scheduler().getMonotonicNanos()
        + computeTimeoutNanos(requests.size() + socketCount);
  }

  private static long computeTimeoutNanos(int queuedRequestCount) {
    return MOVE_TIMEOUT_NANOS + TICK_NANOS * queuedRequestCount / REQUESTS_PER_TICK;
  }

  private void evacuateGroups(List<Group> remainingGroups, Runnable onDone) {
    int[] remainingCount = {remainingGroups.size() + 1};
    Runnable countDown =
        () -> {
          if (--remainingCount[0] == 0) {
            onDone.run();
          }
        };
    remainingGroups.forEach(group -> evacuateGroup(group, countDown));
    countDown.run();
  }

  Status getStatus() {
    int forwardedCount = (int) groups.values().stream().filter(this::isForwarded).count();
    return new Status(
        groups.size(), forwardedCount, arrivedTotal, departedTotal, overloadSignal.getAsBoolean());
  }

  /** Starts an interval of the {@link LoadBalancer}, and updates the clients' routes. */
  void startInterval(boolean isFilling) {
    this.isFilling = isFilling;
    // One request an interval finds out whether the balancer has been reconfigured.
    excessReturnFailureCount =
        Math.min(excessReturnFailureCount, MAX_EXCESS_RETURN_FAILURE_COUNT - 1);
    long currentVersion = routes.updateVersion();
    if (routeVersion != currentVersion) {
      routeVersion = currentVersion;
      SlicedVisit.forEach(
          context.scheduler(),
          sweepOrder.values().stream().flatMap(group -> group.movableSockets.stream()).toList(),
          Socket::refreshRoute);
    }
  }

  /**
   * Probes the groups in {@code slice}, spread over {@code interval}. If this node {@code
   * hasExcess}, any other admits them.
   */
  void probeGroups(SweepSchedule.Slice slice, Duration interval, boolean hasExcess) {
    ServerFrame.Move probe = hasExcess ? new ServerFrame.Move(ticket, false) : createProbe();
    scheduleProbes(slice, interval, probe, _ -> true);
  }

  /** Like {@link #probeGroups}, for the groups whose objects run elsewhere. */
  void probeForwardedGroups(SweepSchedule.Slice slice, Duration interval) {
    scheduleProbes(slice, interval, createProbe(), this::isForwarded);
  }

  private boolean isForwarded(Group group) {
    return !census.hasSockets(group.objectId);
  }

  private void scheduleProbes(
      SweepSchedule.Slice slice,
      Duration interval,
      ServerFrame.Move probe,
      Predicate<Group> filter) {
    sweepOrder
        .subMap(slice.start(), slice.end())
        .forEach(
            (key, group) -> {
              if (!filter.test(group)) {
                return;
              }
              double share = (key - slice.start()) / (slice.end() - slice.start());
              context
                  .scheduler()
                  .schedule((long) (share * interval.toNanos()), () -> probeGroup(group, probe));
            });
  }

  private void probeGroup(Group group, ServerFrame.Move probe) {
    if (!isLeaving && !group.movableSockets.isEmpty() && !fixedCounts.containsKey(group.objectId)) {
      group.isProbed = true;
      // In turn, because a client may be asleep.
      Socket socket = group.movableSockets.removeFirst();
      group.movableSockets.add(socket);
      boolean mayJoin = (probe.ticket() & PROBE_BIT) != 0 && census.isSplitInTwo(group.objectId);
      socket.requestMove(mayJoin ? new ServerFrame.Move(probe.ticket() | JOIN_BIT, false) : probe);
    }
  }

  private ServerFrame.Move createProbe() {
    return new ServerFrame.Move(ticket | PROBE_BIT, false);
  }

  private void requestMoves(Group group) {
    var frame = new ServerFrame.Move(ticket, isLeaving);
    group.movableSockets.forEach(socket -> queueRequest(new Request(socket, frame)));
  }

  private void queueRequest(Request request) {
    requests.add(request);
    if (requests.size() == 1) {
      context.scheduler().defer(this::sendRequests);
    }
  }

  private void sendRequests() {
    for (int count = 0; count < REQUESTS_PER_TICK && !requests.isEmpty(); count++) {
      Request request = requests.getFirst();
      request.socket().requestMove(request.frame());
      requests.removeFirst();
    }
    if (!requests.isEmpty()) {
      context.scheduler().schedule(TICK_NANOS, this::sendRequests);
    }
  }
}
