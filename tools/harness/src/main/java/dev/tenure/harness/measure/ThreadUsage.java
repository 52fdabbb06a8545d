package dev.tenure.harness.measure;

import dev.tenure.harness.measure.ProcessSample.ThreadSample;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.node.ObjectNode;

/** The scheduler's counters for every thread of some processes. Empty on a system without them. */
record ThreadUsage(Map<Path, ThreadSample> threads) {
  private static final double MIN_REPORTED_CORES = 0.01;

  static ThreadUsage measure(List<Long> pids) {
    var threads = new HashMap<Path, ThreadSample>();
    if (Files.exists(Path.of("/proc/self/schedstat"))) {
      try {
        for (long pid : pids) {
          threads.putAll(ProcessSample.read(pid).threads());
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return new ThreadUsage(threads);
  }

  /** Adds what each kind of thread has used since {@code before}, for each second. */
  void addRates(ThreadUsage before, double seconds, ObjectNode json) {
    var totals = new TreeMap<String, ThreadSample>();
    threads.forEach(
        (task, now) ->
            totals.merge(
                now.name().replaceAll("[-#]?[0-9]+", ""),
                now.subtract(before.threads.getOrDefault(task, ThreadSample.ZERO)),
                ThreadSample::add));
    totals.forEach(
        (name, total) -> {
          if (total.runNanos() / 1e9 / seconds >= MIN_REPORTED_CORES) {
            json.putObject(name)
                .put("cores", Math.rint(total.runNanos() / 1e6 / seconds) / 1000)
                .put("waitingCores", Math.rint(total.waitNanos() / 1e6 / seconds) / 1000)
                .put("wakeUpsPerSecond", Math.round(total.wakeUpCount() / seconds));
          }
        });
  }
}
