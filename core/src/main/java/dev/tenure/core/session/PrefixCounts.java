package dev.tenure.core.session;

import java.util.List;
import java.util.TreeMap;

/** The number of an object's sessions that subscribe to each prefix. Thread: the object's shard. */
final class PrefixCounts {
  private final TreeMap<String, Integer> counts = new TreeMap<>();

  void replacePrefixes(List<String> oldPrefixes, List<String> newPrefixes) {
    newPrefixes.forEach(prefix -> counts.merge(prefix, 1, Integer::sum));
    oldPrefixes.forEach(
        prefix -> counts.computeIfPresent(prefix, (_, count) -> count == 1 ? null : count - 1));
  }

  boolean isEmpty() {
    return counts.isEmpty();
  }

  int getCount(String prefix) {
    return counts.getOrDefault(prefix, 0);
  }

  /** Whether any of the prefixes starts {@code key}. */
  boolean coversKey(String key) {
    String candidate = counts.floorKey(key);
    while (candidate != null && !key.startsWith(candidate)) {
      // A prefix of the key that sorts before the candidate is a prefix of both.
      int commonLength = 0;
      while (candidate.charAt(commonLength) == key.charAt(commonLength)) {
        commonLength++;
      }
      candidate = counts.floorKey(key.substring(0, commonLength));
    }
    return candidate != null;
  }
}
