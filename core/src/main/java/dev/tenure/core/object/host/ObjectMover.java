package dev.tenure.core.object.host;

import dev.tenure.core.cluster.placement.CongestionProbe;
import dev.tenure.core.cluster.placement.LoadSource;
import dev.tenure.core.cluster.placement.MovePlanner;
import dev.tenure.core.cluster.placement.ObjectLoad;
import dev.tenure.core.cluster.placement.PlacedObject;
import dev.tenure.core.cluster.placement.Placement;
import dev.tenure.core.cluster.placement.SocketCensus;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.object.activation.Locator;
import dev.tenure.core.object.claim.ClaimedObject;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.object.claim.Ownership;
import dev.tenure.core.object.claim.ResidentObject;
import dev.tenure.core.port.ExpiringMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Measures one incarnation's load, and moves its objects away: some for balance, or all in a drain.
 *
 * <p>Thread: the event loop.
 */
final class ObjectMover<R extends ResidentObject> {
  /** On all shards together. */
  private static final int MAX_CONCURRENT_DRAINS = 256;

  private static final double MIN_BUSY_REQUESTS_PER_SECOND = 0.1;

  /** An object that was used this recently is worth a claim on another node. */
  private static final long ACTIVE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final Ownership<R> ownership;
  private final HostContext<R> host;
  private final HandoverSender<R> sender;
  private final CongestionProbe congestionProbe;
  private List<ObjectLoad> busiestLoads = List.of();
  private final TaskLimiter drainLimiter = new TaskLimiter(0);
  private final Set<ClaimedObject<R>> movingObjects = new HashSet<>();

  /** Members that declined or did not answer, which the other objects of a drain then skip. */
  private final ExpiringMap<IncarnationId, Boolean> decliningMembers;

  private double localLoad;
  private int drainConcurrency;
  private long movedTotal;
  private boolean isVisiting;

  /** The backlog of a pause is not load, so nothing moves for a while after one (F5). */
  private long earliestMoveNanos;

  ObjectMover(Ownership<R> ownership, Locator<R> locator) {
    this.ownership = ownership;
    this.host = ownership.getHost();
    this.sender = new HandoverSender<>(host, locator);
    this.congestionProbe = new CongestionProbe(host.scheduler(), ownership.getLog());
    this.decliningMembers = new ExpiringMap<>(host.scheduler(), Duration.ofSeconds(5));
    this.earliestMoveNanos = host.scheduler().getMonotonicNanos();
  }

  double getLocalLoad() {
    return localLoad;
  }

  /** Returns the highest request rates of the last measurement, in no order. */
  List<ObjectLoad> getBusiestLoads() {
    return busiestLoads;
  }

  void measureLoad(Consumer<LoadSource.Measurement> callback) {
    var measured = new ArrayList<PlacedObject>();
    var busiest = new PriorityQueue<>(Comparator.comparingDouble(ObjectLoad::requestsPerSecond));
    double[] totalLoad = {0};
    double[] cappedLoad = {0};
    int[] socketCount = {0};
    int[] forwardedCount = {0};
    if (ownership.getLog().isPaused()) {
      earliestMoveNanos = host.scheduler().getMonotonicNanos() + BACKLOG_NANOS;
    }
    ownership.visitObjects(
        object -> {
          object.measureLoad(host.scheduler().getMonotonicNanos());
          if (object.isKeptClaim()) {
            return;
          }
          ObjectLoad load = object.getLoad();
          var placed =
              new PlacedObject(
                  load,
                  host.placement().getSockets(load.id()),
                  object.isRunning() && object.getResident().hasOpenStreams());
          measured.add(placed);
          totalLoad[0] += placed.getLoad();
          cappedLoad[0] += placed.getCappedLoad();
          socketCount[0] += placed.sockets().totalCount();
          forwardedCount[0] += placed.sockets().getForwardedCount();
          if (load.requestsPerSecond() >= MIN_BUSY_REQUESTS_PER_SECOND) {
            busiest.add(load);
          }
          if (busiest.size() > ObjectHost.BUSIEST_OBJECT_COUNT) {
            busiest.remove();
          }
        },
        () -> {
          busiestLoads = List.copyOf(busiest);
          localLoad = totalLoad[0];
          callback.accept(
              new LoadSource.Measurement(
                  measured,
                  localLoad,
                  cappedLoad[0],
                  socketCount[0],
                  forwardedCount[0],
                  ownership.canAccept(0),
                  congestionProbe.takeSample(),
                  !movingObjects.isEmpty(),
                  movedTotal));
        });
  }

  void moveObjects(List<MovePlanner.Move> moves) {
    if (!mayMove()) {
      return;
    }
    for (MovePlanner.Move move : moves) {
      ClaimedObject<R> object = ownership.findObject(move.object().id());
      if (object != null && object.isRunning() && movingObjects.add(object)) {
        // The target would not learn that the sockets have moved on, and so would not follow them.
        // A plain socket or a stream may also have arrived since the move was planned.
        BooleanSupplier isUseful =
            () ->
                move.isFollowing()
                    ? areSocketsAt(object, move.target())
                    : !hasImmovableClient(object);
        handOver(
            object,
            move.target(),
            !move.isFollowing(),
            isUseful,
            _ -> movingObjects.remove(object));
      }
    }
  }

