package dev.tenure.harness.measure;

import dev.tenure.harness.bench.GeneratorProcesses;
import dev.tenure.harness.cluster.LocalCluster;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The resources that a benchmark's processes have used since they started. */
record Usage(
    double nodeCpuSeconds,
    double generatorCpuSeconds,
    ThreadUsage threads,
    @Nullable ClusterUsage cluster) {
  record ClusterUsage(
      double emulatorCpuSeconds,
      long putAndListCount,
      long uploadedBytes,
      long peerBytes,
      double clientWriteCount) {
    static ClusterUsage measure(LocalCluster cluster) {
      JsonNode methods = cluster.getEmulator().fetchStats().required("byMethod");
      return new ClusterUsage(
          sumCpuSeconds(List.of(cluster.getEmulator().getPid())),
          methods.at("/PUT/requests").asLong(0) + methods.at("/LIST/requests").asLong(0),
          methods.at("/PUT/bytesIn").asLong(0),
          cluster.getNodes().stream()
              .mapToLong(
                  node ->
                      node.fetchAdminJson("/api/node").requiredAt("/peers/sentByteTotal").asLong())
              .sum(),
          cluster.getNodes().stream()
              .mapToDouble(node -> node.sumMetric("tenure_client_socket_writes_total"))
              .sum());
    }
  }

  static Usage measure(Deployment deployment, GeneratorProcesses generators) {
    List<Long> serverPids = addDescendants(deployment.listPids());
    return new Usage(
        sumCpuSeconds(serverPids),
        sumCpuSeconds(generators.listPids()),
        ThreadUsage.measure(serverPids),
        deployment instanceof Deployment.Cluster(LocalCluster cluster)
            ? ClusterUsage.measure(cluster)
            : null);
  }

  /** Adds what was used since {@code before} to the JSON of the load's report. */
  void addCosts(Usage before, ObjectNode report) {
    double seconds = report.required("durationSeconds").asDouble();
    double writeCount = sumWithHotBoard(report, "measuredWrites");
    double cpuSeconds = nodeCpuSeconds - before.nodeCpuSeconds;
    report.put("nodeCores", cpuSeconds / seconds);
    report.put("cpuMicrosPerWrite", 1e6 * cpuSeconds / writeCount);
    report.put("generatorCores", (generatorCpuSeconds - before.generatorCpuSeconds) / seconds);
    threads.addRates(before.threads, seconds, report.putObject("nodeThreads"));
    ClusterUsage start = before.cluster;
    if (cluster != null && start != null) {
      report.put(
          "emulatorCores", (cluster.emulatorCpuSeconds - start.emulatorCpuSeconds) / seconds);
      report.put(
          "putsAndListsPer1000Writes",
          1000 * (double) (cluster.putAndListCount - start.putAndListCount) / writeCount);
      report.put(
          "uploadedBytesPerPayloadByte",
          (double) (cluster.uploadedBytes - start.uploadedBytes)
              / sumWithHotBoard(report, "payloadBytes"));
      report.put("peerBytesPerWrite", (double) (cluster.peerBytes - start.peerBytes) / writeCount);
      report.put(
          "clientPacketsPerWrite",
          (cluster.clientWriteCount - start.clientWriteCount) / writeCount);
    }
  }

  private static double sumWithHotBoard(JsonNode report, String counter) {
    return Math.max(
        1, report.required(counter).asDouble() + report.path("hotBoard").path(counter).asDouble(0));
  }

  /** The workers of a TypeScript application are children of their node. */
  private static List<Long> addDescendants(List<Long> pids) {
    Stream<ProcessHandle> descendants =
        pids.stream()
            .flatMap(pid -> ProcessHandle.of(pid).stream())
            .flatMap(ProcessHandle::descendants);
    return Stream.concat(pids.stream(), descendants.map(ProcessHandle::pid)).toList();
  }

  private static double sumCpuSeconds(List<Long> pids) {
    return pids.stream()
        .map(
            pid ->
                ProcessHandle.of(pid)
                    .flatMap(process -> process.info().totalCpuDuration())
                    .orElseThrow(
                        () ->
                            new IllegalStateException(
                                "process " + pid + " exited during the load")))
        .mapToDouble(time -> (double) time.toMillis() / 1000)
        .sum();
  }
}
