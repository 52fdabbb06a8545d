package dev.tenure.simulation.check;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * P5: each version of a head restores from the bucket alone, to a state that continues the one
 * before it.
 */
final class RestorableInvariant implements Invariant {

  private static final String RESTORE_PRINCIPAL = "tenure:restore";

  private final BucketInspector inspector;
  private final ExecutionRegistry registry;
  private final UniquePositionInvariant positions;
  private final RequestedEdits edits;
  private final Map<ObjectId, Execution> restoredExecutions = new HashMap<>();

  RestorableInvariant(
      BucketInspector inspector,
      ExecutionRegistry registry,
      UniquePositionInvariant positions,
      RequestedEdits edits) {
    this.edits = edits;
    this.inspector = inspector;
    this.registry = registry;
    this.positions = positions;
  }

  @Override
  public void checkBucketChange(
      String key, byte @Nullable [] previousBody, byte @Nullable [] body) {
    if (body != null && key.startsWith(HistoryKeys.HEAD_PREFIX)) {
      ObjectKey objectKey = HistoryKeys.parseHeadKey(key).orElseThrow();
      Head previous = previousBody == null ? Head.ABSENT : Head.decode(objectKey, previousBody);
      checkHeadChange(objectKey, previous, Head.decode(objectKey, body));
    }
  }

  /** Returns the last execution in the object's head. */
  Execution getRestoredExecution(ObjectId objectId) {
    return restoredExecutions.getOrDefault(objectId, registry.getRoot(objectId));
  }

  /** Replays the whole history from its oldest state, and compares it with a normal restore. */
  void checkWholeHistory(ObjectId objectId) {
    ObjectKey objectKey = ObjectKey.of(objectId);
    Head head = inspector.readHead(objectKey);
    long startSequence = head.manifest().getStart().sequence();
    ObjectState replayed = inspector.restoreStateAt(objectKey, head, startSequence);
    for (WriteRecord record : inspector.readRecords(objectKey, head, startSequence)) {
      replayed.apply(record);
      positions.checkPosition(record.position(), resolveState(objectId, replayed));
    }
    byte[] restored = encodeState(inspector.restoreState(objectKey, head));
    if (!Arrays.equals(encodeState(replayed), restored)) {
      throw new Violation("P5", "snapshot and records of %s give different states", objectId);
    }
  }

  private void checkHeadChange(ObjectKey objectKey, Head previous, Head head) {
    ObjectId objectId = Objects.requireNonNull(head.id() == null ? previous.id() : head.id());
    if (head.id() == null) {
      edits.consumeDeletion(objectId);
      registry.recordDeletion(getRestoredExecution(objectId), head.epoch());
      restoredExecutions.remove(objectId);
      return;
    } else if (head.getLastPosition().equals(previous.getLastPosition())) {
      return;
    }
    ObjectState state = inspector.restoreState(objectKey, head);
    if (head.owner() == null) {
      detectRestore(objectId, head, state);
    }
    Execution execution = resolveState(objectId, state);
    positions.checkPosition(head.getLastPosition(), execution);
    Execution earlier = getRestoredExecution(objectId);
    if (!execution.includes(earlier)) {
      throw new Violation("P5", "the head restores %s, which lacks %s", execution, earlier);
    }
    restoredExecutions.put(objectId, execution);
  }

  /** A restore runs no handler. Its record is the last in the head that releases the object. */
  private void detectRestore(ObjectId objectId, Head head, ObjectState state) {
    ObjectKey objectKey = ObjectKey.of(objectId);
    long previousSequence = head.getLastPosition().sequence() - 1;
    if (previousSequence < head.manifest().getStart().sequence()
        || !inspector
            .readRecords(objectKey, head, previousSequence)
            .getLast()
            .principal()
            .equals(RESTORE_PRINCIPAL)) {
      return;
    }
    Execution source = resolveState(objectId, state).getSource();
    Execution parent =
        resolveState(objectId, inspector.restoreStateAt(objectKey, head, previousSequence));
    edits.consumeRestore(source);
    if (!source.equals(parent.getSource())) {
      registry.recordRestore(parent, source, head.getLastPosition());
    }
  }

  private Execution resolveState(ObjectId objectId, ObjectState state) {
    var entries = new TreeMap<String, byte[]>();
    state.scanPrefix("").forEachRemaining(entry -> entries.put(entry.key(), entry.value()));
    Execution execution =
        registry.resolveMarker(objectId, entries.get(Execution.MARKER_KEY), state.getPosition());
    UniquePositionInvariant.checkState("the bucket", execution, entries);
    return execution;
  }

  private static byte[] encodeState(ObjectState state) {
    return state.snapshot().encode(Long.MAX_VALUE).getFirst();
  }
}
