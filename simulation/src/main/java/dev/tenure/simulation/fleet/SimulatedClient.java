package dev.tenure.simulation.fleet;

import dev.tenure.api.ObjectId;
import dev.tenure.client.protocol.ClientSession;
import dev.tenure.client.protocol.SessionListener;
import dev.tenure.client.protocol.SessionTransport;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.session.routing.SessionRequest;
import dev.tenure.simulation.port.World;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs the Java client's {@link ClientSession} over sockets to ready nodes, chosen at random. */
public final class SimulatedClient implements SessionTransport {
  private final Fleet fleet;
  private final World world;
  private final ObjectId objectId;
  private final Function<ClientFrame.Hello, SessionRequest> requestFactory;
  private final ClientSession session;
  private Predicate<SimulatedNode> nodeFilter = _ -> true;
  private String clientId = "";
  private @Nullable SimulatedSocket socket;
  private Cancellable connectTimer = Cancellable.NONE;

  /** Connects shortly. {@code requestFactory} stands for the gateway's authorization. */
  public SimulatedClient(
      Fleet fleet,
      ObjectId objectId,
      Function<ClientFrame.Hello, SessionRequest> requestFactory,
      SessionListener listener) {
    this.fleet = fleet;
    this.objectId = objectId;
    this.world = fleet.getWorld();
    this.requestFactory = requestFactory;
    this.session = new ClientSession(this, listener, true);
    reconnect(0);
  }

  public ClientSession getSession() {
    return session;
  }

  public String getClientId() {
    return clientId;
  }

  /** Restricts the nodes that later sockets connect to. */
  public void setNodeFilter(Predicate<SimulatedNode> filter) {
    nodeFilter = filter;
  }

  /** Breaks the socket, with whatever is in flight on it, and connects again after the delay. */
  public void breakSocket(long delayMillis) {
    reconnect(delayMillis);
    session.handleDisconnected("the socket was closed");
  }

  @Override
  public long getTimeMillis() {
    return world.getWallMillis();
  }

  @Override
  public String createClientId() {
    clientId = "c" + HexFormat.of().toHexDigits(world.getRandom().nextInt());
    return clientId;
  }

  @Override
  public void requestFlush() {
    world.schedule(0, this::flush);
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    world.schedule(delayMillis * 1_000_000, task);
  }

  @Override
  public void reconnect(long minimumDelayMillis) {
    disconnect();
    long delayNanos = minimumDelayMillis * 1_000_000 + world.drawNanos(1, 200);
    connectTimer = world.schedule(delayNanos, this::connect);
  }

  @Override
  public void disconnect() {
    connectTimer.cancel();
    if (socket != null) {
      socket.closeFromClient();
      socket = null;
    }
  }

  private void connect() {
    List<SimulatedNode> nodes = fleet.getReadyNodes().stream().filter(nodeFilter).toList();
    if (nodes.isEmpty()) {
      reconnect(200);
      return;
    }
    SimulatedNode node = world.drawElement(nodes);
    world.trace(clientId, () -> "connects to " + node);
    socket = new SimulatedSocket(world, node, objectId, new SocketListener());
    session.handleConnected("");
  }

  private void flush() {
    for (ClientFrame frame = session.pollFrame(); frame != null; frame = session.pollFrame()) {
      sendFrame(Objects.requireNonNull(socket), frame);
    }
  }

  private void sendFrame(SimulatedSocket target, ClientFrame frame) {
    if (frame instanceof ClientFrame.Hello hello) {
      target.open(requestFactory.apply(hello));
    } else {
      target.sendFromClient(nodeSession -> nodeSession.handleFrame(frame));
    }
  }

  private final class SocketListener implements SimulatedSocket.Listener {
    @Override
    public void handleFrame(ServerFrame frame) {
      world.trace(clientId, () -> "receives " + frame);
      session.handleFrame(frame);
    }

    @Override
    public void handlePlainMessage(PlainMessage message) {
      throw new IllegalStateException("a plain message was sent to a tenure.v1 socket");
    }

    @Override
    public void handleClosed() {
      breakSocket(0);
    }
  }
}
