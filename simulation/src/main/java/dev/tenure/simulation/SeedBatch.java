package dev.tenure.simulation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Runs a range of seeds on several threads, and adds up their results. */
public final class SeedBatch {
  private final List<SeedRun.Result> failures = new ArrayList<>();
  private final Map<String, Long> seedCountsByEvent = new TreeMap<>();
  private final Map<String, Long> eventCounts = new TreeMap<>();
  private long seedCount;
  private long virtualNanos;
  private long stepCount;

  private SeedBatch() {}

  /** Prints each failure as it occurs, and stops once {@code maxFailureCount} seeds have failed. */
  public static SeedBatch run(long firstSeed, long count, int threadCount, int maxFailureCount) {
    var batch = new SeedBatch();
    var nextSeed = new AtomicLong(firstSeed);
    Runnable worker =
        () -> {
          for (long seed = nextSeed.getAndIncrement();
              seed < firstSeed + count && batch.getFailures().size() < maxFailureCount;
              seed = nextSeed.getAndIncrement()) {
            batch.add(SeedRun.run(seed, null));
          }
        };
    try (var pool = new ForkJoinPool(threadCount)) {
      Stream.generate(() -> pool.submit(worker))
          .limit(threadCount)
          .toList()
          .forEach(ForkJoinTask::join);
    }
    return batch;
  }

  public synchronized List<SeedRun.Result> getFailures() {
    return failures.stream().sorted(Comparator.comparingLong(SeedRun.Result::seed)).toList();
  }

  /** Returns, for each event, the number of seeds in which it occurred. */
  public synchronized Map<String, Long> getSeedCountsByEvent() {
    return new TreeMap<>(seedCountsByEvent);
  }

  public synchronized String formatEventCounts() {
    var text = new StringBuilder("%-44s %9s %12s%n".formatted("event", "seeds", "occurrences"));
    seedCountsByEvent.forEach(
        (name, seeds) ->
            text.append("%-44s %9d %12d%n".formatted(name, seeds, eventCounts.get(name))));
    return text.toString();
  }

  public synchronized String formatSummary() {
    return "%d seeds, %.1f hours of virtual time, %d steps, failed seeds: %s"
        .formatted(
            seedCount,
            virtualNanos / 3.6e12,
            stepCount,
            getFailures().stream().map(SeedRun.Result::seed).toList());
  }

  private synchronized void add(SeedRun.Result result) {
    seedCount++;
    virtualNanos += result.virtualNanos();
    stepCount += result.stepCount();
    result
        .eventCounts()
        .forEach(
            (name, count) -> {
              seedCountsByEvent.merge(name, 1L, Long::sum);
              eventCounts.merge(name, count, Long::sum);
            });
    if (result.failure() != null) {
      failures.add(result);
      System.out.printf("seed %d failed: %s%n", result.seed(), result.failure());
    }
  }
}
