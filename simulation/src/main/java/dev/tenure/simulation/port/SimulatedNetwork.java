package dev.tenure.simulation.port;

import dev.tenure.core.model.Peer;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The links between machines, which are numbered, and the processes that listen on them. A blocked
 * link or a machine without power is silent; a machine without the addressed process refuses.
 */
public final class SimulatedNetwork {
  /** What a process observes when it sends to a peer. */
  enum Reachability {
    REACHABLE,
    REFUSED,
    SILENT
  }

  private record Link(int sourceMachine, int targetMachine) {}

  private final World world;
  private final Map<UUID, NetworkEndpoint> endpoints = new HashMap<>();
  private final Set<NetworkEndpoint> liveEndpoints = new LinkedHashSet<>();
  private final Set<Link> blockedLinks = new HashSet<>();
  private final Set<Link> blockedDials = new HashSet<>();
  private final Set<Integer> silentMachines = new HashSet<>();

  private final Map<Integer, FrameFaults> frameFaultsByMachine = new HashMap<>();

  public double maxLatencyMillis = 1;

  /** The probability that a frame breaks its connection, and is lost with those behind it. */
  public double resetRate;

  public SimulatedNetwork(World world) {
    this.world = world;
  }

  /** Connects a new process on a machine, which has power from now on. */
  public NetworkEndpoint addEndpoint(
      int machine, Peer peer, SimulatedProcess process, TrafficCounts traffic) {
    var endpoint = new NetworkEndpoint(world, this, machine, peer, process, traffic);
    endpoints.put(peer.processId(), endpoint);
    liveEndpoints.add(endpoint);
    silentMachines.remove(machine);
    refreshEndpoints();
    return endpoint;
  }

  /** Disconnects a process that has ended. Without power, its machine answers nothing. */
  public void removeEndpoint(NetworkEndpoint endpoint, boolean hasPower) {
    liveEndpoints.remove(endpoint);
    if (!hasPower) {
      silentMachines.add(endpoint.machine);
    }
    endpoint.close(hasPower);
    refreshEndpoints();
  }

  /** Stops or continues a process's heartbeats in both directions, as SIGSTOP does. */
  public void setFrozen(NetworkEndpoint endpoint, boolean isFrozen) {
    endpoint.isFrozen = isFrozen;
    refreshEndpoints();
  }

  /** Blocks what each of {@code sourceMachines} sends to each of {@code targetMachines}. */
  public void blockLinks(Collection<Integer> sourceMachines, Collection<Integer> targetMachines) {
    for (int source : sourceMachines) {
      targetMachines.forEach(target -> blockedLinks.add(new Link(source, target)));
    }
    refreshEndpoints();
  }

  /**
   * Blocks the connections that {@code sourceMachine} opens to {@code targetMachine}, as a firewall
   * or a wrong advertised address does. Connections that the target opens work in both directions.
   */
  public void blockDials(int sourceMachine, int targetMachine) {
    blockedDials.add(new Link(sourceMachine, targetMachine));
    refreshEndpoints();
  }

  /** The faults end with {@link #unblockLinks}. */
  public void setFrameFaults(int machine, FrameFaults faults) {
    frameFaultsByMachine.put(machine, faults);
  }

  List<FrameFaults> listFrameFaults(NetworkEndpoint source, NetworkEndpoint target) {
    return frameFaultsByMachine.isEmpty()
        ? List.of()
        : Stream.of(source.machine, target.machine)
            .map(frameFaultsByMachine::get)
            .filter(Objects::nonNull)
            .toList();
  }

  public void unblockLinks() {
    frameFaultsByMachine.clear();
    blockedDials.clear();
    blockedLinks.clear();
    refreshEndpoints();
  }

  @Nullable NetworkEndpoint findEndpoint(Peer peer) {
    return endpoints.get(peer.processId());
  }

  Reachability getReachability(NetworkEndpoint source, NetworkEndpoint target) {
    if (isBlocked(source, target)
        || silentMachines.contains(target.machine)
        || (!blockedDials.isEmpty()
            && blockedDials.contains(new Link(source.machine, target.machine)))) {
      return Reachability.SILENT;
    } else if (target.process.isAlive()) {
      return Reachability.REACHABLE;
    }
    return isBlocked(target, source) ? Reachability.SILENT : Reachability.REFUSED;
  }

  boolean isBlocked(NetworkEndpoint sender, NetworkEndpoint receiver) {
    return !blockedLinks.isEmpty()
        && blockedLinks.contains(new Link(sender.machine, receiver.machine));
  }

  long drawLatencyNanos() {
    return world.drawNanos(0.05, maxLatencyMillis);
  }

  private void refreshEndpoints() {
    liveEndpoints.forEach(NetworkEndpoint::refresh);
  }
}
