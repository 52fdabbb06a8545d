package dev.tenure.node.admin;

import dev.tenure.core.CoreNode;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.model.Peer;
import dev.tenure.core.peer.Service;
import dev.tenure.node.admin.MemberQuery.Answer;
import dev.tenure.node.common.BlockingTasks;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Asks every member for its status, and adds what the bucket says. It works only on request, and
 * concurrent requests share one collection.
 *
 * <p>Thread: the loop. JSON is encoded and decoded on other threads.
 */
public final class FleetCollector {

  private final CoreNode core;
  private final MemberQuery query;
  private final BucketClient bucket;
  private final NodeRegistry registry;
  private @Nullable CompletableFuture<FleetStatus> collection;

  /** Also answers the other nodes' requests, with {@code localStatus}. */
  public FleetCollector(
      CoreNode core,
      BucketClient bucket,
      NodeRegistry registry,
      Consumer<Consumer<NodeStatus>> localStatus) {
    this.core = core;

    this.bucket = bucket;
    this.registry = registry;
    this.query =
        new MemberQuery(core, Service.NODE_STATUS, (_, reply) -> localStatus.accept(reply::accept));
  }

  public CompletableFuture<FleetStatus> collectStatus() {
    if (collection == null || collection.isDone()) {
      var bucketStatus = new CompletableFuture<BucketStatus>();
      BucketStatusReader.readStatus(
          bucket,
          core.getContext().scheduler(),
          registry.getClusterId(),
          MemberQuery.TIMEOUT,
          bucketStatus::complete);
      // Afterwards, because the reading takes seconds in an outage, and answers would be outdated.
      var answers = bucketStatus.thenApply(this::askNodes);
      List<RegisteredNode> knownDownNodes = registry.findAbsentNodes();
      collection =
          CompletableFuture.supplyAsync(
              () -> combineAnswers(bucketStatus.join(), answers.join(), knownDownNodes),
              BlockingTasks.EXECUTOR);
    }
    return collection;
  }

  /** The bucket shows a new incarnation some seconds before this node lists it as a member. */
  private List<CompletableFuture<Answer>> askNodes(BucketStatus status) {
    List<Peer> members = query.listPeers();
    Set<UUID> diskIds = members.stream().map(Peer::diskId).collect(Collectors.toSet());
    Stream<Peer> unlistedOwners =
        status.findPossiblyRunningPeers().stream()
            .filter(peer -> !diskIds.contains(peer.diskId()))
            .distinct();
    return Stream.concat(members.stream(), unlistedOwners)
        .map(peer -> query.askPeer(peer, _ -> {}))
        .toList();
  }

  private static FleetStatus combineAnswers(
      BucketStatus bucketStatus,
      List<CompletableFuture<Answer>> answers,
      List<RegisteredNode> knownDownNodes) {
    var downNodes =
        new ArrayList<>(
            bucketStatus.errors().isEmpty() ? bucketStatus.findDownNodes() : knownDownNodes);
    List<JsonNode> nodes = new ArrayList<>();
    List<Peer> unreachablePeers = new ArrayList<>();
    for (CompletableFuture<Answer> future : answers) {
      Answer answer = future.join();
      downNodes.removeIf(node -> node.diskId().equals(answer.peer().diskId()));
      answer
          .json()
          .ifPresentOrElse(
              json -> nodes.add(JsonMapper.shared().readTree(json)),
              () -> unreachablePeers.add(answer.peer()));
    }
    return FleetStatus.create(bucketStatus, nodes, unreachablePeers, downNodes);
  }
}
