package dev.tenure.simulation.actor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.DurableObject;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Objects run on the nodes that hold their sockets, as far as balance allows. */
class LocalityTest {
  private final ObjectFleet objects = ObjectFleet.start(_ -> new DurableObject() {});
  private final Map<ObjectId, SimulatedNode> gateways = new LinkedHashMap<>();
  private final List<TestSocket> sockets = new ArrayList<>();

  @BeforeEach
  void slowDownBucket() {
    objects.fleet.getNodes().forEach(node -> node.getBucketFaults().hasS3Latency = true);
  }

  @Test
  void activatesAnObjectAtItsFirstSocket() {
    connectSockets(60, index -> index % 3);

    assertThat(countLocalObjects()).isEqualTo(60);
  }

  @Test
  void activatesAnObjectAtTheNodeOfAStubsUpgrade() {
    SimulatedNode gateway = objects.fleet.getNodes().getFirst();
    List<ObjectId> ids = IntStream.range(0, 20).mapToObj(LocalityTest::getId).toList();
    List<Map.Entry<String, String>> headers = List.of(Map.entry("upgrade", "WebSocket"));
    var upgrade =
        new Invocation.Http(
            Principal.ANONYMOUS, "GET", "/", "", headers, ObjectFleet.toBytes("get"), null, null);

    ids.forEach(id -> gateway.submitRequest(id, upgrade, _ -> {}));
    objects.runFor(Duration.ofSeconds(2));

    assertThat(ids).allMatch(id -> objects.findResidentOwner(id).equals(Optional.of(gateway)));
  }

  @Test
  void movesObjectsToTheirSocketsOnceEachUntilLittleIsForwarded() {
    IntStream.range(0, 900).forEach(index -> objects.get(getId(index), "get"));
    connectSockets(900, index -> index % 3);
    long initialLocalCount = countLocalObjects();

    objects.runFor(Duration.ofMinutes(3));

    assertThat(countLocalObjects()).isGreaterThan(900 - 3 * 16);
    assertThat(countMoves()).isEqualTo(countLocalObjects() - initialLocalCount).isGreaterThan(200);
    assertThat(sockets).allMatch(socket -> socket.closeCode == 0);
  }

  @Test
  void prefersBalanceAndThenStopsMovingIfAllSocketsShareANode() {
    connectSockets(300, _ -> 0);
    objects.runFor(Duration.ofMinutes(3));
    long moveCount = countMoves();

    objects.runFor(Duration.ofMinutes(5));

    // A move adds forwarding at both ends, so it has no gain below 1.5 times the target's load.
    assertThat(countLocalObjects()).isBetween(135L, 145L);
    assertThat(countMoves()).isEqualTo(moveCount).isLessThan(220);
  }

  @Test
  void doesNotMoveForEvenlySpreadOrPlainOrShortLivedSockets() {
    IntStream.range(0, 3).forEach(offset -> connectSockets(90, index -> (index + offset) % 3));
    IntStream.range(100, 190)
        .forEach(index -> objects.connect(getId(index), (ClientFrame.Hello) null));
    IntStream.range(200, 290).forEach(index -> objects.get(getId(index), "get"));
    for (int round = 0; round < 15; round++) {
      List<TestSocket> visitors =
          IntStream.range(200, 290)
              .mapToObj(index -> objects.connect(getId(index), "visitor"))
              .toList();
      objects.runFor(Duration.ofSeconds(3));
      visitors.forEach(TestSocket::disconnect);
      objects.runFor(Duration.ofSeconds(1));
    }

    assertThat(countMoves()).isZero();
  }

  @Test
  void activatesAnObjectWherePlainSocketsReconnectAfterADrain() {
    List<SimulatedNode> nodes = objects.fleet.getNodes();
    List<ObjectId> ids = IntStream.range(0, 20).mapToObj(LocalityTest::getId).toList();
    ids.forEach(id -> sockets.add(new TestSocket(objects, nodes.get(0), id, null)));
    objects.runFor(Duration.ofSeconds(2));

    nodes.get(0).shutDown(() -> {});
    objects.waitUntil("the node has stopped", () -> !nodes.get(0).isRunning());
    ids.forEach(id -> sockets.add(new TestSocket(objects, nodes.get(1), id, null)));
    objects.runFor(Duration.ofSeconds(2));

    assertThat(ids).allMatch(id -> objects.findOwner(id).equals(nodes.get(1)));
  }

  @Test
  void keepsTheNeighboursOfAHotObjectAtTheirSocketsWhileNobodyWaits() {
    connectSockets(90, index -> index % 3);
    TestSocket hot = sockets.getFirst();
    for (int index = 0; index < 45_000; index++) {
      hot.write(new ClientFrame.Query(index + 1, new byte[0]));
      objects.runFor(Duration.ofMillis(index % 15 == 0 ? 10 : 0));
    }
    connectSockets(120, index -> index % 3);

    assertThat(objects.fleet.getNodes().getFirst().getCore().getPlacementStatus().loadRatio())
        .isGreaterThan(1.5);
    assertThat(countMoves()).isZero();
    assertThat(countLocalObjects()).isEqualTo(120);
  }

  private void connectSockets(int objectCount, IntUnaryOperator selectNodeIndex) {
    for (int index = 0; index < objectCount; index++) {
      SimulatedNode gateway = objects.fleet.getNodes().get(selectNodeIndex.applyAsInt(index));
      var hello = new ClientFrame.Hello("c" + sockets.size(), "", Position.START, 0, 0, List.of());
      sockets.add(new TestSocket(objects, gateway, getId(index), hello));
      gateways.put(getId(index), gateway);
    }
    sockets.forEach(socket -> socket.waitFor(ServerFrame.Welcome.class));
  }

  private long countLocalObjects() {
    return gateways.keySet().stream()
        .filter(id -> objects.findOwner(id).equals(gateways.get(id)))
        .count();
  }

  private long countMoves() {
    return objects.getEventCount("object_handed_over");
  }

  private static ObjectId getId(int index) {
    return new ObjectId("test", "object-" + index);
  }
}
