package dev.tenure.core.storage.run;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.api.Position;
import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.storage.run.RunEntry.Kind;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The costs, bounds and failures of runs. LayeredStateTest compares their results with a map. */
class SortedRunTest {
  private static final RunLayout TINY = new RunLayout(150, 500);
  private static final RunLayout SMALL_PARTS = new RunLayout(16 << 10, 1 << 20);

  private FakeBlobs blobs = new FakeBlobs(1, 1L << 30);
  private int runCount;

  @Test
  void reportsEveryFlippedBitThatItReadsAndNeverServesOne() {
    RunRef run = writeRun(TINY, createPuts(0, 30, 1, 20));
    List<String> intact = scanAll(List.of(run), false);
    assertThat(run.partCount()).isGreaterThan(1);

    for (String key : run.listPartKeys()) {
      byte[] body = blobs.bodies.get(key);
      Envelope.checkIntegrity(body);
      // No reader uses a part's header or its own checksum.
      for (int index = 5; index < body.length - Integer.BYTES; index++) {
        body[index] ^= 16;
        var served = new ArrayList<String>();
        RunFailure failure = scanRange(List.of(run), ScanRange.ALL_ENTRIES, served);
        body[index] ^= 16;

        assertThat(failure).isInstanceOf(RunFailure.Damaged.class).asString().contains(key);
        assertThat(served).isEqualTo(intact.subList(0, served.size()));
      }
    }
    blobs.endFetches();
    assertThat(blobs.budget.getUsedBytes(FakeBlobs.PURPOSE)).isZero();
  }

  @Test
  void detectsATruncatedPartAndTheIntactPartOfAnotherRun() {
    RunRef run = writeRun(TINY, createPuts(0, 30, 1, 20));
    RunRef other = writeRun(TINY, createPuts(100, 130, 1, 20));
    String key = run.listPartKeys().getFirst();

    for (byte[] body :
        List.of(
            Arrays.copyOf(blobs.bodies.get(key), 100),
            blobs.bodies.get(other.listPartKeys().getFirst()))) {
      blobs.bodies.put(key, body);
      assertThat(scanRange(List.of(run), ScanRange.ALL_ENTRIES, new ArrayList<>()))
          .isInstanceOf(RunFailure.Damaged.class);
    }
    blobs.bodies.remove(key);
    assertThat(scanRange(List.of(run), ScanRange.ALL_ENTRIES, new ArrayList<>()))
        .isEqualTo(new RunFailure.MissingBlob(key));
  }

  @Test
  void discardsAnInvalidLocalCopyAndFetchesItsBlock() {
    RunRef run = writeRun(TINY, createPuts(0, 30, 1, 20));
    List<String> intact = scanAll(List.of(run), false);
    blobs.localRate = 1;
    blobs.fetchedRanges.clear();
    assertThat(scanAll(List.of(run), false)).isEqualTo(intact);
    assertThat(blobs.fetchedRanges).isEmpty();

    blobs.invalidLocalRate = 1;
    assertThat(scanAll(List.of(run), false)).isEqualTo(intact);
    assertThat(blobs.discardCount).isPositive();
  }

  @Test
  void readsAgainAfterDamageOnTheWay() {
    RunRef run = writeRun(RunLayout.DEFAULT, createPuts(0, 3, 1, 20));
    byte[] body = blobs.bodies.get(run.listPartKeys().getFirst());
    try (RunSession session = blobs.openSession();
        var reader = new PointReader(session, List.of(run))) {
      reader.seek(createKey(1));
      assertThat(reader.loadEntry()).isEqualTo(Step.MISS);
      body[10] ^= 1;
      blobs.endFetches();
      body[10] ^= 1;

      blobs.completeSteps(session, reader::loadEntry);
      assertThat(reader.getEntry()).isNotNull();
      assertThat(blobs.fetchedRanges).hasSize(2);
    }
  }

