package dev.tenure.simulation.port;

import dev.tenure.core.model.Address;
import dev.tenure.core.model.Peer;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.FrameTransport;
import dev.tenure.core.port.PeerNetwork;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One process's side of the {@link SimulatedNetwork}: its outgoing connections and its watches. */
public final class NetworkEndpoint implements PeerNetwork {
  private static final Service[] SERVICES = Service.values();

  record Route(int sourceLoopIndex, Address target, Lane lane) {}

  final int machine;
  final Peer peer;
  final SimulatedProcess process;
  boolean isFrozen;

  /** The processes that have not authorized this one's latest connection to them. */
  final Set<NetworkEndpoint> unauthorizedTargets = new HashSet<>();

  private final World world;
  private final SimulatedNetwork network;
  private final TrafficCounts traffic;
  private final Map<Route, PeerConnection> connections = new LinkedHashMap<>();
  private final Map<Peer, Heartbeat> heartbeats = new LinkedHashMap<>();
  private final List<Transport> transports = new ArrayList<>();
  private @Nullable Listener listener;

  NetworkEndpoint(
      World world,
      SimulatedNetwork network,
      int machine,
      Peer peer,
      SimulatedProcess process,
      TrafficCounts traffic) {
    this.world = world;
    this.network = network;
    this.machine = machine;
    this.peer = peer;
    this.process = process;
    this.traffic = traffic;
  }

  /** Returns the number of open connections that this process started, heartbeats included. */
  public int getConnectionCount() {
    return connections.size() + heartbeats.size();
  }

  @Override
  public void setListener(Listener newListener) {
    listener = newListener;
  }

  /** Creates the transport of the loop with the next index. */
  public FrameTransport addTransport(SimulatedProcess loop) {
    transports.add(new Transport(transports.size(), loop));
    return transports.getLast();
  }

  @Override
  public Watch watch(Peer target) {
    Heartbeat heartbeat =
        heartbeats.computeIfAbsent(
            target,
            _ -> {
              traffic.countConnection();
              return new Heartbeat(world, network, this, getEndpoint(target));
            });
    return heartbeat.addWatch(() -> heartbeats.remove(target));
  }

  /** Runs {@code event} on the loop, if the process is listening. */
  void notifyListener(long delayNanos, Consumer<Listener> event) {
    process.post(
        delayNanos,
        () -> {
          if (listener != null) {
            event.accept(listener);
          }
        });
  }

  void notifyReceiver(int loopIndex, Consumer<FrameTransport.Receiver> event) {
    Transport transport = transports.get(loopIndex);
    transport.loop.post(0, () -> event.accept(Objects.requireNonNull(transport.receiver)));
  }

  void removeConnection(Route route) {
    connections.remove(route);
  }

  /** Reacts to a change of the links or of the set of processes. */
  void refresh() {
    List.copyOf(connections.values()).forEach(PeerConnection::refresh);
    heartbeats.values().forEach(Heartbeat::refresh);
  }

  /** Frames that were sent just before the process ended may still arrive. */
  void close(boolean notifiesTargets) {
    for (PeerConnection connection : List.copyOf(connections.values())) {
      world.schedule(network.drawLatencyNanos(), () -> connection.close(notifiesTargets));
    }
  }

  private PeerConnection openConnection(Route route) {
    traffic.countConnection();
    return new PeerConnection(world, network, this, getEndpoint(route.target().peer()), route);
  }

  private NetworkEndpoint getEndpoint(Peer target) {
    return Objects.requireNonNull(network.findEndpoint(target), "peer never existed");
  }

  private final class Transport implements FrameTransport {
    private final int loopIndex;
    private final SimulatedProcess loop;
    private @Nullable Receiver receiver;

    Transport(int loopIndex, SimulatedProcess loop) {
      this.loopIndex = loopIndex;
      this.loop = loop;
    }

    @Override
    public void setReceiver(Receiver newReceiver) {
      receiver = newReceiver;
    }

    @Override
    public void send(Address target, Lane lane, byte[] frame) {
      if (frame.length > MAX_FRAME_BYTES || target.peer().equals(peer)) {
        throw new IllegalArgumentException(
            "invalid frame: target=%s, length=%d".formatted(target, frame.length));
      }
      if (!loop.isAlive()) {
        return;
      }
      loop.checkThread();
      Service service = SERVICES[frame[0]];
      if (!target.peer().speaksProtocol(service.getMinProtocol())) {
        throw new AssertionError(
            "the target's protocol lacks the service: target=%s, service=%s"
                .formatted(target, service));
      }
      world.addToDigest(frame);
      world.trace(loop, () -> "send %s to %s, %d bytes".formatted(service, target, frame.length));
      connections
          .computeIfAbsent(new Route(loopIndex, target, lane), NetworkEndpoint.this::openConnection)
          .send(frame);
      traffic.countFrame(service);
    }
  }
}
