package dev.tenure.core.object.activation;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.InvariantViolationException;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.model.Succession.HeirLog;
import dev.tenure.core.object.claim.ClaimedObject;
import dev.tenure.core.object.claim.HeadReplacer;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.object.claim.Ownership;
import dev.tenure.core.object.claim.ResidentObject;
import dev.tenure.core.object.claim.TrailingClaim;
import dev.tenure.core.object.directory.HeadSearch;
import dev.tenure.core.object.directory.ObjectDirectory.Failed;
import dev.tenure.core.object.directory.ObjectDirectory.Local;
import dev.tenure.core.object.directory.ObjectDirectory.Location;
import dev.tenure.core.object.directory.ObjectDirectory.Remote;
import dev.tenure.core.object.directory.RivalCreators;
import dev.tenure.core.object.directory.TailResolver;
import dev.tenure.core.object.residency.LoadMemory;
import dev.tenure.core.port.Cancellable;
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
import java.util.Objects;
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
 * One attempt to find an object's owner or to become it (R12).
 *
 * <p>The sequential bucket requests are the head's GET, the claim's CAS and the witness's CAS. The
 * state loads beside the last two, and in a failover already while the old owner's log is being
 * recovered.
 *
 * <p>Invariant: an incarnation has one activation per object at a time, and none while it holds the
 * object. A claim that succeeds ends in a resident object or in a release, unless its witness
 * refuses it.
 *
 * <p>Thread: the event loop.
 */
public final class Activation<R extends ResidentObject> {
  private static final Logger LOGGER = LoggerFactory.getLogger(Activation.class);

  private static final long REVOCATION_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * Prefetched states cannot be evicted, and a recovery may wait minutes for a disk. After this
   * time only those within a small quota are kept.
   */
  private static final long PREFETCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long TAKEOVER_POLL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** All objects of a log poll, which would delay its recovery on a congested bucket. */
  private static final int MAX_SKIPPED_POLL_COUNT = 6;

  interface Placer<R> {
    /** Returns a client whose priority follows that of the waiting requests. */
    BucketClient getBucket();

    boolean hasWaiters();

    /**
     * Whether the previous owner has transferred the object, which then starts without a request.
     */
    boolean isAdopted();

    /** Replaces this activation, which has cancelled itself, with a new one. */
    void restartActivation();

    /**
     * Like {@link #selectPlacement}, for an object whose owner is no member. It prefers the likely
     * heir (R22).
     */
    Optional<Location<R>> selectTakeoverPlacement(IncarnationId owner, int schemaVersion);

    /** Whether the object of {@code owner} probably goes to an heir on another node. */
    boolean hasOtherHeir(IncarnationId owner);

    /**
     * Returns the member of {@code owner} if the requests may go there without a read of its lease.
     * Their gateways check the lease of a member that does not answer.
     */
    @Nullable Member findTrustedMember(IncarnationId owner);

    /** Makes {@link #selectPlacement} keep the object if this node can host it. */
    void preferLocalNode();

    /** Whether a waiting request may create the object. */
    boolean mayCreate();

    /**
     * Decides where an unowned object goes. An empty result means this node.
     *
     * @param isPrefetched whether this node has started to load the state, and so keeps the object
     *     if it can, although load reports may have changed the target since
     */
    Optional<Location<R>> selectPlacement(
        int schemaVersion, long restoreBytes, boolean isPrefetched);
  }

  private final ActivationContext<R> context;
  private final Ownership<R> ownership;
  private final HostContext<R> host;
  private final HistoryStore store;
  private final HeadReplacer replacer;
  private final ObjectId id;
  private final ObjectKey key;
  private final Placer<R> placer;
  private final Consumer<Location<R>> callback;

  /** An earlier state of the object, which each load rolls forward if the history contains it. */
  private Pending<Optional<StateSnapshot>> baseState = new Pending<>();

  /** Null while the head is that of a handover. */
  private @Nullable HeadWitness witness;

  private final RivalCreators rivals;
  private final LoadMemory memory;
  private final ActivationQueue.Ticket ticket;
  private Cancellable revocationTimer = Cancellable.NONE;
  private Cancellable prefetchTimer = Cancellable.NONE;

