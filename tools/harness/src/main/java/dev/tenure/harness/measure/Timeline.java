package dev.tenure.harness.measure;

import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The options and results of sampling a cluster's nodes once a second during a measurement. */
final class Timeline {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A stage is named if it took at least this share of the second's p99. */
  private static final double MIN_STAGE_SHARE = 0.2;

  @Option(names = "--sample-memory", description = "Add heap and RSS by second to the JSON.")
  private boolean samplesMemory;

  @Option(
      names = "--explain-above",
      paramLabel = "DURATION",
      description = "Print what each node did in the seconds whose confirm p99 exceeds this.")
  private @Nullable Duration slowThreshold;

  void configureNodes(ClusterOptions options) {
    if (slowThreshold != null) {
      options.addNodeJavaOptions(PauseLog.createJavaOption(options.getDirectory()));
    }
  }

  /** Blocks until about {@code endNanos}, and returns the fields to add to the report. */
  ObjectNode sampleNodes(List<LocalNode> nodes, Path directory, long startNanos, long endNanos)
      throws InterruptedException {
    ObjectNode fields = JsonNodeFactory.instance.objectNode();
    List<NodeSampler> samplers =
        slowThreshold == null
            ? List.of()
            : nodes.stream().map(node -> new NodeSampler(node, directory)).toList();
    samplers.parallelStream().forEach(NodeSampler::takeSample);
    for (long dueNanos = startNanos + INTERVAL_NANOS;
        dueNanos <= endNanos;
        dueNanos += INTERVAL_NANOS) {
      TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
      if (slowThreshold != null) {
        fields
            .withArrayProperty("nodesBySecond")
            .addArray()
            .addAll(samplers.parallelStream().map(NodeSampler::takeSample).toList());
      }
      if (samplesMemory) {
        fields
            .withArrayProperty("memoryMebibytesBySecond")
            .addObject()
            .put(
                "heap",
                findMaxMebibytes(
                    nodes, node -> node.sumMetric("tenure_jvm_memory_used_bytes{area=\"heap\"")))
            .put("resident", findMaxMebibytes(nodes, LocalNode::readResidentBytes));
      }
    }
    return fields;
  }

  /** Returns a line for each slow second of {@code report}, each followed by one for each node. */
  List<String> explainSlowSeconds(JsonNode report) {
    var lines = new ArrayList<String>();
    JsonNode nodesBySecond = report.path("nodesBySecond");
    for (int second = 0; second < nodesBySecond.size(); second++) {
      JsonNode latencies = report.required("confirmMillisBySecond").path(second);
      double p99Millis = latencies.path("p99").asDouble(0);
      if (slowThreshold != null && p99Millis > (double) slowThreshold.toMillis()) {
        lines.add(
            "second %d: confirm p99 %s ms, max %s ms; generator lag max %s ms to send, %s ms to read"
                .formatted(
                    second,
                    p99Millis,
                    latencies.path("max"),
                    latencies.path("maxSendLag"),
                    latencies.path("maxReadLag")));
        nodesBySecond.get(second).forEach(node -> lines.add(describeNode(node, p99Millis)));
      }
    }
    return lines;
  }

  private static String describeNode(JsonNode sample, double p99Millis) {
    String stages =
        sample
            .required("longestMillis")
            .propertyStream()
            .filter(stage -> stage.getValue().asDouble() >= MIN_STAGE_SHARE * p99Millis)
            .sorted(Comparator.comparingDouble(stage -> -stage.getValue().asDouble()))
            .map(stage -> "%s >= %s ms; ".formatted(stage.getKey(), stage.getValue()))
            .collect(Collectors.joining());
    return "  %s: %s%s ran %s ms and waited %s ms for a core; CPU %s ms (kernel %s, collector %s, compiler %s); %s page faults"
        .formatted(
            sample.path("node").asString(),
            stages,
            sample.path("busiestThread"),
            sample.path("busiestThreadRunMillis"),
            sample.path("busiestThreadWaitMillis"),
            sample.path("cpuMillis"),
            sample.path("systemMillis"),
            sample.path("collectorMillis"),
            sample.path("compilerMillis"),
            sample.path("pageFaults"));
  }

  private static long findMaxMebibytes(List<LocalNode> nodes, ToDoubleFunction<LocalNode> bytes) {
    return (long) nodes.stream().mapToDouble(bytes).max().orElse(0) >> 20;
  }
}
