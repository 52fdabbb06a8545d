package dev.tenure.harness.measure;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/** The kernel's counters for one process, from {@code /proc}. */
record ProcessSample(long pageFaultCount, long systemMillis, Map<Path, ThreadSample> threads) {
  private static final int MILLIS_PER_TICK = 10;

  // Indexes in /proc/PID/stat, counted from the field after the command name.
  private static final int MINOR_FAULTS_INDEX = 7;
  private static final int MAJOR_FAULTS_INDEX = 9;
  private static final int SYSTEM_TICKS_INDEX = 12;

  /** {@code waitNanos} is the time during which the thread was runnable and had no core. */
  record ThreadSample(String name, long runNanos, long waitNanos, long wakeUpCount) {
    static final ThreadSample ZERO = new ThreadSample("", 0, 0, 0);

    ThreadSample add(ThreadSample other) {
      return new ThreadSample(
          name,
          runNanos + other.runNanos,
          waitNanos + other.waitNanos,
          wakeUpCount + other.wakeUpCount);
    }

    ThreadSample subtract(ThreadSample other) {
      return new ThreadSample(
          name,
          runNanos - other.runNanos,
          waitNanos - other.waitNanos,
          wakeUpCount - other.wakeUpCount);
    }
  }

  static ProcessSample read(long pid) throws IOException {
    Path directory = Path.of("/proc", Long.toString(pid));
    String status = Files.readString(directory.resolve("stat"));
    String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", -1);
    var threads = new HashMap<Path, ThreadSample>();
    try (Stream<Path> tasks = Files.list(directory.resolve("task"))) {
      tasks.forEach(task -> readThread(task).ifPresent(thread -> threads.put(task, thread)));
    }
    return new ProcessSample(
        Long.parseLong(fields[MINOR_FAULTS_INDEX]) + Long.parseLong(fields[MAJOR_FAULTS_INDEX]),
        Long.parseLong(fields[SYSTEM_TICKS_INDEX]) * MILLIS_PER_TICK,
        threads);
  }

  /** Adds what the process did since {@code before}. */
  void addDifference(ProcessSample before, ObjectNode json) {
    var differences = new ArrayList<ThreadSample>();
    threads.forEach(
        (task, now) ->
            differences.add(now.subtract(before.threads.getOrDefault(task, ThreadSample.ZERO))));
    ThreadSample busiest =
        Collections.max(
            differences, Comparator.comparingLong(thread -> thread.runNanos + thread.waitNanos));
    json.put("pageFaults", pageFaultCount - before.pageFaultCount)
        .put("cpuMillis", sumRunMillis(differences, ".*"))
        .put("systemMillis", systemMillis - before.systemMillis)
        .put(
            "collectorMillis", sumRunMillis(differences, "Z[A-Z].*|G1 .*|GC Thread.*|Shenandoah.*"))
        .put("compilerMillis", sumRunMillis(differences, "C[12] Compiler.*"))
        .put("busiestThread", busiest.name)
        .put("busiestThreadRunMillis", busiest.runNanos / 1_000_000)
        .put("busiestThreadWaitMillis", busiest.waitNanos / 1_000_000);
  }

  /** Returns empty if the thread has ended since the listing. */
  private static Optional<ThreadSample> readThread(Path task) {
    try {
      String[] times = Files.readString(task.resolve("schedstat")).split(" ", -1);
      return Optional.of(
          new ThreadSample(
              Files.readString(task.resolve("comm")).strip(),
              Long.parseLong(times[0]),
              Long.parseLong(times[1]),
              Long.parseLong(times[2].strip())));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  private static long sumRunMillis(List<ThreadSample> samples, String namePattern) {
    Predicate<String> matchesName = Pattern.compile(namePattern).asMatchPredicate();
    return samples.stream()
            .filter(thread -> matchesName.test(thread.name))
            .mapToLong(ThreadSample::runNanos)
            .sum()
        / 1_000_000;
  }
}
