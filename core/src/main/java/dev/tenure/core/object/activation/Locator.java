package dev.tenure.core.object.activation;

import dev.tenure.api.ObjectId;
import dev.tenure.core.bucket.BucketAvailability.Level;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.Priority;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.model.Member;
import dev.tenure.core.object.activation.Activation.Phase;
import dev.tenure.core.object.claim.ClaimedObject;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.object.claim.Ownership;
import dev.tenure.core.object.claim.ResidentObject;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.SlicedVisit;
import dev.tenure.core.session.endpoint.ObjectDirectory;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.wire.ErrorCode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ObjectDirectory} of one incarnation. It answers for a running object, and bounds the
 * requests that wait in a {@link Lookup} for any other.
 *
 * <p>Thread: the event loop.
 */
public final class Locator<R extends ResidentObject> implements ObjectDirectory<R> {
  /** For the node, like the lookups. */
  private static final int MAX_WAITER_COUNT = 200_000;

  private static final int MAX_LOOKUP_COUNT = 40_000;

  private final ActivationContext<R> context;
  private final Ownership<R> ownership;
  private final HostContext<R> host;
  private final BucketClient bucket;
  private final Map<ObjectId, Lookup<R>> lookups = new LinkedHashMap<>();
  private int waiterCount;
  private Cancellable readProbe = Cancellable.NONE;
  private long lastProbeNanos;

  public Locator(ActivationContext<R> context) {
    this.context = context;
    this.ownership = context.ownership();
    this.host = ownership.getHost();
    this.bucket = host.node().objectBucket();
    this.lastProbeNanos = host.scheduler().getMonotonicNanos();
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

  void locate(ObjectId objectId, Waiter waiter) {
    if (waiter.callback == null) {
      return;
    }
    R resident = findResident(objectId);
    if (resident != null) {
      waiter.answer(new Local<>(resident));
      return;
    }
    Lookup<R> lookup = lookups.get(objectId);
    if (ownership.isEnded()) {
      waiter.answer(new Failed<>(ErrorCode.UNAVAILABLE, "the node has lost its lease"));
    } else if (waiterCount >= host.node().getShardShare(MAX_WAITER_COUNT)
        || (lookup == null && lookups.size() >= host.node().getShardShare(MAX_LOOKUP_COUNT))) {
      host.recordEvent("activation_refused");
      waiter.answer(new Failed<>(ErrorCode.OVERLOADED, "too many requests wait for activation"));
    } else if (lookup != null) {
      waiter.joinLookup(lookup);
    } else {
      lookup = createLookup(objectId);
      waiter.joinLookup(lookup);
      lookup.start(null);
    }
  }

  @Override
  public void expedite(ObjectId objectId) {
    Lookup<R> lookup = lookups.get(objectId);
    if (lookup != null) {
      lookup.markUrgent();
    }
  }

  /**
   * Activates an object that its previous owner has just transferred to this node. Its clients
   * often arrive first, and their search for the owner is then replaced, which saves its reads.
   */
  public void adopt(ObjectId objectId, @Nullable StoredHead head) {
    Lookup<R> lookup = lookups.get(objectId);
    Activation<R> search = findActivation(objectId);
    if (ownership.findObject(objectId) != null) {
      return;
    } else if (lookup == null) {
      lookup = createLookup(objectId);
    } else if (search != null && search.tryCancel()) {
      host.recordEvent("search_replaced_by_handover");
    } else {
      return;
    }
    context.recentAnswers().remove(objectId);
    lookup.adopt(head);
  }

  /**
   * Sends requests to {@code target} while it activates the object, instead of claiming it back.
   */
  public void redirect(ObjectId objectId, Member target) {
    context.recentAnswers().put(objectId, new Remote<>(target, false));
  }

  public boolean hasClaimsInProgress() {
    return lookups.values().stream().anyMatch(lookup -> lookup.isInPhase(Phase.CLAIMING));
  }

  /** Whether this incarnation may start the object without reading its head again. */
  public boolean isAcquiring(ObjectId objectId, UUID askingProcessId) {
    Activation<R> activation = findActivation(objectId);
    return context.expectsTransfer(objectId)
        || (activation != null
            && (activation.getPhase() == Phase.CLAIMING
                || activation.getRivals().precedes(askingProcessId)));
  }

  /** See {@link Activation#recordDenial}. */
  public void reportLostHead(ObjectId objectId, UUID askingProcessId) {
    Activation<R> activation = findActivation(objectId);
    if (activation != null) {
      activation.recordDenial(askingProcessId);
    }
  }

  public int getLookupCount() {
    return lookups.size();
  }

  public void failLookups() {
    readProbe.cancel();
    SlicedVisit.forEach(
        host.scheduler(),
        new ArrayList<>(lookups.values()),
        lookup ->
            lookup.complete(new Failed<>(ErrorCode.UNAVAILABLE, "the node has lost its lease")));
  }

  void removeLookup(Lookup<R> lookup) {
    lookups.remove(lookup.id, lookup);
  }

  private Lookup<R> createLookup(ObjectId objectId) {
    var lookup = new Lookup<>(this, context, objectId);
    lookups.put(objectId, lookup);
    return lookup;
  }

  private @Nullable Activation<R> findActivation(ObjectId objectId) {
    Lookup<R> lookup = lookups.get(objectId);
    return lookup == null ? null : lookup.findActivation();
  }

  /**
   * Reads a key that every bucket has. The lookups' keys may be the only ones that fail, and the
   * only ones that the node reads, which would count as an outage.
   */
  void probeFailingReads() {
    long nowNanos = host.scheduler().getMonotonicNanos();
    if (nowNanos - lastProbeNanos >= Lookup.SEARCH_DELAY_NANOS
        && bucket.getAvailability().reads.getLevel(nowNanos).isAtLeast(Level.FAILING)
        && !bucket.getAvailability().writes.hasOutage()) {
      lastProbeNanos = nowNanos;
      readProbe.cancel();
      readProbe = bucket.withPriority(Priority.URGENT).get(ClusterIdentity.KEY, _ -> {});
    }
  }

  /** One request. */
  final class Waiter implements Cancellable {
    final Hints hints;

    /** Whether the current activation may have read the bucket before this request arrived. */
    boolean isLate;

    /** Null once it has run or is cancelled. */
    private @Nullable Consumer<Location<R>> callback;

    private @Nullable Lookup<R> lookup;
    private Cancellable timeout = Cancellable.NONE;

    private Waiter(Hints hints, Consumer<Location<R>> callback) {
      this.hints = hints;
      this.callback = callback;
    }

    private void joinLookup(Lookup<R> joined) {
      lookup = joined;
      waiterCount++;
      long timeoutNanos = host.config().locateTimeout().toNanos();
      timeout =
          host.scheduler().schedule(timeoutNanos, () -> answer(joined.createTimeoutFailure()));
      joined.addWaiter(this);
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
}
