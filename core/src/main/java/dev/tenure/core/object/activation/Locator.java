package dev.tenure.core.object.activation;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.ObjectId;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.Priority;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.placement.HeirPredictor;
import dev.tenure.core.cluster.placement.Placement;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.claim.ClaimedObject;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.object.claim.Ownership;
import dev.tenure.core.object.claim.ResidentObject;
import dev.tenure.core.object.directory.ObjectDirectory;
import dev.tenure.core.object.residency.LoadMemory;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.ExpiringMap;
import dev.tenure.core.port.SlicedVisit;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link ObjectDirectory} of one incarnation. It queues the requests for an object that is
 * activating or being released, and decides whether an unowned object is claimed here.
 *
 * <p>Thread: the event loop.
 */
public final class Locator<R extends ResidentObject> implements ObjectDirectory<R> {
  private static final Logger LOGGER = LoggerFactory.getLogger(Locator.class);

  /** For the node, like the lookups. */
  private static final int MAX_WAITER_COUNT = 200_000;

  private static final int MAX_LOOKUP_COUNT = 40_000;

  /** From this hop on, a node claims what it can host, so that differing views cannot loop. */
  private static final int FINAL_HOP = 2;

  /** A request visits up to this many nodes in search of memory, and then waits for it. */
  private static final int FINAL_MEMORY_HOP = 5;

  public static final int MAX_HOP = 8;

  /** A lookup that an outage has interrupted waits for this long in all before it is refused. */
  private static final long OUTAGE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Far above the round trip in which a request that has timed out joins its lookup again. */
  private static final long REJOIN_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** An outage holds the attempts back sooner, so only keys that fail alone have this many. */
  private static final int BACKGROUND_RETRY_COUNT = 16;

  /** Prefetched states that outlast their timeout may hold this share of the memory limit. */
  private static final int RETAINED_PREFETCH_DIVISOR = 32;

  private final ActivationContext<R> context;
  private final Ownership<R> ownership;
  private final HostContext<R> host;
  private final BucketClient bucket;
  private final Map<ObjectId, Lookup> lookups = new LinkedHashMap<>();

  /** Recent answers that repeat: the error of a damaged history, or the target of a handover. */
  private final ExpiringMap<ObjectId, Location<R>> recentAnswers;

  /** The types whose refusal was logged recently. */
  private final ExpiringMap<String, Boolean> loggedSchemaRefusals;

  private final ExpiringMap<ObjectId, SchemaRefusal> schemaRefusals;

  private final ActivationQueue queue;
  private final LookupProgress progress;
  private int waiterCount;
  private Cancellable readProbe = Cancellable.NONE;
  private long lastProbeNanos;

  public Locator(ActivationContext<R> context) {
    this.context = context;
    this.ownership = context.ownership();
    this.host = ownership.getHost();
    this.bucket = host.node().objectBucket();
    this.queue =
        new ActivationQueue(
            host.scheduler(),
            host.node().memory().getBudget(),
            host.cluster().getLocalPeer().getShardCount(),
            host.config().memoryLimitBytes() / RETAINED_PREFETCH_DIVISOR,
            bucket::isCongested);
    this.progress = new LookupProgress(host.scheduler(), bucket, queue);
    this.lastProbeNanos = host.scheduler().getMonotonicNanos();
    this.schemaRefusals = new ExpiringMap<>(host.scheduler(), SchemaRefusal.LIFETIME);
    this.loggedSchemaRefusals = new ExpiringMap<>(host.scheduler(), Duration.ofSeconds(10));
    this.recentAnswers = new ExpiringMap<>(host.scheduler(), Duration.ofSeconds(1));
  }

  @Override
  public @Nullable R findResident(ObjectId objectId) {
    ClaimedObject<R> object = ownership.findObject(objectId);
    return object != null && object.isRunning() && !ownership.isEnded()
        ? object.getResident()
        : null;
  }

  @Override
  public Cancellable locate(ObjectId objectId, Hints hints, Consumer<Location<R>> callback) {
    var waiter = new Waiter(hints, callback);
    locate(objectId, waiter);
    return waiter.callback == null ? Cancellable.NONE : waiter;
  }

