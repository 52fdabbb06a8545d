package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.membership.Membership;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.port.Bucket;
import dev.tenure.wire.MalformedDataException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes segments that a late write has created again after their deletion. The active members
 * divide the range of incarnation ids among them, so a node lists about one log in each pass,
 * however large the fleet is.
 *
 * <p>Invariant: it deletes only slots below a published floor, or below the fence of a drained log,
 * which the owner or the drain deletes too (R9), and those above a drained log's final slot. Only a
 * recoverer that has repaired a truncated final segment fills these (R10). Thread: the log's loop.
 */
public final class SegmentSweeper {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentSweeper.class);

  private final ClusterContext context;
  private final Membership membership;

  public SegmentSweeper(ClusterContext context, Membership membership) {
    this.context = context;
    this.membership = membership;
  }

  /** Runs a pass after a random delay of 2 to 4 revocation timeouts, and so on indefinitely. */
  public void schedulePass() {
    long maxDelayNanos = 4 * context.config().getRevocationNanos();
    context
        .scheduler()
        .schedule(context.random().nextLong(maxDelayNanos / 2, maxDelayNanos), this::startPass);
  }

  private void startPass() {
    List<Member> members = membership.getActiveMembers();
    int index = members.stream().map(Member::peer).toList().indexOf(context.localPeer());
    if (index < 0) {
      schedulePass();
    } else {
      sweepPage(
          getBoundaryKey(index, members.size()), getBoundaryKey(index + 1, members.size()), "");
    }
  }

  /** Returns a key that follows the logs of {@code index} of {@code count} equal ranges of ids. */
  private static String getBoundaryKey(int index, int count) {
    return Segment.PREFIX
        + (index == count ? "g" : HexFormat.of().toHexDigits((int) (((long) index << 32) / count)));
  }

  /** {@code carriedKey} is the last key of the previous page, or empty for the first page. */
  private void sweepPage(String startAfter, String endKey, String carriedKey) {
    context
        .cleanupBucket()
        .listPage(
            Segment.PREFIX,
            startAfter,
            page -> {
              var keys = new ArrayList<>(List.of(carriedKey));
              page.entries().stream().map(Bucket.Entry::key).forEach(keys::add);
              String lastKey = keys.getLast();
              keys.removeIf(key -> key.compareTo(endKey) >= 0);
              Countdown.runAll(
                  groupByLog(keys).entrySet(),
                  (log, onSwept) -> sweepLog(log.getKey(), log.getValue(), onSwept),
                  page.truncated() && lastKey.compareTo(endKey) < 0
                      ? () -> sweepPage(lastKey, endKey, lastKey)
                      : this::schedulePass);
            });
  }

  private static Map<IncarnationId, List<String>> groupByLog(List<String> keys) {
    var keysByLog = new LinkedHashMap<IncarnationId, List<String>>();
    for (String key : keys) {
      Segment.parseIncarnation(key)
          .ifPresent(log -> keysByLog.computeIfAbsent(log, _ -> new ArrayList<>()).add(key));
    }
    return keysByLog;
  }

  private void sweepLog(IncarnationId incarnation, List<String> keys, Runnable onSwept) {
    // The only key of a removed log is its fence. These accumulate, so their leases are not read.
    if (keys.size() == 1
        && membership.getListedMembers().stream()
            .noneMatch(member -> member.incarnation().equals(incarnation))) {
      onSwept.run();
      return;
    }
    context
        .cleanupBucket()
        .get(
            Lease.getKey(incarnation),
            found ->
                Countdown.runAll(
                    keys.stream().filter(createGarbageFilter(incarnation, found)).toList(),
                    context.cleanupBucket()::delete,
                    onSwept));
  }

  private static Predicate<String> createGarbageFilter(
      IncarnationId incarnation, Optional<Bucket.Found> found) {
    try {
      Lease lease = Lease.decode(incarnation, found);
      if (lease.state() != Lease.State.DRAINED) {
        String floorKey = Segment.getKey(incarnation, lease.floor().slot());
        return key -> key.compareTo(floorKey) < 0;
      }
      String fenceKey = Segment.getKey(incarnation, lease.getClosure().fenceSlot());
      String finalKey = Segment.getKey(incarnation, lease.getClosure().finalSlot());
      return key -> key.compareTo(fenceKey) < 0 || key.compareTo(finalKey) > 0;
    } catch (MalformedDataException e) {
      LOGGER.error("the segments of a log with a damaged lease are kept: {}", e.getMessage());
      return _ -> false;
    }
  }
}
