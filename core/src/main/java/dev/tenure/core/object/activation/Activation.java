package dev.tenure.core.object.activation;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.InvariantViolationException;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.model.Succession.HeirLog;
import dev.tenure.core.object.activation.ActivationPlanner.Plan;
import dev.tenure.core.object.claim.ClaimedObject;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.object.claim.Ownership;
import dev.tenure.core.object.claim.ResidentObject;
import dev.tenure.core.object.directory.HeadSearch;
import dev.tenure.core.object.directory.RivalCreators;
import dev.tenure.core.object.directory.TailResolver;
import dev.tenure.core.object.residency.LoadMemory;
import dev.tenure.core.object.residency.StateDraft;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.session.endpoint.ObjectDirectory.Failed;
import dev.tenure.core.session.endpoint.ObjectDirectory.Local;
import dev.tenure.core.session.endpoint.ObjectDirectory.Location;
import dev.tenure.core.session.endpoint.ObjectDirectory.Remote;
import dev.tenure.core.storage.head.HeadChange.Continuation;
import dev.tenure.core.storage.head.HeadChange.EpochClaim;
import dev.tenure.core.storage.head.HeadChange.OwnerUpdate;
import dev.tenure.core.storage.head.HeadCommitter;
import dev.tenure.core.storage.head.HeadResult;
import dev.tenure.core.storage.head.HeadResult.Committed;
import dev.tenure.core.storage.head.HeadResult.Replaced;
import dev.tenure.core.storage.head.HeadResult.Unconfirmed;
import dev.tenure.core.storage.head.OwnedHead;
import dev.tenure.core.storage.head.TrailingClaim;
import dev.tenure.core.storage.history.BatchRecord;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to find an object's owner or to become it (R12). It reads the head, and carries out
 * the {@link Plan} for it. The sequential bucket requests are the head's GET, the claim's CAS and
 * the witness's CAS. The state loads beside the last two.
 *
 * <p>Invariant: an incarnation has one activation per object at a time, and none while it holds the
 * object. A claim that succeeds ends in a resident object or in a release, unless its witness
 * refuses it.
 *
 * <p>Thread: the event loop.
 */
final class Activation<R extends ResidentObject> {
  private static final Logger LOGGER = LoggerFactory.getLogger(Activation.class);

  private static final long HEAD_POLL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** All objects of a log poll, which would delay its recovery on a congested bucket. */
  private static final int MAX_SKIPPED_POLL_COUNT = 6;

  enum Phase {
    /** It waits for its turn to read the head. */
    QUEUED,
    /** It has left the queue, and has no answer from the bucket yet. */
    READING,
    /** No witness confirms the head. It waits for the peers and the revoked logs (R18). */
    ASKING,
    /** It waits for the head again, or for the lease of an owner that may be alive. */
    SEARCHING,
    /** The object has no live owner. It waits for a recovery, a tail, a load or rival creators. */
    ACQUIRING,
    /** A head may name this incarnation. */
    CLAIMING,
    /** It has its result or is cancelled, and ignores what is still in progress. */
    ENDED;

    boolean canPrecede(Phase next) {
      return switch (next) {
        case QUEUED -> false;
        case READING -> this == QUEUED;
        case ASKING -> this == READING || this == SEARCHING;
        // Also after an acquisition that has found a new owner or a silent rival.
        case SEARCHING -> this != CLAIMING && this != ENDED;
        // Also after a claim that was replaced or not confirmed.
        case ACQUIRING -> this == SEARCHING || this == ACQUIRING || this == CLAIMING;
        case CLAIMING -> this == ACQUIRING;
        case ENDED -> this != ENDED;
      };
    }

    /** Whether no write is in progress, so that the activation can be cancelled. */
    boolean isSearching() {
      return this == QUEUED || this == READING || this == ASKING || this == SEARCHING;
    }
  }

