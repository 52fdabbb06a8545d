package dev.tenure.harness.measure;

import dev.tenure.harness.cluster.Installation;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The servers that a benchmark measures. */
sealed interface Deployment extends AutoCloseable {
  List<URI> listUrls();

  List<Long> listPids();

  @Override
  void close() throws IOException;

  /** Nodes and their emulator. */
  record Cluster(LocalCluster cluster) implements Deployment {
    @Override
    public List<URI> listUrls() {
      return cluster.getNodeUrls();
    }

    @Override
    public List<Long> listPids() {
      return cluster.getNodes().stream().map(LocalNode::getPid).toList();
    }

    @Override
    public void close() {
      cluster.close();
    }
  }

  /**
   * Other servers of the whiteboard over tenure.v1. Each prints its URLs as one line, separated by
   * commas, and exits when its standard input closes, so none outlives this process.
   */
  record Servers(List<Process> processes, List<URI> urls) implements Deployment {
    static Servers startRelays(int processCount, int threadCount) throws IOException {
      var builder =
          new ProcessBuilder(
              Installation.locate().getLauncher().toString(),
              "bench-relay",
              "--threads=" + threadCount);
      builder
          .environment()
          .put("TENURE_JAVA_OPTS", "-Xms1g -Xmx1g -XX:+AlwaysPreTouch -XX:+UseZGC");
      return start(builder, processCount);
    }

    static Servers start(ProcessBuilder builder, int processCount) throws IOException {
      var servers = new Servers(new ArrayList<>(), new ArrayList<>());
      for (int index = 0; index < processCount; index++) {
        servers.processes.add(builder.redirectError(ProcessBuilder.Redirect.INHERIT).start());
      }
      for (Process process : servers.processes) {
        String line = process.inputReader().readLine();
        if (line == null) {
          throw new IOException(builder.command() + " exited before it printed its URLs");
        }
        Arrays.stream(line.split(",", -1)).map(URI::create).forEach(servers.urls::add);
      }
      return servers;
    }

    @Override
    public List<URI> listUrls() {
      return urls;
    }

    @Override
    public List<Long> listPids() {
      return processes.stream()
          .flatMap(process -> Stream.concat(Stream.of(process.toHandle()), process.descendants()))
          .map(ProcessHandle::pid)
          .toList();
    }

    @Override
    public void close() throws IOException {
      for (Process process : processes) {
        process.getOutputStream().close();
        process.onExit().join();
      }
    }
  }
}
