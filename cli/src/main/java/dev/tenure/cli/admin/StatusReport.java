package dev.tenure.cli.admin;

import dev.tenure.core.monitoring.ObjectLatency;
import dev.tenure.core.monitoring.ObjectStatus;
import dev.tenure.node.admin.FleetHealth;
import dev.tenure.node.admin.FleetStatus;
import dev.tenure.node.admin.ObjectView;
import dev.tenure.wire.SupportedVersions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/**
 * Formats a {@link FleetStatus} or an {@link ObjectView} as tables. A table without rows is
 * omitted.
 */
final class StatusReport {
  private static final int LISTED_OBJECT_COUNT = 10;
  private static final String LATENCY_COLUMNS = "OBJECT,OWNER,ACTIVATION,QUEUE,HANDLER,COMMIT";
  private static final String NODE_COLUMNS =
      "NAME,ZONE,STATE,APPLICATION,RELEASE,PROTOCOL,FORMAT,OBJECTS,CONNECTIONS,LEASE LEFT,WRITES NOT IN BUCKET";

  private final List<String> lines = new ArrayList<>();

  private StatusReport() {}

  static List<String> format(FleetStatus fleet) {
    var report = new StatusReport();
    report.addProblems(fleet);
    report.addNodes(fleet);
    report.addRollback(fleet);
    report.addPlacement(fleet);
    report.addLeases(fleet);
    report.addRecoveries(fleet);
    report.addBusiestObjects(fleet);
    report.addSlowestObjects(fleet);
    report.addLosses(fleet);
    report.addDisks(fleet);
    return report.lines;
  }

  static List<String> format(ObjectView view) {
    var report = new StatusReport();
    report.addTable(
        view.object(),
        "OWNER,ACTIVITY,POSITION,CONNECTIONS,REQUESTS,QUEUED,UNCOMMITTED TURNS,OUTBOX,TASKS",
        view.owners().stream().map(owner -> createObjectRow(owner.node(), owner.status())));
    report.addTable(
        "Longest recent durations",
        LATENCY_COLUMNS,
        view.owners().stream()
            .map(owner -> createLatencyRow(owner.node(), owner.status().latency())));
    if (!view.unreachableNodes().isEmpty()) {
      report.lines.add("No answer from: " + String.join(", ", view.unreachableNodes()));
    } else if (view.owners().isEmpty()) {
      report.lines.add(
          view.object()
              + " is not resident on any node. "
              + Objects.toString(view.storedState(), ""));
    }
    return report.lines;
  }

  private static List<?> createObjectRow(String owner, ObjectStatus status) {
    return List.of(
        owner,
        status.activity(),
        status.position(),
        status.connectionCount(),
        status.requestTotal(),
        status.queuedItemCount(),
        status.gatedTurnCount(),
        status.pendingMessageCount(),
        status.pendingTaskCount());
  }

  private static List<?> createLatencyRow(String owner, ObjectLatency.Summary latency) {
    Stream<String> durations =
        Stream.of(
                latency.activationMillis(),
                latency.queueMillis(),
                latency.handlerMillis(),
                latency.commitMillis())
            .map(millis -> String.format(Locale.ROOT, "%.1f ms", millis));
    return Stream.concat(Stream.of(latency.object(), owner), durations).toList();
  }

  private void addProblems(FleetStatus fleet) {
    if (!fleet.health().problems().isEmpty()) {
      lines.add("Problems");
      fleet.health().problems().forEach(problem -> lines.add("  " + problem));
      lines.add("");
    }
  }

  private void addNodes(FleetStatus fleet) {
    addTable(
        "Nodes",
        NODE_COLUMNS,
        fleet.health().nodes().stream().map(node -> createNodeRow(fleet, node)));
  }

  private void addRollback(FleetStatus fleet) {
    int latestFormat = SupportedVersions.LOCAL.maxFormat();
    int enabledFormat =
        fleet.nodes().stream()
            .mapToInt(node -> node.path("enabledFormat").asInt(0))
            .max()
            .orElse(0);
    if (enabledFormat >= latestFormat) {
      lines.add(
          "Stored format %d is enabled, so a rollback to a release without it is not possible."
              .formatted(enabledFormat));
      lines.add("");
    } else if (enabledFormat > 0) {
      lines.add(
          "A rollback is possible until stored format %d is enabled.".formatted(latestFormat));
      lines.add("");
    }
  }

