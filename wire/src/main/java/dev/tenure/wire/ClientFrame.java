package dev.tenure.wire;

import dev.tenure.api.Position;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A tenure.v1 frame from client to server. docs/reference/client-protocol.md is the specification.
 */
public sealed interface ClientFrame {
  /** The WebSocket subprotocol. */
  String SUBPROTOCOL = "tenure.v1";

  /**
   * Offered beside {@link #SUBPROTOCOL} by a client that accepts server frames that span messages.
   * A browser sees only whole messages, so it needs small ones to observe a download's progress.
   */
  String SPLIT_FRAMES_OFFER = "tenure.split";

  /** With a number, offered by a client that asks a hashing load balancer for another node. */
  String ATTEMPT_OFFER_PREFIX = "tenure.attempt-";

  /** With a node's name, asks a load balancer for that node. */
  String NODE_OFFER_PREFIX = "tenure.node-";

  /** With a node's name, asks a load balancer for that node if the first is down. */
  String NEXT_NODE_OFFER_PREFIX = "tenure.next-";

  /** Offered by the standby socket of a {@link ServerFrame.Move}, which adds no client. */
  String MOVE_OFFER = "tenure.move";

  /**
   * The first frame of a connection.
   *
   * @param token empty if there is none, or if the upgrade request carried it
   * @param lastPosition the highest position that the client has seen, or {@link Position#START}
   * @param confirmedThrough the client has the answers to all of its Sends up to this number
   * @param resendAgeMillis time since the oldest unanswered Send was first sent; 0 if none was
   * @param previousClientId an earlier id of this client, whose connection is to end; or empty
   * @param isStandby whether the socket gets Ready, and has no effect until its {@link Activate}
   * @param isMovable whether the client follows a {@link ServerFrame.Move}
   * @param moveTicket that of the Move for which this standby socket is opened, or 0
   * @param acceptsErasedReplies whether the client reads {@link ServerFrame.Confirm#isReplyErased}
   * @param socketId distinguishes the sockets of one client, or 0. A standby that carries another
   *     socket's {@link Refresh} has that socket's id.
   * @param acceptsPresenceDeltas whether the client reads {@link
   *     ServerFrame.Welcome#isPresenceRetained}
   * @param acceptsRoutes whether the client follows a {@link ServerFrame.Route}
   * @param subscriptionTicket the last {@link ServerFrame.SubscriptionTicket}; empty before the
   *     first; null if the client accepts none
   */
  record Hello(
      String clientId,
      String token,
      Position lastPosition,
      long confirmedThrough,
      long resendAgeMillis,
      List<Mirror> mirrors,
      String previousClientId,
      boolean isStandby,
      boolean isMovable,
      long moveTicket,
      boolean acceptsErasedReplies,
      long socketId,
      boolean acceptsPresenceDeltas,
      boolean acceptsRoutes,
      byte @Nullable [] subscriptionTicket)
      implements ClientFrame {
    /** Returns this Hello with the fields that follow {@code acceptsPresenceDeltas}. */
    public Hello withResumption(boolean acceptsRoutes, byte @Nullable [] subscriptionTicket) {
      return new Hello(
          clientId,
          token,
          lastPosition,
          confirmedThrough,
          resendAgeMillis,
          mirrors,
          previousClientId,
          isStandby,
          isMovable,
          moveTicket,
          acceptsErasedReplies,
          socketId,
          acceptsPresenceDeltas,
          acceptsRoutes,
          subscriptionTicket);
    }

    /** Creates a Hello of a client that accepts neither routes nor subscription tickets. */
    public Hello(
        String clientId,
        String token,
        Position lastPosition,
        long confirmedThrough,
        long resendAgeMillis,
        List<Mirror> mirrors,
        String previousClientId,
        boolean isStandby,
        boolean isMovable,
        long moveTicket,
        boolean acceptsErasedReplies,
        long socketId,
        boolean acceptsPresenceDeltas) {
      this(
          clientId,
          token,
          lastPosition,
          confirmedThrough,
          resendAgeMillis,
          mirrors,
          previousClientId,
          isStandby,
          isMovable,
          moveTicket,
          acceptsErasedReplies,
          socketId,
          acceptsPresenceDeltas,
          false,
          null);
    }

    /** Creates a Hello without a {@code socketId}, which accepts no presence deltas. */
    public Hello(
        String clientId,
        String token,
        Position lastPosition,
        long confirmedThrough,
        long resendAgeMillis,
        List<Mirror> mirrors,
        String previousClientId,
        boolean isStandby,
        boolean isMovable,
        long moveTicket,
        boolean acceptsErasedReplies) {
      this(
          clientId,
          token,
          lastPosition,
          confirmedThrough,
          resendAgeMillis,
          mirrors,
          previousClientId,
          isStandby,
          isMovable,
          moveTicket,
          acceptsErasedReplies,
          0,
          false);
    }

    /** Creates a Hello of a client that does not accept erased replies. */
    public Hello(
        String clientId,
        String token,
        Position lastPosition,
        long confirmedThrough,
        long resendAgeMillis,
        List<Mirror> mirrors,
        String previousClientId,
        boolean isStandby,
        boolean isMovable,
        long moveTicket) {
      this(
          clientId,
          token,
          lastPosition,
          confirmedThrough,
          resendAgeMillis,
          mirrors,
          previousClientId,
          isStandby,
          isMovable,
          moveTicket,
          false);
    }

    /** Creates a Hello of a client that neither moves nor accepts erased replies. */
    public Hello(
        String clientId,
        String token,
        Position lastPosition,
        long confirmedThrough,
        long resendAgeMillis,
        List<Mirror> mirrors,
        String previousClientId,
        boolean isStandby) {
      this(
          clientId,
          token,
          lastPosition,
          confirmedThrough,
          resendAgeMillis,
          mirrors,
          previousClientId,
          isStandby,
          false,
          0,
          false);
    }

    /** Creates a Hello without the optional fields. */
    public Hello(
        String clientId,
        String token,
        Position lastPosition,
        long confirmedThrough,
        long resendAgeMillis,
        List<Mirror> mirrors) {
      this(clientId, token, lastPosition, confirmedThrough, resendAgeMillis, mirrors, "", false);
    }
  }

