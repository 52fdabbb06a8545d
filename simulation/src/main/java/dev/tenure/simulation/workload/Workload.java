package dev.tenure.simulation.workload;

import dev.tenure.api.ObjectId;
import dev.tenure.core.port.Cancellable;
import dev.tenure.simulation.check.Checker;
import dev.tenure.simulation.check.Command;
import dev.tenure.simulation.check.Execution;
import dev.tenure.simulation.check.Observation;
import dev.tenure.simulation.check.Violation;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.port.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Random, uneven traffic on a few objects, with bursts, reconnects and idle periods. */
public final class Workload {
  private static final int MAX_PENDING_CALLS = 12;
  private static final int MAX_FINAL_ATTEMPTS = 5;

  private final Fleet fleet;
  private final World world;
  private final int objectCount;
  private final double maxGapMillis;
  private final boolean usesAlarmsAndOutbox;
  private final List<SocketClient> sockets = new ArrayList<>();
  private final List<HttpClient> httpClients = new ArrayList<>();
  private Cancellable timer = Cancellable.NONE;

  public Workload(Fleet fleet, Checker checker) {
    this.fleet = fleet;
    this.world = fleet.getWorld();
    objectCount = world.getRandom().nextInt(1, 7);
    maxGapMillis = world.drawElement(List.of(200, 600, 1500));
    usesAlarmsAndOutbox = world.drawChance(0.4);
    for (int count = world.getRandom().nextInt(1, 5); count > 0; count--) {
      sockets.add(new SocketClient(fleet, checker, "socket-" + count, drawObjectId()));
    }
    for (int count = world.getRandom().nextInt(2, 7); count > 0; count--) {
      ObjectId objectId = Ledger.getObjectId(count % objectCount);
      httpClients.add(new HttpClient(fleet, checker, "http-" + count, objectId));
    }
  }

  public void start() {
    timer = world.schedule(world.drawNanos(1, maxGapMillis), this::start);
    if (world.drawChance(0.5)) {
      useSocket(world.drawElement(sockets));
    } else {
      useHttpClient(world.drawElement(httpClients));
    }
  }

  /** Stops the traffic, and waits until every call has its answer and every mirror is current. */
  public void finish(Duration timeout) {
    timer.cancel();
    for (HttpClient client : httpClients) {
      fleet.runUntil(client + " has its answer", () -> !client.isBusy(), timeout);
      client.read(_ -> {});
      fleet.runUntil(client + " reads again", () -> !client.isBusy(), timeout);
    }
    for (SocketClient socket : sockets) {
      fleet.runUntil(socket + " has its answers", () -> socket.getPendingCallCount() == 0, timeout);
    }
    for (SocketClient socket : sockets) {
      Execution last = writeUntilConfirmed(socket, timeout);
      for (SocketClient other : sockets) {
        if (other.getObjectId().equals(socket.getObjectId())) {
          fleet.runUntil(other + " mirrors " + last, () -> other.hasMirrored(last), timeout);
        }
      }
    }
    sockets.forEach(SocketClient::close);
  }

  private Execution writeUntilConfirmed(SocketClient socket, Duration timeout) {
    var confirmed = new ArrayList<Observation>();
    // A divergence fails one write, and a node that is out of memory rejects writes for a while.
    for (int attempt = 0; confirmed.isEmpty(); attempt++) {
      if (attempt == MAX_FINAL_ATTEMPTS) {
        throw new Violation("progress", "%d writes of %s have failed", attempt, socket);
      }
      fleet.runFor(Duration.ofSeconds(attempt));
      socket.write(Command.Kind.WRITE, 0, 0, confirmed::add);
      fleet.runUntil(socket + " writes again", () -> socket.getPendingCallCount() == 0, timeout);
    }
    return confirmed.getFirst().execution();
  }

  private void useSocket(SocketClient socket) {
    if (world.drawChance(0.04)) {
      socket.getClient().breakSocket(world.drawNanos(1, 5000) / 1_000_000);
    }
    int callCount = world.drawChance(0.1) ? 6 : 1;
    for (; callCount > 0 && socket.getPendingCallCount() < MAX_PENDING_CALLS; callCount--) {
      if (world.drawChance(0.25)) {
        socket.query();
      } else {
        Command.Kind kind = world.drawChance(0.08) ? Command.Kind.REFUSE : drawKind();
        int paddingBytes = world.getRandom().nextInt(world.drawChance(0.05) ? 1500 : 60);
        socket.write(kind, drawArgument(kind), paddingBytes, _ -> {});
      }
    }
  }

  private void useHttpClient(HttpClient client) {
    if (client.isBusy()) {
      return;
    }
    Command.Kind kind = drawKind();
    switch (world.getRandom().nextInt(5)) {
      case 0, 1 -> client.read(_ -> {});
      case 2 -> client.writeOnce(kind, drawArgument(kind));
      default ->
          client.writeIdempotently(
              kind, drawArgument(kind), world.drawChance(0.3) ? 1 : 0, _ -> {});
    }
  }

  private Command.Kind drawKind() {
    if (usesAlarmsAndOutbox && world.drawChance(0.15)) {
      return world.drawChance(0.4) ? Command.Kind.SET_ALARM : Command.Kind.SEND;
    }
    return Command.Kind.WRITE;
  }

  private int drawArgument(Command.Kind kind) {
    return world.getRandom().nextInt(kind == Command.Kind.SEND ? objectCount : 8000);
  }

  private ObjectId drawObjectId() {
    return Ledger.getObjectId(
        world.getRandom().nextInt(1 + world.getRandom().nextInt(objectCount)));
  }
}
