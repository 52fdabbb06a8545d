package dev.tenure.client.transport;

import dev.tenure.client.protocol.ClientSession;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.ServerFrame;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a session connected. While its primary socket is silent, a hedge socket tries other nodes.
 * The hedge is a standby socket, which the object does not see. It is activated, and replaces the
 * primary, if it gets Ready before the primary gets any byte.
 *
 * <p>If the primary is only stalled, the first hedge is a control on the same node. Its Ready shows
 * that the object is slow and the node is not, so that no other node would do better.
 *
 * <p>Invariant: only the primary carries calls and delivers frames. The session therefore does not
 * advance while a hedge exists, and the hedge's Hello stays valid. A hedge and a {@link
 * ConnectionMove} never exist together.
 *
 * <p>Thread: the event loop.
 */
final class Connector implements FrameSocket.Listener, ConnectionMove.Host {
  private static final long FIRST_BACKOFF_MILLIS = 25;
  private static final long MAX_BACKOFF_MILLIS = 2000;

  /** After this many rounds without an answer, a node that accepts has probably just restarted. */
  private static final int RESTART_ROUND_COUNT = 3;

  private static final double STALL_SHARE = 0.25;
  private static final double CONTROL_STALL_SHARE = 0.1;
  private static final int MAX_STALL_DOUBLINGS = 3;
  private static final long BUDGET_POLL_MILLIS = 100;
  private static final long STANDBY_DELAY_MILLIS = 250;
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long IDLE_POLL_MILLIS = 50;
  private static final long MIN_IDLE_DELAY_MILLIS = 300;
  private static final long MAX_IDLE_DELAY_MILLIS = 1500;
  private static final Map<Integer, ErrorCode> PERMANENT_UPGRADE_ERRORS =
      Map.of(
          400, ErrorCode.BAD_REQUEST,
          401, ErrorCode.UNAUTHORIZED,
          403, ErrorCode.FORBIDDEN,
          404, ErrorCode.NOT_FOUND,
          413, ErrorCode.TOO_LARGE,
          414, ErrorCode.TOO_LARGE);

  private final EventLoop eventLoop;
  private final TransportOptions options;
  private final ClientEnvironment environment;
  private final String requestTarget;
  private final ClientSession session;
  private final Runnable requestFlush;
  private final NodeSelector nodeSelector;
  private final RoundTripEstimate roundTrip = new RoundTripEstimate();
  private final RefusalPolicy refusalPolicy = new RefusalPolicy();
  private @Nullable FrameSocket primary;
  private @Nullable FrameSocket hedge;
  private @Nullable FrameSocket refreshStandby;
  private @Nullable ConnectionMove move;
  private @Nullable Future<?> nextAttempt;
  private @Nullable Future<?> standbyTimer;

  /** The last Refresh, unless the Hello of a hedge or of a move's standby has followed it. */
  private ClientFrame.@Nullable Refresh refreshAfterStandbyHello;

  /** The silent node for which this session holds a share of the {@link HedgeBudget}. */
  private @Nullable String budgetedNodeKey;

  /** The silent node whose socket a hedge has replaced, until the next Welcome. */
  private @Nullable String replacedNodeKey;

  private Runnable removeFailoverListener = () -> {};
  private @Nullable String ownerName;
  private long connectionId;
  private long lastSocketId;
  private long lastRefreshNumber;
  private long lastWriteNanos;
  private int backoffDoublings;
  private int refusedHelloCount;
  private int hedgeCount;
  private boolean hasToken;
  private boolean isHedgeControl;

  Connector(
      EventLoop eventLoop,
      TransportOptions options,
      String requestTarget,
      ClientSession session,
      Runnable requestFlush) {
    this.eventLoop = eventLoop;
    this.options = options;
    this.environment = options.environment();
    this.lastWriteNanos = environment.getMonotonicNanos();
    this.requestTarget = requestTarget;
    this.session = session;
    this.requestFlush = requestFlush;
    this.nodeSelector = new NodeSelector(options, ObjectUris.decodeObjectId(requestTarget));
  }

  @Nullable FrameSocket getPrimary() {
    return isPrimaryReplaced() ? null : primary;
  }

