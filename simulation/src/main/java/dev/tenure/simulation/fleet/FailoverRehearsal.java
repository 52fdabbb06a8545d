package dev.tenure.simulation.fleet;

import dev.tenure.api.Connection;
import dev.tenure.api.DurableObject;
import dev.tenure.api.Message;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.ObjectType;
import dev.tenure.api.Principal;
import dev.tenure.client.protocol.CallResult;
import dev.tenure.client.protocol.SessionListener;
import dev.tenure.core.object.actor.Application;
import dev.tenure.core.object.turn.HostEnvironment;
import dev.tenure.core.session.routing.SessionRequest;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.simulation.port.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Kills one of three simulated nodes under writes, so that a real node in the same JVM has linked
 * and profiled the code of a failover before it needs it. See journal/decisions/crash-stall.md.
 *
 * <p>Invariant: it runs none of the application's code, and uses no socket, file or clock.
 *
 * <p>Thread: the caller's.
 */
public final class FailoverRehearsal {
  private static final int OBJECT_COUNT = 18;
  private static final int CLIENTS_PER_OBJECT = 2;
  private static final int ROUND_COUNT = 20;
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(40);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String PREFIX = "shape/";

  /** The first object's tail then needs several pages. */
  private static final int LARGE_WRITE_BYTES = 8 << 10;

  private static final int SMALL_WRITE_BYTES = 100;

  /** Each connection mirrors what all write. */
  @ObjectType("rehearsal")
  public record Board(ObjectContext context) implements DurableObject {
    @Override
    public void onOpen(Connection connection) {
      connection.subscribe(PREFIX);
      connection.setPresence(new byte[1]);
      connection.setEphemeralAllowed(true);
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      byte[] payload = message.payload();
      String key = PREFIX + payload[0] % 4;
      switch (payload[1] & 7) {
        case 0 -> context.getStorage().delete(key);
        case 1, 2 -> context.getStorage().put(key, payload);
        default -> context.getStorage().append(key, payload);
      }
    }
  }

  private final World world = new World(1, null);
  private final Fleet fleet;
  private final List<SimulatedClient> clients = new ArrayList<>();
  private final Set<String> eventNames = new HashSet<>();
  private int unconfirmedCount;

  private FailoverRehearsal() {
    var application =
        Application.fromClasses("rehearsal", new HostEnvironment(Map.of(), Map.of()), Board.class);
    fleet =
        new Fleet(
            world,
            new BucketStore(world),
            SimulationConfigs.createDefaultConfig(),
            _ -> application);
  }

  /** Returns the names of the events that the simulated nodes have recorded. */
  public static Set<String> rehearseFailover() {
    var rehearsal = new FailoverRehearsal();
    rehearsal.startNodesAndClients();
    rehearsal.sendWrites();
    rehearsal.waitForConfirmations();
    rehearsal.sendWrites();
    rehearsal.fleet.getNodes().getFirst().kill();
    rehearsal.sendWrites();
    rehearsal.waitForConfirmations();
    return rehearsal.eventNames;
  }

  private void startNodesAndClients() {
    for (int index = 0; index < 3; index++) {
      SimulatedNode node = fleet.addNode("");
      node.setEventListener(eventNames::add);
      node.getBucketFaults().hasS3Latency = true;
    }
    fleet.runUntilSettled(TIMEOUT);
    for (int index = 0; index < OBJECT_COUNT * CLIENTS_PER_OBJECT; index++) {
      var id = new ObjectId("rehearsal", Integer.toString(index / CLIENTS_PER_OBJECT));
      clients.add(
          new SimulatedClient(
              fleet,
              id,
              hello -> new SessionRequest(id, Principal.SYSTEM, "", "", hello),
              new SessionListener() {}));
    }
  }

  /** Returns while the last writes are in flight. */
  private void sendWrites() {
    for (int round = 0; round < ROUND_COUNT; round++) {
      fleet.runFor(ROUND_INTERVAL);
      for (int index = round % 2; index < clients.size(); index += 2) {
        byte[] payload = new byte[index < 6 ? LARGE_WRITE_BYTES : SMALL_WRITE_BYTES];
        world.getRandom().nextBytes(payload);
        unconfirmedCount++;
        clients.get(index).getSession().send(payload, this::handleResult);
        clients.get(index).getSession().sendEphemeral("cursor", new byte[1]);
      }
    }
    fleet.runFor(Duration.ofMillis(3));
  }

  private void handleResult(CallResult result) {
    if (!(result instanceof CallResult.Success)) {
      throw new IllegalStateException("a write of the rehearsal has failed: " + result);
    }
    unconfirmedCount--;
  }

  private void waitForConfirmations() {
    fleet.runUntil("all writes are confirmed", () -> unconfirmedCount == 0, TIMEOUT);
  }
}