  /** A head with the history that its replacement has, and the takeover that fetched the tail. */
  private record Candidate(StoredHead stored, History history, @Nullable Takeover takeover) {
    int getSchemaVersion() {
      return takeover == null ? stored.head().schemaVersion() : takeover.getSchemaVersion();
    }

    /** Uploads what the next head needs, and passes that head on, without an owner. */
    void prepareHead(int inlineBytes, Consumer<Head> callback) {
      if (takeover == null) {
        callback.accept(stored.head().advance(stored.head().manifest(), 0));
      } else {
        takeover.prepareHead(inlineBytes, callback);
      }
    }
  }

  private final Lookup<R> lookup;
  private final ActivationContext<R> context;
  private final Ownership<R> ownership;
  private final HostContext<R> host;
  private final ObjectId id;
  private final ObjectKey key;
  private final Member local;
  private final HistoryStore store;
  private final HeadCommitter committer;
  private final RivalCreators rivals;
  private final LoadMemory memory;
  private final StateDraft draft;
  private Phase phase = Phase.QUEUED;

  /** Null while the head is that of a handover. */
  private @Nullable HeadWitness witness;

  /** When the search for the head started; null if that head must not be inherited. */
  private @Nullable Long searchStartNanos;

  private List<Member> silentPeers = List.of();
  private int skippedPollCount;

  Activation(Lookup<R> lookup) {
    this.lookup = lookup;
    this.context = lookup.context;
    this.ownership = context.ownership();
    this.host = ownership.getHost();
    this.id = lookup.id;
    this.key = lookup.key;
    this.local = new Member(ownership.getLog().getIncarnation(), host.cluster().getLocalPeer());
    HistoryStore prioritized = host.urgentStore().withBucket(lookup.requests.getClient());
    this.store = prioritized.withHeadMemory(this::reserveHead);
    this.committer = new HeadCommitter(store, key);
    this.rivals = new RivalCreators(ownership, context.ownerSearch(), id);
    this.memory = new LoadMemory(host.node(), prioritized, id, MemoryPurpose.LOAD);
    memory.failOnUnreadableBlobs();
    this.draft = new StateDraft(ownership.getLoader(), memory);
  }

  /** Starts with the head that a handover has supplied, if any. A stale one only fails its CAS. */
  void start(@Nullable StoredHead knownHead) {
    if (knownHead == null) {
      lookup.ticket.queueHeadRead(this::searchHeadIfNeeded);
    } else {
      transitionTo(Phase.SEARCHING);
      checkBatch(knownHead);
    }
  }

  Phase getPhase() {
    return phase;
  }

  LoadMemory getMemory() {
    return memory;
  }

  /** Returns the peers whose answer the search for the head has long been waiting for. */
  List<Member> getSilentPeers() {
    return silentPeers;
  }

  RivalCreators getRivals() {
    return rivals;
  }

  /** Ends the attempt without a result, unless it may have a write in progress. */
  boolean tryCancel() {
    if (!phase.isSearching()) {
      return false;
    }
    transitionTo(Phase.ENDED);
    return true;
  }

  /** Ends an activation that waits for its first head, or for silent peers. */
  void abandon() {
    host.recordEvent("activation_abandoned");
    end(new Failed<>(ErrorCode.UNAVAILABLE, "no request waits for " + id));
  }

  /**
   * Another node or a command may act on this node's denial of the object, so no earlier read of
   * its head is inherited (R22), and a creation asks that process again (R18).
   */
  void recordDenial(UUID askingProcessId) {
    searchStartNanos = null;
    rivals.addRival(askingProcessId);
  }

  private void transitionTo(Phase next) {
    if (!phase.canPrecede(next)) {
      throw new InvariantViolationException(
          "illegal transition of an activation: id=%s, from=%s, to=%s".formatted(id, phase, next));
    }
    phase = next;
  }

  private boolean isCancelled() {
    return phase == Phase.ENDED || ownership.isEnded();
  }

  private void end(Location<R> location) {
    boolean wasSearching = phase.isSearching();
    transitionTo(Phase.ENDED);
    lookup.handleResult(location, wasSearching);
  }

