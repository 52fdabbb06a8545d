package dev.tenure.core.object.turn;

import dev.tenure.api.Position;
import dev.tenure.core.model.Sha256;
import dev.tenure.core.session.SavedConnection;
import dev.tenure.core.session.Session;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a socket from resuming with a state that the application has, or would have, changed. A
 * detached socket is missing from {@code getConnections}, and a close or a change can be lost with
 * the owner or the link. Such a socket has to connect again, through the access rule and {@code
 * onOpen}. See journal/decisions/resuming-connections.md.
 *
 * <p>Invariant: a fence is a position in the record of the handler's transaction, and a state that
 * was saved before it does not resume. The table is bounded, so an old fence comes to apply to its
 * whole {@link FencePartition}; the attached connections are saved again before that. A lookup's
 * fence does not apply to its {@link FenceExemptions}.
 *
 * <p>Thread: a turn.
 */
final class ConnectionFences {
  private static final String KEY_PREFIX = "connection-fence/";
  private static final Target ALL_CONNECTIONS = new Target(KEY_PREFIX + "all", 0);
  private static final int PARTITION_COUNT = 256;

  /** The connections that a fence applies to, as a system key and an id in its partition. */
  private record Target(String key, long id) {
    static Target of(String kind, long id) {
      return new Target(KEY_PREFIX + kind + "/" + Math.floorMod(id, PARTITION_COUNT), id);
    }

    static Target ofConnection(long connectionId) {
      return of("id", connectionId);
    }

    /** No connection has a negative id, so this fence keeps none from resuming. */
    static Target ofTickets(long connectionId) {
      return ofConnection(~connectionId);
    }

    static Target ofTag(String tag) {
      return of("tag", tag.hashCode());
    }

    static Target ofClient(Session session, String clientId) {
      var name = new ByteWriter().writeString(session.getPrincipal().name()).writeString(clientId);
      return of("client", new ByteReader(Sha256.computeDigest(name.toByteArray())).readLong());
    }
  }

  private final long epoch;
  private final boolean isFirstClaim;
  private final Supplier<StateView> state;
  private final Supplier<LongStream> attachedIds;
  private final LongConsumer onSaveNeeded;
  private @Nullable Map<String, FencePartition> changedPartitions;
  private Detachments detachments = Detachments.NONE;
  private long requestedSaveSequence;

  /** The fence that a lookup of the running handler has added. */
  private @Nullable Position lookupFence;

  ConnectionFences(
      long epoch,
      boolean isFirstClaim,
      Supplier<StateView> state,
      Supplier<LongStream> attachedIds,
      LongConsumer onSaveNeeded) {
    this.epoch = epoch;
    this.isFirstClaim = isFirstClaim;
    this.state = state;
    this.attachedIds = attachedIds;
    this.onSaveNeeded = onSaveNeeded;
  }

  static boolean isBefore(Position first, Position second) {
    return first.epoch() == second.epoch()
        ? first.sequence() < second.sequence()
        : first.epoch() < second.epoch();
  }

  /** Notes that a connection whose state was saved at or before {@code sequence} may resume. */
  void recordDetachment(long sequence) {
    detachments = Detachments.createForAll(sequence);
  }

  /** Notes that a socket of the ended connection {@code connectionId} may try to resume. */
  void recordEnd(long connectionId, long sequence) {
    detachments = detachments.withEnded(new Detachments.Ended(connectionId, sequence));
  }

  /** Keeps the list of ended connections from overflowing, after which a lookup fences all. */
  void fenceEndedIfNearlyFull() {
    if (detachments.isNearlyFull()) {
      removeFencedEnds();
      if (detachments.isNearlyFull()) {
        fenceEnded();
      }
    }
  }

  Detachments getDetachments() {
    return detachments;
  }

  void setDetachments(Detachments committed) {
    detachments = committed;
  }

  /** Notes that the handler has listed the connections with {@code tag}, or with null all. */
  void recordLookup(@Nullable String tag) {
    removeFencedEnds();
    fenceEnded();
    long sequence = detachments.sequence();
    boolean mayMissConnections = !isFirstClaim || sequence != Detachments.NONE.sequence();
    if (mayMissConnections) {
      var fence = new Position(epoch, sequence + 1);
      if (addFence(tag == null ? ALL_CONNECTIONS : Target.ofTag(tag), fence.sequence())) {
        lookupFence = fence;
      }
      requestSave(fence);
    }
  }

  private void removeFencedEnds() {
    // The fences of the running handler do not count, because it may fail.
    if (changedPartitions == null) {
      detachments = detachments.withoutEnded(this::hasFenceAfterEnd);
    }
  }

  /** A connection that has resumed stays listed: it may end again, and have another socket. */
  private void fenceEnded() {
    Set<Long> connectionIds = new LinkedHashSet<>();
    for (Detachments.Ended ended : detachments.ended()) {
      if (!hasFenceAfterEnd(ended)) {
        connectionIds.add(ended.connectionId());
      }
    }
    if (!connectionIds.isEmpty()) {
      attachedIds.get().forEach(connectionIds::remove);
      connectionIds.forEach(this::recordChange);
    }
  }