  /** When the search for the head started; null if that head must not be inherited. */
  private @Nullable Long searchStartNanos;

  private int skippedPollCount;
  private boolean hasBaseState;
  private boolean isClaiming;
  private boolean isSearching = true;
  private boolean isCancelled;
  private boolean isReadingFirstHead;

  Activation(
      ActivationContext<R> context,
      ObjectId id,
      ObjectKey key,
      Placer<R> placer,
      LoadMemory memory,
      ActivationQueue.Ticket ticket,
      Consumer<Location<R>> callback) {
    this.memory = memory;
    memory.failOnUnreadableBlobs();
    this.ticket = ticket;
    this.context = context;
    this.ownership = context.ownership();
    this.host = ownership.getHost();
    HistoryStore prioritized = host.urgentStore().withBucket(placer.getBucket());
    memory.setStore(prioritized);
    this.store = prioritized.withHeadMemory(this::reserveHead);
    this.replacer = new HeadReplacer(host, store, key);
    this.rivals = new RivalCreators(ownership, context.ownerSearch(), id);
    this.id = id;
    this.key = key;
    this.placer = placer;
    this.callback = callback;
  }

  /** Starts with the head that a handover has supplied, if any. A stale one only fails its CAS. */
  void start(@Nullable StoredHead knownHead) {
    baseState.complete(Optional.empty());
    if (knownHead == null) {
      ticket.queueHeadRead(this::searchHeadIfNeeded);
    } else {
      route(knownHead);
    }
  }

  /** Whether a head may name this incarnation before the object is resident. */
  boolean isClaiming() {
    return isClaiming;
  }

  /** Whether it still waits for the head, or for the lease of an owner that may be alive. */
  boolean isSearching() {
    return isSearching;
  }

  /** Ends the attempt without a result if it is still searching, and so has written nothing. */
  boolean tryCancel() {
    isCancelled = isSearching;
    return isCancelled;
  }

  /** Whether it has left the queue, and has no answer from the bucket yet. */
  boolean isReadingFirstHead() {
    return isReadingFirstHead;
  }

  /** Ends an activation that {@link #isReadingFirstHead}, or that has not started to. */
  void abandon() {
    isCancelled = true;
    host.recordEvent("activation_abandoned");
    callback.accept(Locator.createFailure(ErrorCode.UNAVAILABLE, "no request waits for " + id));
  }

  /** See {@link RivalCreators#precedes}. */
  boolean precedesCreator(UUID processId) {
    return rivals.precedes(processId);
  }

  void recordDenial(UUID askingProcessId) {
    searchStartNanos = null;
    rivals.addRival(askingProcessId);
  }

  /** Clients that have left the queue retry on other nodes, each of which would read the head. */
  private void searchHeadIfNeeded() {
    if (placer.hasWaiters() || placer.isAdopted()) {
      isReadingFirstHead = true;
      searchHead();
    } else {
      abandon();
    }
  }

  private void searchHeadUnlessCancelled() {
    if (!isCancelled && !ownership.isEnded()) {
      searchHead();
    }
  }

  private void searchHead() {
    searchStartNanos = host.scheduler().getMonotonicNanos();
    new HeadSearch(
            context.ownerSearch(),
            store,
            id,
            key,
            () -> context.expectsTransfer(id),
            () -> isCancelled || ownership.isEnded(),
            this::handleSearch)
        .start(
            () -> {
              isReadingFirstHead = false;
              ticket.leaveLane();
            });
  }

  /** Only a search can be refused, because a later step may have a load or a claim in progress. */
  private void reserveHead(long byteCount, Consumer<Runnable> onGranted) {
    Runnable proceed = () -> onGranted.accept(() -> {});
    if (!isSearching || hasBaseState) {
      proceed.run();
      return;
    }
    ticket.leaveLane();
    memory.reserveHead(
        byteCount,
        proceed,
        error -> {
          if (!isCancelled && tryCancel()) {
            callback.accept(new Failed<>(error));
          }
        });
  }