  /** Clients that have left the queue retry on other nodes, each of which would read the head. */
  private void searchHeadIfNeeded() {
    if (lookup.isNeeded()) {
      transitionTo(Phase.READING);
      searchHead();
    } else {
      abandon();
    }
  }

  private void searchHead() {
    if (isCancelled()) {
      return;
    }
    searchStartNanos = host.scheduler().getMonotonicNanos();
    new HeadSearch(
            context.ownerSearch(),
            store,
            id,
            key,
            () -> context.expectsTransfer(id),
            this::isCancelled,
            this::handleSearch)
        .start(
            () -> {
              if (phase.isSearching()) {
                transitionTo(Phase.ASKING);
              }
              lookup.ticket.leaveLane();
            });
  }

  /** Only a search can be refused, because a later step may have a load or a claim in progress. */
  private void reserveHead(long byteCount, Consumer<Runnable> onGranted) {
    Runnable proceed = () -> onGranted.accept(() -> {});
    if (phase.isSearching() && !draft.isStarted()) {
      lookup.ticket.leaveLane();
      memory.reserveHead(
          byteCount,
          proceed,
          error -> {
            if (phase.isSearching()) {
              end(new Failed<>(error));
            }
          });
    } else if (phase != Phase.ENDED) {
      proceed.run();
    }
  }

  private void handleSearch(HeadSearch.Result result) {
    if (phase == Phase.ENDED) {
      return;
    }
    switch (result) {
      case HeadSearch.HeadFound(HeadStatus.Intact status) -> {
        witness = status.witness();
        silentPeers = List.of();
        if (phase == Phase.ASKING) {
          transitionTo(Phase.SEARCHING);
        }
        checkBatch(status.stored());
      }
      case HeadSearch.OwnerFound(Member owner) -> reportOwner(owner);
      case HeadSearch.Stalled stalled -> {
        silentPeers = stalled.silent();
        if (!lookup.isNeeded()) {
          abandon();
        } else {
          // A rival may have reached the silent peers, and created the object.
          (rivals.isEmpty() ? stalled.resume() : stalled.rereadAndResume()).run();
        }
      }
      case HeadSearch.Refused(HostError error) -> {
        // The search may follow a failed claim. Its refusal must not be cached like a blob's.
        transitionTo(Phase.SEARCHING);
        end(new Failed<>(error));
      }
    }
  }

  /** Continues with a head that was read after the witness. */
  private void handleHead(HistoryResult<StoredHead> result) {
    if (result instanceof Success<StoredHead>(StoredHead stored)
        && stored.etag() != null
        && witness != null
        && !witness.isAheadOf(stored.head())) {
      checkBatch(stored);
    } else {
      searchHead();
    }
  }

  /** The head of a batch that is not committed is not claimed (R21). */
  private void checkBatch(StoredHead stored) {
    lookup.ticket.leaveLane();
    Consumer<HistoryResult<Optional<BatchRecord>>> onBatch =
        result -> {
          if (isCancelled()) {
            return;
          }
          switch (result) {
            case Failure<Optional<BatchRecord>> failure -> reportFailure(failure);
            case Success<Optional<BatchRecord>>(var batch) when batch.isPresent() ->
                end(new Failed<>(ErrorCode.UNAVAILABLE, batch.get().describeState()));
            case Success<Optional<BatchRecord>> _ -> planHead(stored);
          }
        };
    host.batches().findUncommittedBatch(stored.head(), onBatch);
  }

