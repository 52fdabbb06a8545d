package dev.tenure.core.storage.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.api.Position;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.storage.run.BlockCache;
import dev.tenure.core.storage.run.Compactor;
import dev.tenure.core.storage.run.FakeBlobs;
import dev.tenure.core.storage.run.Layer;
import dev.tenure.core.storage.run.RunLayout;
import dev.tenure.core.storage.run.RunProgress;
import dev.tenure.core.storage.run.RunRef;
import dev.tenure.core.storage.run.RunSession;
import dev.tenure.core.storage.run.Step;
import dev.tenure.core.storage.run.Totals;
import dev.tenure.core.storage.run.TotalsCounter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares a layered state with a sorted map, through flushes, merges, misses and invalid copies.
 */
class LayeredStateTest {
  private static final int STEP_COUNT = 1200;

  /** UTF-8 orders the last two differently than UTF-16. */
  private static final List<String> KEY_PARTS =
      List.of("\0", "a", "b", "c", "\uD83D\uDE00", "\uFFFD");

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("tenure.layerSeeds", 24));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesAReferenceMap(long seed) {
    new Scenario(seed).run();
  }

  @Test
  void refusesAnOverwriteOfAKeyThatItKnowsToBeAbsent() {
    var state = new LayeredState(List.of());
    var overwrite = new Operation.Overwrite("key", 0, new byte[1]);
    assertThatThrownBy(() -> state.apply(overwrite, new Position(1, 1)))
        .hasMessageContaining("valueLength=-1");

    state.apply(new Operation.Put("key", new byte[1]), new Position(1, 1));
    state.freezeMemtable();
    state.apply(new Operation.Delete("key"), new Position(1, 2));
    assertThatThrownBy(() -> state.apply(overwrite, new Position(1, 3)))
        .hasMessageContaining("valueLength=-1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotPassTheDeletedKeysOfAQueueInEveryScan(boolean isDescending) {
    var blobs = new FakeBlobs(1, 1 << 30);
    var state = new LayeredState(List.of());
    int itemCount = 6000;
    IntFunction<String> getKey = index -> "queue/" + (50_000 + (isDescending ? -index : index));
    for (int index = 0; index < itemCount; index++) {
      state.apply(new Operation.Put(getKey.apply(index), new byte[1]), new Position(1, 1));
    }
    for (int index = 0; index < itemCount; index++) {
      if (index % 1000 == 0) {
        state.freezeMemtable();
        var flush = new Compactor.Input(state.getOlderLayers().subList(0, 1), index == 0);
        state.replaceLayers(flush, blobs.compact(flush, RunLayout.DEFAULT));
      }
      try (RunSession session = blobs.openSession();
          var scanner = new LayeredScanner(state, session, "queue/", "queue0", isDescending)) {
        blobs.completeSteps(session, scanner::advance);
        assertThat(scanner.copyEntry()).extracting(Entry::key).isEqualTo(getKey.apply(index));
      }
      state.apply(new Operation.Delete(getKey.apply(index)), new Position(1, 2));
    }

    assertThat(blobs.yieldCount).isLessThan(100);
  }

  @Test
  void keepsNoDeletedKeyThatAScanPassesDuringAPurge() {
    var blobs = new FakeBlobs(1, 1 << 30);
    var state = new LayeredState(List.of());
    state.apply(new Operation.Put("live", new byte[1]), new Position(1, 1));
    state.freezeMemtable();
    for (int index = 0; index < 20; index++) {
      state.apply(new Operation.Delete("deleted" + index), new Position(1, 2));
    }

    Compactor.Input purge = state.beginPurge();
    try (RunSession session = blobs.openSession();
        var scanner = new LayeredScanner(state, session, "", null, false)) {
      blobs.completeSteps(session, scanner::advance);
      assertThat(scanner.copyEntry()).extracting(Entry::key).isEqualTo("live");
    }
    state.replaceLayers(purge, blobs.compact(purge, RunLayout.DEFAULT));

    assertThat(state.getMemtableBytes()).isZero();
    assertThat(state.getOlderLayers())
        .map(layer -> ((RunRef) layer).entryCount())
        .containsExactly(1L);
  }

  private static final class Scenario {
    private final SplittableRandom random;
    private final FakeBlobs blobs;
    private final RunLayout layout;
    private final int maxKeyLength;
    private final double rangeRate;
    private final RunSession session;
    private final LayeredState state = new LayeredState(List.of());
    private final LayeredReader reader;
    private TreeMap<String, Entry> expected = new TreeMap<>();
    private long sequence;
    private int runCount;

    Scenario(long seed) {
      random = new SplittableRandom(seed);
      blobs = new FakeBlobs(seed, 1L << 30);
      blobs.reordersFetches = random.nextBoolean();
      blobs.localRate = random.nextInt(3) / 2.0;
      blobs.invalidLocalRate = 0.2;
      blobs.cache = new BlockCache(blobs.budget, MemoryPurpose.STATE, random.nextInt(3) * 8000L);
      layout = new RunLayout(random.nextInt(1, 400), random.nextInt(1, 2500));
      maxKeyLength = random.nextInt(2, 5);
      rangeRate = random.nextInt(3) * 0.04;
      session = blobs.openSession();
      reader = new LayeredReader(state, session);
    }

    void run() {
      for (int count = 0; count < STEP_COUNT; count++) {
        switch (random.nextInt(60)) {
          case 0, 1 -> scanWhileChanging();
          case 2 -> checkFork();
          case 3 -> checkTotals();
          default -> changeState();
        }
        checkKey(drawKey());
      }
      checkScan(state, expected);
      reader.close();
      session.close();
      blobs.endFetches();
      assertThat(blobs.budget.getUsedBytes(FakeBlobs.PURPOSE)).isZero();
    }

    private void changeState() {
      switch (random.nextInt(40)) {
        case 0, 1 -> state.freezeMemtable();
        case 2, 3 -> compactLayers();
        case 4, 5 -> runTransaction();
        default -> applyOperation();
      }
    }

    private void runTransaction() {
      var before = new TreeMap<>(expected);
      state.beginTransaction();
      for (int count = random.nextInt(8); count > 0; count--) {
        applyOperation();
        checkKey(drawKey());
      }
      boolean shouldRevert = random.nextBoolean();
      state.endTransaction(shouldRevert);
      expected = shouldRevert ? before : expected;
    }

    private void applyOperation() {
      var position = new Position(1 + sequence / 500, ++sequence);
      String key = drawKey();
      byte[] bytes = drawBytes(random.nextInt(400) == 0 ? 150_000 : 30);
      byte[] current = expected.containsKey(key) ? expected.get(key).value() : null;
      double choice = random.nextDouble();
      if (choice < rangeRate) {
        String endKey =
            random.nextInt(12) == 0 ? null : random.nextBoolean() ? drawKey() : key + "c";
        state.apply(new Operation.DeleteRange(key, endKey), position);
        selectRange(expected, key, endKey).clear();
      } else if (choice < 0.2) {
        state.apply(new Operation.Delete(key), position);
        expected.remove(key);
      } else if (choice < 0.5 && current != null) {
        byte[] part = drawBytes(Math.min(current.length, 20));
        int offset = random.nextInt(current.length - part.length + 1);
        state.apply(new Operation.Overwrite(key, offset, part), position);
        expected.put(key, new Entry(key, writeBytes(current, offset, part), position));
      } else if (choice < 0.7) {
        state.apply(new Operation.Append(key, bytes), position);
        byte[] value = current == null ? bytes : writeBytes(current, current.length, bytes);
        expected.put(key, new Entry(key, value, position));
      } else {
        state.apply(new Operation.Put(key, bytes), position);
        expected.put(key, new Entry(key, bytes, position));
      }
    }

    /** Stops and resumes the compactor, and repeats some parts as after a failed upload. */
    private void compactLayers() {
      List<Layer> layers = state.getOlderLayers();
      if (layers.isEmpty()) {
        return;
      }
      int start = random.nextBoolean() ? 0 : random.nextInt(layers.size());
      int end = Math.min(layers.size(), start + random.nextInt(1, 4));
      var input = new Compactor.Input(layers.subList(start, end), end == layers.size());
      RunProgress progress = RunProgress.createEmpty("resumed" + runCount++);
      RunProgress whole = blobs.writeParts(input, layout, progress, Integer.MAX_VALUE);
      while (progress.getPartCount() < whole.getPartCount()) {
        progress = blobs.writeParts(input, layout, progress, random.nextInt(1, 20));
      }
      assertThat(progress.findRun()).isEqualTo(whole.findRun());
      state.replaceLayers(input, progress.findRun());
      if (input.includesOldest() && start == 0 && state.getMemtableBytes() == 0) {
        assertThat(progress.findRun().map(RunRef::entryCount).orElse(0L))
            .isEqualTo(expected.size());
      }
    }

    private void checkKey(String key) {
      if (random.nextInt(10) == 0) {
        reader.findKey(drawKey());
      }
      blobs.completeSteps(session, () -> reader.findKey(key));
      checkEntry(reader.copyEntry(), expected.get(key));
    }

    private void scanWhileChanging() {
      String startKey = random.nextBoolean() ? "" : drawKey();
      String endKey = random.nextBoolean() ? null : drawKey();
      boolean isDescending = random.nextBoolean();
      try (var scanner = new LayeredScanner(state, session, startKey, endKey, isDescending)) {
        String lastKey = null;
        for (int count = 0; count < 300; count++) {
          if (random.nextInt(8) == 0) {
            changeState();
          }
          Step step = scanner.advance();
          if (step != Step.DONE) {
            if (random.nextInt(4) == 0) {
              changeState();
            }
            blobs.completeSteps(session, scanner::advance);
          }
          NavigableMap<String, Entry> range = selectRange(expected, startKey, endKey);
          range = isDescending ? range.descendingMap() : range;
          Map.Entry<String, Entry> next =
              lastKey == null ? range.firstEntry() : range.higherEntry(lastKey);
          checkEntry(scanner.copyEntry(), next == null ? null : next.getValue());
          if (next == null) {
            return;
          }
          lastKey = next.getKey();
        }
      }
    }

    private void checkFork() {
      LayeredState fork = state.fork();
      var forked = new TreeMap<>(expected);
      for (int count = 0; count < 10; count++) {
        changeState();
      }
      checkScan(fork, forked);
    }

    private void checkScan(LayeredState scanned, Map<String, Entry> entries) {
      try (var scanner = new LayeredScanner(scanned, session, "", null, false)) {
        for (Entry entry : entries.values()) {
          blobs.completeSteps(session, scanner::advance);
          checkEntry(scanner.copyEntry(), entry);
        }
        blobs.completeSteps(session, scanner::advance);
        assertThat(scanner.getValueLength()).isEqualTo(-1);
      }
    }

    /** Counts the older layers from nothing, and then the newer ones on top of them. */
    private void checkTotals() {
      List<Layer> layers = state.getLayers();
      int splitIndex = random.nextInt(layers.size() + 1);
      List<Layer> older = layers.subList(splitIndex, layers.size());
      Totals totals =
          countTotals(
              layers.subList(0, splitIndex), older, countTotals(older, List.of(), Totals.ZERO));
      long byteCount =
          expected.values().stream()
              .mapToLong(
                  entry ->
                      entry.key().getBytes(StandardCharsets.UTF_8).length + entry.value().length)
              .sum();
      assertThat(totals).isEqualTo(new Totals(expected.size(), byteCount));
    }

    private Totals countTotals(List<Layer> newer, List<Layer> older, Totals olderTotals) {
      try (var counter = new TotalsCounter(session, newer, older, olderTotals)) {
        blobs.completeSteps(session, counter::countChanges);
        return counter.getTotals();
      }
    }

    private String drawKey() {
      var key = new StringBuilder();
      for (int count = random.nextInt(30) == 0 ? random.nextInt(2) : maxKeyLength;
          count > 0;
          count--) {
        key.append(KEY_PARTS.get(random.nextInt(KEY_PARTS.size())));
      }
      return key.toString();
    }

    private byte[] drawBytes(int maxLength) {
      var bytes = new byte[random.nextInt(maxLength + 1)];
      random.nextBytes(bytes);
      return bytes;
    }

    private static byte[] writeBytes(byte[] value, int offset, byte[] bytes) {
      byte[] result = Arrays.copyOf(value, Math.max(value.length, offset + bytes.length));
      System.arraycopy(bytes, 0, result, offset, bytes.length);
      return result;
    }

    private static NavigableMap<String, Entry> selectRange(
        NavigableMap<String, Entry> map, String startKey, @Nullable String endKey) {
      if (endKey == null) {
        return map.tailMap(startKey, true);
      }
      return startKey.compareTo(endKey) < 0
          ? map.subMap(startKey, true, endKey, false)
          : new TreeMap<>();
    }

    private static void checkEntry(@Nullable Entry actual, @Nullable Entry expectedEntry) {
      if (actual == null || expectedEntry == null) {
        assertThat(actual).isEqualTo(expectedEntry);
      } else if (!actual.key().equals(expectedEntry.key())
          || !actual.position().equals(expectedEntry.position())
          || !Objects.deepEquals(actual.value(), expectedEntry.value())) {
        assertThat(actual).usingRecursiveComparison().isEqualTo(expectedEntry);
      }
    }
  }
}