  private void addPlacement(FleetStatus fleet) {
    addTable(
        "Placement",
        "NAME,SHARE,LOAD OF MEAN,SOCKETS,FORWARDED,OBJECTS MOVED,SOCKETS MOVED",
        fleet.nodes().stream()
            .filter(node -> node.at("/core/placement").isObject())
            .map(StatusReport::createPlacementRow));
  }

  private static List<?> createPlacementRow(JsonNode node) {
    JsonNode placement = node.at("/core/placement");
    double forwardedShare =
        placement.path("forwardedSocketCount").asDouble()
            / Math.max(1, placement.path("socketCount").asInt());
    return List.of(
        node.path("name").asString(),
        placement.path("isFilling").asBoolean() ? "filling" : "carried",
        Math.round(100 * placement.path("loadRatio").asDouble()) + "%",
        node.at("/core/routing/sessionCount").asInt(),
        Math.round(100 * forwardedShare) + "%",
        placement.path("movedObjectTotal").asLong(),
        placement.path("movedSocketTotal").asLong());
  }

  private static List<?> createNodeRow(FleetStatus fleet, FleetHealth.NodeHealth health) {
    JsonNode node =
        health.statusIndex() == null
            ? MissingNode.getInstance()
            : fleet.nodes().get(health.statusIndex());
    Optional<SupportedVersions> versions =
        node.optional("supportedVersions")
            .map(json -> JsonMapper.shared().treeToValue(json, SupportedVersions.class));
    JsonNode leaseMillis = node.at("/core/cluster/log/leaseRemainingMillis");
    return List.of(
        health.name(),
        node.path("zone").asString(""),
        health.state(),
        node.path("applicationVersion").asString(""),
        node.path("version").asString(""),
        versions.map(SupportedVersions::formatPeerProtocols).orElse(""),
        versions.map(known -> formatStoredVersions(node.path("enabledFormat"), known)).orElse(""),
        node.at("/core/objects/residentCount").asString(""),
        node.at("/gateway/connectionCount").asString(""),
        leaseMillis.isNumber() ? leaseMillis.asLong() / 1000 + " s" : "",
        Objects.toString(health.writesNotInBucket(), "unknown"));
  }

  private static String formatStoredVersions(JsonNode enabledFormat, SupportedVersions versions) {
    String enabled = enabledFormat.isInt() ? enabledFormat.asString() : "unknown";
    return enabledFormat.asInt(0) == versions.maxFormat()
        ? enabled
        : "%s (supports %d)".formatted(enabled, versions.maxFormat());
  }

  private void addLeases(FleetStatus fleet) {
    addTable(
        "Leases",
        "OWNER,STATE,ADDRESS,ENSEMBLE,INCARNATION",
        fleet.leases().stream()
            .map(
                lease ->
                    List.of(
                        lease.owner(),
                        lease.state(),
                        lease.address(),
                        String.join(" ", lease.ensemble()),
                        lease.incarnation())));
  }

  private void addRecoveries(FleetStatus fleet) {
    List<List<?>> rows = new ArrayList<>();
    for (JsonNode node : fleet.nodes()) {
      for (JsonNode recovery : node.at("/core/cluster/recoveries")) {
        rows.add(
            List.of(
                recovery.path("ownerName").asString(""),
                node.path("name").asString(""),
                recovery.path("waitedMillis").asLong(0) / 1000 + " s",
                recovery
                    .path("missingDisks")
                    .valueStream()
                    .map(
                        disk ->
                            disk.path("diskId").asString("")
                                + " ("
                                + disk.path("name").asString("")
                                + ")")
                    .collect(Collectors.joining(", "))));
      }
    }
    addTable("Recoveries", "LOG OF,RUN BY,WAITED,WAITING FOR DISKS", rows.stream());
  }

