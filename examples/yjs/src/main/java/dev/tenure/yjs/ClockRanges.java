package dev.tenure.yjs;

import java.util.Map;
import java.util.TreeMap;

/** A set of clocks. Invariant: the half-open ranges neither overlap nor touch. */
final class ClockRanges {
  private final TreeMap<Long, Long> endByStart = new TreeMap<>();

  /** Adds {@code start} up to {@code end}, and returns whether any of those clocks was absent. */
  boolean add(long start, long end) {
    Map.Entry<Long, Long> previous = endByStart.floorEntry(start);
    boolean touchesPrevious = previous != null && previous.getValue() >= start;
    if (start >= end || contains(start, end)) {
      return false;
    }
    long mergedStart = previous != null && touchesPrevious ? previous.getKey() : start;
    var absorbed = endByStart.subMap(mergedStart, true, end, true);
    long mergedEnd = absorbed.isEmpty() ? end : Math.max(end, absorbed.lastEntry().getValue());
    absorbed.clear();
    endByStart.put(mergedStart, mergedEnd);
    return true;
  }

  boolean contains(long start, long end) {
    Map.Entry<Long, Long> previous = endByStart.floorEntry(start);
    return previous != null && previous.getValue() >= end;
  }

  /** Returns the lowest absent clock, which is a client's entry in a state vector. */
  long getFirstAbsentClock() {
    return endByStart.getOrDefault(0L, 0L);
  }
}
