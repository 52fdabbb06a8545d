package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectOrder;
import dev.tenure.core.model.Peer;
import dev.tenure.core.model.Pending;
import dev.tenure.core.model.Succession;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.PeerNetwork.Lane;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Finds the succession for the version that closes a lease (R22): a later process on the owner's
 * disk, which has the log and the images, or else its successors that accept. An offer without an
 * answer is repeated in each round.
 *
 * <p>Invariant: only an incarnation that serves, and has just accepted an offer, is named. So an
 * heir's own recovery delays these objects only after a second failure.
 *
 * <p>Thread: the log's loop.
 */
final class HeirSelection implements Cancellable {
  /** A process that has just started answers once it has joined the cluster. */
  static final long OFFER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** About the time of the final segment's upload, beside which the first round runs. */
  private static final long ROUND_NANOS = ClusterContext.TICK_NANOS;

  /** The longest wait for the successors. */
  private static final long MAJORITY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final RecoveryContext context;
  private final ClusterContext cluster;
  private final Lease lease;
  private final BooleanSupplier isRestartExpected;
  private final Pending<Succession> result = new Pending<>();
  private final Set<Peer> calledPeers = new HashSet<>();

  /** An empty answer is a refusal. */
  private final Map<Peer, Optional<Succession.Heir>> answers = new HashMap<>();

  private boolean isOfferingToAll;
  private boolean isCancelled;

  /** When the offers to the current candidates started, and finally when the result was found. */
  private long phaseStartNanos;

  /** {@code isRestartExpected} tells whether to wait for a process on the owner's disk. */
  HeirSelection(RecoveryContext context, Lease revoked, BooleanSupplier isRestartExpected) {
    this.context = context;
    this.cluster = context.cluster();
    this.lease = revoked;
    this.isRestartExpected = isRestartExpected;
    this.phaseStartNanos = cluster.getNowNanos();
  }

  HeirSelection start() {
    // A clean shutdown has no objects left.
    if (lease.succession() == null || lease.owner().equals(cluster.localPeer())) {
      complete(List.of());
    }
    runRound();
    return this;
  }

  @Override
  public void cancel() {
    isCancelled = true;
  }

  void await(Consumer<Succession> callback) {
    result.await(callback);
  }

  boolean isComplete() {
    return result.isComplete();
  }

  /** Whether the heirs accepted so long ago that one may have failed since. */
  boolean isStale() {
    return isComplete() && getPhaseNanos() > OFFER_TIMEOUT_NANOS;
  }

  private void runRound() {
    evaluateAnswers();
    if (isCancelled || isComplete()) {
      return;
    }
    cluster.scheduler().schedule(ROUND_NANOS, this::runRound);
    if (!isOfferingToAll) {
      context.membership().refreshIfOlderThan(OFFER_TIMEOUT_NANOS);
    }
    listCandidates().forEach(this::sendOffer);
  }

  private List<Peer> listCandidates() {
    if (!isOfferingToAll) {
      Peer current = context.membership().findCurrentProcess(lease.owner());
      return current.equals(lease.owner()) ? List.of() : List.of(current);
    }
    List<Member> liveMembers =
        context.membership().getActiveMembers().stream()
            .filter(member -> !context.membership().getProfiles().isLeaving(member.peer()))
            .filter(member -> !context.detector().isLost(member.peer()))
            .toList();
    return ObjectOrder.listSuccessors(lease.owner(), liveMembers).stream()
        .map(Member::peer)
        .toList();
  }

  private void evaluateAnswers() {
    if (isCancelled || isComplete()) {
      return;
    }
    List<Peer> candidates = listCandidates();
    List<Succession.Heir> heirs =
        candidates.stream()
            .map(answers::get)
            .filter(Objects::nonNull)
            .flatMap(Optional::stream)
            .toList();
    long unansweredCount = candidates.stream().filter(peer -> !answers.containsKey(peer)).count();
    // The routes of a missing successor's objects are wrong, so about two thirds are awaited.
    if (!heirs.isEmpty() && heirs.size() >= (2 * candidates.size() + 1) / 3) {
      complete(heirs);
    } else if (isOfferingToAll) {
      if (unansweredCount == 0 || getPhaseNanos() >= MAJORITY_TIMEOUT_NANOS) {
        // A minority would get more than twice its share of the objects.
        complete(2 * heirs.size() >= candidates.size() ? heirs : List.of());
      }
    } else if (!mayRestartAccept(candidates.isEmpty(), unansweredCount > 0)) {
      isOfferingToAll = true;
      phaseStartNanos = cluster.getNowNanos();
      evaluateAnswers();
    }
  }

  private boolean mayRestartAccept(boolean isProcessMissing, boolean isAnswerMissing) {
    return isProcessMissing
        ? isRestartExpected.getAsBoolean() && !isDiskReplaced()
        : isAnswerMissing
            && (getPhaseNanos() < OFFER_TIMEOUT_NANOS || isRestartExpected.getAsBoolean());
  }

  private boolean isDiskReplaced() {
    return context.membership().getActiveMembers().stream()
        .anyMatch(member -> member.peer().address().equals(lease.owner().address()));
  }

  private void sendOffer(Peer peer) {
    if (!answers.containsKey(peer) && calledPeers.add(peer)) {
      cluster
          .messenger()
          .call(
              peer,
              Lane.INTERACTIVE,
              Service.HEIR_OFFER,
              new ByteWriter().writeUuid(lease.incarnation().value()),
              OFFER_TIMEOUT_NANOS,
              reply -> handleReply(peer, reply));
    }
  }

  private void handleReply(Peer peer, Optional<ByteReader> reply) {
    reply.ifPresent(
        reader ->
            answers.put(
                peer,
                Optional.of(reader)
                    .filter(ByteReader::hasRemaining)
                    .map(_ -> new IncarnationId(reader.readUuid()))
                    .map(heir -> new Succession.Heir(heir, peer.diskId(), false))));
    calledPeers.remove(peer);
    if (calledPeers.isEmpty()) {
      evaluateAnswers();
    }
  }

  private void complete(List<Succession.Heir> heirs) {
    phaseStartNanos = cluster.getNowNanos();
    result.complete(
        heirs.isEmpty()
            ? Succession.NONE
            : new Succession(cluster.scheduler().getWallMillis(), heirs));
  }

  private long getPhaseNanos() {
    return cluster.getNowNanos() - phaseStartNanos;
  }
}
