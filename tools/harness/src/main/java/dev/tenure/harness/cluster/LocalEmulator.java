package dev.tenure.harness.cluster;

import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The emulator process of a {@link LocalCluster}. */
public final class LocalEmulator extends ServerProcess {
  private final ClusterOptions options;
  private final int port;

  LocalEmulator(ClusterOptions options, int port) {
    super(options.getDirectory().resolve("emulator.log"));
    this.options = options;
    this.port = port;
  }

  public URI getEndpoint() {
    return URI.create("http://127.0.0.1:" + port);
  }

  /** Replaces the active faults with the JSON document {@code faults}. */
  public void setFaults(String faults) {
    LoopbackHttp.sendExpectingSuccess("PUT", getEndpoint().resolve("/_faults"), faults);
  }

  public void clearFaults() {
    setFaults("{}");
  }

  public JsonNode fetchStats() {
    return JsonMapper.shared()
        .readTree(LoopbackHttp.sendExpectingSuccess("GET", getReadinessUrl(), ""));
  }

  public void startTrace() {
    LoopbackHttp.sendExpectingSuccess("PUT", getEndpoint().resolve("/_trace"), "");
  }

  /** Returns the requests that were answered since {@link #startTrace}. */
  public JsonNode stopTrace() {
    return JsonMapper.shared()
        .readTree(
            LoopbackHttp.sendExpectingSuccess("DELETE", getEndpoint().resolve("/_trace"), ""));
  }

  @Override
  ProcessBuilder createProcessBuilder() {
    var arguments = new ArrayList<>(List.of("emulator", "--listen", "127.0.0.1:" + port));
    URI upstream = options.getUpstream();
    arguments.addAll(
        upstream != null
            ? List.of("--upstream", upstream.toString())
            : List.of("--data-dir", getDataDirectory().toString()));
    return options.createProcessBuilder(arguments);
  }

  public Path getDataDirectory() {
    return options.getBucketDirectory();
  }

  @Override
  URI getReadinessUrl() {
    return getEndpoint().resolve("/_stats");
  }

  @Override
  public String toString() {
    return "the emulator";
  }
}
