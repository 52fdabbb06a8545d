package dev.tenure.node.admin;

import dev.tenure.core.Readiness;
import dev.tenure.core.cluster.health.Impairment;
import dev.tenure.core.model.Peer;
import dev.tenure.node.admin.FleetHealth.NodeHealth;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Derives one {@link FleetHealth} from the nodes' answers and from the bucket. */
final class HealthAssessor {
  private static final String WITHDRAWN = "withdrawn";
  private static final int MAX_NAMED_NODE_COUNT = 5;
  private static final int MAX_NAMED_OBJECT_COUNT = 10;

  private final BucketStatus bucket;
  private final List<JsonNode> statuses;
  private final List<NodeHealth> nodes = new ArrayList<>();
  private final Map<String, Impairment> impairmentsByName = new HashMap<>();
  private final Map<String, List<String>> nodeNamesByProblem = new LinkedHashMap<>();

  private HealthAssessor(BucketStatus bucket, List<JsonNode> statuses) {
    this.bucket = bucket;
    this.statuses = statuses;
  }

  static FleetHealth assessFleet(
      BucketStatus bucket,
      List<JsonNode> statuses,
      List<Peer> unreachablePeers,
      List<RegisteredNode> downNodes) {
    var assessor = new HealthAssessor(bucket, statuses);
    for (int index = 0; index < statuses.size(); index++) {
      assessor.addAnsweringNode(index);
    }
    unreachablePeers.forEach(assessor::addUnreachablePeer);
    for (Peer peer : bucket.findUndecidedPeers()) {
      assessor.addSilentNode(peer.name(), peer.diskId(), "unknown", BucketStatus.UNDECIDED_REASON);
    }

    for (RegisteredNode node : downNodes) {
      assessor.addSilentNode(
          node.name(),
          node.diskId(),
          "down",
          "down without a clean shutdown, or paused, cut off or withdrawn (its /ready tells). Start it on its data directory if its process has ended; otherwise it rejoins by itself when it can. Run tenure forget-node only if it never will");
    }
    for (String name : bucket.findUnspreadLogOwners()) {
      assessor.addProblem(name, "the copies of the log are not yet spread over the zones");
    }
    assessor.nodes.sort(Comparator.comparing(NodeHealth::name));
    return new FleetHealth(assessor.nodes, assessor.listProblems());
  }

  private void addAnsweringNode(int statusIndex) {
    JsonNode status = statuses.get(statusIndex);
    JsonNode cluster = status.at("/core/cluster");
    String name = status.path("name").asString("");
    addBucketProblem(name, status.path("bucket"), "readFailure", "reads from");
    addBucketProblem(name, status.path("bucket"), "writeFailure", "writes to");
    addBucketProblem(name, status.path("bucket"), "deleteFailure", "deletions in");
    var conditions = new ArrayList<String>();
    if (!status.path("ready").asBoolean(false)) {
      conditions.add(describeUnreadyState(cluster));
      addProblem(name, status.path("readiness").asString("not ready"));
    }
    if (cluster.at("/log/paused").asBoolean(false)) {
      conditions.add("paused");
      addProblem(name, "paused, because the lease has expired; no object is served");
    }
    if (cluster.path("diskFailing").asBoolean(false)) {
      conditions.add("disk failing");
      addProblem(name, "the journal cannot be written");
    }
    if (status.at("/gateway/refusalReason").isString()) {
      addProblem(
          name,
          "refuses connections, because %s; add nodes"
              .formatted(status.at("/gateway/refusalReason").asString()));
    }
    for (JsonNode peer : cluster.path("withdrawnPeers")) {
      Impairment impairment = Impairment.valueOf(peer.path("impairment").asString());
      impairmentsByName.put(peer.path("name").asString(""), impairment);
    }
    for (JsonNode recovery : cluster.path("recoveries")) {
      String subject = "the recovery of the log of " + recovery.path("ownerName").asString("");
      if (!recovery.path("missingDisks").isEmpty()) {
        addProblem(name, subject + " waits for disks");
      }
      if (recovery.path("damage").isString()) {
        addProblem(
            name,
            subject
                + " waits for a damaged segment: "
                + recovery.path("damage").asString()
                + "; put it back, or run 'tenure repair --log'");
      }
    }
    nodes.add(
        new NodeHealth(
            name,
            conditions.isEmpty() ? FleetHealth.READY : String.join(", ", conditions),
            cluster.at("/log/unuploadedCount").asLong(0),
            statusIndex));
  }

