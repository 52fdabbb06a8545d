package dev.tenure.core.storage.run;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Blobs in memory, whose fetches end only in {@link #runSteps}, and the sessions that read them.
 */
public final class FakeBlobs implements BlockSource {
  public static final MemoryPurpose PURPOSE = MemoryPurpose.LOAD;

  public final Map<String, byte[]> bodies = new TreeMap<>();
  public final List<Range> fetchedRanges = new ArrayList<>();
  public final MemoryBudget budget;
  public BlockCache cache = BlockCache.NONE;

  /** The share of the local reads that find bytes, and the share of those that are invalid. */
  public double localRate;

  public double invalidLocalRate;
  public boolean hasOutage;
  public int discardCount;
  public int roundTripCount;
  public int yieldCount;
  public long maxUsedBytes;

  /** Whether a wait ends only one fetch, chosen at random, instead of all. */
  public boolean reordersFetches;

  private final SplittableRandom random;
  private final List<Runnable> pendingFetches = new ArrayList<>();
  private int runCount;

  public FakeBlobs(long seed, long budgetBytes) {
    this.random = new SplittableRandom(seed);
    this.budget = new MemoryBudget(budgetBytes);
  }

  public RunSession openSession() {
    return new RunSession(this, cache, budget, PURPOSE);
  }

  @Override
  public byte @Nullable [] readLocal(Range range) {
    if (random.nextDouble() >= localRate || !bodies.containsKey(range.key())) {
      return null;
    }
    byte[] bytes = readRange(range);
    if (random.nextDouble() < invalidLocalRate) {
      bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
    }
    return bytes;
  }

  @Override
  public void discardLocal(Range range) {
    discardCount++;
  }

  @Override
  public void fetch(Range range, Consumer<FetchResult> callback) {
    fetchedRanges.add(range);
    pendingFetches.add(() -> callback.accept(answerFetch(range)));
  }

  private FetchResult answerFetch(Range range) {
    if (hasOutage) {
      return new RunFailure.Unavailable(range.key(), "outage");
    }
    return bodies.containsKey(range.key())
        ? new Fetched(readRange(range))
        : new RunFailure.MissingBlob(range.key());
  }

  /** Repeats {@code call} until it is DONE or has FAILED. */
  public Step runSteps(RunSession session, Supplier<Step> call) {
    while (true) {
      Step step = call.get();
      maxUsedBytes = Math.max(maxUsedBytes, budget.getUsedBytes(PURPOSE));
      if (step == Step.DONE || step == Step.FAILED) {
        return step;
      }
      if (step == Step.YIELD) {
        yieldCount++;
      } else {
        waitForFetch(session);
      }
    }
  }

  public void completeSteps(RunSession session, Supplier<Step> call) {
    if (runSteps(session, call) != Step.DONE) {
      throw new AssertionError(session.getFailure());
    }
  }

  public void endFetches() {
    while (!pendingFetches.isEmpty()) {
      pendingFetches.removeFirst().run();
    }
  }

  public long sumFetchedBytes() {
    return fetchedRanges.stream().mapToLong(Range::length).sum();
  }

  public Optional<RunRef> compact(Compactor.Input input, RunLayout layout) {
    RunProgress empty = RunProgress.createEmpty("run" + runCount++);
    return writeParts(input, layout, empty, Integer.MAX_VALUE).findRun();
  }

  /** Stores up to {@code maxCount} further parts. A key that it writes again must keep its body. */
  public RunProgress writeParts(
      Compactor.Input input, RunLayout layout, RunProgress start, int maxCount) {
    try (RunSession session = openSession();
        var compactor = new Compactor(session, input, layout, start)) {
      for (int count = 0; count < maxCount; count++) {
        completeSteps(session, compactor::writePart);
        RunPart part = compactor.takePart();
        if (part == null) {
          break;
        }
        storePart(part);
      }
      return compactor.getProgress();
    }
  }

  public RunRef writeRun(String name, RunLayout layout, Stream<RunEntry> entries) {
    try (RunSession session = openSession();
        var writer = new RunWriter(session, layout, RunProgress.createEmpty(name))) {
      Consumer<Supplier<Step>> write =
          call -> {
            completeSteps(session, call);
            Optional.ofNullable(writer.takePart()).ifPresent(this::storePart);
          };
      entries.forEach(entry -> write.accept(() -> writer.addEntry(entry)));
      write.accept(writer::finish);
      return writer.getProgress().findRun().orElseThrow();
    }
  }

  private void storePart(RunPart part) {
    byte[] previous = bodies.put(part.key(), part.body());
    part.reservation().release();
    if (previous != null && !Arrays.equals(previous, part.body())) {
      throw new AssertionError(part.key() + " was written with two bodies");
    }
  }

  private void waitForFetch(RunSession session) {
    boolean[] isWoken = {false};
    session.whenFetched(() -> isWoken[0] = true);
    while (!isWoken[0]) {
      if (pendingFetches.isEmpty()) {
        throw new AssertionError("a miss has no fetch in flight");
      }
      roundTripCount++;
      if (reordersFetches) {
        pendingFetches.remove(random.nextInt(pendingFetches.size())).run();
      } else {
        endFetches();
      }
    }
  }

  private byte[] readRange(Range range) {
    byte[] body = bodies.getOrDefault(range.key(), new byte[0]);
    int start = Math.min(body.length, range.offset());
    return Arrays.copyOfRange(body, start, Math.min(body.length, start + range.length()));
  }
}