  @Test
  void readsAgainAfterAnOutageWhetherOrNotItHasReportedIt() {
    RunRef run = writeRun(RunLayout.DEFAULT, createPuts(0, 3, 1, 20));
    for (boolean isReported : List.of(true, false)) {
      try (RunSession session = blobs.openSession();
          var reader = new PointReader(session, List.of(run))) {
        reader.seek(createKey(1));
        blobs.hasOutage = true;
        assertThat(reader.loadEntry()).isEqualTo(Step.MISS);
        blobs.endFetches();
        if (isReported) {
          assertThat(blobs.runSteps(session, reader::loadEntry)).isEqualTo(Step.FAILED);
          assertThat(session.getFailure()).isInstanceOf(RunFailure.Unavailable.class);
        }
        blobs.hasOutage = false;

        blobs.completeSteps(session, reader::loadEntry);
        assertThat(reader.getEntry()).isNotNull();
      }
    }
  }

  @Test
  void leavesNoTraceOfDeletedOrReplacedValuesInAFullMerge() {
    RunRef base =
        writeRun(
            TINY,
            Stream.of(
                createEntry("a-secret", Kind.PUT, "secret1"),
                createEntry("b", Kind.PUT, "secret2"),
                createEntry("c", Kind.PUT, "keep secret3"),
                createEntry("d-secret", Kind.PUT, "secret4"),
                createEntry("e-secret", Kind.PUT, "secret5")));
    byte[] patch = Patch.encodeOverwrite(5, "1234567".getBytes(ISO_8859_1));
    RunRef changes =
        writeRun(
            TINY,
            Stream.of(
                createEntry("a-secret", Kind.DELETE, ""),
                createEntry("b", Kind.PUT, "new"),
                createEntry("c", Kind.PATCH, new String(patch, ISO_8859_1)),
                createEntry("d-secret", Kind.DELETE, ""),
                RunEntry.createMarker("z-secret".getBytes(ISO_8859_1), Kind.BOUNDARY, true)));

    RunRef merged =
        blobs.compact(new Compactor.Input(List.of(changes, base), true), TINY).orElseThrow();

    assertThat(decompressRun(base)).contains("a-secret", "secret3");
    assertThat(decompressRun(merged)).contains("keep 1234567", "new").doesNotContain("secret");
  }

  @Test
  void readsOneKeyOfManyColdRunsInThreeRoundTrips() {
    List<RunRef> runs =
        IntStream.range(0, 8)
            .mapToObj(index -> writeRun(SMALL_PARTS, createPuts(index, 48_000, 8, 200)))
            .toList();

    assertThat(findValue(runs, 8 * 1000 + 7)).hasSize(200);

    assertThat(blobs.roundTripCount).isEqualTo(3);
    assertThat(blobs.fetchedRanges).hasSizeBetween(2 * 8 + 1, 2 * 8 + 2);
    assertThat(blobs.sumFetchedBytes()).isLessThan(100_000);
  }

  @Test
  void storesAndReadsASmallRunWithOneRequest() {
    RunRef run = writeRun(RunLayout.DEFAULT, createPuts(0, 5000, 1, 200));

    assertThat(scanAll(List.of(run), true)).hasSize(5000);

    assertThat(blobs.bodies).hasSize(1);
    assertThat(blobs.fetchedRanges).hasSize(1);
    var writer = new ByteWriter();
    run.write(writer);
    assertThat(RunRef.read(new ByteReader(writer.toByteArray()), run.name())).isEqualTo(run);
  }

