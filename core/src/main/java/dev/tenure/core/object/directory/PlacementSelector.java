package dev.tenure.core.object.directory;

import dev.tenure.api.ObjectId;
import dev.tenure.core.cluster.placement.HeirPredictor;
import dev.tenure.core.cluster.placement.Placement;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.object.claim.Ownership;
import dev.tenure.core.object.claim.ResidentObject;
import dev.tenure.core.session.endpoint.ObjectDirectory.Failed;
import dev.tenure.core.session.endpoint.ObjectDirectory.Hints;
import dev.tenure.core.session.endpoint.ObjectDirectory.Location;
import dev.tenure.core.session.endpoint.ObjectDirectory.Remote;
import dev.tenure.wire.ErrorCode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the node for one object without a live owner, from the hints of its waiting requests. A
 * result of null means this node.
 *
 * <p>Thread: the event loop.
 */
public final class PlacementSelector<R extends ResidentObject> {
  public static final int MAX_HOP = 8;

  /** From this hop on, a node claims what it can host, so that differing views cannot loop. */
  private static final int FINAL_HOP = 2;

  /** A request visits up to this many nodes in search of memory, and then waits for it. */
  private static final int FINAL_MEMORY_HOP = 5;

  private final Ownership<R> ownership;
  private final HostContext<R> host;
  private final Placement placement;
  private final SchemaRefusals schemaRefusals;
  private final ObjectId id;
  private final ObjectKey key;
  private final HeirPredictor heirs;

  /** Those of the request with the most hops. */
  private Hints hints = Hints.NONE;

  private boolean hasNewSocket;

  public PlacementSelector(
      Ownership<R> ownership, SchemaRefusals schemaRefusals, ObjectId id, ObjectKey key) {
    this.ownership = ownership;
    this.host = ownership.getHost();
    this.placement = host.placement();
    this.schemaRefusals = schemaRefusals;
    this.id = id;
    this.key = key;
    this.heirs = placement.createHeirPredictor(id.type());
  }

  public void addHints(Hints added) {
    if (added.hopCount() >= hints.hopCount()) {
      hints = added;
    }
    hasNewSocket |= added.isNewSocket();
  }

  /** Keeps the object on this node if that can host it. */
  public void preferLocalNode() {
    hints =
        new Hints(Math.max(hints.hopCount(), FINAL_HOP), hints.unreachable(), hints.mayCreate());
  }

  /** Replaces the requests' hints, because the previous owner has selected this node. */
  public void acceptTransfer() {
    hints = new Hints(FINAL_HOP, List.of(), false);
  }

  public boolean isUnreachable(Member member) {
    return hints.unreachable().contains(member.incarnation());
  }

  /** Whether the requests may go to the target of a handover. One that returns has been there. */
  public boolean mayFollowHandover(Member target) {
    return hints.hopCount() <= FINAL_HOP && !isUnreachable(target);
  }

  /** Returns where a gateway sends its requests, so that only that node reads the head. */
  public @Nullable Location<R> selectFirstHop() {
    if (hints.hopCount() > 0) {
      return null;
    }
    Member heir = null;
    if (hints.revokedTarget() != null) {
      heir = heirs.predictHeir(key, hints.revokedTarget());
    } else if (hints.isResuming()) {
      heir = heirs.predictHeirOfUnknownOwner(key);
    }
    if (heir != null && !isUnreachable(heir)) {
      return placement.isOnLocalDisk(heir) ? null : new Remote<>(heir, false);
    }
    return selectOtherLocation(0, 0, false) instanceof Remote<R> target ? target : null;
  }

  /**
   * Returns the member of {@code owner} if the requests may go there without a read of its lease.
   * Their gateways check the lease of a member that does not answer.
   */
  public @Nullable Member findTrustedMember(IncarnationId owner) {
    // Commands and wake-ups have no link whose monitor would notice a revocation.
    return hints.mayCreate() && hints.hopCount() < FINAL_HOP && !hints.unreachable().contains(owner)
        ? host.cluster().findMember(owner)
        : null;
  }

