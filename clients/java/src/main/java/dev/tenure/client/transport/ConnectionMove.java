package dev.tenure.client.transport;

import dev.tenure.wire.ServerFrame;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves a connection to a standby socket, at the request of the node that holds its primary one.
 *
 * <p>Invariant: the standby's frames are held until the primary has delivered its Close, so the
 * session sees the object's output once and in order. A move that fails before the object has
 * switched sockets leaves the primary untouched.
 *
 * <p>Thread: the event loop.
 */
final class ConnectionMove implements FrameSocket.Listener {
  private static final int MAX_HELD_FRAME_COUNT = 16_384;

  interface Host {
    FrameSocket openStandby(Destination destination, FrameSocket.Listener listener);

    void sendHello(FrameSocket socket, long moveTicket);

    /** {@code frames} start with the Welcome of {@code socket}. */
    void onMoved(FrameSocket socket, List<ServerFrame> frames);

    void onMoveFailed(boolean isPrimaryReplaced);
  }

  private final Host host;
  private final ServerFrame.Move request;
  private final long connectionId;
  private final Iterator<Destination> destinations;
  private final List<ServerFrame> heldFrames = new ArrayList<>();
  private @Nullable FrameSocket standby;
  private boolean isActivated;
  private boolean isPrimaryReplaced;

  ConnectionMove(
      Host host, ServerFrame.Move request, long connectionId, List<Destination> destinations) {
    this.host = host;
    this.request = request;
    this.connectionId = connectionId;
    this.destinations = destinations.iterator();
  }

  /** Opens a standby socket at the next destination, or fails the move. */
  void tryNextDestination() {
    cancel();
    if (destinations.hasNext() && !isActivated) {
      standby = host.openStandby(destinations.next(), this);
    } else {
      host.onMoveFailed(isPrimaryReplaced);
    }
  }

  /** Takes the primary's {@code connection_replaced}, and returns whether this move caused it. */
  boolean handlePrimaryReplaced() {
    isPrimaryReplaced = isActivated;
    completeIfReady();
    return isPrimaryReplaced;
  }

  boolean isPrimaryReplaced() {
    return isPrimaryReplaced;
  }

  void cancel() {
    if (standby != null) {
      standby.close();
      standby = null;
    }
  }

  @Override
  public boolean isAwaitingAnswer(FrameSocket socket) {
    return heldFrames.isEmpty();
  }

  @Override
  public void onOpened(FrameSocket socket) {
    host.sendHello(socket, request.ticket());
  }

  @Override
  public void onFrame(FrameSocket socket, ServerFrame frame) {
    if (heldFrames.isEmpty() && frame instanceof ServerFrame.Ready) {
      isActivated = true;
      socket.activateStandby(connectionId);
    } else if (isActivated
        && heldFrames.size() < MAX_HELD_FRAME_COUNT
        && (!heldFrames.isEmpty() || frame instanceof ServerFrame.Welcome)) {
      heldFrames.add(frame);
      completeIfReady();
    } else if (request.isLeaving()) {
      tryNextDestination();
    } else {
      // The node is running and has declined, so no later destination is the object's.
      cancel();
      host.onMoveFailed(isPrimaryReplaced);
    }
  }

  @Override
  public void onMalformedFrame(String description) {
    tryNextDestination();
  }

  @Override
  public void onWritable() {}

  @Override
  public void onSuspicionChanged(FrameSocket socket) {
    // After the Activate there is no other socket to return to, so only a timeout ends the move.
    if (!isActivated) {
      tryNextDestination();
    }
  }

  @Override
  public void onLost(FrameSocket socket, String reason, int httpStatus) {
    tryNextDestination();
  }

  private void completeIfReady() {
    if (isPrimaryReplaced && standby != null && !heldFrames.isEmpty()) {
      host.onMoved(standby, heldFrames);
    }
  }
}
