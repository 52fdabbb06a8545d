package dev.tenure.core.object.activation;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tenure.api.ObjectId;
import dev.tenure.core.bucket.BucketAvailability;
import dev.tenure.core.bucket.BucketAvailability.Level;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.Priority;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.activation.Activation.Phase;
import dev.tenure.core.object.claim.ClaimedObject;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.object.claim.ResidentObject;
import dev.tenure.core.object.directory.PlacementSelector;
import dev.tenure.core.object.residency.LoadMemory;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.session.endpoint.ObjectDirectory;
import dev.tenure.core.session.endpoint.ObjectDirectory.Failed;
import dev.tenure.core.session.endpoint.ObjectDirectory.Local;
import dev.tenure.core.session.endpoint.ObjectDirectory.Location;
import dev.tenure.core.session.endpoint.ObjectDirectory.Remote;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The requests for one object that is not running here. They wait for its release, if any, and then
 * share one {@link Activation}. While the bucket fails, the peers are asked instead.
 *
 * <p>Thread: the event loop.
 */
final class Lookup<R extends ResidentObject> {
  /** Far above the 99th percentile of a GET, so that peers are asked only if the bucket fails. */
  static final long SEARCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** The same while the bucket is congested, or while reads of other keys succeed. */
  private static final long BUSY_SEARCH_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A lookup that an outage has interrupted waits for this long in all before it is refused. */
  private static final long OUTAGE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Far above the round trip in which a request that has timed out joins its lookup again. */
  private static final long REJOIN_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** An outage holds the attempts back sooner, so only keys that fail alone have this many. */
  private static final int BACKGROUND_RETRY_COUNT = 16;

  final ActivationContext<R> context;
  final ObjectId id;
  final ObjectKey key;
  final PlacementSelector<R> placement;
  final ActivationQueue.Ticket ticket;

  /** Their priority follows that of the waiters. */
  final BucketClient.Task requests;

  final Set<Locator<R>.Waiter> waiters = new LinkedHashSet<>();
  private final Locator<R> locator;
  private final HostContext<R> host;
  private final BucketAvailability availability;
  private final long startNanos;
  private long lastArrivalNanos;

  /** Until then a request whose wait has timed out may still return. */
  private long rejoinDeadlineNanos;

  /** Whether the previous owner has transferred the object, which then starts without a request. */
  private boolean isAdopted;

  private @Nullable Activation<R> activation;
  private Cancellable searchTimer = Cancellable.NONE;

  Lookup(Locator<R> locator, ActivationContext<R> context, ObjectId id) {
    this.locator = locator;
    this.context = context;
    this.host = context.ownership().getHost();
    this.availability = host.node().objectBucket().getAvailability();
    this.id = id;
    this.key = ObjectKey.of(id);
    this.placement =
        new PlacementSelector<>(context.ownership(), context.schemaRefusals(), id, key);
    this.ticket = context.queue().createTicket();
    this.requests = new BucketClient.Task(host.node().objectBucket());
    this.startNanos = host.scheduler().getMonotonicNanos();
    this.lastArrivalNanos = startNanos;
    this.rejoinDeadlineNanos = startNanos;
  }

  void addWaiter(Locator<R>.Waiter waiter) {
    placement.addHints(waiter.hints);
    lastArrivalNanos = host.scheduler().getMonotonicNanos();
    waiter.isLate = activation != null;
    waiters.add(waiter);
    if (waiter.hints.isUrgent()) {
      markUrgent();
    }
  }

  void markUrgent() {
    requests.setPriority(Priority.URGENT);
    if (activation != null) {
      activation.getMemory().setUrgent(true);
    }
    ticket.markUrgent();
  }

  void start(@Nullable StoredHead knownHead) {
    if (context.ownership().isEnded()) {
      return;
    }
    searchTimer.cancel();
    activation = null;
    ClaimedObject<R> stopping = context.ownership().findObject(id);
    if (stopping != null) {
      scheduleSearch();
      stopping.awaitEnding(_ -> start(null));
      return;
    }
    Location<R> answer = findAnswerWithoutHead();
    if (answer != null) {
      complete(answer);
    } else if (knownHead == null && isBucketUnusable()) {
      host.recordEvent("lookup_without_bucket");
      if (!context.ownerSearch().findOwner(id, this::completeOrRestart)) {
        complete(refuseInOutage());
      }
    } else {
      activation = new Activation<>(this);
      activation.getMemory().setUrgent(ticket.isUrgent());
      scheduleSearch();
      activation.start(knownHead);
      answerIfStalled();
    }
  }

