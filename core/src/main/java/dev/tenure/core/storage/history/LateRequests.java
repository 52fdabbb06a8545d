package dev.tenure.core.storage.history;

import dev.tenure.api.Position;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.ObjectKey;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;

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

  /**
   * Precedes the logging of the record at {@code position}, which does not wait for it.
   *
   * @param markedHoldIds the holds for which an earlier request is marked, so that their cuts
   *     already end before this one
   * @param callback gets the next value of {@code markedHoldIds}
   */
  public void markRequest(
      ObjectKey objectKey,
      Position position,
      Set<UUID> markedHoldIds,
      Consumer<Set<UUID>> callback) {
    long requestNanos = store.getScheduler().getMonotonicNanos();
    var nextHoldIds = new HashSet<UUID>();
    new HeldHeads(store)
        .listHolds(
            holdIds -> {
              holdIds.stream().filter(markedHoldIds::contains).forEach(nextHoldIds::add);
              Countdown.runAll(
                  holdIds.stream().filter(id -> !markedHoldIds.contains(id)).toList(),
                  (id, next) ->
                      markIfLate(
                          id,
                          objectKey,
                          position,
                          requestNanos,
                          isMarked -> {
                            if (isMarked) {
                              nextHoldIds.add(id);
                            }
                            next.run();
                          }),
                  () -> callback.accept(Set.copyOf(nextHoldIds)));
            });
  }

  private void markIfLate(
      UUID holdId,
      ObjectKey objectKey,
      Position position,
      long requestNanos,
      Consumer<Boolean> callback) {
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
                    _ -> callback.accept(true));
          } else {
            callback.accept(false);
          }
        });
  }
}