  /** Opens the primary socket, or the hedge if there is a primary. */
  void openSocket() {
    if (primary != null && budgetedNodeKey == null) {
      String nodeKey = primary.getDestination().getNodeKey();
      if (!options.hedgeBudget().tryAcquire(nodeKey, environment.getMonotonicNanos())) {
        nextAttempt =
            eventLoop.schedule(this::openSocket, BUDGET_POLL_MILLIS, TimeUnit.MILLISECONDS);
        return;
      }
      budgetedNodeKey = nodeKey;
    }
    isHedgeControl = primary != null && primary.isOnlyStalled() && hedgeCount == 0;
    Destination current = primary == null ? null : primary.getDestination();
    int attemptNumber = refusedHelloCount + (primary == null ? 0 : hedgeCount + 1);
    Destination destination =
        isHedgeControl ? current : nodeSelector.selectNext(current, attemptNumber);
    if (destination == null) {
      scheduleAttempt(0);
      return;
    }
    var socket = new FrameSocket(eventLoop, options, destination, requestTarget, roundTrip, this);
    if (backoffDoublings >= RESTART_ROUND_COUNT) {
      socket.markNodeStarting();
    }
    if (primary == null) {
      primary = socket;
    } else {
      hedge = socket;
      hedgeCount++;
    }
    socket.connect(false);
  }

  void reconnect(long minimumDelayMillis) {
    closeSockets();
    scheduleAttempt(minimumDelayMillis);
  }

  void sendRefresh(String token) {
    var refresh = new ClientFrame.Refresh(token, ++lastRefreshNumber);
    refreshAfterStandbyHello = refresh;
    session.sendControlFrame(refresh);
    repeatRefreshDuringUpload(refresh);
  }

  /** Queues the Refresh that only the replaced primary has carried. */
  private void repeatRefreshOnNewPrimary() {
    if (refreshAfterStandbyHello != null) {
      session.sendControlFrame(refreshAfterStandbyHello);
    }
  }

