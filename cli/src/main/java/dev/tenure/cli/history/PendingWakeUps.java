package dev.tenure.cli.history;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.scan.Workers;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.ObjectImporter.Source;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.core.storage.state.Operation;
import java.security.SecureRandom;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The wake-up entries of an import. They are written after every object, because a running cluster
 * acts on them at once, and a message would create its receiver before the import does.
 *
 * <p>Thread: any.
 */
final class PendingWakeUps {
  private static final long NO_WAKE_UP = Long.MAX_VALUE;

  private final Queue<WakeUpEntry> entries = new ConcurrentLinkedQueue<>();

  /** Notes {@code source} if it has work to do without a client. */
  void addObject(Source source) {
    long timeMillis =
        source.batches().stream()
            .flatMap(batch -> batch.operations().stream())
            .mapToLong(PendingWakeUps::getWakeUpMillis)
            .min()
            .orElse(NO_WAKE_UP);
    if (timeMillis != NO_WAKE_UP) {
      entries.add(new WakeUpEntry(ObjectKey.of(source.id()), timeMillis));
    }
  }

  void writeEntries(BucketSession session) {
    var random = new SecureRandom();
    Workers.runAll(
        entries,
        entry ->
            session.runOperation(onDone -> entry.write(session.getBucketClient(), random, onDone)));
  }

  /** An outbox entry without a payload only sets the counter of ids. */
  private static long getWakeUpMillis(Operation operation) {
    return switch (operation) {
      case Operation.SetAlarm alarm -> alarm.timeMillis();
      case Operation.AddOutboxEntry entry when entry.payload().length > 0 -> WakeUpEntry.AT_ONCE;
      case Operation.SystemPut _ when LifecycleMarks.isDeletion(operation) -> WakeUpEntry.AT_ONCE;
      default -> NO_WAKE_UP;
    };
  }
}