  private void locate(ObjectId objectId, Waiter waiter) {
    R resident = findResident(objectId);
    if (resident != null) {
      waiter.answer(new Local<>(resident));
      return;
    }
    Lookup lookup = lookups.get(objectId);
    if (ownership.isEnded()) {
      waiter.answer(createFailure(ErrorCode.UNAVAILABLE, "the node has lost its lease"));
    } else if (waiterCount >= host.node().getShardShare(MAX_WAITER_COUNT)
        || (lookup == null && lookups.size() >= host.node().getShardShare(MAX_LOOKUP_COUNT))) {
      host.recordEvent("activation_refused");
      waiter.answer(createFailure(ErrorCode.OVERLOADED, "too many requests wait for activation"));
    } else if (lookup != null) {
      lookup.addWaiter(waiter);
    } else {
      lookup = new Lookup(objectId);
      lookup.addWaiter(waiter);
      lookup.start(null);
    }
  }

  @Override
  public void expedite(ObjectId objectId) {
    Lookup lookup = lookups.get(objectId);
    if (lookup != null) {
      lookup.markUrgent();
    }
  }

  /**
   * Activates an object that its previous owner has just transferred to this node. Its clients
   * often arrive first, and their search for the owner is then replaced, which saves its reads.
   */
  public void adopt(ObjectId objectId, @Nullable StoredHead head) {
    Lookup lookup = lookups.get(objectId);
    if (ownership.findObject(objectId) != null || (lookup != null && !lookup.tryCancelSearch())) {
      return;
    }
    if (lookup == null) {
      lookup = new Lookup(objectId);
    }
    recentAnswers.remove(objectId);
    lookup.hints = new Hints(FINAL_HOP, List.of(), false);
    lookup.isAdopted = true;
    lookup.releaseResources();
    lookup.markUrgent();
    lookup.start(head);
  }

  /**
   * Sends requests to {@code target} while it activates the object, instead of claiming it back.
   */
  public void redirect(ObjectId objectId, Member target) {
    recentAnswers.put(objectId, new Remote<>(target, false));
  }

  public boolean hasClaimsInProgress() {
    return lookups.keySet().stream().anyMatch(this::isClaiming);
  }

  private boolean isClaiming(ObjectId objectId) {
    Lookup lookup = lookups.get(objectId);
    return lookup != null && lookup.activation != null && lookup.activation.isClaiming();
  }

  /** Whether this incarnation may start the object without reading its head again. */
  public boolean isAcquiring(ObjectId objectId, UUID askingProcessId) {
    Lookup lookup = lookups.get(objectId);
    return isClaiming(objectId)
        || context.expectsTransfer(objectId)
        || (lookup != null
            && lookup.activation != null
            && lookup.activation.precedesCreator(askingProcessId));
  }

  /**
   * Another node or a command may act on this node's denial of the object, so no earlier read of
   * its head is inherited (R22), and a creation asks that process again (R18).
   */
  public void reportLostHead(ObjectId objectId, UUID askingProcessId) {
    Lookup lookup = lookups.get(objectId);
    if (lookup != null && lookup.activation != null) {
      lookup.activation.recordDenial(askingProcessId);
    }
  }

  /** Whether lookups wait that may be for objects of {@code log}. */
  public boolean hasBacklog(IncarnationId log) {
    return queue.hasBacklog(log);
  }

  public int getLookupCount() {
    return lookups.size();
  }

  public List<SchemaRefusal> listSchemaRefusals() {
    return schemaRefusals.streamValues().toList();
  }

  public void failLookups() {
    readProbe.cancel();
    SlicedVisit.forEach(
        host.scheduler(),
        new ArrayList<>(lookups.values()),
        lookup ->
            lookup.complete(createFailure(ErrorCode.UNAVAILABLE, "the node has lost its lease")));
  }

  /**
   * Reads a key that every bucket has. The lookups' keys may be the only ones that fail, and the
   * only ones that the node reads, which would count as an outage.
   */
  private void probeFailingReads() {
    long nowNanos = host.scheduler().getMonotonicNanos();
    if (nowNanos - lastProbeNanos >= LookupProgress.SEARCH_DELAY_NANOS
        && bucket.getReadProgress().isFailing()
        && !bucket.getWriteProgress().isOutage()) {
      lastProbeNanos = nowNanos;
      readProbe.cancel();
      readProbe = bucket.withPriority(Priority.URGENT).get(ClusterIdentity.KEY, _ -> {});
    }
  }

