package dev.tenure.core.session.routing;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.ObjectDirectory;
import dev.tenure.core.session.endpoint.ObjectDirectory.Hints;
import dev.tenure.core.session.endpoint.ObjectEndpoint;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Outcome;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the owner for a session or an invocation: a resident object, the cached owner or the
 * directory's answer, and then the redirects from there. A search that takes too many hops or fails
 * temporarily starts again after a growing delay, so that differing views cannot cause a loop.
 *
 * <p>Invariant: at most one lookup, timer or attempt is outstanding.
 *
 * <p>Thread: the shard.
 */
abstract sealed class RoutedWork implements EndpointDirectory.Callback
    permits GatewaySession, RoutedInvocation {
  private static final int MAX_HOP_COUNT = 6;
  private static final long MIN_RETRY_DELAY_NANOS = 5_000_000;
  private static final int MAX_RETRY_DOUBLINGS = 7;

  final RoutingContext context;
  final ObjectId objectId;
  private final LinkTable links;
  private @Nullable ObjectKey objectKey;
  private Cancellable localLookup = Cancellable.NONE;

  /** The member that was last asked or named; null while the lookup is on this node. */
  private @Nullable Member target;

  /** The {@link #target} at the start of this search, if it is revoked. */
  private @Nullable IncarnationId revokedTarget;

  private int hopCount;
  private int retryCount;

  RoutedWork(
      RoutingContext context, LinkTable links, ObjectId objectId, @Nullable ObjectKey objectKey) {
    this.context = context;
    this.links = links;
    this.objectId = objectId;
    this.objectKey = objectKey;
  }

  abstract boolean isFinished();

  abstract void runLocally(ObjectEndpoint endpoint);

  /** Sends the work over {@code link}, whose owner is responding. */
  abstract void forward(OutboundLink link);

  /** Ends the work with {@code error}, without another attempt. */
  abstract void fail(HostError error);

  /** Whether a client waits for an answer. */
  boolean isUrgent() {
    return true;
  }

  /** Whether this node should activate the object if it has no owner. */
  boolean prefersLocalOwner() {
    return false;
  }

  /** Whether the client has been connected to the object before it came to this node. */
  boolean isResuming() {
    return false;
  }

  /** Whether the work waits, instead of being refused, while its object needs a failing bucket. */
  boolean waitsOutOutage() {
    return false;
  }

  /** Whether a retryable lookup failure is retried here instead of by the client. */
  boolean isRetriedHere(HostError error) {
    return error.isRetryable() && !error.hasCode(ErrorCode.QUARANTINED);
  }

  /**
   * Returns the object's shard on a node with {@code shardCount}. The id is hashed at most once.
   */
  final int getShardIndex(int shardCount) {
    if (objectKey == null && shardCount > 1) {
      objectKey = ObjectKey.of(objectId);
    }
    return objectKey == null ? 0 : objectKey.getShardIndex(shardCount);
  }

  /** Returns the directory of the shard that runs the object when this node owns it. */
  final EndpointDirectory getHomeDirectory() {
    List<EndpointDirectory> directories = context.getShardDirectories();
    return directories.get(getShardIndex(directories.size()));
  }

  final void findOwner() {
    if (!isFinished() && context.cluster.isWithdrawn()) {
      fail(context.reportWithdrawal());
    }
    if (isFinished()) {
      return;
    }
    ObjectEndpoint resident = context.directory.findResident(objectId);
    if (resident != null) {
      runLocally(resident);
      return;
    }
    revokedTarget = isTargetRevoked() ? requireNonNull(target).incarnation() : null;
    Member cachedOwner = context.owners.findOwner(objectId);
    if (cachedOwner == null) {
      hopCount = 0;
      locateOnThisNode();
    } else {
      hopCount = 1;
      submitTo(cachedOwner);
    }
  }

  private boolean isTargetRevoked() {
    return target != null && context.owners.isRevoked(target);
  }

  private void submitTo(Member member) {
    target = member;
    links.submit(member, this);
  }

  private void locateOnThisNode() {
    target = null;
    Cancellable started = getHomeDirectory().locate(objectId, getHints(), this);
    // An answer inside that call may have started a later lookup.
    if (!started.equals(Cancellable.NONE)) {
      localLookup = started;
    }
  }

  final boolean hasLocalLookup() {
    return !localLookup.equals(Cancellable.NONE);
  }

  /** Removes finished work from the lookup on this node, if it waits for one. */
  final void cancelLocalLookup() {
    localLookup.cancel();
  }

  /** Asks the same node again, whose lookup has kept its position and its progress. */
  private void rejoinLookup() {
    if (isFinished() || context.cluster.isWithdrawn() || isTargetRevoked()) {
      findOwner();
    } else if (target == null) {
      locateOnThisNode();
    } else {
      submitTo(target);
    }
  }

  final Hints getHints() {
    boolean isWakeUp =
        this instanceof RoutedInvocation routed
            && routed.getInvocation() instanceof Invocation.Call call
            && call.operation().equals(Invocation.Call.WAKE_UP_OPERATION);
    // A node that has missed the revocation reads the lease of an unreachable owner.
    List<IncarnationId> unreachable =
        revokedTarget == null
            ? links.getUnreachable()
            : Stream.concat(links.getUnreachable().stream(), Stream.of(revokedTarget)).toList();
    boolean isNewSocket = hopCount == 0 && prefersLocalOwner();
    return new Hints(
        hopCount,
        unreachable,
        !isWakeUp,
        isNewSocket,
        isUrgent(),
        isNewSocket && isResuming(),
        revokedTarget);
  }

  @Override
  public final void handleLocal(ObjectEndpoint endpoint) {
    localLookup = Cancellable.NONE;
    context.owners.removeOwner(objectId);
    if (!isFinished()) {
      runLocally(endpoint);
    }
  }

  @Override
  public final void handleRedirect(Member member) {
    localLookup = Cancellable.NONE;
    if (isFinished()) {
      return;
    }
    hopCount++;
    if (hopCount > MAX_HOP_COUNT || context.owners.isRevoked(member)) {
      context.events.recordEvent("routing_redirect_rejected");
      target = member;
      retry();
    } else if (context.isLocal(member)) {
      locateOnThisNode();
    } else {
      context.owners.putOwner(objectId, member);
      submitTo(member);
    }
  }

  @Override
  public void handleLookupFailure(HostError error) {
    localLookup = Cancellable.NONE;
    long retryMillis = error.hasCode(ErrorCode.UNAVAILABLE) ? error.retryAfterMillis() : 0;
    boolean isOutage = retryMillis == ObjectDirectory.OUTAGE_RETRY_MILLIS;
    if (retryMillis == ObjectDirectory.PENDING_RETRY_MILLIS) {
      context.scheduler.defer(this::rejoinLookup);
    } else if (isOutage && waitsOutOutage()) {
      context.owners.removeOwner(objectId);
      long delayNanos = TimeUnit.MILLISECONDS.toNanos(error.retryAfterMillis());
      context.scheduler.schedule(
          context.random.nextLong(delayNanos / 2, delayNanos), this::findOwner);
    } else if (!isOutage && isRetriedHere(error)) {
      retry();
    } else if (!isFinished()) {
      fail(error.withOutcome(Outcome.REFUSED));
    }
  }

  /** Searches again, and never inside this call. Only the first retry has no delay. */
  final void retry() {
    context.owners.removeOwner(objectId);
    if (retryCount == 0) {
      context.scheduler.defer(this::findOwner);
    } else {
      long delayNanos = MIN_RETRY_DELAY_NANOS << Math.min(retryCount - 1, MAX_RETRY_DOUBLINGS);
      context.scheduler.schedule(
          context.random.nextLong(delayNanos / 2, delayNanos), this::findOwner);
    }
    retryCount++;
  }

  final void resetRetryDelay() {
    retryCount = 0;
  }
}
