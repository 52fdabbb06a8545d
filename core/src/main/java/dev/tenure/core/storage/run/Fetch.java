package dev.tenure.core.storage.run;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.storage.run.BlockSource.FetchResult;
import org.jspecify.annotations.Nullable;

/**
 * One read of a part from the bucket. Its memory is reserved until it has ended and is closed.
 *
 * <p>Thread: any.
 */
final class Fetch {
  final int partIndex;
  final BlockSource.Range range;
  private final Reservation reservation;
  private @Nullable FetchResult result;
  private boolean isClosed;

  private Fetch(int partIndex, BlockSource.Range range, Reservation reservation) {
    this.partIndex = partIndex;
    this.range = range;
    this.reservation = reservation;
  }

  /** Returns null if the budget refuses the bytes. */
  static @Nullable Fetch tryStart(RunSession session, int partIndex, BlockSource.Range range) {
    Reservation reservation = session.createReservation();
    if (!reservation.tryGrowTo(MemoryBudget.getArrayBytes(range.length()))) {
      return null;
    }
    var fetch = new Fetch(partIndex, range, reservation);
    session.source.fetch(
        range,
        result -> {
          fetch.setResult(result);
          session.recordEndedFetch();
        });
    return fetch;
  }

  int getEnd() {
    return range.offset() + range.length();
  }

  boolean contains(int otherPartIndex, Extent extent) {
    return partIndex == otherPartIndex
        && range.offset() <= extent.offset()
        && extent.getEnd() <= getEnd();
  }

  /** Returns null while it is in flight. */
  synchronized @Nullable FetchResult getResult() {
    return result;
  }

  synchronized void close() {
    isClosed = true;
    if (result != null) {
      reservation.release();
    }
  }

  private synchronized void setResult(FetchResult outcome) {
    result = outcome;
    if (isClosed) {
      reservation.release();
    }
  }
}
