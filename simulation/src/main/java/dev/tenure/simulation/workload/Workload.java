package dev.tenure.simulation.workload;

import dev.tenure.api.ObjectId;
import dev.tenure.core.port.Cancellable;
import dev.tenure.simulation.check.Checker;
import dev.tenure.simulation.check.Command;
import dev.tenure.simulation.check.Observation;
import dev.tenure.simulation.check.Violation;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Random, uneven traffic on a few objects, with bursts, reconnects and idle periods. */
public final class Workload {
  private static final int MAX_PENDING_CALLS = 12;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final Fleet fleet;
  private final World world;
  private final int objectCount;
  private final double maxGapMillis;
  private final Checker checker;
  private final ObjectEditor editor;
  private final List<Command.Kind> effectKinds = new ArrayList<>();
  private final double restoreRate;
  private final double deletionRate;
  private final List<Observation> restorePoints = new ArrayList<>();
  private final List<PlainClient> plainClients = new ArrayList<>();
  private final List<SocketClient> sockets = new ArrayList<>();
  private final List<HttpClient> httpClients = new ArrayList<>();
  private Cancellable timer = Cancellable.NONE;

  public Workload(Fleet fleet, Checker checker) {
    this.fleet = fleet;
    this.world = fleet.getWorld();
    objectCount = world.getRandom().nextInt(1, 7);
    maxGapMillis = world.drawElement(List.of(200, 600, 1500));
    this.checker = checker;
    editor = new ObjectEditor(fleet, checker);
    Stream.of(Command.Kind.SET_ALARM, Command.Kind.SEND, Command.Kind.CALL, Command.Kind.START_TASK)
        .filter(_ -> world.drawChance(0.3))
        .forEach(effectKinds::add);
    restoreRate = world.drawChance(0.25) ? 0.03 : 0;
    // A deletion erases the writes that the final checks look for, so most runs have none.
    deletionRate = world.drawChance(0.15) ? 0.01 : 0;
    for (int count = world.getRandom().nextInt(-2, 3); count > 0; count--) {
      plainClients.add(new PlainClient(fleet, checker, "plain-" + count, drawObjectId()));
    }
    for (int count = world.getRandom().nextInt(1, 5); count > 0; count--) {
      sockets.add(new SocketClient(fleet, checker, "socket-" + count, drawObjectId()));
    }
    for (int count = world.getRandom().nextInt(2, 7); count > 0; count--) {
      ObjectId objectId = Ledger.getObjectId(count % objectCount);
      httpClients.add(new HttpClient(fleet, checker, "http-" + count, objectId));
    }
  }

  /** A script has no calls and no tasks, so its alarm and its outbox take their place. */
  public void restrictToScriptCommands() {
    effectKinds.replaceAll(
        kind ->
            switch (kind) {
              case CALL -> Command.Kind.SEND;
              case START_TASK -> Command.Kind.SET_ALARM;
              default -> kind;
            });
    httpClients.forEach(HttpClient::expectScript);
  }

  public void start() {
    timer = world.schedule(world.drawNanos(1, maxGapMillis), this::start);
    if (world.drawChance(restoreRate) && !restorePoints.isEmpty()) {
      findReadyNode().ifPresent(node -> editor.restore(node, world.drawElement(restorePoints)));
      world.schedule(
          world.drawNanos(1, 5000),
          () -> findReadyNode().ifPresent(node -> editor.purge(node, drawObjectId())));
    } else if (world.drawChance(deletionRate)) {
      findReadyNode().ifPresent(node -> editor.delete(node, drawObjectId()));
    } else if (!plainClients.isEmpty() && world.drawChance(0.2)) {
      usePlainClient(world.drawElement(plainClients));
    } else if (world.drawChance(0.5)) {
      useSocket(world.drawElement(sockets));
    } else {
      useHttpClient(world.drawElement(httpClients));
    }
  }

  /** Starts no further call. */
  public void stop() {
    timer.cancel();
  }

