package dev.tenure.core.session.routing;

import dev.tenure.api.ObjectId;
import dev.tenure.core.cluster.placement.SocketMover;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Peer;
import dev.tenure.core.port.Cancellable;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Represents a {@code tenure.v1} socket to the {@link SocketMover}, from its first Welcome until it
 * closes. If its client follows routes, it keeps that client's route current, and asks it to move
 * to the owner while the socket is forwarded.
 *
 * <p>Thread: the shard.
 */
final class SocketMobility implements SocketMover.Socket {
  /** Three requests precede the 5 s after which the object would approach its sockets. */
  private static final long RETURN_INTERVAL_NANOS = Duration.ofMillis(1500).toNanos();

  private static final int MAX_RETURN_REQUEST_COUNT = 3;

  /** The object follows a socket that has moved here, after a pause of up to two minutes. */
  private static final long FOLLOWING_TIMEOUT_NANOS = Duration.ofMinutes(3).toNanos();

  private final RoutingContext context;
  private final SocketMover mover;
  private final ObjectId objectId;
  private final Consumer<ServerFrame> sendFrame;
  private final boolean isMovable;
  private final boolean acceptsRoutes;
  private final boolean isHedge;
  private final boolean hasArrivedByMove;
  private Runnable removeFromMover = () -> {};
  private Cancellable returnTimer = Cancellable.NONE;

  /** That of the last Welcome; null before the first, and after the socket has closed. */
  private @Nullable Peer owner;

  private ServerFrame.@Nullable Route sentRoute;
  private int returnRequestCount;
  private boolean isReturning;
  private boolean wasAsked;
  private boolean hasMoved;

  SocketMobility(
      RoutingContext context,
      ObjectId objectId,
      ClientFrame.Hello hello,
      Consumer<ServerFrame> sendFrame) {
    this.context = context;
    this.mover = context.socketMover;
    this.objectId = objectId;
    this.sendFrame = sendFrame;
    isMovable = hello.isMovable();
    acceptsRoutes = isMovable && hello.acceptsRoutes();
    isHedge = hello.isStandby() && hello.moveTicket() == 0;
    hasArrivedByMove = hello.moveTicket() != 0;
  }

  @Override
  public void requestMove(ServerFrame.Move request) {
    wasAsked = true;
    refreshRoute();
    sendFrame.accept(request);
    if (request.isToOwner() && owner != null) {
      isReturning = true;
      scheduleReturn(RETURN_INTERVAL_NANOS);
    }
  }

  @Override
  public void refreshRoute() {
    if (acceptsRoutes && owner != null) {
      ServerFrame.Route route = mover.getRoutes().createRoute(ObjectKey.of(objectId), owner);
      if (!route.equals(sentRoute)) {
        sentRoute = route;
        sendFrame.accept(route);
      }
    }
  }

  void handleWelcome(Peer newOwner) {
    boolean isFirst = owner == null;
    if (newOwner.equals(owner)) {
      return;
    }
    owner = newOwner;
    if (isFirst) {
      addToMover();
    }
    if (acceptsRoutes) {
      returnRequestCount = 0;
      isReturning = false;
      scheduleReturn(isFirst && hasArrivedByMove ? FOLLOWING_TIMEOUT_NANOS : RETURN_INTERVAL_NANOS);
      refreshRoute();
    }
  }

  void handleFailure(HostError error) {
    hasMoved = wasAsked && error.hasCode(ErrorCode.CONNECTION_REPLACED);
  }

  void handleEnded() {
    owner = null;
    returnTimer.cancel();
    if (hasMoved && returnRequestCount > 0) {
      mover.recordReturnResult(true);
    }
    removeFromMover.run();
  }

  private void addToMover() {
    if (!isMovable) {
      removeFromMover = mover.addFixedSocket(objectId);
      return;
    }
    mover.addSocket(objectId, this);
    removeFromMover = () -> mover.removeSocket(objectId, this, hasMoved);
    if (isHedge && !acceptsRoutes) {
      mover.scheduleReturn(this);
    }
  }

  private void scheduleReturn(long delayNanos) {
    returnTimer.cancel();
    Peer target = owner;
    if (target != null && !target.equals(context.cluster.getLocalPeer())) {
      returnTimer = context.scheduler.schedule(delayNanos, () -> requestReturn(target));
    }
  }

  private void requestReturn(Peer target) {
    if (isReturning) {
      isReturning = false;
      mover.recordReturnResult(false);
    }
    if (mover.shouldDelayReturn() || context.cluster.getProfiles().isLeaving(target)) {
      scheduleReturn(RETURN_INTERVAL_NANOS);
    } else if (returnRequestCount < MAX_RETURN_REQUEST_COUNT
        && mover.tryRequestReturn(objectId, this, target)) {
      returnRequestCount++;
    }
  }
}
