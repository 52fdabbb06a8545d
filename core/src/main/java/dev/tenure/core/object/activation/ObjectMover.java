package dev.tenure.core.object.activation;

import dev.tenure.core.cluster.placement.LoadSource;
import dev.tenure.core.cluster.placement.ObjectLoad;
import dev.tenure.core.cluster.placement.Placement;
import dev.tenure.core.cluster.placement.Rebalancer;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.port.ExpiringMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Measures one incarnation's load, and moves its objects away: some for balance, or all in a drain.
 *
 * <p>Thread: the event loop.
 */
final class ObjectMover<R extends ResidentObject> {
  /** For the node. */
  private static final int MAX_CONCURRENT_DRAINS = 256;

  private static final double MIN_BUSY_REQUESTS_PER_SECOND = 0.1;

  /** An object that was used this recently is worth a claim on another node. */
  private static final long ACTIVE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final Ownership<R> ownership;
  private final HostContext<R> host;
  private final HandoverSender<R> sender;
  private List<ObjectLoad> busiestLoads = List.of();
  private final TaskLimiter drainLimiter = new TaskLimiter(0);
  private final Set<ClaimedObject<R>> movingObjects = new HashSet<>();

  /** Members that declined or did not answer, which the other objects of a drain then skip. */
  private final ExpiringMap<IncarnationId, Boolean> decliningMembers;

  private double localLoad;
  private int drainConcurrency;
  private boolean isDrainScanning;

  /** The backlog of a pause is not load, so nothing moves for a while after one (F5). */
  private long earliestMoveNanos;

  ObjectMover(Ownership<R> ownership, Locator<R> locator) {
    this.ownership = ownership;
    this.host = ownership.getHost();
    this.sender = new HandoverSender<>(host, locator);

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
    var measured = new ArrayList<ObjectLoad>();
    var busiest = new PriorityQueue<>(Comparator.comparingDouble(ObjectLoad::requestsPerSecond));
    double[] totalLoad = {0};
    if (ownership.getLog().isPaused()) {
      earliestMoveNanos = host.scheduler().getMonotonicNanos() + BACKLOG_NANOS;
    }
    ownership.visitObjects(
        object -> {
          object.measureLoad(host.scheduler().getMonotonicNanos());
          ObjectLoad load = object.getLoad();
          measured.add(load);
          totalLoad[0] += load.getLoad();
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
                  measured, localLoad, ownership.canAccept(0), !movingObjects.isEmpty()));
        });
  }

  void moveObjects(List<Rebalancer.Move> moves) {
    if (!mayMove()) {
      return;
    }
    for (Rebalancer.Move move : moves) {
      ClaimedObject<R> object = ownership.findObject(move.object().id());
      if (object != null && object.isRunning() && movingObjects.add(object)) {
        sender.handOver(object, move.target(), true, _ -> movingObjects.remove(object));
      }
    }
  }

  /** Offers a large object to another node, when idle ones cannot free enough memory. */
  void moveForMemory() {
    if (!movingObjects.isEmpty() || !mayMove()) {
      return;
    }
    long usedBytes = ownership.getMemoryBytes();
    var largest = new ArrayList<ClaimedObject<R>>(1);
    ownership.visitObjects(
        object -> {
          long byteCount = object.getMemoryBytes();
          if (object.isRunning()
              && byteCount >= usedBytes / 64
              && byteCount <= usedBytes / 2
              && (largest.isEmpty() || byteCount > largest.getFirst().getMemoryBytes())) {
            largest.clear();
            largest.add(object);
          }
        },
        () -> largest.forEach(this::offerForMemory));
  }

  private void offerForMemory(ClaimedObject<R> object) {
    Member target = chooseTarget(object);
    if (target != null && object.isRunning() && movingObjects.isEmpty()) {
      host.recordEvent("memory_move_offered");
      movingObjects.add(object);
      sender.handOver(
          object,
          target,
          false,
          hasLeft -> {
            movingObjects.remove(object);
            if (!hasLeft) {
              decliningMembers.put(target.incarnation(), true);
            }
          });
    }
  }

  private boolean mayMove() {
    return host.scheduler().getMonotonicNanos() - earliestMoveNanos >= 0
        && !ownership.getLog().isPaused()
        && host.node().objectBucket().getConsecutiveFailureCount() == 0;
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
        Math.min(targetCount > 0 ? targetCount : maxConcurrency, maxConcurrency - drainConcurrency);
    drainConcurrency += addedCount;
    drainLimiter.raiseConcurrency(addedCount);
    if (!isDrainScanning) {
      isDrainScanning = true;
      ownership.visitObjects(this::queueDrain, () -> isDrainScanning = false);
    }
  }

  private void queueDrain(ClaimedObject<R> object) {
    if (object.isRunning() && movingObjects.add(object)) {
      drainLimiter.submit(
          onEnded -> {
            object.awaitEnding(
                _ -> {
                  movingObjects.remove(object);
                  onEnded.run();
                });
            drainObject(object, 2);
          });
    }
  }

  private void drainObject(ClaimedObject<R> object, int remainingOfferCount) {
    if (!object.isRunning()) {
      return;
    }
    R resident = object.getResident();
    Member target = chooseTarget(object);
    boolean isActive = resident.getConnectionCount() > 0 || resident.getIdleNanos() < ACTIVE_NANOS;
    if (target == null || !isActive || remainingOfferCount == 0) {
      object.prepareRelease(object::release);
      return;
    }
    sender.handOver(
        object,
        target,
        false,
        hasLeft -> {
          if (!hasLeft) {
            decliningMembers.put(target.incarnation(), true);
            drainObject(object, remainingOfferCount - 1);
          }
        });
  }

  private @Nullable Member chooseTarget(ClaimedObject<R> object) {
    Placement placement = host.placement();
    return placement.chooseTarget(
        object.getKey(),
        object.getId().type(),
        object.getSchemaVersion(),
        member ->
            placement.isOnLocalDisk(member) || decliningMembers.get(member.incarnation()) != null);
  }
}