  private void planHead(StoredHead stored) {
    IncarnationId owner = stored.head().owner();
    IncomingMove move = context.incomingMoves().get(id);
    Plan plan =
        ActivationPlanner.planHead(
            local.incarnation(),
            stored,
            lookup.mayCreate(),
            owner != null && phase.isSearching() ? lookup.placement.findTrustedMember(owner) : null,
            move == null ? IncomingMove.NOT_PREPARED : move.getSenderEpoch());
    if (plan instanceof Plan.Refuse || plan instanceof Plan.Redirect) {
      executePlan(plan, stored);
      return;
    }
    boolean isOwnerMember = owner != null && host.cluster().findMember(owner) != null;
    long inlineBytes =
        local.incarnation().equals(owner) ? 0 : stored.head().manifest().inline().length();
    boolean isHeld = lookup.ticket.getHeadShare().tryHold(owner, inlineBytes, this::searchHead);
    transitionTo(isOwnerMember && plan instanceof Plan.Resolve ? Phase.SEARCHING : Phase.ACQUIRING);
    if (isHeld) {
      executePlan(plan, stored);
    } else {
      host.recordEvent("head_dropped_for_memory");
    }
  }

  private Plan planSuccession(StoredHead stored, TailResolver.Result resolved) {
    return ActivationPlanner.planSuccession(
        local, stored.head(), resolved, witness, searchStartNanos);
  }

  private void executePlan(Plan plan, StoredHead stored) {
    var unchanged = new Candidate(stored, new History(key, stored.head().manifest()), null);
    switch (plan) {
      case Plan.Refuse _ ->
          end(new Failed<>(ErrorCode.NOT_FOUND, "object " + id + " does not exist"));
      case Plan.Redirect(Member owner) -> reportOwner(owner);
      case Plan.Create _ -> createObject(unchanged);
      case Plan.Claim _ -> claimObject(unchanged);
      case Plan.Reclaim _ -> {
        host.recordEvent("late_claim");
        claimObject(unchanged);
      }
      case Plan.Transfer _ -> startTransferred(unchanged, requireNonNull(takeIncomingMove()));
      case Plan.Resolve(IncarnationId owner) -> resolveOwner(stored, owner);
      case Plan.Takeover takeover -> fetchTail(stored, takeover.heirLog(), this::claimObject);
      case Plan.Inherit inherit -> inheritObject(stored, inherit);
      case Plan.Reread _ -> {
        host.recordEvent("inherited_head_reread");
        lookup.placement.preferLocalNode();
        searchHead();
      }
    }
  }

  private void resolveOwner(StoredHead stored, IncarnationId owner) {
    if (phase == Phase.ACQUIRING
        && !draft.isStarted()
        && lookup.placement.selectTakeoverLocation(owner, stored.head().schemaVersion())
            instanceof Remote<R> target) {
      // The target prefetches during the recovery only if it gets the request now.
      end(target);
      return;
    }
    new RecoveryWait(lookup, draft, stored.head(), () -> phase == Phase.ENDED)
        .start(
            local,
            isResolved -> watchDeletion(stored, isResolved),
            resolved -> {
              if (planSuccession(stored, resolved) instanceof Plan.Redirect(Member member)) {
                reportOwner(member);
                return;
              }
              transitionTo(Phase.ACQUIRING);
              // A denial during the wait for admission changes the plan.
              lookup.ticket.queueTakeover(
                  owner, () -> executePlan(planSuccession(stored, resolved), stored));
            });
  }

  private void fetchTail(
      StoredHead stored, @Nullable HeirLog heirLog, Consumer<Candidate> onFetched) {
    var takeover = new Takeover(host, store, key, stored.head(), heirLog);
    memory.replaceTail(takeover::close);
    var isFetched = new Pending<Boolean>();
    // A forced deletion replaces the head of an object whose tail cannot be read.
    watchHead(
        isFetched,
        head -> head.revision() > stored.head().revision(),
        current -> {
          memory.replaceTail(Cancellable.NONE);
          handleHead(new Success<>(current));
        });
    takeover.fetchTail(
        result -> {
          if (isFetched.isComplete()) {
            return;
          }
          isFetched.complete(true);
          switch (result) {
            case Success<History>(History history) ->
                onFetched.accept(new Candidate(stored, history, takeover));
            case Failure<History> failure -> retryIfHeadChanged(stored, failure);
          }
        });
  }

