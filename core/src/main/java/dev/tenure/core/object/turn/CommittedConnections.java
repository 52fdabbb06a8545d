package dev.tenure.core.object.turn;

import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.session.ConnectionState;
import dev.tenure.core.session.Session;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * An object's connections as of its last completed turn, from which a runtime is rebuilt. Thread:
 * the shard.
 */
public final class CommittedConnections {
  private final Map<Session, ConnectionState> states = new LinkedHashMap<>(2);
  private long detachmentSequence = ConnectionFences.NO_DETACHMENT;

  private final MemoryAccount memory;
  private long countedBytes;

  public CommittedConnections(MemoryAccount memory) {
    this.memory = memory;
  }

  void put(Session session, ConnectionState state) {
    ConnectionState replaced = states.put(session, state);
    addBytes(state.getByteCount() - (replaced == null ? 0 : replaced.getByteCount()));
  }

  void remove(Session session, long newDetachmentSequence) {
    ConnectionState removed = states.remove(session);
    addBytes(removed == null ? 0 : -removed.getByteCount());
    detachmentSequence = newDetachmentSequence;
  }

  void forEach(BiConsumer<Session, ConnectionState> action) {
    states.forEach(action);
  }

  long getDetachmentSequence() {
    return detachmentSequence;
  }

  /** Forgets all connections of an object that runs no further turn. */
  public void clear() {
    states.clear();
    addBytes(-countedBytes);
  }

  private void addBytes(long difference) {
    countedBytes += difference;
    memory.addBytes(MemoryPurpose.CONNECTION, difference);
  }
}
