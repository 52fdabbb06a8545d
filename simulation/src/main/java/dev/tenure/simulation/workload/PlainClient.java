package dev.tenure.simulation.workload;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Principal;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.session.routing.SessionRequest;
import dev.tenure.simulation.check.Checker;
import dev.tenure.simulation.check.Command;
import dev.tenure.simulation.check.Execution;
import dev.tenure.simulation.check.Observation;
import dev.tenure.simulation.check.Violation;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.fleet.SimulatedSocket;
import dev.tenure.simulation.port.World;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ServerFrame;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A client of a plain WebSocket. It never resends, so each message applies at most once, and is
 * answered in order unless the socket closes.
 */
public final class PlainClient implements SimulatedSocket.Listener {
  /** {@code command} is null for a read. */
  private record Call(
      @Nullable Command command, List<Execution> expected, Consumer<Observation> onAnswer) {}

  private final Fleet fleet;
  private final Checker checker;
  private final String name;
  private final ObjectId objectId;
  private final ArrayDeque<Call> pendingCalls = new ArrayDeque<>();
  private @Nullable SimulatedSocket socket;
  private int socketCount;
  private long lastNumber;

  public PlainClient(Fleet fleet, Checker checker, String name, ObjectId objectId) {
    this.fleet = fleet;
    this.checker = checker;
    this.name = name;
    this.objectId = objectId;
  }

  public int getPendingCallCount() {
    return pendingCalls.size();
  }

  /** Sends a write, on a new socket if necessary. It does nothing while no node is ready. */
  public void write(Command.Kind kind, int argument) {
    if (tryConnect()) {
      send(new Command(name + "-" + socketCount, ++lastNumber, kind, argument, 20), _ -> {});
    }
  }

  public void read(Consumer<Observation> onAnswer) {
    if (tryConnect()) {
      send(null, onAnswer);
    }
  }

  /** Closes the socket, and leaves the outcomes of its pending calls unknown. */
  public void close() {
    if (socket != null) {
      socket.closeFromClient();
      socket = null;
    }
    pendingCalls.clear();
  }

  @Override
  public void handleFrame(ServerFrame frame) {
    throw new Violation("protocol", "the plain socket of %s received %s", name, frame);
  }

  @Override
  public void handlePlainMessage(PlainMessage message) {
    var reader = new ByteReader(message.payload());
    boolean isReply = reader.readBoolean();
    Call call = isReply ? pendingCalls.poll() : new Call(null, List.of(), _ -> {});
    if (call == null) {
      throw new Violation("P6", "%s received more replies than it sent messages", name);
    }

    Execution seen = Ledger.readExecution(checker, objectId, reader);
    var observation = new Observation(name, seen, null, call.expected(), call.command());
    checker.recordObservation(observation);
    call.onAnswer().accept(observation);
  }

  @Override
  public void handleClosed() {
    fleet.getWorld().countEvent(name, "simulated_plain_socket_closed");
    close();
  }

  private boolean tryConnect() {
    if (socket == null && !fleet.getReadyNodes().isEmpty()) {
      World world = fleet.getWorld();
      socket = new SimulatedSocket(world, world.drawElement(fleet.getReadyNodes()), objectId, this);
      socket.open(new SessionRequest(objectId, Principal.ANONYMOUS, "", "", null));
      socketCount++;
    }
    return socket != null;
  }

  private void send(@Nullable Command command, Consumer<Observation> onAnswer) {
    pendingCalls.add(new Call(command, checker.getObservedLeaves(objectId), onAnswer));
    var message = new PlainMessage(command == null ? new byte[0] : command.encode(), false);
    Objects.requireNonNull(socket).sendFromClient(session -> session.handlePlainMessage(message));
  }

  @Override
  public String toString() {
    return name + " of " + objectId;
  }
}
