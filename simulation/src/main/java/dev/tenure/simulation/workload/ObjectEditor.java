package dev.tenure.simulation.workload;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.CoreNode;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.simulation.check.Checker;
import dev.tenure.simulation.check.Execution;
import dev.tenure.simulation.check.Observation;
import dev.tenure.simulation.check.Violation;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Restores and deletes objects, as {@code tenure restore} and {@code tenure delete} do. */
public final class ObjectEditor {
  private final Fleet fleet;
  private final Checker checker;
  private int commandCount;

  public ObjectEditor(Fleet fleet, Checker checker) {
    this.fleet = fleet;
    this.checker = checker;
  }

  /** Requests a restore to the state that {@code earlier} saw. It is sent once. */
  public void restore(SimulatedNode node, Observation earlier) {
    Execution source = earlier.execution().getSource();
    ObjectId objectId = source.getObjectId();
    var point = new HistoryPoint.AtPosition(Objects.requireNonNull(earlier.position()));
    checker.getRequestedEdits().addRestore(source);
    execute(node, objectId, new ObjectCommand.Restore(point), source.createMarker());
  }

  /** Requests a deletion. It is sent once. */
  public void delete(SimulatedNode node, ObjectId objectId) {
    checker.getRequestedEdits().addDeletion(objectId);
    execute(node, objectId, new ObjectCommand.Delete(), new byte[0]);
  }

  /** Requests a purge of the history that is older than a few seconds. It is sent once. */
  public void purge(SimulatedNode node, ObjectId objectId) {
    long ageMillis = fleet.getWorld().getRandom().nextLong(3000);
    long timeMillis = node.getLoop(objectId).getWallMillis() - ageMillis;
    checker.getRequestedEdits().addPurge(objectId, timeMillis);
    var command = new ObjectCommand.Purge(new HistoryPoint.AtTime(timeMillis));
    CoreNode core = node.getCore();
    node.getLoop(objectId)
        .post(
            0,
            () ->
                core.getShard(objectId)
                    .getObjectHost()
                    .execute(
                        objectId, command, result -> checkNotCorrupt(command, objectId, result)));
  }

  private static void checkNotCorrupt(
      ObjectCommand command, ObjectId objectId, ObjectCommand.Result result) {
    if (result instanceof ObjectCommand.Failed(HostError error)
        && error.hasCode(ErrorCode.CORRUPT_DATA)) {
      throw new Violation("P5", "%s of %s failed: %s", command, objectId, error);
    }
  }

  private void execute(
      SimulatedNode node, ObjectId objectId, ObjectCommand command, byte[] expectedMarker) {
    String name = "editor-" + ++commandCount;
    List<Execution> expected = checker.getObservedLeaves(objectId);
    Consumer<ObjectCommand.Result> onResult =
        result -> {
          fleet.getWorld().trace(name, () -> "receives " + result);
          if (result instanceof ObjectCommand.Done(Position position)) {
            fleet
                .getWorld()
                .countEvent(
                    name,
                    command instanceof ObjectCommand.Delete
                        ? "simulated_deletion"
                        : "simulated_restore");
            Execution seen = checker.resolveMarker(objectId, expectedMarker, position);
            checker.recordObservation(new Observation(name, seen, position, expected, null));
          } else {
            checkNotCorrupt(command, objectId, result);
          }
        };
    fleet.getWorld().trace(name, () -> "sends %s for %s to %s".formatted(command, objectId, node));
    CoreNode core = node.getCore();
    node.getLoop(objectId)
        .post(
            0, () -> core.getShard(objectId).getObjectHost().execute(objectId, command, onResult));
  }
}
