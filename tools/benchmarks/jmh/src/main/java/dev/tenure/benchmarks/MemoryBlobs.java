package dev.tenure.benchmarks;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.storage.run.BlockCache;
import dev.tenure.core.storage.run.BlockSource;
import dev.tenure.core.storage.run.Compactor;
import dev.tenure.core.storage.run.RunLayout;
import dev.tenure.core.storage.run.RunPart;
import dev.tenure.core.storage.run.RunProgress;
import dev.tenure.core.storage.run.RunRef;
import dev.tenure.core.storage.run.RunSession;
import dev.tenure.core.storage.run.Step;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The parts of sorted runs in the heap. They count as a local copy, or as a bucket that answers in
 * virtual time, with the median latency and the transfer rate of the emulator's S3 profile.
 */
final class MemoryBlobs implements BlockSource {
  private static final long LATENCY_NANOS = 25_000_000;
  private static final double NANOS_PER_BYTE = 12.5;

  private record PendingFetch(long dueNanos, Runnable completion) {}

  final MemoryBudget budget = new MemoryBudget(8L << 30);
  boolean isLocal = true;
  long nowNanos;
  long readCount;
  long readBytes;
  long putCount;
  long maxReservedBytes;

  private final Map<String, byte[]> bodies = new HashMap<>();
  private final PriorityQueue<PendingFetch> fetches =
      new PriorityQueue<>(Comparator.comparingLong(PendingFetch::dueNanos));
  private int runCount;

  @Override
  public byte @Nullable [] readLocal(Range range) {
    return isLocal ? readRange(range) : null;
  }

  @Override
  public void discardLocal(Range range) {
    throw new IllegalStateException("invalid bytes in " + range);
  }

  @Override
  public void fetch(Range range, Consumer<FetchResult> callback) {
    var result = new Fetched(readRange(range));
    long dueNanos = nowNanos + LATENCY_NANOS + (long) (NANOS_PER_BYTE * range.length());
    fetches.add(new PendingFetch(dueNanos, () -> callback.accept(result)));
  }

  RunSession openSession(BlockCache cache) {
    return new RunSession(this, cache, budget, MemoryPurpose.LOAD);
  }

  void completeSteps(RunSession session, Supplier<Step> call) {
    for (Step step = call.get(); step != Step.DONE; step = call.get()) {
      maxReservedBytes = Math.max(maxReservedBytes, budget.getUsedBytes(MemoryPurpose.LOAD));
      if (step == Step.FAILED) {
        throw new IllegalStateException(session.getFailure().toString());
      } else if (step == Step.MISS) {
        PendingFetch next = fetches.remove();
        nowNanos = Math.max(nowNanos, next.dueNanos());
        next.completion().run();
      }
    }
  }

  /** Ends the fetches that nothing has waited for, and sets the counters of reads to 0. */
  void resetReads() {
    while (!fetches.isEmpty()) {
      fetches.remove().completion().run();
    }
    nowNanos = 0;
    readCount = 0;
    readBytes = 0;
    maxReservedBytes = 0;
  }

  /** {@code runStep} runs each step of the compactor. */
  Optional<RunRef> compact(
      Compactor.Input input, RunLayout layout, Function<Compactor, Step> runStep) {
    try (RunSession session = openSession(BlockCache.NONE);
        var compactor =
            new Compactor(session, input, layout, RunProgress.createEmpty("run" + runCount++))) {
      while (true) {
        completeSteps(session, () -> runStep.apply(compactor));
        RunPart part = compactor.takePart();
        if (part == null) {
          return compactor.getProgress().findRun();
        }
        putCount++;
        bodies.put(part.key(), part.body());
        part.reservation().release();
      }
    }
  }

  void deleteRun(RunRef run) {
    run.listPartKeys().forEach(bodies::remove);
  }

  private byte[] readRange(Range range) {
    readCount++;
    readBytes += range.length();
    byte[] body = Objects.requireNonNull(bodies.get(range.key()));
    return Arrays.copyOfRange(body, range.offset(), range.offset() + range.length());
  }
}