  /** A forced deletion does not wait for a recovery that a damaged segment blocks. */
  private void watchDeletion(StoredHead stored, Pending<Boolean> isResolved) {
    watchHead(
        isResolved,
        head -> head.claim().baseEpoch() >= stored.head().epoch(),
        _ -> {
          if (phase != Phase.ENDED) {
            transitionTo(Phase.ENDED);
            lookup.restart(null);
          }
        });
  }

  /**
   * Polls the head while requests wait, until {@code isDone} completes. A head that {@code
   * isReplacement} accepts completes it with false, and goes to {@code onReplaced}.
   */
  private void watchHead(
      Pending<Boolean> isDone, Predicate<Head> isReplacement, Consumer<StoredHead> onReplaced) {
    Consumer<HistoryResult<StoredHead>> onHead =
        result -> {
          if (isDone.isComplete()) {
            return;
          }
          if (result instanceof Success<StoredHead>(StoredHead current)
              && isReplacement.test(current.head())) {
            isDone.complete(false);
            onReplaced.accept(current);
          } else {
            watchHead(isDone, isReplacement, onReplaced);
          }
        };
    Runnable poll =
        () -> {
          if (lookup.hasWaiters()
              && (!store.getBucket().isCongested()
                  || ++skippedPollCount % MAX_SKIPPED_POLL_COUNT == 0)) {
            store.readHead(key, onHead);
          } else if (!ownership.isEnded()) {
            watchHead(isDone, isReplacement, onReplaced);
          }
        };
    Cancellable timer = host.scheduler().schedule(HEAD_POLL_NANOS, poll);
    isDone.await(_ -> timer.cancel());
  }

  private void retryIfHeadChanged(StoredHead stored, Failure<?> failure) {
    store.readHead(
        key,
        result -> {
          if (result instanceof Success<StoredHead>(StoredHead current)
              && current.head().revision() == stored.head().revision()) {
            reportFailure(failure);
          } else {
            host.recordEvent("stale_head_reread");
            handleHead(result);
          }
        });
  }

  /** Starts the object before its claim if possible (R22). */
  private void inheritObject(StoredHead stored, Plan.Inherit plan) {
    lookup.placement.preferLocalNode();
    var isInheritable = new Pending<Boolean>();
    if (plan.isConfirmed()) {
      context.inheritances().checkInheritable(key, stored.head(), isInheritable::complete);
    } else {
      isInheritable.complete(false);
    }
    fetchTail(
        stored,
        null,
        candidate ->
            isInheritable.await(
                mayInherit -> continueAsHeir(candidate, mayInherit ? plan.heirLog() : null)));
  }

  /** {@code heirLog} is null if the object must be claimed first. */
  private void continueAsHeir(Candidate candidate, @Nullable HeirLog heirLog) {
    if (ownership.isEnded()) {
      return;
    }
    takeIncomingMove();
    if (heirLog == null || findOtherLocation(candidate) != null) {
      claimAsHeir(candidate);
      return;
    }
    Consumer<TrailingClaim> load =
        claim ->
            draft
                .loadState(candidate.history())
                .await(loaded -> startInherited(candidate, claim, loaded));
    requireNonNull(candidate.takeover())
        .prepareInheritance(
            candidate.stored(),
            heirLog,
            prepared -> prepared.ifPresentOrElse(load, () -> claimAsHeir(candidate)));
  }

  private void startInherited(
      Candidate candidate, TrailingClaim claim, HistoryResult<StateSnapshot> loaded) {
    if (ownership.isEnded()) {
      return;
    }
    Inheritances inheritances = context.inheritances();
    IncarnationId log = requireNonNull(claim.base().head().owner());
    Head head = claim.createHead();
    if (loaded instanceof Success<StateSnapshot>(StateSnapshot state)
        && searchStartNanos != null
        && host.heads().findImageAheadOf(key, head) == null
        && inheritances.isAvailable(log, key)) {
      host.recordEvent("object_inherited");
      inheritances.markUsed(log, key);
      ClaimedObject<R> object = startObject(new StoredHead(head, null), state, claim);
      inheritances.addClaim(log, object::completeClaim);
      end(new Local<>(object.getResident()));
    } else {
      claimAsHeir(candidate);
    }
  }