  private void handleSearch(HeadSearch.Result result) {
    if (isCancelled) {
      return;
    }
    // A search can end while its reads or its questions continue.
    isCancelled = !(result instanceof HeadSearch.HeadFound);
    switch (result) {
      case HeadSearch.HeadFound(HeadStatus.Intact status) -> {
        witness = status.witness();
        route(status.stored());
      }
      case HeadSearch.OwnerFound(Member owner) -> reportOwner(owner);
      case HeadSearch.Refused(HostError error) -> {
        // The search may follow a failed claim. Its refusal must not be cached like a blob's.
        isSearching = true;
        callback.accept(new Failed<>(error));
      }
    }
  }

  /** Continues with a head that was read after the witness. */
  private void handleHead(HistoryResult<StoredHead> result) {
    if (isCancelled) {
      return;
    }
    if (result instanceof Success<StoredHead>(StoredHead stored)
        && stored.etag() != null
        && witness != null
        && !witness.isAheadOf(stored.head())) {
      route(stored);
    } else {
      searchHead();
    }
  }

  /** The head of a batch that is not committed is not claimed (R21). */
  private void route(StoredHead stored) {
    ticket.leaveLane();
    Consumer<HistoryResult<Optional<BatchRecord>>> onBatch =
        result -> {
          if (isCancelled || ownership.isEnded()) {
            return;
          }
          switch (result) {
            case Failure<Optional<BatchRecord>> failure -> reportFailure(failure);
            case Success<Optional<BatchRecord>>(var batch) when batch.isPresent() ->
                callback.accept(
                    Locator.createFailure(ErrorCode.UNAVAILABLE, batch.get().describeState()));
            case Success<Optional<BatchRecord>> _ -> routeCommitted(stored);
          }
        };
    host.batches().findUncommittedBatch(stored.head(), onBatch);
  }

  private void routeCommitted(StoredHead stored) {
    if (stored.head().id() == null && !placer.mayCreate()) {
      callback.accept(
          Locator.createFailure(ErrorCode.NOT_FOUND, "object " + id + " does not exist"));
      return;
    }
    IncarnationId owner = stored.head().owner();
    boolean isOwn = ownership.getLog().getIncarnation().equals(owner);
    Member trusted =
        owner == null || isOwn || !isSearching ? null : placer.findTrustedMember(owner);
    if (trusted != null) {
      reportOwner(trusted);
      return;
    }
    long inlineBytes = isOwn ? 0 : stored.head().manifest().inline().length();
    if (!ticket.getHeadShare().tryHold(owner, inlineBytes, this::searchHeadUnlessCancelled)) {
      host.recordEvent("head_dropped_for_memory");
      isSearching = owner != null && isMember(owner);
      return;
    }
    if (owner == null || isOwn) {
      Head head = stored.head();
      isSearching = false;
      if (owner != null) {
        IncomingMove move = takeIncomingMove();
        if (move != null && move.isTransferredBy(head)) {
          startTransferred(stored, move);
          return;
        }
        host.recordEvent("late_claim");
      }
      claim(
          stored,
          new History(key, head.manifest()),
          head.schemaVersion(),
          onHead -> onHead.accept(head.advance(head.manifest(), 0)));
      return;
    }
    boolean isMember = isMember(owner);
    if (!isMember
        && !hasBaseState
        && placer.selectTakeoverPlacement(owner, stored.head().schemaVersion()).orElse(null)
            instanceof Remote<R> target) {
      // The target prefetches during the recovery only if it gets the request now.
      callback.accept(target);
      return;
    }
    isSearching = isMember;
    var closed = new Pending<TailResolver.Result>();
    var isTakeover = new Pending<Boolean>();
    var isResolved = new Pending<Boolean>();
    isTakeover.await(_ -> watchDeletion(stored, isResolved));
    isTakeover.await(
        _ -> {
          if (!closed.isComplete() && !hasBaseState && !placer.hasOtherHeir(owner)) {
            boolean isLocal =
                ownership.getLoader().isLocal(new History(key, stored.head().manifest()));
            ticket.queuePrefetch(owner, isLocal, () -> prefetch(stored.head(), isLocal, closed));
          }
          closed.await(result -> ticket.queueTakeover(owner, () -> takeOver(stored, result)));
        });
    watchRevocation(owner, isMember ? REVOCATION_POLL_NANOS : 0, isTakeover);
    var local = new Member(ownership.getLog().getIncarnation(), host.cluster().getLocalPeer());
    new TailResolver(host.cluster(), key, stored.head())
        .resolveTail(
            local,
            result -> {
              isResolved.complete(true);
              revocationTimer.cancel();
              prefetchTimer.cancel();
              if (isCancelled) {
                return;
              }
              switch (result) {
                case TailResolver.Owned(Member member) -> reportOwner(member);
                case TailResolver.Inherited inherited when !inherited.heir().equals(local) ->
                    reportOwner(inherited.heir());
                case TailResolver.Inherited _, TailResolver.Closed _ -> {
                  isSearching = false;
                  closed.complete(result);
                  isTakeover.complete(true);
                }
              }
            });
  }

