package dev.tenure.harness.bench;

import dev.tenure.harness.cluster.Installation;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/**
 * One load on as many {@code tenure bench} processes as its sockets need. They set up their boards
 * independently, and then start at the same instant.
 *
 * <p>Thread: any single caller.
 */
public final class GeneratorProcesses implements AutoCloseable {
  static final String READY_LINE = "ready";

  /** A heap that grows would put page faults between a write's scheduled time and its send. */
  private static final int HEAP_MEBIBYTES = 2048;

  private static final int SPARE_HEAP_MEBIBYTES = 6144;

  /** Every socket of the hot board holds a paste of up to 1 MB at once, and then decodes it. */
  private static final int PASTE_MEBIBYTES_PER_SOCKET = 3;

  private static final Duration START_DELAY = Duration.ofMillis(200);

  private final List<Process> processes = new CopyOnWriteArrayList<>();
  private final List<Path> reportFiles = new ArrayList<>();
  private final Thread shutdownHook = new Thread(this::killProcesses);
  private final LoadOptions options;

  public GeneratorProcesses(LoadOptions options) {
    this.options = options;
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /**
   * Starts the set-up.
   *
   * @param optionsSpec the parsed {@link LoadOptions}, whose arguments every process receives
   * @param directory receives the report files
   */
  public void start(CommandSpec optionsSpec, List<URI> urls, Duration duration, Path directory)
      throws IOException {
    var command =
        new ArrayList<>(
            List.of(Installation.locate().getLauncher().toString(), "bench", "--await-start"));
    for (OptionSpec option : optionsSpec.options()) {
      option
          .originalStringValues()
          .forEach(value -> command.add(option.longestName() + "=" + value));
    }
    urls.forEach(url -> command.add("--url=" + url));
    command.add("--rate=" + options.formatRate());
    command.add("--seed=" + options.seed);
    command.add("--duration=" + duration.toMillis() + "ms");
    if (options.trustedCertificate != null) {
      command.add("--trust=" + options.trustedCertificate);
    }
    if (options.faultOffset != null) {
      command.add("--fault-at=" + options.faultOffset.toMillis() + "ms");
    }
    int processCount = options.getNeededProcessCount() + (options.hotEditorCount > 0 ? 1 : 0);
    command.add("--process-count=" + processCount);
    for (int index = 0; index < processCount; index++) {
      Path reportFile = directory.resolve("generator-" + index + ".json");
      Files.deleteIfExists(reportFile);
      reportFiles.add(reportFile);
      var builder = new ProcessBuilder(new ArrayList<>(command));
      builder.command().addAll(List.of("--process-index=" + index, "--output=" + reportFile));
      builder
          .environment()
          .merge(
              "TENURE_JAVA_OPTS", createJavaOptions(index), (given, defaults) -> defaults + given);
      processes.add(builder.redirectError(ProcessBuilder.Redirect.INHERIT).start());
    }
  }

  /** Waits for all set-ups, and returns the {@link System#nanoTime} at which measuring starts. */
  public long startLoad() throws IOException {
    for (Process process : processes) {
      if (!READY_LINE.equals(process.inputReader().readLine())) {
        throw new LoadFailedException("a generator process exited during its set-up");
      }
    }
    Instant startTime = Instant.now().plus(START_DELAY);
    long measurementStartNanos = System.nanoTime() + START_DELAY.plus(options.warmUp).toNanos();
    for (Process process : processes) {
      process.outputWriter().append(startTime + "\n").flush();
    }
    return measurementStartNanos;
  }

  public List<Long> listPids() {
    return processes.stream().map(Process::pid).toList();
  }

  /** The processes stay until this call, so that their CPU time can be read. */
  public LoadReport waitForReport() throws IOException, InterruptedException {
    for (Process process : processes) {
      process.outputWriter().close();
      process.getInputStream().transferTo(OutputStream.nullOutputStream());
      process.waitFor();
    }
    if (!reportFiles.stream().allMatch(Files::exists)) {
      throw new LoadFailedException("a generator process exited without a report");
    }
    return ReportFile.merge(reportFiles);
  }

  @Override
  public void close() {
    killProcesses();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  private String createJavaOptions(int processIndex) {
    int heapMebibytes = HEAP_MEBIBYTES;
    if (processIndex == options.getNeededProcessCount() && options.hasRoomEvents) {
      heapMebibytes +=
          PASTE_MEBIBYTES_PER_SOCKET * (options.hotEditorCount + options.hotViewerCount);
    }
    return "-Xms%1$dm -Xmx%2$dm -XX:SoftMaxHeapSize=%1$dm -XX:+AlwaysPreTouch "
        .formatted(heapMebibytes, heapMebibytes + SPARE_HEAP_MEBIBYTES);
  }

  private void killProcesses() {
    processes.forEach(Process::destroyForcibly);
  }
}