  private void addBusiestObjects(FleetStatus fleet) {
    record BusyObject(String name, String owner, double rate, long stateBytes) {}
    List<BusyObject> objects = new ArrayList<>();
    for (JsonNode node : fleet.nodes()) {
      for (JsonNode object : node.at("/core/objects/busiestObjects")) {
        objects.add(
            new BusyObject(
                object.path("object").asString(""),
                node.path("name").asString(""),
                object.path("requestsPerSecond").asDouble(0),
                object.path("stateBytes").asLong(0)));
      }
    }
    addTable(
        "Busiest objects",
        "OBJECT,OWNER,REQUESTS/S,STATE BYTES",
        objects.stream()
            .sorted(Comparator.comparingDouble(BusyObject::rate).reversed())
            .limit(LISTED_OBJECT_COUNT)
            .map(
                object ->
                    List.of(
                        object.name(),
                        object.owner(),
                        String.format(Locale.ROOT, "%.1f", object.rate()),
                        object.stateBytes())));
  }

  private void addSlowestObjects(FleetStatus fleet) {
    record SlowObject(String owner, ObjectLatency.Summary latency) {}
    List<SlowObject> objects = new ArrayList<>();
    for (JsonNode node : fleet.nodes()) {
      for (JsonNode object : node.at("/core/actors/slowestObjects")) {
        objects.add(
            new SlowObject(
                node.path("name").asString(""),
                JsonMapper.shared().treeToValue(object, ObjectLatency.Summary.class)));
      }
    }
    objects.sort(Comparator.comparingDouble(object -> -object.latency().computeOwnMillis()));
    addTable(
        "Slowest objects",
        LATENCY_COLUMNS,
        objects.stream()
            .limit(LISTED_OBJECT_COUNT)
            .map(object -> createLatencyRow(object.owner(), object.latency())));
  }

  private void addLosses(FleetStatus fleet) {
    addTable(
        "Declared losses",
        "TIME,LOG OF,FROM OFFSET,SALVAGED SEGMENTS,INCARNATION",
        fleet.losses().stream()
            .map(
                loss ->
                    List.of(
                        Instant.ofEpochMilli(loss.timeMillis()),
                        loss.ownerName(),
                        loss.endOffset(),
                        loss.salvageKeys().size(),
                        loss.incarnation())));
    if (fleet.unverifiedPositionCount() > 0) {
      lines.add(
          "Unverified positions from clients: %s. 'tenure losses' lists them."
              .formatted(fleet.unverifiedPositionCount()));
    }
    if (fleet.reportedLossCount() > 0) {
      lines.add(
          "Losses reported by nodes: %s. 'tenure losses' lists them."
              .formatted(fleet.reportedLossCount()));
      lines.add("");
    }
  }

  private void addDisks(FleetStatus fleet) {
    addTable(
        "Disks to keep",
        "DISK,NODE,NEEDED FOR",
        fleet.neededDisks().stream()
            .map(
                disk ->
                    List.of(disk.diskId(), disk.nodeName(), String.join(", ", disk.reasons()))));
    if (fleet.errors().isEmpty()) {
      lines.add(
          (fleet.losses().isEmpty()
                      && fleet.reportedLossCount() == 0
                      && fleet.unverifiedPositionCount() == 0
                  ? "No loss is declared. "
                  : "")
              + (fleet.neededDisks().isEmpty() ? "Every disk" : "Every other disk")
              + " of this cluster is safe to discard.");
      lines.add(
          "This report knows no earlier cluster of this prefix, so discard no disk whose disk.json has another clusterId than cluster.json.");
    } else {
      lines.add("This report is incomplete, so discard no disk.");
    }
  }

  private void addTable(String title, String columnNames, Stream<? extends List<?>> cells) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of(columnNames.split(",")));
    cells.forEach(row -> rows.add(row.stream().map(String::valueOf).toList()));
    if (rows.size() == 1) {
      return;
    }
    var widths = new int[rows.getFirst().size()];
    for (List<String> row : rows) {
      for (int column = 0; column < row.size(); column++) {
        widths[column] = Math.max(widths[column], row.get(column).length());
      }
    }
    lines.add(title);
    for (List<String> row : rows) {
      String line =
          IntStream.range(0, row.size())
              .mapToObj(column -> String.format("  %-" + widths[column] + "s", row.get(column)))
              .collect(Collectors.joining());
      lines.add(line.stripTrailing());
    }
    lines.add("");
  }
}