  /** Replaces an activation that has ended. */
  void restart(@Nullable StoredHead knownHead) {
    releaseResources();
    start(knownHead);
  }

  /** Starts with the head of a transfer. No activation may be running. */
  void adopt(@Nullable StoredHead head) {
    placement.acceptTransfer();
    isAdopted = true;
    releaseResources();
    markUrgent();
    start(head);
  }

  @Nullable Activation<R> findActivation() {
    return activation;
  }

  boolean isInPhase(Phase phase) {
    return activation != null && activation.getPhase() == phase;
  }

  boolean hasWaiters() {
    return !waiters.isEmpty() || host.scheduler().getMonotonicNanos() - rejoinDeadlineNanos < 0;
  }

  boolean isNeeded() {
    return hasWaiters() || isAdopted;
  }

  boolean mayCreate() {
    return waiters.stream().anyMatch(waiter -> waiter.hints.mayCreate());
  }

  /** A request whose own search for the head is stuck may succeed on another route. */
  Failed<R> createTimeoutFailure() {
    List<Member> silent = activation == null ? List.of() : activation.getSilentPeers();
    HostError error =
        HostError.of(
            ErrorCode.UNAVAILABLE,
            silent.isEmpty()
                ? "object %s waits for the bucket or for the recovery of its last owner"
                    .formatted(id)
                : "no witness confirms a head of %s, and node %s, which may run it, does not answer"
                    .formatted(id, silent.getFirst().peer().name()));
    // Another node would ask all peers again, and helps only if this one is cut off.
    boolean waitsForOthers =
        isInPhase(Phase.ASKING) && 2 * silent.size() < host.cluster().getMembers().size();
    if (activation == null
        || (activation.getPhase().isSearching() && !ticket.isWaiting() && !waitsForOthers)) {
      return new Failed<>(error);
    }
    rejoinDeadlineNanos = host.scheduler().getMonotonicNanos() + REJOIN_NANOS;
    return new Failed<>(error.withRetryAfterMillis(ObjectDirectory.PENDING_RETRY_MILLIS));
  }

  /** {@code wasSearching} is false if a failure concerns the object's history, and so repeats. */
  void handleResult(Location<R> location, boolean wasSearching) {
    LoadMemory memory = requireNonNull(activation).getMemory();
    switch (location) {
      case Local<R>(R resident) -> {
        host.factory()
            .recordActivation(resident, host.scheduler().getMonotonicNanos() - startNanos);
        complete(location);
      }
      // Heads are readable in an outage of writes, but a lost owner cannot be revoked.
      case Remote<R>(Member owner, boolean _) ->
          complete(placement.isUnreachable(owner) && isInOutage() ? refuseInOutage() : location);
      case Failed<R>(HostError error) when error.hasCode(ErrorCode.CORRUPT_DATA) ->
          handleDamage(location, wasSearching);
      // A state can be larger than its head shows. This node now knows, and passes requests on.
      case Failed<R>(HostError error)
          when error.hasCode(ErrorCode.OVERLOADED)
              && (memory.getExceededBytes() > 0 || memory.exceedsCapacity()) ->
          complete(requireNonNullElse(placement.findNextNode(0), location));
      case Failed<R> _ -> complete(location);
    }
  }

  void complete(Location<R> location) {
    locator.removeLookup(this);
    releaseResources();
    searchTimer.cancel();
    answerWaiters(location);
  }

  /** A repair or a forced deletion may have ended the damage before late requests were sent. */
  private void handleDamage(Location<R> refusal, boolean wasSearching) {
    if (!wasSearching) {
      context.recentAnswers().put(id, refusal);
    } else if (waiters.stream().anyMatch(waiter -> waiter.isLate)) {
      List<Locator<R>.Waiter> refused = waiters.stream().filter(waiter -> !waiter.isLate).toList();
      refused.forEach(waiter -> waiter.leaveLookup());
      waiters.forEach(waiter -> waiter.isLate = false);
      restart(null);
      refused.forEach(waiter -> waiter.answer(refusal));
      return;
    }
    complete(refusal);
  }

  private void releaseResources() {
    ticket.release();
    if (activation != null) {
      activation.getMemory().close();
    }
  }

  private @Nullable Location<R> findAnswerWithoutHead() {
    Location<R> recent = context.recentAnswers().get(id);
    if (recent instanceof Remote<R>(Member target, boolean _)) {
      return placement.mayFollowHandover(target) ? recent : null;
    }
    // Without the bucket, the placement target may have failed unnoticed, and could claim nothing.
    return recent != null || isInOutage() ? recent : placement.selectFirstHop();
  }