  public static <R> Failed<R> createFailure(ErrorCode code, String message) {
    return new Failed<>(HostError.of(code, message));
  }

  private final class Waiter implements Cancellable {
    final Hints hints;

    /** Null once it has run or is cancelled. */
    @Nullable Consumer<Location<R>> callback;

    @Nullable Lookup lookup;
    Cancellable timeout = Cancellable.NONE;

    /** Whether the current activation may have read the bucket before this request arrived. */
    boolean isLate;

    Waiter(Hints hints, Consumer<Location<R>> callback) {
      this.hints = hints;
      this.callback = callback;
    }

    void leaveLookup() {
      if (lookup != null) {
        lookup.waiters.remove(this);
        lookup = null;
        waiterCount--;
        timeout.cancel();
        timeout = Cancellable.NONE;
      }
    }

    void answer(Location<R> location) {
      Consumer<Location<R>> pending = callback;
      cancel();
      if (pending != null) {
        pending.accept(location);
      }
    }

    @Override
    public void cancel() {
      leaveLookup();
      callback = null;
    }
  }

  /** The requests for one object that is not running here, and the work that answers them. */
  private final class Lookup implements Activation.Placer<R> {
    private final ObjectId id;
    private final ObjectKey key;
    private final HeirPredictor heirs;
    private final Set<Waiter> waiters = new LinkedHashSet<>();
    private final ActivationQueue.Ticket ticket = queue.createTicket();
    private final BucketClient.Task requests = new BucketClient.Task(bucket);
    private final long startNanos = host.scheduler().getMonotonicNanos();
    private Hints hints = Hints.NONE;
    private boolean hasNewSocket;
    private boolean isUrgent;
    private boolean isAdopted;

    /** Until then a request whose wait has timed out may still return. */
    private long rejoinDeadlineNanos = startNanos;

    private long lastArrivalNanos = startNanos;
    private LoadMemory memory;
    private @Nullable Activation<R> activation;
    private Cancellable searchTimer = Cancellable.NONE;

    Lookup(ObjectId id) {
      this.id = id;
      this.key = ObjectKey.of(id);
      this.heirs = host.placement().createHeirPredictor(id.type());
      this.memory = host.createLoadMemory(id, MemoryPurpose.LOAD);
      memory.setUrgent(false);
      lookups.put(id, this);
    }

    void addWaiter(Waiter waiter) {
      Hints waiterHints = waiter.hints;
      if (waiterHints.hopCount() >= hints.hopCount()) {
        hints = waiterHints;
      }
      hasNewSocket |= waiterHints.isNewSocket();
      lastArrivalNanos = host.scheduler().getMonotonicNanos();
      waiter.lookup = this;
      waiter.isLate = activation != null;
      waiters.add(waiter);
      waiterCount++;
      waiter.timeout =
          host.scheduler().schedule(host.config().locateTimeout().toNanos(), () -> expire(waiter));
      if (waiterHints.isUrgent()) {
        markUrgent();
      }
    }

    void markUrgent() {
      isUrgent = true;
      requests.setPriority(Priority.URGENT);
      memory.setUrgent(true);
      ticket.markUrgent();
    }

    void start(@Nullable StoredHead knownHead) {
      if (ownership.isEnded()) {
        return;
      }
      searchTimer.cancel();
      activation = null;
      ClaimedObject<R> stopping = ownership.findObject(id);
      if (stopping != null) {
        scheduleSearch();
        stopping.awaitEnding(_ -> start(null));
        return;
      }
      Location<R> answer = findAnswerWithoutHead();
      if (answer != null) {
        complete(answer);
        return;
      }
      if (knownHead == null && progress.isBucketUnusable()) {
        host.recordEvent("lookup_without_bucket");
        if (!context.ownerSearch().findOwner(id, this::completeOrRestart)) {
          complete(refuseInOutage());
        }
        return;
      }

      activation = new Activation<>(context, id, key, this, memory, ticket, this::handleActivation);
      scheduleSearch();
      activation.start(knownHead);
      if (progress.needsSearch(ticket)) {
        answerWithoutBucket();
      }
    }

    @Override
    public void restartActivation() {
      releaseResources();
      start(null);
    }

    /** Gives up the memory and the lane of a cancelled activation. */
    void releaseResources() {
      memory.close();
      memory = host.createLoadMemory(id, MemoryPurpose.LOAD);
      memory.setUrgent(isUrgent);
      ticket.release();
    }

