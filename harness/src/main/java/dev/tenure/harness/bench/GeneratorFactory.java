package dev.tenure.harness.bench;

import dev.tenure.client.transport.TransportOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Divides a load among generator threads. Every board but the hot one belongs to one thread. */
final class GeneratorFactory {
  private static final double ZIPF_EXPONENT = 0.99;

  private final LoadOptions options;
  private final TransportOptions transportOptions;
  private final BoardSource boardSource;
  private final SplittableRandom random;

  GeneratorFactory(LoadOptions options, TransportOptions transportOptions, BoardSource source) {
    this.options = options;
    this.transportOptions = transportOptions;
    this.boardSource = source;
    this.random = new SplittableRandom(options.seed);
  }

  List<Generator> createProfileGenerators(Duration loadDuration) {
    return switch (options.profile) {
      case SIMPLE -> createSimpleGenerators();
      case WHITEBOARD -> createWhiteboardGenerators(loadDuration);
    };
  }

  List<Generator> createHotBoardGenerators() {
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
  private List<Generator> createSimpleGenerators() {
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
    var generators = new ArrayList<Generator>();
    for (int index = 0; index < threadCount; index++) {
      LoadContext context = createContext();
      double[] weights = weightsByThread.get(index).stream().mapToDouble(value -> value).toArray();
      var workload = new SimpleWorkload(context, boardSource, weights);
      generators.add(
          new Generator(options, context, workload, createPace(sums[index] / totalWeight)));
    }
    return generators;
  }

  private List<Generator> createWhiteboardGenerators(Duration loadDuration) {
    var generators = new ArrayList<Generator>();
    for (int index = 0; index < options.getThreadCount(); index++) {
      LoadContext context = createContext();
      int boardCount = getShare(options.getBoardCount(), index, options.getThreadCount());
      Generator.Pace pace = createPace((double) boardCount / options.getBoardCount());
      int drawingCount =
          options.isClosedLoop()
              ? boardCount
              : (int) Math.ceil(pace.writesPerSecond() / Drawing.WRITES_PER_SECOND);
      var workload =
          new WhiteboardWorkload(context, boardSource, boardCount, drawingCount, loadDuration);
      generators.add(new Generator(options, context, workload, pace));
    }
    return generators;
  }

  private Generator.Pace createPace(double share) {
    return options.isClosedLoop()
        ? new Generator.Pace(0, (int) Math.ceil(options.inFlightCount * share))
        : new Generator.Pace(options.rate * share, 0);
  }

  private LoadContext createContext() {
    return new LoadContext(options, transportOptions, random.split());
  }

  private static int getShare(int total, int index, int partCount) {
    return total / partCount + (index < total % partCount ? 1 : 0);
  }
}
