package dev.tenure.core.cluster.search;

import dev.tenure.api.ObjectId;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.membership.Membership;
import dev.tenure.core.model.Address;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectIdCodec;
import dev.tenure.core.model.Peer;
import dev.tenure.core.peer.IndirectCaller;
import dev.tenure.core.peer.Messenger;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.PeerNetwork.Lane;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import dev.tenure.wire.PeerProtocol;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The messages of the owner search. A batch goes to a peer's log loop, on the connection that load
 * reports keep open. That loop passes each question to its object's shard. A peer of protocol 4
 * gets the single questions instead. A detour uses those connections too.
 *
 * <p>Thread: the log's loop, except for {@link #registerShard}.
 */
public final class OwnerProtocol {
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Keeps a frame small, because the connection to a follower also carries the commits. */
  static final int MAX_BATCH_SIZE = 512;

  /** If {@code isHeadAbsent}, an owner writes its head again, and a denial is recorded (R18). */
  public record Question(ObjectId objectId, boolean isHeadAbsent) {
    private ByteWriter write(ByteWriter writer) {
      ObjectIdCodec.writeObjectId(objectId, writer);
      return writer.writeBoolean(isHeadAbsent);
    }

    private static Question read(ByteReader reader) {
      return new Question(ObjectIdCodec.readObjectId(reader), reader.readBoolean());
    }
  }

  public interface ShardHandler {
    /** Returns whether this node answers as the owner. */
    boolean answerQuestion(Question question, UUID askingProcessId);
  }

  interface AnswerHandler {
    void handleAnswer(int questionIndex, boolean isOwner);
  }

  private final ClusterContext context;
  private final Messenger messenger;
  private final Membership membership;

  OwnerProtocol(ClusterContext context, Membership membership) {
    this.membership = membership;
    this.context = context;
    this.messenger = context.messenger();
    messenger.registerCall(Service.OWNER_BATCH, (_, request, reply) -> handleBatch(request, reply));
  }

  public static void registerShard(Messenger messenger, ShardHandler handler) {
    messenger.registerCall(
        Service.OWNER_SEARCH,
        (_, request, reply) -> {
          // The sender may be an intermediary, so the request names the asking process.
          boolean isOwner = handler.answerQuestion(Question.read(request), request.readUuid());
          reply.accept(new ByteWriter(1).writeBoolean(isOwner));
        });
  }

  /** Sends {@code questions} once. {@code onEnded} follows the answers, or the failure. */
  void askPeer(
      Peer peer,
      @Nullable Peer intermediary,
      List<Question> questions,
      AnswerHandler handler,
      Runnable onEnded) {
    UUID processId = context.localPeer().processId();
    if (!messenger.sharesProtocol(peer, PeerProtocol.V5)
        || (intermediary != null && !messenger.sharesProtocol(intermediary, PeerProtocol.V5))) {
      askShards(peer, intermediary, processId, questions, handler, onEnded);
      return;
    }
    var request = new ByteWriter().writeUuid(peer.processId()).writeUuid(processId);
    request.writeVarint(questions.size());
    questions.forEach(question -> question.write(request));
    sendBatch(
        intermediary == null ? peer : intermediary,
        request,
        reply -> {
          List<Boolean> answers =
              reply.stream()
                  .flatMap(reader -> questions.stream().map(_ -> reader.readBoolean()))
                  .toList();
          for (int index = 0; index < answers.size(); index++) {
            handler.handleAnswer(index, answers.get(index));
          }
          onEnded.run();
        });
  }

  private void sendBatch(Peer peer, ByteWriter request, Consumer<Optional<ByteReader>> callback) {
    messenger.call(peer, Lane.INTERACTIVE, Service.OWNER_BATCH, request, TIMEOUT_NANOS, callback);
  }

  private void handleBatch(ByteReader request, Consumer<ByteWriter> reply) {
    UUID targetId = request.readUuid();
    if (targetId.equals(context.localPeer().processId())) {
      serveBatch(request, reply);
      return;
    }
    membership.getActiveMembers().stream()
        .map(Member::peer)
        .filter(peer -> peer.processId().equals(targetId))
        .filter(peer -> messenger.sharesProtocol(peer, PeerProtocol.V5))
        .findAny()
        .ifPresent(
            target ->
                sendBatch(
                    target,
                    IndirectCaller.appendRemaining(request, new ByteWriter().writeUuid(targetId)),
                    answers ->
                        answers
                            .map(reader -> IndirectCaller.appendRemaining(reader, new ByteWriter()))
                            .ifPresent(reply)));
  }

  private void serveBatch(ByteReader request, Consumer<ByteWriter> reply) {
    UUID processId = request.readUuid();
    long questionCount = request.readVarint();
    if (questionCount < 1 || questionCount > MAX_BATCH_SIZE) {
      throw new MalformedDataException("invalid owner batch: questionCount=" + questionCount);
    }
    var questions = new ArrayList<Question>();
    while (questions.size() < questionCount) {
      questions.add(Question.read(request));
    }
    var answers = new boolean[questions.size()];
    int[] answerCount = {0};
    AnswerHandler collect =
        (questionIndex, isOwner) -> {
          answers[questionIndex] = isOwner;
          if (++answerCount[0] == answers.length) {
            var encoded = new ByteWriter(answers.length);
            IntStream.range(0, answers.length).forEach(each -> encoded.writeBoolean(answers[each]));
            reply.accept(encoded);
          }
        };
    askShards(context.localPeer(), null, processId, questions, collect, () -> {});
  }

  private void askShards(
      Peer peer,
      @Nullable Peer intermediary,
      UUID processId,
      List<Question> questions,
      AnswerHandler handler,
      Runnable onEnded) {
    Countdown.runAll(
        IntStream.range(0, questions.size()).boxed().toList(),
        (index, onReplied) -> {
          Question question = questions.get(index);
          callShard(
              Address.ofObject(peer, question.objectId()),
              intermediary,
              question.write(new ByteWriter()).writeUuid(processId),
              reply -> {
                reply.ifPresent(reader -> handler.handleAnswer(index, reader.readBoolean()));
                onReplied.run();
              });
        },
        onEnded);
  }

  private void callShard(
      Address shard,
      @Nullable Peer intermediary,
      ByteWriter request,
      Consumer<Optional<ByteReader>> callback) {
    Service service = Service.OWNER_SEARCH;
    if (intermediary == null) {
      messenger.call(shard, Lane.INTERACTIVE, service, request, TIMEOUT_NANOS, callback);
    } else {
      new IndirectCaller(messenger, context.scheduler())
          .call(
              new IndirectCaller.Path(shard, intermediary),
              service,
              request,
              TIMEOUT_NANOS,
              callback);
    }
  }
}