  private boolean hasImmovableClient(ClaimedObject<R> object) {
    return host.placement().getSockets(object.getId()).plainCount() > 0
        || object.getResident().hasOpenStreams();
  }

  private boolean areSocketsAt(ClaimedObject<R> object, Member member) {
    return member
        .peer()
        .processId()
        .equals(host.placement().getSockets(object.getId()).betterGatewayId());
  }

  /**
   * Offers a large object to another node, when idle ones cannot free enough memory. It has plain
   * sockets or streams only if all large ones do.
   */
  void moveForMemory() {
    if (!movingObjects.isEmpty() || !mayMove()) {
      return;
    }
    long usedBytes = ownership.getMemoryBytes();
    var largeObjects = new ArrayList<ClaimedObject<R>>();
    visitOnce(
        object -> {
          if (object.getMemoryBytes() >= usedBytes / 64
              && object.getMemoryBytes() <= usedBytes / 2) {
            largeObjects.add(object);
          }
        },
        () ->
            largeObjects.stream()
                .filter(object -> object.isRunning() && !object.hasRunningCommand())
                .max(
                    Comparator.comparing((ClaimedObject<R> object) -> !hasImmovableClient(object))
                        .thenComparingLong(ClaimedObject::getMemoryBytes))
                .ifPresent(this::offerForMemory));
  }

  private void offerForMemory(ClaimedObject<R> object) {
    Member target = chooseTarget(object);
    if (target != null && movingObjects.add(object)) {
      host.recordEvent("memory_move_offered");
      handOver(object, target, false, () -> true, _ -> movingObjects.remove(object));
    }
  }

  /** Visits the objects in slices, unless an earlier visit is still running. */
  private void visitOnce(Consumer<ClaimedObject<R>> visitor, Runnable onDone) {
    if (!isVisiting) {
      isVisiting = true;
      ownership.visitObjects(
          visitor,
          () -> {
            isVisiting = false;
            onDone.run();
          });
    }
  }

  private boolean mayMove() {
    return host.scheduler().getMonotonicNanos() - earliestMoveNanos >= 0
        && !ownership.getLog().isPaused()
        && !host.node().objectBucket().hasFailures();
  }

  /**
   * Starts to move or release every object that is not leaving yet. Each call allows one more move
   * at a time for each other member, so that a target which has just started compiles its code on
   * the first few objects.
   */
  void drainObjects() {
    int targetCount = host.cluster().getMembers().size() - 1;
    int maxConcurrency = host.node().getShardShare(MAX_CONCURRENT_DRAINS);
    int addedCount =
        Math.min(
            targetCount > 0 ? host.node().getShardShare(targetCount) : maxConcurrency,
            maxConcurrency - drainConcurrency);
    drainConcurrency += addedCount;
    drainLimiter.raiseConcurrency(addedCount);
    visitOnce(
        object -> {
          if (object.isKeptClaim() && !movingObjects.contains(object)) {
            // They are many, and would delay the moves of the objects that are in use.
            object.requestRelease(_ -> object.isKeptClaim());
          } else if (object.isRunning() && movingObjects.add(object)) {
            drainLimiter.submit(onEnded -> startDrain(object, onEnded));
          }
        },
        () -> {});
  }

  /** The sockets go first, because only their clients know which node is next for the object. */
  private void startDrain(ClaimedObject<R> object, Runnable onEnded) {
    object.awaitEnding(
        _ -> {
          movingObjects.remove(object);
          onEnded.run();
        });
    if (host.placement().hasAcceptingPeer()) {
      host.placement().evacuateSockets(object.getId(), () -> drainObject(object, 2));
    } else {
      drainObject(object, 2);
    }
  }

  private void drainObject(ClaimedObject<R> object, int remainingOfferCount) {
    if (!object.isRunning()) {
      return;
    }
    R resident = object.getResident();
    Member target = chooseTarget(object);
    boolean isActive = resident.getConnectionCount() > 0 || resident.getIdleNanos() < ACTIVE_NANOS;
    // Plain sockets close in any case, and the first that reconnects activates the object there.
    SocketCensus.Spread sockets = host.placement().getSockets(object.getId());
    boolean isPlainOnly = sockets.plainCount() > 0 && sockets.plainCount() == sockets.totalCount();
    if (target == null || !isActive || isPlainOnly || remainingOfferCount == 0) {
      object.prepareRelease(object::release);
      return;
    }
    handOver(
        object,
        target,
        false,
        () -> true,
        hasLeft -> {
          if (!hasLeft) {
            drainObject(object, remainingOfferCount - 1);
          }
        });
  }

  private void handOver(
      ClaimedObject<R> object,
      Member target,
      boolean isForBalance,
      BooleanSupplier isUseful,
      Consumer<Boolean> callback) {
    sender.handOver(
        object,
        target,
        isForBalance,
        isUseful,
        hasLeft -> {
          movedTotal += hasLeft ? 1 : 0;
          if (!hasLeft && !isForBalance && isUseful.getAsBoolean()) {
            decliningMembers.put(target.incarnation(), true);
          }
          callback.accept(hasLeft);
        });
  }

  private @Nullable Member chooseTarget(ClaimedObject<R> object) {
    Placement placement = host.placement();
    return placement.chooseTarget(
        object.getLoad(),
        member ->
            placement.isOnLocalDisk(member) || decliningMembers.get(member.incarnation()) != null);
  }
}