  private boolean isMember(IncarnationId incarnation) {
    return host.cluster().findMember(incarnation) != null;
  }

  /**
   * A slow read of a lease is no evidence of a failover. Loading a live owner's state for it would
   * slow the bucket further.
   */
  private void watchRevocation(IncarnationId owner, long delayNanos, Pending<Boolean> isTakeover) {
    Runnable check =
        () -> {
          if (isCancelled || ownership.isEnded()) {
            return;
          }
          if (isMember(owner)) {
            watchRevocation(owner, REVOCATION_POLL_NANOS, isTakeover);
          } else {
            isTakeover.complete(true);
          }
        };
    revocationTimer = host.scheduler().schedule(delayNanos, check);
  }

  /** Starts the epoch that the previous owner has claimed for this incarnation (R19). */
  private void startTransferred(StoredHead stored, IncomingMove move) {
    isClaiming = true;
    host.recordEvent("object_transferred");
    Pending<HistoryResult<StateSnapshot>> loaded =
        loadState(new History(key, stored.head().manifest()));
    replacer.confirmHead(
        stored.head(),
        move.getSenderEpoch(),
        move.getWitness(),
        () -> loaded.await(state -> finish(stored, state)),
        unconfirmed -> handleReplacement(unconfirmed, _ -> {}));
  }

  /** Ends the accepted offer of the object, if any, and keeps its state for the next load. */
  private @Nullable IncomingMove takeIncomingMove() {
    IncomingMove move = context.incomingMoves().get(id);
    StateSnapshot prepared = move == null ? null : move.findPreparedState();
    if (move != null && prepared != null && !hasBaseState) {
      memory.takeReservation(move.getMemory());
      baseState = new Pending<>();
      baseState.complete(Optional.of(prepared));
      hasBaseState = true;
    }
    context.incomingMoves().expire(id);
    return move;
  }

  private void reportOwner(Member owner) {
    if (owner.peer().processId().equals(host.cluster().getLocalPeer().processId())) {
      String message = "the previous incarnation of this node is not revoked yet";
      callback.accept(new Failed<>(HostError.of(ErrorCode.UNAVAILABLE, message)));
    } else {
      callback.accept(new Remote<>(owner, true));
    }
  }

  /** All objects of one log share the timeout, so later requests do not fill the memory again. */
  private void prefetch(Head head, boolean isLocal, Pending<TailResolver.Result> closed) {
    var history = new History(key, head.manifest());
    long remainingNanos = PREFETCH_TIMEOUT_NANOS - ticket.getLaneAgeNanos();
    if (remainingNanos <= 0
        || isCancelled
        || placer.hasOtherHeir(Objects.requireNonNull(head.owner()))
        || placer
            .selectPlacement(
                head.schemaVersion(), ownership.getLoader().estimateStateBytes(history), false)
            .isPresent()) {
      ticket.releaseSlot();
      return;
    }
    host.recordEvent("state_prefetched");
    prefetchTimer = host.scheduler().schedule(remainingNanos, () -> dropPrefetchedState(closed));
    replaceBaseState(onState -> ownership.getLoader().prefetchState(history, memory, onState))
        .await(
            _ -> {
              if (closed.isComplete() || isCancelled) {
                return;
              }
              if (isLocal
                  && host.images().findImagePosition(key) != null
                  && ticket.tryRetainPrefetch(memory.getReservation().getByteCount())) {
                // The next image is decoded during the recovery too.
                prefetchTimer.cancel();
                ticket.leaveLane();
              } else {
                ticket.releaseSlot();
              }
            });
  }

