package dev.tenure.wire;

import dev.tenure.api.Position;
import java.util.List;

/**
 * A tenure.v1 frame from server to client. docs/reference/client-protocol.md is the specification.
 */
public sealed interface ServerFrame {
  /**
   * The connection is attached to the object. Repeated after each change of owner.
   *
   * @param principal the name under which the connection's writes run; empty if not stated
   * @param deletedEpoch the epoch of the name's last deletion, which tells the object from earlier
   *     ones of that name; {@link #UNSTATED_EPOCH} if not stated
   * @param isPresenceRetained whether this socket's earlier Presence frames stay valid, so that
   *     only changes follow. It requires a stated {@code deletedEpoch}.
   */
  record Welcome(
      long connectionId,
      Position position,
      String ownerName,
      String ownerUrl,
      String principal,
      long deletedEpoch,
      boolean isPresenceRetained)
      implements ServerFrame {
    public static final long UNSTATED_EPOCH = -1;

    public Welcome(long connectionId, Position position, String ownerName, String ownerUrl) {
      this(connectionId, position, ownerName, ownerUrl, "", UNSTATED_EPOCH);
    }

    public Welcome(
        long connectionId,
        Position position,
        String ownerName,
        String ownerUrl,
        String principal,
        long deletedEpoch) {
      this(connectionId, position, ownerName, ownerUrl, principal, deletedEpoch, false);
    }

    public Welcome withPresenceRetained() {
      return new Welcome(
          connectionId, position, ownerName, ownerUrl, principal, deletedEpoch, true);
    }
  }

  /**
   * Send {@code number} is applied and durable at {@code position}.
   *
   * @param isReplyErased whether this answers a resend whose reply a purge has erased
   */
  record Confirm(long number, Position position, byte[] reply, boolean isReplyErased)
      implements ServerFrame {
    public Confirm(long number, Position position, byte[] reply) {
      this(number, position, reply, false);
    }
  }

  /** The handler threw or refused: Send {@code number} is consumed and changed no key. */
  record Reject(long number, Position position, String code, String message)
      implements ServerFrame {}

  /** Send {@code fromNumber} and all later ones were not run, and must be sent again. */
  record Retry(long fromNumber, long retryAfterMillis, String code) implements ServerFrame {}

  /** The result of a Query, which saw all writes through {@code position}. */
  record Answer(long id, Position position, byte[] reply) implements ServerFrame {}

  record QueryError(long id, HostError error) implements ServerFrame {}

  /** One piece of all entries under {@code prefix}; the pieces together replace the mirror. */
  record State(String prefix, Position position, boolean first, boolean last, List<Entry> entries)
      implements ServerFrame {}

  /** Part of a State. */
  record Entry(String key, byte[] value) {}

  /** The operations of one write on the keys that the connection subscribes to. */
  record Change(Position position, List<ChangeOperation> operations) implements ServerFrame {}

  /** The mirror of {@code prefix} is complete through {@code position}, and live from now on. */
  record Synced(String prefix, Position position) implements ServerFrame {}

  /** A message that the application sent or broadcast through the output gate. */
  record Message(byte[] payload) implements ServerFrame {}

  record EphemeralFrom(long connectionId, String channel, byte[] payload) implements ServerFrame {}

  record Presence(long connectionId, boolean joined, String principal, byte[] info)
      implements ServerFrame {}

  /** The client's last position is not in the history. The socket closes next. */
  record Diverged(Position survivingPosition) implements ServerFrame {}

  record Pong(long id) implements ServerFrame {}

  /**
   * Until the next Window, the client may have {@code size} unanswered Sends on this socket, and
   * should leave {@code intervalMillis} between two messages. An interval above 0 means overload.
   */
  record Window(long size, long intervalMillis) implements ServerFrame {}

  /**
   * A standby socket has reached the object's owner, and waits for its Activate.
   *
   * @param isDiverged whether the Hello's {@code lastPosition} is not in the history
   */
  record Ready(boolean isDiverged) implements ServerFrame {
    public Ready() {
      this(false);
    }
  }

  /**
   * Asks the client to move its connection to a standby socket at the node that it prefers.
   *
   * @param ticket for the standby's Hello; positive
   * @param isLeaving whether this socket's node stops, so that any other node is better
   * @param isToOwner whether the destination is the owner in the last {@link Route}
   */
  record Move(long ticket, boolean isLeaving, boolean isToOwner) implements ServerFrame {
    public Move(long ticket, boolean isLeaving) {
      this(ticket, isLeaving, false);
    }
  }

  /**
   * Where the client finds the object after it has lost this socket.
   *
   * @param gatewayName the node that holds this socket
   * @param nodes the owner, and then the nodes that take over from it, in order
   */
  record Route(String gatewayName, List<RouteNode> nodes) implements ServerFrame {}

  /** Part of a Route. {@code addressHash} is that of {@link UrlScores}, or 0 if it is unknown. */
  record RouteNode(String name, long addressHash) {}

  /** Shows a later owner that the client has been subscribed. It is for the next Hello. */
  record SubscriptionTicket(byte[] ticket) implements ServerFrame {}

  /** The reason for which the socket closes next. */
  record Close(HostError error) implements ServerFrame {}
}
