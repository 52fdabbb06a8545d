package dev.tenure.core.object.turn;

import dev.tenure.api.Position;
import dev.tenure.core.session.SavedConnection;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a socket from resuming with a state that the application has, or would have, changed. A
 * detached socket is missing from {@code getConnections}, and a close or a change can be lost with
 * the owner or the link. Such a socket has to connect again, through the access rule and {@code
 * onOpen}. See journal/resuming-connections.md.
 *
 * <p>Invariant: a fence is a position in the record of the handler's transaction, and a state that
 * was saved before it does not resume. Tags and connection ids share fences by their hash, which
 * bounds the table and at worst causes a needless reconnect.
 *
 * <p>Thread: a turn.
 */
final class ConnectionFences {
  /** No connection has been detached in this epoch. */
  static final long NO_DETACHMENT = -1;

  private static final String KEY_PREFIX = "connection-fence/";
  private static final String ALL_CONNECTIONS_KEY = KEY_PREFIX + "all";
  private static final int PARTITION_COUNT = 256;

  private final long epoch;
  private final boolean isFirstClaim;
  private final Supplier<StateView> state;
  private @Nullable Map<String, Operation> pendingFences;
  private long detachmentSequence = NO_DETACHMENT;

  ConnectionFences(long epoch, boolean isFirstClaim, Supplier<StateView> state) {
    this.epoch = epoch;
    this.isFirstClaim = isFirstClaim;
    this.state = state;
  }

  /** Notes that a connection whose state was saved at or before {@code sequence} may resume. */
  void recordDetachment(long sequence) {
    detachmentSequence = sequence;
  }

  long getDetachmentSequence() {
    return detachmentSequence;
  }

  /** Notes that the handler has listed the connections with {@code tag}, or with null all. */
  void recordLookup(@Nullable String tag) {
    boolean mayMissConnections = !isFirstClaim || detachmentSequence != NO_DETACHMENT;
    if (mayMissConnections) {
      addFence(tag == null ? ALL_CONNECTIONS_KEY : createTagKey(tag), detachmentSequence + 1);
    }
  }

  /** Notes that the handler has closed or changed the connection {@code connectionId}. */
  void recordChange(long connectionId) {
    addFence(createConnectionKey(connectionId), state.get().getPosition().sequence() + 1);
  }

  /**
   * Ends a handler call, and returns the operations that store its fences. A read-only handler can
   * close sockets too, and then gets a record for them.
   */
  List<Operation> takeOperations() {
    if (pendingFences == null) {
      return List.of();
    }
    List<Operation> operations = List.copyOf(pendingFences.values());
    pendingFences = null;
    return operations;
  }

  boolean isFenced(long connectionId, SavedConnection saved) {
    return Stream.concat(
            Stream.of(ALL_CONNECTIONS_KEY, createConnectionKey(connectionId)),
            saved.state().tags().stream().map(ConnectionFences::createTagKey))
        .anyMatch(key -> isBefore(saved.position(), readFence(key)));
  }

  private void addFence(String key, long sequence) {
    var fence = new Position(epoch, sequence);
    if (isBefore(readFence(key), fence)) {
      if (pendingFences == null) {
        pendingFences = new TreeMap<>();
      }
      pendingFences.put(
          key, new Operation.SystemPut(key, new ByteWriter().writePosition(fence).toByteArray()));
    }
  }

  /** A fence of a later epoch was imported, and concerns the sockets of another cluster. */
  private Position readFence(String key) {
    byte[] stored = state.get().getSystemValue(key);
    Position fence = stored == null ? Position.START : new ByteReader(stored).readPosition();
    return fence.epoch() > epoch ? Position.START : fence;
  }

  private static boolean isBefore(Position first, Position second) {
    return first.epoch() == second.epoch()
        ? first.sequence() < second.sequence()
        : first.epoch() < second.epoch();
  }

  private static String createTagKey(String tag) {
    return KEY_PREFIX + "tag/" + Math.floorMod(tag.hashCode(), PARTITION_COUNT);
  }

  private static String createConnectionKey(long connectionId) {
    return KEY_PREFIX + "id/" + Math.floorMod(connectionId, PARTITION_COUNT);
  }
}
