package dev.tenure.core.cluster.search;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.OwnerQuery;
import dev.tenure.core.model.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Collects the answers to one {@link OwnerQuery}. Thread: the log's loop. */
final class PendingQuery {
  enum Answer {
    OWNER,
    /** The member has denied the object, is revoked, or may own none. */
    NOT_OWNER,
    SILENT
  }

  private final ClusterContext context;
  private final OwnerQuery query;
  private final long expectedEndNanos;
  private final Consumer<OwnerQuery.Result> callback;
  private final List<Member> silentMembers = new ArrayList<>(0);

  /** 0 once the result is reported. */
  private int missingCount;

  PendingQuery(
      ClusterContext context,
      OwnerQuery query,
      int memberCount,
      long expectedNanos,
      Consumer<OwnerQuery.Result> callback) {
    this.context = context;
    this.query = query;
    this.missingCount = memberCount;
    this.expectedEndNanos = context.getNowNanos() + expectedNanos;
    this.callback = callback;
  }

  OwnerProtocol.Question createQuestion() {
    return new OwnerProtocol.Question(
        query.objectId(), query.reason() != OwnerQuery.Reason.HEAD_UNREADABLE);
  }

  boolean acceptsWithheldPermit() {
    return query.reason() == OwnerQuery.Reason.WITNESS_ABSENT;
  }

  boolean isFinished() {
    return missingCount == 0;
  }

  /** Each asked member has one answer. */
  void addAnswer(Member member, Answer answer) {
    if (isFinished()) {
      return;
    } else if (answer == Answer.SILENT) {
      silentMembers.add(member);
    }
    if (answer == Answer.OWNER) {
      context.events().recordEvent("owner_found_by_search");
      finish(Optional.of(member));
    } else if (missingCount == 1) {
      finish(Optional.empty());
    } else {
      missingCount--;
    }
  }

  void finish(Optional<Member> owner) {
    if (!isFinished()) {
      missingCount = 0;
      boolean isDelayed = context.getNowNanos() - expectedEndNanos > 0;
      callback.accept(new OwnerQuery.Result(owner, List.copyOf(silentMembers), isDelayed));
    }
  }
}
