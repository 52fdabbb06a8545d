package dev.tenure.e2e.stress;

import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Sets the memory of the nodes that start next. If {@code tenure.stress.cgroup} names a writable
 * memory cgroup, each node gets a child of it and no JVM option, and the kernel enforces the limit.
 */
final class NodeLimits implements AutoCloseable {
  private static final String CGROUP = System.getProperty("tenure.stress.cgroup", "");

  /** Its arguments are the prefix of the child's path, the file with the limit, and the command. */
  private static final String ENTER_CGROUP =
      """
      set -e; group=$0$$; mkdir "$group"; limit=$group/memory.max
      [ -e "$limit" ] || limit=$group/memory.limit_in_bytes
      cat "$1" >"$limit"; echo $$ >"$group/cgroup.procs"; shift; exec "$@"
      """;

  private final String childPrefix = "tenure-stress-" + ProcessHandle.current().pid() + "-";
  private final ClusterOptions options;
  private final Path limitFile;

  NodeLimits(ClusterOptions options) {
    this.options = options;
    limitFile = options.getDirectory().resolve("memory-limit");
    if (!CGROUP.isEmpty()) {
      // With more shards, their accounts' spare bytes would add up to what the test calls a leak.
      options.addNodeArguments("--shards", "4");
      options.addNodeCommandPrefix(
          "sh", "-c", ENTER_CGROUP, Path.of(CGROUP, childPrefix).toString(), limitFile.toString());
    }
  }

  /** The launcher gives the heap 60% of a machine, and the JVM needs a fixed part as well. */
  static long getProcessMib(long heapMib) {
    return heapMib * 5 / 3 + 192;
  }

  void setHeapMib(long heapMib) {
    long processBytes = getProcessMib(heapMib) << 20;
    try {
      Files.writeString(limitFile, "" + processBytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    options.setNodeJavaOptions(
        CGROUP.isEmpty()
            ? "-Xmx%dm -Dtenure.processMemoryBytes=%d -XX:ActiveProcessorCount=4"
                    .formatted(heapMib, processBytes)
                + " -XX:+HeapDumpOnOutOfMemoryError -XX:HeapDumpPath="
                + options.getDirectory()
            : "");
  }

  /** Removes the cgroups. The kernel refuses that until their processes have ended. */
  @Override
  public void close() throws IOException {
    if (!CGROUP.isEmpty()) {
      try (DirectoryStream<Path> children =
          Files.newDirectoryStream(Path.of(CGROUP), childPrefix + "*")) {
        for (Path child : children) {
          Polling.waitUntil(
              "cgroup " + child + " is removed", StoreClient.TIMEOUT, child.toFile()::delete);
        }
      }
    }
  }
}
