package dev.tenure.simulation.fleet;

import dev.tenure.api.ObjectId;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.session.output.OutputSocket;
import dev.tenure.core.session.routing.ClientSession;
import dev.tenure.core.session.routing.ClientSocket;
import dev.tenure.core.session.routing.Router;
import dev.tenure.core.session.routing.SessionRequest;
import dev.tenure.core.shard.Shard;
import dev.tenure.simulation.port.SimulatedProcess;
import dev.tenure.simulation.port.World;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A WebSocket between a client and one process, with a constant latency. Some writes block it for a
 * round trip.
 */
public final class SimulatedSocket implements ClientSocket, OutputSocket {
  /** The client's end. */
  public interface Listener {
    void handleFrame(ServerFrame frame);

    void handlePlainMessage(PlainMessage message);

    void handleClosed();
  }

  private final World world;
  private final SimulatedProcess loop;
  private final Router router;
  private final Listener listener;
  private final Cancellable exitListener;
  private final long latencyNanos;
  private final ArrayDeque<Runnable> unreadFrames = new ArrayDeque<>();
  private @Nullable ClientSession session;
  private final List<EncodedFrame> queuedFrames = new ArrayList<>();
  private boolean isReading = true;
  private boolean isWritable = true;
  private boolean isClosedAtClient;

  public SimulatedSocket(World world, SimulatedNode node, ObjectId objectId, Listener listener) {
    this.world = world;
    // A node puts the sockets of a crowded object on any of its shards.
    Shard shard =
        world.drawChance(node.getCrowdedSocketShare())
            ? world.drawElement(node.getCore().getShards())
            : node.getCore().getShard(objectId);
    this.loop = node.getLoop().getShardLoops().get(shard.getContext().shardIndex());
    this.router = shard.getRouter();
    this.listener = listener;
    this.latencyNanos = world.drawNanos(0.05, 20);
    this.exitListener = node.addExitListener(() -> deliverToClient(listener::handleClosed));
  }

  public void open(SessionRequest request) {
    deliverToNode(() -> session = router.openSession(request, this));
  }

  /** Passes a frame or a plain message to the node's session, after {@link #open}. */
  public void sendFromClient(Consumer<ClientSession> input) {
    deliverToNode(() -> input.accept(Objects.requireNonNull(session)));
  }

  /** The node may learn of it late, when the client already has its next socket. */
  public void closeFromClient() {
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
  public OutputSocket getOutput() {
    return this;
  }

  @Override
  public void queueFrame(EncodedFrame frame) {
    queuedFrames.add(frame);
  }

  @Override
  public int getQueuedBytes() {
    return queuedFrames.stream().mapToInt(frame -> 1 + frame.getLength()).sum();
  }

  @Override
  public boolean isWritable() {
    return isWritable;
  }

  @Override
  public int writeChunk() {
    int byteCount = getQueuedBytes();
    deliverQueuedFrames();
    if (world.drawChance(0.1)) {
      isWritable = false;
      loop.post(
          2 * latencyNanos,
          () -> {
            isWritable = true;
            Objects.requireNonNull(session).handleWritable();
          });
    }
    return byteCount;
  }

  @Override
  public void setReading(boolean shouldRead) {
    isReading = shouldRead;
    loop.post(0, this::readFrames);
  }

  @Override
  public void close(int statusCode, String reason) {
    deliverQueuedFrames();
    deliverToClient(listener::handleClosed);
  }

  private void deliverQueuedFrames() {
    if (loop.isAlive()) {
      queuedFrames.forEach(this::deliverFrame);
    }
    queuedFrames.clear();
  }

  private void deliverFrame(EncodedFrame frame) {
    byte[] content = frame.toByteArray();
    if (frame.isPlain()) {
      var message = new PlainMessage(content, frame.getType() == EncodedFrame.PLAIN_TEXT);
      deliverToClient(() -> listener.handlePlainMessage(message));
    } else {
      ServerFrameCodec.decodeAll(content)
          .forEach(decoded -> deliverToClient(() -> listener.handleFrame(decoded)));
    }
  }

  private void deliverToNode(Runnable input) {
    loop.post(
        latencyNanos,
        () -> {
          unreadFrames.add(input);
          readFrames();
        });
  }

  private void readFrames() {
    while (isReading && !unreadFrames.isEmpty()) {
      unreadFrames.remove().run();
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