  private void dropPrefetchedState(Pending<TailResolver.Result> closed) {
    baseState.await(
        _ -> {
          if (!closed.isComplete()
              && !ticket.tryRetainPrefetch(memory.getReservation().getByteCount())) {
            host.recordEvent("prefetch_dropped");
            memory.getReservation().release();
            baseState = new Pending<>();
            baseState.complete(Optional.empty());
            hasBaseState = false;
          }
        });
  }

  private void takeOver(StoredHead stored, TailResolver.Result resolved) {
    isSearching = false;
    var isInheritable = new Pending<Boolean>();
    if (resolved instanceof TailResolver.Inherited inherited) {
      placer.preferLocalNode();
      // The floor may have passed a checkpoint or a release that followed an earlier read.
      if (searchStartNanos != null && searchStartNanos - inherited.revocationSeenNanos() < 0) {
        host.recordEvent("inherited_head_reread");
        searchHead();
        return;
      }
      checkInheritable(stored.head(), isInheritable::complete);
    }
    var takeover =
        new Takeover(
            host,
            store,
            key,
            stored.head(),
            resolved instanceof TailResolver.Closed closed ? closed.heirLog() : null);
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
            case Success<History>(History history)
                when resolved instanceof TailResolver.Inherited inherited ->
                isInheritable.await(
                    mayInherit ->
                        continueAsHeir(
                            stored, history, takeover, mayInherit ? inherited.heirLog() : null));
            case Success<History>(History history) -> claimWithTail(stored, history, takeover);
            case Failure<History> failure -> retryIfHeadChanged(stored, failure);
          }
        });
  }

  private void claimWithTail(StoredHead stored, History history, Takeover takeover) {
    int inlineBytes = host.config().history().claimInlineBytes();
    claim(
        stored,
        history,
        takeover.getSchemaVersion(),
        onHead -> takeover.prepareHead(inlineBytes, onHead));
  }

  /**
   * Checks that the witness confirms the epoch of {@code head}, and that its owner has sent no CAS
   * that ends it (R23).
   */
  private void checkInheritable(Head head, Consumer<Boolean> callback) {
    IncarnationId log = Objects.requireNonNull(head.owner());
    if (witness == null
        || !witness.confirmsOwner(head)
        || !context.inheritances().isAvailable(log, key)) {
      callback.accept(false);
      return;
    }
    host.cluster()
        .fetchTail(
            log,
            key.getStopKey(),
            new Position(head.epoch(), 0),
            0,
            page -> {
              if (!page.isLast()) {
                host.recordEvent("stop_record_found");
              }
              callback.accept(page.isLast());
            });
  }

  /**
   * Starts the object before its claim if possible (R22). No other node may replace the head, so an
   * heir that cannot host the object releases it.
   *
   * @param heirLog null if the object must be claimed first
   */
  private void continueAsHeir(
      StoredHead stored, History history, Takeover takeover, @Nullable HeirLog heirLog) {
    if (ownership.isEnded()) {
      return;
    }
    Runnable claimFirst =
        () -> {
          context.inheritances().markUsed(Objects.requireNonNull(stored.head().owner()), key);
          if (findOtherLocation(history, takeover.getSchemaVersion()).orElse(null)
              instanceof Remote<R> target) {
            releaseTo(target, stored, takeover);
          } else {
            claimWithTail(stored, history, takeover);
          }
        };
    takeIncomingMove();
    if (heirLog == null || findOtherLocation(history, takeover.getSchemaVersion()).isPresent()) {
      claimFirst.run();
      return;
    }
    takeover.prepareInheritance(
        stored,
        heirLog,
        prepared ->
            prepared.ifPresentOrElse(
                claim ->
                    loadState(history).await(loaded -> startInherited(claim, loaded, claimFirst)),
                claimFirst));
  }

  private void startInherited(
      TrailingClaim claim, HistoryResult<StateSnapshot> loaded, Runnable claimFirst) {
    if (ownership.isEnded()) {
      return;
    }
    Inheritances inheritances = context.inheritances();
    IncarnationId log = Objects.requireNonNull(claim.base().head().owner());
    Head head = claim.createHead();
    if (loaded instanceof Success<StateSnapshot>(StateSnapshot state)
        && searchStartNanos != null
        && replacer.findImageAheadOf(head) == null
        && inheritances.isAvailable(log, key)) {
      host.recordEvent("object_inherited");
      inheritances.markUsed(log, key);
      ClaimedObject<R> object = startObject(new StoredHead(head, null), state, claim);
      inheritances.addClaim(log, object::completeClaim);
      callback.accept(new Local<>(object.getResident()));
    } else {
      claimFirst.run();
    }
  }

  private void releaseTo(Remote<R> target, StoredHead stored, Takeover takeover) {
    replacer.replaceHead(
        stored,
        witness,
        onHead -> takeover.prepareHead(host.config().history().inlineBytes(), onHead),
        result ->
            handleReplacement(
                result,
                _ -> {
                  host.recordEvent("heir_released_object");
                  callback.accept(target);
                }));
  }

  private void handleReplacement(HeadReplacer.Result result, Consumer<StoredHead> onConfirmed) {
    switch (result) {
      case HeadReplacer.Confirmed(StoredHead written) -> onConfirmed.accept(written);
      case HeadReplacer.Replaced(HistoryResult<StoredHead> current) -> {
        host.recordEvent("claim_replaced");
        isClaiming = false;
        handleHead(current);
      }
      case HeadReplacer.Unconfirmed _ -> {
        isClaiming = false;
        searchHead();
      }
    }
  }

  /** A forced deletion does not wait for a recovery that a damaged segment blocks. */
  private void watchDeletion(StoredHead stored, Pending<Boolean> isResolved) {
    watchHead(
        isResolved,
        head -> head.claim().baseEpoch() >= stored.head().epoch(),
        _ -> {
          if (!isCancelled) {
            isCancelled = true;
            prefetchTimer.cancel();
            placer.restartActivation();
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
    Cancellable timer =
        host.scheduler()
            .schedule(
                TAKEOVER_POLL_NANOS,
                () -> {
                  if (placer.hasWaiters()
                      && (!store.getBucket().isCongested()
                          || ++skippedPollCount % MAX_SKIPPED_POLL_COUNT == 0)) {
                    store.readHead(key, onHead);
                  } else if (!ownership.isEnded()) {
                    watchHead(isDone, isReplacement, onReplaced);
                  }
                });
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

  private void claim(
      StoredHead stored, History history, int schemaVersion, Consumer<Consumer<Head>> prepareHead) {
    if (ownership.isEnded()) {
      return;
    }
    takeIncomingMove();
    Optional<Location<R>> elsewhere = findOtherLocation(history, schemaVersion);
    IncarnationId incarnation = ownership.getLog().getIncarnation();
    if (elsewhere.isPresent() && !incarnation.equals(stored.head().owner())) {
      callback.accept(elsewhere.get());
      return;
    }
    if (stored.head().owner() == null && ownership.getLoader().wasDamaged(key)) {
      // A claim and its release would change the head that a repair is about to replace (R18).
      loadState(history)
          .await(
              loaded -> {
                if (loaded instanceof Failure<StateSnapshot> failure) {
                  retryIfHeadChanged(stored, failure);
                } else {
                  claim(stored, history, schemaVersion, prepareHead);
                }
              });
      return;
    }
    if (stored.etag() == null && !rivals.isEmpty()) {
      rivals.askRivals(
          found -> {
            if (found.owner().isPresent()) {
              reportOwner(found.owner().get());
            } else if (found.silent().isPresent() || found.isDelayed()) {
              isSearching = true;
              searchHead();
            } else {
              claim(stored, history, schemaVersion, prepareHead);
            }
          });
      return;
    }
    isClaiming = true;
    Pending<HistoryResult<StateSnapshot>> loaded = loadState(history);
    Consumer<StoredHead> onClaimed =
        claimed -> {
          host.recordEvent(
              history.getLast().position().equals(stored.head().getLastPosition())
                  ? "object_claimed"
                  : "object_claimed_with_tail");
          loaded.await(state -> finish(claimed, state));
        };
    long firstEpoch = host.node().identity().firstEpoch();
    UnaryOperator<Head> startEpoch =
        head ->
            head.skipEpochsBelow(firstEpoch)
                .withNewEpoch(id, incarnation, host.scheduler().getWallMillis());
    endOwnEpoch(
        stored.head(),
        releaseFloor ->
            replacer.replaceHead(
                stored,
                witness,
                onHead -> prepareHead.accept(head -> onHead.accept(startEpoch.apply(head))),
                result -> {
                  releaseFloor.run();
                  handleReplacement(result, onClaimed);
                }));
  }

  /**
   * A head that names this incarnation may be a rollback, which only its pending witness shows
   * (R18), and its replacement needs a stop record (R23).
   *
   * @param onReady runs its argument once the CAS is resolved
   */
  private void endOwnEpoch(Head previous, Consumer<Runnable> onReady) {
    if (ownership.getLog().getIncarnation().equals(previous.owner())) {
      host.witnesses()
          .waitForWitness(key, () -> ownership.commitStopRecord(key, previous.epoch(), onReady));
    } else {
      onReady.accept(() -> {});
    }
  }

  /** Returns the answer if this node does not host the object. */
  private Optional<Location<R>> findOtherLocation(History history, int schemaVersion) {
    Failure<?> readFailure = ownership.getLoader().findReadFailure(key);
    return readFailure != null
        ? Optional.of(new Failed<>(readFailure.toError()))
        : placer.selectPlacement(
            schemaVersion,
            hasBaseState ? 0 : ownership.getLoader().estimateStateBytes(history),
            hasBaseState);
  }

  /** Loads the latest state of {@code history} from the previous load, and replaces that one. */
  private Pending<HistoryResult<StateSnapshot>> loadState(History history) {
    Pending<Optional<StateSnapshot>> previous = baseState;
    return replaceBaseState(
        onState ->
            previous.await(
                base ->
                    ownership.getLoader().loadState(history, base.orElse(null), memory, onState)));
  }

  private Pending<HistoryResult<StateSnapshot>> replaceBaseState(
      Consumer<Consumer<HistoryResult<ObjectState>>> load) {
    var loaded = new Pending<HistoryResult<StateSnapshot>>();
    var nextBase = new Pending<Optional<StateSnapshot>>();
    loaded.await(
        result ->
            nextBase.complete(
                result instanceof Success<StateSnapshot>(StateSnapshot state)
                    ? Optional.of(state)
                    : Optional.empty()));
    Consumer<HistoryResult<ObjectState>> onState =
        HistoryResult.<ObjectState, StateSnapshot>chain(
            loaded::complete, state -> loaded.complete(new Success<>(state.snapshot())));
    load.accept(onState);
    baseState = nextBase;
    hasBaseState = true;
    return loaded;
  }

  private void finish(StoredHead claimed, HistoryResult<StateSnapshot> loaded) {
    if (ownership.isEnded()) {
      return;
    }
    Head head = claimed.head();
    switch (loaded) {
      case Success<StateSnapshot>(StateSnapshot state) ->
          callback.accept(new Local<>(startObject(claimed, state, null).getResident()));
      case Failure<StateSnapshot> failure ->
          ownership.commitStopRecord(
              key,
              head.epoch(),
              releaseFloor ->
                  store.writeHead(
                      key,
                      claimed,
                      head.advance(head.manifest(), 0).withoutOwner(),
                      result -> {
                        if (result instanceof HistoryStore.Written(StoredHead released)) {
                          host.witnesses().recordHead(key, released.head(), releaseFloor);
                        } else {
                          releaseFloor.run();
                        }
                        reportFailure(failure);
                      }));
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
    var object = new ClaimedObject<>(ownership, id, key, claimed, new ObjectState(state), claim);
    object.start(memory.getReservation());
    return object;
  }

  private void reportFailure(Failure<?> failure) {
    if (failure.cause() == HistoryResult.Cause.NO_MEMORY) {
      host.recordEvent("activation_refused");
      callback.accept(new Failed<>(failure.toError()));
      return;
    }
    LOGGER.error("cannot activate object {}: {}", key, failure.message());
    if (failure.cause() == HistoryResult.Cause.UNREADABLE) {
      callback.accept(new Failed<>(failure.toError()));
      return;
    }
    host.recordEvent("activation_damaged");
    callback.accept(new Failed<>(HostError.of(ErrorCode.CORRUPT_DATA, failure.message())));
  }
}
