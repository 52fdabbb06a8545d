package dev.tenure.harness.cluster;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** The leases and disks of a cluster, as the admin port of one node reports them. */
record FleetView(JsonNode json) {
  private static final int FULL_ENSEMBLE_SIZE = 3;

  /** Returns an empty view if the node does not answer. */
  static FleetView fetch(LocalNode node) {
    try {
      return new FleetView(node.fetchAdminJson("/api/fleet"));
    } catch (UncheckedIOException | IllegalStateException e) {
      return new FleetView(MissingNode.getInstance());
    }
  }

  /**
   * Returns whether exactly {@code nodes} hold leases, all other logs are drained, and each log has
   * as many copies as possible, all on disks that are in use.
   */
  boolean isHealthy(List<LocalNode> nodes) {
    List<JsonNode> leases = json.path("leases").valueStream().toList();
    Set<String> names = nodes.stream().map(LocalNode::getName).collect(Collectors.toSet());
    Set<JsonNode> diskIds =
        leases.stream().map(lease -> lease.path("diskId")).collect(Collectors.toSet());
    int ensembleSize = Math.min(FULL_ENSEMBLE_SIZE, nodes.size());
    return json.path("errors").isEmpty()
        && json.path("unreachableNodes").isEmpty()
        && leases.size() == nodes.size()
        && leases.stream()
            .allMatch(
                lease ->
                    lease.path("state").asString().equals("ACTIVE")
                        && names.contains(lease.path("owner").asString())
                        && lease.path("ensemble").size() == ensembleSize)
        // A needed disk without a name is one that a loss record lists.
        && json.path("neededDisks")
            .valueStream()
            .allMatch(
                disk ->
                    diskIds.contains(disk.path("diskId"))
                        || disk.path("nodeName").asString().isEmpty());
  }

  List<String> listIncarnations() {
    return json.path("leases")
        .valueStream()
        .map(lease -> lease.path("incarnation").asString())
        .sorted()
        .toList();
  }
}