  private static String describeUnreadyState(JsonNode cluster) {
    if (cluster.path("leaving").asBoolean(false)) {
      return "leaving";
    }
    return cluster.path("isolated").asBoolean(false) ? WITHDRAWN : "not ready";
  }

  private void addBucketProblem(String name, JsonNode health, String field, String requests) {
    if (health.path(field).isString()) {
      addProblem(
          name,
          "%s the bucket %s fail (%s)"
              .formatted(requests, health.path("url").asString(""), health.path(field).asString()));
    }
  }

  private void addUnreachablePeer(Peer peer) {
    String problem = "no answer at the peer address " + peer.address();
    addSilentNode(peer.name(), peer.diskId(), "no answer", problem);
    // A wrong address can be the cause of this impairment, whose description names no address.
    if (impairmentsByName.get(peer.name()) == Impairment.PEERS) {
      addProblem(peer.name(), problem);
    }
  }

  private void addSilentNode(String name, UUID diskId, String state, String problem) {
    Long writeCount = countFollowedWrites(diskId);
    // A node without the bucket cannot be a member, but still reports to its peers.
    Impairment impairment = impairmentsByName.get(name);
    nodes.add(new NodeHealth(name, impairment == null ? state : WITHDRAWN, writeCount, null));
    addProblem(
        name, impairment == null ? problem : Readiness.ofImpairment(impairment).getDescription());
    if (writeCount != null && writeCount > 0) {
      addProblem(name, "up to " + writeCount + " writes are only on disks; discard no disk");
    }
  }

  /**
   * Counts the writes of the open logs of the node with {@code diskId}, from their other copies.
   */
  private @Nullable Long countFollowedWrites(UUID diskId) {
    Map<String, Long> countsByLog = new HashMap<>();
    for (JsonNode status : statuses) {
      for (JsonNode log : status.at("/core/cluster/followedLogs")) {
        if (log.path("ownerDiskId").asString("").equals(diskId.toString())) {
          countsByLog.merge(
              log.path("incarnation").toString(), log.path("unuploadedCount").asLong(0), Math::max);
        }
      }
    }
    if (countsByLog.isEmpty() && (!bucket.errors().isEmpty() || hasOpenLog(diskId))) {
      return null;
    }
    return countsByLog.values().stream().mapToLong(Long::longValue).sum();
  }

  private boolean hasOpenLog(UUID diskId) {
    return bucket.leases().stream()
        .anyMatch(lease -> lease.owner().diskId().equals(diskId) && !lease.isClosed());
  }

  private void addProblem(String nodeName, String problem) {
    nodeNamesByProblem.computeIfAbsent(problem, _ -> new ArrayList<>()).add(nodeName);
  }

  private List<String> describeSchemaRefusals() {
    var objectsByVersion = new TreeMap<Integer, Set<String>>();
    for (JsonNode status : statuses) {
      for (JsonNode refusal : status.at("/core/objects/schemaRefusals")) {
        objectsByVersion
            .computeIfAbsent(refusal.path("schemaVersion").asInt(0), _ -> new TreeSet<>())
            .add(refusal.path("object").asString(""));
      }
    }
    return objectsByVersion.entrySet().stream()
        .map(
            entry ->
                "Refused in the last minute, because no node ran schema version %d; deploy that code again: %s"
                    .formatted(
                        entry.getKey(),
                        entry.getValue().stream()
                            .limit(MAX_NAMED_OBJECT_COUNT)
                            .collect(
                                Collectors.joining(
                                    ", ",
                                    "",
                                    entry.getValue().size() > MAX_NAMED_OBJECT_COUNT
                                        ? " and more"
                                        : ""))))
        .toList();
  }

  private List<String> listProblems() {
    var problems = new ArrayList<String>();
    OutageSummary.describeOutage(statuses).ifPresent(problems::add);
    bucket.errors().forEach(error -> problems.add("This report is incomplete: " + error));
    problems.addAll(describeSchemaRefusals());
    ReportedLosses reports = bucket.reports();
    reports.damagedObjects().forEach(each -> problems.add(each.object() + ": " + each.message()));
    if (reports.uncheckedCount() > 0) {
      problems.add(
          "%d more objects have a reported loss, and may be damaged; run 'tenure repair --all', and then 'tenure losses --clear-reported'"
              .formatted(reports.uncheckedCount()));
    }
    nodeNamesByProblem.forEach(
        (problem, names) -> {
          String subject =
              names.size() > MAX_NAMED_NODE_COUNT
                  ? names.size() + " nodes"
                  : String.join(", ", names);
          problems.add(subject + ": " + problem);
        });
    bucket.openBatches().forEach(batch -> problems.add(batch.describeState()));
    return problems;
  }
}
