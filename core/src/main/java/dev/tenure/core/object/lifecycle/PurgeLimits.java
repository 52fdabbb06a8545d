package dev.tenure.core.object.lifecycle;

import dev.tenure.api.Position;
import dev.tenure.core.object.model.PurgeRequest;
import dev.tenure.core.object.ownership.ClaimedObject;
import dev.tenure.core.object.ownership.HostContext;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.LossReport;
import dev.tenure.core.storage.history.PurgeTime;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.state.WriteRecord.Stamp;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Makes a purge before a time cover the salvaged writes from before that time, and no later ones.
 * The earlier ones may follow the history's last write before the time. The position of an expired
 * time is unknown, so the purge goes through a later one. So does that of a time before an import.
 *
 * <p>Thread: the event loop.
 */
final class PurgeLimits {
  private PurgeLimits() {}

  /**
   * Passes on the request, or nothing if no write can precede {@code point}. If the salvage is
   * unreadable, the purge's erasure reports that.
   *
   * @param limit the position in the history that was found for {@code point}
   */
  static void findLimits(
      HostContext<?> host,
      ClaimedObject<?> object,
      HistoryPoint point,
      Position limit,
      Consumer<Optional<PurgeRequest>> callback) {
    if (!(point instanceof HistoryPoint.AtTime(long timeMillis))) {
      callback.accept(
          limit.sequence() == 0
              ? Optional.empty()
              : Optional.of(PurgeRequest.createThrough(limit)));
      return;
    }
    var time = new PurgeTime(object.getEpoch(), Math.max(0, timeMillis));
    boolean mayHaveLateWrites =
        !object.getClaim().losses().isEmpty() || object.getClaim().takeovers().count() > 0;
    Comparator<Stamp> laterTimesFirst =
        Comparator.comparing((Stamp stamp) -> stamp.timeMillis() <= timeMillis)
            .thenComparing(Stamp::position, SalvageStore.WRITE_ORDER);
    host.salvageStore()
        .findFirstStamp(
            object.getKey(),
            limit.sequence() == 0 ? Comparator.comparingLong(Stamp::timeMillis) : laterTimesFirst,
            result -> {
              Optional<Stamp> firstWrite =
                  result instanceof HistoryResult.Success<Optional<Stamp>>(var value)
                      ? value
                      : Optional.empty();
              Position lowered = lowerLimit(limit, timeMillis, firstWrite);
              var request = Optional.of(new PurgeRequest(limit.sequence(), lowered, time));
              if (limit.sequence() > 0 || mayHaveLateWrites) {
                callback.accept(request);
              } else if (firstWrite.isPresent()) {
                callback.accept(request.filter(_ -> firstWrite.get().timeMillis() <= timeMillis));
              } else {
                // A drain may yet salvage the writes of a lost head, unless they were deleted.
                long deletedEpoch = object.getClaim().baseEpoch();
                LossReport.findNodeReport(
                    host.node().objectBucket(),
                    object.getKey(),
                    lostEpoch -> lostEpoch > deletedEpoch && time.followsEpoch(lostEpoch),
                    isReported -> callback.accept(request.filter(_ -> isReported)));
              }
            });
  }

  private static Position lowerLimit(Position limit, long timeMillis, Optional<Stamp> firstWrite) {
    return firstWrite
        .filter(write -> write.timeMillis() > timeMillis)
        .map(Stamp::position)
        .filter(position -> SalvageStore.WRITE_ORDER.compare(position, limit) <= 0)
        .map(first -> new Position(first.epoch(), Math.min(first.sequence() - 1, limit.sequence())))
        .orElse(limit);
  }
}