  private void scheduleSearch() {
    Runnable check =
        () -> {
          scheduleSearch();
          answerIfStalled();
          checkFailingHeadRead();
          locator.probeFailingReads();
        };
    searchTimer = host.scheduler().schedule(SEARCH_DELAY_NANOS, check);
  }

  /** The reads of a few keys that fail must not exclude those of all other objects. */
  private void checkFailingHeadRead() {
    long retryCount = requests.getClient().getRetryCount();
    if (!isInPhase(Phase.READING)) {
      requests.setPriority(ticket.isUrgent() ? Priority.URGENT : Priority.FOREGROUND);
      return;
    } else if (retryCount == 0 || ticket.getReadDelayNanos() < OUTAGE_DELAY_NANOS) {
      return;
    } else if (retryCount >= BACKGROUND_RETRY_COUNT) {
      requests.setPriority(Priority.BACKGROUND);
    }
    ticket.leaveLane();
    // A refused client returns, and a new lookup would take a slot again.
    long idleNanos = host.scheduler().getMonotonicNanos() - lastArrivalNanos;
    if (!isNeeded() && idleNanos >= host.config().locateTimeout().toNanos()) {
      requests.cancel();
      requireNonNull(activation).abandon();
    }
  }

  /** The activation or the release continues after its waiters have an answer. */
  private void answerIfStalled() {
    if (waiters.isEmpty() || !needsSearch()) {
      return;
    }
    Consumer<Optional<Member>> answer =
        owner -> {
          if (owner.isPresent()) {
            answerWaiters(new Remote<>(owner.get(), true));
          } else if (!waiters.isEmpty()
              && host.scheduler().getMonotonicNanos() - startNanos >= OUTAGE_DELAY_NANOS
              && isInOutage()) {
            answerWaiters(refuseInOutage());
          }
        };
    if (activation != null && activation.getPhase().isSearching()) {
      var _ = context.ownerSearch().findOwner(id, answer);
    } else {
      answer.accept(Optional.empty());
    }
  }

  /** A search calls every peer, so it must not follow from a bucket that is only busy. */
  private boolean needsSearch() {
    if (availability.reads.hasOutage() || isInOutage()) {
      return true;
    } else if (isInPhase(Phase.ASKING)) {
      return false;
    }
    long delayNanos = ticket.getReadDelayNanos();
    long stalledNanos =
        Math.min(
            delayNanos, availability.reads.getSilenceNanos(host.scheduler().getMonotonicNanos()));
    return host.node().objectBucket().isCongested()
        ? stalledNanos >= BUSY_SEARCH_DELAY_NANOS
        : stalledNanos >= SEARCH_DELAY_NANOS || delayNanos >= BUSY_SEARCH_DELAY_NANOS;
  }

  private boolean isInOutage() {
    return availability.hasConfirmedOutage(host.scheduler().getMonotonicNanos());
  }

  /**
   * New lookups would pile up until they exclude those of running objects. No regular read ends an
   * outage of reads, so a few lookups still try.
   */
  private boolean isBucketUnusable() {
    long nowNanos = host.scheduler().getMonotonicNanos();
    return availability.writes.getLevel(nowNanos) == Level.LONG_OUTAGE
        || (availability.reads.getLevel(nowNanos) == Level.LONG_OUTAGE
            && context.queue().hasWaitingHeadReads());
  }

  private void completeOrRestart(Optional<Member> owner) {
    if (owner.isPresent()) {
      complete(new Remote<>(owner.get(), true));
    } else if (isInOutage()) {
      complete(refuseInOutage());
    } else {
      start(null);
    }
  }

  private Location<R> refuseInOutage() {
    host.recordEvent("activation_refused_in_outage");
    return new Failed<>(
        HostError.of(
                ErrorCode.UNAVAILABLE,
                "object %s cannot be opened or moved until the bucket works again".formatted(id))
            .withRetryAfterMillis(ObjectDirectory.OUTAGE_RETRY_MILLIS));
  }

  private void answerWaiters(Location<R> location) {
    List<Locator<R>.Waiter> answered = List.copyOf(waiters);
    answered.forEach(waiter -> waiter.leaveLookup());
    for (Locator<R>.Waiter waiter : answered) {
      if (location instanceof Local<R>) {
        // An earlier waiter may have stopped the object already.
        locator.locate(id, waiter);
      } else {
        waiter.answer(location);
      }
    }
  }
}
