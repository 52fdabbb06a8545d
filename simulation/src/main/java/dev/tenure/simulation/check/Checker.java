package dev.tenure.simulation.check;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.ErasureLimit;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.LossReport;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.simulation.port.Volume;
import dev.tenure.simulation.port.World;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Passes what handlers, clients, disks and the bucket do to every {@link Invariant}. */
public final class Checker {
  private static final String LOSS_PREFIX = "losses/";

  private final World world;
  private final BucketStore bucket;
  private final LeaseTable leases = new LeaseTable();
  private final RequestedEdits edits = new RequestedEdits();
  private final ExecutionRegistry registry = new ExecutionRegistry();
  private final DurableInvariant durability = new DurableInvariant();
  private final UniquePositionInvariant positions = new UniquePositionInvariant();
  private final Map<Execution, HandlerStart> handlerStarts = new HashMap<>();
  private final BucketInspector inspector;
  private final NoSilentLossInvariant losses;
  private final RestorableInvariant restorability;
  private final OnceInvariant once;
  private final FaultBudget budget;
  private final List<Invariant> invariants;

  /** The last position that a handler saw, and the bucket's head at that time. */
  private record HandlerStart(Position position, byte @Nullable [] headBody) {}

  public Checker(World world, BucketStore bucket) {
    this.world = world;

    this.bucket = bucket;
    inspector = new BucketInspector(bucket);
    budget = new FaultBudget(world, leases);
    var epochLogs = new EpochLogs();
    losses = new NoSilentLossInvariant(budget, epochLogs);
    restorability = new RestorableInvariant(inspector, registry, positions, edits);
    once = new OnceInvariant(registry, losses);
    var oneOwner = new OneOwnerInvariant(registry, losses);
    var quorum = new QuorumInvariant(leases, durability, budget);
    var wakeUps = new WakeUpInvariant(bucket, registry, restorability);
    invariants =
        List.of(
            budget,
            epochLogs,
            durability,
            quorum,
            oneOwner,
            new PermitInvariant(bucket),
            positions,
            losses,
            restorability,
            once,
            wakeUps);
    bucket.addObserver(this::checkBucketChange);
  }

  public RequestedEdits getRequestedEdits() {
    return edits;
  }

  public FaultBudget getBudget() {
    return budget;
  }

  public Volume.SyncObserver getSyncObserver() {
    return durability;
  }

  public void checkTaskId(UUID taskId, Execution cause) {
    once.checkTaskId(taskId, cause);
  }

  public boolean isInBucket(Execution execution) {
    return durability.isInBucket(execution);
  }

  /**
   * Whether {@code command} ran in a log that has a loss record after a rollback, and its write is
   * in the bucket.
   */
  public boolean isSalvaged(Command command) {
    return registry.listExecutions(command).stream()
        .anyMatch(
            write ->
                budget.isClosedAfterRollback(write.getLogId())
                    && losses.hasLossRecord(write)
                    && isInBucket(write));
  }

  /**
   * Whether {@code volume} has an observed write that a rollback has removed from its closed log.
   * Until its salvage, damage to {@code volume} is the second of that log, beyond the fault budget.
   */
  public boolean holdsUnsalvagedWrite(Volume volume) {
    return getObjectIds().stream()
        .flatMap(objectId -> getObservedLeaves(objectId).stream())
        .anyMatch(
            write ->
                budget.isClosedAfterRollback(write.getLogId())
                    && durability.wasSyncedOn(write, volume)
                    && !isInBucket(write));
  }

  public List<ObjectId> getObjectIds() {
    return registry.getObjectIds();
  }

  public Head readHead(ObjectId objectId) {
    return inspector.readHead(ObjectKey.of(objectId));
  }

  /** Returns the last execution that the object's head holds. */
  public Execution getCheckpointedExecution(ObjectId objectId) {
    return restorability.getRestoredExecution(objectId);
  }

  /** Returns what a read that starts now must see. */
  public List<Execution> getObservedLeaves(ObjectId objectId) {
    return registry.getObservedLeaves(objectId);
  }

  /** Returns the execution that left {@code marker} in the state at {@code position}. */
  public Execution resolveMarker(ObjectId objectId, byte @Nullable [] marker, Position position) {
    return registry.resolveMarker(objectId, marker, position);
  }

  public Execution getExecution(int id) {
    return registry.getExecution(id);
  }

  /** Returns the root of the object's current generation. */
  public Execution getRoot(ObjectId objectId) {
    return registry.getRoot(objectId);
  }

  public void recordProcess(UUID processId, Volume journal) {
    leases.recordProcess(processId, journal);
  }

  /**
   * Records that a handler starts to apply {@code command} to {@code entries} at {@code position}.
   */
  public Execution recordExecution(
      ObjectId objectId,
      Position position,
      Map<String, byte[]> entries,
      Command command,
      UUID processId) {
    Execution parent = resolveMarker(objectId, entries.get(Execution.MARKER_KEY), position);
    // A detached turn can outlive its incarnation, whose log then refuses its writes.
    IncarnationId logId = leases.getLogAt(processId, world.getDispatchNanos());
    Execution execution = registry.create(parent, command, logId);
    byte[] headBody = bucket.findBody(HistoryKeys.getHeadKey(ObjectKey.of(objectId)));
    handlerStarts.put(execution, new HandlerStart(position, headBody));
    world.trace("handler", () -> execution + " after " + parent.getId() + " in " + processId);
    checkInHandler(
        () -> {
          UniquePositionInvariant.checkState("a handler", parent, entries);
          invariants.forEach(invariant -> invariant.checkExecution(execution));
        });
    return execution;
  }

  /** Records what a handler or a task has learned from the output of an object. */
  public void recordHandlerObservation(Observation observation) {
    checkInHandler(() -> recordObservation(observation));
  }