    boolean tryCancelSearch() {
      if (activation == null || !activation.tryCancel()) {
        return false;
      }
      host.recordEvent("search_replaced_by_handover");
      searchTimer.cancel();
      return true;
    }

    boolean isStalled() {
      return host.scheduler().getMonotonicNanos() - startNanos >= OUTAGE_DELAY_NANOS;
    }

    private void scheduleSearch() {
      searchTimer =
          host.scheduler()
              .schedule(
                  LookupProgress.SEARCH_DELAY_NANOS,
                  () -> {
                    scheduleSearch();
                    if (progress.needsSearch(ticket)) {
                      answerWithoutBucket();
                    }
                    checkFailingHeadRead();
                    probeFailingReads();
                  });
    }

    /** The reads of a few keys that fail must not exclude those of all other objects. */
    private void checkFailingHeadRead() {
      long retryCount = requests.getClient().getRetryCount();
      if (activation == null || !activation.isReadingFirstHead()) {
        requests.setPriority(isUrgent ? Priority.URGENT : Priority.FOREGROUND);
        return;
      } else if (retryCount == 0 || ticket.getReadDelayNanos() < OUTAGE_DELAY_NANOS) {
        return;
      } else if (retryCount >= BACKGROUND_RETRY_COUNT) {
        requests.setPriority(Priority.BACKGROUND);
      }
      ticket.leaveLane();
      // A refused client returns, and a new lookup would take a slot again.
      long idleNanos = host.scheduler().getMonotonicNanos() - lastArrivalNanos;
      if (!hasWaiters() && !isAdopted && idleNanos >= host.config().locateTimeout().toNanos()) {
        requests.cancel();
        activation.abandon();
      }
    }

    /** The activation or the release continues after its waiters have an answer. */
    private void answerWithoutBucket() {
      Consumer<Optional<Member>> answer =
          owner -> {
            if (owner.isPresent()) {
              answerWaiters(new Remote<>(owner.get(), true));
            } else if (!waiters.isEmpty() && isStalled() && progress.isInOutage()) {
              answerWaiters(refuseInOutage());
            }
          };
      if (!waiters.isEmpty() && activation != null && activation.isSearching()) {
        var _ = context.ownerSearch().findOwner(id, answer);
      } else {
        answer.accept(Optional.empty());
      }
    }

    private void completeOrRestart(Optional<Member> owner) {
      if (owner.isPresent()) {
        complete(new Remote<>(owner.get(), true));
      } else if (progress.isInOutage()) {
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
              .withRetryAfterMillis(OUTAGE_RETRY_MILLIS));
    }

    private @Nullable Location<R> findAnswerWithoutHead() {
      Location<R> recent = recentAnswers.get(id);
      if (recent instanceof Remote<R>(Member target, boolean _)) {
        // A request that comes back has been to the target already.
        boolean isUseful = hints.hopCount() <= FINAL_HOP && !isUnreachable(target);
        return isUseful ? recent : null;
      }
      // Without the bucket, the placement target may have failed unnoticed, and could claim
      // nothing.
      if (recent != null || hints.hopCount() > 0 || progress.isInOutage()) {
        return recent;
      }
      Member heir = predictHeirFromHints();
      if (heir != null && !isUnreachable(heir)) {
        return host.placement().isOnLocalDisk(heir) ? null : new Remote<>(heir, false);
      }
      return selectPlacement(0, 0, false)
          .filter(location -> location instanceof Remote<R>)
          .orElse(null);
    }

    /** Only the heir has to read the head. */
    private @Nullable Member predictHeirFromHints() {
      if (hints.revokedTarget() != null) {
        return heirs.predictHeir(key, hints.revokedTarget());
      }
      return hints.isResuming() ? heirs.predictHeirOfUnknownOwner(key) : null;
    }

    @Override
    public @Nullable Member findTrustedMember(IncarnationId owner) {
      // Commands and wake-ups have no link whose monitor would notice a revocation.
      return hints.mayCreate()
              && hints.hopCount() < FINAL_HOP
              && !hints.unreachable().contains(owner)
          ? host.cluster().findMember(owner)
          : null;
    }

