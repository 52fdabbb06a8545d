package dev.tenure.core.object.turn;

import dev.tenure.core.session.Session;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The connections of a runtime, by session and by client.
 *
 * <p>Invariant: a client, which is a principal's name and a client id, has at most one connection.
 *
 * <p>Thread: a turn.
 */
final class ConnectionTable {
  private record ClientKey(String principalName, String clientId) {
    static ClientKey of(Session session) {
      return new ClientKey(session.getPrincipal().name(), session.getClientId());
    }
  }

  private final SequencedMap<Session, HostedConnection> bySession = new LinkedHashMap<>();
  private boolean isSorted = true;
  private @Nullable Map<ClientKey, HostedConnection> byClient;

  /** Built by the first lookup, which only scripts make. */
  private @Nullable Map<Long, HostedConnection> byId;

  void add(HostedConnection connection) {
    Session session = connection.getSession();
    if (!session.isPlain()) {
      if (byClient == null) {
        byClient = new HashMap<>(2);
      }
      HostedConnection other = byClient.putIfAbsent(ClientKey.of(session), connection);
      if (other != null) {
        throw new IllegalStateException(
            "a client has two connections: ids %d and %d"
                .formatted(other.getId(), connection.getId()));
      }
    }
    isSorted &=
        bySession.isEmpty()
            || bySession.lastEntry().getKey().getOpenOrder().compareTo(session.getOpenOrder()) <= 0;
    bySession.put(session, connection);
    if (byId != null) {
      byId.put(connection.getId(), connection);
    }
  }

  @Nullable HostedConnection remove(Session session) {
    HostedConnection connection = bySession.remove(session);
    if (connection != null && byClient != null && !session.isPlain()) {
      byClient.remove(ClientKey.of(session));
    }
    if (connection != null && byId != null) {
      byId.remove(connection.getId(), connection);
    }
    return connection;
  }

  @Nullable HostedConnection findById(long connectionId) {
    if (byId == null) {
      byId = HashMap.newHashMap(bySession.size());
      for (HostedConnection connection : bySession.values()) {
        byId.put(connection.getId(), connection);
      }
    }
    return byId.get(connectionId);
  }

  @Nullable HostedConnection find(Session session) {
    return bySession.get(session);
  }

  @Nullable HostedConnection findByClient(String principalName, String clientId) {
    return byClient == null ? null : byClient.get(new ClientKey(principalName, clientId));
  }

  HostedConnection.@Nullable Admission findAdmission(Session session) {
    HostedConnection connection = bySession.get(session);
    return connection == null ? null : connection.getAdmission();
  }

  /** Returns the oldest first, and omits the connections that wait for their admission. */
  Stream<HostedConnection> stream() {
    if (!isSorted) {
      // Connections resume and move in any order.
      isSorted = true;
      bySession.entrySet().stream()
          .sorted(Map.Entry.comparingByKey(Comparator.comparing(Session::getOpenOrder)))
          .toList()
          .forEach(entry -> bySession.putLast(entry.getKey(), entry.getValue()));
    }
    return bySession.values().stream().filter(connection -> !connection.isPending());
  }
}
