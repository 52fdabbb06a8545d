package dev.tenure.harness.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenure bench-merge}. */
@Command(name = "bench-merge", description = "Adds up the --output files of concurrent bench runs.")
public final class BenchMergeCommand implements Callable<Integer> {
  @Parameters(arity = "1..*", paramLabel = "FILE")
  private List<Path> files = List.of();

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    LoadReport first = ReportFile.read(files.getFirst());
    var sum =
        new LoadReport(
            first.profile(),
            first.seed(),
            first.boardPrefix(),
            first.duration(),
            new LoadStatistics(),
            new LoadStatistics());
    for (Path file : files) {
      LoadReport report = ReportFile.read(file);
      if (!report.duration().equals(sum.duration()) || !report.profile().equals(sum.profile())) {
        throw new IllegalArgumentException(
            "%s and %s differ in --duration or --profile".formatted(files.getFirst(), file));
      }
      sum.statistics().addAll(report.statistics());
      sum.hotBoardStatistics().addAll(report.hotBoardStatistics());
    }
    return BenchCommand.printReport(sum, json);
  }
}