    @Override
    public Optional<Location<R>> selectTakeoverPlacement(IncarnationId owner, int schemaVersion) {
      Member heir = heirs.predictHeir(key, owner);
      if (heir == null) {
        return heirs.awaitsRestart(owner)
            ? Optional.empty()
            : selectPlacement(schemaVersion, 0, false);
      } else if (host.placement().isOnLocalDisk(heir)) {
        // Any other node would return the request, so an heir that cannot host it releases first.
        preferLocalNode();
        return Optional.empty();
      }
      return hints.hopCount() < FINAL_HOP && !isUnreachable(heir)
          ? Optional.of(new Remote<>(heir, false))
          : Optional.empty();
    }

    @Override
    public boolean hasOtherHeir(IncarnationId owner) {
      Member heir = heirs.predictHeir(key, owner);
      return heir == null ? heirs.awaitsRestart(owner) : !host.placement().isOnLocalDisk(heir);
    }

    @Override
    public BucketClient getBucket() {
      return requests.getClient();
    }

    @Override
    public void preferLocalNode() {
      hints =
          new Hints(Math.max(hints.hopCount(), FINAL_HOP), hints.unreachable(), hints.mayCreate());
    }

    @Override
    public boolean hasWaiters() {
      return !waiters.isEmpty() || host.scheduler().getMonotonicNanos() - rejoinDeadlineNanos < 0;
    }

    @Override
    public boolean isAdopted() {
      return isAdopted;
    }

    @Override
    public boolean mayCreate() {
      return waiters.stream().anyMatch(waiter -> waiter.hints.mayCreate());
    }

    @Override
    public Optional<Location<R>> selectPlacement(
        int schemaVersion, long restoreBytes, boolean isPrefetched) {
      int localVersion = host.factory().getSchemaVersions().getOrDefault(id.type(), -1);
      boolean canHost = localVersion >= schemaVersion && ownership.isAccepting();
      if (canHost
          && !isPrefetched
          && !(ownership.canAccept(restoreBytes) && ownership.hasBudgetFor(restoreBytes))) {
        return selectByMemory(schemaVersion, restoreBytes);
      }
      if (canHost && (isPrefetched || hints.hopCount() >= FINAL_HOP)) {
        return Optional.empty();
      }
      Placement placement = host.placement();
      if (canHost && hasNewSocket && !placement.isLocallySaturated()) {
        return Optional.empty();
      }
      Member target =
          placement.chooseTarget(
              key,
              id.type(),
              schemaVersion,
              member -> placement.isOnLocalDisk(member) ? !canHost : isUnreachable(member));
      if (canHost && (target == null || placement.isOnLocalDisk(target))) {
        return Optional.empty();
      }
      if (target != null && hints.hopCount() < MAX_HOP) {
        return Optional.of(new Remote<>(target, false));
      }
      return Optional.of(explainRefusal(localVersion, schemaVersion));
    }

    /** Every node on the way starts to evict, so a retry finds room wherever objects are idle. */
    private Optional<Location<R>> selectByMemory(int schemaVersion, long restoreBytes) {
      ownership.requestMemory(restoreBytes);
      Optional<Location<R>> next = findNextNode(schemaVersion);
      if (next.isPresent()) {
        return next;
      } else if (ownership.canAccept(restoreBytes)) {
        return Optional.empty();
      }
      host.recordEvent("activation_refused");
      return Optional.of(
          new Failed<>(
              host.node()
                  .memory()
                  .getBudget()
                  .createRefusal(
                      "no node has the memory to activate %s: it needs up to %d bytes, and this node uses %d of its limit of %d"
                          .formatted(
                              id,
                              restoreBytes,
                              ownership.getMemoryBytes(),
                              host.config().memoryLimitBytes()))));
    }

    /** Returns the node that a request in search of memory visits next, unless this is the last. */
    private Optional<Location<R>> findNextNode(int schemaVersion) {
      Member next =
          host.placement().chooseSuccessor(key, id.type(), schemaVersion, this::isUnreachable);
      // Before FINAL_HOP, a node that has room may have passed the request on.
      int lastHop = FINAL_HOP + host.cluster().getMembers().size() - 1;
      return next != null && hints.hopCount() < Math.min(FINAL_MEMORY_HOP, lastHop)
          ? Optional.of(new Remote<>(next, false))
          : Optional.empty();
    }

