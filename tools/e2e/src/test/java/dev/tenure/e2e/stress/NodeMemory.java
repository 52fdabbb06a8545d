package dev.tenure.e2e.stress;

import dev.tenure.harness.cluster.CommandResult;
import dev.tenure.harness.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** What a node has reserved, beside what its process really uses. All sizes are in MiB. */
record NodeMemory(
    String nodeName, Map<String, Long> reservedByPurpose, long liveHeap, long peakResident) {
  private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("Total +\\d+ +(\\d+)");
  private static final Pattern PEAK_RESIDENT = Pattern.compile("VmHWM:\\s+(\\d+) kB");

  /** Runs a full collection on {@code node}. */
  static NodeMemory measure(LocalNode node) throws IOException {

    Map<String, Long> reserved = fetchReserved(node);
    String histogram = runDiagnosticCommand(node, "GC.class_histogram");
    fetchReserved(node).forEach((purpose, size) -> reserved.merge(purpose, size, Math::max));
    return new NodeMemory(
        node.getName(),
        reserved,
        findNumber(HISTOGRAM_TOTAL, histogram) >> 20,
        readPeakResident(node));
  }

  static long readPeakResident(LocalNode node) throws IOException {
    String status = Files.readString(Path.of("/proc/" + node.getPid() + "/status"));
    return findNumber(PEAK_RESIDENT, status) >> 10;
  }

  /** Returns the purposes that hold 1 MiB or more. */
  static Map<String, Long> fetchReserved(LocalNode node) {
    var reserved = new TreeMap<String, Long>();
    node.fetchAdminJson("/api/node")
        .required("memory")
        .required("usedBytes")
        .forEachEntry((purpose, bytes) -> reserved.put(purpose, bytes.asLong() >> 20));
    reserved.values().removeIf(size -> size == 0);
    return reserved;
  }

  static String runDiagnosticCommand(LocalNode node, String command) {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    return CommandResult.run(new ProcessBuilder(jcmd, "" + node.getPid(), command))
        .requireSuccess()
        .output();
  }

  /** Leaves out what the node reserves because it has measured an excess itself. */
  long sumReserved() {
    return reservedByPurpose.values().stream().mapToLong(Long::longValue).sum()
        - reservedByPurpose.getOrDefault("untracked", 0L);
  }

  private static long findNumber(Pattern pattern, String text) {
    return Long.parseLong(pattern.matcher(text).results().findFirst().orElseThrow().group(1));
  }
}
