package dev.tenure.core.session.routing;

import dev.tenure.api.ObjectId;
import dev.tenure.core.cluster.placement.SocketMover;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.ServerFrame;
import java.util.function.Consumer;

/**
 * Represents a {@code tenure.v1} socket to the {@link SocketMover}, from its first Welcome until it
 * closes.
 *
 * <p>Thread: the shard.
 */
final class SocketMobility implements SocketMover.Socket {
  private final SocketMover mover;
  private final ObjectId objectId;
  private final Consumer<ServerFrame> sendFrame;
  private final boolean isMovable;
  private final boolean isHedge;
  private Runnable removeFromMover = () -> {};
  private boolean wasAsked;
  private boolean hasMoved;

  SocketMobility(
      SocketMover mover,
      ObjectId objectId,
      ClientFrame.Hello hello,
      Consumer<ServerFrame> sendFrame) {
    this.mover = mover;
    this.objectId = objectId;
    this.sendFrame = sendFrame;
    isMovable = hello.isMovable();
    isHedge = hello.isStandby() && hello.moveTicket() == 0;
  }

  @Override
  public void requestMove(ServerFrame.Move request) {
    wasAsked = true;
    sendFrame.accept(request);
  }

  void handleFirstWelcome() {
    if (!isMovable) {
      removeFromMover = mover.addFixedSocket(objectId);
      return;
    }
    mover.addSocket(objectId, this);
    removeFromMover = () -> mover.removeSocket(objectId, this, hasMoved);
    if (isHedge) {
      mover.scheduleReturn(this);
    }
  }

  void handleFailure(HostError error) {
    hasMoved = wasAsked && error.hasCode(ErrorCode.CONNECTION_REPLACED);
  }

  void handleEnded() {
    removeFromMover.run();
  }
}