  /**
   * Sends {@code refresh} on a standby to the primary's node too, if a large message or a backlog
   * of small ones delays it.
   */
  private void repeatRefreshDuringUpload(ClientFrame.Refresh refresh) {
    closeRefreshStandby();
    openStandbyIfUploading(refresh);
    if (refreshStandby == null && primary != null && primary.isOpen() && session.isAttached()) {
      primary.beginUpload();
      standbyTimer =
          eventLoop.schedule(
              () -> openStandbyIfUploading(refresh), STANDBY_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void openStandbyIfUploading(ClientFrame.Refresh refresh) {
    if (primary != null && primary.isUploading()) {
      var listener =
          new StandbyRefresh(
              session.createHello(refresh.token(), true, false, 0, primary.getSocketId()), refresh);
      refreshStandby = openSocketBesidePrimary(listener);
    }
  }

  /** Opens a further socket to the primary's node, or returns null if there is no primary. */
  @Nullable FrameSocket openSocketBesidePrimary(FrameSocket.Listener listener) {
    if (primary == null) {
      return null;
    }
    var socket =
        new FrameSocket(
            eventLoop,
            options,
            primary.getDestination(),
            requestTarget,
            new RoundTripEstimate(),
            listener);
    socket.connect(false);
    return socket;
  }

  private void closeRefreshStandby() {
    if (standbyTimer != null) {
      standbyTimer.cancel(false);
      standbyTimer = null;
    }
    if (refreshStandby != null) {
      refreshStandby.close();
      refreshStandby = null;
    }
  }

  void closeSockets() {
    removeFailoverListener.run();
    closeRefreshStandby();
    cancelHedge();
    cancelMove();
    if (primary != null) {
      primary.close();
      primary = null;
    }
  }

  @Override
  public boolean isAwaitingAnswer(FrameSocket socket) {
    return socket.equals(hedge) || session.getPendingCallCount() > 0 || !session.isAttached();
  }

  /** While no node reaches the object, as in an outage, the hedges become rare. */
  @Override
  public double getStallShare(FrameSocket socket) {
    if (!socket.equals(hedge)) {
      return STALL_SHARE;
    }
    // A silent owner's successor answers once the owner's lease is revoked, which takes up to 3 s.
    boolean awaitsFailover =
        primary != null
            && !primary.isOnlyStalled()
            && !socket.getDestination().nodeNames().isEmpty();
    return isHedgeControl
        ? CONTROL_STALL_SHARE
        : STALL_SHARE
            * (1 << Math.clamp(hedgeCount - 1, awaitsFailover ? 1 : 0, MAX_STALL_DOUBLINGS));
  }

  @Override
  public void onOpened(FrameSocket socket) {
    sendHello(socket, 0);
    if (socket.equals(primary)) {
      session.handleHelloSent();
    } else if (session.getPendingCallCount() > 0) {
      announceCallsOnHedge();
    }
  }

  /** An idle session's hedge would otherwise go on waiting behind the objects that clients use. */
  void announceCallsOnHedge() {
    if (hedge != null && hedge.isOpen()) {
      hedge.announceWaitingCalls();
    }
  }

  @Override
  public void onFrame(FrameSocket socket, ServerFrame frame) {
    if (socket.equals(hedge)) {
      if (frame instanceof ServerFrame.Close(HostError error)) {
        replaceHedge(socket, error.retryAfterMillis());
        return;
      } else if (isHedgeControl && primary != null && primary.isOnlyStalled()) {
        primary.dismissStall();
        return;
      }
      replacedNodeKey = budgetedNodeKey;
      promoteHedge(
          socket, "the node is silent or stalled, and " + socket.getNodeUrl() + " answers");
      if (!socket.equals(primary)) {
        return;
      }
    }
    switch (frame) {
      case ServerFrame.Welcome welcome -> handleWelcome(socket, welcome);
      case ServerFrame.Ready _ -> socket.activateStandby(0);
      case ServerFrame.Move request -> startMove(socket, request);
      case ServerFrame.Route route -> {
        nodeSelector.setRoute(route);
        socket.setNodeName(route.gatewayName());
        listenForFailover(socket);
      }
      case ServerFrame.Close(HostError error) -> {
        if (move == null
            || !error.hasCode(ErrorCode.CONNECTION_REPLACED)
            || !move.handlePrimaryReplaced()) {
          handleClose(error);
        } else {
          socket.close();
        }
      }
      default -> {
        if (frame instanceof ServerFrame.Change || frame instanceof ServerFrame.Confirm) {
          lastWriteNanos = environment.getMonotonicNanos();
        }
        if (frame instanceof ServerFrame.Confirm
            || frame instanceof ServerFrame.Answer
            || (frame instanceof ServerFrame.Synced && session.getPendingCallCount() == 0)) {
          backoffDoublings = 0;
        }
        session.handleFrame(frame);
      }
    }
  }

  @Override
  public void onMalformedFrame(String description) {
    session.handleProtocolViolation(description);
  }

  @Override
  public void onWritable() {
    requestFlush.run();
  }

  @Override
  public void onSuspicionChanged(FrameSocket socket) {
    if (socket.equals(hedge)) {
      replaceHedge(socket, 0);
    } else if (socket.isSuspected()) {
      cancelMove();
      openSocket();
    } else {
      cancelHedge();
      if (session.isAttached()) {
        nodeSelector.restartRotation();
      }
    }
  }

  @Override
  public void onLost(FrameSocket socket, String reason, int httpStatus) {
    ErrorCode permanentError = PERMANENT_UPGRADE_ERRORS.get(httpStatus);
    if (socket.equals(hedge)) {
      replaceHedge(socket, 0);
    } else if (hedge != null) {
      promoteHedge(hedge, reason);
    } else if (!isAwaitingAnswer(socket)
        && environment.getMonotonicNanos() - lastWriteNanos > IDLE_NANOS) {
      closeSockets();
      reconnectAfterIdleDelay(
          environment.getRandom().nextLong(MIN_IDLE_DELAY_MILLIS, MAX_IDLE_DELAY_MILLIS));
      session.handleDisconnected(reason);
    } else if (permanentError == null || refusalPolicy.hasBeenAttached()) {
      if (httpStatus == ErrorCode.OVERLOADED.getHttpStatus()) {
        refusedHelloCount++;
      }
      reconnect(0);
      session.handleDisconnected(reason);
    } else {
      session.handleRefusal(HostError.of(permanentError, reason));
    }
  }

  @Override
  public FrameSocket openStandby(Destination destination, FrameSocket.Listener listener) {
    var socket =
        new FrameSocket(eventLoop, options, destination, requestTarget, roundTrip, listener);
    socket.connect(true);
    return socket;
  }

  @Override
  public void sendHello(FrameSocket socket, long moveTicket) {
    String token = options.tokenSupplier().get();
    hasToken = !token.isEmpty();
    if (!socket.equals(primary)) {
      refreshAfterStandbyHello = null;
    }
    boolean isMovable = !options.movesToOwner();
    ClientFrame.Hello hello =
        session.createHello(token, !socket.equals(primary), isMovable, moveTicket, ++lastSocketId);
    // A random order is meant to spread an object's sockets over the nodes.
    boolean acceptsRoutes = isMovable && options.nodeOrder() == NodeOrder.HASHED;
    socket.sendHello(hello.withResumption(acceptsRoutes, hello.subscriptionTicket()));
  }

  @Override
  public void onMoved(FrameSocket socket, List<ServerFrame> frames) {
    move = null;
    closeSockets();
    primary = socket;
    socket.setListener(this);
    session.handleMoved();
    repeatRefreshOnNewPrimary();
    for (int index = 0; index < frames.size() && socket.isOpen(); index++) {
      onFrame(socket, frames.get(index));
    }
  }

  @Override
  public void onMoveFailed(boolean isPrimaryReplaced) {
    move = null;
    if (isPrimaryReplaced) {
      reconnect(0);
      session.handleDisconnected("the socket to which the connection moved is lost");
    }
  }

  private void startMove(FrameSocket socket, ServerFrame.Move request) {
    if (move == null && session.isAttached()) {
      move =
          new ConnectionMove(
              this,
              request,
              connectionId,
              nodeSelector.listDestinations(socket.getDestination(), request));
      move.tryNextDestination();
    }
  }

  private boolean isPrimaryReplaced() {
    return move != null && move.isPrimaryReplaced();
  }

  private void cancelMove() {
    if (move != null) {
      move.cancel();
      move = null;
    }
  }

  private void handleWelcome(FrameSocket socket, ServerFrame.Welcome welcome) {
    if (replacedNodeKey != null && ownerName != null && !welcome.ownerName().equals(ownerName)) {
      options.hedgeBudget().recordFailover(replacedNodeKey, environment.getMonotonicNanos());
    }
    replacedNodeKey = null;
    if (!session.isAttached()) {
      nodeSelector.setRoute(null);
      listenForFailover(socket);
    }
    ownerName = welcome.ownerName();
    connectionId = welcome.connectionId();
    refusedHelloCount = 0;
    refusalPolicy.recordWelcome();
    nodeSelector.restartRotation();
    if (nodeSelector.planMove(socket.getNodeUrl(), welcome.ownerUrl())) {
      closeSockets();
      openSocket();
      session.handleDisconnected("moving to the owner " + welcome.ownerName());
    } else {
      session.handleFrame(welcome);
    }
  }

  private void listenForFailover(FrameSocket socket) {
    removeFailoverListener.run();
    Runnable probe =
        () -> {
          if (socket.isOpen()) {
            socket.probeNow();
          }
        };
    removeFailoverListener =
        options
            .hedgeBudget()
            .addFailoverListener(
                socket.getDestination().getNodeKey(), () -> eventLoop.execute(probe));
  }

  private void handleClose(HostError error) {
    // A refused token is no reason for a load balancer to choose another node.
    if (!session.isAttached() && error.getHttpStatus() != ErrorCode.UNAUTHORIZED.getHttpStatus()) {
      refusedHelloCount++;
    }
    long nowMillis = TimeUnit.NANOSECONDS.toMillis(environment.getMonotonicNanos());
    boolean isTransient =
        !error.isRetryable()
            && refusalPolicy.recordRefusal(
                error,
                hasToken,
                session.hasPendingWrites(),
                nodeSelector.refreshUrls().size(),
                nowMillis);
    session.handleFrame(new ServerFrame.Close(isTransient ? error.withRetryAfterMillis(1) : error));
  }

  private void promoteHedge(FrameSocket socket, String reason) {
    hedge = null;
    closeSockets();
    primary = socket;
    session.handleDisconnected(reason);
    // A listener may have closed the session.
    if (socket.isOpen()) {
      session.handleHelloSent();
      repeatRefreshOnNewPrimary();
    }
  }

  private void replaceHedge(FrameSocket socket, long minimumDelayMillis) {
    socket.close();
    hedge = null;
    scheduleAttempt(minimumDelayMillis);
  }

  private void cancelHedge() {
    hedgeCount = 0;
    if (budgetedNodeKey != null) {
      options.hedgeBudget().release(budgetedNodeKey);
      budgetedNodeKey = null;
    }
    if (nextAttempt != null) {
      nextAttempt.cancel(false);
      nextAttempt = null;
    }
    if (hedge != null) {
      hedge.close();
      hedge = null;
    }
  }

  /** Leaves a failover's first second to the clients that wait. A call ends the delay. */
  private void reconnectAfterIdleDelay(long delayMillis) {
    if (delayMillis <= 0 || session.getPendingCallCount() > 0) {
      openSocket();
    } else {
      nextAttempt =
          eventLoop.schedule(
              () -> reconnectAfterIdleDelay(delayMillis - IDLE_POLL_MILLIS),
              IDLE_POLL_MILLIS,
              TimeUnit.MILLISECONDS);
    }
  }

  /**
   * The backoff applies between rounds, so a few dead nodes add little delay. A session with a
   * pending call has none in its first round, and so precedes the others. Hedges skip the silent
   * node, and with it some rounds' starts, so theirs grows with every attempt.
   */
  private void scheduleAttempt(long minimumDelayMillis) {
    int doublings =
        primary != null ? hedgeCount - 1 : nodeSelector.isAtRoundStart() ? backoffDoublings++ : 0;
    long backoffMillis =
        Math.min(MAX_BACKOFF_MILLIS, FIRST_BACKOFF_MILLIS << Math.clamp(doublings, 0, 16));
    boolean isUrgent =
        primary == null
            && backoffDoublings <= 1
            && minimumDelayMillis == 0
            && session.getPendingCallCount() > 0;
    long delayMillis =
        isUrgent ? 0 : minimumDelayMillis + environment.getRandom().nextLong(backoffMillis);
    nextAttempt = eventLoop.schedule(this::openSocket, delayMillis, TimeUnit.MILLISECONDS);
  }
}
