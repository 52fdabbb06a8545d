package dev.tenure.harness.bench;

import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Phaser;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One run of a load on its generator threads. Thread: any single caller. */
public final class LoadRun {
  public static final String THREAD_NAME_PREFIX = "generator-";

  private final LoadOptions options;
  private final Duration duration;
  private final BoardSource boardSource;
  private final List<Generator> profileGenerators;
  private final List<Generator> hotBoardGenerators;
  private final CompletableFuture<Generator.Schedule> schedule = new CompletableFuture<>();
  private final List<CompletableFuture<?>> threads = new ArrayList<>();

  private LoadRun(LoadOptions options, Supplier<List<URI>> nodeUrls, Duration duration) {
    options.validate();
    if (!duration.isPositive()) {
      throw new IllegalArgumentException("--duration must be positive");
    }
    options.surge.validate(options.isClosedLoop(), duration);
    this.options = options;
    this.duration = duration;
    this.boardSource = new BoardSource(options);

    var factory = new GeneratorFactory(options, nodeUrls, boardSource);
    this.profileGenerators = factory.createProfileGenerators(options.warmUp.plus(duration));
    this.hotBoardGenerators = factory.createHotBoardGenerators();
  }

  /**
   * Starts the set-up in the background.
   *
   * @param earliestStart the warm-up starts at this time, or when the set-up ends if that is later
   */
  public static LoadRun start(
      LoadOptions options, Supplier<List<URI>> nodeUrls, Duration duration, Instant earliestStart) {
    return start(options, nodeUrls, duration, () -> earliestStart);
  }

  /** {@code earliestStart} is called when the set-up ends, and may block. */
  static LoadRun start(
      LoadOptions options,
      Supplier<List<URI>> nodeUrls,
      Duration duration,
      Supplier<Instant> earliestStart) {
    var run = new LoadRun(options, nodeUrls, duration);
    run.startThreads(earliestStart);
    return run;
  }

  /** Waits for the set-up, and returns the {@link System#nanoTime} at which measuring starts. */
  public long waitForMeasurementStartNanos() {
    CompletableFuture.anyOf(
            schedule, CompletableFuture.allOf(threads.toArray(CompletableFuture<?>[]::new)))
        .exceptionally(_ -> schedule)
        .join();
    if (!schedule.isDone()) {
      waitForReport();
    }
    return schedule.join().measurementStartNanos();
  }

  /** Waits for the end of the run. Throws {@link LoadFailedException} if the set-up failed. */
  public LoadReport waitForReport() {
    try {
      threads.forEach(CompletableFuture::join);
    } catch (CompletionException e) {
      throw e.getCause() instanceof LoadFailedException failure ? failure : e;
    }
    return new LoadReport(
        options.profile.name().toLowerCase(Locale.ROOT),
        options.seed,
        boardSource.getRunPrefix(),
        duration,
        sumStatistics(profileGenerators),
        sumStatistics(hotBoardGenerators));
  }

  /** Returns, by board name, a check of its shapes against the confirmed writes of an ended run. */
  public Map<String, Predicate<Map<String, byte[]>>> createShapeChecks() {
    var checks = new TreeMap<String, Predicate<Map<String, byte[]>>>();
    Stream.concat(profileGenerators.stream(), hotBoardGenerators.stream())
        .flatMap(generator -> generator.getBoards().stream())
        .forEach(board -> checks.put(board.getName(), board::hasConfirmedShapes));
    return checks;
  }

  private void startThreads(Supplier<Instant> earliestStart) {
    var generators = new ArrayList<>(profileGenerators);
    generators.addAll(hotBoardGenerators);
    var phaser =
        new Phaser(generators.size()) {
          @Override
          protected boolean onAdvance(int phase, int registeredParties) {
            if (phase == 0) {
              // Not on a generator thread, which must keep serving its sockets.
              var _ =
                  schedule.completeAsync(
                      () -> createSchedule(earliestStart.get()), Thread::startVirtualThread);
            }
            return false;
          }
        };
    for (Generator generator : generators) {
      Thread.Builder builder =
          Thread.ofPlatform().name(THREAD_NAME_PREFIX + threads.size()).daemon();
      threads.add(
          CompletableFuture.runAsync(() -> generator.run(phaser, schedule), builder::start));
    }
  }

  private Generator.Schedule createSchedule(Instant earliestStart) {
    long delayMillis = Math.max(0, earliestStart.toEpochMilli() - System.currentTimeMillis());
    long loadStartNanos = System.nanoTime() + Duration.ofMillis(delayMillis + 10).toNanos();
    long measurementStartNanos = loadStartNanos + options.warmUp.toNanos();
    return new Generator.Schedule(
        loadStartNanos, measurementStartNanos, measurementStartNanos + duration.toNanos());
  }

  private static LoadStatistics sumStatistics(List<Generator> generators) {
    var sum = new LoadStatistics();
    generators.forEach(generator -> sum.addAll(generator.getStatistics()));
    return sum;
  }
}
