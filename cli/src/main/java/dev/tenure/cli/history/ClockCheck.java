package dev.tenure.cli.history;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.CommandEnvironment;
import dev.tenure.core.storage.history.HistoryPoint;
import org.jspecify.annotations.Nullable;

/** Refuses a selection by time if this machine's clock is a minute from the store's. */
final class ClockCheck {
  private ClockCheck() {}

  static void checkPoint(BucketSession session, @Nullable HistoryPoint point) {
    if (point instanceof HistoryPoint.AtTime) {
      checkOffset(session, "give a position from 'tenure history' instead of a time");
    }
  }

  /** {@code remedy} ends the message of the {@link BucketSession.HistoryException}. */
  static void checkOffset(BucketSession session, String remedy) {
    long offsetSeconds =
        (session.getStoreMillis() - CommandEnvironment.getCurrent().getWallMillis()) / 1000;
    if (Math.abs(offsetSeconds) >= 60) {
      throw new BucketSession.HistoryException(
          "the store's clock, which may have stamped the writes, differs from this machine's by %d s; %s"
              .formatted(offsetSeconds, remedy));
    }
  }
}
