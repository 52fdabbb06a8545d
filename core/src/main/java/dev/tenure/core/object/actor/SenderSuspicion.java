package dev.tenure.core.object.actor;

import dev.tenure.core.object.model.CrashMarker;
import dev.tenure.core.object.turn.Work;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Lets a {@link CrashGuard} count the crashes of one sender's work, although equal work of other
 * senders finishes in between.
 *
 * <p>A crash during a batch of many senders says little about each. So it only marks them, marked
 * work runs in a batch of its own, and only the crash of a batch with one sender counts against it.
 */
final class SenderSuspicion {
  private SenderSuspicion() {}

  /** Removes the next batch: one item that {@code marker} marks, or the items before the first. */
  static Work[] takeBatch(Mailbox mailbox, CrashMarker marker) {
    Set<Integer> marks =
        marker.attempts().stream()
            .flatMap(attempt -> attempt.fingerprints().stream())
            .collect(Collectors.toSet());
    Work[] batch = mailbox.take(Work.MAX_COUNT_PER_TURN, Long.MAX_VALUE);
    for (int index = 0; index < batch.length; index++) {
      if (hasSender(batch[index]) && marks.contains(computeMark(batch[index]))) {
        int itemCount = Math.max(index, 1);
        mailbox.putBack(batch, itemCount);
        return Arrays.copyOf(batch, itemCount);
      }
    }
    return batch;
  }

  /** Returns the fingerprints that an attempt stores, but that count toward no quarantine. */
  static List<Integer> computeMarks(Work[] batch) {
    return Arrays.stream(batch)
        .filter(SenderSuspicion::hasSender)
        .map(SenderSuspicion::computeMark)
        .distinct()
        .toList();
  }

  static Stream<Integer> computeCountedFingerprints(Work[] batch) {
    List<Integer> marks = computeMarks(batch);
    return marks.size() == 1 ? Stream.of(~marks.getFirst()) : Stream.empty();
  }

  private static boolean hasSender(Work work) {
    return work.getSenderFingerprint() != 0;
  }

  private static int computeMark(Work work) {
    return CrashGuard.computeFingerprint(work, work.getSenderFingerprint());
  }
}
