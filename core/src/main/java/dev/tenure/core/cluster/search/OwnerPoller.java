package dev.tenure.core.cluster.search;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.OwnerQuery;
import dev.tenure.core.cluster.membership.Membership;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Peer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Asks the other members for the owners of objects, on behalf of all shards. A round sends each
 * member one batch with all questions that wait for it. The next round follows after a time for
 * each batch, so a node sends at most a constant rate of them, whatever the number of names and
 * members.
 *
 * <p>Thread: the log's loop.
 */
public final class OwnerPoller {
  private static final long NANOS_PER_BATCH = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long HINT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Detours must not add to an overload that makes many peers slow. */
  private static final long NANOS_PER_DETOUR = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int MAX_DETOUR_BURST = 8;

  private final ClusterContext context;
  private final Membership membership;
  private final Predicate<Member> isAccepting;
  private final OwnerProtocol protocol;
  private final Map<Member, PeerQuestions> questionsByMember = new LinkedHashMap<>();
  private boolean isRoundScheduled;
  private long nextRoundNanos;
  private long nextDetourNanos;

  /** {@code isAccepting} tells whether a member's last load report says that it accepts objects. */
  public OwnerPoller(ClusterContext context, Membership membership, Predicate<Member> isAccepting) {
    this.context = context;
    this.membership = membership;
    this.isAccepting = isAccepting;
    this.protocol = new OwnerProtocol(context, membership);
    this.nextRoundNanos = context.getNowNanos();
    this.nextDetourNanos = nextRoundNanos - MAX_DETOUR_BURST * NANOS_PER_DETOUR;
  }

  public void findOwner(OwnerQuery query, Consumer<OwnerQuery.Result> callback) {
    List<Member> asked =
        questionsByMember.keySet().stream()
            .filter(member -> query.isAsked().test(member.peer().processId()))
            .toList();
    if (asked.isEmpty()) {
      callback.accept(new OwnerQuery.Result(Optional.empty(), List.of(), false));
      return;
    }
    long expectedNanos =
        questionsByMember.size() * NANOS_PER_BATCH + PeerQuestions.MIN_OVERDUE_NANOS;
    var pending = new PendingQuery(context, query, asked.size(), expectedNanos, callback);
    asked.stream().map(questionsByMember::get).forEach(each -> each.addQuery(pending));
    if (query.reason() == OwnerQuery.Reason.HEAD_UNREADABLE) {
      long timeoutNanos = expectedNanos - PeerQuestions.MIN_OVERDUE_NANOS + HINT_TIMEOUT_NANOS;
      context.scheduler().schedule(timeoutNanos, () -> pending.finish(Optional.empty()));
    }
    scheduleRound();
  }

  public void handleMembersChanged() {
    List<Member> members = membership.getActiveMembers();
    Set<Member> active = Set.copyOf(members);
    for (Member former : List.copyOf(questionsByMember.keySet())) {
      if (!active.contains(former)) {
        Objects.requireNonNull(questionsByMember.remove(former))
            .answerAll(PendingQuery.Answer.NOT_OWNER);
      }
    }
    for (Member member : members) {
      if (!member.isOnDiskOf(context.localPeer())) {
        questionsByMember.computeIfAbsent(
            member, _ -> new PeerQuestions(this, context, protocol, member));
      }
    }
  }

  void scheduleRound() {
    if (!isRoundScheduled) {
      isRoundScheduled = true;
      long delayNanos = Math.max(0, nextRoundNanos - context.getNowNanos());
      context.scheduler().schedule(delayNanos, this::runRound);
    }
  }

  boolean isAccepting(Member member) {
    return isAccepting.test(member);
  }

  /** Returns a responsive peer for a detour; null if none, or above the rate. */
  @Nullable Peer takeIntermediary() {
    long nowNanos = context.getNowNanos();
    if (nowNanos - nextDetourNanos < 0) {
      return null;
    }
    List<Member> candidates =
        questionsByMember.entrySet().stream()
            .filter(entry -> entry.getValue().isResponsive())
            .map(Map.Entry::getKey)
            .toList();
    if (candidates.isEmpty()) {
      return null;
    }
    long creditNanos = Math.min(nowNanos - nextDetourNanos, MAX_DETOUR_BURST * NANOS_PER_DETOUR);
    nextDetourNanos = nowNanos - creditNanos + NANOS_PER_DETOUR;
    return candidates.get(context.random().nextInt(candidates.size())).peer();
  }

  private void runRound() {
    isRoundScheduled = false;
    int batchCount = 0;
    for (PeerQuestions questions : questionsByMember.values()) {
      batchCount += questions.trySendBatch() ? 1 : 0;
    }
    nextRoundNanos = context.getNowNanos() + batchCount * NANOS_PER_BATCH;
  }
}
