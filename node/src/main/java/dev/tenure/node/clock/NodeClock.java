package dev.tenure.node.clock;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time of a node's records and alarms. The machine's clock, some peers' and the store's vote,
 * and without a majority the store's wins if it differs by over a minute.
 *
 * <p>An offset is a clock's time minus this machine's monotonic time, so a step of the local clock
 * is outvoted at once.
 *
 * <p>Thread: any for {@link #getWallMillis}, and one for {@link #updateVote}.
 */
public final class NodeClock {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeClock.class);

  /** Above the errors of the samples: a second for the store's, and half of one for a peer's. */
  private static final long TOLERANCE_MILLIS = 2000;

  /** A majority is at least at {@code minMillis}, and a majority at most at {@code maxMillis}. */
  private record Vote(long minMillis, long maxMillis, List<Long> peerOffsets, int majorityCount) {
    static final Vote NONE = new Vote(Long.MIN_VALUE, Long.MAX_VALUE, List.of(), 2);

    boolean supports(long offsetMillis) {
      long agreeingCount =
          peerOffsets.stream()
              .filter(peer -> Math.abs(peer - offsetMillis) <= StoreClock.TOLERANCE_MILLIS)
              .count();
      return 1 + agreeingCount >= majorityCount;
    }
  }

  private final StoreClock store;
  private final LongSupplier wallMillis;
  private final LongSupplier monotonicMillis;
  private volatile Vote vote = Vote.NONE;

  /** The local clock when the store last agreed with it. It is the third voter of a single node. */
  private OptionalLong confirmedOffset = OptionalLong.empty();

  private boolean isOutvoted;

  public NodeClock(StoreClock store) {
    this(store, System::currentTimeMillis, StoreClock::readMonotonicMillis);
  }

  NodeClock(StoreClock store, LongSupplier wallMillis, LongSupplier monotonicMillis) {
    this.store = store;
    this.wallMillis = wallMillis;
    this.monotonicMillis = monotonicMillis;
  }

  public long getWallMillis() {
    long elapsedMillis = monotonicMillis.getAsLong();
    return elapsedMillis + selectOffset(wallMillis.getAsLong() - elapsedMillis);
  }

  /** Is present if {@link #getWallMillis} is over a minute behind the store's clock. */
  Optional<ClockLag> findLag() {
    OptionalLong storeOffset = store.findOffset();
    return storeOffset.isEmpty()
        ? Optional.empty()
        : ClockLag.measureLag(
            getWallMillis(), monotonicMillis.getAsLong() + storeOffset.getAsLong());
  }

  /** Whether the last vote has replaced the machine's clock. */
  boolean isOutvoted() {
    return isOutvoted;
  }

  void updateVote(List<Long> peerOffsets) {
    long localOffset = wallMillis.getAsLong() - monotonicMillis.getAsLong();
    var others = new ArrayList<>(peerOffsets);
    OptionalLong storeOffset = store.findOffset();
    if (storeOffset.isPresent()) {
      others.add(storeOffset.getAsLong());
      if (Math.abs(storeOffset.getAsLong() - localOffset) <= TOLERANCE_MILLIS) {
        confirmedOffset = OptionalLong.of(localOffset);
      }
    }
    if (peerOffsets.isEmpty()) {
      confirmedOffset.ifPresent(others::add);
    }
    others.sort(null);
    int majorityCount = (others.size() + 1) / 2 + 1;
    vote =
        others.size() < majorityCount
            ? Vote.NONE
            : new Vote(
                others.get(others.size() - majorityCount),
                others.get(majorityCount - 1),
                List.copyOf(peerOffsets),
                majorityCount);
    long aheadMillis = localOffset - selectOffset(localOffset);
    if (aheadMillis != 0 && !isOutvoted) {
      LOGGER.warn("this machine's clock is outvoted: aheadMillis={}", aheadMillis);
    }
    isOutvoted = aheadMillis != 0;
  }

  private long selectOffset(long localOffset) {
    Vote current = vote;
    long nearestOffset = Math.clamp(localOffset, current.minMillis(), current.maxMillis());
    if (Math.abs(nearestOffset - localOffset) > TOLERANCE_MILLIS) {
      return nearestOffset;
    }
    long correctedOffset = store.correctOffset(localOffset);
    return correctedOffset == localOffset || current.supports(localOffset)
        ? localOffset
        : correctedOffset;
  }
}