  /** No other node may replace the head, so an heir that cannot host the object releases it. */
  private void claimAsHeir(Candidate candidate) {
    context.inheritances().markUsed(requireNonNull(candidate.stored().head().owner()), key);
    if (!(findOtherLocation(candidate) instanceof Remote<R> target)) {
      claimObject(candidate);
      return;
    }
    committer.commit(
        new Continuation(
            host.heads(),
            candidate.stored(),
            witness,
            onHead -> candidate.prepareHead(host.config().history().inlineBytes(), onHead)),
        result ->
            handleReplacement(
                result,
                _ -> {
                  host.recordEvent("heir_released_object");
                  end(target);
                }));
  }

  private void createObject(Candidate absent) {
    if (!tryPlaceLocally(absent)) {
      return;
    } else if (rivals.isEmpty()) {
      writeClaim(absent);
      return;
    }
    rivals.askRivals(
        found -> {
          if (found.owner().isPresent()) {
            reportOwner(found.owner().get());
          } else if (!found.silent().isEmpty() || found.isDelayed()) {
            transitionTo(Phase.SEARCHING);
            searchHead();
          } else {
            createObject(absent);
          }
        });
  }

  private void claimObject(Candidate candidate) {
    if (!tryPlaceLocally(candidate)) {
      return;
    } else if (candidate.stored().head().owner() != null
        || !ownership.getLoader().wasDamaged(key)) {
      writeClaim(candidate);
      return;
    }
    // A claim and its release would change the head that a repair is about to replace (R18).
    draft
        .loadState(candidate.history())
        .await(
            loaded -> {
              if (loaded instanceof Failure<StateSnapshot> failure) {
                retryIfHeadChanged(candidate.stored(), failure);
              } else {
                claimObject(candidate);
              }
            });
  }

  /** Returns whether this node hosts the object. Otherwise the activation has ended. */
  private boolean tryPlaceLocally(Candidate candidate) {
    if (ownership.isEnded()) {
      return false;
    }
    takeIncomingMove();
    Location<R> other = findOtherLocation(candidate);
    if (other == null || local.incarnation().equals(candidate.stored().head().owner())) {
      return true;
    }
    end(other);
    return false;
  }

  private @Nullable Location<R> findOtherLocation(Candidate candidate) {
    Failure<?> readFailure = ownership.getLoader().findReadFailure(key);
    return readFailure != null
        ? new Failed<>(readFailure.toError())
        : lookup.placement.selectOtherLocation(
            candidate.getSchemaVersion(),
            draft.isStarted() ? 0 : ownership.getLoader().estimateStateBytes(candidate.history()),
            draft.isStarted());
  }

  /** Ends the accepted offer of the object, if any, and keeps its state for the next load. */
  private @Nullable IncomingMove takeIncomingMove() {
    IncomingMove move = context.incomingMoves().get(id);
    StateSnapshot prepared = move == null ? null : move.findPreparedState();
    if (move != null && prepared != null && !draft.isStarted()) {
      draft.adoptState(prepared, move.getMemory());
    }
    context.incomingMoves().expire(id);
    return move;
  }

  /** Starts the epoch that the previous owner has claimed for this incarnation (R19). */
  private void startTransferred(Candidate transferred, IncomingMove move) {
    transitionTo(Phase.CLAIMING);
    host.recordEvent("object_transferred");
    StoredHead stored = transferred.stored();
    Pending<HistoryResult<StateSnapshot>> loaded = draft.loadState(transferred.history());
    committer.confirmHead(
        stored,
        move.getSenderEpoch(),
        move.getWitness(),
        result ->
            handleReplacement(result, _ -> loaded.await(state -> finishClaim(stored, state))));
  }

