package dev.tenure.harness.measure;

import dev.tenure.harness.bench.LoadRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Disjoint CPUs for each server and each generator thread, as separate machines would have. See
 * journal/decisions/cpu-placement.md.
 *
 * @param helperCpus for the emulator and the generators' other threads: all but {@code
 *     generatorCpus}
 */
record CpuPartition(
    List<List<Integer>> cpusByServer, List<Integer> generatorCpus, List<Integer> helperCpus) {
  private static final String ALLOWED_CPUS_FIELD = "Cpus_allowed_list:";
  private static final int MAX_TASKSET_ATTEMPTS = 3;

  /** Returns the CPUs of this process, in the list format of cpuset(7). */
  static String readAllowedCpus() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith(ALLOWED_CPUS_FIELD))
        .findFirst()
        .orElseThrow()
        .substring(ALLOWED_CPUS_FIELD.length())
        .strip();
  }

  /** The last of {@code cpuList} is left to helpers and to interrupts. */
  static CpuPartition divideCpus(String cpuList, int serverCount, int generatorThreadCount) {
    List<Integer> cpus =
        Arrays.stream(cpuList.split(",")).flatMapToInt(CpuPartition::parseRange).boxed().toList();
    int generatorStartIndex = cpus.size() - 1 - generatorThreadCount;
    int cpusPerServer = generatorStartIndex / serverCount;
    if (cpusPerServer < 1) {
      throw new IllegalArgumentException(
          "--partition-cpus needs %d CPUs for %d servers and %d generator threads, got %d"
              .formatted(
                  serverCount + generatorThreadCount + 1,
                  serverCount,
                  generatorThreadCount,
                  cpus.size()));
    }
    List<Integer> generatorCpus = cpus.subList(generatorStartIndex, cpus.size() - 1);
    return new CpuPartition(
        IntStream.range(0, serverCount)
            .mapToObj(index -> cpus.subList(index * cpusPerServer, (index + 1) * cpusPerServer))
            .toList(),
        generatorCpus,
        cpus.stream().filter(cpu -> !generatorCpus.contains(cpu)).toList());
  }

  /** Makes a server's JVM size its threads for its own CPUs. */
  String createJavaOption() {
    return "-XX:ActiveProcessorCount=" + cpusByServer.getFirst().size();
  }

  /** Sets the affinity of every child process. Later threads inherit that of their creator. */
  void confineProcesses(List<Long> serverPids) throws IOException, InterruptedException {
    Iterator<Integer> freeCpus = generatorCpus.iterator();
    for (ProcessHandle child : ProcessHandle.current().children().toList()) {
      int index = serverPids.indexOf(child.pid());
      runTaskset("-apc", index < 0 ? helperCpus : cpusByServer.get(index), "" + child.pid());
      for (var task : ProcessSample.read(child.pid()).threads().entrySet()) {
        if (task.getValue().name().startsWith(LoadRun.THREAD_NAME_PREFIX)) {
          runTaskset("-pc", List.of(freeCpus.next()), task.getKey().getFileName().toString());
        }
      }
    }
  }

  private static IntStream parseRange(String range) {
    String[] bounds = range.split("-", -1);
    return IntStream.rangeClosed(
        Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]));
  }

  /** Retries, because {@code taskset -a} stops at a thread that has exited since its listing. */
  private static void runTaskset(String flags, List<Integer> cpus, String id)
      throws IOException, InterruptedException {
    String cpuList = cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
    var command =
        new ProcessBuilder("taskset", flags, cpuList, id)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    for (int attempt = 0; attempt < MAX_TASKSET_ATTEMPTS; attempt++) {
      if (command.start().waitFor() == 0) {
        return;
      }
    }
    throw new IllegalStateException(String.join(" ", command.command()) + " failed");
  }
}