  public void recordObservation(Observation observation) {
    world.trace(
        observation.clientName(),
        () -> "saw " + observation.execution() + " at " + observation.position());
    invariants.forEach(invariant -> invariant.checkObservation(observation));
    registry.markObserved(observation.execution());
  }

  /** Records a client's mirror of a whole object, and returns the execution that it shows. */
  public Execution recordMirror(
      String clientName, ObjectId objectId, Position position, Map<String, byte[]> entries) {
    Execution execution = resolveMarker(objectId, entries.get(Execution.MARKER_KEY), position);
    UniquePositionInvariant.checkState(clientName, execution, entries);
    recordObservation(new Observation(clientName, execution, position, List.of(), null));
    return execution;
  }

  public void recordDivergence(String clientName, ObjectId objectId) {
    world.countEvent(clientName, "client_diverged");
    long firstEpoch = ClusterIdentity.decode(bucket.getBody(ClusterIdentity.KEY)).firstEpoch();
    losses.checkDivergence(clientName, readHead(objectId).claim(), firstEpoch);
  }

  /** Records that a client was told of a deletion, and continues without its last position. */
  public void recordSessionEnd(String clientName) {
    losses.forgetClient(clientName);
  }

  /**
   * Whether {@code error} is the answer to a repeat of {@code origin} that a deleted object ran.
   */
  public boolean isRepeatAfterDeletion(ObjectId objectId, String origin, HostError error) {
    return error.hasCode(ErrorCode.DEDUPLICATION_EXPIRED)
        && registry.hasRunBeforeDeletion(objectId, origin);
  }

  /** Checks a confirmation whose reply, which identifies its execution, was purged. */
  public void checkErasedAnswer(ObjectId objectId, Command command, Position position) {
    positions.expectCommand(objectId, position, command);
  }

  public void recordRefusal(Command command) {
    once.recordRefusal(command);
  }

  /**
   * Checks the bucket once every object is checkpointed.
   *
   * @param intactVolumes the undamaged disks that nodes run on, whose lost writes must be salvaged
   */
  public void checkFinalState(List<Volume> intactVolumes) {
    for (ObjectId objectId : getObjectIds()) {
      restorability.checkWholeHistory(objectId);
      Execution history = getCheckpointedExecution(objectId);
      once.checkFinalHistory(history);
      losses.checkFinalHistory(history, getObservedLeaves(objectId));
      for (Execution leaf : getObservedLeaves(objectId)) {
        if (!history.includes(leaf)) {
          world.countEvent("checker", "acknowledged_write_declared_lost");
          checkLostWrite(leaf, intactVolumes);
        }
      }
    }
  }

  /** Reports a violation that a handler has found. */
  public void reportInHandler(String promise, String message) {
    checkInHandler(
        () -> {
          throw new Violation(promise, "%s", message);
        });
  }

  /** The host catches whatever a handler throws, so a violation is thrown from the next event. */
  private void checkInHandler(Runnable check) {
    try {
      check.run();
    } catch (Violation violation) {
      world.schedule(
          0,
          () -> {
            throw violation;
          });
    }
  }

  private void checkBucketChange(
      String key, byte @Nullable [] previousBody, byte @Nullable [] body) {
    invariants.forEach(invariant -> invariant.checkBucketChange(key, previousBody, body));
    if (body != null && key.startsWith(Lease.PREFIX)) {
      Lease lease = Lease.decode(key, body);
      leases.recordLease(lease, world.getNowNanos());
      invariants.forEach(invariant -> invariant.checkLease(lease));
    } else if (body != null && key.startsWith(LossReport.PREFIX)) {
      budget.checkLossReport(key);
    } else if (body != null && key.startsWith(LOSS_PREFIX)) {
      var logId = new IncarnationId(UUID.fromString(key.split("/", -1)[1]));
      invariants.forEach(invariant -> invariant.checkLoss(logId));
    }
  }

  /**
   * A purge also erases the lost writes on a disk that returns after it (R11): those before its
   * time, and those of an epoch before the last write that it has purged, whatever their clock.
   */
  private boolean isPurged(Execution write) {
    ErasureLimit limit = readHead(write.getObjectId()).erasureLimit();
    Position position = positions.findPosition(write).orElseGet(() -> inferPosition(write));
    long requestedMillis = edits.getPurgeMillis(write.getObjectId());
    boolean precedesPurgedWrite =
        position.epoch() < limit.purgedPosition().epoch() && edits.wasPurged(write.getObjectId());
    return (write.getTimeMillis() <= requestedMillis || precedesPurgedWrite)
        && limit.isPurged(new WriteRecord.Stamp(position, write.getTimeMillis()));
  }

  /** For a write that only a caller saw: the reply to a call has no position. */
  private Position inferPosition(Execution write) {
    HandlerStart start = Objects.requireNonNull(handlerStarts.get(write));
    long claimedEpoch =
        start.headBody() == null
            ? 0
            : Head.decode(ObjectKey.of(write.getObjectId()), start.headBody()).epoch();
    return new Position(
        Math.max(claimedEpoch, start.position().epoch()), start.position().sequence() + 1);
  }

  private void checkLostWrite(Execution write, List<Volume> intactVolumes) {
    if (readHead(write.getObjectId()).claim().losses().isEmpty()
        && !budget.isClosedAfterRollback(write.getLogId())) {
      throw new Violation("P4", "%s is lost, but its head has no loss entry", write);
    }
    if (isPurged(write)) {
      return;
    }
    for (Volume volume : intactVolumes) {
      if (durability.wasSyncedOn(write, volume) && !isInBucket(write)) {
        throw new Violation("P4", "%s is lost, and was not salvaged from %s", write, volume);
      }
    }
  }
}