  private void writeClaim(Candidate candidate) {
    transitionTo(Phase.CLAIMING);
    StoredHead stored = candidate.stored();
    Pending<HistoryResult<StateSnapshot>> loaded = draft.loadState(candidate.history());
    boolean hasTail =
        !candidate.history().getLast().position().equals(stored.head().getLastPosition());
    Consumer<StoredHead> onClaimed =
        claimed -> {
          host.recordEvent(hasTail ? "object_claimed_with_tail" : "object_claimed");
          loaded.await(state -> finishClaim(claimed, state));
        };
    UnaryOperator<Head> startEpoch =
        head ->
            head.skipEpochsBelow(host.node().identity().firstEpoch())
                .withNewEpoch(id, local.incarnation(), host.scheduler().getWallMillis());
    int inlineBytes = host.config().history().claimInlineBytes();
    Consumer<Consumer<Head>> prepareHead =
        onHead -> candidate.prepareHead(inlineBytes, head -> onHead.accept(startEpoch.apply(head)));
    committer.commit(
        new EpochClaim(
            ownership.getOwnLog(), new Continuation(host.heads(), stored, witness, prepareHead)),
        result -> handleReplacement(result, onClaimed));
  }

  private void handleReplacement(HeadResult result, Consumer<StoredHead> onConfirmed) {
    switch (result) {
      case Committed(StoredHead written) -> onConfirmed.accept(written);
      case Replaced(HistoryResult<StoredHead> current) -> {
        host.recordEvent("claim_replaced");
        transitionTo(Phase.ACQUIRING);
        handleHead(current);
      }
      case Unconfirmed _ -> {
        transitionTo(Phase.ACQUIRING);
        searchHead();
      }
    }
  }

  private void finishClaim(StoredHead claimed, HistoryResult<StateSnapshot> loaded) {
    if (ownership.isEnded()) {
      return;
    }
    Head head = claimed.head();
    switch (loaded) {
      case Success<StateSnapshot>(StateSnapshot state) ->
          end(new Local<>(startObject(claimed, state, null).getResident()));
      case Failure<StateSnapshot> failure -> {
        var history = new History(key, head.manifest());
        var owned = new OwnedHead(ownership.getOwnLog(), key, claimed, () -> history);
        committer.commit(
            new OwnerUpdate(owned, head.advance(head.manifest(), 0).withoutOwner()),
            _ -> reportFailure(failure));
      }
    }
  }

  private ClaimedObject<R> startObject(
      StoredHead claimed, StateSnapshot state, @Nullable TrailingClaim claim) {
    Position last = claimed.head().getLastPosition();
    if (!state.getPosition().equals(last)) {
      throw new InvariantViolationException(
          "loaded state is not at the end of the history: id=%s, state=%s, head=%s"
              .formatted(id, state.getPosition(), last));
    }
    var object =
        new ClaimedObject<>(
            ownership, id, key, claimed, new ObjectState(state), memory.getReservation(), claim);
    object.start();
    return object;
  }

  private void reportOwner(Member owner) {
    String message = "the previous incarnation of this node is not revoked yet";
    end(
        owner.peer().processId().equals(local.peer().processId())
            ? new Failed<>(ErrorCode.UNAVAILABLE, message)
            : new Remote<>(owner, true));
  }

  private void reportFailure(Failure<?> failure) {
    if (failure.cause() == HistoryResult.Cause.NO_MEMORY) {
      host.recordEvent("activation_refused");
      end(new Failed<>(failure.toError()));
      return;
    }
    LOGGER.error("cannot activate object {}: {}", key, failure.message());
    if (failure.cause() == HistoryResult.Cause.UNREADABLE) {
      end(new Failed<>(failure.toError()));
      return;
    }
    host.recordEvent("activation_damaged");
    end(new Failed<>(ErrorCode.CORRUPT_DATA, failure.message()));
  }
}