  /**
   * Stops the traffic. Within one {@code timeout}, every call must have its answer, every client
   * and every object must serve a new request, and every mirror must be current.
   */
  public void finish(Supplier<Duration> timeout) {
    stop();
    long startNanos = world.getNowNanos();
    var conditions = new LinkedHashMap<String, BooleanSupplier>();
    for (int index = 0; index < objectCount; index++) {
      var reader =
          new HttpClient(fleet, checker, "final-reader-" + index, Ledger.getObjectId(index));
      httpClients.add(reader);
    }
    httpClients.forEach(
        client -> conditions.put(client + " reads again", createReadCondition(client)));
    plainClients.forEach(
        client -> conditions.put(client + " reads again", createReadCondition(client)));
    sockets.forEach(
        socket ->
            conditions.put(
                socket + " writes again, and is mirrored", createWriteCondition(socket)));
    while (!conditions.isEmpty()) {
      if (world.getNowNanos() - startNanos > timeout.get().toNanos()) {
        throw new Violation(
            "progress", "timeout after %s waiting until %s", timeout.get(), conditions.keySet());
      }
      fleet.runFor(POLL_INTERVAL);
      conditions.values().removeIf(BooleanSupplier::getAsBoolean);
    }
    sockets.forEach(SocketClient::close);
    plainClients.forEach(PlainClient::close);
  }

  /** Each of these conditions sends its request when it is polled and the client is idle. */
  private static BooleanSupplier createReadCondition(HttpClient client) {
    var answers = new ArrayList<Observation>();
    return () -> {
      if (answers.isEmpty() && !client.isBusy()) {
        client.read(answers::add);
      }
      return !answers.isEmpty();
    };
  }

  private static BooleanSupplier createReadCondition(PlainClient client) {
    var answers = new ArrayList<Observation>();
    return () -> {
      if (answers.isEmpty() && client.getPendingCallCount() == 0) {
        client.read(answers::add);
      }
      return !answers.isEmpty();
    };
  }

  private BooleanSupplier createWriteCondition(SocketClient socket) {
    var answers = new ArrayList<Observation>();
    return () -> {
      // A divergence or a deletion fails a write; any other failure is a violation.
      if (answers.isEmpty() && socket.getPendingCallCount() == 0) {
        socket.write(Command.Kind.WRITE, 0, 0, answers::add);
      }
      return !answers.isEmpty()
          && sockets.stream()
              .filter(other -> other.getObjectId().equals(socket.getObjectId()))
              .allMatch(other -> other.hasMirrored(answers.getFirst().execution()));
    };
  }

  private void usePlainClient(PlainClient client) {
    if (world.drawChance(0.04)) {
      client.close();
    }
    for (int callCount = world.drawChance(0.1) ? 6 : 1;
        callCount > 0 && client.getPendingCallCount() < MAX_PENDING_CALLS;
        callCount--) {
      if (world.drawChance(0.25)) {
        client.read(_ -> {});
      } else {
        Command.Kind kind = drawKind();
        client.write(kind, drawArgument(kind));
      }
    }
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
        socket.write(kind, drawArgument(kind), paddingBytes, restorePoints::add);
      }
    }
  }

  private void useHttpClient(HttpClient client) {
    if (client.isBusy()) {
      return;
    }
    Command.Kind kind = drawKind();
    if (world.drawChance(0.03)) {
      client.writeTwiceUnderOneKey();
      return;
    }
    switch (world.getRandom().nextInt(5)) {
      case 0, 1 -> client.read(_ -> {});
      case 2 -> client.writeOnce(kind, drawArgument(kind));
      default ->
          client.writeIdempotently(
              kind, drawArgument(kind), world.drawChance(0.3) ? 1 : 0, _ -> {});
    }
  }

  private Command.Kind drawKind() {
    if (world.drawChance(deletionRate)) {
      return Command.Kind.DELETE;
    } else if (!effectKinds.isEmpty() && world.drawChance(0.15)) {
      return world.drawElement(effectKinds);
    }
    return Command.Kind.WRITE;
  }

  private int drawArgument(Command.Kind kind) {
    return world.getRandom().nextInt(kind == Command.Kind.SET_ALARM ? 8000 : objectCount);
  }

  private Optional<SimulatedNode> findReadyNode() {
    return Optional.of(fleet.getReadyNodes())
        .filter(nodes -> !nodes.isEmpty())
        .map(world::drawElement);
  }

  private ObjectId drawObjectId() {
    return Ledger.getObjectId(
        world.getRandom().nextInt(1 + world.getRandom().nextInt(objectCount)));
  }
}
