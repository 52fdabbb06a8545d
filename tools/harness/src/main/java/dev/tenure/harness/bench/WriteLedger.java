package dev.tenure.harness.bench;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * The confirmed writes of a board that began empty, and what its sockets have received. It checks a
 * state or a span of changes at any position, also one that overlapped writes.
 *
 * <p>Thread: the board's generator thread.
 */
final class WriteLedger {
  private record Write(long sequence, long digestChange, long writeHash) {}

  private record State(long sequence, long digest) {}

  private record Changes(long afterSequence, long throughSequence, long hashSum) {}

  private final List<Write> writes = new ArrayList<>();
  private final List<State> states = new ArrayList<>();
  private final List<Changes> changeSpans = new ArrayList<>();

  void addWrite(long sequence, long digestChange, long writeHash) {
    writes.add(new Write(sequence, digestChange, writeHash));
  }

  void addState(long sequence, long digest) {
    states.add(new State(sequence, digest));
  }

  /** {@code hashSum} is the sum of the {@code writeHash} of each change that a socket received. */
  void addChanges(long afterSequence, long throughSequence, long hashSum) {
    changeSpans.add(new Changes(afterSequence, throughSequence, hashSum));
  }

  /** Checks and forgets what was received. Every sent write must have been confirmed. */
  void checkReceived(String boardName, LoadStatistics statistics) {
    writes.sort(Comparator.comparingLong(Write::sequence));
    long[] sequences = writes.stream().mapToLong(Write::sequence).toArray();
    long[] digests = writes.stream().mapToLong(Write::digestChange).toArray();
    long[] hashSums = writes.stream().mapToLong(Write::writeHash).toArray();
    Arrays.parallelPrefix(digests, Long::sum);
    Arrays.parallelPrefix(hashSums, Long::sum);
    for (State state : states) {
      statistics.increment(Counter.STATES_CHECKED);
      if (state.digest() != findSum(sequences, digests, state.sequence())) {
        statistics.recordViolation(
            "%s: the state at sequence %d differs from the confirmed writes"
                .formatted(boardName, state.sequence()));
      }
    }
    for (Changes span : changeSpans) {
      long expectedSum =
          findSum(sequences, hashSums, span.throughSequence())
              - findSum(sequences, hashSums, span.afterSequence());
      if (span.hashSum() != expectedSum) {
        statistics.recordViolation(
            "%s: the changes after sequence %d through %d differ from the confirmed writes"
                .formatted(boardName, span.afterSequence(), span.throughSequence()));
      }
    }
    states.clear();
    changeSpans.clear();
  }

  private static long findSum(long[] sequences, long[] prefixSums, long throughSequence) {
    int index = Arrays.binarySearch(sequences, throughSequence);
    int lastIndex = index >= 0 ? index : -index - 2;
    return lastIndex < 0 ? 0 : prefixSums[lastIndex];
  }
}
