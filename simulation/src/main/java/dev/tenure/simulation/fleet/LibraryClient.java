package dev.tenure.simulation.fleet;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Principal;
import dev.tenure.client.protocol.ClientSession;
import dev.tenure.client.protocol.SessionListener;
import dev.tenure.client.transport.ClientEnvironment;
import dev.tenure.client.transport.HedgeBudget;
import dev.tenure.client.transport.Link;
import dev.tenure.client.transport.NodeOrder;
import dev.tenure.client.transport.ObjectUris;
import dev.tenure.client.transport.SessionDriver;
import dev.tenure.client.transport.TransportOptions;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.session.routing.SessionRequest;
import dev.tenure.simulation.port.World;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ClientFrameCodec;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The Java library, with its silence detection, hedges and backoff, in virtual time. Each socket's
 * query is its index in {@link #links}, so that an object can tell the sockets apart. A move keeps
 * the query.
 */
public final class LibraryClient implements ClientEnvironment {
  /** How long a node keeps a socket from which it receives nothing. */
  private static final Duration NODE_TIMEOUT = Duration.ofMinutes(2);

  private static final URI BALANCER_URL = URI.create("http://127.0.0.2:80");

  /** How the client reaches the nodes. A balancer skips those that are not ready. */
  public enum Entry {
    URL_LIST,
    HASHING_BALANCER,
    /** Like the supplied configurations, it hashes unless the client names a node. */
    NAMING_BALANCER,
    RANDOM_BALANCER,
    FIRST_NODE
  }

  public final String name;
  public Entry entry;
  public final List<FaultyLink> links = new ArrayList<>();

  private final Fleet fleet;
  private final World world;
  private final ObjectId objectId;
  private final SessionDriver driver;
  private Collection<SimulatedNode> silentNodes = List.of();
  private long onlineAtNanos;
  private long clockOffsetMillis;
  private int clientIdCount;

  public LibraryClient(
      Fleet fleet, String name, ObjectId objectId, Entry entry, SessionListener listener) {
    this(fleet, name, objectId, entry, new HedgeBudget(), listener);
  }

  /** The clients of one process share {@code hedgeBudget}. */
  public LibraryClient(
      Fleet fleet,
      String name,
      ObjectId objectId,
      Entry entry,
      HedgeBudget hedgeBudget,
      SessionListener listener) {
    this.objectId = objectId;
    this.entry = entry;
    this.fleet = fleet;
    this.world = fleet.getWorld();
    this.name = name;
    var options =
        new TransportOptions(
            this::listUrls,
            () -> "",
            TransportOptions.DEFAULT_SILENCE_TIMEOUT,
            (_, uri, offers, handler) -> openLink(selectNode(uri, offers), handler),
            false,
            NodeOrder.HASHED,
            hedgeBudget,
            this);
    driver =
        new SessionDriver(
            createEventLoop(), options, ObjectUris.buildPath(objectId), listener, true);
    driver.start();
  }

  public ClientSession getSession() {
    return driver.getSession();
  }

  /** Returns the node of the oldest open socket. */
  public SimulatedNode getNode() {
    return listOpenLinks().getFirst().node;
  }

  public List<FaultyLink> listOpenLinks() {
    return links.stream().filter(link -> !link.isClosed).toList();
  }

  /** Cuts the client off. Its wall clock advances by {@code suspension} more than the fleet's. */
  public void goOffline(long durationNanos, Duration suspension) {
    onlineAtNanos = world.getNowNanos() + durationNanos;
    world.schedule(durationNanos, () -> clockOffsetMillis += suspension.toMillis());
    listOpenLinks().forEach(FaultyLink::makeHalfOpen);
  }

  /** Loses all later traffic between this client and {@code nodes}, without a close. */
  public void silenceNodes(Collection<SimulatedNode> nodes) {
    silentNodes = nodes;
  }

  /** Fails the handshakes of new sockets for {@code duration}. Open sockets keep working. */
  public void failHandshakes(Duration duration) {
    onlineAtNanos = world.getNowNanos() + duration.toNanos();
  }

  @Override
  public long getMonotonicNanos() {
    return world.getNowNanos();
  }

  @Override
  public long getWallMillis() {
    return world.getWallMillis() + clockOffsetMillis;
  }

  @Override
  public RandomGenerator getRandom() {
    return world.getRandom();
  }

  @Override
  public String createClientId() {
    return name + "-" + clientIdCount++;
  }

  private List<URI> listUrls() {
    if (entry != Entry.URL_LIST) {
      return List.of(BALANCER_URL);
    }
    return fleet.getNodes().stream().map(SimulatedNode::getUrl).toList();
  }

  private SimulatedNode selectNode(URI uri, String offers) {
    return switch (entry) {
      case URL_LIST -> fleet.getNodes().get(uri.getPort() - 1);
      case FIRST_NODE -> fleet.getNodes().getFirst();
      case RANDOM_BALANCER -> world.drawElement(fleet.getReadyNodes());
      case HASHING_BALANCER -> selectByHash(offers);
      case NAMING_BALANCER ->
          findByName(offers, ClientFrame.NODE_OFFER_PREFIX)
              .or(() -> findByName(offers, ClientFrame.NEXT_NODE_OFFER_PREFIX))
              .orElseGet(() -> selectByHash(offers));
    };
  }

  private Optional<SimulatedNode> findByName(String offers, String prefix) {
    List<String> offerList = List.of(offers.split(", "));
    return fleet.getReadyNodes().stream()
        .filter(node -> offerList.contains(prefix + node))
        .findFirst();
  }

  private SimulatedNode selectByHash(String offers) {
    String key = objectId + offers.replaceAll(".*?(attempt-[0-9]+|$)", "$1");
    return fleet.getReadyNodes().stream()
        .max(
            Comparator.comparingLong(
                node -> new SplittableRandom((node.getIndex() + key).hashCode()).nextLong()))
        .orElseThrow();
  }

  private Link openLink(SimulatedNode node, Link.Handler handler) {
    var link = new FaultyLink(handler, node, links.size());
    links.add(link);
    world.schedule(world.drawNanos(1, 100), link::finishHandshake);
    return link;
  }

  /** The library uses only {@code execute}, {@code schedule} and the future's {@code cancel}. */
  private EventLoop createEventLoop() {
    return createProxy(
        EventLoop.class,
        (_, method, arguments) -> {
          long delayNanos =
              switch (method.getName()) {
                case "execute" -> 0;
                case "schedule" -> ((TimeUnit) arguments[2]).toNanos((Long) arguments[1]);
                default -> throw new UnsupportedOperationException(method.toString());
              };
          Cancellable timer = world.schedule(delayNanos, (Runnable) arguments[0]);
          return createProxy(
              ScheduledFuture.class,
              (_, _, _) -> {
                timer.cancel();
                return true;
              });
        });
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  /** A socket that can stall, or lose everything without either end being told. */
  public final class FaultyLink implements Link, SimulatedSocket.Listener {
    /** Whether this is a hedge that the client has not activated. */
    public boolean isStandby;

    private final Handler handler;
    private final SimulatedNode node;
    private int index;
    private final ArrayDeque<Runnable> stalledEvents = new ArrayDeque<>();
    private @Nullable SimulatedSocket socket;
    private boolean isStalled;
    private boolean isHalfOpen;
    private boolean isClosed;

    private FaultyLink(Handler handler, SimulatedNode node, int index) {
      this.node = node;
      this.handler = handler;
      this.index = index;
    }

    public void stall(long durationNanos) {
      isStalled = true;
      world.schedule(
          durationNanos,
          () -> {
            isStalled = false;
            while (!stalledEvents.isEmpty()) {
              stalledEvents.remove().run();
            }
          });
    }

    public void makeHalfOpen() {
      if (!isHalfOpen && socket != null) {
        world.schedule(NODE_TIMEOUT.toNanos(), socket::closeFromClient);
      }
      isHalfOpen = true;
    }

    /** Tells the client that the socket is gone, but not the node. */
    public void resetAtClient() {
      makeHalfOpen();
      handler.onLost("reset", NO_STATUS);
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void writeMessage(byte[] bytes, int length) {
      for (ClientFrame frame : ClientFrameCodec.decodeAll(Arrays.copyOf(bytes, length))) {
        if (frame instanceof ClientFrame.Hello hello) {
          // Judged by the client's sockets, and not by the flag that is under test.
          isStandby = listOpenLinks().size() > 1;
          index = hello.moveTicket() == 0 ? index : listOpenLinks().getFirst().index;
          var request = new SessionRequest(objectId, Principal.named(name), "", "" + index, hello);
          transmit(() -> requireNonNull(socket).open(request));
        } else {
          isStandby &= !(frame instanceof ClientFrame.Activate);
          transmit(
              () -> requireNonNull(socket).sendFromClient(session -> session.handleFrame(frame)));
        }
      }
    }

    @Override
    public void close() {
      if (!isClosed && socket != null) {
        transmit(socket::closeFromClient);
      }
      isClosed = true;
    }

    @Override
    public void handleFrame(ServerFrame frame) {
      deliver(handler::onBytesReceived);
      deliver(() -> handler.onMessage(Unpooled.wrappedBuffer(ServerFrameCodec.encode(frame))));
    }

    @Override
    public void handlePlainMessage(PlainMessage message) {
      throw new IllegalStateException("a plain message was sent to a tenure.v1 socket");
    }

    @Override
    public void handleClosed() {
      deliver(() -> handler.onLost("closed", NO_STATUS));
    }

    private void finishHandshake() {
      if (world.getNowNanos() < onlineAtNanos || !node.isReady()) {
        handleClosed();
      } else if (!isClosed) {
        socket = new SimulatedSocket(world, node, objectId, this);
        deliver(handler::onBytesReceived);
        deliver(handler::onOpened);
      }
    }

    private void deliver(Runnable event) {
      transmit(
          () -> {
            if (!isClosed) {
              event.run();
            }
          });
    }

    private void transmit(Runnable event) {
      if (isHalfOpen || silentNodes.contains(node)) {
        return;
      }
      if (isStalled || !stalledEvents.isEmpty()) {
        stalledEvents.add(event);
      } else {
        event.run();
      }
    }
  }
}
