package dev.tenure.harness.bench;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Divides a load among generator threads. Every board but the hot one belongs to one thread. */
final class GeneratorFactory {
  private static final double ZIPF_EXPONENT = 0.99;

  private final LoadOptions options;
  private final Supplier<List<URI>> nodeUrls;
  private final BoardSource boardSource;
  private final SplittableRandom random;

  GeneratorFactory(LoadOptions options, Supplier<List<URI>> nodeUrls, BoardSource source) {
    this.options = options;
    this.nodeUrls = nodeUrls;
    this.boardSource = source;
    this.random = new SplittableRandom(options.seed + Digests.mix(options.processIndex));
  }

  /** Returns this process's share of the threads. All processes derive the same plan. */
  List<Generator> createProfileGenerators(Duration loadDuration) {
    List<Supplier<Generator>> plan =
        switch (options.profile) {
          case SIMPLE -> planSimpleGenerators();
          case WHITEBOARD, MIXED -> planWhiteboardGenerators(loadDuration);
        };
    return IntStream.range(0, plan.size())
        .filter(index -> index % options.getProfileProcessCount() == options.processIndex)
        .mapToObj(index -> plan.get(index).get())
        .toList();
  }

  /** The hot board's checks span its threads, so they all run in the last process. */
  List<Generator> createHotBoardGenerators() {
    if (options.processIndex != options.processCount - 1) {
      return List.of();
    }
    Board board = boardSource.createFreshBoard();
    int threadCount = Math.min(options.hotThreadCount, options.hotEditorCount);
    var generators = new ArrayList<Generator>();
    for (int index = 0; index < threadCount; index++) {
      LoadContext context = createContext();
      int editorCount = getShare(options.hotEditorCount, index, threadCount);
      int viewerCount = getShare(options.hotViewerCount, index, threadCount);
      var workload = new HotBoardWorkload(context, board, editorCount, viewerCount, index == 0);
      double rate = (double) options.getHotRate() * editorCount / options.hotEditorCount;
      generators.add(new Generator(options, context, workload, new Generator.Pace(rate, 0)));
    }
    return generators;
  }

  /** Gives each rank to the least loaded thread, and each thread the rate of its ranks. */
  private List<Supplier<Generator>> planSimpleGenerators() {
    int threadCount = options.getThreadCount();
    var weightsByThread = new ArrayList<List<Double>>();
    double[] sums = new double[threadCount];
    double totalWeight = 0;
    for (int rank = 1; rank <= options.getBoardCount(); rank++) {
      int lightest = 0;
      for (int index = 1; index < threadCount; index++) {
        lightest = sums[index] < sums[lightest] ? index : lightest;
      }
      if (lightest == weightsByThread.size()) {
        weightsByThread.add(new ArrayList<>());
      }
      double weight = Math.pow(rank, -ZIPF_EXPONENT);
      weightsByThread.get(lightest).add(weight);
      sums[lightest] += weight;
      totalWeight += weight;
    }
    var plan = new ArrayList<Supplier<Generator>>();
    for (int index = 0; index < threadCount; index++) {
      double[] weights = weightsByThread.get(index).stream().mapToDouble(value -> value).toArray();
      plan.add(
          planGenerator(
              createPace(sums[index] / totalWeight),
              context -> new SimpleWorkload(context, boardSource, weights)));
    }
    return plan;
  }

  private List<Supplier<Generator>> planWhiteboardGenerators(Duration loadDuration) {
    var plan = new ArrayList<Supplier<Generator>>();
    for (int index = 0; index < options.getThreadCount(); index++) {
      int boardCount = getShare(options.getBoardCount(), index, options.getThreadCount());
      Generator.Pace pace = createPace((double) boardCount / options.getBoardCount());
      int drawingCount =
          options.isClosedLoop()
              ? boardCount
              : (int) Math.ceil(pace.writesPerSecond() / Drawing.WRITES_PER_SECOND);
      plan.add(
          planGenerator(
              pace,
              context ->
                  new WhiteboardWorkload(
                      context, boardSource, boardCount, drawingCount, loadDuration)));
    }
    return plan;
  }

  private Supplier<Generator> planGenerator(
      Generator.Pace pace, Function<LoadContext, Workload> workloadFactory) {
    return () -> {
      LoadContext context = createContext();
      return new Generator(options, context, workloadFactory.apply(context), pace);
    };
  }

  private Generator.Pace createPace(double share) {
    return options.isClosedLoop()
        ? new Generator.Pace(0, (int) Math.ceil(options.inFlightCount * share))
        : new Generator.Pace(options.rate * share, 0);
  }

  private LoadContext createContext() {
    return new LoadContext(options, nodeUrls, random.split());
  }

  private static int getShare(int total, int index, int partCount) {
    return total / partCount + (index < total % partCount ? 1 : 0);
  }
}
