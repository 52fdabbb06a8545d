package dev.tenure.core.object.salvage;

import dev.tenure.api.Principal;
import dev.tenure.core.object.model.SystemKeys;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells the record of an alarm's run from other changes of an alarm. A Java handler's run is a
 * record of the system principal that starts with the alarm's removal. The marks cover all other
 * cases, and change no state.
 */
public final class AlarmRuns {
  /** Precedes a removal that would look like a run. */
  public static final Operation CANCELLATION_MARK =
      new Operation.SystemDelete("alarm-cancellation");

  private static final String RUN_PREFIX = "alarm-run/";

  private AlarmRuns() {}

  /** Returns the mark that precedes the removal or the replacement of a script's running alarm. */
  public static Operation createRunMark(String name) {
    return new Operation.SystemDelete(RUN_PREFIX + name);
  }

  /** Returns the name of the alarm whose run wrote {@code record}, or null. */
  static @Nullable String findFiredAlarm(WriteRecord record) {
    if (!record.principal().equals(Principal.SYSTEM.name())) {
      return null;
    }
    List<Operation> operations = listOperations(record);
    return !operations.isEmpty()
            && operations.getFirst() instanceof Operation.DeleteAlarm(String name)
            && operations.stream().noneMatch(AlarmRuns::isMessageOrTaskResult)
        ? name
        : null;
  }

  static boolean hasRunMark(WriteRecord record) {
    return findFiredAlarm(record) != null
        && record.operations().stream().anyMatch(AlarmRuns::isRunMark);
  }

  private static boolean isRunMark(Operation operation) {
    return operation instanceof Operation.SystemDelete(String key) && key.startsWith(RUN_PREFIX);
  }

  /** Returns the operations of {@code record} as a Java handler's run would have them. */
  static List<Operation> listOperations(WriteRecord record) {
    List<Operation> operations = record.operations();
    for (int index = 0; index < operations.size(); index++) {
      if (operations.get(index) instanceof Operation.SystemDelete(String key)
          && key.startsWith(RUN_PREFIX)) {
        var removal = new Operation.DeleteAlarm(key.substring(RUN_PREFIX.length()));
        var reordered = new ArrayList<>(operations);
        reordered.remove(index);
        if (index < reordered.size() && reordered.get(index).equals(removal)) {
          reordered.remove(index);
        }
        reordered.addFirst(removal);
        return reordered;
      }
    }
    return operations;
  }

  /** Release 0.3.0 wrote no {@link #CANCELLATION_MARK}. */
  static boolean isMessageOrTaskResult(Operation operation) {
    return operation instanceof Operation.RemoveOutboxEntry
        || (operation instanceof Operation.SystemPut put
            && put.key().startsWith(SystemKeys.INBOX_PREFIX));
  }
}