    private Failed<R> explainRefusal(int localVersion, int schemaVersion) {
      if (localVersion < 0) {
        return createFailure(ErrorCode.UNKNOWN_TYPE, "no node serves type " + id.type());
      }
      if (localVersion < schemaVersion) {
        reportSchemaRefusal(localVersion, schemaVersion);
        return createFailure(
            ErrorCode.UNAVAILABLE,
            "object %s has schema version %d, and no node runs code that is as new; this one has %d"
                .formatted(id, schemaVersion, localVersion));
      }
      return createFailure(ErrorCode.UNAVAILABLE, "no reachable node accepts objects");
    }

    private void reportSchemaRefusal(int localVersion, int schemaVersion) {
      host.recordEvent("schema_refused");
      if (schemaRefusals.get(id) != null
          || schemaRefusals.streamValues().count() < SchemaRefusal.MAX_COUNT) {
        schemaRefusals.put(id, new SchemaRefusal(id.toString(), schemaVersion));
      }
      if (loggedSchemaRefusals.get(id.type()) == null) {
        loggedSchemaRefusals.put(id.type(), true);
        LOGGER.error(
            "an object is refused, because no node runs its schema version: object={},"
                + " schemaVersion={}, localVersion={}",
            id,
            schemaVersion,
            localVersion);
      }
    }

    private boolean isUnreachable(Member member) {
      return hints.unreachable().contains(member.incarnation());
    }

    private void handleActivation(Location<R> location) {
      if (location instanceof Local<R>(R resident)) {
        host.factory()
            .recordActivation(resident, host.scheduler().getMonotonicNanos() - startNanos);
      }
      if (location instanceof Failed<R>(HostError error) && error.hasCode(ErrorCode.CORRUPT_DATA)) {
        if (!requireNonNull(activation).isSearching()) {
          recentAnswers.put(id, location);
        } else if (waiters.stream().anyMatch(waiter -> waiter.isLate)) {
          searchAgainForLateWaiters(location);
          return;
        }
      }
      // Heads are readable in an outage of writes, but a lost owner cannot be revoked.
      if (location instanceof Remote<R>(Member owner, boolean _)
          && isUnreachable(owner)
          && progress.isInOutage()) {
        complete(refuseInOutage());
        return;
      }

      // A state can be larger than its head shows. This node now knows, and passes requests on.
      boolean hasOutgrownNode =
          (memory.getExceededBytes() > 0 || memory.exceedsCapacity())
              && location instanceof Failed<R>(HostError error)
              && error.hasCode(ErrorCode.OVERLOADED);
      complete(hasOutgrownNode ? findNextNode(0).orElse(location) : location);
    }

    /** A repair or a forced deletion may have ended the damage before those requests were sent. */
    private void searchAgainForLateWaiters(Location<R> refusal) {
      List<Waiter> refused = waiters.stream().filter(waiter -> !waiter.isLate).toList();
      refused.forEach(Waiter::leaveLookup);
      waiters.forEach(waiter -> waiter.isLate = false);
      restartActivation();
      answerRemovedWaiters(refused, refusal);
    }

    void complete(Location<R> location) {
      lookups.remove(id, this);
      ticket.release();
      memory.close();
      searchTimer.cancel();
      answerWaiters(location);
    }

    private void answerWaiters(Location<R> location) {
      List<Waiter> answered = List.copyOf(waiters);
      answered.forEach(Waiter::leaveLookup);
      answerRemovedWaiters(answered, location);
    }

    private void answerRemovedWaiters(List<Waiter> answered, Location<R> location) {
      for (Waiter waiter : answered) {
        if (location instanceof Local<R> && waiter.callback != null) {
          // An earlier waiter may have stopped the object already.
          locate(id, waiter);
        } else {
          waiter.answer(location);
        }
      }
    }

    /** A request whose own search for the head is stuck may succeed on another route. */
    private void expire(Waiter waiter) {
      HostError error =
          HostError.of(
              ErrorCode.UNAVAILABLE,
              "object " + id + " waits for the bucket or for the recovery of its last owner");
      if (activation != null && (!activation.isSearching() || ticket.isWaiting())) {
        rejoinDeadlineNanos = host.scheduler().getMonotonicNanos() + REJOIN_NANOS;
        error = error.withRetryAfterMillis(PENDING_RETRY_MILLIS);
      }
      waiter.answer(new Failed<>(error));
    }
  }
}
