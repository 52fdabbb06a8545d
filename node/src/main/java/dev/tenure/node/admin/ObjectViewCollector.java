package dev.tenure.node.admin;

import dev.tenure.api.ObjectId;
import dev.tenure.core.CoreNode;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.model.ObjectIdCodec;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.monitoring.ObjectStatus;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.Bucket.Found;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.node.admin.MemberQuery.Answer;
import dev.tenure.node.common.BlockingTasks;
import dev.tenure.wire.MalformedDataException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.json.JsonMapper;

/**
 * Asks every member about one object. That works without the bucket, does not activate the object,
 * and does not wait for its handlers.
 *
 * <p>Thread: the log's loop. JSON is decoded on another thread.
 */
public final class ObjectViewCollector {
  private static final Duration HEAD_TIMEOUT = Duration.ofSeconds(1);

  private final MemberQuery query;
  private final BucketClient bucket;
  private final Scheduler scheduler;

  public ObjectViewCollector(CoreNode core, BucketClient bucket) {
    this.bucket = bucket;
    scheduler = core.getContext().scheduler();
    query =
        new MemberQuery(
            core,
            Service.OBJECT_STATUS,
            (request, reply) ->
                core.collectObjectStatus(
                    ObjectIdCodec.readObjectId(request),
                    status -> reply.accept(status.stream().toList())));
  }

  public CompletableFuture<ObjectView> collectView(ObjectId objectId) {
    List<CompletableFuture<Answer>> answers =
        query.askMembers(request -> ObjectIdCodec.writeObjectId(objectId, request));
    ObjectKey key = ObjectKey.of(objectId);
    var head = new CompletableFuture<Optional<Found>>();
    Cancellable read = bucket.get(HistoryKeys.getHeadKey(key), head::complete);
    scheduler.schedule(
        HEAD_TIMEOUT.toNanos(),
        () -> {
          if (head.cancel(false)) {
            read.cancel();
          }
        });
    return head.handleAsync(
        (found, timeout) ->
            combineAnswers(
                objectId,
                answers,
                timeout == null ? describeHead(key, found) : ObjectView.UNKNOWN_STATE),
        BlockingTasks.EXECUTOR);
  }

  private static String describeHead(ObjectKey key, Optional<Found> found) {
    try {
      Head head = found.map(stored -> Head.decode(key, stored.body())).orElse(Head.ABSENT);
      return head.isLive()
          ? "The bucket has it through " + head.getLastPosition() + "."
          : head.isTombstone() ? "It is deleted." : "The bucket has no object of this name.";
    } catch (MalformedDataException e) {
      return "Its head is damaged: " + e.getMessage();
    }
  }

  private static ObjectView combineAnswers(
      ObjectId objectId, List<CompletableFuture<Answer>> answers, String storedState) {
    var owners = new ArrayList<ObjectView.Owner>();
    var unreachableNodes = new ArrayList<String>();
    for (Answer answer : answers.stream().map(CompletableFuture::join).toList()) {
      if (answer.json().isEmpty()) {
        unreachableNodes.add(answer.peer().name());
        continue;
      }
      for (var status : JsonMapper.shared().readValue(answer.json().get(), ObjectStatus[].class)) {
        owners.add(new ObjectView.Owner(answer.peer().name(), status));
      }
    }
    return new ObjectView(objectId.toString(), owners, unreachableNodes, storedState);
  }
}
