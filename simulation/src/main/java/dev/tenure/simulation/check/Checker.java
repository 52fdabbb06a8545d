package dev.tenure.simulation.check;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.history.Head;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.simulation.port.Volume;
import dev.tenure.simulation.port.World;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Passes what handlers, clients, disks and the bucket do to every {@link Invariant}. */
public final class Checker {
  private final World world;
  private final ExecutionRegistry registry = new ExecutionRegistry();
  private final DurableInvariant durability = new DurableInvariant();
  private final BucketInspector inspector;
  private final NoSilentLossInvariant losses;
  private final RestorableInvariant restorability;
  private final OnceInvariant once;
  private final FaultBudget budget;
  private final List<Invariant> invariants;

  public Checker(World world, BucketStore bucket) {
    this.world = world;
    var positions = new UniquePositionInvariant();
    inspector = new BucketInspector(bucket);
    losses = new NoSilentLossInvariant(bucket);
    restorability = new RestorableInvariant(inspector, registry, positions);
    once = new OnceInvariant(losses);
    budget = new FaultBudget(losses);
    var oneOwner = new OneOwnerInvariant(registry, losses);
    invariants = List.of(budget, durability, oneOwner, positions, losses, restorability, once);
    bucket.addObserver(
        (key, previousBody, body) ->
            invariants.forEach(each -> each.checkBucketChange(key, previousBody, body)));
  }

  public FaultBudget getBudget() {
    return budget;
  }

  public Volume.SyncObserver getSyncObserver() {
    return durability;
  }

  public boolean hasDeclaredLoss() {
    return losses.hasDeclaredLoss();
  }

  public boolean isInBucket(Execution execution) {
    return durability.isInBucket(execution);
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

  public Execution resolveMarker(ObjectId objectId, byte @Nullable [] marker) {
    return registry.resolveMarker(objectId, marker);
  }

  /** Records that a handler starts to apply {@code command} to a storage with {@code entries}. */
  public Execution recordExecution(
      ObjectId objectId, Map<String, byte[]> entries, Command command, UUID processId) {
    try {
      Execution parent = resolveMarker(objectId, entries.get(Execution.MARKER_KEY));
      UniquePositionInvariant.checkState("a handler", parent, entries);
      Execution execution = registry.create(parent, command, processId);
      world.trace("handler", () -> execution + " after " + parent.getId() + " in " + processId);
      invariants.forEach(invariant -> invariant.checkExecution(execution));
      return execution;
    } catch (Violation violation) {
      // The host catches whatever a handler throws.
      world.schedule(
          0,
          () -> {
            throw violation;
          });
      throw violation;
    }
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
    Execution execution = resolveMarker(objectId, entries.get(Execution.MARKER_KEY));
    UniquePositionInvariant.checkState(clientName, execution, entries);
    recordObservation(new Observation(clientName, execution, position, List.of(), null));
    return execution;
  }

  public void recordDivergence(String clientName) {
    world.countEvent(clientName, "client_diverged");
    losses.checkDivergence(clientName);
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

  private void checkLostWrite(Execution write, List<Volume> intactVolumes) {
    if (readHead(write.getObjectId()).claim().losses().isEmpty()) {
      throw new Violation("P4", "%s is lost, but its head has no loss entry", write);
    }
    for (Volume volume : intactVolumes) {
      if (durability.wasSyncedOn(write, volume) && !isInBucket(write)) {
        throw new Violation("P4", "%s is lost, and was not salvaged from %s", write, volume);
      }
    }
  }
}
