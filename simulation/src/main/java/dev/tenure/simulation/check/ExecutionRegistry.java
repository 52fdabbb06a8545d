package dev.tenure.simulation.check;

import dev.tenure.api.ObjectId;
import dev.tenure.wire.ByteReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** All executions, and for each object the newest ones that clients have observed. */
final class ExecutionRegistry {
  private static final Command ROOT_COMMAND = Command.createWrite("root", 0);

  private final List<Execution> executions = new ArrayList<>();
  private final Map<ObjectId, Execution> roots = new LinkedHashMap<>();
  private final Map<ObjectId, List<Execution>> observedLeaves = new HashMap<>();

  Execution create(Execution parent, Command command, UUID processId) {
    return add(new Execution(executions.size(), parent.getObjectId(), parent, command, processId));
  }

  /** Returns the execution of a stored marker, or the object's root if there is no marker. */
  Execution resolveMarker(ObjectId objectId, byte @Nullable [] marker) {
    if (marker == null || marker.length == 0) {
      return roots.computeIfAbsent(
          objectId,
          _ -> add(new Execution(executions.size(), objectId, null, ROOT_COMMAND, new UUID(0, 0))));
    }
    Execution execution = executions.get(new ByteReader(marker, Long.BYTES, 4).readInt());
    if (!execution.getObjectId().equals(objectId)) {
      throw new Violation("P3", "%s appears in object %s", execution, objectId);
    }
    return execution;
  }

  List<ObjectId> getObjectIds() {
    return List.copyOf(roots.keySet());
  }

  /**
   * Returns the observed executions without an observed descendant: one, unless writes are lost.
   */
  List<Execution> getObservedLeaves(ObjectId objectId) {
    return observedLeaves.getOrDefault(objectId, List.of());
  }

  void markObserved(Execution execution) {
    List<Execution> leaves = getObservedLeaves(execution.getObjectId());
    if (leaves.stream().noneMatch(leaf -> leaf.includes(execution))) {
      var updated = new ArrayList<>(leaves);
      updated.removeIf(execution::includes);
      updated.add(execution);
      observedLeaves.put(execution.getObjectId(), List.copyOf(updated));
    }
  }

  private Execution add(Execution execution) {
    executions.add(execution);
    return execution;
  }
}
