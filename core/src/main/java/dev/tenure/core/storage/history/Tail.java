package dev.tenure.core.storage.history;

import dev.tenure.api.Position;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.Operation.AddOutboxEntry;
import dev.tenure.core.storage.state.Operation.SetAlarm;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.MalformedDataException;
import java.util.List;

/**
 * An object's records in a log that its head does not hold yet.
 *
 * @param schemaVersion the highest schema version of the records, or 0
 * @param needsWakeUp whether a record sets an alarm, adds an outbox entry or requests an erasure
 */
public record Tail(List<RecordRun> runs, int schemaVersion, boolean needsWakeUp) {
  public static final Tail EMPTY = new Tail(List.of(), 0, false);

  /**
   * Decodes records of the epoch of {@code head}, on any thread.
   *
   * @throws MalformedDataException if they do not continue the head's history
   */
  public static Tail decode(Head head, List<byte[]> encodedRecords, int maxRunBytes) {
    var buffer = new RecordBuffer(head.manifest().getLast(), maxRunBytes);
    boolean needsWakeUp = false;
    for (byte[] encoded : encodedRecords) {
      WriteRecord record = WriteRecord.decode(encoded);
      var expected = new Position(head.epoch(), buffer.getLastPosition().sequence() + 1);
      if (!record.position().equals(expected)) {
        throw new MalformedDataException(
            "log %s does not continue the history of %s: expected position %s, got %s"
                .formatted(head.owner(), head.id(), expected, record.position()));
      }
      buffer.add(record, encoded);
      needsWakeUp |= needsWakeUp(record);
    }
    return new Tail(buffer.getRuns(), buffer.getSchemaVersion(), needsWakeUp);
  }

  /** Whether the takeover of a tail with {@code record} writes a wake-up entry. */
  public static boolean needsWakeUp(WriteRecord record) {
    for (Operation operation : record.operations()) {
      if (operation instanceof SetAlarm
          || operation instanceof AddOutboxEntry
          || LifecycleMarks.isErasureRequest(operation)
          || ConnectionMarks.isAddition(operation)) {
        return true;
      }
    }
    return false;
  }
}
