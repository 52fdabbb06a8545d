package dev.tenure.simulation.fleet;

import dev.tenure.core.endpoint.PlainMessage;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.routing.ClientSession;
import dev.tenure.core.routing.ClientSocket;
import dev.tenure.core.routing.EncodedFrame;
import dev.tenure.core.routing.Router;
import dev.tenure.simulation.port.SimulatedProcess;
import dev.tenure.simulation.port.World;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A {@code tenure.v1} WebSocket between a client and one process, with a constant latency. */
final class SimulatedSocket implements ClientSocket {
  private final World world;
  private final SimulatedProcess loop;
  private final Router router;
  private final Function<ClientFrame.Hello, Router.SessionRequest> requestFactory;
  private final Consumer<ServerFrame> onFrame;
  private final Runnable onClosed;
  private final Cancellable exitListener;
  private final long latencyNanos;
  private final ArrayDeque<ClientFrame> unreadFrames = new ArrayDeque<>();
  private @Nullable ClientSession session;
  private boolean isReading = true;
  private boolean isClosedAtClient;

  SimulatedSocket(
      World world,
      SimulatedNode node,
      Function<ClientFrame.Hello, Router.SessionRequest> requestFactory,
      Consumer<ServerFrame> onFrame,
      Runnable onClosed) {
    this.world = world;
    this.loop = node.getLoop();
    this.router = node.getCore().getRouter();
    this.requestFactory = requestFactory;
    this.onFrame = onFrame;
    this.onClosed = onClosed;
    this.latencyNanos = world.drawNanos(0.05, 20);
    this.exitListener = node.addExitListener(() -> deliverToClient(onClosed));
  }

  void sendFromClient(ClientFrame frame) {
    loop.post(
        latencyNanos,
        () -> {
          unreadFrames.add(frame);
          readFrames();
        });
  }

  /** The node may learn of it late, when the client already has its next socket. */
  void closeFromClient() {
    isClosedAtClient = true;
    exitListener.cancel();
    loop.post(
        latencyNanos + world.drawNanos(0.1, 1000),
        () -> {
          unreadFrames.clear();
          if (session != null) {
            session.handleClosed();
          }
        });
  }

  @Override
  public void sendFrame(EncodedFrame frame) {
    if (!loop.isAlive()) {
      return;
    }
    for (ServerFrame decoded : frame.decodeAll()) {
      deliverToClient(() -> onFrame.accept(decoded));
    }
    loop.post(
        latencyNanos, () -> Objects.requireNonNull(session).handleBytesWritten(frame.length()));
  }

  @Override
  public void sendPlainMessage(PlainMessage message) {
    throw new IllegalStateException("a plain message was sent to a tenure.v1 socket");
  }

  @Override
  public void setReading(boolean shouldRead) {
    isReading = shouldRead;
    loop.post(0, this::readFrames);
  }

  @Override
  public void runAfterOutput(Runnable task) {
    loop.post(0, task);
  }

  @Override
  public void close(int statusCode, String reason) {
    deliverToClient(onClosed);
  }

  private void readFrames() {
    while (isReading && !unreadFrames.isEmpty()) {
      ClientFrame frame = unreadFrames.remove();
      if (session == null) {
        session = router.openSession(requestFactory.apply((ClientFrame.Hello) frame), this);
      } else {
        session.handleFrame(frame);
      }
    }
  }

  private void deliverToClient(Runnable event) {
    world.schedule(
        latencyNanos,
        () -> {
          if (!isClosedAtClient) {
            event.run();
          }
        });
  }
}