  /**
   * Makes a standby socket the client's socket.
   *
   * @param connectionId the connection that moves to this socket, or 0 to open a new one
   */
  record Activate(long connectionId) implements ClientFrame {}

  /** Part of a Hello: the client holds all keys under {@code prefix} as of {@code position}. */
  record Mirror(String prefix, Position position) {}

  /**
   * A write. The numbers of one client id start at 1 and have no gaps.
   *
   * @param isShared whether other clients may send the same writes under this client id, and so
   *     need the outcomes up to {@code confirmedThrough} too
   */
  record Send(long number, long confirmedThrough, byte[] payload, boolean isShared)
      implements ClientFrame {
    public Send(long number, long confirmedThrough, byte[] payload) {
      this(number, confirmedThrough, payload, false);
    }
  }

  /** A read-only call, which is not logged and may be repeated. */
  record Query(long id, byte[] payload) implements ClientFrame {}

  /** Sent to other connections without the log; only the latest per channel matters. */
  record Ephemeral(String channel, byte[] payload) implements ClientFrame {}

  /**
   * Replaces the connection's token before it expires.
   *
   * @param number rises with each Refresh of a socket; 0 if the client does not number them
   */
  record Refresh(String token, long number) implements ClientFrame {
    public Refresh(String token) {
      this(token, 0);
    }
  }

  /**
   * Answered by the gateway with a Pong.
   *
   * @param hasWaitingCalls whether the client holds back calls until its Welcome, so that a
   *     failover should recover this object before idle ones
   */
  record Ping(long id, boolean hasWaitingCalls) implements ClientFrame {
    public Ping(long id) {
      this(id, false);
    }
  }
}
