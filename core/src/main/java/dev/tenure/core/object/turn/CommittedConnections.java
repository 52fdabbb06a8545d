package dev.tenure.core.object.turn;

import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.session.ConnectionState;
import dev.tenure.core.session.Session;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An object's connections as of its last completed turn, from which a runtime is rebuilt. Thread:
 * the shard.
 */
public final class CommittedConnections {

  private final Map<Session, ConnectionState> states = new LinkedHashMap<>(2);
  private final Set<Session> closedSessions = new HashSet<>(0);
  private Detachments detachments = Detachments.NONE;

  private final MemoryAccount memory;
  private long countedBytes;
  private long savedSequence;
  private boolean isSaveRequested;

  public CommittedConnections(MemoryAccount memory) {
    this.memory = memory;
  }

  void put(Session session, ConnectionState state) {
    ConnectionState replaced = states.put(session, state);
    addBytes(state.getByteCount() - (replaced == null ? 0 : replaced.getByteCount()));
  }

  void remove(Session session, Detachments newDetachments) {
    ConnectionState removed = states.remove(session);
    closedSessions.remove(session);
    addBytes(removed == null ? 0 : -removed.getByteCount());
    detachments = newDetachments;
  }

  void forEach(BiConsumer<Session, ConnectionState> action) {
    states.forEach(action);
  }

  public @Nullable ConnectionState findState(Session session) {
    return states.get(session);
  }

  /** Returns null if {@code session} has no connection, or a closed one. */
  public @Nullable ConnectionState findOpenState(Session session) {
    return isClosed(session) ? null : states.get(session);
  }

  public Map<Session, ConnectionState> getOpenStates() {
    var openStates = new LinkedHashMap<>(states);
    openStates.keySet().removeAll(closedSessions);
    return openStates;
  }

  void markClosed(Session session) {
    closedSessions.add(session);
  }

  boolean isClosed(Session session) {
    return closedSessions.contains(session);
  }

  /** Returns whether a fence at {@code sequence} needs a save that is not yet requested. */
  boolean requestSave(long sequence) {
    boolean isNew = sequence > savedSequence && !isSaveRequested;
    isSaveRequested |= isNew;
    return isNew;
  }

  /** Returns the sessions to save at {@code sequence}; none unless a save is requested. */
  List<Session> takeSessionsToSave(long sequence) {
    if (!isSaveRequested) {
      return List.of();
    }
    isSaveRequested = false;
    savedSequence = sequence;
    return List.copyOf(states.keySet());
  }

  Detachments getDetachments() {
    return detachments;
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
