package dev.tenure.benchmarks;

import dev.tenure.api.Position;
import dev.tenure.core.storage.run.BlockCache;
import dev.tenure.core.storage.run.CompactionPolicy;
import dev.tenure.core.storage.run.Compactor;
import dev.tenure.core.storage.run.Layer;
import dev.tenure.core.storage.run.RunLayout;
import dev.tenure.core.storage.run.RunRef;
import dev.tenure.core.storage.run.RunSession;
import dev.tenure.core.storage.run.Step;
import dev.tenure.core.storage.run.Totals;
import dev.tenure.core.storage.state.LayeredReader;
import dev.tenure.core.storage.state.LayeredScanner;
import dev.tenure.core.storage.state.LayeredState;
import dev.tenure.core.storage.state.Operation;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/**
 * Fills a layered state, updates its records with flushes and merges, and prints what that and cold
 * reads cost. Every read is checked. The heap needs 1.5 times the state, and 1 GB.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.SingleShotTime)
@OutputTimeUnit(TimeUnit.SECONDS)
@Warmup(iterations = 0)
@Measurement(iterations = 1)
@Fork(
    value = 1,
    jvmArgsPrepend = {"-XX:+UseZGC", "-Xmx7g"})
public class RunCostBenchmark {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int SAMPLED_READ_COUNT = 8;

  /** A flush follows this many written bytes, which bounds the replay of an activation. */
  private static final int MIN_FLUSH_BYTES = 256 << 10;

  private static final int MAX_FLUSH_BYTES = 16 << 20;

  @Param({"1", "100", "3000"})
  public int megabytes;

  /** 1 for keys that are put; 20 for database pages, in which records are overwritten. */
  @Param({"1", "20"})
  public int recordsPerValue;

  @Param({"true", "false"})
  public boolean isUneven;

  /** The updates, as a multiple of the state's size. */
  @Param("3")
  public int updateFactor;

  @Param("4")
  public int mergeCount;

  @Param("150")
  public int maxSpacePercent;

  @Param("16384")
  public int blockBytes;

  private final SplittableRandom random = new SplittableRandom();
  private final MemoryBlobs blobs = new MemoryBlobs();
  private final LayeredState state = new LayeredState(List.of());
  private final Map<String, LongSummaryStatistics> figures = new TreeMap<>();
  private LongStream.Builder stepNanos = LongStream.builder();
  private long sequence;

  @Benchmark
  public void updateAndRead() {
    long stateBytes = megabytes * 1_000_000L;
    var table = new RecordTable(stateBytes, recordsPerValue);
    long keyBytes = (long) table.keyCount * RecordTable.createKey(0).length();
    long contentBytes = new Totals(table.keyCount, stateBytes + keyBytes).estimateContentBytes();
    for (int keyIndex = 0; keyIndex < table.keyCount; keyIndex++) {
      apply(table.createPut(keyIndex));
      if (state.getMemtableBytes() > MAX_FLUSH_BYTES) {
        state.freezeMemtable();
        compact(new Compactor.Input(state.getOlderLayers().subList(0, 1), false));
      }
    }
    state.freezeMemtable();
    compact(new Compactor.Input(state.getOlderLayers(), true));
    figures.clear();
    stepNanos = LongStream.builder();
    blobs.putCount = 0;

    long flushBytes = Math.clamp(stateBytes / 2, MIN_FLUSH_BYTES, MAX_FLUSH_BYTES);
    long flushCount = Math.ceilDiv(updateFactor * stateBytes, flushBytes);
    for (long count = 0; count < flushCount; count++) {
      for (long written = 0; written < flushBytes; written += RecordTable.RECORD_BYTES) {
        apply(table.updateRecord(table.drawRecord(random, isUneven)));
      }
      flushAndMerge(contentBytes);
      for (int sample = 0; sample < SAMPLED_READ_COUNT; sample++) {
        readColdKey(table, table.getKeyIndex(table.drawRecord(random, isUneven)));
      }
    }
    scanColdState(table);
    printFigures(flushCount * flushBytes, flushCount);
  }

  private void apply(Operation operation) {
    state.apply(operation, new Position(1_800_000_000_000L, ++sequence));
  }

  private void flushAndMerge(long contentBytes) {
    state.freezeMemtable();
    var policy =
        new CompactionPolicy(mergeCount, CompactionPolicy.DEFAULT.maxLayerCount(), maxSpacePercent);
    List<Layer> layers = state.getOlderLayers();
    policy.selectMerge(layers, layers.size(), contentBytes).ifPresent(this::compact);
    layers = state.getOlderLayers();
    if (!(layers.getFirst() instanceof RunRef)) {
      compact(new Compactor.Input(layers.subList(0, 1), false));
    }
    record("runs", state.getOlderLayers().size());
    record(
        "spacePercent",
        100 * state.getOlderLayers().stream().mapToLong(Layer::contentBytes).sum() / contentBytes);
  }

  private void compact(Compactor.Input input) {
    blobs.resetReads();
    Optional<RunRef> run =
        blobs.compact(
            input, new RunLayout(blockBytes, RunLayout.DEFAULT.partBytes()), this::runStep);
    state.replaceLayers(input, run);
    for (Layer layer : input.layers()) {
      record("mergedBytes", layer.contentBytes());
      if (layer instanceof RunRef replaced) {
        blobs.deleteRun(replaced);
      }
    }
    record("contentBytes", run.orElseThrow().contentBytes());
    record("storedBytes", run.orElseThrow().storedBytes());
    record("mergeMemoryKilobytes", blobs.maxReservedBytes / 1000);
  }

  /** Times a step in the thread's CPU time, which excludes a busy machine's delays. */
  private Step runStep(Compactor compactor) {
    long startNanos = THREADS.getCurrentThreadCpuTime();
    Step step = compactor.writePart();
    long nanos = THREADS.getCurrentThreadCpuTime() - startNanos;
    stepNanos.add(nanos);
    record("mergeNanos", nanos);
    return step;
  }

  private void readColdKey(RecordTable table, int keyIndex) {
    blobs.isLocal = false;
    blobs.resetReads();
    try (RunSession session = blobs.openSession(BlockCache.NONE);
        var reader = new LayeredReader(state, session)) {
      blobs.completeSteps(session, () -> reader.findKey(RecordTable.createKey(keyIndex)));
      table.checkEntry(keyIndex, reader.copyEntry());
    }
    recordReads("coldRead");
    blobs.isLocal = true;
  }

  private void scanColdState(RecordTable table) {
    blobs.isLocal = false;
    blobs.resetReads();
    try (RunSession session = blobs.openSession(BlockCache.NONE);
        var scanner = new LayeredScanner(state, session, "", null, false)) {
      for (int keyIndex = 0; keyIndex < table.keyCount; keyIndex++) {
        blobs.completeSteps(session, scanner::advance);
        table.checkEntry(keyIndex, scanner.copyEntry());
      }
    }
    recordReads("coldScan");
    record("coldScanMemoryKilobytes", blobs.maxReservedBytes / 1000);
  }

  private void recordReads(String name) {
    record(name + "Gets", blobs.readCount);
    record(name + "Kilobytes", blobs.readBytes / 1000);
    record(name + "Millis", blobs.nowNanos / 1_000_000);
  }

  private void record(String name, long value) {
    figures.computeIfAbsent(name, _ -> new LongSummaryStatistics()).accept(value);
  }

  private long takeSum(String name) {
    return Optional.ofNullable(figures.remove(name)).orElseThrow().getSum();
  }

  private void printFigures(long writtenBytes, long flushCount) {
    long[] steps = stepNanos.build().sorted().toArray();
    long contentBytes = takeSum("contentBytes");
    long mergeNanos = takeSum("mergeNanos");
    System.out.printf(
        Locale.ROOT,
        "%ncosts: megabytes=%d recordsPerValue=%d isUneven=%b amplification=%.2f stored=%.2f"
            + " putsPerFlush=%.1f mergeInMBps=%d mergeOutMBps=%d stepMicros=%d/%d/%d/%d",
        megabytes,
        recordsPerValue,
        isUneven,
        (double) contentBytes / (double) writtenBytes,
        (double) takeSum("storedBytes") / (double) writtenBytes,
        (double) blobs.putCount / (double) flushCount,
        1000 * takeSum("mergedBytes") / mergeNanos,
        1000 * contentBytes / mergeNanos,
        steps[steps.length / 2] / 1000,
        steps[(int) (steps.length * 0.99)] / 1000,
        steps[(int) (steps.length * 0.999)] / 1000,
        steps[steps.length - 1] / 1000);
    figures.forEach(
        (name, values) ->
            System.out.printf(
                Locale.ROOT, " %s=%.1f/%d", name, values.getAverage(), values.getMax()));
    System.out.println();
  }
}