  /** Selects for an object whose {@code owner} is no member, and prefers the likely heir (R22). */
  public @Nullable Location<R> selectTakeoverLocation(IncarnationId owner, int schemaVersion) {
    Member heir = heirs.predictHeir(key, owner);
    if (heir == null) {
      return heirs.awaitsRestart(owner) ? null : selectOtherLocation(schemaVersion, 0, false);
    } else if (placement.isOnLocalDisk(heir)) {
      // Any other node would return the request, so an heir that cannot host it releases first.
      preferLocalNode();
      return null;
    }
    return hints.hopCount() < FINAL_HOP && !isUnreachable(heir) ? new Remote<>(heir, false) : null;
  }

  /** Whether the object of {@code owner} probably goes to an heir on another node. */
  public boolean hasOtherHeir(IncarnationId owner) {
    Member heir = heirs.predictHeir(key, owner);
    return heir == null ? heirs.awaitsRestart(owner) : !placement.isOnLocalDisk(heir);
  }

  /**
   * Selects for an unowned object.
   *
   * @param isPrefetched whether this node has started to load the state, and so keeps the object if
   *     it can, although load reports may have changed the target since
   */
  public @Nullable Location<R> selectOtherLocation(
      int schemaVersion, long restoreBytes, boolean isPrefetched) {
    int localVersion = host.factory().getSchemaVersions().getOrDefault(id.type(), -1);
    boolean canHost = localVersion >= schemaVersion && ownership.isAccepting();
    if (canHost) {
      if (!isPrefetched
          && !(ownership.canAccept(restoreBytes) && ownership.hasBudgetFor(restoreBytes))) {
        return selectByMemory(schemaVersion, restoreBytes);
      } else if (isPrefetched
          || hints.hopCount() >= FINAL_HOP
          || (hasNewSocket && !placement.isLocallySaturated())) {
        return null;
      }
    }
    Member target =
        placement.chooseTarget(
            key,
            id.type(),
            schemaVersion,
            member -> placement.isOnLocalDisk(member) ? !canHost : isUnreachable(member));
    if (canHost && (target == null || placement.isOnLocalDisk(target))) {
      return null;
    }
    return target != null && hints.hopCount() < MAX_HOP
        ? new Remote<>(target, false)
        : explainRefusal(localVersion, schemaVersion);
  }

  /** Returns the node that a request in search of memory visits next, unless this is the last. */
  public @Nullable Location<R> findNextNode(int schemaVersion) {
    Member next = placement.chooseSuccessor(key, id.type(), schemaVersion, this::isUnreachable);
    // Before FINAL_HOP, a node that has room may have passed the request on.
    int lastHop = FINAL_HOP + host.cluster().getMembers().size() - 1;
    return next != null && hints.hopCount() < Math.min(FINAL_MEMORY_HOP, lastHop)
        ? new Remote<>(next, false)
        : null;
  }

  /** Every node on the way starts to evict, so a retry finds room wherever objects are idle. */
  private @Nullable Location<R> selectByMemory(int schemaVersion, long restoreBytes) {
    ownership.requestMemory(restoreBytes);
    Location<R> next = findNextNode(schemaVersion);
    if (next != null || ownership.canAccept(restoreBytes)) {
      return next;
    }
    host.recordEvent("activation_refused");
    String message =
        "no node has the memory to activate %s: it needs up to %d bytes, and this node uses %d of its limit of %d"
            .formatted(
                id, restoreBytes, ownership.getMemoryBytes(), host.config().memoryLimitBytes());
    return new Failed<>(host.node().memory().getBudget().createRefusal(message));
  }

  private Failed<R> explainRefusal(int localVersion, int schemaVersion) {
    if (localVersion < 0) {
      return new Failed<>(ErrorCode.UNKNOWN_TYPE, "no node serves type " + id.type());
    } else if (localVersion >= schemaVersion) {
      return new Failed<>(ErrorCode.UNAVAILABLE, "no reachable node accepts objects");
    }
    host.recordEvent("schema_refused");
    schemaRefusals.addRefusal(id, schemaVersion, localVersion);
    return new Failed<>(
        ErrorCode.UNAVAILABLE,
        "object %s has schema version %d, and no node runs code that is as new; this one has %d"
            .formatted(id, schemaVersion, localVersion));
  }
}
