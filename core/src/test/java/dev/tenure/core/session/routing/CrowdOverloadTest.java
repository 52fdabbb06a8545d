package dev.tenure.core.session.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Hundreds of sockets of one gateway write at 30 Hz each, to an owner with one queue. */
final class CrowdOverloadTest {
  private static final int CLIENT_COUNT = 300;
  private static final int WRITES_PER_CLIENT_SECOND = 30;
  private static final int TOTAL_RATE = CLIENT_COUNT * WRITES_PER_CLIENT_SECOND;

  private final FakeFleet fleet = new FakeFleet(1, RoutingConfig.createDefault());
  private final FakeNode gateway = fleet.nodes.getFirst();

  private List<PacedClient> startClients(int objectCount) {
    return IntStream.range(0, CLIENT_COUNT)
        .mapToObj(
            index -> {
              fleet.runFor(Duration.ofNanos(1_000_000_000 / TOTAL_RATE));
              FakeClient socket =
                  FakeClient.openFramed(gateway, "client-" + index, "b" + index % objectCount);
              return new PacedClient(fleet, socket, WRITES_PER_CLIENT_SECOND, true);
            })
        .toList();
  }

  private void setCapacity(int writesPerSecond) {
    fleet.object.serviceNanos = 1_000_000_000 / writesPerSecond;
  }

  private static List<Long> listIntervals(FakeClient socket) {
    return socket.getFrames(ServerFrame.Window.class).stream()
        .map(ServerFrame.Window::intervalMillis)
        .distinct()
        .toList();
  }

  @Test
  void boundsTheDelayAtThreeTimesTheCapacityAndRecovers() {
    setCapacity(TOTAL_RATE / 3);
    List<PacedClient> clients = startClients(CLIENT_COUNT);
    fleet.runFor(Duration.ofSeconds(10));
    clients.forEach(PacedClient::resetMeasurement);
    fleet.runFor(Duration.ofSeconds(5));

    assertThat(clients.stream().mapToLong(client -> client.measuredCount).sum())
        .isGreaterThan(5L * TOTAL_RATE / 3 * 95 / 100);
    for (PacedClient client : clients) {
      assertThat(client.maxLatency).isLessThan(Duration.ofMillis(300));
      assertThat(client.socket.getFrames(ServerFrame.Retry.class)).isEmpty();
    }

    setCapacity(2 * TOTAL_RATE);
    fleet.runFor(Duration.ofSeconds(4));
    clients.forEach(PacedClient::resetMeasurement);
    fleet.runFor(Duration.ofSeconds(1));

    for (PacedClient client : clients) {
      assertThat(listIntervals(client.socket).getLast()).isLessThanOrEqualTo(6);
      assertThat(client.measuredCount).isGreaterThanOrEqualTo(WRITES_PER_CLIENT_SECOND - 1);
    }
    fleet.runFor(Duration.ofSeconds(3));
    for (PacedClient client : clients) {
      assertThat(client.socket.getFrames(ServerFrame.Window.class).getLast().intervalMillis())
          .isZero();
    }
  }

  @Test
  void pacesCursorsAndDropsThoseThatIgnoreIt() {
    setCapacity(TOTAL_RATE / 3);
    startClients(CLIENT_COUNT);
    FakeClient viewer = FakeClient.openFramed(gateway);
    fleet.runFor(Duration.ofSeconds(2));

    for (int count = 0; count < 100; count++) {
      viewer.session.handleFrame(new ClientFrame.Ephemeral("cursor", new byte[16]));
      fleet.runFor(Duration.ofMillis(10));
    }

    assertThat(listIntervals(viewer)).containsExactly(100L);
    assertThat(fleet.object.ephemeralCount).isBetween(5, 6);
  }

  @Test
  void acceptsTheBacklogOfAClientThatReconnectsIntoTheOverload() {
    setCapacity(TOTAL_RATE / 3);
    FakeClient first = FakeClient.openFramed(gateway);
    first.sendWrites(1, 1);
    startClients(CLIENT_COUNT);
    fleet.runFor(Duration.ofSeconds(2));
    FakeClient second = FakeClient.openFramed(gateway);
    fleet.runFor(Duration.ofMillis(10));

    for (long number = 2; number <= 50; number++) {
      second.session.handleFrame(new ClientFrame.Send(number, 1, new byte[100]));
    }
    fleet.runFor(Duration.ofSeconds(2));

    assertThat(second.getConfirmedNumbers()).hasSize(49);
  }

  @Test
  void lengthensTheFramesOfViewers() {
    setCapacity(TOTAL_RATE / 3);
    startClients(CLIENT_COUNT);
    FakeClient viewer = FakeClient.openFramed(gateway);
    fleet.runFor(Duration.ofSeconds(2));

    int packetCount = 0;
    for (int count = 0; count < 100; count++) {
      int frameCount = viewer.frames.size();
      FakeObject.sendFrame(fleet.object.outputs.getLast(), new ServerFrame.Message(new byte[1]));
      fleet.runFor(Duration.ofMillis(10));
      packetCount += viewer.frames.size() > frameCount ? 1 : 0;
    }

    assertThat(packetCount).isBetween(4, 6);
  }

  @Test
  void pacesNobodyForThreeSlowObjects() {
    setCapacity(TOTAL_RATE / 3);
    List<PacedClient> clients = startClients(3);
    fleet.runFor(Duration.ofSeconds(5));

    assertThat(clients)
        .allSatisfy(client -> assertThat(listIntervals(client.socket)).containsOnly(0L));
  }

  @Test
  void pacesNobodyAfterAPauseOrAFailover() {
    setCapacity(10 * TOTAL_RATE);
    List<PacedClient> clients = startClients(CLIENT_COUNT);
    for (int pauseMillis : List.of(200, 700, 1500)) {
      fleet.runFor(Duration.ofSeconds(1));
      fleet.object.pauseService(Duration.ofMillis(pauseMillis));
      fleet.runFor(Duration.ofMillis(pauseMillis));
    }
    fleet.silenceOwner();
    fleet.runFor(Duration.ofSeconds(1));
    fleet.failOver(true);
    fleet.runFor(Duration.ofSeconds(2));

    assertThat(clients).allSatisfy(client -> assertThat(listIntervals(client.socket)).isEmpty());
  }
}
