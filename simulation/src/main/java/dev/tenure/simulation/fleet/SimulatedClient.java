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
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.ServerFrame;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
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
  private BooleanSupplier connectCondition = () -> true;
  private String clientId = "";
  private @Nullable SimulatedSocket socket;
  private @Nullable Standby standby;
  private boolean isMovable;
  private long maxBackoffMillis;
  private long backoffMillis;
  private long connectionId;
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

  /** Delays each later socket until {@code condition} holds, without a longer backoff. */
  public void setConnectCondition(BooleanSupplier condition) {
    connectCondition = condition;
  }

  /** Makes later sockets move their connection away from a node that shuts down. */
  public void enableMoves() {
    isMovable = true;
  }

  /** Doubles the delay of each reconnect up to {@code maxMillis}, until a socket is attached. */
  public void enableBackoff(long maxMillis) {
    maxBackoffMillis = maxMillis;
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
    if (backoffMillis > 0) {
      delayNanos += world.drawNanos(backoffMillis / 2.0, (double) backoffMillis);
    }
    backoffMillis = Math.min(maxBackoffMillis, Math.max(25, 2 * backoffMillis));
    connectTimer = world.schedule(delayNanos, this::connect);
  }

  @Override
  public void disconnect() {
    connectTimer.cancel();
    closeStandby();
    if (socket != null) {
      socket.closeFromClient();
      socket = null;
    }
  }

  private void closeStandby() {
    if (standby != null) {
      standby.standbySocket.closeFromClient();
      standby = null;
    }
  }

  private void openStandby(Iterator<SimulatedNode> destinations, long moveTicket) {
    while (standby == null && destinations.hasNext()) {
      SimulatedNode node = destinations.next();
      if (fleet.getReadyNodes().contains(node)) {
        standby = new Standby(node, moveTicket, () -> openStandby(destinations, moveTicket));
      }
    }
  }

  private void connect() {
    if (!connectCondition.getAsBoolean()) {
      connectTimer = world.schedule(world.drawNanos(50, 150), this::connect);
      return;
    }
    List<SimulatedNode> nodes = fleet.getReadyNodes().stream().filter(nodeFilter).toList();
    if (nodes.isEmpty()) {
      reconnect(200);
      return;
    }
    SimulatedNode node = world.drawElement(nodes);
    world.trace(clientId, () -> "connects to " + node);
    socket = new SimulatedSocket(world, node, objectId, new SocketListener());
    if (isMovable) {
      sendFrame(socket, session.createHello("", false, true, 0, 0));
      session.handleHelloSent();
    } else {
      session.handleConnected("");
    }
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

  private class SocketListener implements SimulatedSocket.Listener {
    @Override
    public void handleFrame(ServerFrame frame) {
      world.trace(clientId, () -> "receives " + frame);
      if (frame instanceof ServerFrame.Welcome welcome) {
        connectionId = welcome.connectionId();
        backoffMillis = 0;
      }
      if (standby == null && frame instanceof ServerFrame.Move move && move.isLeaving()) {
        openStandby(List.copyOf(fleet.getNodes()).iterator(), move.ticket());
      } else if (standby != null
          && frame instanceof ServerFrame.Close close
          && close.error().hasCode(ErrorCode.CONNECTION_REPLACED)) {
        standby.replacePrimary();
      } else {
        session.handleFrame(frame);
      }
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

  /** The destination of a move. Its frames are held until the primary has delivered its Close. */
  private final class Standby extends SocketListener {
    private final SimulatedSocket standbySocket;
    private final Runnable onDeclined;
    private final List<ServerFrame> heldFrames = new ArrayList<>();
    private boolean isActivated;

    Standby(SimulatedNode node, long moveTicket, Runnable onDeclined) {
      this.onDeclined = onDeclined;
      standbySocket = new SimulatedSocket(world, node, objectId, this);
      sendFrame(standbySocket, session.createHello("", true, true, moveTicket, 0));
    }

    void replacePrimary() {
      standby = null;
      disconnect();
      socket = standbySocket;
      session.handleMoved();
      for (int index = 0; index < heldFrames.size() && isPrimary(); index++) {
        super.handleFrame(heldFrames.get(index));
      }
    }

    @Override
    public void handleFrame(ServerFrame frame) {
      if (isPrimary()) {
        super.handleFrame(frame);
      } else if (!(frame instanceof ServerFrame.Ready)) {
        heldFrames.add(frame);
      } else if (!isActivated) {
        isActivated = true;
        sendFrame(standbySocket, new ClientFrame.Activate(connectionId));
      }
    }

    @Override
    public void handleClosed() {
      if (isPrimary()) {
        super.handleClosed();
      } else {
        closeStandby();
        onDeclined.run();
      }
    }

    private boolean isPrimary() {
      return standbySocket.equals(socket);
    }
  }
}
