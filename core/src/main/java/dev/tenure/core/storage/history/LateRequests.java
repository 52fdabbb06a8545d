package dev.tenure.core.storage.history;

import dev.tenure.api.Position;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.ObjectKey;
import java.util.UUID;

/**
 * Marks the requests for erasures that follow the creation of a {@link CutHold} (R20). It compares
 * two durations, each of one monotonic clock, so it is right whatever the wall clocks say.
 *
 * <p>Invariant: a marked request was logged after the hold existed. A missing mark proves nothing.
 *
 * <p>Thread: the event loop.
 */
public record LateRequests(HistoryStore store) {
  record Body(long holdAgeNanos, long requestAgeNanos) {}

  /** Precedes the logging of the record at {@code position}, which does not wait for it. */
  public void markRequest(ObjectKey objectKey, Position position, Runnable onDone) {
    long requestNanos = store.getScheduler().getMonotonicNanos();
    new HeldHeads(store)
        .listHolds(
            holdIds ->
                Countdown.runAll(
                    holdIds,
                    (id, next) -> markIfLate(id, objectKey, position, requestNanos, next),
                    onDone));
  }

  private void markIfLate(
      UUID holdId, ObjectKey objectKey, Position position, long requestNanos, Runnable onDone) {
    CutHold.readAgeNanos(
        store,
        holdId,
        holdAgeNanos -> {
          long requestAgeNanos = store.getScheduler().getMonotonicNanos() - requestNanos;
          if (requestAgeNanos < holdAgeNanos) {
            new ConditionalWriter(store.getBucket())
                .createOrRepair(
                    HoldKeys.getRequestKey(holdId, objectKey, position),
                    Json.encode(new Body(holdAgeNanos, requestAgeNanos)),
                    _ -> onDone.run());
          } else {
            onDone.run();
          }
        });
  }
}
