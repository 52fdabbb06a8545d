package dev.tenure.cli.scan;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.CommandEnvironment;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.ConnectionMarks;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.RestoreNotices;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.core.storage.maintenance.ObjectImporter.Source;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateView;
import java.util.Optional;
import java.util.stream.Stream;

/** Makes a cluster do a restored or imported object's pending work without a client. */
public final class WakeUps {
  private static final long NO_WAKE_UP = Long.MAX_VALUE;

  private WakeUps() {}

  /** Returns an entry if {@code state} has an alarm or other work that needs no client. */
  public static Optional<WakeUpEntry> findEntry(ObjectKey key, StateView state) {
    boolean isDue = state.scanOutbox(0).hasNext() || LifecycleMarks.needsWakeUp(state);
    var alarms = state.scanAlarms();
    return isDue || alarms.hasNext()
        ? Optional.of(
            new WakeUpEntry(key, isDue ? WakeUpEntry.AT_ONCE : alarms.next().timeMillis()))
        : Optional.empty();
  }

  /** Like {@link #findEntry(ObjectKey, StateView)}, without building the state. */
  public static Optional<WakeUpEntry> findEntry(Source source) {
    return streamOperations(source)
        .map(WakeUps::getWakeUpMillis)
        .filter(timeMillis -> timeMillis != NO_WAKE_UP)
        .min(Long::compare)
        .map(timeMillis -> new WakeUpEntry(ObjectKey.of(source.id()), timeMillis));
  }

  public static void writeEntry(BucketSession cluster, WakeUpEntry entry) {
    cluster.runOperation(
        onDone ->
            entry.write(
                cluster.getBucketClient(), CommandEnvironment.getCurrent().getRandom(), onDone));
  }

  private static Stream<Operation> streamOperations(Source source) {
    return source.batches().stream().flatMap(batch -> batch.operations().stream());
  }

  /** An outbox entry without a payload only sets the counter of ids. */
  private static long getWakeUpMillis(Operation operation) {
    return switch (operation) {
      case Operation.SetAlarm alarm -> alarm.timeMillis();
      case Operation.AddOutboxEntry entry when entry.payload().length > 0 -> WakeUpEntry.AT_ONCE;
      case Operation.SystemPut _
          when LifecycleMarks.isDeletion(operation)
              || RestoreNotices.isAddition(operation)
              || ConnectionMarks.isAddition(operation) ->
          WakeUpEntry.AT_ONCE;
      default -> NO_WAKE_UP;
    };
  }
}
