package dev.tenure.node.config;

import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.IntStream;

/** Finds the name that a typo was meant to be. */
final class SimilarNames {
  private static final int MAX_EDIT_DISTANCE = 2;

  private SimilarNames() {}

  static Optional<String> findSimilarName(String name, Collection<String> candidates) {
    return candidates.stream()
        .filter(candidate -> computeEditDistance(name, candidate) <= MAX_EDIT_DISTANCE)
        .min(Comparator.comparingInt(candidate -> computeEditDistance(name, candidate)));
  }

  /** A substitution counts as two edits, so that TENURE_HOME is not taken for TENURE_NAME. */
  private static int computeEditDistance(String left, String right) {
    int[] previousRow = IntStream.rangeClosed(0, right.length()).toArray();
    for (int leftIndex = 0; leftIndex < left.length(); leftIndex++) {
      var row = new int[previousRow.length];
      row[0] = leftIndex + 1;
      for (int rightIndex = 0; rightIndex < right.length(); rightIndex++) {
        row[rightIndex + 1] =
            left.charAt(leftIndex) == right.charAt(rightIndex)
                ? previousRow[rightIndex]
                : Math.min(row[rightIndex], previousRow[rightIndex + 1]) + 1;
      }
      previousRow = row;
    }
    return previousRow[right.length()];
  }
}