  private boolean hasFenceAfterEnd(Detachments.Ended ended) {
    return hasFenceAfter(
        Target.ofConnection(ended.connectionId()), new Position(epoch, ended.sequence()));
  }

  /** Notes that the handler has closed or changed the connection {@code connectionId}. */
  void recordChange(long connectionId) {
    addFence(Target.ofConnection(connectionId), state.get().getPosition().sequence() + 1);
  }

  /** Voids the connection's subscription tickets, which outlive the outcomes of its messages. */
  void recordEndedSubscription(long connectionId) {
    addFence(Target.ofTickets(connectionId), state.get().getPosition().sequence() + 1);
  }

  /** Notes that a client has given up {@code clientId}, under which a socket may yet resume. */
  void recordReplacedClient(Session successor, String clientId) {
    addFence(Target.ofClient(successor, clientId), state.get().getPosition().sequence() + 1);
  }

  /**
   * Ends a handler call, and returns the operations that store its fences. A read-only handler can
   * close sockets too, and then gets a record for them.
   */
  List<Operation> takeOperations() {
    Map<String, FencePartition> changed = changedPartitions;
    long saveSequence = requestedSaveSequence;
    Position exemptedFence = lookupFence;
    changedPartitions = null;
    lookupFence = null;
    requestedSaveSequence = 0;
    if (changed == null) {
      return List.of();
    } else if (saveSequence > 0) {
      onSaveNeeded.accept(saveSequence);
    }
    var operations = new ArrayList<Operation>();
    changed.forEach(
        (key, partition) -> operations.add(new Operation.SystemPut(key, partition.encode())));
    if (exemptedFence != null) {
      operations.addAll(
          FenceExemptions.createOperations(state.get(), exemptedFence, attachedIds.get()));
    }
    return operations;
  }

  boolean isFenced(Session session, SavedConnection saved) {
    Target client = Target.ofClient(session, session.isPlain() ? "" : session.getClientId());
    return hasFenceAfter(Target.ofConnection(saved.connectionId()), saved.position())
        || hasFenceAfter(client, saved.position())
        || Stream.concat(
                Stream.of(ALL_CONNECTIONS), saved.state().tags().stream().map(Target::ofTag))
            .anyMatch(
                target ->
                    hasFenceAfter(target, saved.position())
                        && !isExempt(saved.connectionId(), target));
  }

  /** Whether a handler may have closed or changed {@code connectionId} after {@code position}. */
  boolean hasChangeAfter(long connectionId, Position position) {
    return hasFenceAfter(Target.ofConnection(connectionId), position)
        || hasFenceAfter(Target.ofTickets(connectionId), position);
  }

  /** An exemption of a later epoch was imported, like such a fence. */
  private boolean isExempt(long connectionId, Target lookupTarget) {
    Position exemption = FenceExemptions.findExemption(state.get(), connectionId);
    return exemption.epoch() <= epoch && !hasFenceAfter(lookupTarget, exemption);
  }

  private boolean hasFenceAfter(Target target, Position position) {
    return isBefore(position, readPartition(target).getFence(target.id));
  }

  /** Whether a handler is known to have closed or changed the connection {@code connectionId}. */
  boolean hasOwnFence(long connectionId) {
    return readPartition(Target.ofConnection(connectionId)).findOwnFence(connectionId).isPresent();
  }

  /** Returns false if {@code target} already has that fence or a later one. */
  private boolean addFence(Target target, long sequence) {
    var fence = new Position(epoch, sequence);
    FencePartition partition = readPartition(target);
    if (!isBefore(partition.getFence(target.id), fence)) {
      return false;
    }
    if (changedPartitions == null) {
      changedPartitions = new TreeMap<>();
    }
    FencePartition updated = partition.addFence(target.id, fence);
    changedPartitions.put(target.key, updated);
    requestSave(updated.getUpcomingFloor());
    return true;
  }

  /** Every attached connection was saved in this epoch, so an earlier fence does not concern it. */
  private void requestSave(Position fence) {
    if (fence.epoch() == epoch) {
      requestedSaveSequence = Math.max(requestedSaveSequence, fence.sequence());
    }
  }

  /** A fence of a later epoch was imported, and concerns the sockets of another cluster. */
  private FencePartition readPartition(Target target) {
    FencePartition changed = changedPartitions == null ? null : changedPartitions.get(target.key);
    if (changed != null) {
      return changed;
    }
    byte[] stored = state.get().getSystemValue(target.key);
    FencePartition partition =
        stored == null ? FencePartition.EMPTY : FencePartition.decode(stored);
    return partition.getHighest().epoch() > epoch ? FencePartition.EMPTY : partition;
  }
}
