package dev.tenure.benchmarks;

import com.github.luben.zstd.Zstd;
import dev.tenure.api.Position;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.storage.run.BlockCache;
import dev.tenure.core.storage.run.Compactor;
import dev.tenure.core.storage.run.RunLayout;
import dev.tenure.core.storage.run.RunSession;
import dev.tenure.core.storage.state.LayeredReader;
import dev.tenure.core.storage.state.LayeredScanner;
import dev.tenure.core.storage.state.LayeredState;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.Transaction;
import dev.tenure.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;
import org.openjdk.jmh.infra.Blackhole;

/**
 * Times for one entry of 200 bytes, in four local runs whose keys interleave. The limit of a scan
 * is {@link #decompressBlocks}, and that of a merge adds {@link #compressBlocks}.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(
    value = 1,
    jvmArgsPrepend = {"-XX:+UseZGC", "-Xms2g", "-Xmx2g", "-XX:+AlwaysPreTouch"})
public class RunBenchmark {
  private static final int ENTRY_COUNT = 500_000;
  private static final int RUN_COUNT = 4;
  private static final int BOARD_WRITE_COUNT = 1000;

  private final RecordTable table =
      new RecordTable((long) ENTRY_COUNT * RecordTable.RECORD_BYTES, 1);
  private final SplittableRandom random = new SplittableRandom(1);
  private final MemoryBlobs blobs = new MemoryBlobs();
  private final LayeredState state = new LayeredState(List.of());
  private final BlockCache largeCache = new BlockCache(blobs.budget, MemoryPurpose.STATE, 1 << 30);
  private final BlockCache smallCache = new BlockCache(blobs.budget, MemoryPurpose.STATE, 8 << 20);
  private final List<byte[]> blocks = new ArrayList<>();
  private final List<byte[]> compressedBlocks = new ArrayList<>();
  private final byte[] buffer = new byte[2 * RunLayout.DEFAULT.blockBytes()];

  /** Strokes of a put and nine appends. */
  private final List<Operation> boardWrites =
      IntStream.range(0, BOARD_WRITE_COUNT)
          .<Operation>mapToObj(
              index -> {
                String key = StateWriteBenchmark.createHashedKey(index / 10);
                var bytes = new byte[RecordTable.RECORD_BYTES];
                return index % 10 == 0
                    ? new Operation.Put(key, bytes)
                    : new Operation.Append(key, bytes);
              })
          .toList();

  @Setup
  public void createRuns() {
    var block = new ByteWriter();
    for (int runIndex = 0; runIndex < RUN_COUNT; runIndex++) {
      for (int keyIndex = runIndex; keyIndex < ENTRY_COUNT; keyIndex += RUN_COUNT) {
        var put = (Operation.Put) table.createPut(keyIndex);
        var position = new Position(1_800_000_000_000L, keyIndex + 1);
        state.apply(put, position);
        block.writeString(put.key()).writePosition(position).writeBytes(put.value());
        if (block.size() > RunLayout.DEFAULT.blockBytes()) {
          blocks.add(block.toByteArray());
          compressedBlocks.add(Zstd.compress(block.toByteArray(), 1));
          block.truncate(0);
        }
      }
      state.freezeMemtable();
      var input = new Compactor.Input(state.getOlderLayers().subList(0, 1), runIndex == 0);
      state.replaceLayers(input, blobs.compact(input, RunLayout.DEFAULT, Compactor::writePart));
    }
  }

  @Benchmark
  @OperationsPerInvocation(ENTRY_COUNT)
  public void mergeRuns() {
    var input = new Compactor.Input(state.getOlderLayers(), true);
    blobs.deleteRun(blobs.compact(input, RunLayout.DEFAULT, Compactor::writePart).orElseThrow());
  }

  @Benchmark
  @OperationsPerInvocation(ENTRY_COUNT)
  public void scanRuns(Blackhole blackhole) {
    try (RunSession session = blobs.openSession(BlockCache.NONE);
        var scanner = new LayeredScanner(state, session, "", null, false)) {
      for (int count = 0; count < ENTRY_COUNT; count++) {
        blobs.completeSteps(session, scanner::advance);
        blackhole.consume(scanner.copyEntry());
      }
    }
  }

  @Benchmark
  @OperationsPerInvocation(ENTRY_COUNT)
  public void compressBlocks() {
    blocks.forEach(block -> Zstd.compress(buffer, block, 1));
  }

  @Benchmark
  @OperationsPerInvocation(ENTRY_COUNT)
  public void decompressBlocks() {
    compressedBlocks.forEach(block -> Zstd.decompress(buffer, block));
  }

  /** It includes opening a session, and checking the value. */
  @Benchmark
  public void readCachedKey() {
    readKey(largeCache);
  }

  /** The cache has the indexes, and few blocks of data. */
  @Benchmark
  public void readUncachedKey() {
    readKey(smallCache);
  }

  @Benchmark
  @OperationsPerInvocation(BOARD_WRITE_COUNT)
  public ObjectState writeBoardInObjectState() {
    var board = new ObjectState();
    for (int index = 0; index < BOARD_WRITE_COUNT; index++) {
      Transaction transaction = board.beginTransaction(new Position(1, index + 1), 1, "", 1);
      transaction.apply(boardWrites.get(index));
      transaction.commit();
    }
    return board;
  }

  /** It lacks the header and the record of {@link #writeBoardInObjectState}. */
  @Benchmark
  @OperationsPerInvocation(BOARD_WRITE_COUNT)
  public LayeredState writeBoardInLayeredState() {
    var board = new LayeredState(List.of());
    for (int index = 0; index < BOARD_WRITE_COUNT; index++) {
      board.beginTransaction();
      board.apply(boardWrites.get(index), new Position(1, index + 1));
      board.endTransaction(false);
    }
    return board;
  }

  private void readKey(BlockCache cache) {
    int keyIndex = random.nextInt(ENTRY_COUNT);
    String key = RecordTable.createKey(keyIndex);
    try (RunSession session = blobs.openSession(cache);
        var reader = new LayeredReader(state, session)) {
      blobs.completeSteps(session, () -> reader.findKey(key));
      table.checkEntry(keyIndex, reader.copyEntry());
    }
  }
}
