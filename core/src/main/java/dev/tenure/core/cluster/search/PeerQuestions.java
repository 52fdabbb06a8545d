package dev.tenure.core.cluster.search;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.membership.OwnershipPermit;
import dev.tenure.core.cluster.search.PendingQuery.Answer;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Peer;
import dev.tenure.core.port.Cancellable;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The questions to one member. It has one batch at a time, so a slow member gets fewer and larger
 * ones. A broken link looks like a slow member, so an overdue batch's first question also takes a
 * detour. The others follow only if that overtakes the batch.
 *
 * <p>Invariant (R18): an answer, and a read of the permit, count only for the queries that were
 * added before the request was sent.
 *
 * <p>Thread: the log's loop.
 */
final class PeerQuestions {
  /** A batch is overdue after this time, or after a multiple of the last round trip. */
  static final long MIN_OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int OVERDUE_ROUND_TRIP_COUNT = 3;
  private static final long MAX_OVERDUE_NANOS = OwnerProtocol.TIMEOUT_NANOS / 2;

  private final OwnerPoller poller;
  private final ClusterContext context;
  private final OwnerProtocol protocol;
  private final Member member;
  private final SequencedSet<PendingQuery> queued = new LinkedHashSet<>();
  private @Nullable Batch batch;
  private long roundTripNanos;
  private boolean isResponsive = true;

  /** Whether a batch has timed out since the last answer. The next then has one question. */
  private boolean isSilent;

  private boolean isReadingPermit;

  /** A grant is final. */
  private boolean isPermitGranted;

  PeerQuestions(OwnerPoller poller, ClusterContext context, OwnerProtocol protocol, Member member) {
    this.poller = poller;
    this.context = context;
    this.protocol = protocol;
    this.member = member;
  }

  void addQuery(PendingQuery query) {
    queued.add(query);
  }

  /** Whether the member has answered directly since a batch was last overdue. */
  boolean isResponsive() {
    return isResponsive;
  }

  /** Sends the queued questions, unless there are none or a batch is unanswered. */
  boolean trySendBatch() {
    if (batch != null) {
      return false;
    }
    queued.removeIf(PendingQuery::isFinished);
    if (queued.isEmpty()) {
      return false;
    }
    batch = new Batch();
    batch.start();
    return true;
  }

  void answerAll(Answer answer) {
    streamQueries().toList().forEach(query -> addAnswer(query, answer));
  }

  private Stream<PendingQuery> streamQueries() {
    return Stream.concat(batch == null ? Stream.of() : batch.unanswered.stream(), queued.stream());
  }

  /** Returns false if {@code query} has had its answer. */
  private boolean addAnswer(PendingQuery query, Answer answer) {
    Batch current = batch;
    if (!queued.remove(query) && (current == null || !current.unanswered.remove(query))) {
      return false;
    }
    query.addAnswer(member, answer);
    if (current != null && current.unanswered.isEmpty()) {
      current.end();
    }
    return true;
  }

  /** A member that has reported that it accepts objects almost certainly has the grant. */
  private void readPermitIfUseful() {
    if (isPermitGranted || isReadingPermit || (!isSilent && poller.isAccepting(member))) {
      return;
    }
    List<PendingQuery> covered =
        streamQueries().filter(PendingQuery::acceptsWithheldPermit).toList();
    if (covered.isEmpty()) {
      return;
    }
    isReadingPermit = true;
    OwnershipPermit.read(
        context.recoveryBucket(),
        member.incarnation(),
        permit -> {
          isReadingPermit = false;
          // Without the key, only the member's answer or its revocation decides.
          isPermitGranted = permit != OwnershipPermit.State.WITHHELD;
          if (!isPermitGranted) {
            covered.forEach(query -> addAnswer(query, Answer.NOT_OWNER));
          }
        });
  }

  private final class Batch {
    final SequencedSet<PendingQuery> unanswered = new LinkedHashSet<>();
    final long startNanos = context.getNowNanos();
    private final long overdueNanos =
        Math.clamp(OVERDUE_ROUND_TRIP_COUNT * roundTripNanos, MIN_OVERDUE_NANOS, MAX_OVERDUE_NANOS);

    /** The age at which the next detour or repeat is due. It doubles with each. */
    private long retryAgeNanos = overdueNanos;

    private boolean isDirectCallRunning;
    private Cancellable timer = Cancellable.NONE;

    void start() {
      while (!queued.isEmpty()
          && unanswered.size() < (isSilent ? 1 : OwnerProtocol.MAX_BATCH_SIZE)) {
        unanswered.add(queued.removeFirst());
      }
      timer = context.scheduler().schedule(overdueNanos, this::handleOverdue);
      askDirectly();
    }

    void end() {
      timer.cancel();
      batch = null;
      if (!queued.isEmpty()) {
        poller.scheduleRound();
      }
    }

    private void askDirectly() {
      long sentNanos = context.getNowNanos();
      isDirectCallRunning = true;
      ask(
          null,
          List.copyOf(unanswered),
          (query, answer) -> {
            roundTripNanos = context.getNowNanos() - sentNanos;
            isResponsive = true;
            addAnswer(query, answer);
          },
          () -> isDirectCallRunning = false);
    }

    private void handleOverdue() {
      long ageNanos = context.getNowNanos() - startNanos;
      isResponsive = false;
      unanswered.removeIf(PendingQuery::isFinished);
      if (unanswered.isEmpty()) {
        end();
        return;
      } else if (ageNanos >= OwnerProtocol.TIMEOUT_NANOS) {
        isSilent = true;
        answerAll(Answer.SILENT);
        return;
      }
      long delayNanos = Math.min(overdueNanos, OwnerProtocol.TIMEOUT_NANOS - ageNanos);
      timer = context.scheduler().schedule(delayNanos, this::handleOverdue);
      readPermitIfUseful();
      if (ageNanos >= retryAgeNanos) {
        retry();
      }
    }

    private void retry() {
      Peer intermediary = poller.takeIntermediary();
      if (intermediary != null || !isDirectCallRunning) {
        retryAgeNanos *= 2;
      }
      if (!isDirectCallRunning) {
        askDirectly();
      }
      if (intermediary == null) {
        return;
      }
      context.events().recordEvent("owner_search_detour");
      ask(
          intermediary,
          List.of(unanswered.getFirst()),
          (query, answer) -> {
            if (addAnswer(query, answer) && !unanswered.isEmpty()) {
              ask(intermediary, List.copyOf(unanswered), PeerQuestions.this::addAnswer, () -> {});
            }
          },
          () -> {});
    }

    private void ask(
        @Nullable Peer intermediary,
        List<PendingQuery> queries,
        BiConsumer<PendingQuery, Answer> onAnswer,
        Runnable onEnded) {
      protocol.askPeer(
          member.peer(),
          intermediary,
          queries.stream().map(PendingQuery::createQuestion).toList(),
          (index, isOwner) -> {
            isSilent = false;
            onAnswer.accept(queries.get(index), isOwner ? Answer.OWNER : Answer.NOT_OWNER);
          },
          onEnded);
    }
  }
}
