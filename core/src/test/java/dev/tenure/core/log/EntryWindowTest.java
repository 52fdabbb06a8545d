package dev.tenure.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class EntryWindowTest {
  private static final int MAX_STEP = 3 * EntryPages.PAGE_SIZE;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void agreesWithASortedMapAcrossPagesAndGaps(long seed) {
    var random = new Random(seed);
    var window = new EntryWindow(random.nextInt(MAX_STEP));
    var expected = new TreeMap<Long, LogEntry>();
    for (int step = 0; step < 300; step++) {
      long offset = Math.max(0, window.getStartOffset() + random.nextInt(-100, 2 * MAX_STEP));
      switch (random.nextInt(10)) {
        case 0 -> {
          window.reset(offset / 2);
          expected.clear();
        }
        case 1, 2, 3 -> {
          window.trimBelow(offset);
          expected.headMap(offset).clear();
        }
        default -> {
          var entries = new ArrayList<LogEntry>();
          for (int count = random.nextInt(MAX_STEP); count > 0; count--) {
            var entry = new LogEntry(new byte[0], 0, random.nextInt(1000));
            if (offset + entries.size() >= window.getStartOffset()) {
              expected.putIfAbsent(offset + entries.size(), entry);
            }
            entries.add(entry);
          }
          window.merge(new EntryRun(offset, entries));
        }
      }
      assertThat(collectEntries(window)).isEqualTo(expected);
      assertThat(window.getWeight())
          .isEqualTo(expected.values().stream().mapToLong(LogEntry::getWeight).sum());

      var copy = new EntryWindow(offset);
      copy.merge(window);
      assertThat(collectEntries(copy)).isEqualTo(expected.tailMap(offset));
      assertThat(copy.getWeight())
          .isEqualTo(
              expected.tailMap(offset).values().stream().mapToLong(LogEntry::getWeight).sum());
      long gapOffset = offset;
      while (expected.containsKey(gapOffset)) {
        gapOffset++;
      }
      assertThat(List.of(window.findGap(offset), copy.findGap(offset))).containsOnly(gapOffset);
    }
  }

  @Test
  void mergesOverlappingWindowsThatThenChangeIndependently() {
    EntryWindow first = createWindow(100, 2 * MAX_STEP);
    EntryWindow second = createWindow(MAX_STEP + 7, 3 * MAX_STEP);
    Map<Long, LogEntry> secondEntries = collectEntries(second);
    var merged = new EntryWindow(200);

    merged.merge(second);
    merged.merge(first);
    first.trimBelow(MAX_STEP + 9);

    assertThat(merged.findGap(200)).isEqualTo(3 * MAX_STEP);
    assertThat(merged.getWeight()).isEqualTo(createWindow(200, 3 * MAX_STEP).getWeight());
    merged.trimBelow(2 * MAX_STEP + 9);
    assertThat(collectEntries(second)).isEqualTo(secondEntries);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 411, 412, 413, 924, 925, 1500})
  void endsARunAtItsWeightAlsoWhenItTakesWholePages(int entryCount) {
    EntryWindow window = createWindow(100, 2 * MAX_STEP);
    int maxWeight = (int) createWindow(100, 100 + entryCount).getWeight();

    assertThat(window.getRun(100, maxWeight).entries()).hasSize(entryCount);
  }

  private static EntryWindow createWindow(long startOffset, long endOffset) {
    var window = new EntryWindow(startOffset);
    while (window.getEndOffset() < endOffset) {
      window.append(new LogEntry(new byte[0], 0, (int) window.getEndOffset()));
    }
    return window;
  }

  private static Map<Long, LogEntry> collectEntries(EntryWindow window) {
    var entries = new TreeMap<Long, LogEntry>();
    for (EntryRun run = window.getNextRun(0, Integer.MAX_VALUE);
        !run.entries().isEmpty();
        run = window.getNextRun(run.getEndOffset(), Integer.MAX_VALUE)) {
      for (int index = 0; index < run.entries().size(); index++) {
        entries.put(run.startOffset() + index, run.entries().get(index));
      }
    }
    return entries;
  }
}