  @Test
  void findsCachedBlocksWithoutARequestUntilTheCacheIsEmptied() {
    blobs.cache = new BlockCache(blobs.budget, MemoryPurpose.STATE, 200_000);
    List<RunRef> runs = List.of(writeRun(SMALL_PARTS, createPuts(0, 10_000, 1, 200)));
    for (int index = 0; index < 10_000; index += 100) {
      findValue(runs, index);
      assertThat(blobs.budget.getUsedBytes(MemoryPurpose.STATE)).isBetween(1L, 200_000L);
    }
    blobs.fetchedRanges.clear();

    findValue(runs, 9900);
    assertThat(blobs.fetchedRanges).isEmpty();
    blobs.cache.shrinkTo(0);
    assertThat(blobs.budget.getUsedBytes(MemoryPurpose.STATE)).isZero();
    findValue(runs, 9900);
    assertThat(blobs.fetchedRanges).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 200, 4096})
  void hasFiltersThatPassAboutOnePercentOfTheAbsentKeys(int valueBytes) {
    int keyCount = 2_000_000 / (valueBytes + 20);
    RunRef run = writeRun(RunLayout.DEFAULT, createPuts(0, 100 * keyCount, 100, valueBytes));
    Block spans = decodeBlock(run, 0, decodeDirectory(run).getSpan(0).extent());

    long passedCount =
        new SplittableRandom(1)
            .ints(0, 100 * keyCount)
            .filter(index -> index % 100 > 0)
            .limit(20_000)
            .mapToObj(SortedRunTest::createKey)
            .filter(
                key -> {
                  Slice filter = spans.getSpan(spans.findFloor(key, true)).filter();
                  return filter.length() > 0
                      && BloomFilter.mayContain(filter, BloomFilter.hashKey(key));
                })
            .count();

    assertThat(spans.getSpan(0).filter().length()).isPositive();
    assertThat(passedCount).isLessThan(300);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsAheadInALongScanButNotBeyondAShortOne(boolean isDescending) {
    List<RunRef> runs = List.of(writeRun(SMALL_PARTS, createPuts(0, 80_000, 1, 200)));
    RunRef run = runs.getFirst();

    var served = new ArrayList<String>();
    scanRange(runs, ScanRange.create(createKey(40_000), createKey(40_010), isDescending), served);
    assertThat(served).hasSize(10);
    assertThat(blobs.sumFetchedBytes()).isLessThan(30_000);

    blobs.fetchedRanges.clear();
    blobs.roundTripCount = 0;
    assertThat(scanAll(runs, isDescending)).hasSize(80_000);
    assertThat(blobs.sumFetchedBytes()).isLessThanOrEqualTo(run.storedBytes());
    assertThat(blobs.fetchedRanges).hasSizeLessThan(run.partCount() + 5);
    assertThat(blobs.roundTripCount).isLessThan(run.partCount() / 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsNothingThatADeletedRangeHides(boolean isDescending) {
    RunRef base = writeRun(SMALL_PARTS, createPuts(0, 80_000, 1, 200));
    RunRef deletion =
        writeRun(
            SMALL_PARTS,
            Stream.of(
                RunEntry.createMarker(createKey(2), Kind.DELETE, false),
                RunEntry.createMarker(createKey(79_998), Kind.BOUNDARY, true)));

    assertThat(scanAll(List.of(deletion, base), isDescending)).hasSize(4);
    assertThat(blobs.sumFetchedBytes()).isLessThan(base.storedBytes() / 10);
  }

  @Test
  void mergesRunsThatAreSeveralTimesItsBudget() {
    blobs = new FakeBlobs(1, 4 << 20);
    var layout = new RunLayout(16 << 10, 256 << 10);
    List<Layer> runs =
        IntStream.range(0, 4)
            .<Layer>mapToObj(index -> writeRun(layout, createPuts(index, 80_000, 4, 200)))
            .toList();

    RunRef merged = blobs.compact(new Compactor.Input(runs, true), layout).orElseThrow();

    assertThat(merged.entryCount()).isEqualTo(80_000);
    assertThat(merged.storedBytes()).isGreaterThan(16_000_000);
    assertThat(blobs.maxUsedBytes).isBetween(500_000L, 4L << 20);
  }

  @Test
  void handlesTheLargestValueInSmallStepsAndReportsAShortageOfMemory() {
    int valueBytes = 8 << 20;
    List<RunRef> runs = List.of(writeRun(RunLayout.DEFAULT, createPuts(0, 1, 1, valueBytes)));
    assertThat(blobs.yieldCount).isGreaterThan(50);
    blobs.yieldCount = 0;
    assertThat(findValue(runs, 0)).hasSize(valueBytes);
    assertThat(blobs.yieldCount).isGreaterThan(20);

    var small = new FakeBlobs(1, 12 << 20);
    small.bodies.putAll(blobs.bodies);
    blobs = small;
    assertThat(scanRange(runs, ScanRange.ALL_ENTRIES, new ArrayList<>()))
        .isInstanceOf(RunFailure.MemoryShortage.class);
    assertThat(blobs.budget.getUsedBytes(FakeBlobs.PURPOSE)).isZero();
  }

  @Test
  void reportsAnOverwriteBeyondItsValue() {
    String patch = new String(Patch.encodeOverwrite(2, new byte[2]), ISO_8859_1);
    List<RunRef> runs =
        List.of(
            writeRun(TINY, Stream.of(createEntry("a", Kind.PATCH, patch))),
            writeRun(TINY, Stream.of(createEntry("a", Kind.PUT, "123"))));

    assertThat(scanRange(runs, ScanRange.ALL_ENTRIES, new ArrayList<>()))
        .asString()
        .contains("offset=2, byteCount=2, valueLength=3");
  }

  @Test
  void refusesKeysThatDoNotAscend() {
    assertThatThrownBy(
            () ->
                writeRun(
                    TINY,
                    Stream.of(createEntry("a", Kind.PUT, ""), createEntry("a", Kind.PUT, ""))))
        .hasMessageContaining("keys must ascend");
  }

  private RunRef writeRun(RunLayout layout, Stream<RunEntry> entries) {
    return blobs.writeRun("written" + runCount++, layout, entries);
  }

  private byte[] findValue(List<RunRef> runs, int keyIndex) {
    try (RunSession session = blobs.openSession();
        var reader = new PointReader(session, runs)) {
      reader.seek(createKey(keyIndex));
      blobs.completeSteps(session, reader::loadEntry);
      RunEntry entry = reader.getEntry();
      return entry == null ? new byte[0] : entry.value().copyBytes();
    }
  }

  private List<String> scanAll(List<RunRef> runs, boolean isDescending) {
    var served = new ArrayList<String>();
    assertThat(scanRange(runs, ScanRange.create(new byte[0], null, isDescending), served)).isNull();
    return served;
  }

  private @Nullable RunFailure scanRange(List<RunRef> runs, ScanRange range, List<String> served) {
    try (RunSession session = blobs.openSession();
        var scanner = new MergingScanner(session, runs, range, true)) {
      while (blobs.runSteps(session, scanner::advance) == Step.DONE) {
        RunEntry entry = scanner.getEntry();
        if (entry == null) {
          return null;
        }
        served.add(
            new String(entry.key(), ISO_8859_1) + Arrays.hashCode(entry.value().copyBytes()));
      }
      return session.getFailure();
    }
  }

  /** Returns the keys and values of every block, also those of the indexes and the directory. */
  private String decompressRun(RunRef run) {
    var text = new StringBuilder();
    Block directory = decodeDirectory(run);
    appendEntries(text, directory);
    for (int partIndex = 0; partIndex < run.partCount(); partIndex++) {
      Block index = decodeBlock(run, partIndex, directory.getSpan(partIndex).extent());
      appendEntries(text, index);
      for (int blockIndex = 0; blockIndex < index.getEntryCount(); blockIndex++) {
        appendEntries(text, decodeBlock(run, partIndex, index.getSpan(blockIndex).extent()));
      }
    }
    return text.toString();
  }

  private Block decodeDirectory(RunRef run) {
    return decodeBlock(run, run.partCount() - 1, run.directory());
  }

  private Block decodeBlock(RunRef run, int partIndex, Extent extent) {
    try (RunSession session = blobs.openSession()) {
      var loader = new BlockLoader(run.name(), session);
      var slot = new BlockLoader.Slot();
      blobs.completeSteps(
          session, () -> loader.loadBlock(slot, partIndex, extent, false, () -> null));
      loader.closeFetches();
      return slot.getBlock();
    }
  }

  private static void appendEntries(StringBuilder text, Block block) {
    text.append(new String(block.getEntry(0).value().array(), ISO_8859_1));
  }

  private static Stream<RunEntry> createPuts(int start, int end, int stride, int valueBytes) {
    var random = new SplittableRandom(start);
    return IntStream.iterate(start, index -> index < end, index -> index + stride)
        .mapToObj(
            index -> {
              var value = new byte[valueBytes];
              random.nextBytes(value);
              return new RunEntry(
                  createKey(index), Kind.PUT, new Position(1, 1), Slice.wrap(value), false);
            });
  }

  private static RunEntry createEntry(String key, Kind kind, String value) {
    return new RunEntry(
        key.getBytes(ISO_8859_1),
        kind,
        new Position(1, 1),
        Slice.wrap(value.getBytes(ISO_8859_1)),
        false);
  }

  private static byte[] createKey(int index) {
    return ("key/" + (100_000_000 + index)).getBytes(ISO_8859_1);
  }
}
