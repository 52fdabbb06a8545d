package dev.tenure.cli.scan;

import dev.tenure.api.ObjectId;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.storage.history.WakeUpEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * The wake-up entries of an import or a recovery. They are written after every object, because a
 * running cluster acts on them at once. A message would otherwise reach a receiver that is still to
 * be replaced, and be erased with it.
 *
 * <p>Thread: any.
 */
public final class PendingWakeUps {
  private final Map<ObjectId, WakeUpEntry> entries = new HashMap<>();
  private final Map<ObjectId, List<ObjectId>> sendersByTarget = new HashMap<>();
  private final Queue<ObjectId> blockedIds = new ArrayDeque<>();

  /** Notes a created object that has work to do, and messages for {@code targets}. */
  public synchronized void addObject(ObjectId id, WakeUpEntry entry, Set<ObjectId> targets) {
    entries.put(id, entry);
    targets.forEach(
        target -> sendersByTarget.computeIfAbsent(target, _ -> new ArrayList<>()).add(id));
  }

  public synchronized void addFailedObject(ObjectId id) {
    blockedIds.add(id);
  }

  /** Omits each object whose outbox leads to a failed one, and reports it to {@code scan}. */
  public synchronized void writeEntries(BucketSession session, ObjectScan scan) {
    while (!blockedIds.isEmpty()) {
      ObjectId target = blockedIds.remove();
      for (ObjectId sender : sendersByTarget.getOrDefault(target, List.of())) {
        if (entries.remove(sender) != null) {
          blockedIds.add(sender);
          scan.addError(
              sender.toString(),
              "has a message for %s, so its outbox and alarms are not started; keep clients from opening it until this command has succeeded"
                  .formatted(target));
        }
      }
    }
    Workers.runAll(entries.values(), entry -> WakeUps.writeEntry(session, entry));
  }
}
